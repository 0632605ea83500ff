//! A sample of each run's keys, from which planning estimates a summary's size without I/O.
//!
//! Every run samples the keys with the smallest hashes, so a key that is sampled in the largest
//! run is also sampled in each other run that has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use types::Key;

use super::Run;
use crate::chain::hash_key;
use crate::tombstones::TombstoneSet;
use crate::{Geometry, VersionKind};

const SAMPLE_SIZE: usize = 64;
const INDEX_ENTRY_BYTES: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeySample {
    /// Ascending by the hash of the key.
    entries: Vec<SampledKey>,
    /// The sum of `byte_count` over all keys of the run, sampled or not.
    total_bytes: u64,
}

/// The last chain of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SampledKey {
    key: Key,
    kind: VersionKind,
    /// The chain's stored size in a summary.
    byte_count: u32,
}

impl KeySample {
    /// `byte_count` is the stored size of the chain's image, or of the whole chain if it has none.
    pub fn add_version(
        &mut self,
        key: Key,
        kind: VersionKind,
        byte_count: u32,
        geometry: &Geometry,
    ) {
        let byte_count = match kind {
            VersionKind::Image => byte_count + INDEX_ENTRY_BYTES,
            _ => (byte_count + INDEX_ENTRY_BYTES).min(geometry.estimate_image_bytes()),
        };
        self.total_bytes += u64::from(byte_count);
        self.insert_entry(SampledKey {
            key,
            kind,
            byte_count,
        });
    }

    #[cfg(test)]
    pub fn set_total_bytes(&mut self, total_bytes: u64) {
        self.total_bytes = total_bytes;
    }

    /// Adds the sample of the next batch of the same run.
    pub fn merge_sample(&mut self, other: Self) {
        self.total_bytes += other.total_bytes;
        other
            .entries
            .into_iter()
            .for_each(|entry| self.insert_entry(entry));
    }

    fn insert_entry(&mut self, entry: SampledKey) {
        let hash = hash_key(entry.key);
        if hash > self.get_hash_limit() {
            return;
        }
        match self
            .entries
            .binary_search_by_key(&hash, |other| hash_key(other.key))
        {
            Ok(index) => self.entries[index] = entry,
            Err(index) => self.entries.insert(index, entry),
        }
        self.entries.truncate(SAMPLE_SIZE);
    }

    /// Every key of the run whose hash is at most this limit is in the sample.
    fn get_hash_limit(&self) -> u64 {
        self.entries
            .get(SAMPLE_SIZE - 1)
            .map_or(u64::MAX, |last| hash_key(last.key))
    }
}

/// Estimates the stored size of one summary of `runs`, oldest first. A key counts as deleted from
/// a run if one of `tombstones` covers it anywhere above the run's floor.
pub(crate) fn estimate_summary_bytes(
    runs: &[&Run],
    tombstones: &TombstoneSet,
    geometry: &Geometry,
) -> u64 {
    let hash_limit = runs.iter().map(|run| run.sample.get_hash_limit()).min();
    let mut summary: BTreeMap<Key, SampledKey> = BTreeMap::new();
    let mut sampled_bytes = 0;
    for run in runs {
        let is_sampled = |entry: &&SampledKey| Some(hash_key(entry.key)) <= hash_limit;
        for &entry in run.sample.entries.iter().take_while(is_sampled) {
            sampled_bytes += u64::from(entry.byte_count);
            let mut is_deleted = false;
            tombstones.visit_overlapping(entry.key.into(), |tombstone| {
                is_deleted |= tombstone.lsn > run.lsns.floor;
            });
            match summary.get_mut(&entry.key) {
                _ if is_deleted => {}
                Some(older) if entry.kind == VersionKind::Delta => {
                    if older.kind != VersionKind::Image {
                        older.byte_count = (older.byte_count + entry.byte_count)
                            .min(geometry.estimate_image_bytes());
                    }
                }
                _ => _ = summary.insert(entry.key, entry),
            }
        }
    }
    let kept_bytes: u64 = summary.values().map(|key| u64::from(key.byte_count)).sum();
    let total_bytes: u64 = runs.iter().map(|run| run.sample.total_bytes).sum();
    (total_bytes as f64 * kept_bytes as f64 / sampled_bytes.max(1) as f64) as u64
}
