//! Versions that are not encoded as a run yet.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{RwLock, RwLockWriteGuard};
use smallvec::SmallVec;
use types::{Key, Lsn};

use crate::chain::{Chain, LsnRange, Position, Version, encode_version};
use crate::key_ranges::KeySet;
use crate::store::Reservation;
use crate::tombstones::TombstoneSet;
use crate::{Batch, Geometry, VersionKind};

/// A writer yields the lock to readers after this many versions.
const VERSIONS_PER_LOCK: usize = 256;
const ARENA_BUFFER_BYTES_MAX: usize = 1 << 20;
const CHECKSUM_BYTES: usize = 4;

pub(crate) struct Memtable {
    contents: RwLock<Contents>,
    geometry: Geometry,
}

struct Contents {
    keys: HashMap<Key, KeyVersions>,
    tombstones: TombstoneSet,
    arena: Arena,
    entry_count: usize,
    /// Where a chain reached its limit, in the order of insertion.
    image_requests: Vec<Position>,
    reservation: Reservation,
}

#[derive(Default)]
struct KeyVersions {
    /// Ascending by LSN. A base is never preceded by another version at its LSN.
    entries: SmallVec<[Entry; 1]>,
    chain_delta_count: u32,
    chain_byte_count: u32,
}

#[derive(Clone, Copy)]
struct Entry {
    lsn: Lsn,
    /// A file offset if `is_spilled`, or else a buffer's index (upper half) and an offset in it.
    address: u64,
    length: u32,
    kind: VersionKind,
    is_spilled: bool,
}

/// Values, in buffers that never move. Spilled values are each followed by a checksum.
#[derive(Default)]
struct Arena {
    buffers: Vec<Vec<u8>>,
    capacity: usize,
    spill_file: Option<File>,
    spill_length: u64,
}

impl Memtable {
    pub fn new(reservation: Reservation, geometry: Geometry) -> Self {
        let contents = RwLock::new(Contents {
            keys: HashMap::default(),
            tombstones: TombstoneSet::default(),
            arena: Arena::default(),
            entry_count: 0,
            image_requests: Vec::new(),
            reservation,
        });
        Self { contents, geometry }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.contents.read().reservation.get_byte_count()
    }

    pub fn insert(&self, batch: &Batch) {
        let mut contents = self.contents.write();
        for entries in batch.entries.chunks(VERSIONS_PER_LOCK) {
            for entry in entries {
                let stored = contents.arena.store(batch.get_version(entry));
                contents.insert_entry(entry.key, stored, &self.geometry);
            }
            RwLockWriteGuard::bump(&mut contents);
        }
        contents.tombstones.extend(&batch.tombstones);
        contents.update_reservation();
    }

    /// Like [`Self::insert`], with the values in an unnamed file in `directory`.
    pub fn insert_spilled(&self, batch: &Batch, directory: &Path) -> io::Result<()> {
        let mut contents = self.contents.write();
        for entry in &batch.entries {
            let stored = contents.arena.spill(batch.get_version(entry), directory)?;
            contents.insert_entry(entry.key, stored, &self.geometry);
            RwLockWriteGuard::bump(&mut contents);
        }
        contents.tombstones.extend(&batch.tombstones);
        contents.update_reservation();
        Ok(())
    }

    pub fn has_image_requests(&self) -> bool {
        !self.contents.read().image_requests.is_empty()
    }

    pub fn take_image_requests(&self) -> Vec<Position> {
        std::mem::take(&mut self.contents.write().image_requests)
    }

    /// Replaces the versions of `key` at `lsn` with `value`, which must be the key's value there.
    pub fn insert_image(&self, (key, lsn): Position, value: &[u8]) {
        let mut contents = self.contents.write();
        let kind = VersionKind::Image;
        let stored = contents.arena.store(Version { lsn, kind, value });
        insert_sorted(&mut contents.keys.entry(key).or_default().entries, stored);
        contents.update_reservation();
    }

