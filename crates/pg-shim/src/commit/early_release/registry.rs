//! The pending commits, in memory that all processes of the server share.
//!
//! A commit is entered before it becomes visible. Whoever has seen it, and reads the registry
//! afterwards, therefore finds it. A hash collision costs a wait or an early release, never more.

use commit_channel::get_boot_time_nanoseconds;
use std::{
    ops::BitOr,
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
};

const RELATION_SLOT_COUNT: usize = u128::BITS as usize;
const TRANSACTION_SLOT_COUNT: usize = 1024;
const SUSPENSION_NANOSECONDS: u64 = 20_000_000;

/// A set of relation slots. Each relation hashes to one slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RelationSet(u128);

impl RelationSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self(u128::MAX);

    pub fn from_relation(relation_id: u32) -> Self {
        // Tables take OIDs at regular strides, which a prime modulus spreads over all slots.
        Self(1 << (relation_id % 127))
    }

    fn iter_indexes(self) -> impl Iterator<Item = usize> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let index = bits.trailing_zeros() as usize;
            bits &= bits.checked_sub(1)?;
            Some(index)
        })
    }
}

impl BitOr for RelationSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// All zeros are a valid value.
pub struct Registry {
    /// The end of the latest commit that was released early.
    released_lsn: AtomicU64,
    /// No commit is released early before this instant, on `CLOCK_BOOTTIME`.
    suspension_end: AtomicU64,
    /// Per relation slot, the same as `released_lsn`.
    change_lsns: [AtomicU64; RELATION_SLOT_COUNT],
    /// Per relation slot, the same for commits that removed rows.
    removal_lsns: [AtomicU64; RELATION_SLOT_COUNT],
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

static REGISTRY: OnceLock<&Registry> = OnceLock::new();

/// Must run in the postmaster, whose children inherit the mapping.
pub fn create_registry() {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS;
    // SAFETY: the new mapping is zeroed, aliases nothing and is never unmapped.
    REGISTRY.get_or_init(|| unsafe {
        let length = size_of::<Registry>();
        let address = libc::mmap(std::ptr::null_mut(), length, protection, flags, -1, 0);
        assert_ne!(address, libc::MAP_FAILED, "cannot map {length} bytes");
        &*address.cast()
    });
}

/// Returns `None` if early release is off.
pub fn get_registry() -> Option<&'static Registry> {
    REGISTRY.get().copied()
}

impl Registry {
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
    pub fn try_add_commit(
        &self,
        xid: u32,
        lsn: u64,
        changed: RelationSet,
        with_removals: RelationSet,
    ) -> bool {
        let slot = self.get_slot(xid);
        if get_boot_time_nanoseconds() < self.suspension_end.load(SeqCst)
            || (slot.pending_xid.compare_exchange(0, xid, SeqCst, SeqCst)).is_err()
        {
            return false;
        }
        slot.commit_lsn.store(lsn, SeqCst);
        for (lsns, relations) in [
            (&self.change_lsns, changed),
            (&self.removal_lsns, with_removals),
        ] {
            for index in relations.iter_indexes() {
                lsns[index].fetch_max(lsn, SeqCst);
            }
        }
        self.released_lsn.fetch_max(lsn, SeqCst);
        true
    }

    /// The commit must be durable.
    pub fn remove_commit(&self, xid: u32) {
        self.get_slot(xid).pending_xid.store(0, SeqCst);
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

    pub fn get_change_lsn(&self, relations: RelationSet) -> u64 {
        get_highest_lsn(&self.change_lsns, relations)
    }

    pub fn get_removal_lsn(&self, relations: RelationSet) -> u64 {
        get_highest_lsn(&self.removal_lsns, relations)
    }
}

fn get_highest_lsn(lsns: &[AtomicU64], relations: RelationSet) -> u64 {
    let values = relations
        .iter_indexes()
        .map(|index| lsns[index].load(SeqCst));
    values.max().unwrap_or(0)
}
