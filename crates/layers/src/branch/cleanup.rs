//! Retention: dropping and thinning expired epochs, and deleting what no manifest names any more.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use types::Lsn;

use super::{Branch, BranchCore};
use crate::Result;
use crate::chain::LsnRange;
use crate::compaction::plan::{is_thinning_deferred, plan_expiry};
use crate::compaction::{JobKey, Retention, RunKind};
use crate::manifest::{Epoch, Manifest, Segment, SegmentReference, get_segment_key};
use crate::run::{Access, KeySample, Run, RunId};
use crate::tombstones::TombstoneSet;

const PARALLEL_SEGMENT_LOADS_MAX: usize = 16;
const READER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this many failures an object is left to the orphan sweep of a later generation.
const DELETION_ATTEMPTS_MAX: usize = 20;

/// New contents for sealed epochs, by their start LSN. `None` drops the epoch.
pub(super) type EpochChanges = HashMap<Lsn, Option<Epoch>>;

impl Branch {
    /// Publishes `horizon`, below which only `pins` stay readable, frees what only other LSNs need,
    /// and schedules its deletion. An LSN that one call discards stays unreadable.
    pub async fn collect_garbage(&self, horizon: Lsn, pins: &[Lsn]) -> Result<()> {
        let (core, mut pins) = (self.core.clone(), pins.to_vec());
        pins.sort_unstable();
        let collect = async move {
            let _horizon_guard = core.horizon_lock.read().await;
            core.publish_edit(|manifest| {
                let previous = (manifest.horizon, manifest.pins.clone());
                manifest.restrict_reads(horizon, &pins);
                // A branch that has never flushed has nothing to protect, and gets no manifest.
                manifest.version > 0
                    && (manifest.horizon, &manifest.pins) != (previous.0, &previous.1)
            })
            .await?;
            let expiry = core.expire_current_epoch().await;
            while core.expire_sealed_epochs().await? {}
            core.sweep_orphans().await?;
            expiry
        };
        self.core.run_detached(collect).await
    }
}

impl BranchCore {
    async fn expire_current_epoch(self: &Arc<Self>) -> Result<()> {
        let manifest = self.get_manifest();
        if manifest.horizon <= manifest.current.start_lsn {
            return Ok(());
        }
        let mut view = self.create_view();
        self.add_runs(
            &mut view,
            manifest.current.iter_runs().rev(),
            manifest.horizon,
        );
        let tombstones = TombstoneSet::new(view.load_tombstones().await?);
        drop(manifest);
        let planned = self.update_state(|state| {
            let job = plan_expiry(
                &state.manifest,
                &state.claims,
                &tombstones,
                self.get_geometry(),
            )?;
            state.claims.add_job(&job, self.get_geometry());
            Some((job, state.manifest.clone()))
        });
        let Some((job, manifest)) = planned else {
            return Ok(());
        };
        let result = self.clone().run_job(job.clone(), manifest).await;
        self.update_state(|state| {
            state.claims.remove_job(&job);
            self.start_jobs(state);
        });
        result
    }

    /// Drops the epochs below the horizon that have no pin, and thins the others. A failure to thin
    /// one epoch does not keep the rest from being freed. Returns true if it stopped early, to
    /// publish its progress.
    async fn expire_sealed_epochs(self: &Arc<Self>) -> Result<bool> {
        let _sealed_guard = self.sealed_lock.lock().await;
        self.take_over_if_expired().await?;
        let manifest = self.get_manifest();
        let references = &manifest.segments;
        let references =
            &references[..references.partition_point(|it| it.start_lsn < manifest.horizon)];
        let segments = self.load_segments(references).await?;
        let epochs: Vec<&Epoch> = segments
            .iter()
            .flat_map(|it| &it.epochs)
            .chain(&manifest.sealed)
            .collect();
        let (mut changes, mut candidates, mut result) =
            (EpochChanges::default(), Vec::new(), Ok(false));
        let (start_time, log_rate) = (tokio::time::Instant::now(), self.get_log_rate());
        for epoch in epochs {
            if epoch.end_lsn > manifest.horizon {
                break;
            }
            let pins = manifest.find_pins(epoch);
            let replacement = match &epoch.thinned_to {
                _ if pins.is_empty() => None,
                Some(previous_pins) if previous_pins.len() < 2 * pins.len() => continue,
                _ if is_thinning_deferred(&manifest, epoch, log_rate, self.get_geometry()) => {
                    continue;
                }
                _ => match self.prune_epoch(epoch, pins).await {
                    Ok(thinned) => Some(thinned),
                    Err(error) => {
                        result = Err(error);
                        continue;
                    }
                },
            };
            candidates.extend(epoch.iter_runs().cloned());
            changes.insert(epoch.start_lsn, replacement);
            if start_time.elapsed() >= self.store.options.compaction_checkpoint_interval {
                result = Ok(true);
                break;
            }
        }
        drop(manifest);
        let remove_checkpoints = |manifest: &mut Manifest| {
            manifest
                .job_checkpoints
                .retain(|checkpoint| match &checkpoint.key {
                    JobKey::Thinning { epoch_start_lsn } => !changes.contains_key(epoch_start_lsn),
                    _ => true,
                });
        };
        self.change_epochs(&segments, &changes, remove_checkpoints)
            .await?;
        self.retire_runs(candidates).await?;
        result
    }

