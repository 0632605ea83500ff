//! Counts of why blocks are fetched, and of what becomes of the prefetched ones.

use crate::{BlockCache, PageKind, memory::Slot};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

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
}

impl FetchCause {
    /// The values of a metric's label, in the order of the variants.
    pub const LABELS: [&str; 8] = [
        "demand",
        "known_key",
        "plan",
        "readahead",
        "file_start",
        "visibility_map",
        "startup",
        "working_set",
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
}

/// Counts a prefetched `slot` in `counters`, unless an earlier call has.
fn count_outcome(slot: &Slot, counters: &[AtomicU32]) {
    let cause_index = slot.unread_cause.load(Relaxed);
    if cause_index != FetchCause::Demand as u8 {
        slot.unread_cause.store(FetchCause::Demand as u8, Relaxed);
        if let Some(counter) = counters.get(usize::from(cause_index)) {
            counter.fetch_add(1, Relaxed);
        }
    }
}

/// The caller of a method with a `slot` must hold the lock of its block.
impl FetchCounters {
    pub(crate) fn count_request(&self, slot: &Slot, cause: FetchCause) {
        slot.unread_cause.store(cause as u8, Relaxed);
        self.requested[cause as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn count_read(&self, slot: &Slot) {
        count_outcome(slot, &self.read);
    }

    pub(crate) fn count_eviction(&self, slot: &Slot) {
        count_outcome(slot, &self.evicted_unread);
    }

    pub fn count_uncached_read(&self, kind: PageKind) {
        self.uncached_reads[kind as usize].fetch_add(1, Relaxed);
    }
}

impl BlockCache {
    pub fn get_fetch_counters(&self) -> &FetchCounters {
        &self.get_header().fetch_counters
    }
}
