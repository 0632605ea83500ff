//! PostgreSQL 15.

#[allow(clippy::all, nonstandard_style, unnecessary_transmutes, unsafe_op_in_unsafe_fn)]
#[rustfmt::skip]
mod generated;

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
