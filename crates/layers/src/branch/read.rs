//! Builds the view of a lineage at one LSN, and reads through it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;
use types::{Key, Lsn};

use super::{Branch, BranchCore, State};
use crate::chain::LsnRange;
use crate::compaction::plan::LINEAGE_BRANCHES_MIN;
use crate::key_ranges::KeySet;
use crate::manifest::{Epoch, Manifest};
use crate::point_read::PointReader;
use crate::run::{Access, Run, RunReader};
use crate::view::{Layer, Source, View};
use crate::{Error, Result};

/// A larger read is split over tasks, so that it is decoded on several cores.
const KEYS_PER_TASK: usize = 128;
/// A read of this many consecutive keys is part of a scan.
const SCAN_KEYS_MIN: usize = 32;
const TYPICAL_SOURCE_COUNT: usize = 24;
const TASKS_PER_READ_MAX: usize = 32;

/// What a read does about data that neither the memory cache nor the disk cache holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissPolicy {
    Download,
    /// Returns [`Error::Unavailable`] without waiting for the object store.
    Fail,
}

impl Branch {
    /// Returns the value of each of `keys` at `lsn`. Consecutive keys are cheapest.
    ///
    /// Does not wait for ingest, of this branch or of an ancestor. At or below the start LSN it
    /// does not wait for this branch's manifest either.
    pub async fn read_values(&self, keys: &[Key], lsn: Lsn) -> Result<Vec<Option<Bytes>>> {
        self.read_with_policy(keys, lsn, MissPolicy::Download).await
    }

    /// Like [`Self::read`]. With either `policy` it waits for a manifest that is not loaded yet.
    pub async fn read_with_policy(
        &self,
        keys: &[Key],
        lsn: Lsn,
        policy: MissPolicy,
    ) -> Result<Vec<Option<Bytes>>> {
        let mut access = match policy {
            MissPolicy::Download => Access::Foreground,
            MissPolicy::Fail => Access::CacheOnly,
        };
        let view = Arc::new(self.core.build_read_view(lsn, access).await?);
        self.core.start_readahead(&view, keys);
        let is_consecutive = |run: &[Key]| {
            run[SCAN_KEYS_MIN - 1].0.wrapping_sub(run[0].0) == SCAN_KEYS_MIN as u128 - 1
        };
        if policy == MissPolicy::Download && keys.windows(SCAN_KEYS_MIN).any(is_consecutive) {
            access = Access::Scan;
        }
        let branch = self.core.clone();
        let reader = PointReader { view, branch, lsn };
        if keys.len() <= KEYS_PER_TASK {
            return reader.read_values(keys, access).await;
        }
        let reader = Arc::new(reader);
        let groups: Vec<Vec<Key>> = keys.chunks(KEYS_PER_TASK).map(<[Key]>::to_vec).collect();
        let spawn_read = move |keys: Vec<Key>| {
            let reader = reader.clone();
            let read = async move { reader.read_values(&keys, access).await };
            AbortOnDropHandle::new(tokio::spawn(read))
        };
        let results = stream::iter(groups)
            .map(spawn_read)
            .buffered(TASKS_PER_READ_MAX);
        results.map(|result| result?).boxed().try_concat().await
    }

    /// Downloads what a read of `ranges` at `lsn` needs. Errors are left to that read.
    pub async fn prefetch_ranges(&self, ranges: &[RangeInclusive<Key>], lsn: Lsn) {
        let mut view = self.core.create_view();
        let extend = self
            .core
            .extend_view(&mut view, lsn, true, Access::Foreground);
        if extend.await.is_ok() {
            let keys = ranges.iter().map(|range| (*range.start(), *range.end()));
            view.prefetch_keys(keys.collect()).await;
        }
    }
}

impl BranchCore {
    /// Returns the view at `lsn` as long as the runs still hold that state, even below the horizon.
    pub async fn build_internal_view(self: &Arc<Self>, lsn: Lsn) -> Result<View> {
        let mut view = self.create_view();
        self.extend_view(&mut view, lsn, false, Access::Foreground)
            .await?;
        Ok(view)
    }

    /// Returns the view at `lsn` through `epoch`, of which `lsn` may be the end.
    pub(super) async fn build_epoch_view(
        self: &Arc<Self>,
        manifest: &Arc<Manifest>,
        epoch: &Epoch,
        lsn: Lsn,
    ) -> Result<View> {
        let mut view = self.create_view();
        view.manifests.push(manifest.clone());
        self.add_runs(&mut view, epoch.iter_runs().rev(), lsn);
        self.extend_view(&mut view, self.start_lsn, false, Access::Foreground)
            .await?;
        Ok(view)
    }

    /// Returns the view for a client's read at `lsn`.
    pub(super) async fn build_read_view(
        self: &Arc<Self>,
        lsn: Lsn,
        access: Access,
    ) -> Result<View> {
        let mut view = self.create_view();
        self.extend_view(&mut view, lsn, true, access).await?;
        let branch_count = view.branch_floors.len();
        view.metrics.branch_counts.record(branch_count as f64);
        if branch_count > LINEAGE_BRANCHES_MIN && lsn >= self.start_lsn {
            self.start_inheritance();
        }
        Ok(view)
    }

