//! Detects random reads within a part of a run that is small enough to download.
//!
//! An index scan misses one page at a time, and pays a full object-store latency for each. Once a
//! few misses fall into one object, the rest of that object is cheaper than further misses. Only
//! recent misses count, so random reads of far more data than the disk cache holds rarely trigger.

use std::collections::VecDeque;

/// A run's nonce and an object's index in the run.
type ObjectId = (u64, u64);

const MISSES_PER_DOWNLOAD: usize = 3;
const OBJECT_COUNT_MAX: u64 = 256;

pub(super) struct MissHistory {
    /// Each object and its miss count, the most recently missed first.
    objects: VecDeque<(ObjectId, usize)>,
    capacity: usize,
}

impl MissHistory {
    /// The disk cache holds `cached_object_count` whole objects, of which half may be speculative.
    pub fn new(cached_object_count: u64) -> Self {
        Self {
            objects: VecDeque::new(),
            capacity: (cached_object_count / 2).min(OBJECT_COUNT_MAX) as usize,
        }
    }

    /// Returns whether all of `object` should be downloaded.
    pub fn record_miss(&mut self, object: ObjectId) -> bool {
        let index = self.objects.iter().position(|entry| entry.0 == object);
        let entry = index.and_then(|index| self.objects.remove(index));
        let miss_count = entry.map_or(1, |(_, count)| count + 1);
        self.objects.push_front((object, miss_count));
        self.objects.truncate(self.capacity);
        miss_count >= MISSES_PER_DOWNLOAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_downloads(object_count: u64) -> usize {
        let mut history = MissHistory::new(512);
        let objects = (0..10_000).map(|index| (0, index * 7919 % object_count));
        objects
            .filter(|object| history.record_miss(*object))
            .count()
    }

    #[test]
    fn downloads_a_small_working_set_and_not_a_large_one() {
        assert_eq!(count_downloads(100), 10_000 - 200);
        assert_eq!(count_downloads(1000), 0);
    }
}