    /// Returns the last visible chain in `lsns` of each of `keys`, which must be few enough to
    /// enumerate, and the tombstones in `lsns` that overlap `keys`.
    pub fn read_latest(
        &self,
        keys: &KeySet,
        lsns: LsnRange,
    ) -> io::Result<(Vec<Chain>, TombstoneSet)> {
        let contents = self.contents.read();
        let mut chains = Vec::new();
        for key in keys.iter_keys() {
            let Some(KeyVersions { entries, .. }) = contents.keys.get(&key) else {
                continue;
            };
            let visible = contents.tombstones.find_visible_lsns(key, lsns);
            let entries = &entries[..entries.partition_point(|entry| entry.lsn <= visible.ceiling)];
            let entries = &entries[entries.partition_point(|entry| entry.lsn <= visible.floor)..];
            if !entries.is_empty() {
                let start = entries.iter().rposition(|entry| entry.kind.is_base());
                let entries = &entries[start.unwrap_or(0)..];
                let mut output = Vec::new();
                contents.arena.encode_chain(entries, &mut output)?;
                chains.push(build_chain(key, entries[0], output.into()));
            }
        }
        let mut tombstones = Vec::new();
        for &range in keys.get_ranges() {
            (contents.tombstones).visit_overlapping(range, |&tombstone| tombstones.push(tombstone));
        }
        Ok((chains, TombstoneSet::new(tombstones)))
    }

    /// Returns every chain of each of `keys`, which must be present.
    pub fn read_all(&self, keys: &[Key]) -> io::Result<Vec<Chain>> {
        let contents = self.contents.read();
        let (mut output, mut spans) = (Vec::new(), Vec::with_capacity(keys.len()));
        for key in keys {
            for entries in (contents.keys[key].entries).chunk_by(|_, next| !next.kind.is_base()) {
                let start = output.len();
                contents.arena.encode_chain(entries, &mut output)?;
                spans.push((*key, entries[0], start..output.len()));
            }
        }
        let output = Bytes::from(output);
        let build = |(key, first, span)| build_chain(key, first, output.slice(span));
        Ok(spans.into_iter().map(build).collect())
    }

    /// Returns all keys in ascending order, in groups of about `Geometry::batch_bytes`.
    pub fn partition_keys(&self) -> Vec<Vec<Key>> {
        let get_size = |(&key, versions): (&Key, &KeyVersions)| {
            let lengths = versions.entries.iter().map(|entry| entry.length);
            (key, lengths.map(|length| u64::from(length) + 8).sum())
        };
        let mut sizes: Vec<(Key, u64)> = self.contents.read().keys.iter().map(get_size).collect();
        sizes.sort_unstable_by_key(|&(key, _)| key);
        let mut groups: Vec<Vec<Key>> = Vec::new();
        let mut group_bytes = 0;
        for (key, byte_count) in sizes {
            match groups.last_mut() {
                Some(group) if group_bytes < self.geometry.batch_bytes => group.push(key),
                _ => {
                    groups.push(vec![key]);
                    group_bytes = 0;
                }
            }
            group_bytes += byte_count;
        }
        groups
    }

    pub fn get_tombstones(&self) -> TombstoneSet {
        self.contents.read().tombstones.clone()
    }
}

impl Contents {
    fn insert_entry(&mut self, key: Key, entry: Entry, geometry: &Geometry) {
        let versions = self.keys.entry(key).or_default();
        insert_sorted(&mut versions.entries, entry);
        self.entry_count += 1;
        versions.chain_delta_count += 1;
        versions.chain_byte_count = versions.chain_byte_count.saturating_add(entry.length);
        let is_too_long = !entry.kind.is_base()
            && (versions.chain_delta_count as usize >= geometry.chain_deltas_max
                || versions.chain_byte_count as usize >= geometry.chain_bytes_max);
        if is_too_long {
            self.image_requests.push((key, entry.lsn));
        }
        if is_too_long || entry.kind == VersionKind::Image {
            (versions.chain_delta_count, versions.chain_byte_count) = (0, 0);
        } else if entry.kind == VersionKind::Initializer {
            (versions.chain_delta_count, versions.chain_byte_count) = (1, entry.length);
        }
    }

