//! PostgreSQL 15.

#[allow(clippy::all, nonstandard_style, unnecessary_transmutes, unsafe_op_in_unsafe_fn)]
#[rustfmt::skip]
mod generated;

mod executor;

pub use executor::*;
pub use generated::*;

// PostgreSQL defines the following in `.c` files, so they cannot be generated.

/// The special space of a sequence's page.
pub const SEQ_MAGIC: u32 = 0x1717;
/// A backend flushes a long result in pieces of this size.
pub const PQ_SEND_BUFFER_SIZE: usize = 8192;
pub const MULTIXACT_MEMBERS_PER_MEMBERGROUP: u32 = 4;
pub const MULTIXACT_MEMBERGROUP_SIZE: u32 = 20;
pub const RELMAPPER_FILEMAGIC: u32 = 0x0059_2717;
pub const RELATION_MAP_BYTES: usize = 512;
pub const RELATION_MAP_CHECKSUM_OFFSET: usize = 504;
/// The bits of a compressed GIN item pointer that hold the offset number.
pub const GIN_ITEM_OFFSET_BITS: u32 = 11;

/// The contents of `PG_VERSION`.
pub const VERSION_FILE: &[u8] = b"15\n";
/// The directories that a server needs in order to start, parents first.
pub const DATA_SUBDIRECTORIES: [&str; 20] = [
    "base",
    "global",
    "pg_commit_ts",
    "pg_dynshmem",
    "pg_logical",
    "pg_logical/mappings",
    "pg_logical/snapshots",
    "pg_multixact",
    "pg_multixact/members",
    "pg_multixact/offsets",
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat",
    "pg_subtrans",
    "pg_tblspc",
    "pg_twophase",
    "pg_wal",
    "pg_xact",
];
