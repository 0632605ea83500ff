//! Uploads and verifies a compaction job's output, with checkpoints from which any later owner resumes.
//!
//! A resumed job writes the objects after its checkpoint again, under the same keys. Encoding is
//! deterministic and an object is never overwritten, so each either matches or fails the attempt.
//!
//! Invariant: an output is deleted only after a published manifest has dropped its checkpoint.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::Instant;
use types::envelope::Format;

use super::BranchCore;
use crate::compaction::{
    JobCheckpoint, JobKey, Rewrite, RewriteJob, WriteProgress, check_digest, compute_batch_digests,
};
use crate::run::{Run, RunId};
use crate::{Error, Result};

const PARALLEL_UPLOADS_MAX: usize = 2;
/// A job that was interrupted for longer verifies its output from the start.
const VERIFICATION_PAUSE_MAX: Duration = Duration::from_secs(600);

/// Progress in any other version is discarded, so a change of [`Progress`] needs no migration.
const PROGRESS_FORMAT: Format = Format {
    name: "compaction progress",
    magic: *b"BLCP",
    version: 1,
};

#[derive(Serialize, Deserialize)]
enum Progress {
    Writing(Box<WriteProgress>),
    Verifying(VerificationProgress),
}

#[derive(Clone, Serialize, Deserialize)]
struct VerificationProgress {
    run: Arc<Run>,
    batch_count: usize,
    digest: u64,
}

enum Interruption {
    /// The progress is saved, and another job may be waiting for the permits.
    Yielded,
    /// The stored objects differ from what the job encodes.
    InvalidOutput(String),
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Interruption {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// The part of a job during which it holds its permits.
struct Attempt<'a> {
    branch: &'a Arc<BranchCore>,
    job: &'a Arc<RewriteJob>,
    key: Option<&'a JobKey>,
    output: RunId,
    /// The objects whose upload has started.
    object_count: u64,
    may_have_checkpoint: bool,
    checkpoint_time: Instant,
}

impl BranchCore {
    /// A job without a `key` saves no checkpoints.
    pub(super) async fn write_run(
        self: &Arc<Self>,
        rewrite: Rewrite,
        key: Option<JobKey>,
    ) -> Result<Run> {
        let is_long = rewrite.input.count_chain_bytes() > self.get_geometry().short_job_bytes_max;
        let job = rewrite.into_job(self);
        loop {
            let mut permits = Vec::new();
            if is_long {
                permits.push(self.store.long_job_permits.acquire().await);
            }
            permits.push(self.store.job_permits.acquire().await);
            let mut attempt = Attempt {
                branch: self,
                job: &job,
                key: key.as_ref().filter(|_| !self.is_temporary),
                output: self.generate_run_id(),
                object_count: 0,
                may_have_checkpoint: false,
                checkpoint_time: Instant::now(),
            };
            let error = match attempt.complete_run().await {
                Ok(run) => return Ok(run),
                Err(Interruption::Yielded) => continue,
                Err(Interruption::Failed(error)) if attempt.may_have_checkpoint => {
                    return Err(error);
                }
                Err(Interruption::Failed(error)) => error,
                Err(Interruption::InvalidOutput(reason)) => {
                    Error::Unavailable(format!("cannot verify compaction output: {reason}"))
                }
            };
            self.discard_output(attempt.output, attempt.object_count)
                .await?;
            return Err(error);
        }
    }

    /// `output` must not be published.
    pub(super) async fn discard_output(
        self: &Arc<Self>,
        output: RunId,
        object_count: u64,
    ) -> Result<()> {
        self.publish_edit(|manifest| {
            let has_checkpoint = manifest.has_checkpoint(output);
            manifest.job_checkpoints.retain(|it| it.output != output);
            has_checkpoint
        })
        .await?;
        let keys = (0..object_count).map(|index| output.get_object_key(self.key, index));
        self.schedule_deletion(keys.collect());
        Ok(())
    }
}

impl Attempt<'_> {
    async fn complete_run(&mut self) -> Result<Run, Interruption> {
        let verification = match self.load_progress().await? {
            Some(Progress::Verifying(progress)) => progress,
            Some(Progress::Writing(progress)) => self.upload_objects(Some(*progress)).await?,
            None => self.upload_objects(None).await?,
        };
        self.object_count = verification.run.layout.get_object_count();
        match self.verify_objects(verification).await {
            Err(Interruption::Failed(error @ Error::Damaged { .. })) => {
                Err(Interruption::InvalidOutput(error.to_string()))
            }
            result => result,
        }
    }

    /// Adopts the output of the job's checkpoint, unless its progress is unusable.
    async fn load_progress(&mut self) -> Result<Option<Progress>> {
        let branch = self.branch;
        let find_checkpoint = || {
            let manifest = branch.get_manifest();
            let mut checkpoints = manifest.job_checkpoints.iter();
            checkpoints.find(|it| Some(&it.key) == self.key).cloned()
        };
        if find_checkpoint().is_some() {
            // The previous owner must no longer be able to publish or discard the same output.
            branch.clone().take_over().await?;
        }
        let Some(checkpoint) = find_checkpoint() else {
            return Ok(None);
        };
        let key = checkpoint.progress.get_object_key(branch.key, 0);
        let object = branch.store.cache.objects.get_object(&key).await?;
        let stored =
            object.and_then(|it| PROGRESS_FORMAT.decode::<(u32, Progress)>(&it.bytes).ok());
        let Some((_, mut progress)) = stored.filter(|it| it.0 == self.job.compute_fingerprint())
        else {
            tracing::warn!(
                key,
                "restarting a compaction job whose progress is unusable"
            );
            return Ok(None);
        };
        let cache = &branch.store.cache;
        if branch.generation.get() != Some(&checkpoint.progress.generation)
            && let Some(object) = cache.objects.head_object(&key).await?
            && object
                .modified_at
                .elapsed()
                .is_ok_and(|age| age > VERIFICATION_PAUSE_MAX)
        {
            // The inputs are deleted on the evidence of this verification, so it must be recent.
            if let Progress::Verifying(verification) = &mut progress {
                (verification.batch_count, verification.digest) = (0, 0);
            }
            if let Some(file) = cache.disk.get_file(checkpoint.output.nonce) {
                let (pool, cache) = (cache.pool, cache.clone());
                pool.spawn_task(move || cache.disk.remove_file(&file))
                    .await?;
            }
        }
        metrics::counter!("bunting_page_compaction_resumptions_total").increment(1);
        (self.output, self.may_have_checkpoint) = (checkpoint.output, true);
        Ok(Some(progress))
    }

