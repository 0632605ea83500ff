//! Materialized pages in the slots of one unnamed file, with FIFO replacement.
//!
//! An entry is a key's value on one branch at one LSN. A later read of that branch, or of a child
//! that starts at or after that LSN, consults only the layers above it. An entry's checksum covers
//! its branch, key and LSN.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use types::{BranchKey, Key, Lsn, PAGE_BYTES};

use crate::chain::hash_key;

/// Writes to one file take turns in the kernel.
const SHARD_COUNT: u64 = 64;

pub(crate) struct ValueCache {
    shards: Vec<(File, Mutex<SlotTable>)>,
    slots_per_shard: usize,
}

#[derive(Default)]
struct SlotTable {
    entries: HashMap<(BranchKey, Key), Entry>,
    owners: Vec<(BranchKey, Key)>,
    allocation_count: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    slot_index: usize,
    lsn: Lsn,
    checksum: u64,
}

fn compute_checksum(branch: BranchKey, key: Key, lsn: Lsn, value: &[u8]) -> u64 {
    let identity =
        hash_key(key) ^ hash_key(Key(u128::from(branch.branch.0) << 64 | u128::from(lsn.0)));
    identity ^ u64::from(crc_fast::crc32_iscsi(value))
}

impl ValueCache {
    pub fn new(directory: &Path, byte_count: u64) -> io::Result<Self> {
        let create_shard = |_| Ok((tempfile::tempfile_in(directory)?, Mutex::default()));
        Ok(Self {
            shards: (0..SHARD_COUNT)
                .map(create_shard)
                .collect::<io::Result<_>>()?,
            slots_per_shard: ((byte_count / SHARD_COUNT) as usize / PAGE_BYTES).max(1),
        })
    }

    /// Returns the value of `key` on `branch` at an LSN up to `lsn`, and that LSN.
    pub fn read_value(&self, branch: BranchKey, key: Key, lsn: Lsn) -> Option<(Lsn, Bytes)> {
        let (file, table) = &self.shards[(hash_key(key) % SHARD_COUNT) as usize];
        let entry = *table
            .lock()
            .entries
            .get(&(branch, key))
            .filter(|entry| entry.lsn <= lsn)?;
        let mut value = vec![0; PAGE_BYTES];
        file.read_exact_at(&mut value, (entry.slot_index * PAGE_BYTES) as u64)
            .ok()?;
        let is_valid = compute_checksum(branch, key, entry.lsn, &value) == entry.checksum;
        metrics::counter!("bunting_page_value_cache_hits_total").increment(is_valid.into());
        is_valid.then(|| (entry.lsn, value.into()))
    }

    /// Without `is_changed`, only raises the LSN of an entry that exists.
    pub fn write_value(
        &self,
        branch: BranchKey,
        key: Key,
        lsn: Lsn,
        value: &[u8],
        is_changed: bool,
    ) {
        let (file, table) = &self.shards[(hash_key(key) % SHARD_COUNT) as usize];
        let checksum = compute_checksum(branch, key, lsn, value);
        let mut table = table.lock();
        let slot_index = match table.entries.get(&(branch, key)) {
            Some(entry) => entry.slot_index,
            None if is_changed => table.allocate_slot((branch, key), self.slots_per_shard),
            None => return,
        };
        table.entries.insert(
            (branch, key),
            Entry {
                slot_index,
                lsn,
                checksum,
            },
        );
        drop(table);
        if is_changed {
            metrics::counter!("bunting_page_value_cache_writes_total").increment(1);
            // A failed or overtaken write fails the checksum.
            let _ = file.write_all_at(value, (slot_index * PAGE_BYTES) as u64);
        }
    }
}

impl SlotTable {
    fn allocate_slot(&mut self, owner: (BranchKey, Key), slot_count: usize) -> usize {
        let index = self.allocation_count % slot_count;
        self.allocation_count += 1;
        match self.owners.get_mut(index) {
            Some(previous) => _ = self.entries.remove(&std::mem::replace(previous, owner)),
            None => self.owners.push(owner),
        }
        index
    }
}
