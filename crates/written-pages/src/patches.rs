//! The patches of evicted pages. Consecutive blocks with equal patches share one entry, so a load or
//! a rewrite needs almost no memory at any size.

use block_cache::{BlockCache, BlockKey, PagePatch, RunningTransactions};
use bytes::{Bytes, BytesMut};
use parking_lot::{RwLock, RwLockWriteGuard};
use rangemap::RangeMap;
use std::sync::Arc;

/// Beyond this, pages that need a patch are spilled.
const MEMORY_BYTES_MAX: usize = 256 << 20;
/// The key, the allocation's header, and the unused part of a tree node.
const ENTRY_OVERHEAD_BYTES: usize = 80;
/// Every miss needs the lock, so a scan releases it after this many entries.
const SCAN_ENTRY_COUNT: usize = 256;

#[derive(Default)]
struct Entries {
    patches: RangeMap<BlockKey, PagePatch>,
    /// An estimate, which `remove_obsolete` corrects.
    byte_count: usize,
}

pub struct PatchTable {
    entries: RwLock<Entries>,
    /// Has a mark for each patched block.
    cache: Arc<BlockCache>,
}

fn estimate_entry_bytes(patch: &PagePatch) -> usize {
    patch.get_byte_count() + ENTRY_OVERHEAD_BYTES
}

impl PatchTable {
    pub(super) fn new(cache: Arc<BlockCache>) -> Self {
        let entries = RwLock::default();
        Self { entries, cache }
    }

    pub fn is_full(&self) -> bool {
        self.entries.read().byte_count >= MEMORY_BYTES_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.entries.read().patches.is_empty()
    }

    pub(super) fn set_patch(&self, key: BlockKey, patch: Option<PagePatch>) {
        let (mut entries, range) = (self.entries.write(), key..key.get_successor());
        match (entries.patches.contains_key(&key), &patch) {
            (false, None) => return,
            (false, Some(_)) => self.cache.mark_block(key),
            (true, None) => self.cache.unmark_blocks(range.clone()),
            (true, Some(_)) => {}
        }
        let Some(patch) = patch else {
            return entries.patches.remove(range);
        };
        let (entry_bytes, previous_count) = (estimate_entry_bytes(&patch), entries.patches.len());
        entries.patches.insert(range, patch);
        entries.byte_count += entry_bytes * entries.patches.len().saturating_sub(previous_count);
    }

    /// `pages` are the page service's versions of `keys`, concatenated.
    pub fn patch_pages(&self, keys: impl Iterator<Item = BlockKey>, pages: Bytes) -> Bytes {
        let entries = self.entries.read();
        let find_patch = |(index, key)| Some((index, entries.patches.get(&key)?.clone()));
        let patches: Vec<(usize, PagePatch)> = keys.enumerate().filter_map(find_patch).collect();
        drop(entries);
        if patches.is_empty() {
            return pages;
        }
        metrics::counter!("bunting_compute_pages_patched_total").increment(patches.len() as u64);
        let mut pages = BytesMut::from(pages);
        for (index, patch) in patches {
            patch.apply_to_page(&mut pages.as_chunks_mut().0[index]);
        }
        pages.freeze()
    }

    /// `running` may be older than a patch, whose later transactions then count as running. Calls
    /// must not overlap.
    pub fn remove_obsolete(&self, running: &RunningTransactions) {
        let entries = self.entries.read();
        let first_and_last = entries
            .patches
            .first_range_value()
            .zip(entries.patches.last_range_value());
        let mut remaining = first_and_last.map(|((first, _), (last, _))| first.start..last.end);
        let (previous_byte_count, mut byte_count) = (entries.byte_count, 0);
        drop(entries);
        while let Some(keys) = remaining.filter(|keys| !keys.is_empty()) {
            let mut entries = self.entries.write();
            let mut obsolete_ranges = Vec::new();
            remaining = None;
            for (range, patch) in entries.patches.overlapping(&keys).take(SCAN_ENTRY_COUNT) {
                remaining = Some(range.end..keys.end);
                if running.contains_any(&patch.full_xids) {
                    byte_count += estimate_entry_bytes(patch);
                } else {
                    obsolete_ranges.push(range.clone());
                }
            }
            for range in &obsolete_ranges {
                entries.patches.remove(range.clone());
            }
            RwLockWriteGuard::unlock_fair(entries);
            for range in obsolete_ranges {
                self.cache.unmark_blocks(range);
            }
        }
        let mut entries = self.entries.write();
        entries.byte_count = entries.byte_count - previous_byte_count + byte_count;
    }
}
