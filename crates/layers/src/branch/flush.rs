//! One task encodes frozen memtables as staged runs, and another uploads and publishes them.
//! Staged runs are readable and go to disk when uploads fall behind, so ingest continues in an
//! object-store outage.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::{Branch, BranchCore, FrozenMemtable, RETRY_DELAY, StagedRun, State};
use crate::chain::LsnRange;
use crate::compaction::{Input, Retention, Rewrite, RunKind};
use crate::memtable::Memtable;
use crate::run::{Run, StagedObjects};
use crate::tombstones::Tombstone;
use crate::{Error, Result};

/// Further runs wait, unless the upload is stalled, in which case they are spilled.
pub(super) const STAGED_RUNS_MAX: usize = 8;
const UPLOAD_STALL_DURATION: Duration = Duration::from_secs(3);
/// One request transfers about 100 MB/s.
const PARALLEL_UPLOADS_MAX: usize = 16;

impl Branch {
    /// Returns once published runs hold all that was appended. Waits through an outage. Does
    /// nothing on a standby.
    pub async fn flush_memtables(&self) -> Result<()> {
        if self.core.is_standby {
            return Ok(());
        }
        self.core.flush_memtables().await?;
        self.core.fence_earlier_assignments().await
    }
}

impl State {
    fn is_upload_stalled(&self) -> bool {
        self.upload_start
            .is_some_and(|start| start.elapsed() >= UPLOAD_STALL_DURATION)
    }
}

impl BranchCore {
    pub(super) async fn flush_memtables(self: &Arc<Self>) -> Result<()> {
        self.load_manifest_once().await?;
        let lsn = self.state.lock().ingested.lsn;
        self.freeze_memtable();
        self.wait_until(|state| state.manifest.durable.lsn >= lsn)
            .await
    }

