//! Byte offsets in pages, tuples and `pg_control`, derived from the generated structures.

use crate::{HeapTupleHeaderData, PageHeaderData};
use std::mem::offset_of;

/// The offset in a page of a field of the structure that ends the page.
#[macro_export]
macro_rules! special_offset_of {
    ($structure:ident, $field:ident) => {
        $crate::BLCKSZ as usize - size_of::<$crate::$structure>().next_multiple_of(8)
            + std::mem::offset_of!($crate::$structure, $field)
    };
}

/// The offset in a page of a field of the structure that follows the page header.
#[macro_export]
macro_rules! metapage_offset_of {
    ($structure:ident, $field:ident) => {
        $crate::offsets::PAGE_LINE_POINTERS + std::mem::offset_of!($crate::$structure, $field)
    };
}

// The page header.
pub const PAGE_FLAGS: usize = offset_of!(PageHeaderData, pd_flags);
pub const PAGE_LOWER: usize = offset_of!(PageHeaderData, pd_lower);
pub const PAGE_UPPER: usize = offset_of!(PageHeaderData, pd_upper);
pub const PAGE_SPECIAL: usize = offset_of!(PageHeaderData, pd_special);
pub const PAGE_SIZE_AND_VERSION: usize = offset_of!(PageHeaderData, pd_pagesize_version);
pub const PAGE_PRUNE_XID: usize = offset_of!(PageHeaderData, pd_prune_xid);
pub const PAGE_LINE_POINTERS: usize = offset_of!(PageHeaderData, pd_linp);

// The header of a heap tuple.
pub const TUPLE_XMIN: usize = offset_of!(HeapTupleHeaderData, t_choice.t_heap.t_xmin);
pub const TUPLE_XMAX: usize = offset_of!(HeapTupleHeaderData, t_choice.t_heap.t_xmax);
pub const TUPLE_COMMAND_ID: usize = offset_of!(HeapTupleHeaderData, t_choice.t_heap.t_field3);
pub const TUPLE_SUCCESSOR_TID: usize = offset_of!(HeapTupleHeaderData, t_ctid);
pub const TUPLE_SUCCESSOR_ITEM: usize = offset_of!(HeapTupleHeaderData, t_ctid.ip_posid);
pub const TUPLE_INFOMASK2: usize = offset_of!(HeapTupleHeaderData, t_infomask2);
pub const TUPLE_INFOMASK: usize = offset_of!(HeapTupleHeaderData, t_infomask);
pub const TUPLE_DATA_POSITION: usize = offset_of!(HeapTupleHeaderData, t_hoff);
pub const TUPLE_NULL_BITMAP: usize = offset_of!(HeapTupleHeaderData, t_bits);

/// The offset of a field of `pg_control`. Compiles only if it is equal in all major versions.
macro_rules! control_offset_of {
    ($field:ident) => {{
        let offset = offset_of!(crate::v15::ControlFileData, $field);
        assert!(offset == offset_of!(crate::v18::ControlFileData, $field));
        offset
    }};
}

pub const CONTROL_SYSTEM_IDENTIFIER: usize = control_offset_of!(system_identifier);
pub const CONTROL_VERSION: usize = control_offset_of!(pg_control_version);
pub const CONTROL_STATE: usize = control_offset_of!(state);
pub const CONTROL_TIME: usize = control_offset_of!(time);
pub const CONTROL_CHECKPOINT_LSN: usize = control_offset_of!(checkPoint);
pub const CONTROL_CHECKPOINT: usize = control_offset_of!(checkPointCopy);
pub const CONTROL_UNLOGGED_LSN: usize = control_offset_of!(unloggedLSN);
