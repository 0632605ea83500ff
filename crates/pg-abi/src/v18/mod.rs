//! PostgreSQL 18.

#[allow(clippy::all, nonstandard_style, unnecessary_transmutes, unsafe_op_in_unsafe_fn)]
// A build of the shim calls the functions of one version only.
#[allow(clashing_extern_declarations)]
#[rustfmt::skip]
mod generated;

mod executor;
mod server;

pub use crate::constants::*;
pub use executor::*;
pub use generated::*;
pub use server::*;

// PostgreSQL defines the following in `.c` files, so they cannot be generated.

pub const RELATION_MAP_BYTES: usize = 524;
pub const RELATION_MAP_CHECKSUM_OFFSET: usize = 520;

/// The contents of `PG_VERSION`.
pub const VERSION_FILE: &[u8] = b"18\n";
