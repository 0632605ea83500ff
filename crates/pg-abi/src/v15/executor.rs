//! Accessors for the state of scans, whose layout differs between major versions.

use super::generated::*;
use std::{
    ffi::{c_int, c_void},
    slice,
};

/// # Safety
///
/// `descriptor` must be valid.
#[inline]
pub unsafe fn list_attributes<'a>(descriptor: TupleDesc) -> &'a [FormData_pg_attribute] {
    // SAFETY: a descriptor has `natts` attributes.
    unsafe { (*descriptor).attrs.as_slice((*descriptor).natts as usize) }
}

/// Calls `visit` with each child and subplan of `node`, and `context`.
///
/// # Safety
///
/// `node` must be initialized. Raises a PostgreSQL error if the stack is too deep.
#[inline]
pub unsafe fn visit_children(node: *mut PlanState, visit: Visitor, context: *mut c_void) {
    // SAFETY: the C declaration leaves the walker's parameters unspecified.
    unsafe {
        let walker = std::mem::transmute::<Visitor, unsafe extern "C" fn() -> bool>(visit);
        planstate_tree_walker(node, Some(walker), context);
    }
}

type Visitor = unsafe extern "C" fn(*mut PlanState, *mut c_void) -> bool;

/// Doubles the distance at which a parallel bitmap scan advises blocks, up to `distance_max`.
///
/// # Safety
///
/// `node` must be initialized.
#[inline]
pub unsafe fn extend_bitmap_advice(node: *mut PlanState, distance_max: u32) {
    let scan = node.cast::<BitmapHeapScanState>();
    // SAFETY: a node's tag determines its type. A maximum of zero means that no iterator exists.
    unsafe {
        if (*node).type_ == T_BitmapHeapScanState
            && !(*scan).pstate.is_null()
            && (1..distance_max as c_int).contains(&(*scan).prefetch_maximum)
        {
            (*scan).prefetch_maximum = (distance_max as c_int).min(2 * (*scan).prefetch_maximum);
        }
    }
}

/// Returns the index of the scan key of a started B-tree scan's only array, its elements in the
/// index's order, and the index of the current element.
///
/// # Safety
///
/// `scan` must be null or valid. The elements are valid until the next rescan.
#[inline]
pub unsafe fn get_array_key<'a>(scan: IndexScanDesc) -> Option<(usize, &'a [Datum], usize)> {
    // SAFETY: `arrayKeys` has `numArrayKeys` entries.
    unsafe {
        let scan: BTScanOpaque = scan.as_ref()?.opaque.cast();
        ((*scan).numArrayKeys == 1 && (*scan).arraysStarted).then(|| {
            let array = *(*scan).arrayKeys;
            let elements = slice::from_raw_parts(array.elem_values, array.num_elems as usize);
            (array.scan_key as usize, elements, array.cur_elem as usize)
        })
    }
}

/// Returns the block at which a bitmap scan is, unless the scan is parallel or not in progress.
///
/// # Safety
///
/// `scan` must be initialized.
#[inline]
pub unsafe fn get_bitmap_block(scan: *const BitmapHeapScanState) -> Option<BlockNumber> {
    // SAFETY: `tbmres` is null or points into the iterator.
    unsafe {
        (*scan).tbmiterator.as_ref()?;
        Some((*scan).tbmres.as_ref()?.blockno)
    }
}

/// Passes each block of a scan's bitmap and its item numbers to `visit`, until that returns false.
/// A lossy block has no item numbers.
///
/// # Safety
///
/// [`get_bitmap_block`] must have returned a block. Allocates in the current memory context.
#[inline]
pub unsafe fn visit_bitmap(
    scan: *const BitmapHeapScanState,
    mut visit: impl FnMut(BlockNumber, &[OffsetNumber]) -> bool,
) {
    // SAFETY: a bitmap that has an iterator is constant, and admits further iterators.
    unsafe {
        let iterator = tbm_begin_iterate((*scan).tbm);
        while let Some(page) = tbm_iterate(iterator).as_ref()
            && visit(
                page.blockno,
                page.offsets.as_slice(page.ntuples.max(0) as usize),
            )
        {}
        tbm_end_iterate(iterator);
    }
}

/// Returns the columns of `table` that the statement of `state` names, if the plan records them.
///
/// # Safety
///
/// `table` must be in the range table of `state`.
#[inline]
pub unsafe fn get_selected_columns(
    _state: *const EState,
    table: *const RangeTblEntry,
) -> Option<*mut Bitmapset> {
    // SAFETY: as for this function.
    Some(unsafe { (*table).selectedCols })
}

/// An element of the list that `ExecutorCheckPerms_hook` checks.
pub type PermissionRequest = RangeTblEntry;
