//! Accessors for the state of scans. `v15/executor.rs` documents each item and its safety contract.

#![allow(clippy::missing_safety_doc)]

use super::generated::*;
use std::{ffi::c_void, mem, slice};

#[inline]
pub unsafe fn list_attributes<'a>(descriptor: TupleDesc) -> &'a [FormData_pg_attribute] {
    // SAFETY: `natts` attributes follow as many compact ones.
    unsafe {
        let count = (*descriptor).natts as usize;
        let compact = (&raw const (*descriptor).compact_attrs).cast::<CompactAttribute>();
        slice::from_raw_parts(compact.add(count).cast(), count)
    }
}

#[inline]
pub unsafe fn visit_children(
    node: *mut PlanState,
    visit: unsafe extern "C" fn(*mut PlanState, *mut c_void) -> bool,
    context: *mut c_void,
) {
    unsafe { planstate_tree_walker_impl(node, Some(visit), context) };
}

/// A read stream's distance is fixed when the scan begins.
#[inline]
pub unsafe fn extend_bitmap_advice(_node: *mut PlanState, _distance_max: u32) {}

#[inline]
pub unsafe fn get_array_key<'a>(scan: IndexScanDesc) -> Option<(usize, &'a [Datum], usize)> {
    // SAFETY: each array has the length that its structure states.
    unsafe {
        let state = &*scan.as_ref()?.opaque.cast::<BTScanOpaqueData>();
        let is_in_progress = state.currPos.currPage != InvalidBlockNumber || state.needPrimScan;
        let array = (state.numArrayKeys == 1 && is_in_progress).then(|| *state.arrayKeys)?;
        // The array of a skip scan has no elements.
        let element_count = usize::try_from(array.num_elems).ok()?;
        // `scan_key` refers to the preprocessed keys.
        let column = (*state.keyData.add(array.scan_key as usize)).sk_attno;
        let mut indexes = (0..(*scan).numberOfKeys as usize).filter(|index| {
            let key = &*(*scan).keyData.add(*index);
            key.sk_attno == column && key.sk_flags as u32 & SK_SEARCHARRAY != 0
        });
        let key_index = indexes.next().filter(|_| indexes.next().is_none())?;
        // Reading a leaf advances `cur_elem` to the element of the next search.
        let step = state.currPos.dir as isize;
        let element_index = (array.cur_elem as usize).wrapping_add_signed(-step);
        let elements = slice::from_raw_parts(array.elem_values, element_count);
        Some((key_index, elements, element_index))
    }
}

#[inline]
pub unsafe fn get_bitmap_block(scan: *const BitmapHeapScanState) -> Option<BlockNumber> {
    // SAFETY: an initialized scan has a bitmap and a descriptor, whose type its access method defines.
    unsafe {
        let has_heap_descriptor = (*scan).initialized
            && (*(*(*scan).ss.ss_currentRelation).rd_rel).relam == HEAP_TABLE_AM_OID;
        (has_heap_descriptor && (*scan).pstate.is_null()).then(|| {
            match (*(*scan).ss.ss_currentScanDesc.cast::<HeapScanDescData>()).rs_cblock {
                block if block == InvalidBlockNumber => 0,
                block => block,
            }
        })
    }
}

#[inline]
pub unsafe fn visit_bitmap(
    scan: *const BitmapHeapScanState,
    mut visit: impl FnMut(BlockNumber, &[OffsetNumber]) -> bool,
) {
    let mut items = [0; TBM_MAX_TUPLES_PER_PAGE as usize];
    // SAFETY: a bitmap that has an iterator is constant, and admits further iterators.
    unsafe {
        let (iterator, mut page) = (tbm_begin_private_iterate((*scan).tbm), mem::zeroed());
        while tbm_private_iterate(iterator, &mut page) {
            let item_count = if page.lossy {
                0
            } else {
                tbm_extract_page_tuple(&mut page, items.as_mut_ptr(), TBM_MAX_TUPLES_PER_PAGE)
            };
            if !visit(page.blockno, &items[..item_count as usize]) {
                break;
            }
        }
        tbm_end_private_iterate(iterator);
    }
}

#[inline]
pub unsafe fn get_selected_columns(
    state: *const EState,
    table: *const RangeTblEntry,
) -> Option<*mut Bitmapset> {
    // SAFETY: `perminfoindex` counts the list's entries from 1.
    unsafe {
        let index = ((*table).perminfoindex as usize).checked_sub(1)?;
        let cell = (*(*state).es_rteperminfos).elements.add(index);
        Some((*(*cell).ptr_value.cast::<RTEPermissionInfo>()).selectedCols)
    }
}

/// An element of the list that `ExecutorCheckPerms_hook` checks.
pub type PermissionRequest = RTEPermissionInfo;
