//! The blocks that processes wait for, in shared memory.
//!
//! A process sends `ToHost::Misses` only if the host has found the table empty since the last such
//! message. A busy host therefore takes many misses at once, and they cost no system call.

use crate::{BlockCache, BlockKey, memory::hash_to_index};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

const CELL_COUNT: usize = 256;
const PROBE_COUNT_MAX: usize = 32;

#[repr(C, align(64))]
pub(crate) struct MissTable {
    /// Each holds a `BlockKey` or zero, which is no key because a file's generation is odd.
    cells: [AtomicU64; CELL_COUNT],
    /// Nonzero while the host will read `cells` without another message.
    is_host_notified: AtomicU32,
    /// Indexed by `Wait`.
    wait_microseconds: [AtomicU64; 2],
    waiting_read_count: AtomicU64,
}

/// What a process waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    Page,
    FreeSlot,
}

impl MissTable {
    /// Returns whether the caller must notify the host, or `None` if the table is full.
    pub fn insert_key(&self, key: BlockKey) -> Option<bool> {
        let cells = self.cells.iter().cycle();
        cells
            .skip(hash_to_index(key.0, CELL_COUNT))
            .take(PROBE_COUNT_MAX)
            .find(|cell| cell.compare_exchange(0, key.0, SeqCst, SeqCst).is_ok())?;
        Some(self.is_host_notified.swap(1, SeqCst) == 0)
    }

    /// Returns the time since `start`.
    pub fn record_wait(&self, wait: Wait, start: Instant) -> Duration {
        let duration = start.elapsed();
        self.wait_microseconds[wait as usize].fetch_add(duration.as_micros() as u64, SeqCst);
        duration
    }

    pub fn count_waiting_read(&self) {
        self.waiting_read_count.fetch_add(1, SeqCst);
    }

    fn take_keys(&self) -> Vec<BlockKey> {
        let cells = self.cells.iter().filter(|cell| cell.load(SeqCst) != 0);
        cells.map(|cell| BlockKey(cell.swap(0, SeqCst))).collect()
    }
}

impl BlockCache {
    /// Returns how long all processes have waited since the previous call.
    pub fn take_wait_microseconds(&self, wait: Wait) -> u64 {
        self.get_header().misses.wait_microseconds[wait as usize].swap(0, SeqCst)
    }

    /// Returns how many reads have waited for their page since the previous call.
    pub fn take_waiting_read_count(&self) -> u64 {
        self.get_header().misses.waiting_read_count.swap(0, SeqCst)
    }

    /// After `ToHost::Misses`, the host must call this until it returns no key.
    pub fn take_misses(&self) -> Vec<BlockKey> {
        let table = &self.get_header().misses;
        let keys = table.take_keys();
        if !keys.is_empty() {
            return keys;
        }
        table.is_host_notified.store(0, SeqCst);
        table.take_keys()
    }
}
