//! Replays the values that keys had between two LSNs.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use types::{Key, Lsn};

use super::Branch;
use super::changed_keys::is_history;
use crate::chain::{Chain, LsnRange};
use crate::key_ranges::{KeyRange, KeySet};
use crate::run::{Access, ChainLocation, RunReader, Selection};
use crate::tombstones::TombstoneSet;
use crate::view::{Layer, Source, View};
use crate::{Delta, Error, Result, VersionKind};

const CHAINS_PER_READ: usize = 16_384;
const SEARCHES_IN_FLIGHT: usize = 16;

impl Branch {
    /// Calls `visit` with each value that one of `keys` got above `after` and at or below `lsn`,
    /// oldest first for each key. Fails if cleanup has removed that history.
    pub async fn visit_past_values(
        &self,
        keys: &[RangeInclusive<Key>],
        after: Lsn,
        lsn: Lsn,
        visit: &mut (dyn FnMut(Key, Lsn, &[u8]) + Send),
    ) -> Result<()> {
        let keys: KeySet = keys.iter().map(|it| (*it.start(), *it.end())).collect();
        let ranges = keys.get_ranges();
        let (Some(first), Some(last)) = (ranges.first(), ranges.last()) else {
            return Ok(());
        };
        let view = self.build_history_view(after, lsn).await?;
        for Source { layer, lsns } in view.sources.iter().rev() {
            let lsns = lsns.intersect_range(LsnRange::new(after, lsn));
            match layer {
                Layer::Memtable(memtable) => {
                    let tombstones = memtable.get_tombstones();
                    let changed = memtable.list_changed_keys((first.first, last.last).into(), lsns);
                    for key in changed.into_iter().map(|range| range.first) {
                        if !keys.contains_key(key) {
                            continue;
                        }
                        for chain in memtable.read_all(&[key]) {
                            let chain =
                                chain.clip_versions(lsns).expect("a fragment must be valid");
                            self.replay_chain(chain, &tombstones, visit).await?;
                        }
                    }
                }
                Layer::Run(reader) => {
                    let tombstones = reader.load_tombstones(Access::Scan).await?;
                    let tombstones = tombstones.unwrap_or_default();
                    for locations in locate_all_chains(reader, ranges)
                        .await?
                        .chunks(CHAINS_PER_READ)
                    {
                        for chain in reader.load_chains(locations, Access::Scan).await? {
                            self.replay_chain(reader.clip_chain(chain, lsns)?, &tombstones, visit)
                                .await?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns a view whose sources hold every version above `after`: each summary is replaced by
    /// the history that it summarizes.
    async fn build_history_view(&self, after: Lsn, lsn: Lsn) -> Result<View> {
        let mut view = self.core.build_internal_view(lsn).await?;
        loop {
            view.sources.retain(|source| source.lsns.ceiling > after);
            let Some(index) = view.sources.iter().position(|source| !is_history(source)) else {
                return Ok(view);
            };
            let end_lsn = view.sources[index].lsns.ceiling;
            let earlier = self.build_unsummarized_view(end_lsn).await?;
            if !earlier
                .sources
                .first()
                .is_some_and(|it| is_history(it) && it.lsns.ceiling == end_lsn)
            {
                return Err(self.core.get_manifest().report_expired(after));
            }
            view.sources.splice(index.., earlier.sources);
            view.manifests.extend(earlier.manifests);
        }
    }

    /// Returns the view at `lsn` of the ancestor that wrote it, through the epoch that ends there, if any.
    async fn build_unsummarized_view(&self, lsn: Lsn) -> Result<View> {
        let mut core = &self.core;
        while let Some(parent) = core.parent.as_ref().filter(|_| lsn <= core.start_lsn) {
            core = &parent.core;
        }
        let view = core.build_internal_view(lsn).await?;
        let (manifest, mut segment) = (core.get_manifest(), None);
        if let Some(reference) = manifest.segments.iter().find(|it| it.end_lsn >= lsn) {
            segment = Some(
                Box::pin(core.load_segment_for_read(&manifest, reference, Access::Scan)).await?,
            );
        }
        let epochs = segment.as_ref().map_or(&manifest.sealed, |it| &it.epochs);
        match epochs.iter().find(|epoch| epoch.end_lsn == lsn) {
            Some(epoch) => core.build_epoch_view(&manifest, epoch, lsn).await,
            None => Ok(view),
        }
    }

    async fn replay_chain(
        &self,
        chain: Option<Chain>,
        tombstones: &TombstoneSet,
        visit: &mut (dyn FnMut(Key, Lsn, &[u8]) + Send),
    ) -> Result<()> {
        let materializer = &self.core.materializer;
        // A run from before a split also has the keys of other shards.
        let Some(chain) = chain.filter(|chain| materializer.retains_key(chain.key)) else {
            return Ok(());
        };
        let (key, mut previous) = (chain.key, None);
        if !chain.kind.is_base() {
            previous = self
                .read_values(&[key], Lsn(chain.first_lsn.0 - 1))
                .await?
                .remove(0);
        }
        let mut previous_lsn = Lsn(chain.first_lsn.0 - 1);
        for version in chain.iter_versions() {
            let (lsn, value) = (version.lsn, version.value);
            let visible = tombstones.find_visible_lsns(key, LsnRange::new(Lsn::ZERO, lsn));
            if !visible.contains_lsn(std::mem::replace(&mut previous_lsn, lsn)) {
                previous = None;
            }
            let base = previous.as_deref().filter(|_| !version.kind.is_base());
            let value = match version.kind {
                VersionKind::Image => Bytes::copy_from_slice(value),
                _ => materializer
                    .materialize(key, base, &[Delta { lsn, value }])
                    .map_err(|error| {
                        Error::Invalid(format!("cannot materialize {key:?} at {lsn}: {error:#}"))
                    })?,
            };
            visit(key, lsn, previous.insert(value));
        }
        tokio::task::consume_budget().await;
        Ok(())
    }
}

async fn locate_all_chains(reader: &RunReader, ranges: &[KeyRange]) -> Result<Vec<ChainLocation>> {
    let search = |range: KeyRange| async move {
        let selection = Selection::Between((range.first, Lsn::ZERO), Some((range.last, Lsn::MAX)));
        reader.locate_chains(&selection, Access::Scan).await
    };
    let searches = Vec::from_iter(ranges.iter().copied().map(search));
    stream::iter(searches)
        .buffered(SEARCHES_IN_FLIGHT)
        .try_concat()
        .await
}
