//! Decides which reads from the layers store their value in a table.
//!
//! A write costs as much as reading several blocks, and most pages of a large database are not read
//! again while a table could keep them. So a value is stored only at its key's second recent read.

use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering};

use types::Key;

use crate::chain::hash_key;

/// A key with this many chains changes often, so its first read stores it.
const BUSY_BLOCK_COUNT_MIN: usize = 6;
/// A value in one block gains little, so only one in this many of its reads counts.
const READS_PER_CHEAP_ADMISSION: u32 = 16;

/// Fingerprints of the keys that were read recently. A key replaces the one that has its index.
pub(crate) struct Admission {
    fingerprints: Box<[AtomicU16]>,
    used_count: AtomicUsize,
}

impl Admission {
    /// Remembers about `key_count` keys.
    pub fn new(key_count: usize) -> Self {
        Self {
            fingerprints: (0..key_count.max(1)).map(|_| AtomicU16::new(0)).collect(),
            used_count: key_count.max(1).into(),
        }
    }

    /// Follows the tables' limit, so that no key is admitted whose entry would be gone by its next read.
    /// Each change forgets most keys, so the count is only ever halved or doubled.
    pub fn set_key_count(&self, key_count: usize) {
        let count_max = self.fingerprints.len();
        let halving_count = (count_max / key_count.clamp(1, count_max)).ilog2();
        self.used_count
            .store(count_max >> halving_count, Ordering::Relaxed);
    }

    /// Records a read that cost as much as `block_count` blocks, by the handle with `writer_id`.
    pub fn admit_read(&self, writer_id: u64, key: Key, block_count: usize) -> bool {
        if block_count <= 1 && !rand::random_ratio(1, READS_PER_CHEAP_ADMISSION) {
            return false;
        }
        let hash = hash_key(key) ^ writer_id;
        let index = (hash >> 16) as usize % self.used_count.load(Ordering::Relaxed);
        let fingerprint = hash as u16 | 1;
        self.fingerprints[index].swap(fingerprint, Ordering::Relaxed) == fingerprint
            || block_count >= BUSY_BLOCK_COUNT_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_repeated_reads_and_busy_keys_but_no_pass_over_many_keys() {
        let admission = Admission::new(1000);
        assert_eq!(
            [0; 2].map(|_| admission.admit_read(7, Key(1), 2)),
            [false, true]
        );
        assert!(admission.admit_read(7, Key(2), BUSY_BLOCK_COUNT_MIN));
        let keys = (100..20_000).cycle().take(60_000);
        assert!(
            keys.filter(|&key| admission.admit_read(7, Key(key), 3))
                .count()
                < 20
        );
    }

    #[test]
    fn smaller_table_admits_only_keys_that_it_can_keep() {
        let count_admissions = |key_count| {
            let admission = Admission::new(8000);
            admission.set_key_count(key_count);
            let keys = (0..4000).cycle().take(8000);
            keys.filter(|&key| admission.admit_read(7, Key(key), 3))
                .count()
        };
        assert!(count_admissions(8000) > 2000 && count_admissions(1000) < 200);
    }
}
