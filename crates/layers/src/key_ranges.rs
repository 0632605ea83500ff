//! Sets of keys.

use serde::{Deserialize, Serialize};
use types::Key;

/// The keys from `first` up to and including `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyRange {
    pub first: Key,
    pub last: Key,
}

impl KeyRange {
    pub fn overlaps_range(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

impl From<(Key, Key)> for KeyRange {
    fn from((first, last): (Key, Key)) -> Self {
        Self { first, last }
    }
}

impl From<Key> for KeyRange {
    fn from(key: Key) -> Self {
        (key, key).into()
    }
}

/// Ascending ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeySet(Vec<KeyRange>);

impl<T: Into<KeyRange>> FromIterator<T> for KeySet {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut ranges: Vec<KeyRange> = items.into_iter().map(Into::into).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_joined = next.first.0 <= previous.last.0.saturating_add(1);
            if is_joined {
                previous.last = previous.last.max(next.last);
            }
            is_joined
        });
        Self(ranges)
    }
}

impl KeySet {
    pub fn get_ranges(&self) -> &[KeyRange] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.0
            .iter()
            .flat_map(|range| (range.first.0..=range.last.0).map(Key))
    }

    pub fn find_overlapping(&self, keys: KeyRange) -> &[KeyRange] {
        let rest = &self.0[self.0.partition_point(|range| range.last < keys.first)..];
        &rest[..rest.partition_point(|range| range.first <= keys.last)]
    }

    pub fn contains_key(&self, key: Key) -> bool {
        !self.find_overlapping(key.into()).is_empty()
    }

    pub fn subtract_keys(&self, other: &Self) -> Self {
        let mut output = Vec::new();
        for &range in &self.0 {
            let mut next = Some(range.first);
            for removed in other.find_overlapping(range) {
                if let Some(first) = next.filter(|&first| first < removed.first) {
                    output.push((first, Key(removed.first.0 - 1)).into());
                }
                next = (removed.last < range.last).then(|| Key(removed.last.0 + 1));
            }
            output.extend(next.map(|first| KeyRange::from((first, range.last))));
        }
        Self(output)
    }
}
