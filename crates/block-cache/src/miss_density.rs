//! How often processes wait for each absent block of a file.
//!
//! A block's own reads say little until the cache has turned over several times. Its file's misses
//! say at once whether it is the leaf of an index that is read all over, or the page of a large table
//! that was read by chance. Prefetched blocks cost no wait, and do not count (journal/fewer-waits.md).

use crate::{BlockCache, BlockKey, FileHandle, replacement::COUNTED_READS_PER_SLOT};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Added to a file's absent blocks and to all waits, so that a few waits give no high estimate.
const ABSENT_BLOCK_COUNT_PRIOR: u32 = 64;
const WAIT_COUNT_PRIOR: u32 = 1024;
/// All counts are halved when their sum reaches this many for each slot.
const WAITS_PER_SLOT_MAX: u32 = 4;

impl BlockCache {
    pub(crate) fn count_file_wait(&self, key: BlockKey) {
        let entry = self.get_file_entry(key.get_file().get_index());
        entry.wait_count.fetch_add(1, Relaxed);
        self.get_header().file_wait_count.fetch_add(1, Relaxed);
    }

    /// Returns the recent reads of `file` that have found their block absent.
    pub fn get_file_wait_count(&self, file: FileHandle) -> u32 {
        let entry = self.get_live_entry(file);
        entry.map_or(0, |entry| entry.wait_count.load(Relaxed))
    }

    /// Returns how often an average absent block of `file` is read, in the period over which the
    /// replacement policy counts reads.
    pub fn estimate_block_reads(&self, file: FileHandle) -> f32 {
        let entry = self.get_file_entry(file.get_index());
        let block_count = entry.block_count.load(Relaxed);
        let absent_count = block_count.saturating_sub(entry.slot_count.load(Relaxed));
        let total_count = self.get_header().file_wait_count.load(Relaxed);
        let share =
            entry.wait_count.load(Relaxed) as f32 / (total_count as f32 + WAIT_COUNT_PRIOR as f32);
        share * COUNTED_READS_PER_SLOT as f32 * self.get_slot_limit() as f32
            / (absent_count as f32 + ABSENT_BLOCK_COUNT_PRIOR as f32)
    }

    pub(crate) fn decay_file_waits(&self) {
        let total_count = &self.get_header().file_wait_count;
        let halve_count = |count: &AtomicU32| count.update(Relaxed, Relaxed, |count| count / 2);
        if total_count.load(Relaxed) / WAITS_PER_SLOT_MAX >= self.get_slot_limit() {
            halve_count(total_count);
            for (file, _) in self.iter_files() {
                halve_count(&self.get_file_entry(file.get_index()).wait_count);
            }
        }
    }
}
