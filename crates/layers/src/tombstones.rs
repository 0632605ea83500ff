//! Range tombstones, and an interval tree over them.

use serde::{Deserialize, Serialize};
use types::{Key, Lsn};

use crate::chain::LsnRange;
use crate::key_ranges::KeyRange;

/// A query scans at most this many tombstones that are not in the tree yet.
const UNINDEXED_COUNT_MAX: usize = 256;

/// Hides the versions of `keys` below `lsn` from reads at or above `lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub keys: KeyRange,
    pub lsn: Lsn,
}

/// The first `subtree_last_keys.len()` tombstones are sorted by first key and form an implicit
/// binary tree, in which the root of a slice is its middle element.
#[derive(Clone, Debug, Default)]
pub(crate) struct TombstoneSet {
    tombstones: Vec<Tombstone>,
    subtree_last_keys: Vec<Key>,
}

impl TombstoneSet {
    pub fn new(tombstones: Vec<Tombstone>) -> Self {
        let mut set = Self {
            tombstones,
            subtree_last_keys: Vec::new(),
        };
        set.build_index();
        set
    }

    pub fn add_tombstones(&mut self, tombstones: &[Tombstone]) {
        self.tombstones.extend_from_slice(tombstones);
        if self.tombstones.len() - self.subtree_last_keys.len() > UNINDEXED_COUNT_MAX {
            self.build_index();
        }
    }

    pub fn as_slice(&self) -> &[Tombstone] {
        &self.tombstones
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.tombstones[..]) + size_of_val(&self.subtree_last_keys[..])
    }

    /// Calls `visit` for each tombstone that overlaps `keys`, in no particular order.
    pub fn visit_overlapping(&self, keys: KeyRange, mut visit: impl FnMut(&Tombstone)) {
        let (indexed, unindexed) = self.tombstones.split_at(self.subtree_last_keys.len());
        visit_subtree(indexed, &self.subtree_last_keys, keys, &mut visit);
        let unindexed = unindexed
            .iter()
            .filter(|item| item.keys.overlaps_range(keys));
        unindexed.for_each(visit);
    }

    /// Narrows `lsns` to the versions of `key` that no tombstone in `lsns` hides.
    pub fn find_visible_lsns(&self, key: Key, lsns: LsnRange) -> LsnRange {
        let deletion_lsn = self.find_last_deletion(key, lsns);
        LsnRange::new(
            deletion_lsn.map_or(lsns.floor, |lsn| Lsn(lsn.0 - 1)),
            lsns.ceiling,
        )
    }

    /// Returns the LSN of the last tombstone for `key` in `lsns`.
    pub fn find_last_deletion(&self, key: Key, lsns: LsnRange) -> Option<Lsn> {
        let mut last_lsn = None;
        self.visit_overlapping(key.into(), |tombstone| {
            if lsns.contains_lsn(tombstone.lsn) {
                last_lsn = last_lsn.max(Some(tombstone.lsn));
            }
        });
        last_lsn
    }

    fn build_index(&mut self) {
        self.tombstones.sort_by_key(|tombstone| tombstone.keys);
        self.subtree_last_keys.resize(self.tombstones.len(), Key(0));
        build_subtree(&self.tombstones, &mut self.subtree_last_keys);
    }
}

fn build_subtree(tombstones: &[Tombstone], last_keys: &mut [Key]) -> Key {
    let middle = tombstones.len() / 2;
    let Some(root) = tombstones.get(middle) else {
        return Key(0);
    };
    let left = build_subtree(&tombstones[..middle], &mut last_keys[..middle]);
    let right = build_subtree(&tombstones[middle + 1..], &mut last_keys[middle + 1..]);
    last_keys[middle] = root.keys.last.max(left).max(right);
    last_keys[middle]
}

fn visit_subtree(
    tombstones: &[Tombstone],
    last_keys: &[Key],
    keys: KeyRange,
    visit: &mut impl FnMut(&Tombstone),
) {
    let middle = tombstones.len() / 2;
    if tombstones.is_empty() || last_keys[middle] < keys.first {
        return;
    }
    visit_subtree(&tombstones[..middle], &last_keys[..middle], keys, visit);
    let root = &tombstones[middle];
    if root.keys.overlaps_range(keys) {
        visit(root);
    }
    if root.keys.first <= keys.last {
        let right = middle + 1..;
        visit_subtree(&tombstones[right.clone()], &last_keys[right], keys, visit);
    }
}
