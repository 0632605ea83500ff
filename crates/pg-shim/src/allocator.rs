//! Exempts the shim's allocations from the limit on a process's private memory. PostgreSQL turns a
//! failed allocation into an error, but Rust aborts, which would stop the whole compute.

use std::alloc::{GlobalAlloc, Layout, System};

struct UnlimitedAllocator;

#[global_allocator]
static ALLOCATOR: UnlimitedAllocator = UnlimitedAllocator;

/// Repeats a failed `allocate` with the soft limit raised to the hard one.
fn allocate_past_limit(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let mut pointer = allocate();
    if pointer.is_null() {
        // SAFETY: each limit outlives its call.
        unsafe {
            let mut limit: libc::rlimit = std::mem::zeroed();
            libc::getrlimit(libc::RLIMIT_DATA, &mut limit);
            let rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_DATA, &libc::rlimit { rlim_cur, ..limit });
            pointer = allocate();
            libc::setrlimit(libc::RLIMIT_DATA, &limit);
        }
    }
    pointer
}

// SAFETY: every call passes its arguments to `System`, and a failed `realloc` changes nothing.
unsafe impl GlobalAlloc for UnlimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocate_past_limit(|| unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        allocate_past_limit(|| unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        allocate_past_limit(|| unsafe { System.realloc(pointer, layout, new_size) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
