//! Table pages.

mod apply;
mod compile;
mod prune_freeze;

pub(crate) use apply::Operation;
pub(crate) use compile::{
    HEAP_RECORD_TYPES, HEAP2_RECORD_TYPES, compile_visibility_map_changes, find_old_block,
    is_cleared_map_block,
};
pub(crate) use prune_freeze::V18_RECORD_TYPES;
