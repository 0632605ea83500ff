//! The compute host's side of the page path.

/// The preload library.
pub const SHIM_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libpg_shim.so"));
