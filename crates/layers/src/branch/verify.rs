//! Reads runs back from the object store: all of them for an operator, and those that a horizon passes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use boot_clock::BootInstant;
use foldhash::HashSet;
use futures::{StreamExt, stream};
use types::Lsn;

use super::{Branch, BranchCore};
use crate::compaction::verify_run;
use crate::manifest::{Epoch, Manifest, SegmentReference, get_manifest_key};
use crate::run::{Access, Run};
use crate::{Error, HorizonStep, Result, RunId};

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

/// What this process last learned about the stored objects of a run.
#[derive(Clone, Copy)]
pub(crate) enum RunCheck {
    IntactAt(BootInstant),
    /// No cache had a copy of a damaged part of this object, so the next recovery starts there.
    Unrecovered {
        object_index: u64,
    },
}

/// Serializes the verification passes of one handle.
#[derive(Default)]
pub(super) struct Verifications {
    started_count: AtomicU64,
    /// The index and the result of the last finished pass over all runs. The running pass holds the lock.
    last_pass: tokio::sync::Mutex<Option<(u64, Result<VerifyReport>)>>,
    horizon_pass_lock: tokio::sync::Mutex<()>,
}

/// One verification of a part of a shard's objects.
struct Pass<'a> {
    core: &'a Arc<BranchCore>,
    /// Keeps this handle from deleting the objects.
    manifest: Arc<Manifest>,
    report: VerifyReport,
    /// In the order in which to rebuild them.
    runs: BTreeMap<(Lsn, bool, RunId), Arc<Run>>,
    /// Those of the previous call of `check_runs`. Only consecutive epochs share a run.
    checked_ids: HashSet<RunId>,
    failures: Vec<(RunId, Error)>,
    intact_runs: Vec<RunId>,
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
        let result = self.verify_all_runs().await;
        *last_pass = Some((index, result.clone()));
        result
    }

    async fn verify_all_runs(&self) -> Result<VerifyReport> {
        if let Err(error) = self.core.load_manifest_once().await {
            let mut report = VerifyReport::default();
            return report.record_problem(error).map(|()| report);
        }
        loop {
            let mut pass = Pass::new(&self.core);
            pass.check_root(Lsn::ZERO).await?;
            let manifest = pass.manifest.clone();
            pass.add_runs(manifest.inherited.iter());
            // One segment at a time, so that memory does not grow with the history.
            for reference in &manifest.segments {
                let epochs = pass.load_segment_epochs(reference).await?;
                pass.add_runs(epochs.iter().flat_map(Epoch::iter_runs));
                pass.check_runs().await?;
                pass.intact_runs.clear();
            }
            let epochs = manifest.sealed.iter().chain([&manifest.current]);
            pass.add_runs(epochs.flat_map(Epoch::iter_runs));
            pass.check_runs().await?;
            if pass.failures.is_empty()
                || !self.core.is_inherited_manifest_replaced(&manifest).await?
            {
                return pass.finish_report().await;
            }
            self.core
                .run_detached(self.core.clone().take_over())
                .await?;
        }
    }

    /// Like [`Self::verify_runs`], and also requires the runs to reach `lsn`. Without that, a manifest
    /// that was lost or rolled back would look like that of a branch that has not flushed yet.
    pub async fn verify_through(&self, lsn: Lsn) -> Result<VerifyReport> {
        let mut report = self.verify_runs().await?;
        let durable_lsn = self.get_durable_lsn();
        if report.problems.is_empty() && durable_lsn < lsn {
            self.core.check_ownership().await?;
            let problem = self.core.describe_outdated_manifest(durable_lsn, lsn);
            report.problems.push(problem);
        }
        Ok(report)
    }

    /// Checks only the root of the manifest, whose runs must reach `lsn`.
    pub(super) async fn verify_root(&self, lsn: Lsn) -> Result<VerifyReport> {
        let mut pass = Pass::new(&self.core);
        // A branch that has never flushed has no manifest to check.
        pass.check_root(if lsn > self.core.start_lsn {
            lsn
        } else {
            Lsn::ZERO
        })
        .await?;
        pass.finish_report().await
    }

    /// Verifies what loses its source when [`Self::collect_garbage`] gets `horizon` and `pins`, and
    /// the log below `horizon` is deleted. That is safe only after a report without problems.
    ///
    /// Skips each run that this process found intact in a call that ended less than `age_max` ago.
    pub async fn verify_horizon(
        &self,
        horizon: Lsn,
        pins: &[Lsn],
        age_max: Duration,
    ) -> Result<VerifyReport> {
        let (core, run_checks) = (&self.core, &self.core.store.run_checks);
        core.check_writable()?;
        core.load_manifest_once().await?;
        let _pass_guard = core.verifications.horizon_pass_lock.lock().await;
        core.fence_earlier_assignments().await?;
        let mut pass = Pass::new(core);
        pass.check_root(horizon).await?;
        if pass.report.problems.is_empty() && core.is_manifest_inherited(&pass.manifest) {
            core.run_detached(core.clone().take_over()).await?;
            pass.manifest = core.get_manifest();
        }
        let step = HorizonStep::new(pass.manifest.horizon, horizon, pins);
        let is_needed =
            |it: &SegmentReference| step.find_last_kept(it.start_lsn..it.end_lsn).is_some();
        for epoch in pass.load_epochs(is_needed).await? {
            pass.add_runs(epoch.iter_runs().filter(|run| {
                let lsns = (run.lsns.floor, run.lsns.ceiling);
                step.requires_run(epoch.start_lsn..epoch.end_lsn, lsns, run.layout.byte_count)
                    && !matches!(run_checks.get(&run.id), Some(RunCheck::IntactAt(time)) if time.elapsed() < age_max)
            }));
        }
        let result = pass.check_runs().await;
        // Timed from the end, so that the repetition of a long pass can skip all of it.
        for &id in &pass.intact_runs {
            run_checks.insert(id, RunCheck::IntactAt(BootInstant::now()));
        }
        result?;
        pass.finish_report().await
    }
}

