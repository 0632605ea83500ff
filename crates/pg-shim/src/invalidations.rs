//! Resets a process's catalog caches after an error that may have interrupted their invalidation.
//!
//! PostgreSQL consumes an invalidation message before it applies it, and does not repeat it after an
//! error. Applying it reads catalog pages, whose wait a cancellation can end.

use crate::abi::*;
use std::{cell::Cell, ffi::c_void};

thread_local! {
    /// A value of `SharedInvalidMessageCounter` from a time when every consumed message was applied.
    static APPLIED_MESSAGE_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Whether a cancellation or a failed read has occurred since then.
    static WAS_INTERRUPTED: Cell<bool> = const { Cell::new(false) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterResourceReleaseCallback(Some(handle_resource_release), std::ptr::null_mut()) };
}

pub fn record_interruption() {
    WAS_INTERRUPTED.set(true);
}

/// Must follow each wait, because no hook sees an error that an exception handler catches.
pub fn record_pending_cancel() {
    if crate::commit::is_cancel_pending() {
        record_interruption();
    }
}

/// May be called only outside an invalidation, and with no abort pending.
pub fn record_current_caches() {
    // SAFETY: reads a variable of this process.
    APPLIED_MESSAGE_COUNT.set(unsafe { SharedInvalidMessageCounter });
    WAS_INTERRUPTED.set(false);
}

extern "C" fn handle_resource_release(
    phase: ResourceReleasePhase,
    is_commit: bool,
    _: bool,
    _: *mut c_void,
) {
    // SAFETY: in the abort of a transaction or subtransaction, a reset only marks entries as invalid
    // and reads no catalog. PostgreSQL's catch-up interrupt runs it in that state too.
    unsafe {
        if phase == RESOURCE_RELEASE_AFTER_LOCKS
            && !is_commit
            && WAS_INTERRUPTED.get()
            // The counter omits a transaction's own messages, and only one with an ID has any.
            && (SharedInvalidMessageCounter != APPLIED_MESSAGE_COUNT.get() || GetTopTransactionIdIfAny() != 0)
            && !IsTransactionState()
        {
            record_current_caches();
            InvalidateSystemCaches();
        }
    }
}
