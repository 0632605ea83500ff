//! What a process must know to fetch a block on a page channel, and the counts of such fetches.
//!
//! **Invariant:** the host raises the read LSN, also here, and marks a patched or spilled block, before
//! it frees the block's slot. A process reserves a slot and reads the mark, and only then is the LSN read.

use crate::{
    BlockCache, BlockKey, bypass::BypassScores, channel_cells::CellTable, memory::hash_to_index,
    running::LISTED_XID_COUNT_MAX,
};
use std::{
    ops::Range,
    sync::atomic::{AtomicU16, AtomicU32, AtomicU64, Ordering::SeqCst},
    time::Duration,
};
use types::{EndedTransactions, Lsn};

/// Class `n` has the latencies of `n` significant bits, in microseconds.
const LATENCY_CLASS_COUNT: usize = 20;
/// A compute that spills at its highest rate marks fewer than a tenth of these.
const MARK_COUNTER_COUNT: usize = 1 << 20;

#[repr(C, align(64))]
pub(crate) struct ChannelState {
    read_lsn: AtomicU64,
    /// Odd while the host changes the next three fields.
    ended_version: AtomicU64,
    limit_full_xid: AtomicU64,
    running_xid_count: AtomicU32,
    running_xids: [AtomicU32; LISTED_XID_COUNT_MAX],
    /// Zero while no process may have a channel of its own.
    direct_timeout_milliseconds: AtomicU32,
    pub counters: ChannelCounters,
    pub bypass: BypassScores,
    /// Indexed by a hash of the block.
    mark_counts: [AtomicU16; MARK_COUNTER_COUNT],
    pub cells: CellTable,
}

#[repr(C, align(64))]
pub(crate) struct ChannelCounters {
    pub direct_page_count: AtomicU32,
    pub fallback_count: AtomicU32,
    pub batched_miss_count: AtomicU32,
    /// For each class, a count in the lower half and the sum of the microseconds in the upper half.
    miss_latencies: [AtomicU64; LATENCY_CLASS_COUNT],
}

/// What the processes have done on their channels. The host must not trust the values.
pub struct ChannelReport {
    /// The pages that no relay thread has seen.
    pub direct_page_count: u32,
    /// The misses that were requested on a channel, and that the host then had to serve.
    pub fallback_count: u32,
    /// The misses that shared the request of another, and so have no latency of their own.
    pub batched_miss_count: u32,
    /// The number of served misses and their mean latency, for each class of latencies.
    pub miss_latencies: Vec<(u32, Duration)>,
}

impl ChannelCounters {
    pub fn record_miss(&self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        let bit_count = (u64::BITS - microseconds.leading_zeros()) as usize;
        self.miss_latencies[bit_count.min(LATENCY_CLASS_COUNT - 1)]
            .fetch_add(microseconds << 32 | 1, SeqCst);
    }
}

impl ChannelState {
    pub fn get_read_lsn(&self) -> Lsn {
        Lsn(self.read_lsn.load(SeqCst))
    }

    /// Replaces `ended` with the host's value, or with no transaction while that changes.
    pub fn load_ended_transactions(&self, ended: &mut EndedTransactions) {
        let version = self.ended_version.load(SeqCst);
        let xids = self.running_xids.iter().map(|xid| xid.load(SeqCst));
        ended.running_xids.clear();
        let xid_count = self.running_xid_count.load(SeqCst) as usize;
        ended.running_xids.extend(xids.take(xid_count));
        ended.limit_full_xid = self.limit_full_xid.load(SeqCst);
        if version % 2 == 1 || self.ended_version.load(SeqCst) != version {
            *ended = EndedTransactions::default();
        }
    }

    pub fn get_direct_timeout(&self) -> Option<Duration> {
        let milliseconds = self.direct_timeout_milliseconds.load(SeqCst);
        (milliseconds > 0).then(|| Duration::from_millis(milliseconds.into()))
    }
}

impl BlockCache {
    /// Calls must not overlap. `ended` comes from `RunningTransactions::list_ended`.
    pub fn publish_position(&self, read_lsn: Lsn, ended: &EndedTransactions) {
        let state = &self.get_header().channels;
        let xid_count = ended.running_xids.len();
        assert!(
            xid_count <= LISTED_XID_COUNT_MAX,
            "{xid_count} running_xids"
        );
        state.read_lsn.fetch_max(read_lsn.0, SeqCst);
        state.ended_version.fetch_add(1, SeqCst);
        state.limit_full_xid.store(ended.limit_full_xid, SeqCst);
        state.running_xid_count.store(xid_count as u32, SeqCst);
        for (cell, xid) in state.running_xids.iter().zip(&ended.running_xids) {
            cell.store(*xid, SeqCst);
        }
        state.ended_version.fetch_add(1, SeqCst);
    }

    /// Lets processes have channels of their own, on which they wait for `timeout`, or with `None` not.
    pub fn set_direct_timeout(&self, timeout: Option<Duration>) {
        let milliseconds = timeout.map_or(0, |timeout| timeout.as_millis().max(1) as u32);
        let state = &self.get_header().channels;
        state
            .direct_timeout_milliseconds
            .store(milliseconds, SeqCst);
    }

    /// Returns the counts since the previous call.
    pub fn take_channel_report(&self) -> ChannelReport {
        let counters = &self.get_header().channels.counters;
        let take_class = |class: &AtomicU64| {
            let value = class.swap(0, SeqCst);
            let mean = Duration::from_micros(value >> 32).checked_div(value as u32)?;
            Some((value as u32, mean))
        };
        ChannelReport {
            direct_page_count: counters.direct_page_count.swap(0, SeqCst),
            batched_miss_count: counters.batched_miss_count.swap(0, SeqCst),
            fallback_count: counters.fallback_count.swap(0, SeqCst),
            miss_latencies: Vec::from_iter(counters.miss_latencies.iter().filter_map(take_class)),
        }
    }

    fn get_mark_count(&self, key: BlockKey) -> &AtomicU16 {
        &self.get_header().channels.mark_counts[hash_to_index(key.0, MARK_COUNTER_COUNT)]
    }

    /// Makes the host fetch `key` until a matching [`Self::unmark_blocks`]. Blocks with the same hash
    /// count as marked too.
    pub fn mark_block(&self, key: BlockKey) {
        self.get_mark_count(key).fetch_add(1, SeqCst);
    }

    pub fn unmark_blocks(&self, keys: Range<BlockKey>) {
        for key in (keys.start.0..keys.end.0).map(BlockKey) {
            self.get_mark_count(key).fetch_sub(1, SeqCst);
        }
    }

    pub fn is_block_marked(&self, key: BlockKey) -> bool {
        self.get_mark_count(key).load(SeqCst) != 0
    }
}
