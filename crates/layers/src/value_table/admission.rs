//! Decides which reads from the layers store their value in a table.
//!
//! A write costs as much as reading several blocks, and most pages of a large database are not read
//! again while a table could keep them. So a value is stored only at its key's second recent read.

use std::sync::atomic::{AtomicU16, Ordering};

use types::Key;

use crate::chain::hash_key;

/// A key with this many chains changes often, so its first read stores it.
const BUSY_BLOCK_COUNT_MIN: usize = 6;
/// A value in one block gains little, so only one in this many of its reads counts.
const READS_PER_CHEAP_ADMISSION: u32 = 16;

/// Fingerprints of the keys that were read recently. A key replaces the one that has its index.
pub(crate) struct Admission(Box<[AtomicU16]>);

impl Admission {
    /// Remembers about `key_count` keys.
    pub fn new(key_count: usize) -> Self {
        Self((0..key_count.max(1)).map(|_| AtomicU16::new(0)).collect())
    }

    /// Records a read that cost as much as `block_count` blocks, by the handle with `writer_id`.
    pub fn admit_read(&self, writer_id: u64, key: Key, block_count: usize) -> bool {
        if block_count <= 1 && !rand::random_ratio(1, READS_PER_CHEAP_ADMISSION) {
            return false;
        }
        let hash = hash_key(key) ^ writer_id;
        let (index, fingerprint) = ((hash >> 16) as usize % self.0.len(), hash as u16 | 1);
        self.0[index].swap(fingerprint, Ordering::Relaxed) == fingerprint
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
}