    async fn upload_objects(
        &mut self,
        progress: Option<WriteProgress>,
    ) -> Result<VerificationProgress, Interruption> {
        let mut output = self.job.start_output(self.output, progress);
        self.object_count = output.progress.object_count;
        let mut uploads = JoinSet::new();
        while !output.is_finished() {
            output.append_next_batch().await?;
            while let Some(bytes) = output.take_object() {
                wait_for_uploads(&mut uploads, PARALLEL_UPLOADS_MAX - 1).await?;
                let objects = self.branch.store.cache.objects.clone();
                let key = self
                    .output
                    .get_object_key(self.branch.key, self.object_count);
                self.object_count += 1;
                uploads.spawn(async move { objects.upload_immutable(&key, bytes).await });
            }
            if !output.is_finished()
                && let Some(key) = self.get_key_if_checkpoint_is_due()
            {
                wait_for_uploads(&mut uploads, 0).await?;
                let progress = Progress::Writing(Box::new(output.progress.clone()));
                self.save_checkpoint(key, progress).await?;
            }
        }
        wait_for_uploads(&mut uploads, 0).await?;
        Ok(VerificationProgress {
            run: Arc::new(output.into_run()),
            batch_count: 0,
            digest: 0,
        })
    }

    /// No cache holds the new run yet, so this reads the object store, and fills the disk cache.
    async fn verify_objects(
        &mut self,
        mut progress: VerificationProgress,
    ) -> Result<Run, Interruption> {
        let reader = self.branch.create_reader(&progress.run);
        // No current page is read from a thinned epoch, and a protected run displaces the value tables.
        if !matches!(self.key, Some(JobKey::Thinning { .. })) {
            reader.cache.protect_output(reader.branch, &reader.run);
        }
        let mut digests = compute_batch_digests(self.branch, &reader, progress.batch_count).await?;
        while let Some(digest) = digests.try_next().await? {
            progress.batch_count += 1;
            progress.digest = progress.digest.wrapping_add(digest);
            if let Some(key) = self.get_key_if_checkpoint_is_due() {
                self.save_checkpoint(key, Progress::Verifying(progress.clone()))
                    .await?;
            }
        }
        check_digest(&reader, progress.digest)?;
        Ok(Arc::unwrap_or_clone(progress.run))
    }

    fn get_key_if_checkpoint_is_due(&self) -> Option<JobKey> {
        let interval = self.branch.store.options.compaction_checkpoint_interval;
        self.key
            .filter(|_| self.checkpoint_time.elapsed() >= interval)
            .cloned()
    }

    async fn save_checkpoint(
        &mut self,
        key: JobKey,
        progress: Progress,
    ) -> Result<(), Interruption> {
        let (branch, store, job) = (self.branch, &self.branch.store, self.job.clone());
        let checkpoint = JobCheckpoint {
            key,
            output: self.output,
            progress: branch.generate_run_id(),
        };
        let encode = move || PROGRESS_FORMAT.encode(&(job.compute_fingerprint(), progress));
        let bytes = store.cache.pool.spawn_task(encode).await?.into();
        let object_key = checkpoint.progress.get_object_key(branch.key, 0);
        store
            .cache
            .objects
            .upload_immutable(&object_key, bytes)
            .await?;
        self.may_have_checkpoint = true;
        branch
            .publish_edit(|manifest| {
                manifest
                    .job_checkpoints
                    .retain(|it| it.key != checkpoint.key);
                manifest.job_checkpoints.push(checkpoint.clone());
                true
            })
            .await?;
        if !branch.get_manifest().has_checkpoint(self.output) {
            branch.schedule_deletion(vec![object_key]);
            self.may_have_checkpoint = false;
            return Err(Error::Unavailable("an input of the job was replaced".into()).into());
        }
        metrics::counter!("bunting_page_compaction_checkpoints_total").increment(1);
        self.checkpoint_time = Instant::now();
        if store.job_permits.available_permits() == 0
            || store.long_job_permits.available_permits() == 0
        {
            return Err(Interruption::Yielded);
        }
        Ok(())
    }
}

async fn wait_for_uploads(
    uploads: &mut JoinSet<object_client::Result<()>>,
    remaining_count_max: usize,
) -> Result<(), Interruption> {
    while uploads.len() > remaining_count_max
        && let Some(result) = uploads.join_next().await
    {
        match result? {
            Err(error @ object_client::Error::AlreadyExists { .. }) => {
                return Err(Interruption::InvalidOutput(error.to_string()));
            }
            result => result?,
        }
    }
    Ok(())
}
