//! Requests for scattered blocks that a query is expected to read.

use crate::{
    Backend, BlockCache, BlockKey, FetchCause, Page, Priority, ToHost,
    slots::{EXPECTED, FAILED, REFERENCED, VALID},
};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A block number takes up to three of a message's `MESSAGE_BYTES_MAX`.
const MESSAGE_BLOCK_COUNT_MAX: usize = 64;
/// At three dependent round trips of 100 ms for each row, this allows 10,000 pages a second.
const WINDOW_BLOCKS_MAX: u32 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    Cached,
    Requested,
    NoFreeSlot,
    /// Past the end of its file, or its fetch has failed.
    Unavailable,
}

/// Reserves slots, and tells the host about them in few messages. Other processes may wait for those
/// slots, so the batch must be dropped before its process waits or raises a PostgreSQL error.
pub struct HintBatch<'a> {
    backend: &'a Backend,
    unsent: Vec<BlockKey>,
    /// The free slots that the batch leaves to misses.
    reserve: u32,
    cause: FetchCause,
}

impl<'a> HintBatch<'a> {
    pub fn new(backend: &'a Backend) -> Self {
        Self {
            backend,
            unsent: Vec::new(),
            reserve: backend.cache.get_reserve_slot_count() / 4,
            cause: FetchCause::Plan,
        }
    }

    /// Returns a batch that may take the last free slots, because its blocks would miss next anyway.
    pub fn for_misses(backend: &'a Backend) -> Self {
        backend.store_prefetched_pages();
        let mut batch = Self::new(backend);
        (batch.reserve, batch.cause) = (0, FetchCause::KnownKey);
        batch
    }

    /// Requests an absent block, or copies a cached one to `content`. Never waits for the host.
    pub fn request_block(&mut self, key: BlockKey, content: Option<&mut Page>) -> BlockStatus {
        let (backend, cache) = (self.backend, &self.backend.cache);
        let block = backend.lock_block(key);
        // A truncation lowers the size before it locks the block, so it removes a slot added here.
        if key.get_block() >= cache.get_block_count(key.get_file()) {
            return BlockStatus::Unavailable;
        }
        match block.get_slot() {
            Some(slot) if slot.has_flag(VALID) => {
                // A stream does not look at this page again, so an eviction would cause a miss.
                slot.flags.fetch_or(EXPECTED | REFERENCED, Relaxed);
                if let Some(content) = content {
                    backend.load_page(&block, slot, content);
                }
                return BlockStatus::Cached;
            }
            Some(slot) if slot.has_flag(FAILED) => return BlockStatus::Unavailable,
            Some(_) => return BlockStatus::Requested,
            None => {}
        }
        if block.request_slot(self.reserve, self.cause).is_none() {
            drop(block);
            backend.request_reclaim_if_low();
            return BlockStatus::NoFreeSlot;
        }
        drop(block);
        self.unsent.push(key);
        if self.unsent.len() == MESSAGE_BLOCK_COUNT_MAX {
            self.send_requests();
        }
        BlockStatus::Requested
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty()
    }

    /// Sends the batch as misses, with one for `key`, which this process must read next. Blocks on a
    /// page channel stay `Requested` until it waits there, so no stream may wait for them.
    pub fn send_with_miss(mut self, key: BlockKey) {
        self.cause = FetchCause::Demand;
        self.request_block(key, None);
        self.backend.prefetch_on_channels(&mut self.unsent, key);
        for key in self.unsent.drain(..) {
            let blocks = key.get_block()..key.get_block() + 1;
            self.backend
                .send_fetch(key.get_file(), blocks, Priority::Demand);
        }
    }

    fn send_requests(&mut self) {
        self.unsent.sort_by_key(|key| key.get_file());
        for keys in self
            .unsent
            .chunk_by(|left, right| left.get_file() == right.get_file())
        {
            self.backend.send_message(&ToHost::Prefetch {
                file: keys[0].get_file(),
                blocks: keys.iter().map(|key| key.get_block()).collect(),
            });
            self.backend.request_reclaim_if_low();
        }
        self.unsent.clear();
    }
}

impl Drop for HintBatch<'_> {
    fn drop(&mut self) {
        self.send_requests();
    }
}

impl Backend {
    /// Whether the block is neither cached nor requested.
    pub fn is_block_absent(&self, key: BlockKey) -> bool {
        self.lock_block(key).get_slot().is_none()
    }
}

/// Counts a scan among those that divide a quarter of the cache between their windows.
pub struct WindowShare<'a>(&'a AtomicU32);

impl Drop for WindowShare<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl BlockCache {
    pub fn acquire_window_share(&self) -> WindowShare<'_> {
        let share_count = &self.get_header().window_share_count;
        share_count.fetch_add(1, Relaxed);
        WindowShare(share_count)
    }

    /// The most blocks that one scan may have requested and not yet read.
    pub fn get_hint_window_max(&self) -> u32 {
        let share_count = self.get_header().window_share_count.load(Relaxed).max(2);
        (self.get_slot_limit() / 4 / share_count).clamp(1, WINDOW_BLOCKS_MAX)
    }

    /// The size of the largest relation that may be fetched whole because of its miss rate.
    pub fn get_preload_block_count_max(&self) -> u32 {
        self.get_slot_limit() / 4
    }

    /// Makes every read start prefetch, with the largest window. For tests.
    pub fn set_prefetch_forced(&self, is_forced: bool) {
        self.get_header()
            .is_prefetch_forced
            .store(is_forced.into(), Relaxed);
    }

    pub fn is_prefetch_forced(&self) -> bool {
        self.get_header().is_prefetch_forced.load(Relaxed) != 0
    }
}
