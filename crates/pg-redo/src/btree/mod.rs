//! B-tree pages.

mod apply;
mod compile;

pub(crate) use apply::Operation;
pub(crate) use compile::{RECORD_TYPES, V18_RECORD_TYPES};

// Positions of the special space's fields. The level lies between the siblings and the flags.
const LEFT_SIBLING: u16 = pg_abi::special_offset_of!(BTPageOpaqueData, btpo_prev) as u16;
const RIGHT_SIBLING: u16 = pg_abi::special_offset_of!(BTPageOpaqueData, btpo_next) as u16;
const FLAGS: u16 = pg_abi::special_offset_of!(BTPageOpaqueData, btpo_flags) as u16;

/// Block 0 is the metapage, so 0 also means that there is no sibling.
const NO_SIBLING: u32 = pg_abi::P_NONE;

/// In an index tuple's info field: the TID holds other data, as in pivot and posting tuples.
const TID_IS_REPURPOSED: u16 = pg_abi::INDEX_ALT_TID_MASK as u16;
