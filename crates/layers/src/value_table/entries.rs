//! The entries of one part of a table, and the rules by which they change. No I/O.

use foldhash::HashMap;
use types::{Key, Lsn};

use super::log::Record;
use crate::chain::{VERSION_HEADER_BYTES_MAX, Version, encode_version};

/// An entry is dropped instead of getting a further record of deltas.
const SPILLED_RECORDS_MAX: usize = 8;

/// An image, and every later version of its key.
pub(super) struct Entry {
    /// The LSN of the last version that the image includes.
    pub lsn: Lsn,
    /// Has no length until it is written. Its position also identifies the entry.
    pub image: Record,
    /// The deltas, each with its whole LSN: first those in the log, and then those in memory.
    pub spilled: Box<[Record]>,
    pub deltas: Vec<u8>,
}

impl Entry {
    pub fn is_stored(&self) -> bool {
        self.image.length > 0
    }

    pub fn count_delta_bytes(&self) -> usize {
        let lengths = self.spilled.iter().map(|record| record.length as usize);
        lengths.sum::<usize>() + self.deltas.len()
    }
}

/// A key and the position of its entry's image. A change for a replaced entry has no effect.
pub(super) type EntryId = (Key, u64);

#[derive(Default)]
pub(super) struct Entries {
    entries: HashMap<Key, Entry>,
    /// The capacity of all `Entry::deltas`.
    delta_bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct DeltaLimits {
    pub entry_bytes: usize,
    pub memory_bytes: usize,
}

impl Entries {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_delta_bytes(&self) -> usize {
        self.delta_bytes
    }

    pub fn get_entry(&self, key: Key) -> Option<&Entry> {
        self.entries.get(&key)
    }

    pub fn find_entry(&self, (key, position): EntryId) -> Option<&Entry> {
        self.get_entry(key)
            .filter(|it| it.image.position == position)
    }

    fn remove_key(&mut self, key: Key) {
        let entry = self.entries.remove(&key);
        self.delta_bytes -= entry.map_or(0, |entry| entry.deltas.capacity());
    }

    pub fn remove_entry(&mut self, id: EntryId) {
        if self.find_entry(id).is_some() {
            self.remove_key(id.0);
        }
    }

    /// Starts to collect the versions above `lsn`, unless the key has an entry that is as new.
    pub fn reserve_entry(&mut self, (key, position): EntryId, lsn: Lsn) -> bool {
        if self.get_entry(key).is_some_and(|entry| entry.lsn >= lsn) {
            return false;
        }
        self.remove_key(key);
        let image = Record {
            position,
            length: 0,
            checksum: 0,
        };
        let entry = Entry {
            lsn,
            image,
            spilled: Box::default(),
            deltas: Vec::new(),
        };
        self.entries.insert(key, entry);
        true
    }

    /// Drops the key's entry if it cannot take `version`.
    #[inline]
    pub fn add_version(&mut self, key: Key, version: Version<'_>, limits: DeltaLimits) {
        let Some(entry) = self.entries.get_mut(&key).filter(|it| it.lsn < version.lsn) else {
            return;
        };
        let length = version.value.len() + VERSION_HEADER_BYTES_MAX;
        if version.kind.is_base()
            || entry.deltas.len() + length > limits.entry_bytes
            || self.delta_bytes + length > limits.memory_bytes
        {
            return self.remove_key(key);
        }
        self.delta_bytes -= entry.deltas.capacity();
        entry.deltas.reserve_exact(length);
        encode_version(&mut entry.deltas, version.lsn.0, version.value);
        self.delta_bytes += entry.deltas.capacity();
    }

    fn update_entry(&mut self, id: EntryId, update: impl FnOnce(&mut Entry)) {
        let entry = self.entries.get_mut(&id.0);
        if let Some(entry) = entry.filter(|it| it.image.position == id.1) {
            self.delta_bytes -= entry.deltas.capacity();
            update(entry);
            self.delta_bytes += entry.deltas.capacity();
        }
    }

    /// `image` is the value at `lsn`, and includes the entry's first `folded_bytes` of deltas.
    /// A record that also has later deltas stays, and reads skip its others by their LSNs.
    pub fn replace_image(&mut self, id: EntryId, image: Record, lsn: Lsn, folded_bytes: usize) {
        self.update_entry(id, |entry| {
            let (mut rest, mut kept) = (folded_bytes, &entry.spilled[..]);
            while let Some((first, later)) = kept.split_first()
                && first.length as usize <= rest
            {
                (rest, kept) = (rest - first.length as usize, later);
            }
            if kept.is_empty() {
                entry.deltas = entry.deltas[rest..].to_vec();
            }
            (entry.spilled, entry.image, entry.lsn) = (kept.into(), image, lsn);
        });
    }

    /// Returns the stored entries that have at least the mean size of the deltas in memory.
    pub fn list_large_entries(&self) -> Vec<EntryId> {
        let has_deltas =
            |(_, entry): &(&Key, &Entry)| entry.is_stored() && !entry.deltas.is_empty();
        let sizes = self.entries.iter().filter(has_deltas);
        let sizes =
            Vec::from_iter(sizes.map(|(key, it)| ((*key, it.image.position), it.deltas.len())));
        let total_bytes: usize = sizes.iter().map(|(_, length)| length).sum();
        let large = sizes
            .iter()
            .filter(|(_, length)| length * sizes.len() >= total_bytes);
        large.map(|(id, _)| *id).collect()
    }

    /// `record` is a copy of the start of the entry's deltas in memory.
    pub fn spill_deltas(&mut self, id: EntryId, record: Record) {
        let entry = self.find_entry(id);
        if entry.is_some_and(|entry| entry.spilled.len() == SPILLED_RECORDS_MAX) {
            return self.remove_key(id.0);
        }
        self.update_entry(id, |entry| {
            entry.deltas = entry.deltas[record.length as usize..].to_vec();
            entry.spilled = [&entry.spilled[..], &[record]].concat().into();
        });
    }

    /// Removes the entries whose image is below `position` in the log.
    pub fn remove_erased(&mut self, position: u64) {
        let is_erased = |_: &Key, it: &mut Entry| it.is_stored() && it.image.position < position;
        for (_, entry) in self.entries.extract_if(is_erased) {
            self.delta_bytes -= entry.deltas.capacity();
        }
        self.entries
            .shrink_to(self.entries.len() + self.entries.len() / 4);
    }
}
