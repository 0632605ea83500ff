//! Values that a read has materialized from several chains, on disk. A busy page has deltas in every
//! run, and its next read starts from such a value instead (journal/materialized-pages.md).
//!
//! Invariant: a cached value replaces only the start of a fold that the layers still describe. A
//! summary moves or drops tombstones, so the absence of newer versions alone does not prove it valid.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use foldhash::HashSet;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, UnitWeighter};
use types::{Key, Lsn};

use super::Cache;
use super::local_read::{Miss, ReadMode};
use super::slot_file::{Slot, SlotFile};
use crate::StoreOptions;

const SHARD_COUNT: u64 = 64;
/// The memory of one entry of the index, with its share of the entries for evicted values.
const ENTRY_BYTES: u64 = 160;
/// The index takes at most one in this many bytes of the memory cache.
const MEMORY_DIVISOR: u64 = 5;
/// A write starts with this fraction of `Geometry::batch_bytes`, so that values share a wake-up.
const WRITE_BATCH_DIVISOR: u64 = 16;
/// While the disk is this many batches behind, values are not stored.
const QUEUED_BATCHES_MAX: usize = 32;

/// The writer ID of a branch's handle, and a key.
type ValueKey = (u64, [u8; 16]);

pub(crate) struct ValueCache {
    index: quick_cache::sync::Cache<ValueKey, Arc<StoredValue>>,
    entry_count_max: u64,
    file: Arc<SlotFile>,
    queue: Mutex<WriteQueue>,
    batch_length: usize,
    /// The handles that may have values in `file`. Locked while values are written or erased.
    writer_ids: Mutex<HashSet<u64>>,
}

#[derive(Default)]
struct WriteQueue {
    values: Vec<(ValueKey, Validity, Bytes)>,
    has_task: bool,
    is_enabled: bool,
}

/// A key has one value at every LSN from `first_lsn` up to and including `last_lsn`.
#[derive(Clone, Copy)]
pub(crate) struct Validity {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
}

struct StoredValue {
    validity: Validity,
    slot: Slot,
    checksum: u64,
}

/// A stored value, with the part of its validity that one read can see.
pub(crate) struct CachedValue {
    pub validity: Validity,
    key: ValueKey,
    stored: Arc<StoredValue>,
}

/// Covers more than `bytes`, so that the slot's previous value fails it after a lost write.
fn compute_checksum((writer_id, key): ValueKey, validity: Validity, bytes: &[u8]) -> u64 {
    let fields = [writer_id, validity.first_lsn.0, validity.last_lsn.0].map(u64::to_le_bytes);
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    for part in [fields.as_flattened(), &key, bytes] {
        digest.update(part);
    }
    digest.finalize()
}

impl CachedValue {
    pub fn get_length(&self) -> usize {
        self.stored.slot.length as usize
    }
}

impl ValueCache {
    /// The cache stores nothing before [`Self::set_capacity`].
    pub fn create(directory: &Path, options: &StoreOptions) -> io::Result<Self> {
        let entry_count_max = options.memory_cache_size.as_u64() / MEMORY_DIVISOR / ENTRY_BYTES;
        let index_options = OptionsBuilder::new()
            .shards(SHARD_COUNT as usize)
            .estimated_items_capacity(entry_count_max as usize)
            .weight_capacity(entry_count_max)
            .build()
            .map_err(io::Error::other)?;
        let (hasher, lifecycle) = Default::default();
        let slot_bytes = options.geometry.get_image_bytes().into();
        let batch_bytes = options.geometry.batch_bytes / WRITE_BATCH_DIVISOR;
        Ok(Self {
            index: quick_cache::sync::Cache::with_options(
                index_options,
                UnitWeighter,
                hasher,
                lifecycle,
            ),
            entry_count_max,
            file: SlotFile::create(directory, slot_bytes)?,
            queue: Mutex::default(),
            batch_length: batch_bytes.div_ceil(slot_bytes) as usize,
            writer_ids: Mutex::default(),
        })
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.file.get_byte_count()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.index.len() as u64 * ENTRY_BYTES
    }

    /// Writes the queued values, and evicts those that exceed `disk_bytes`. Blocks on the disk.
    pub fn set_capacity(&self, disk_bytes: u64) {
        let entry_count = self.entry_count_max.min(disk_bytes / self.file.slot_bytes);
        let is_enabled = entry_count >= SHARD_COUNT;
        self.queue.lock().is_enabled = is_enabled;
        self.write_queued_values();
        let _write_guard = self.writer_ids.lock();
        if is_enabled {
            // The index rounds the capacity of each shard up.
            self.index
                .set_capacity(entry_count - entry_count % SHARD_COUNT);
        } else {
            self.index.clear();
        }
        if self.get_disk_bytes() > disk_bytes {
            self.file.erase_free_slots();
        }
        metrics::gauge!("bunting_page_materialized_bytes").set(self.get_disk_bytes() as f64);
    }

