//! A branch's table from a key to a compressed image and every later delta, which answers a read
//! without a search of the layers (journal/value-table.md).
//!
//! Invariant: an entry holds every version of its key above its image and up to `applied_lsn`.
//! Ingest adds each version to its key's entry or removes that entry. A tombstone leaves entries in
//! place, and reads ignore those that it hides.

mod admission;
mod budget;
mod entries;
mod log;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use smallvec::SmallVec;
use types::{Key, Lsn};
use writeback::PacedWriteback;

use crate::cache::{Miss, ReadMode};
use crate::chain::{LsnRange, Version, decode_version, hash_key};
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::view::materialize_versions;
use crate::{Batch, Materializer, VersionKind};
pub(crate) use budget::ValueBudget;
use entries::{Entries, Entry, EntryId};
use log::{Record, ValueLog};
use writer::{QueuedImage, WriteQueue};

const PART_COUNT: usize = 128;
/// More tombstones than this empty the table.
const TOMBSTONE_COUNT_MAX: usize = 8192;
/// A read replaces the image once it applies this many deltas, or as many bytes as the image has.
const FOLDED_DELTAS_MIN: usize = 32;
/// The same for the records of deltas that it reads from the kernel's cache, or from the disk.
const FOLDED_CACHED_RECORDS_MIN: usize = 3;
const FOLDED_DISK_RECORDS_MIN: usize = 2;
/// An image's record is its length, and then an LZ4 block.
const IMAGE_HEADER_BYTES: usize = 4;

pub(crate) struct ValueTable {
    parts: [Part; PART_COUNT],
    /// Follows the ingested LSN.
    applied_lsn: AtomicU64,
    /// Reads below it go to the layers, which may refuse them.
    horizon: AtomicU64,
    tombstones: RwLock<TombstoneSet>,
    log: ValueLog,
    queue: Mutex<WriteQueue>,
    /// The positions of the log that are in use. Locked while the log or an entry's records change.
    positions: Mutex<std::ops::Range<u64>>,
    budget: Arc<ValueBudget>,
    materializer: Arc<dyn Materializer>,
}

#[derive(Default)]
#[repr(align(64))]
struct Part(Mutex<Entries>);

/// A value from the local caches.
#[derive(Default)]
pub struct LocalValue {
    /// `None` if the key has no value.
    pub value: Option<Bytes>,
    /// An earlier or the same value of the key, and its LZ4 block.
    pub stored_image: Option<(Bytes, Bytes)>,
}

/// A copy of an entry. `bytes` has room for its records, followed by its deltas in memory.
struct EntrySnapshot {
    lsn: Lsn,
    records: SmallVec<[Record; 4]>,
    bytes: Vec<u8>,
}

impl EntrySnapshot {
    fn new(entry: &Entry) -> Self {
        let length = entry.image.length as usize + entry.count_delta_bytes();
        let mut bytes = Vec::with_capacity(length);
        bytes.resize(length - entry.deltas.len(), 0);
        bytes.extend_from_slice(&entry.deltas);
        let records = std::iter::once(&entry.image).chain(&entry.spilled);
        Self {
            lsn: entry.lsn,
            records: records.copied().collect(),
            bytes,
        }
    }

    /// Every read is tried, so that the disk serves those that would block in parallel.
    fn read_records(&mut self, log: &ValueLog, mode: ReadMode) -> Result<(), Miss> {
        let (mut rest, mut miss) = (&mut self.bytes[..], None);
        for &record in &self.records {
            let buffer;
            (buffer, rest) = rest.split_at_mut(record.length as usize);
            miss = miss.max(log.read_record(record, buffer, mode).err());
        }
        miss.map_or(Ok(()), Err)
    }
}

impl ValueTable {
    /// No append may run, and `ingested_lsn` must be the end of the last one.
    pub fn new(
        (directory, writeback): (&Path, PacedWriteback),
        ingested_lsn: Lsn,
        budget: Arc<ValueBudget>,
        materializer: Arc<dyn Materializer>,
    ) -> Self {
        Self {
            parts: std::array::from_fn(|_| Part::default()),
            applied_lsn: ingested_lsn.0.into(),
            horizon: 0.into(),
            tombstones: RwLock::default(),
            log: ValueLog::new(directory, writeback),
            queue: Mutex::default(),
            positions: Mutex::default(),
            budget,
            materializer,
        }
    }

