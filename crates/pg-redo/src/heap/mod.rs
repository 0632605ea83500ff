//! Table pages.

mod apply;
mod compile;

pub(crate) use apply::Operation;
pub(crate) use compile::{HEAP_RECORD_TYPES, HEAP2_RECORD_TYPES, compile_visibility_map_changes};
