use std::ops::{Range, RangeInclusive};

use types::{Key, Lsn};

use crate::VersionKind;
use crate::chain::Version;
use crate::memtable::KeyMapping;
use crate::tombstones::Tombstone;

/// Versions to append. A reusable buffer that does not allocate per version.
#[derive(Debug, Default)]
pub struct Batch {
    pub(crate) entries: Vec<BatchEntry>,
    pub(crate) tombstones: Vec<Tombstone>,
    pub(crate) copy: Option<KeyMapping>,
    values: Vec<u8>,
}

#[derive(Debug)]
pub(crate) struct BatchEntry {
    pub key: Key,
    pub lsn: Lsn,
    pub kind: VersionKind,
    value: Range<usize>,
}

impl Batch {
    pub fn with_capacity(version_count: usize, value_bytes: usize) -> Self {
        Self {
            entries: Vec::with_capacity(version_count),
            tombstones: Vec::new(),
            copy: None,
            values: Vec::with_capacity(value_bytes),
        }
    }

    /// Adds a version. Versions of one key at one LSN apply in the order in which they are added.
    pub fn push_version(&mut self, key: Key, lsn: Lsn, kind: VersionKind, value: &[u8]) {
        self.push_with(key, lsn, kind, |output| output.extend_from_slice(value));
    }

    /// Like [`Self::push_version`], with the value that `write_value` appends to its argument.
    pub fn push_with(
        &mut self,
        key: Key,
        lsn: Lsn,
        kind: VersionKind,
        write_value: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.values.len();
        write_value(&mut self.values);
        self.entries.push(BatchEntry {
            key,
            lsn,
            kind,
            value: start..self.values.len(),
        });
    }

    /// Hides the versions of `keys` below `lsn`, those of ancestors and of the template included,
    /// from reads at or above `lsn`. Versions at `lsn` stay visible.
    pub fn delete_range(&mut self, keys: RangeInclusive<Key>, lsn: Lsn) {
        if !keys.is_empty() {
            let keys = (*keys.start(), *keys.end()).into();
            self.tombstones.push(Tombstone { keys, lsn });
        }
    }

    /// At the end of the batch, each of `targets` gets the value that the key `target - offset`
    /// (with wraparound) has before the batch. No target may have a value of its own there.
    /// Appending takes no time for each key. A batch has at most one copy.
    pub fn copy_keys(&mut self, targets: impl Iterator<Item = RangeInclusive<Key>>, offset: u128) {
        let targets = targets.map(RangeInclusive::into_inner).collect();
        let previous = self.copy.replace(KeyMapping { targets, offset });
        assert!(previous.is_none(), "a batch must have at most one copy");
    }

    pub fn clear(&mut self) {
        self.copy = None;
        self.entries.clear();
        self.tombstones.clear();
        self.values.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.tombstones.is_empty() && self.copy.is_none()
    }

    /// Returns the memory that the contents occupy.
    pub fn get_byte_count(&self) -> usize {
        self.values.len() + size_of_val(&self.entries[..]) + size_of_val(&self.tombstones[..])
    }

    pub(crate) fn get_version(&self, entry: &BatchEntry) -> Version<'_> {
        Version {
            lsn: entry.lsn,
            kind: entry.kind,
            value: &self.values[entry.value.clone()],
        }
    }

    pub(crate) fn iter_lsns(&self) -> impl Iterator<Item = Lsn> {
        let tombstone_lsns = self.tombstones.iter().map(|tombstone| tombstone.lsn);
        self.entries
            .iter()
            .map(|entry| entry.lsn)
            .chain(tombstone_lsns)
    }
}
