//! GIN pages: the entry tree, posting trees and the pending list.

mod compile;
mod posting_tree;

pub(crate) use compile::RECORD_TYPES;
pub(crate) use posting_tree::Operation;

// Positions of the special space's fields.
const RIGHT_LINK: u16 = pg_abi::special_offset_of!(GinPageOpaqueData, rightlink) as u16;
/// Counts children in an inner posting-tree page, and heap rows in a pending-list page.
const ENTRY_COUNT: u16 = pg_abi::special_offset_of!(GinPageOpaqueData, maxoff) as u16;
const FLAGS: u16 = pg_abi::special_offset_of!(GinPageOpaqueData, flags) as u16;

/// A posting-tree page has no line pointers. Its entries lie between here and `pd_lower`.
const ENTRIES_START: u16 = 32;

const COMPRESSED: u8 = pg_abi::GIN_COMPRESSED as u8;
