//! Constants of all major versions that PostgreSQL defines in `.c` files, so they cannot be generated.

/// The special space of a sequence's page.
pub const SEQ_MAGIC: u32 = 0x1717;
/// A backend flushes a long result in pieces of this size.
pub const PQ_SEND_BUFFER_SIZE: usize = 8192;
pub const MULTIXACT_MEMBERS_PER_MEMBERGROUP: u32 = 4;
pub const MULTIXACT_MEMBERGROUP_SIZE: u32 = 20;
pub const RELMAPPER_FILEMAGIC: u32 = 0x0059_2717;
/// The bits of a compressed GIN item pointer that hold the offset number.
pub const GIN_ITEM_OFFSET_BITS: u32 = 11;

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
