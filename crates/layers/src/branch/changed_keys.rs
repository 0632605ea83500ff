//! Finds the keys that changed between two LSNs, mostly from the indexes of runs.

use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use types::{Key, Lsn};

use super::Branch;
use crate::chain::LsnRange;
use crate::key_ranges::{KeyRange, KeySet};
use crate::run::{Access, Selection};
use crate::view::{Layer, Source};
use crate::{Error, Result};

const CHAINS_PER_READ: usize = 1024;
const SOURCES_IN_FLIGHT: usize = 8;

impl Branch {
    /// Returns those of `keys` that have a version or a tombstone above `after` and at or below
    /// `lsn`, in ascending order. Returns all of `keys` if cleanup has removed that history.
    pub async fn list_changed_keys(
        &self,
        keys: RangeInclusive<Key>,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<RangeInclusive<Key>>> {
        let range = KeyRange::from((*keys.start(), *keys.end()));
        self.search_keys(&KeySet::from_iter([range]), after, lsn)
            .await
    }

    /// Returns, for each of `keys`, whether [`Self::list_changed_keys`] would omit it. Reads no chain
    /// of another key.
    pub async fn find_unchanged_keys(
        &self,
        keys: &[Key],
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<bool>> {
        let changed = self
            .search_keys(&keys.iter().copied().collect(), after, lsn)
            .await?;
        let is_unchanged = |key: &Key| {
            let index = changed.partition_point(|range| range.end() < key);
            changed.get(index).is_none_or(|range| !range.contains(key))
        };
        Ok(keys.iter().map(is_unchanged).collect())
    }

    /// The view at a branch point has the parent's runs, whose later versions are not in this lineage.
    pub(super) fn has_branch_point(&self, lsn: Lsn) -> bool {
        std::iter::successors(Some(self), |branch| branch.core.parent.as_ref())
            .any(|branch| branch.core.start_lsn == lsn)
    }

    /// The result may also have keys between those of `keys`.
    async fn search_keys(
        &self,
        keys: &KeySet,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<RangeInclusive<Key>>> {
        let Some((first, last)) = keys.get_ranges().first().zip(keys.get_ranges().last()) else {
            return Ok(Vec::new());
        };
        let range = KeyRange::from((first.first, last.last));
        let mut view = self.core.build_internal_view(lsn).await?;
        let mut changed = KeySet::default();
        loop {
            let mut sources = std::mem::take(&mut view.sources);
            sources.retain(|source| source.lsns.ceiling > after);
            // A summary omits keys that were written and deleted within it. The previous epoch has them.
            let summary = sources.pop_if(|source| source.lsns.floor < after && !is_history(source));
            let mut searches = stream::iter(sources)
                .map(|source| search_source(source, keys, range, after))
                .buffer_unordered(SOURCES_IN_FLIGHT);
            while let Some(mut ranges) = searches.try_next().await? {
                ranges.extend(changed.get_ranges());
                changed = ranges.into_iter().collect();
            }
            let Some(end_lsn) = summary.map(|summary| summary.lsns.ceiling) else {
                let ranges = changed.get_ranges().iter();
                return Ok(ranges.map(|range| range.first..=range.last).collect());
            };
            if self.has_branch_point(Lsn(end_lsn.0 - 1)) {
                return Ok(vec![range.first..=range.last]);
            }
            view = match self.core.build_internal_view(Lsn(end_lsn.0 - 1)).await {
                Err(Error::BelowHorizon { .. }) => return Ok(vec![range.first..=range.last]),
                result => result?,
            };
            let reaches_end = |source: &Source| {
                let reader = source.get_reader();
                reader.is_some_and(|reader| reader.run.lsns.ceiling >= end_lsn)
            };
            match view.sources.first_mut() {
                Some(source) if is_history(source) && reaches_end(source) => {
                    source.lsns.ceiling = end_lsn
                }
                _ => return Ok(vec![range.first..=range.last]),
            }
        }
    }
}

pub(super) fn is_history(source: &Source) -> bool {
    let reader = source.get_reader();
    reader.is_none_or(|reader| reader.staged.is_some() || reader.run.rebuild_checkpoint.is_some())
}

async fn search_source(
    source: Source,
    keys: &KeySet,
    range: KeyRange,
    after: Lsn,
) -> Result<Vec<KeyRange>> {
    let lsns = source.lsns.intersect_range(LsnRange::new(after, Lsn::MAX));
    let mut changed = Vec::new();
    let tombstones = match &source.layer {
        Layer::Memtable(memtable) => {
            changed.extend(memtable.list_changed_keys(range, lsns));
            Some(memtable.get_tombstones().into())
        }
        Layer::Run(reader) => {
            let selection = Selection::Latest(keys, lsns.ceiling);
            let mut locations = reader.locate_chains(&selection, Access::Scan).await?;
            let later = locations.extract_if(.., |it| lsns.contains_lsn(it.first_lsn));
            changed.extend(later.map(|location| KeyRange::from(location.key)));
            for locations in locations.chunks(CHAINS_PER_READ) {
                for chain in reader.load_chains(locations, Access::Scan).await? {
                    changed.extend(
                        reader
                            .clip_chain(chain, lsns)?
                            .map(|it| KeyRange::from(it.key)),
                    );
                }
            }
            reader.load_tombstones(Access::Scan).await?
        }
    };
    if let Some(tombstones) = tombstones {
        tombstones.visit_overlapping(range, |tombstone| {
            let KeyRange { first, last } = tombstone.keys;
            let keys = KeyRange::from((first.max(range.first), last.min(range.last)));
            changed.extend(lsns.contains_lsn(tombstone.lsn).then_some(keys));
        });
    }
    Ok(changed)
}