    fn update_reservation(&mut self) {
        // A vector that doubles is two thirds full on average.
        let heap_entry_count = self.entry_count.saturating_sub(self.keys.len()) * 3 / 2;
        let byte_count = self.arena.capacity
            + self.keys.capacity() * size_of::<(Key, KeyVersions)>()
            + heap_entry_count * size_of::<Entry>()
            + self.tombstones.get_byte_count();
        self.reservation.resize(byte_count as u64);
    }
}

fn insert_sorted(entries: &mut SmallVec<[Entry; 1]>, entry: Entry) {
    if entries.last().is_none_or(|last| last.lsn < entry.lsn) {
        return entries.push(entry);
    }
    let end = entries.partition_point(|other| other.lsn <= entry.lsn);
    let start = entries.partition_point(|other| other.lsn < entry.lsn);
    if entry.kind.is_base() && start < end {
        entries[start] = entry;
        entries.drain(start + 1..end);
    } else {
        entries.insert(end, entry);
    }
}

fn build_chain(key: Key, first: Entry, bytes: Bytes) -> Chain {
    Chain {
        key,
        first_lsn: first.lsn,
        kind: first.kind,
        bytes,
    }
}

impl Entry {
    fn new(version: Version<'_>, address: u64, is_spilled: bool) -> Self {
        Self {
            lsn: version.lsn,
            address,
            length: version.value.len() as u32,
            kind: version.kind,
            is_spilled,
        }
    }
}

impl Arena {
    fn store(&mut self, version: Version<'_>) -> Entry {
        let length = version.value.len();
        if (self.buffers.last()).is_none_or(|buffer| buffer.capacity() - buffer.len() < length) {
            let capacity = self.capacity.clamp(256, ARENA_BUFFER_BYTES_MAX).max(length);
            self.buffers.push(Vec::with_capacity(capacity));
            self.capacity += capacity;
        }
        let index = self.buffers.len() - 1;
        let address = (index as u64) << 32 | self.buffers[index].len() as u64;
        self.buffers[index].extend_from_slice(version.value);
        Entry::new(version, address, false)
    }

    fn spill(&mut self, version: Version<'_>, directory: &Path) -> io::Result<Entry> {
        let file = match &mut self.spill_file {
            Some(file) => file,
            empty => empty.insert(tempfile::tempfile_in(directory)?),
        };
        let record = [version.value, &crc32c::crc32c(version.value).to_le_bytes()].concat();
        let address = self.spill_length;
        file.write_all_at(&record, address)?;
        self.spill_length += record.len() as u64;
        Ok(Entry::new(version, address, true))
    }

    fn encode_chain(&self, entries: &[Entry], output: &mut Vec<u8>) -> io::Result<()> {
        output.reserve(entries.iter().map(|entry| entry.length as usize + 6).sum());
        let mut previous_lsn = entries[0].lsn;
        for entry in entries {
            let increment = entry.lsn.bytes_since(previous_lsn);
            previous_lsn = entry.lsn;
            if entry.is_spilled {
                encode_version(output, increment, &self.read_spilled(entry)?);
            } else {
                let buffer = &self.buffers[(entry.address >> 32) as usize];
                let value = &buffer[entry.address as u32 as usize..][..entry.length as usize];
                encode_version(output, increment, value);
            }
        }
        Ok(())
    }

    fn read_spilled(&self, entry: &Entry) -> io::Result<Vec<u8>> {
        let file = self
            .spill_file
            .as_ref()
            .expect("a spilled entry needs a file");
        let mut value = vec![0; entry.length as usize + CHECKSUM_BYTES];
        file.read_exact_at(&mut value, entry.address)?;
        let checksum = value.split_off(entry.length as usize);
        match checksum == crc32c::crc32c(&value).to_le_bytes() {
            true => Ok(value),
            false => Err(io::Error::other("a spilled value has a wrong checksum")),
        }
    }
}
