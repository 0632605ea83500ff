//! Replaces damaged runs: from cached copies, from other runs, or from the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use boot_clock::BootInstant;
use tokio::sync::OwnedRwLockWriteGuard;
use types::Lsn;

use super::cleanup::EpochChanges;
use super::{Branch, BranchCore, BranchOptions, RunCheck};
use crate::chain::LsnRange;
use crate::compaction::{Retention, RunKind, verify_run};
use crate::manifest::{Epoch, Manifest};
use crate::run::{KeySample, Run};
use crate::{Error, RemoteCache, Result, RunId};

/// The replacement of a history run with versions that are ingested again.
pub struct Rebuild {
    /// A temporary child of the damaged branch. Ingest the log into it from its checkpoint.
    pub branch: Branch,
    /// Call [`Self::publish_run`] once `branch` has ingested this LSN or a later one.
    pub end_lsn: Lsn,
    /// Where an epoch starts or ends within the run. Reads combine the rebuilt versions on one side
    /// of such an LSN with those of an earlier ingest on the other.
    pub epoch_boundaries: BTreeSet<Lsn>,
    target: Branch,
    damaged: Arc<Run>,
    /// Garbage collection waits, because it could add an epoch boundary.
    horizon_guard: OwnedRwLockWriteGuard<()>,
}

impl Branch {
    /// Returns whether an earlier owner replaced the run `id` after this handle had loaded the manifest.
    /// Its objects are then expected to be missing, and a new read does not need them.
    pub async fn is_run_replaced_by_earlier_owner(&self, id: RunId) -> Result<bool> {
        let core = &self.core;
        let generation = core.load_manifest_once().await?;
        if core
            .is_inherited_manifest_replaced(&core.get_manifest())
            .await?
        {
            core.run_detached(core.clone().take_over()).await?;
        }
        if !core.state.lock().has_missed_manifest || id.generation >= generation {
            return Ok(false);
        }
        let live_ids = core.list_live_ids(&core.get_manifest()).await?;
        Ok(!live_ids.contains(&id))
    }

    /// Overwrites the damaged objects of the run `id` with what the disk cache and `remote_cache`
    /// hold. Returns whether the object store has had an intact run since `damage_time`, at which the
    /// caller found it damaged. Otherwise, call [`Self::begin_rebuild`].
    pub async fn recover_run(
        &self,
        id: RunId,
        damage_time: BootInstant,
        remote_cache: RemoteCache<'_>,
    ) -> Result<bool> {
        let (core, run_checks) = (&self.core, &self.core.store.run_checks);
        core.check_writable()?;
        let mut object_index = match run_checks.get(&id) {
            Some(RunCheck::IntactAt(time)) if time > damage_time => return Ok(true),
            Some(RunCheck::Unrecovered { object_index }) => object_index,
            _ => 0,
        };
        run_checks.remove(&id);
        core.check_ownership().await?;
        // Held to the end, so that the deletion of the run follows every write of its objects.
        let manifest = core.get_manifest();
        let epochs = core.load_epochs(&manifest).await?;
        let runs = epochs.iter().flat_map(Epoch::iter_runs);
        let Some(run) = runs.chain(&manifest.inherited).find(|run| run.id == id) else {
            return Ok(false);
        };
        let reader = core.create_reader(run);
        let result = match reader
            .recover_objects(remote_cache, &mut object_index)
            .await
        {
            Ok(()) => verify_run(&core.store, reader).await,
            failure => failure,
        };
        let check = match &result {
            Ok(()) => RunCheck::IntactAt(BootInstant::now()),
            Err(Error::Damaged { .. }) => RunCheck::Unrecovered { object_index },
            Err(error) => return Err(error.clone()),
        };
        run_checks.insert(id, check);
        Ok(result.is_ok())
    }

    /// Rebuilds the run `id`. Returns `None` if it was recomputed from other runs or is no longer
    /// needed, a [`Rebuild`] if it needs the log, and an error if it is irreplaceable.
    pub async fn begin_rebuild(&self, id: RunId) -> Result<Option<Rebuild>> {
        self.core.check_writable()?;
        let (core, target) = (self.core.clone(), self.clone());
        let generation = core.load_manifest_once().await?;
        core.check_ownership().await?;
        let horizon_guard = core.horizon_lock.clone().write_owned().await;
        let recompute = async move { core.recompute_run(id).await };
        let Some(damaged) = self.core.run_detached(recompute).await? else {
            return Ok(None);
        };
        let core = &self.core;
        let checkpoint = damaged
            .rebuild_checkpoint
            .clone()
            .filter(|start| start.lsn >= core.get_manifest().horizon || start.lsn == core.start_lsn)
            .ok_or_else(|| core.report_irreplaceable(id))?;
        // A previous owner could otherwise add an epoch boundary too.
        core.run_detached(core.clone().take_over()).await?;
        let mut epoch_boundaries = core.list_epoch_boundaries().await?;
        epoch_boundaries.retain(|&lsn| checkpoint.lsn < lsn && lsn < damaged.lsns.ceiling);
        let options = BranchOptions {
            key: core.key,
            shard: core.shard,
            start_lsn: checkpoint.lsn,
            parent: Some(self.clone()),
            assignment_generation: core.assignment_generation,
            is_standby: false,
            materializer: core.materializer.clone(),
        };
        Ok(Some(Rebuild {
            branch: Self::create(core.store.clone(), options, Some((checkpoint, generation))),
            end_lsn: damaged.lsns.ceiling,
            epoch_boundaries,
            target,
            damaged,
            horizon_guard,
        }))
    }
}