impl VerifyReport {
    /// Fails with an error that says nothing about the stored objects, such as a timeout.
    pub(super) fn record_problem(&mut self, error: Error) -> Result<()> {
        match &error {
            Error::Damaged { run, .. } => self.damaged_runs.push(*run),
            Error::Invalid(_) => {}
            _ => return Err(error),
        }
        self.problems.push(error.to_string());
        Ok(())
    }
}

impl BranchCore {
    fn describe_outdated_manifest(&self, durable_lsn: Lsn, horizon: Lsn) -> String {
        let key = get_manifest_key(self.key, self.shard);
        format!(
            "object {key} is missing or outdated: its layers end at {durable_lsn}, below the horizon {horizon}"
        )
    }
}

impl<'a> Pass<'a> {
    fn new(core: &'a Arc<BranchCore>) -> Self {
        Self {
            core,
            manifest: core.get_manifest(),
            report: VerifyReport::default(),
            runs: BTreeMap::new(),
            checked_ids: HashSet::default(),
            failures: Vec::new(),
            intact_runs: Vec::new(),
        }
    }

    /// Checks that the stored manifest is intact and this owner's, and that its runs reach `lsn`.
    async fn check_root(&mut self, lsn: Lsn) -> Result<()> {
        let core = self.core;
        let durable_lsn = match core.fetch_manifest(core.shard).await {
            Ok(Some((stored, _))) => {
                core.check_stored_owner(&stored).await?;
                self.report.object_count += 1;
                if self.manifest.writer_id == core.writer_id
                    && stored.version < self.manifest.version
                {
                    let key = get_manifest_key(core.key, core.shard);
                    self.report
                        .problems
                        .push(format!("object {key} was rolled back"));
                }
                stored.durable.lsn
            }
            // The shard has not flushed yet, or continues the manifest of a shard that was split.
            Ok(None) if self.manifest.writer_id == 0 => self.manifest.durable.lsn,
            Ok(None) => {
                let key = get_manifest_key(core.key, core.shard);
                let problem = format!("object {key} does not exist");
                return self.report.record_problem(Error::Invalid(problem));
            }
            Err(error) => return self.report.record_problem(error),
        };
        if durable_lsn < lsn {
            let problem = core.describe_outdated_manifest(durable_lsn, lsn);
            self.report.problems.push(problem);
        }
        Ok(())
    }

