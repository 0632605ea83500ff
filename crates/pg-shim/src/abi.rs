//! The declarations of the major version that this build is for.

pub use pg_abi::{offsets, v15::*};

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
