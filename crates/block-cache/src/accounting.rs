//! Counts of why blocks are fetched, and of what becomes of the prefetched ones. A kind of
//! prefetch whose blocks are mostly evicted unread is suspended.

use crate::{BlockCache, BlockKey, LockTimeout, PageKind, memory::Slot};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A cause's debt rises while more than two of three prefetched blocks are evicted unread. Each
/// refused prefetch repays one unit, so such blocks add at most a quarter to the misses.
const UNREAD_BLOCK_DEBT: u32 = 4;
const READ_BLOCK_CREDIT: u32 = 8;
const SUSPENDING_DEBT: u32 = 1024;
const DEBT_MAX: u32 = 8192;

/// Why a block got a slot that must be filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchCause {
    /// A process reads the block now.
    Demand,
    /// A statement has the block's key, and reads the block after its current miss.
    KnownKey,
    /// A running plan is expected to read the block, or PostgreSQL has advised it.
    Plan,
    Readahead,
    /// The block follows a missed block 0.
    FileStart,
    /// The block is near a missed block of a visibility map.
    VisibilityMap,
    /// A start or a first connection reads the block.
    Startup,
    WorkingSet,
    /// Processes wait for blocks all over the block's file.
    WholeFile,
}

impl FetchCause {
    /// The values of a metric's label, in the order of the variants.
    pub const LABELS: [&str; 9] = [
        "demand",
        "known_key",
        "plan",
        "readahead",
        "file_start",
        "visibility_map",
        "startup",
        "working_set",
        "whole_file",
    ];
}

/// In shared memory, so the host must not trust the values.
#[repr(C, align(64))]
pub struct FetchCounters {
    /// Indexed by `FetchCause`, as the next two fields are.
    pub requested: [AtomicU32; FetchCause::LABELS.len()],
    /// The prefetched blocks that a process has read.
    pub read: [AtomicU32; FetchCause::LABELS.len()],
    /// The prefetched blocks that have lost their slot before any read.
    pub evicted_unread: [AtomicU32; FetchCause::LABELS.len()],
    /// The reads that did not find their page in the cache, indexed by `PageKind`.
    pub uncached_reads: [AtomicU32; PageKind::LABELS.len()],
    /// Indexed by `FetchCause`.
    debts: [AtomicU32; FetchCause::LABELS.len()],
}

/// The caller of a method with a `slot` must hold the lock of its block.
impl FetchCounters {
    /// Counts a prefetched `slot` in `counters`, unless an earlier call has.
    fn count_outcome(&self, slot: &Slot, counters: &[AtomicU32], change_debt: fn(u32) -> u32) {
        let cause_index = usize::from(slot.unread_cause.load(Relaxed));
        if cause_index != FetchCause::Demand as usize && cause_index < counters.len() {
            slot.unread_cause.store(FetchCause::Demand as u8, Relaxed);
            counters[cause_index].fetch_add(1, Relaxed);
            self.debts[cause_index].update(Relaxed, Relaxed, change_debt);
        }
    }

    pub(crate) fn count_read(&self, slot: &Slot) {
        self.count_outcome(slot, &self.read, |debt| {
            debt.saturating_sub(READ_BLOCK_CREDIT)
        });
    }

    pub(crate) fn count_eviction(&self, slot: &Slot) {
        self.count_outcome(slot, &self.evicted_unread, |debt| {
            debt.saturating_add(UNREAD_BLOCK_DEBT).min(DEBT_MAX)
        });
    }

    pub fn count_uncached_read(&self, kind: PageKind) {
        self.uncached_reads[kind as usize].fetch_add(1, Relaxed);
    }
}

impl BlockCache {
    pub fn get_fetch_counters(&self) -> &FetchCounters {
        &self.get_header().fetch_counters
    }

    /// The caller must hold the lock of the block of `slot`.
    pub(crate) fn count_request(&self, slot: &Slot, cause: FetchCause) {
        slot.unread_cause.store(cause as u8, Relaxed);
        self.get_fetch_counters().requested[cause as usize].fetch_add(1, Relaxed);
        if cause == FetchCause::Demand {
            self.count_file_wait(BlockKey(slot.key.load(Relaxed)));
        }
    }

    /// Returns whether a miss may prefetch for `cause`. For the causes that have no window of their own.
    pub fn admit_prefetch(&self, cause: FetchCause) -> bool {
        let debt = &self.get_fetch_counters().debts[cause as usize];
        let repay_debt = |debt| (debt >= SUSPENDING_DEBT).then(|| debt - 1);
        debt.fetch_update(Relaxed, Relaxed, repay_debt).is_err() || self.is_prefetch_forced()
    }

    pub fn is_prefetched_unread(&self, key: BlockKey) -> Result<bool, LockTimeout> {
        let is_unread = |slot: &Slot| slot.unread_cause.load(Relaxed) != FetchCause::Demand as u8;
        Ok(self.lock_block(key)?.get_slot().is_some_and(is_unread))
    }
}