    /// Sealed epochs can be changed only by the owner, since another writer may repack them.
    async fn take_over_if_expired(self: &Arc<Self>) -> Result<()> {
        let manifest = self.get_manifest();
        let first_segment = manifest.segments.first().map(|segment| segment.start_lsn);
        let first_lsn = first_segment.or(manifest.sealed.first().map(|epoch| epoch.end_lsn));
        if first_lsn.is_some_and(|lsn| lsn <= manifest.horizon) {
            self.clone().take_over().await?;
        }
        Ok(())
    }

    async fn prune_epoch(self: &Arc<Self>, epoch: &Epoch, pins: &[Lsn]) -> Result<Epoch> {
        let lsns = LsnRange::new(epoch.start_lsn, pins[pins.len() - 1]);
        let mut inputs = epoch.history.clone();
        inputs.retain(|run| run.lsns.floor < lsns.ceiling);
        let mut thinned = Epoch {
            history: Vec::new(),
            thinned_to: Some(pins.to_vec()),
            ..epoch.clone()
        };
        if !inputs.is_empty() {
            let key = Some(JobKey::Thinning {
                epoch_start_lsn: epoch.start_lsn,
            });
            let retention = Retention::At(pins.into());
            let run = self
                .write_merged_run(RunKind::Thinning, &inputs, lsns, retention, key)
                .await?;
            let sample = KeySample::default();
            thinned.history.push(Arc::new(Run { sample, ..run }));
        }
        Ok(thinned)
    }

    /// Publishes `changes`, which concern the root and `segments`, together with `edit_root`.
    /// The caller holds `sealed_lock` and has taken over the manifest.
    pub(super) async fn change_epochs(
        self: &Arc<Self>,
        segments: &[Arc<Segment>],
        changes: &EpochChanges,
        edit_root: impl Fn(&mut Manifest),
    ) -> Result<()> {
        let apply = |epochs: &[Epoch]| -> Vec<Epoch> {
            let change = |epoch: &Epoch| {
                changes
                    .get(&epoch.start_lsn)
                    .cloned()
                    .unwrap_or_else(|| Some(epoch.clone()))
            };
            epochs.iter().filter_map(change).collect()
        };
        let mut replacements: HashMap<RunId, Option<SegmentReference>> = HashMap::default();
        for segment in segments {
            if segment
                .epochs
                .iter()
                .any(|epoch| changes.contains_key(&epoch.start_lsn))
            {
                let replacement = match apply(&segment.epochs) {
                    epochs if epochs.is_empty() => None,
                    epochs => Some(self.write_segment(epochs).await?),
                };
                replacements.insert(segment.id, replacement);
            }
        }
        self.publish_edit(|manifest| {
            let previous = manifest.clone();
            let replace =
                |it: &SegmentReference| replacements.get(&it.id).copied().unwrap_or(Some(*it));
            manifest.segments = manifest.segments.iter().filter_map(replace).collect();
            manifest.sealed = apply(&manifest.sealed);
            edit_root(manifest);
            *manifest != previous
        })
        .await?;
        let own_ids = replacements.into_keys().filter(|id| id.shard == self.shard);
        self.schedule_deletion(own_ids.map(|id| get_segment_key(self.key, id)).collect());
        Ok(())
    }

    /// Moves the root's sealed epochs to a segment once there are enough of them.
    pub(super) async fn pack_sealed_epochs(self: &Arc<Self>) -> Result<()> {
        // Cleanup may hold the lock while it waits for this job's permit. The next seal packs.
        let Ok(_sealed_guard) = self.sealed_lock.try_lock() else {
            return Ok(());
        };
        let epochs = self.get_manifest().sealed.clone();
        if epochs.iter().flat_map(Epoch::iter_runs).count() >= self.get_geometry().segment_run_count
        {
            let reference = self.write_segment(epochs.clone()).await?;
            self.publish_edit(|manifest| {
                let is_current = manifest.sealed.starts_with(&epochs);
                if is_current {
                    manifest.sealed.drain(..epochs.len());
                    manifest.segments.push(reference);
                }
                is_current
            })
            .await?;
        }
        Ok(())
    }

