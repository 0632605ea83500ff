//! The pending commits, in memory that all processes of the server share.
//!
//! A commit is entered before it becomes visible. Whoever has seen it, and reads the registry
//! afterwards, therefore finds it. A commit whose slot is occupied is not released early.

use commit_channel::get_boot_time_nanoseconds;
use std::sync::{
    OnceLock,
    atomic::{AtomicI32, AtomicU32, AtomicU64, Ordering::SeqCst},
};

const TRANSACTION_SLOT_COUNT: usize = 1024;
const SUSPENSION_NANOSECONDS: u64 = 20_000_000;
/// Bounds how long an earlier workload influences `PendingCommitRegistry::wait_balance`.
const WAIT_BALANCE_MAX: i32 = 256;

/// All zeros are a valid value.
pub struct PendingCommitRegistry {
    /// The end of the latest commit that was released early.
    released_lsn: AtomicU64,
    /// No commit is released early before this instant, on `CLOCK_BOOTTIME`.
    suspension_end: AtomicU64,
    /// The backends that wait for a row lock.
    lock_waiter_count: AtomicI32,
    /// The lock waiters at each contended commit, minus the replies that pending commits held. Both
    /// lose up to one commit latency each. No commit is released early while this is negative.
    wait_balance: AtomicI32,
    transactions: [TransactionSlot; TRANSACTION_SLOT_COUNT],
}

struct TransactionSlot {
    /// A transaction for whose locks another one waits.
    contended_xid: AtomicU32,
    /// A transaction that waits for the quorum with its locks in the high half, and its waiter index.
    waiter: AtomicU64,
    /// The pending commit that owns the slot, or zero.
    pending_xid: AtomicU32,
    commit_lsn: AtomicU64,
}

static REGISTRY: OnceLock<&PendingCommitRegistry> = OnceLock::new();

/// Must run in the postmaster, whose children inherit the mapping.
pub fn create_registry() {
    // SAFETY: all zeros are a valid value.
    REGISTRY.get_or_init(|| unsafe { crate::shared_memory::map_shared_value() });
}

/// Returns `None` if early release is off.
pub fn get_registry() -> Option<&'static PendingCommitRegistry> {
    REGISTRY.get().copied()
}

impl PendingCommitRegistry {
    fn get_slot(&self, xid: u32) -> &TransactionSlot {
        &self.transactions[xid as usize % TRANSACTION_SLOT_COUNT]
    }

    pub fn register_waiter(&self, xid: u32, waiter_index: usize) {
        let waiter = u64::from(xid) << 32 | waiter_index as u64;
        self.get_slot(xid).waiter.store(waiter, SeqCst);
    }

    /// Returns the waiter index of `xid` if it has registered, and so may be asleep.
    pub fn mark_contended(&self, xid: u32) -> Option<usize> {
        let slot = self.get_slot(xid);
        let is_first = slot.contended_xid.swap(xid, SeqCst) != xid;
        let waiter = slot.waiter.load(SeqCst);
        (is_first && waiter >> 32 == xid.into()).then_some(waiter as u32 as usize)
    }

    pub fn is_contended(&self, xid: u32) -> bool {
        self.get_slot(xid).contended_xid.load(SeqCst) == xid
    }

    /// Returns false if the commit must keep its locks until it is durable.
    pub fn try_add_commit(&self, xid: u32, lsn: u64) -> bool {
        let waiter_count = self.lock_waiter_count.load(SeqCst);
        let add_waiters = |balance: i32| (balance + waiter_count).min(WAIT_BALANCE_MAX);
        let balance = add_waiters(self.wait_balance.update(SeqCst, SeqCst, add_waiters));
        if balance < 0 || get_boot_time_nanoseconds() < self.suspension_end.load(SeqCst) {
            return false;
        }
        let slot = self.get_slot(xid);
        let reservation = slot.pending_xid.compare_exchange(0, xid, SeqCst, SeqCst);
        if reservation.is_err() {
            return false;
        }
        slot.commit_lsn.store(lsn, SeqCst);
        self.released_lsn.fetch_max(lsn, SeqCst);
        true
    }

    /// The commit must be durable.
    pub fn remove_commit(&self, xid: u32) {
        self.get_slot(xid).pending_xid.store(0, SeqCst);
    }

    pub fn add_lock_waiters(&self, count: i32) {
        self.lock_waiter_count.fetch_add(count, SeqCst);
    }

    pub fn record_held_reply(&self) {
        self.wait_balance.fetch_sub(1, SeqCst);
    }

    pub fn suspend_release(&self) {
        let end = get_boot_time_nanoseconds() + SUSPENSION_NANOSECONDS;
        self.suspension_end.store(end, SeqCst);
    }

    /// Returns the commit position of `xid`, unless it is known not to be pending.
    pub fn find_commit_lsn(&self, xid: u32) -> Option<u64> {
        let slot = self.get_slot(xid);
        (slot.pending_xid.load(SeqCst) == xid).then(|| slot.commit_lsn.load(SeqCst))
    }

    pub fn get_released_lsn(&self) -> u64 {
        self.released_lsn.load(SeqCst)
    }
}
