//! What the processes of a read replica share about its replay.
//!
//! **Invariant:** a block that is in neither the shared buffers, a slot nor the overlay is unchanged since the
//! later of the read LSN and its *change LSN*, and every effect of the log up to that position is applied.
//! Redo raises a change LSN before it frees the block's slot. A reader reserves a slot before it reads that LSN.

use crate::{
    Backend, BlockCache, BlockKey, FileHandle,
    lock::{wait_for_change, wake_waiters},
    memory::hash_to_index,
};
use std::{
    sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering::SeqCst},
    time::Duration,
};
use types::{FileId, Fork, Lsn};

/// A collision only makes a read wait for the ingest of a change to another block.
const CHANGE_LSN_COUNT: usize = 1 << 18;

#[repr(C, align(64))]
pub struct Follower {
    is_enabled: AtomicBool,
    /// Every commit that was acknowledged before the host's verified time ends at or below this position.
    /// Zero until the host admits clients.
    pub read_index: AtomicU64,
    /// The latest verified time whose read index is known to be replayed.
    pub replayed_time: AtomicU64,
    /// Microseconds on the log nodes' wall clocks. `read_index` covers every commit that was acknowledged before it.
    pub read_index_clock: AtomicI64,
    /// A value of `read_index_clock` whose read index is known to be replayed.
    pub replayed_clock: AtomicI64,
    /// No snapshot here needs a row that an earlier transaction has deleted. Zero until it is sampled.
    pub oldest_xid: AtomicU32,
    /// Whether redo has taken a lock since the last shutdown checkpoint.
    pub may_hold_locks: AtomicBool,
    replay: Replay,
    /// Indexed by a hash of the block.
    change_lsns: [AtomicU64; CHANGE_LSN_COUNT],
}

#[repr(C, align(64))]
struct Replay {
    /// The end of the record whose redo has begun last.
    started_lsn: AtomicU64,
    finished_lsn: AtomicU64,
    /// The lowest position that a process waits for.
    awaited_lsn: AtomicU64,
    /// A futex.
    wake_count: AtomicU32,
}

impl Follower {
    pub fn get_started_lsn(&self) -> Lsn {
        Lsn(self.replay.started_lsn.load(SeqCst))
    }

    pub fn get_replayed_lsn(&self) -> Lsn {
        Lsn(self.replay.finished_lsn.load(SeqCst))
    }

    pub fn begin_record(&self, end_lsn: Lsn) {
        self.replay.started_lsn.store(end_lsn.0, SeqCst);
    }

    pub fn finish_record(&self, end_lsn: Lsn) {
        let replay = &self.replay;
        replay.finished_lsn.store(end_lsn.0, SeqCst);
        if replay.awaited_lsn.load(SeqCst) <= end_lsn.0 {
            replay.awaited_lsn.store(u64::MAX, SeqCst);
            replay.wake_count.fetch_add(1, SeqCst);
            wake_waiters(&replay.wake_count);
        }
    }

    /// Returns whether `lsn` is replayed, after at most one sleep that `timeout` or a signal ends.
    pub fn wait_for_replay(&self, lsn: Lsn, timeout: Duration) -> bool {
        if self.get_replayed_lsn() < lsn {
            let wake_count = self.replay.wake_count.load(SeqCst);
            self.replay.awaited_lsn.fetch_min(lsn.0, SeqCst);
            if self.get_replayed_lsn() < lsn {
                wait_for_change(&self.replay.wake_count, wake_count, timeout);
            }
        }
        self.get_replayed_lsn() >= lsn
    }

    /// Redo skips only blocks of main forks.
    fn find_change_lsn(&self, file: FileId, block: u32) -> Option<&AtomicU64> {
        let FileId::Relation(relation, Fork::Main) = file else {
            return None;
        };
        let word = u64::from(relation.file_number) << 32 | u64::from(block);
        let word = word ^ u64::from(relation.database).rotate_left(47);
        Some(&self.change_lsns[hash_to_index(word, CHANGE_LSN_COUNT)])
    }

    /// Returns the lowest position at which all of `blocks` may be read, apart from the read LSN.
    pub fn get_change_lsn(&self, blocks: impl Iterator<Item = (FileId, u32)>) -> Lsn {
        let cells = blocks.filter_map(|(file, block)| self.find_change_lsn(file, block));
        Lsn(cells.map(|cell| cell.load(SeqCst)).max().unwrap_or(0))
    }

    fn raise_change_lsn(&self, file: FileId, block: u32, lsn: Lsn) {
        if let Some(cell) = self.find_change_lsn(file, block) {
            cell.fetch_max(lsn.0, SeqCst);
        }
    }
}

impl BlockCache {
    /// Makes this the cache of a read replica. Must precede PostgreSQL's start.
    pub fn enable_follower(&self) {
        self.get_header().follower.is_enabled.store(true, SeqCst);
    }

    #[inline]
    pub fn get_follower(&self) -> Option<&Follower> {
        let follower = &self.get_header().follower;
        follower.is_enabled.load(SeqCst).then_some(follower)
    }
}

/// A block's key in the cache, and its address in the page service.
#[derive(Clone, Copy)]
pub struct FollowedBlock {
    pub key: BlockKey,
    pub file: FileId,
    pub block: u32,
}

/// Only redo calls the last two methods, while it keeps the block out of the shared buffers.
impl Backend {
    /// Whether redo could get the block without a new request to a page node.
    pub fn has_local_copy(&self, key: BlockKey) -> bool {
        self.lock_block(key).get_slot().is_some() || self.cache.is_block_marked(key)
    }

    /// Raises the size of a file without writing its new blocks.
    pub fn extend_file(&self, file: FileHandle, block_count: u32) {
        if let Some(entry) = self.cache.get_live_entry(file) {
            entry.block_count.fetch_max(block_count, SeqCst);
        }
    }

    /// Frees the block's slot, written or not. Returns false if the overlay may have the block.
    pub fn discard_block(&self, target: FollowedBlock) -> bool {
        let (block, follower) = (
            self.lock_block(target.key),
            &self.cache.get_header().follower,
        );
        if self.cache.is_block_marked(target.key) {
            return false;
        }
        follower.raise_change_lsn(target.file, target.block, follower.get_replayed_lsn());
        block.remove_slot();
        true
    }

    /// Makes every later read of a discarded block see the record that ends at `lsn`. Returns whether that
    /// has extended its file.
    pub fn publish_block(&self, target: FollowedBlock, lsn: Lsn) -> bool {
        let (file, number) = (target.key.get_file(), target.key.get_block());
        let (follower, size) = (
            &self.cache.get_header().follower,
            self.cache.get_block_count(file),
        );
        // At an earlier position, a hole could have its content from before a truncation.
        for changed in size.min(number)..=number {
            follower.raise_change_lsn(target.file, target.block - (number - changed), lsn);
            // A prefetch may have reserved a slot, and requested the previous version.
            self.lock_block(BlockKey::new(file, changed)).remove_slot();
        }
        if number >= size {
            self.extend_file(file, number + 1);
        }
        number >= size
    }
}