impl Rebuild {
    pub async fn publish_run(self) -> Result<()> {
        let (temporary, target) = (self.branch.core.clone(), self.target.core.clone());
        let (branch, lsn, ingested_lsn) =
            (target.key, self.end_lsn, self.branch.get_ingested_lsn());
        if ingested_lsn < lsn {
            return Err(Error::NotIngested {
                branch,
                lsn,
                ingested_lsn,
            });
        }
        self.branch.flush_memtables().await?;
        self.branch.wait_for_compaction().await?;
        let replace = async move {
            let inputs = temporary.get_manifest().current.history.clone();
            let lsns = LsnRange::new(temporary.start_lsn, lsn);
            let run = temporary
                .write_merged_run(RunKind::Merge, &inputs, lsns, Retention::All, None)
                .await?;
            target.replace_run(&self.damaged, run).await?;
            drop((self.branch, self.horizon_guard));
            target.retire_runs(inputs).await
        };
        self.target.core.run_detached(replace).await
    }
}

impl BranchCore {
    fn report_irreplaceable(&self, id: RunId) -> Error {
        Error::Invalid(format!(
            "layer layers/{}/{id} cannot be rebuilt: it holds versions from before the retention window",
            self.key
        ))
    }

    /// Returns every epoch of `manifest`, oldest first.
    pub(super) async fn load_epochs(&self, manifest: &Manifest) -> Result<Vec<Epoch>> {
        let segments = self.load_segments(&manifest.segments).await?;
        let packed = segments.iter().flat_map(|segment| &segment.epochs);
        let epochs = packed.chain(&manifest.sealed).chain([&manifest.current]);
        Ok(epochs.cloned().collect())
    }

    async fn list_epoch_boundaries(&self) -> Result<BTreeSet<Lsn>> {
        let epochs = self.load_epochs(&self.get_manifest()).await?;
        let get_boundaries = |epoch: &Epoch| [epoch.start_lsn, epoch.end_lsn];
        Ok(epochs.iter().flat_map(get_boundaries).collect())
    }

    /// Returns the run `id` if it is a live history run. A summary is recomputed from the epoch
    /// that it sealed, and an inherited summary is dropped until a read asks for it again.
    async fn recompute_run(self: &Arc<Self>, id: RunId) -> Result<Option<Arc<Run>>> {
        let manifest = self.get_manifest();
        if let Some(run) = manifest.inherited.clone().filter(|run| run.id == id) {
            self.publish_edit(|manifest| manifest.inherited.take_if(|run| run.id == id).is_some())
                .await?;
            self.state.lock().is_inheriting = false;
            self.retire_runs(vec![run]).await?;
            return Ok(None);
        }
        let epochs = self.load_epochs(&manifest).await?;
        let find_run = |runs: &[Arc<Run>]| runs.iter().find(|run| run.id == id).cloned();
        let Some(damaged) = epochs.iter().find_map(|epoch| find_run(&epoch.summaries)) else {
            return Ok(epochs.iter().find_map(|epoch| find_run(&epoch.history)));
        };
        let lsns = damaged.lsns;
        let is_source =
            |epoch: &&Epoch| epoch.end_lsn == lsns.ceiling && epoch.thinned_to.is_none();
        let epoch = epochs
            .iter()
            .find(is_source)
            .ok_or_else(|| self.report_irreplaceable(id))?;
        let view = self
            .build_epoch_view(&manifest, epoch, lsns.ceiling)
            .await?;
        let summary = self.write_summary(view, lsns, None).await?;
        self.replace_run(&damaged, summary).await?;
        Ok(None)
    }

    /// Points every reference to `damaged` at `replacement`, which covers at least the same LSNs.
    async fn replace_run(self: &Arc<Self>, damaged: &Arc<Run>, replacement: Run) -> Result<()> {
        let _sealed_guard = self.sealed_lock.lock().await;
        self.clone().take_over().await?;
        let replace_in_epoch = |epoch: &mut Epoch| {
            let runs = epoch.summaries.iter_mut().chain(&mut epoch.history);
            for run in runs.filter(|run| run.id == damaged.id) {
                let run = Arc::make_mut(run);
                (run.id, run.layout) = (replacement.id, replacement.layout.clone());
                run.needs_rewrite |= replacement.needs_rewrite;
                if run.sample != KeySample::default() {
                    run.sample = replacement.sample.clone();
                }
            }
        };
        let segments = self.load_segments(&self.get_manifest().segments).await?;
        let mut changes = EpochChanges::default();
        for epoch in segments.iter().flat_map(|segment| &segment.epochs) {
            if epoch.iter_runs().any(|run| run.id == damaged.id) {
                let mut epoch = epoch.clone();
                replace_in_epoch(&mut epoch);
                changes.insert(epoch.start_lsn, Some(epoch));
            }
        }
        self.change_epochs(&segments, &changes, |manifest: &mut Manifest| {
            manifest
                .sealed
                .iter_mut()
                .chain([&mut manifest.current])
                .for_each(replace_in_epoch);
        })
        .await?;
        let mut candidates = vec![damaged.clone()];
        if changes.is_empty() {
            candidates.push(Arc::new(replacement));
        }
        self.retire_runs(candidates).await
    }
}
