//! Runs compaction jobs. Each writes one run, reads it back, and publishes it with one manifest
//! write, so a crash at any point leaves only orphans and checkpoints.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use types::Lsn;

use super::{Branch, BranchCore, State};
use crate::chain::LsnRange;
use crate::compaction::plan::{self, Job};
use crate::compaction::{Input, JobKey, Retention, Rewrite, RunKind};
use crate::key_ranges::KeySet;
use crate::manifest::{Manifest, sum_bytes};
use crate::run::Run;
use crate::tombstones::Tombstone;
use crate::view::{Source, View};
use crate::{Error, Result};

/// A failed job keeps its claims for this long, so other runs are compacted meanwhile.
const JOB_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Branch {
    /// Waits until no compaction job is running, and returns the error of one that failed.
    pub async fn wait_for_compaction(&self) -> Result<()> {
        let core = &self.core;
        core.load_manifest_once().await?;
        core.update_state(|state| core.start_jobs(state));
        core.wait_until(|state| state.running_job_count == 0)
            .await?;
        core.state
            .lock()
            .job_errors
            .front()
            .cloned()
            .map_or(Ok(()), Err)
    }

    /// Returns the [`Error::Damaged`] of a failed compaction job or flush, once there is one.
    pub async fn wait_for_damage(&self) -> Error {
        let mut damage = None;
        let is_damage = |error: &&Error| matches!(error, Error::Damaged { .. });
        let wait = self.core.wait_until(|state| {
            damage = state
                .job_errors
                .iter()
                .chain(&state.flush_error)
                .find(is_damage)
                .cloned();
            damage.is_some()
        });
        // A closed branch runs no more jobs.
        let _ = wait.await;
        match damage {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }
}

impl BranchCore {
    pub(super) fn start_jobs(self: &Arc<Self>, state: &mut State) {
        let geometry = self.get_geometry();
        let is_cache_short = self.store.is_cache_short(&state.manifest.current);
        while !self.is_standby && !self.cancellation.is_cancelled() {
            let (manifest, claims) = (&state.manifest, &state.claims);
            let summary = plan::plan_summary(manifest, claims, is_cache_short, geometry)
                .filter(|_| !self.is_temporary);
            let job = plan::plan_resumption(manifest, claims).or(summary);
            let Some(job) =
                job.or_else(|| plan::plan_merge(manifest, claims, is_cache_short, geometry))
            else {
                return;
            };
            state.claims.add_job(&job, geometry);
            let work = self.clone().run_job(job.clone(), state.manifest.clone());
            // A resumed expiry excludes a rebuild, as the garbage collection that planned it did.
            let horizon_lock = job.is_splitting_run().then(|| self.horizon_lock.clone());
            let work = Box::pin(async move {
                let _horizon_guard =
                    OptionFuture::from(horizon_lock.map(|lock| lock.read_owned())).await;
                work.await
            });
            self.spawn_job(state, work, move |state, _| state.claims.remove_job(&job));
        }
    }

    /// Runs `work` in the background, and tells `release` whether it succeeded once it may be
    /// planned again.
    fn spawn_job(
        self: &Arc<Self>,
        state: &mut State,
        work: BoxFuture<'static, Result<()>>,
        release: impl FnOnce(&mut State, bool) + Send + 'static,
    ) {
        state.running_job_count += 1;
        let branch = self.clone();
        let running_jobs = metrics::gauge!("bunting_page_compaction_jobs");
        running_jobs.increment(1);
        let running = scopeguard::guard(running_jobs, |gauge| gauge.decrement(1));
        self.spawn_task(async move {
            let result = work.await;
            drop(running);
            if let Err(error) = &result {
                tracing::warn!(branch = %branch.key, %error, "compaction failed");
                metrics::counter!("bunting_page_compaction_failures_total").increment(1);
                branch.update_state(|state| {
                    state.running_job_count -= 1;
                    state.job_errors.push_back(error.clone());
                });
                tokio::time::sleep(JOB_RETRY_DELAY).await;
            }
            branch.update_state(|state| {
                match result {
                    Ok(()) => state.running_job_count -= 1,
                    Err(_) => _ = state.job_errors.pop_front(),
                }
                release(state, result.is_ok());
                branch.start_jobs(state);
            });
        });
    }

    /// `manifest` is the one from which `job` was planned.
    pub(super) fn run_job(
        self: Arc<Self>,
        job: Job,
        manifest: Arc<Manifest>,
    ) -> BoxFuture<'static, Result<()>> {
        Box::pin(async move {
            let key = job.build_key();
            match &job {
                Job::Merge(inputs) => self.merge_history(inputs, manifest, key).await,
                &Job::Summarize {
                    ref inputs,
                    epoch_start_lsn,
                    floor,
                    lsn,
                } => {
                    let lsns = LsnRange::new(floor, lsn);
                    self.summarize_epoch(inputs, epoch_start_lsn, lsns, manifest, key)
                        .await?;
                    self.pack_sealed_epochs().await
                }
            }
        })
    }

    async fn merge_history(
        self: &Arc<Self>,
        inputs: &[Arc<Run>],
        manifest: Arc<Manifest>,
        key: JobKey,
    ) -> Result<()> {
        let lsns = LsnRange::new(inputs[0].lsns.floor, inputs[inputs.len() - 1].lsns.ceiling);
        let kind = match inputs.len() {
            1 => RunKind::Rewrite,
            _ => RunKind::Merge,
        };
        let mut output = self
            .write_merged_run(kind, inputs, lsns, Retention::All, Some(key))
            .await?;
        drop(manifest);
        output.rebuild_checkpoint = inputs[0].rebuild_checkpoint.clone();
        let output = Arc::new(output);
        let edit = |manifest: &mut Manifest| manifest.replace_history(inputs, output.clone());
        if self.publish_output(&output, edit).await? {
            self.retire_runs(inputs.to_vec()).await?;
        }
        Ok(())
    }

    /// Publishes `edit`, which adds `output`, or deletes `output` if `edit` no longer applies.
    async fn publish_output(
        self: &Arc<Self>,
        output: &Run,
        mut edit: impl FnMut(&mut Manifest) -> bool,
    ) -> Result<bool> {
        // Without its checkpoint, the output of an earlier owner is an orphan, and may be deleted.
        let is_own = self.generation.get() == Some(&output.id.generation);
        let edit = |manifest: &mut Manifest| {
            (is_own || manifest.has_checkpoint(output.id)) && edit(manifest)
        };
        let is_published = self.publish_edit(edit).await?;
        if !is_published {
            self.discard_output(output.id, output.layout.get_object_count())
                .await?;
        }
        Ok(is_published)
    }

    async fn summarize_epoch(
        self: &Arc<Self>,
        inputs: &[Arc<Run>],
        epoch_start_lsn: Lsn,
        lsns: LsnRange,
        manifest: Arc<Manifest>,
        key: JobKey,
    ) -> Result<()> {
        let view = self
            .build_epoch_view(&manifest, &manifest.current, lsns.ceiling)
            .await?;
        drop(manifest);
        let summary = Arc::new(self.write_summary(view, lsns, Some(key)).await?);
        let history = inputs
            .iter()
            .filter(|run| run.lsns.floor >= epoch_start_lsn);
        let history_bytes = sum_bytes(history);
        self.publish_output(&summary, |manifest| {
            let epoch = &manifest.current;
            let spans_ceiling = |run: &&Arc<Run>| run.lsns.floor < lsns.ceiling;
            let history = epoch.history.iter().filter(spans_ceiling);
            let is_current =
                epoch.start_lsn == epoch_start_lsn && sum_bytes(history) == history_bytes;
            if is_current {
                // A summary at the horizon replaces expired runs, so it adds no stored bytes.
                if lsns.ceiling > manifest.horizon {
                    let (debt_bytes, summary_bytes) =
                        (manifest.summary_debt_bytes, summary.layout.byte_count);
                    manifest.summary_debt_bytes =
                        plan::compute_summary_debt(debt_bytes, summary_bytes, history_bytes);
                }
                manifest.seal_epoch(summary.clone());
            }
            is_current
        })
        .await?;
        Ok(())
    }

    /// Starts writing the inherited summary, if the lineage needs one.
    pub(super) fn start_inheritance(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if !self.is_temporary
            && !self.is_standby
            && !std::mem::replace(&mut state.is_inheriting, true)
        {
            let branch = self.clone();
            let work = Box::pin(async move { branch.inherit_ancestors().await });
            self.spawn_job(&mut state, work, |state, has_succeeded| {
                state.is_inheriting &= has_succeeded;
            });
        }
    }

    async fn inherit_ancestors(self: &Arc<Self>) -> Result<()> {
        self.load_manifest_once().await?;
        if self.get_manifest().inherited.is_some() {
            return Ok(());
        }
        let view = self.build_internal_view(self.start_lsn).await?;
        let mut ancestor_bytes = vec![0; view.branch_floors.len()];
        for source in &view.sources {
            let index = view
                .branch_floors
                .partition_point(|&floor| floor > source.lsns.floor);
            ancestor_bytes[index] += source.get_reader().map_or(0, |it| it.run.layout.byte_count);
        }
        let Some(count) = plan::plan_inheritance(&ancestor_bytes, self.get_geometry()) else {
            return Ok(());
        };
        let lsns = LsnRange::new(view.branch_floors[count - 1], self.start_lsn);
        drop(view);
        let mut child = self;
        while let Some(parent) = child
            .parent
            .as_ref()
            .filter(|_| child.start_lsn > lsns.floor)
        {
            if parent.get_durable_lsn() < child.start_lsn {
                parent.flush_memtables().await?;
            }
            child = &parent.core;
        }
        let view = self.build_internal_view(self.start_lsn).await?;
        let is_usable = |source: &Source| {
            source.lsns.ceiling <= lsns.floor
                || source.lsns.floor >= lsns.floor && source.get_reader().is_some()
        };
        if !view.sources.iter().all(is_usable) {
            return Err(Error::Unavailable(
                "an ancestor changed during planning".into(),
            ));
        }
        let summary = Arc::new(
            self.write_summary(view, lsns, Some(JobKey::Inheritance))
                .await?,
        );
        self.publish_output(&summary, |manifest| {
            let is_missing = manifest.inherited.is_none();
            manifest.inherited.get_or_insert_with(|| summary.clone());
            is_missing
        })
        .await?;
        Ok(())
    }

    /// Writes the part of `inputs`, oldest first, that lies in `lsns`.
    pub(super) async fn write_merged_run(
        self: &Arc<Self>,
        kind: RunKind,
        inputs: &[Arc<Run>],
        lsns: LsnRange,
        retention: Retention,
        key: Option<JobKey>,
    ) -> Result<Run> {
        let mut input_view = self.create_view();
        self.add_runs(&mut input_view, inputs.iter().rev(), lsns.ceiling);
        let readers = inputs.iter().map(|run| self.create_reader(run)).collect();
        let rewrite = Rewrite {
            kind,
            input: Input::from_history(readers, self.get_geometry().batch_bytes).await?,
            lsns,
            retention,
            tombstones: input_view.load_tombstones().await?,
            base_view: self.build_internal_view(lsns.floor).await,
        };
        self.write_run(rewrite, key).await
    }

    /// Writes the final state of the keys that change within `lsns`, the ceiling of `view`.
    pub(super) async fn write_summary(
        self: &Arc<Self>,
        view: View,
        lsns: LsnRange,
        key: Option<JobKey>,
    ) -> Result<Run> {
        let (newer, older) = view.split_at(lsns.floor);
        let deleted: KeySet = newer
            .load_tombstones()
            .await?
            .iter()
            .map(|it| it.keys)
            .collect();
        let mut tombstones = Vec::new();
        for &keys in deleted.get_ranges() {
            if older.may_contain_any(keys).await? {
                // At the lowest LSN it hides all older runs and nothing in the summary.
                tombstones.push(Tombstone {
                    keys,
                    lsn: lsns.floor + 1,
                });
            }
            tokio::task::coop::consume_budget().await;
        }
        let rewrite = Rewrite {
            kind: RunKind::Summary,
            input: Input::from_final_state(newer, self.get_geometry().batch_bytes).await?,
            lsns,
            retention: Retention::At([lsns.ceiling].into()),
            tombstones,
            base_view: Ok(older),
        };
        self.write_run(rewrite, key).await
    }
}
