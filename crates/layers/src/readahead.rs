//! Detects sequential reads, so that the blocks ahead of them are downloaded in time.

use std::collections::VecDeque;

use types::Key;

use crate::key_ranges::KeyRange;

/// Shorter ranges are random reads.
const RANGE_KEYS_MIN: u128 = 8;
/// A stream must have read this many keys before readahead starts.
const STREAM_KEYS_MIN: u128 = 32;
/// 128 MiB of pages, which covers 300 ms of latency at 400 MB/s.
const WINDOW_KEYS_MAX: u128 = 16_384;
/// A larger window would be evicted from a small disk cache before it is read.
const CACHE_BYTES_PER_WINDOW_KEY: u64 = 32 << 10;
const WINDOW_GROWTH_FACTOR: u128 = 16;
const STREAM_COUNT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct ReadaheadDetector {
    /// The most recently used first.
    streams: VecDeque<Stream>,
}

struct Stream {
    last_key: u128,
    key_count: u128,
    prefetched_key: u128,
}

impl ReadaheadDetector {
    /// Records a read of `keys`, and returns the keys to prefetch.
    pub fn record_read(&mut self, keys: KeyRange, cache_bytes: u64) -> Option<KeyRange> {
        let key_count = keys.last.0 - keys.first.0 + 1;
        if key_count < RANGE_KEYS_MIN {
            return None;
        }
        // Concurrent requests arrive out of order, and a shard sees only its own stripes.
        let is_near = |stream: &Stream| stream.last_key.abs_diff(keys.first.0) <= WINDOW_KEYS_MAX;
        let index = self.streams.iter().position(is_near);
        let mut stream = index
            .and_then(|index| self.streams.remove(index))
            .unwrap_or(Stream {
                last_key: 0,
                key_count: 0,
                prefetched_key: 0,
            });
        stream.last_key = stream.last_key.max(keys.last.0);
        stream.key_count += key_count;
        let window = (stream.key_count * WINDOW_GROWTH_FACTOR)
            .min(WINDOW_KEYS_MAX)
            .min((cache_bytes / CACHE_BYTES_PER_WINDOW_KEY).into());
        let start = stream.prefetched_key.max(stream.last_key);
        let end = stream.last_key.saturating_add(window);
        let is_due = stream.key_count >= STREAM_KEYS_MIN && end.saturating_sub(start) > window / 4;
        if is_due {
            stream.prefetched_key = end;
        }
        self.streams.push_front(stream);
        self.streams.truncate(STREAM_COUNT_MAX);
        is_due.then(|| (Key(start + 1), Key(end)).into())
    }
}
