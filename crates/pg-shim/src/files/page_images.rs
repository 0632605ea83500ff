//! Reads and logs whole pages through shared buffers.

use crate::abi::*;
use block_cache::Page;
use std::ptr;
use types::{Fork, RelationId};

/// # Safety
///
/// The current transaction must have created `relation`, so that no other process changes its pages.
/// May raise a PostgreSQL error.
pub unsafe fn inspect_page<T>(
    relation: RelationId,
    fork: Fork,
    block: u32,
    inspect: fn(&Page) -> T,
) -> T {
    // SAFETY: the buffer is pinned, and buffer numbers start at 1.
    unsafe {
        let buffer = read_buffer(relation, fork, block);
        let result = inspect(&*BufferBlocks.cast::<Page>().add(buffer as usize - 1));
        ReleaseBuffer(buffer);
        result
    }
}

unsafe fn read_buffer(relation: RelationId, fork: Fork, block: u32) -> Buffer {
    let file = locate_file(relation.database, relation.file_number);
    // SAFETY: the callers run inside a transaction, and name an existing block of a logged fork.
    unsafe { ReadBufferWithoutRelcache(file, fork as _, block, RBM_NORMAL, ptr::null_mut(), true) }
}

/// # Safety
///
/// As for `inspect_page`.
pub unsafe fn log_full_pages(relation: RelationId, fork: Fork, blocks: impl Iterator<Item = u32>) {
    for block in blocks {
        // SAFETY: the buffer is pinned and locked while it is logged.
        unsafe {
            let buffer = read_buffer(relation, fork, block);
            LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE as _);
            CritSectionCount += 1;
            MarkBufferDirty(buffer);
            log_newpage_buffer(buffer, false);
            CritSectionCount -= 1;
            UnlockReleaseBuffer(buffer);
        }
    }
}
