//! Finding damaged runs, and replacing them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, stream};
use tokio::sync::OwnedRwLockWriteGuard;
use types::Lsn;

use super::cleanup::EpochChanges;
use super::{Branch, BranchCore, BranchOptions};
use crate::chain::LsnRange;
use crate::compaction::{Retention, RunKind, verify_run};
use crate::manifest::{Epoch, Manifest, get_manifest_key};
use crate::run::{Access, KeySample, Run};
use crate::{Error, Result, RunId};

const PARALLEL_VERIFICATIONS_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    pub object_count: u64,
    pub byte_count: u64,
    /// Each entry names a missing or damaged object.
    pub problems: Vec<String>,
    /// Oldest first, which is the order in which to rebuild them.
    pub damaged_runs: Vec<RunId>,
}

/// Serializes the verification passes of one handle.
#[derive(Default)]
pub(super) struct Verifications {
    started_count: AtomicU64,
    /// The index and the result of the last finished pass. The running pass holds the lock.
    last_pass: tokio::sync::Mutex<Option<(u64, Result<VerifyReport>)>>,
}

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
    /// Reads the manifest and every run of this branch from the object store, and checks them.
    ///
    /// All calls that arrive during a pass share the next one, so retries do not accumulate work.
    /// They cannot share the running pass, which may have read an object before it was damaged.
    pub async fn verify_runs(&self) -> Result<VerifyReport> {
        let verifications = &self.core.verifications;
        let next_index = verifications.started_count.load(Ordering::SeqCst);
        let mut last_pass = verifications.last_pass.lock().await;
        if let Some((index, result)) = &*last_pass
            && *index >= next_index
        {
            return result.clone();
        }
        let index = verifications.started_count.fetch_add(1, Ordering::SeqCst);
        metrics::counter!("bunting_page_verifications_total").increment(1);
        let result = self.run_verification_pass().await;
        *last_pass = Some((index, result.clone()));
        result
    }

    async fn run_verification_pass(&self) -> Result<VerifyReport> {
        let core = &self.core;
        let mut report = VerifyReport::default();
        if let Err(error) = core.load_manifest_once().await {
            report.record_problem(error)?;
            return Ok(report);
        }
        let manifest = core.get_manifest();
        match core.fetch_manifest(core.shard).await {
            Ok(Some(_)) => report.object_count += 1,
            Ok(None) if manifest.writer_id == 0 => {}
            Ok(None) => {
                let key = get_manifest_key(core.key, core.shard);
                report.problems.push(format!("object {key} does not exist"));
            }
            Err(error) => report.record_problem(error)?,
        }
        let mut runs = BTreeMap::new();
        let mut add_run = |run: &Arc<Run>| {
            // At one ceiling, a summary is rebuilt from the history run.
            let order = (run.lsns.ceiling, run.rebuild_checkpoint.is_none(), run.id);
            runs.insert(order, run.clone());
        };
        manifest.iter_runs().for_each(&mut add_run);
        let mut failures = Vec::new();
        for reference in &manifest.segments {
            report.object_count += 1;
            match core.load_segment(reference, Access::Uncached).await {
                Ok(segment) => segment
                    .epochs
                    .iter()
                    .flat_map(Epoch::iter_runs)
                    .for_each(&mut add_run),
                Err(error @ Error::Invalid(_)) => failures.push((reference.id, error)),
                Err(error) => return Err(error),
            }
        }
        let mut checks = Vec::new();
        for run in runs.values() {
            report.object_count += run.layout.get_object_count();
            report.byte_count += run.layout.byte_count;
            checks.push(core.create_reader(run));
        }
        let verify = |reader| verify_run(&core.store, reader);
        let mut results = stream::iter(checks)
            .map(verify)
            .buffered(PARALLEL_VERIFICATIONS_MAX)
            .boxed();
        while let Some(result) = results.next().await {
            match result {
                Err(error @ Error::Damaged { run, .. }) => failures.push((run, error)),
                result => result.or_else(|error| report.record_problem(error))?,
            }
        }
        core.remove_released_objects(&mut failures).await;
        for (_, error) in failures {
            report.record_problem(error)?;
        }
        if !report.problems.is_empty() {
            core.check_ownership().await?;
        }
        Ok(report)
    }

    /// Like [`Self::verify_runs`], and also requires the runs to reach `lsn`. Without that, a manifest
    /// that was lost or rolled back would look like that of a branch that has not flushed yet.
    pub async fn verify_through(&self, lsn: Lsn) -> Result<VerifyReport> {
        let mut report = self.verify_runs().await?;
        let durable_lsn = self.get_durable_lsn();
        if report.problems.is_empty() && durable_lsn < lsn {
            self.core.check_ownership().await?;
            let key = get_manifest_key(self.core.key, self.core.shard);
            report.problems.push(format!(
                "object {key} is missing or outdated: its layers end at {durable_lsn}, below the horizon {lsn}"
            ));
        }
        Ok(report)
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

impl VerifyReport {
    /// Fails with an error that says nothing about the stored objects, such as a timeout.
    fn record_problem(&mut self, error: Error) -> Result<()> {
        match &error {
            Error::Damaged { run, .. } => self.damaged_runs.push(*run),
            Error::Invalid(_) => {}
            _ => return Err(error),
        }
        self.problems.push(error.to_string());
        Ok(())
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
    /// A reader's manifest protects only this shard's objects. A sibling deletes one from before a
    /// split once no stored manifest names it, and that is no damage.
    async fn remove_released_objects(&self, failures: &mut Vec<(RunId, Error)>) {
        if failures.iter().any(|(id, _)| id.shard != self.shard)
            && let Ok(live) = self.list_live_ids(&self.get_manifest()).await
        {
            failures.retain(|(id, _)| id.shard == self.shard || live.contains(id));
        }
    }

    fn report_irreplaceable(&self, id: RunId) -> Error {
        Error::Invalid(format!(
            "layer layers/{}/{id} cannot be rebuilt: it holds versions from before the retention window",
            self.key
        ))
    }

    /// Returns every epoch of `manifest`, oldest first.
    async fn load_epochs(&self, manifest: &Manifest) -> Result<Vec<Epoch>> {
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
