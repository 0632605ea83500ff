//! PostgreSQL 15.

#[allow(clippy::all, nonstandard_style, unnecessary_transmutes, unsafe_op_in_unsafe_fn)]
#[rustfmt::skip]
mod generated;

mod executor;
mod server;

pub use crate::constants::*;
pub use executor::*;
pub use generated::*;
pub use server::*;

// PostgreSQL defines the following in `.c` files, so they cannot be generated.

pub const RELATION_MAP_BYTES: usize = 512;
pub const RELATION_MAP_CHECKSUM_OFFSET: usize = 504;

/// The contents of `PG_VERSION`.
pub const VERSION_FILE: &[u8] = b"15\n";
