//! The declarations of the major version that this build is for, and the accessors whose source is
//! the same for all versions.

pub use pg_abi::offsets;
#[cfg(not(feature = "v18"))]
pub use pg_abi::v15::*;
#[cfg(feature = "v18")]
pub use pg_abi::v18::*;
use std::{ffi::c_int, slice};

/// Iterates over a list of pointers. A null `list` is empty.
///
/// # Safety
///
/// `list` must be null or a list of pointers, and must not change while the iterator is in use.
pub unsafe fn iter_list<T>(list: *const List) -> impl Iterator<Item = *mut T> + Clone {
    // SAFETY: a list has `length` cells.
    let cells = unsafe {
        list.as_ref().map_or(&[][..], |list| {
            std::slice::from_raw_parts(list.elements, list.length as usize)
        })
    };
    // SAFETY: each cell holds a pointer.
    cells.iter().map(|cell| unsafe { cell.ptr_value }.cast())
}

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
pub unsafe fn list_function_results<'a>(scan: *const FunctionScanState) -> &'a [FunctionResult] {
    // SAFETY: a function scan has at least one function.
    unsafe { slice::from_raw_parts((*scan).funcstates.cast(), (*scan).nfuncs as usize) }
}

/// Whether an initplan has yet to set the executor's parameter `parameter_id`.
///
/// # Safety
///
/// The plan of `state` must have that parameter.
pub unsafe fn has_pending_initplan(state: *const EState, parameter_id: c_int) -> bool {
    // SAFETY: the array has an element for each parameter.
    unsafe {
        !(*(*state).es_param_exec_vals.add(parameter_id as usize))
            .execPlan
            .is_null()
    }
}

/// Whether the statement may name column `number` of the scanned table. Number 0 is the whole row.
///
/// # Safety
///
/// `scan` must be an initialized scan of a table.
pub unsafe fn is_column_selected(scan: *const PlanState, number: c_int) -> bool {
    // SAFETY: `scanrelid` counts the range table's entries from 1.
    unsafe {
        let index = (*(*scan).plan.cast::<Scan>()).scanrelid as usize - 1;
        let cell = (*(*(*scan).state).es_range_table).elements.add(index);
        get_selected_columns((*scan).state, (*cell).ptr_value.cast()).is_none_or(|columns| {
            bms_is_member(number - FirstLowInvalidHeapAttributeNumber, columns)
        })
    }
}
