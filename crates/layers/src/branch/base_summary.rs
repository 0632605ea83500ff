//! Summaries that no planner has chosen, for benchmarks of sizes and histories that take days to write.

use std::sync::Arc;

use futures::TryStreamExt;
use tokio::task::JoinSet;
use types::{Key, Lsn};

use super::{Branch, BranchCore};
use crate::chain::{LsnRange, Version};
use crate::compaction::{map_batches, plan::build_summary_job};
use crate::run::{BatchEncoder, Run, RunWriter};
use crate::{Error, Result, VersionKind};

const PARALLEL_UPLOADS_MAX: usize = 4;

impl Branch {
    /// Starts an epoch with a summary below all other runs, unless an earlier call has. Its images are
    /// those of `generate_batch(0..batch_count)`, and must ascend by key.
    ///
    /// This changes the values at the durable LSN, so no other handle of the shard may be open. A damaged
    /// summary of this kind cannot be rebuilt.
    pub async fn add_base_summary(
        &self,
        batch_count: usize,
        generate_batch: impl Fn(usize) -> Vec<(Key, Vec<u8>)> + Send + Sync + 'static,
    ) -> Result<()> {
        self.wait_for_compaction().await?;
        let core = self.core.clone();
        let add_summary = async move {
            core.clone().take_over().await?;
            let is_base = |run: &Arc<Run>| run.lsns.floor < core.start_lsn;
            if core.get_manifest().current.summaries.iter().any(is_base) {
                return Ok(());
            }
            // A view at the branch's start has none of its runs, so a merge of the first epoch's
            // history would not find its bases in the base summary.
            core.summarize_history(usize::MAX).await?;
            let run = core.write_base_run(batch_count, Arc::new(generate_batch));
            let run = Arc::new(run.await?);
            let publish = core.publish_edit(|manifest| {
                manifest.current.summaries.insert(0, run.clone());
                true
            });
            publish.await.map(drop)
        };
        self.core.run_detached(add_summary).await
    }

    /// Starts an epoch at the durable LSN, with a summary that absorbs all but the oldest
    /// `kept_summary_count`. The geometry must be one for which the planner starts no job.
    pub async fn seal_epoch(&self, kept_summary_count: usize) -> Result<()> {
        self.wait_for_compaction().await?;
        let core = self.core.clone();
        let seal = async move { core.summarize_history(kept_summary_count).await };
        self.core.run_detached(seal).await
    }
}

type BatchGenerator = dyn Fn(usize) -> Vec<(Key, Vec<u8>)> + Send + Sync;

impl BranchCore {
    async fn summarize_history(self: &Arc<Self>, kept_summary_count: usize) -> Result<()> {
        let manifest = self.get_manifest();
        let (epoch, lsn) = (&manifest.current, manifest.durable.lsn);
        if lsn == self.start_lsn {
            return Err(Error::Invalid(
                "a summary needs a branch that has flushed".into(),
            ));
        }
        if epoch.start_lsn == lsn {
            return Ok(());
        }
        let kept_count = kept_summary_count.min(epoch.summaries.len());
        let job = build_summary_job(epoch, kept_count, &epoch.history, lsn);
        self.clone().run_job(job, manifest).await
    }

    async fn write_base_run(
        &self,
        batch_count: usize,
        generate_batch: Arc<BatchGenerator>,
    ) -> Result<Run> {
        let (id, geometry, lsn) = (self.generate_run_id(), *self.get_geometry(), self.start_lsn);
        let encode_batch = move |index| {
            let generate_batch = generate_batch.clone();
            async move {
                let (mut encoder, kind) = (BatchEncoder::new(geometry), VersionKind::Image);
                for (key, value) in &generate_batch(index) {
                    encoder.push_version(*key, Version { lsn, kind, value });
                }
                Ok(encoder.finish_batch())
            }
        };
        let workers = self.store.compaction_workers.clone();
        let mut batches = Box::pin(map_batches(
            0..batch_count,
            workers,
            self.key.tenant,
            encode_batch,
        ));
        let (mut writer, mut uploads, mut object_count) =
            (RunWriter::new(geometry), JoinSet::new(), 0);
        loop {
            let mut description = None;
            match batches.try_next().await? {
                Some(batch) => writer.append_batch(batch),
                None => description = Some(writer.finish_run(&[])),
            }
            while let Some(bytes) = writer.take_object() {
                let objects = self.store.cache.objects.clone();
                let key = id.get_object_key(self.key, object_count);
                object_count += 1;
                uploads.spawn(async move { objects.upload_immutable(&key, bytes).await });
            }
            while (description.is_some() || uploads.len() >= PARALLEL_UPLOADS_MAX)
                && let Some(result) = uploads.join_next().await
            {
                result??;
            }
            if let Some((layout, sample)) = description {
                return Ok(Run {
                    id,
                    lsns: LsnRange::new(Lsn(lsn.0 - 1), lsn),
                    layout,
                    rebuild_checkpoint: None,
                    needs_rewrite: false,
                    sample,
                });
            }
        }
    }
}