    /// Returns the epochs of the root, and of the intact segments for which `is_needed` holds.
    async fn load_epochs(
        &mut self,
        is_needed: impl Fn(&SegmentReference) -> bool,
    ) -> Result<Vec<Epoch>> {
        let mut epochs = self.manifest.sealed.clone();
        epochs.push(self.manifest.current.clone());
        for reference in &self.manifest.clone().segments {
            if is_needed(reference) {
                epochs.extend(self.load_segment_epochs(reference).await?);
            }
        }
        Ok(epochs)
    }

    /// Returns none if the segment is damaged.
    async fn load_segment_epochs(&mut self, reference: &SegmentReference) -> Result<Vec<Epoch>> {
        self.report.object_count += 1;
        match self.core.load_segment(reference, Access::Uncached).await {
            Ok(segment) => return Ok(segment.epochs.clone()),
            Err(error @ Error::Invalid(_)) => self.failures.push((reference.id, error)),
            Err(error) => return Err(error),
        }
        Ok(Vec::new())
    }

    fn add_runs<'r>(&mut self, runs: impl Iterator<Item = &'r Arc<Run>>) {
        for run in runs {
            // At one ceiling, a summary is rebuilt from the history run.
            let order = (run.lsns.ceiling, run.rebuild_checkpoint.is_none(), run.id);
            self.runs.insert(order, run.clone());
        }
    }

    async fn check_runs(&mut self) -> Result<()> {
        let (core, mut readers) = (self.core, Vec::new());
        let runs = std::mem::take(&mut self.runs);
        if runs.is_empty() {
            return Ok(());
        }
        let ids = runs.values().map(|run| run.id).collect();
        let checked_ids = std::mem::replace(&mut self.checked_ids, ids);
        for run in runs.values().filter(|run| !checked_ids.contains(&run.id)) {
            self.report.object_count += run.layout.get_object_count();
            self.report.byte_count += run.layout.byte_count;
            readers.push((run.id, core.create_reader(run)));
        }
        let mut results = stream::iter(readers)
            .map(|(id, reader)| async move { (id, verify_run(&core.store, reader).await) })
            .buffered(PARALLEL_VERIFICATIONS_MAX)
            .boxed();
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(()) => self.intact_runs.push(id),
                Err(error @ Error::Damaged { .. }) => {
                    let is_intact = |check: &RunCheck| matches!(check, RunCheck::IntactAt(_));
                    core.store.run_checks.remove_if(&id, is_intact);
                    self.failures.push((id, error));
                }
                Err(error) => self.report.record_problem(error)?,
            }
        }
        Ok(())
    }

    async fn finish_report(mut self) -> Result<VerifyReport> {
        let core = self.core;
        // A sibling of the previous release deletes an object from before a split once no stored
        // manifest names it, and that is no damage.
        if self.failures.iter().any(|(id, _)| id.shard != core.shard)
            && let Ok(live) = core.list_live_ids(&core.get_manifest()).await
        {
            self.failures
                .retain(|(id, _)| id.shard == core.shard || live.contains(id));
        }
        for (_, error) in self.failures {
            self.report.record_problem(error)?;
        }
        if !self.report.problems.is_empty() {
            core.check_ownership().await?;
        }
        Ok(self.report)
    }
}