    pub(super) fn create_view(&self) -> View {
        View {
            materializer: self.materializer.clone(),
            sources: Vec::with_capacity(TYPICAL_SOURCE_COUNT),
            branch_floors: Vec::new(),
            manifests: Vec::new(),
            metrics: self.store.read_metrics.clone(),
        }
    }

    /// Adds the sources of this branch and its ancestors. Their horizons always apply.
    pub(super) async fn extend_view(
        self: &Arc<Self>,
        view: &mut View,
        mut lsn: Lsn,
        mut checks_horizon: bool,
        access: Access,
    ) -> Result<()> {
        let mut next = Some(self);
        while let Some(branch) = next {
            let source_count = view.sources.len();
            if lsn > branch.start_lsn {
                branch
                    .add_own_sources(view, lsn, checks_horizon, access)
                    .await?;
                lsn = branch.start_lsn;
            }
            if lsn == branch.start_lsn {
                let manifest = branch.get_manifest();
                if let Some(run) = &manifest.inherited {
                    branch.add_runs(view, [run], lsn);
                    lsn = run.lsns.floor;
                    view.manifests.push(manifest);
                }
            }
            if view.sources.len() > source_count {
                view.branch_floors.push(lsn);
            }
            next = branch.parent.as_ref().map(|parent| &parent.core);
            checks_horizon = true;
        }
        Ok(())
    }

    async fn add_own_sources(
        self: &Arc<Self>,
        view: &mut View,
        lsn: Lsn,
        checks_horizon: bool,
        access: Access,
    ) -> Result<()> {
        self.load_manifest_once().await?;
        let manifest = {
            let state = self.state.lock();
            if lsn > state.ingested.lsn {
                let (branch, ingested_lsn) = (self.key, state.ingested.lsn);
                return Err(Error::NotIngested {
                    branch,
                    lsn,
                    ingested_lsn,
                });
            }
            self.add_unpublished_sources(view, &state, Lsn::ZERO, lsn);
            state.manifest.clone()
        };
        if checks_horizon {
            manifest.check_readable(lsn)?;
        }
        let segment_index = manifest
            .segments
            .partition_point(|segment| segment.end_lsn <= lsn);
        let segment = match manifest.segments.get(segment_index) {
            Some(reference) => {
                Some(Box::pin(self.load_segment_for_read(&manifest, reference, access)).await?)
            }
            None => None,
        };
        let epochs = segment
            .as_ref()
            .map_or(&manifest.sealed, |segment| &segment.epochs);
        let epoch = epochs.get(epochs.partition_point(|epoch| epoch.end_lsn <= lsn));
        let epoch = epoch.unwrap_or(&manifest.current);
        if !epoch.can_read(lsn) {
            return Err(manifest.report_expired(lsn));
        }
        self.add_runs(view, epoch.iter_runs().rev(), lsn);
        view.manifests.push(manifest);
        Ok(())
    }

    /// Adds the parts of the memtables and staged runs above `floor` and up to `lsn`.
    pub(super) fn add_unpublished_sources(
        &self,
        view: &mut View,
        state: &State,
        floor: Lsn,
        lsn: Lsn,
    ) {
        let unpublished = LsnRange::new(state.manifest.durable.lsn.max(floor), lsn);
        let mut add_source = |lsns: LsnRange, create_layer: &dyn Fn() -> Layer| {
            let lsns = lsns.intersect_range(unpublished);
            if !lsns.is_empty() {
                view.sources.push(Source {
                    layer: create_layer(),
                    lsns,
                });
            }
        };
        if let Some(memtable) = &state.active {
            let lsns = LsnRange::new(state.active_floor, Lsn::MAX);
            add_source(lsns, &|| Layer::Memtable(memtable.clone()));
        }
        for frozen in state.frozen.iter().rev() {
            if let Some(memtable) = &frozen.memtable {
                add_source(frozen.get_lsns(), &|| Layer::Memtable(memtable.clone()));
            }
        }
        for (run, objects) in state.staged.iter().rev().filter_map(|it| it.run.as_ref()) {
            add_source(run.lsns, &|| {
                let staged = Some(objects.clone());
                Layer::Run(RunReader {
                    staged,
                    ..self.create_reader(run)
                })
            });
        }
    }

    /// Adds the parts of `runs`, newest first, up to `lsn`.
    pub(super) fn add_runs<'a>(
        &self,
        view: &mut View,
        runs: impl IntoIterator<Item = &'a Arc<Run>>,
        lsn: Lsn,
    ) {
        for run in runs.into_iter().filter(|run| run.lsns.floor < lsn) {
            view.sources.push(Source {
                layer: Layer::Run(self.create_reader(run)),
                lsns: run.lsns.intersect_range(LsnRange::new(Lsn::ZERO, lsn)),
            });
        }
    }

    fn start_readahead(&self, view: &View, keys: &[Key]) {
        if keys.len() == 1 {
            return;
        }
        let keys: KeySet = keys.iter().copied().collect();
        let cache_bytes = self.store.cache.disk.get_capacity();
        for &range in keys.get_ranges() {
            if let Some(ahead) = self.readahead.lock().record_read(range, cache_bytes)
                && let Ok(permit) = self.store.readahead_permits.clone().try_acquire_owned()
            {
                let view = view.clone();
                tokio::spawn(async move {
                    view.prefetch_keys(KeySet::from_iter([ahead])).await;
                    drop(permit);
                });
            }
        }
    }
}
