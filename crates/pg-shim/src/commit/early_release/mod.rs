//! Early lock release: a committing transaction that another one waits for becomes visible and
//! releases its locks before the quorum has its commit record. Writers of a hot row then share a
//! round trip.
//!
//! Such a commit is *pending* until it is durable. This module decides which commits become pending.
//! [`replies`] keeps every client from learning of them.

mod key_lookup;
mod registry;
mod replies;

use super::{get_channel, get_waiter_index};
use commit_channel::{EARLY_RELEASE_VARIABLE, PostgresEnd};
use registry::get_registry;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

pub use key_lookup::{find_unique_scan, record_function_call, record_plan, record_utility_command};
pub use replies::{end_transaction, wait_for_pending_commits};

/// This backend's transaction while its commit is pending, or zero.
static PENDING_XID: AtomicU32 = AtomicU32::new(0);

pub fn install_hooks() {
    if std::env::var_os(EARLY_RELEASE_VARIABLE).is_some() {
        registry::create_registry();
        key_lookup::install_hooks();
    }
}

/// A lock for which a writer of a row waits.
pub enum RowLock {
    /// The first waiter waits for the transaction that holds the row.
    Transaction { xid: u32 },
    /// The others queue behind it.
    Tuple,
}

/// Calls `sleep`, in which this backend waits for `lock`.
pub fn wait_for_row_lock<T>(lock: RowLock, sleep: impl FnOnce() -> T) -> T {
    let (Some(registry), Some(channel)) = (get_registry(), get_channel()) else {
        return sleep();
    };
    registry.add_lock_waiters(1);
    if let RowLock::Transaction { xid } = lock
        && let Some(waiter_index) = registry.mark_contended(xid)
    {
        channel.wake_waiter(waiter_index);
    }
    let result = sleep();
    registry.add_lock_waiters(-1);
    result
}

/// Waits until the commit of `xid` at `lsn` is durable, or may become visible as a pending commit.
pub fn wait_for_commit(channel: &PostgresEnd, xid: u32, lsn: u64) {
    let waiter_index = get_waiter_index();
    // The successor of an interactive transaction would only move its wait to its next reply.
    if let Some(registry) = get_registry()
        && !replies::has_replied_during(xid)
    {
        registry.register_waiter(xid, waiter_index);
        while !channel.wait_once(waiter_index, lsn, None, || registry.is_contended(xid)) {}
        if channel.get_durable_lsn() < lsn
            && key_lookup::is_commit_detectable()
            && registry.try_add_commit(xid, lsn)
        {
            PENDING_XID.store(xid, Relaxed);
            return;
        }
    }
    channel.wait_until_durable(waiter_index, lsn);
}

pub fn has_pending_commit() -> bool {
    PENDING_XID.load(Relaxed) != 0
}

/// This backend's commit must be durable.
pub fn finish_commit() {
    if let (xid @ 1.., Some(registry)) = (PENDING_XID.swap(0, Relaxed), get_registry()) {
        registry.remove_commit(xid);
    }
}
