//! Logs the pages of a new init fork that its access method has not logged, as bloom does not.
//!
//! A stock server makes them durable at its next checkpoint. Here they would be missing after every crash
//! and in every branch, where the index is reset to its init fork.

use super::{
    get_backend,
    page_images::{inspect_page, log_full_pages},
};
use crate::abi::{RegisterXactCallback, XACT_EVENT_ABORT, XACT_EVENT_PRE_COMMIT, XactEvent};
use block_cache::{FileHandle, has_logged_lsn};
use std::{cell::RefCell, ffi::c_void, mem::ManuallyDrop, ptr};
use types::{FileId, Fork, RelationId};

thread_local! {
    /// The init forks that the current transaction has created. The list has no destructor, because an
    /// exit handler may end a transaction.
    static NEW_FORKS: RefCell<ManuallyDrop<Vec<(RelationId, FileHandle)>>> = const { RefCell::new(ManuallyDrop::new(Vec::new())) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterXactCallback(Some(log_new_forks), ptr::null_mut()) };
}

pub fn record_new_file(id: FileId, file: FileHandle) {
    if let FileId::Relation(relation, Fork::Init) = id {
        NEW_FORKS.with_borrow_mut(|forks| forks.push((relation, file)));
    }
}

unsafe extern "C" fn log_new_forks(event: XactEvent, _argument: *mut c_void) {
    if event == XACT_EVENT_ABORT {
        NEW_FORKS.with_borrow_mut(|forks| forks.clear());
    }
    while event == XACT_EVENT_PRE_COMMIT
        && let Some((relation, file)) = NEW_FORKS.with_borrow_mut(|forks| forks.pop())
    {
        // A file that a subtransaction's abort has removed has no blocks.
        let blocks = 0..get_backend().cache.get_block_count(file);
        // SAFETY: an error before the commit aborts the transaction.
        unsafe {
            let is_logged = |block: u32| inspect_page(relation, Fork::Init, block, has_logged_lsn);
            log_full_pages(
                relation,
                Fork::Init,
                blocks.filter(|block| !is_logged(*block)),
            );
        }
    }
}
