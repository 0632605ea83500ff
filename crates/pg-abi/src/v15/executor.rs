//! Accessors for the state of scans and buffers, whose layout differs between major versions.

use super::generated::*;
use std::{ffi::c_int, slice};

/// `FunctionScanPerFuncState`, which a `.c` file defines.
#[repr(C)]
pub struct FunctionResult {
    expression: *mut Node,
    pub descriptor: TupleDesc,
    pub column_count: c_int,
    /// Null before the scan's first row.
    pub rows: *mut Tuplestorestate,
    row_count: i64,
    slot: *mut TupleTableSlot,
}

/// Returns the result of each function of a scan.
///
/// # Safety
///
/// `scan` must be initialized.
#[inline]
pub unsafe fn list_function_results<'a>(scan: *const FunctionScanState) -> &'a [FunctionResult] {
    // SAFETY: a function scan has at least one function.
    unsafe { slice::from_raw_parts((*scan).funcstates.cast(), (*scan).nfuncs as usize) }
}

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
/// `scan` must be valid. The elements are valid until the next rescan.
#[inline]
pub unsafe fn get_array_key<'a>(scan: BTScanOpaque) -> Option<(usize, &'a [Datum], usize)> {
    // SAFETY: `arrayKeys` has `numArrayKeys` entries.
    unsafe {
        ((*scan).numArrayKeys == 1 && (*scan).arraysStarted).then(|| {
            let array = *(*scan).arrayKeys;
            let elements = slice::from_raw_parts(array.elem_values, array.num_elems as usize);
            (array.scan_key as usize, elements, array.cur_elem as usize)
        })
    }
}

/// Whether an initplan has yet to set the executor's parameter `parameter_id`.
///
/// # Safety
///
/// The plan of `state` must have that parameter.
#[inline]
pub unsafe fn has_pending_initplan(state: *const EState, parameter_id: c_int) -> bool {
    // SAFETY: the array has an element for each parameter.
    unsafe {
        !(*(*state).es_param_exec_vals.add(parameter_id as usize))
            .execPlan
            .is_null()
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

/// Whether the statement names column `number` of the scanned table. Number 0 is the whole row.
///
/// # Safety
///
/// `scan` must be an initialized scan of a table.
#[inline]
pub unsafe fn is_column_selected(scan: *const PlanState, number: c_int) -> bool {
    // SAFETY: `scanrelid` counts the range table's entries from 1.
    unsafe {
        let index = (*(*scan).plan.cast::<Scan>()).scanrelid as usize - 1;
        let cell = (*(*(*scan).state).es_range_table).elements.add(index);
        let columns = (*(*cell).ptr_value.cast::<RangeTblEntry>()).selectedCols;
        bms_is_member(number - FirstLowInvalidHeapAttributeNumber, columns)
    }
}

/// Returns a relation's database and file number.
///
/// # Safety
///
/// `relation` must be open.
#[inline]
pub unsafe fn get_relation_file(relation: Relation) -> (Oid, Oid) {
    // SAFETY: as for this function.
    unsafe { ((*relation).rd_node.dbNode, (*relation).rd_node.relNode) }
}

/// Database 0 holds the shared catalogs.
#[inline]
pub fn create_buffer_tag(
    database: Oid,
    file_number: Oid,
    fork: ForkNumber,
    block: BlockNumber,
) -> BufferTag {
    let tablespace = if database == 0 {
        GLOBALTABLESPACE_OID
    } else {
        DEFAULTTABLESPACE_OID
    };
    BufferTag {
        rnode: RelFileNode {
            spcNode: tablespace,
            dbNode: database,
            relNode: file_number,
        },
        forkNum: fork,
        blockNum: block,
    }
}

/// Compares two tags of one database.
#[inline]
pub fn is_same_block(left: &BufferTag, right: &BufferTag) -> bool {
    let get_key = |tag: &BufferTag| (tag.blockNum, tag.rnode.relNode, tag.forkNum);
    get_key(left) == get_key(right)
}
