//! Resets a process's catalog caches after an error that may have interrupted their invalidation.
//!
//! PostgreSQL consumes an invalidation message before it applies it, and does not repeat it after an
//! error. Applying it reads catalog pages, whose wait a cancellation can end.

use crate::abi::*;
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ffi::c_void,
};

unsafe extern "C" {
    fn CacheRegisterRelcacheCallback(callback: extern "C" fn(Datum, Oid), argument: Datum);
    fn RelationCacheInvalidateEntry(relation: Oid);
}

thread_local! {
    /// A value of `SharedInvalidMessageCounter` from a time when every consumed message was applied.
    static APPLIED_MESSAGE_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Whether a cancellation or a failed read has occurred since then.
    static WAS_INTERRUPTED: Cell<bool> = const { Cell::new(false) };
    /// The relations whose cache entries may show changes of the current transaction.
    static INVALIDATED_RELATIONS: RefCell<BTreeSet<Oid>> = const { RefCell::new(BTreeSet::new()) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        RegisterResourceReleaseCallback(Some(handle_resource_release), std::ptr::null_mut());
        CacheRegisterRelcacheCallback(record_invalidated_relation, 0);
    }
}

extern "C" fn record_invalidated_relation(_: Datum, relation: Oid) {
    // SAFETY: reads a variable of this process.
    if relation != 0 && unsafe { GetTopTransactionIdIfAny() } != 0 {
        // An `atexit` handler can run a transaction after the thread's destructors.
        let _ = INVALIDATED_RELATIONS.try_with(|set| set.borrow_mut().insert(relation));
    }
}

fn take_invalidated_relations() -> BTreeSet<Oid> {
    INVALIDATED_RELATIONS
        .try_with(RefCell::take)
        .unwrap_or_default()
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
    is_top_level: bool,
    _: *mut c_void,
) {
    if is_top_level {
        take_invalidated_relations();
    }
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
            // The reset skips relations that the open transaction has created or rewritten.
            for relation in take_invalidated_relations() {
                RelationCacheInvalidateEntry(relation);
            }
            InvalidateSystemCaches();
        }
    }
}