    pub(super) async fn load_segments(
        &self,
        references: &[SegmentReference],
    ) -> Result<Vec<Arc<Segment>>> {
        let mut loads = Vec::new();
        references
            .iter()
            .for_each(|it| loads.push(self.load_segment(it, Access::Background)));
        stream::iter(loads)
            .buffered(PARALLEL_SEGMENT_LOADS_MAX)
            .boxed()
            .try_collect()
            .await
    }

    /// Schedules the deletion of those of `candidates` that the manifest does not name. Each must
    /// have been named by the current epoch or an expired one.
    ///
    /// Epochs that share a run are consecutive, so if an epoch above the horizon names a run that
    /// an expired epoch named, the first such epoch does. A history run is shared only with expired
    /// epochs. Later segments therefore need not be loaded.
    pub(super) async fn retire_runs(&self, mut candidates: Vec<Arc<Run>>) -> Result<()> {
        let manifest = self.get_manifest();
        let mut seen: HashSet<RunId> = manifest.iter_runs().map(|run| run.id).collect();
        // The runs of a shard that was split are shared, and left to the orphan sweep.
        candidates.retain(|run| run.id.shard == self.shard && seen.insert(run.id));
        if candidates.is_empty() {
            return Ok(());
        }
        let references = &manifest.segments;
        let expired_count = references.partition_point(|it| it.end_lsn <= manifest.horizon);
        let live = self
            .list_segment_runs(&references[..references.len().min(expired_count + 1)])
            .await?;
        candidates.retain(|run| !live.contains(&run.id));
        for run in &candidates {
            self.store.cache.remove_run(run);
        }
        // A long job must not keep the runs that were both written and replaced after its start.
        let mut superseded = self.state.lock().superseded.clone();
        superseded.retain(|manifest| {
            let may_name_candidate = |it: Arc<Manifest>| it.may_name_any(&candidates);
            manifest.upgrade().is_some_and(may_name_candidate)
        });
        let keys = candidates
            .iter()
            .flat_map(|run| run.list_object_keys(self.key));
        self.schedule_deletion_after(keys.collect(), superseded);
        Ok(())
    }

    /// Returns the IDs of the segments and of their runs.
    pub(super) async fn list_segment_runs(
        &self,
        references: &[SegmentReference],
    ) -> Result<HashSet<RunId>> {
        let mut ids = HashSet::default();
        for references in references.chunks(PARALLEL_SEGMENT_LOADS_MAX) {
            for segment in self.load_segments(references).await? {
                ids.insert(segment.id);
                ids.extend(
                    segment
                        .epochs
                        .iter()
                        .flat_map(Epoch::iter_runs)
                        .map(|run| run.id),
                );
            }
        }
        Ok(ids)
    }

    /// Deletes `keys`, which no published manifest names any more, after the grace period and after
    /// every read and job that uses an earlier manifest. This outlives the handle and its fencing.
    pub(super) fn schedule_deletion(&self, keys: Vec<String>) {
        let superseded = self.state.lock().superseded.clone();
        self.schedule_deletion_after(keys, superseded);
    }

    /// Deletes `keys` after the grace period, and after the last use of `superseded`.
    pub(super) fn schedule_deletion_after(
        &self,
        keys: Vec<String>,
        superseded: Vec<Weak<Manifest>>,
    ) {
        if keys.is_empty() {
            return;
        }
        let (objects, grace) = (
            self.store.cache.objects.clone(),
            self.store.options.layer_deletion_grace,
        );
        tokio::spawn(async move {
            tokio::time::sleep(grace).await;
            wait_for_readers(&superseded).await;
            for _ in 0..DELETION_ATTEMPTS_MAX {
                match objects.delete_batch(&keys).await {
                    Ok(()) => {
                        let deleted = metrics::counter!("bunting_page_layer_deleted_objects_total");
                        return deleted.increment(keys.len() as u64);
                    }
                    Err(error) => tracing::warn!(%error, "cannot delete layers"),
                }
                tokio::time::sleep(grace).await;
            }
        });
    }
}

/// Returns once no read or job uses one of `manifests`.
pub(super) async fn wait_for_readers(manifests: &[Weak<Manifest>]) {
    while manifests.iter().any(|manifest| manifest.strong_count() > 0) {
        tokio::time::sleep(READER_POLL_INTERVAL).await;
    }
}