    fn lock_entries(&self, key: Key) -> MutexGuard<'_, Entries> {
        self.parts[hash_key(key) as usize % PART_COUNT].0.lock()
    }

    /// Call it under the append lock, after the ingested LSN has become `end_lsn`. A key for which a
    /// reader has reserved no entry by then is thus seen as changed by that reader.
    pub fn apply_batch(&self, batch: &Batch, end_lsn: Lsn) {
        let limits = self.budget.get_delta_limits();
        for entry in &batch.entries {
            if self.materializer.is_cacheable(entry.key) {
                let version = batch.get_version(entry);
                self.lock_entries(entry.key)
                    .add_version(entry.key, version, limits);
            }
        }
        if !batch.tombstones.is_empty() {
            self.add_tombstones(&batch.tombstones);
        }
        if let Some(copy) = &batch.copy {
            let targets = copy.targets.get_ranges().iter();
            self.add_tombstones(&Vec::from_iter(
                targets.map(|&keys| Tombstone { keys, lsn: end_lsn }),
            ));
        }
        self.applied_lsn.store(end_lsn.0, Ordering::Release);
    }

    /// Like [`Self::apply_batch`], for versions that the table does not get.
    pub fn skip_versions(&self, end_lsn: Lsn) {
        self.remove_entries();
        self.applied_lsn.store(end_lsn.0, Ordering::Release);
    }

    fn add_tombstones(&self, tombstones: &[Tombstone]) {
        if self.tombstones.read().as_slice().len() + tombstones.len() <= TOMBSTONE_COUNT_MAX {
            return self.tombstones.write().add_tombstones(tombstones);
        }
        // In this order, because a read looks at the tombstones first.
        self.remove_entries();
        *self.tombstones.write() = TombstoneSet::default();
    }

    fn remove_entries(&self) {
        for part in &self.parts {
            let _entries = std::mem::take(&mut *part.0.lock());
        }
    }

    /// Returns the value of `key` at `lsn`. [`Miss::Unavailable`] leaves the read to the layers.
    pub fn read_value(
        self: &Arc<Self>,
        key: Key,
        lsn: Lsn,
        mode: ReadMode,
    ) -> Result<LocalValue, Miss> {
        let mut entry = self.find_snapshot(key, lsn).ok_or(Miss::Unavailable)?;
        let id = (key, entry.records[0].position);
        let (mut result, mut record_count_min) = (
            entry.read_records(&self.log, ReadMode::NonBlocking),
            FOLDED_CACHED_RECORDS_MIN,
        );
        if result == Err(Miss::WouldBlock) && mode == ReadMode::Blocking {
            self.budget.metrics.disk_read_count.increment(1);
            (result, record_count_min) =
                (entry.read_records(&self.log, mode), FOLDED_DISK_RECORDS_MIN);
        }
        let record_count = entry.records.len();
        let result = result.and_then(|()| {
            let has_many_records = record_count > record_count_min;
            self.fold_entry(id, entry, lsn, has_many_records)
                .ok_or(Miss::Unavailable)
        });
        match result {
            Ok(_) => {
                self.budget.metrics.hit_count.increment(1);
                self.budget
                    .metrics
                    .record_count
                    .increment(record_count as u64);
            }
            Err(Miss::Unavailable) => self.lock_entries(key).remove_entry(id),
            Err(Miss::WouldBlock) => {}
        }
        result
    }

    fn find_snapshot(&self, key: Key, lsn: Lsn) -> Option<EntrySnapshot> {
        let readable =
            self.horizon.load(Ordering::Relaxed)..=self.applied_lsn.load(Ordering::Acquire);
        if !readable.contains(&lsn.0) {
            return None;
        }
        let visible = LsnRange::new(Lsn::ZERO, lsn);
        let deletion_lsn = self.tombstones.read().find_last_deletion(key, visible);
        let entries = self.lock_entries(key);
        let entry = entries.get_entry(key)?;
        let is_valid = entry.is_stored() && entry.lsn <= lsn && Some(entry.lsn) >= deletion_lsn;
        is_valid.then(|| EntrySnapshot::new(entry))
    }

    /// Applies the deltas up to `lsn`, and queues the result as the new image if that is worth a write.
    fn fold_entry(
        self: &Arc<Self>,
        id: EntryId,
        entry: EntrySnapshot,
        lsn: Lsn,
        has_many_records: bool,
    ) -> Option<LocalValue> {
        let (bytes, image_length) = (Bytes::from(entry.bytes), entry.records[0].length as usize);
        let image = lz4::block::decompress(&bytes[..image_length], None).ok()?;
        let (image, mut rest) = (Bytes::from(image), &bytes[image_length..]);
        let (delta_bytes, mut has_later_delta) = (rest.len(), false);
        let mut versions = SmallVec::<[Version<'_>; FOLDED_DELTAS_MIN]>::new();
        while !rest.is_empty() {
            let (version_lsn, value) = decode_version(&mut rest)?;
            let (version_lsn, kind) = (Lsn(version_lsn), VersionKind::Delta);
            has_later_delta |= version_lsn > lsn;
            if LsnRange::new(entry.lsn, lsn).contains_lsn(version_lsn) {
                versions.push(Version {
                    lsn: version_lsn,
                    kind,
                    value,
                });
            }
        }
        // A batch need not be in the order of its LSNs.
        versions.sort_by_key(|version| version.lsn);
        let mut value = image.clone();
        if let Some(last) = versions.last() {
            value =
                materialize_versions(&*self.materializer, id.0, Some(&image), &versions).ok()?;
            let is_costly = has_many_records
                || versions.len() >= FOLDED_DELTAS_MIN
                || delta_bytes >= image.len();
            if is_costly && !has_later_delta {
                self.queue_image(QueuedImage {
                    id,
                    lsn: last.lsn,
                    value: value.clone(),
                    folded_bytes: delta_bytes,
                });
            }
        }
        Some(LocalValue {
            value: Some(value),
            stored_image: Some((image, bytes.slice(IMAGE_HEADER_BYTES..image_length))),
        })
    }

    /// `value` is that of `key` from its version at `lsn` on. `is_current` is called once ingest
    /// collects the key's versions, and must prove that the ingested log has no later change.
    pub fn insert_value(
        self: &Arc<Self>,
        (key, lsn): (Key, Lsn),
        value: &Bytes,
        is_current: impl FnOnce() -> bool,
    ) {
        let id = (key, self.budget.generate_reservation());
        if !self.lock_entries(key).reserve_entry(id, lsn) {
            return;
        }
        let image = QueuedImage {
            id,
            lsn,
            value: value.clone(),
            folded_bytes: 0,
        };
        if !(is_current() && self.queue_image(image)) {
            self.lock_entries(key).remove_entry(id);
        }
    }
}