    pub(super) fn start_encoding(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_encoding, true) {
            self.spawn_task(self.clone().encode_memtables());
        }
    }

    async fn encode_memtables(self: Arc<Self>) {
        let peek_frozen = |state: &mut State| {
            state.is_encoding = !state.frozen.is_empty();
            state.frozen.front().cloned()
        };
        while let Some(frozen) = self.update_state(peek_frozen) {
            if self.wait_for_staging_capacity().await.is_err() {
                return;
            }
            // On a standby, the owner may have published these versions, and expired a copy's source.
            let is_published = frozen.end.lsn <= self.get_manifest().durable.lsn;
            let run = match frozen.memtable.as_ref().filter(|_| !is_published) {
                Some(memtable) => self.encode_memtable(memtable, &frozen).await.map(Some),
                None => Ok(None),
            };
            self.update_state(|state| state.flush_error = run.as_ref().err().cloned());
            match run {
                Ok(run) => self.update_state(|state| {
                    state.frozen.pop_front();
                    let end = frozen.end.clone();
                    state.staged.push_back(StagedRun {
                        run,
                        end,
                        merge_count: 0,
                        is_merging: false,
                    });
                    self.start_spill_merges(state);
                    if state.upload_start.is_none() {
                        state.upload_start = Some(Instant::now());
                        self.spawn_task(self.clone().upload_staged_runs());
                    }
                }),
                Err(error) => {
                    tracing::warn!(branch = %self.key, %error, "cannot stage a layer");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
            // Freeing a large memtable takes tens of milliseconds.
            self.store.cache.pool.spawn_task(move || drop(frozen));
        }
    }

    /// Fails if the branch is closed. Polls as well, because neither a stalled upload nor the spill
    /// files of other branches signal a change.
    async fn wait_for_staging_capacity(&self) -> Result<()> {
        loop {
            let wait = self.wait_until(|state| self.can_stage(state));
            if let Ok(result) = tokio::time::timeout(RETRY_DELAY, wait).await {
                return result;
            }
        }
    }

    /// The backpressure that bounds the depth of a view and the size of the spill files. Depth is
    /// enforced only while a short job is about to reduce it, because ingest matters more.
    fn can_stage(&self, state: &State) -> bool {
        if state.is_upload_stalled() {
            return self.store.spill.get_byte_count() < self.store.spill.get_limit_bytes();
        }
        let depth = state.manifest.current.history.len() + state.staged.len();
        let is_compacting = state.job_errors.is_empty()
            && (state.claims.has_short_job() || !state.staged.is_empty());
        state.staged.len() < STAGED_RUNS_MAX
            && (depth < self.get_geometry().history_runs_max || !is_compacting)
    }

    async fn encode_memtable(
        self: &Arc<Self>,
        memtable: &Arc<Memtable>,
        frozen: &FrozenMemtable,
    ) -> Result<(Arc<Run>, Arc<StagedObjects>)> {
        let tombstones = memtable.get_tombstones().as_slice().to_vec();
        let memtable = memtable.clone();
        let input = self.store.cache.pool.spawn_task(move || Input::Memtable {
            key_groups: memtable.partition_keys(),
            memtable,
        });
        self.stage_run(input.await?, frozen.get_lsns(), tombstones)
            .await
    }

    /// Writes a run that stays on this node until it is uploaded.
    pub(super) async fn stage_run(
        self: &Arc<Self>,
        input: Input,
        lsns: LsnRange,
        tombstones: Vec<Tombstone>,
    ) -> Result<(Arc<Run>, Arc<StagedObjects>)> {
        let base_view = tokio::time::timeout(RETRY_DELAY, self.build_internal_view(lsns.floor));
        let base_view = base_view
            .await
            .map_err(|error| Error::Unavailable(error.to_string()));
        let rewrite = Rewrite {
            kind: RunKind::Flush,
            input,
            lsns,
            retention: Retention::All,
            tombstones,
            base_view: base_view.flatten(),
        };
        let mut output = rewrite
            .into_job(self)
            .start_output(self.generate_run_id(), None);
        let mut staged = StagedObjects::default();
        while let Some(object) = output.next_object().await? {
            let store = self.store.clone();
            let used_bytes = store.staged_memory_usage.get_byte_count() + object.len() as u64;
            if used_bytes <= store.get_staged_memory_budget()
                && !self.state.lock().is_upload_stalled()
            {
                staged.push_in_memory(object, store.staged_memory_usage.create_reservation());
            } else {
                let spill = move || store.spill.write_object(&object);
                staged.push_spilled(self.store.cache.pool.spawn_task(spill).await??);
            }
        }
        Ok((Arc::new(output.into_run()), Arc::new(staged)))
    }

    /// Publishes the staged runs in order, several with each manifest write.
    async fn upload_staged_runs(self: Arc<Self>) {
        let peek_staged = |state: &mut State| {
            let runs: Vec<_> = state.staged.iter().take(STAGED_RUNS_MAX).cloned().collect();
            state.upload_start = (!runs.is_empty()).then(Instant::now);
            Some(runs).filter(|runs| !runs.is_empty())
        };
        while let Some(staged_runs) = self.update_state(peek_staged) {
            if let Err(error) = self.publish_staged_runs(&staged_runs).await {
                // The log still holds these versions, so the next handle ingests them again.
                if !self.is_standby {
                    tracing::warn!(branch = %self.key, %error, "closing the branch after a failed flush");
                }
                return self.cancellation.cancel();
            }
        }
    }

    async fn publish_staged_runs(self: &Arc<Self>, staged_runs: &[StagedRun]) -> Result<()> {
        if self.is_standby {
            return self.discard_when_published(staged_runs[0].end.lsn).await;
        }
        let mut uploads = Vec::new();
        for (run, objects) in staged_runs.iter().filter_map(|staged| staged.run.as_ref()) {
            for index in 0..run.layout.get_object_count() {
                uploads.push(self.upload_staged_object(run.clone(), objects.clone(), index));
            }
        }
        let uploads = stream::iter(uploads)
            .buffer_unordered(PARALLEL_UPLOADS_MAX)
            .boxed();
        uploads.try_collect::<()>().await?;
        self.publish_edit(|manifest| {
            for staged in staged_runs {
                manifest.add_flushed(staged.run.as_ref().map(|(run, _)| run), &staged.end);
            }
            true
        })
        .await?;
        Ok(())
    }

    /// Retries until the object store has the object. Fails only if the local copy is damaged.
    async fn upload_staged_object(
        &self,
        run: Arc<Run>,
        objects: Arc<StagedObjects>,
        index: u64,
    ) -> Result<()> {
        let (cache, key) = (&self.store.cache, run.id.get_object_key(self.key, index));
        let offset = index * u64::from(run.layout.object_bytes);
        let mut is_cached = false;
        loop {
            // Acquired for each attempt, so that one branch's failures do not stop the others.
            let permits = &self.store.spilled_upload_permits;
            let permit = match objects.get_spilled_length(index) {
                Some(length) => permits.acquire_many(length).await.ok(),
                None => None,
            };
            let objects = objects.clone();
            let bytes = cache
                .pool
                .spawn_task(move || objects.read_object(index))
                .await??;
            let caching = (!std::mem::replace(&mut is_cached, true)).then(|| {
                let (cache, run, bytes) = (cache.clone(), run.clone(), bytes.clone());
                let branch = self.key;
                cache
                    .pool
                    .spawn_task(move || cache.insert_output(branch, &run, offset, &bytes))
            });
            let result = cache.objects.upload_immutable(&key, bytes).await;
            if let Some(caching) = caching {
                caching.await?;
            }
            drop(permit);
            match result {
                Ok(_) => return Ok(()),
                Err(error) => tracing::warn!(%error, "cannot upload a layer"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