    /// Erases the values of every handle that is not among `writer_ids`. Blocks on the disk.
    pub fn retain_writers(&self, writer_ids: &HashSet<u64>) {
        self.write_queued_values();
        let mut stored_ids = self.writer_ids.lock();
        if !stored_ids.is_subset(writer_ids) {
            stored_ids.retain(|id| writer_ids.contains(id));
            self.index.retain(|key, _| writer_ids.contains(&key.0));
        }
        self.file.erase_free_slots();
    }

    fn write_queued_values(&self) {
        let mut writer_ids = self.writer_ids.lock();
        let values = {
            let mut queue = self.queue.lock();
            queue.has_task = false;
            std::mem::take(&mut queue.values)
        };
        metrics::counter!("bunting_page_materialized_writes_total").increment(values.len() as u64);
        for (key, validity, bytes) in values {
            let is_newer = |stored: Arc<StoredValue>| stored.validity.last_lsn >= validity.last_lsn;
            if self.index.peek(&key).is_some_and(is_newer) {
                continue;
            }
            writer_ids.insert(key.0);
            let Ok(slot) = self.file.write_slot(&bytes) else {
                return metrics::counter!("bunting_page_disk_cache_write_errors_total")
                    .increment(1);
            };
            let checksum = compute_checksum(key, validity, &bytes);
            let stored = StoredValue {
                validity,
                slot,
                checksum,
            };
            self.index.insert(key, Arc::new(stored));
        }
    }
}

/// The cached values that one read may use. They belong to a handle, and so to one shard.
#[derive(Clone)]
pub(crate) struct ValueScope {
    pub cache: Arc<Cache>,
    /// The writer ID of the branch's handle, and the LSN of the read.
    pub branch: (u64, Lsn),
    /// The parent's writer ID, and the LSN up to which the read sees the parent.
    pub parent: Option<(u64, Lsn)>,
}

impl ValueScope {
    /// Returns a value that `key` has had in the read's lineage, up to the read's LSN.
    pub fn find_value(&self, key: Key) -> Option<CachedValue> {
        let find_visible = |(writer_id, lsn): (u64, Lsn)| {
            let key = (writer_id, key.0.to_le_bytes());
            let stored = self.cache.values.index.get(&key)?;
            let mut validity = stored.validity;
            validity.last_lsn = validity.last_lsn.min(lsn);
            (validity.first_lsn <= lsn).then_some(CachedValue {
                validity,
                key,
                stored,
            })
        };
        find_visible(self.branch).or_else(|| find_visible(self.parent?))
    }

    /// `buffer` has the length of `value`. An unreadable or invalid value is evicted.
    pub fn read_value(
        &self,
        value: &CachedValue,
        buffer: &mut [u8],
        mode: ReadMode,
    ) -> Result<(), Miss> {
        let stored = &value.stored;
        match stored.slot.read_into(buffer, mode) {
            Ok(()) if compute_checksum(value.key, stored.validity, buffer) == stored.checksum => {
                Ok(())
            }
            Err(Miss::WouldBlock) => Err(Miss::WouldBlock),
            _ => {
                self.cache.values.index.remove(&value.key);
                Err(Miss::Unavailable)
            }
        }
    }

    /// `bytes` is the value from the version at `first_lsn` up to the read's LSN. It is written in
    /// the background.
    pub fn insert_value(&self, key: Key, first_lsn: Lsn, bytes: &Bytes) {
        let ((writer_id, last_lsn), values) = (self.branch, &self.cache.values);
        let mut queue = values.queue.lock();
        if !queue.is_enabled
            || queue.values.len() >= QUEUED_BATCHES_MAX * values.batch_length
            || bytes.len() as u64 > values.file.slot_bytes
        {
            return;
        }
        let (key, validity) = (
            (writer_id, key.0.to_le_bytes()),
            Validity {
                first_lsn,
                last_lsn,
            },
        );
        queue.values.push((key, validity, bytes.clone()));
        if queue.values.len() >= values.batch_length
            && !std::mem::replace(&mut queue.has_task, true)
        {
            drop(queue);
            let cache = self.cache.clone();
            self.cache
                .pool
                .spawn_task(move || cache.values.write_queued_values());
        }
    }
}
