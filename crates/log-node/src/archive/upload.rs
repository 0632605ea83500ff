//! The upload of one range of a log.

use crate::{
    memory::MemoryShares,
    reads::{Visibility, estimate_read_bytes, read_frames},
    shared::Shared,
    waiters::Threshold,
};
use log_archive::Archive;
use log_protocol::LogPosition;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};
use types::{BranchKey, Lsn};

/// Covers a compressor or a connection, and so limits the number of small uploads.
const UPLOAD_BYTES_MIN: usize = 1 << 20;
/// Covers the object client's retries after errors. Memory then goes to the next upload in the queue.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A restore waits for the first of this many identical requests.
const REQUESTED_COPY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Background,
    /// A restore or a new branch waits for the upload.
    Requested,
}

/// Separate limits, so that a backlog never delays a requested upload.
pub struct UploadMemory {
    /// Each with its size in bytes.
    by_priority: [(Arc<Semaphore>, u32); 2],
}

impl UploadMemory {
    pub fn new(shares: &MemoryShares) -> Self {
        let limits = [
            shares.background_upload_bytes,
            shares.requested_upload_bytes,
        ];
        Self {
            by_priority: limits.map(|limit| (Arc::new(Semaphore::new(limit as usize)), limit)),
        }
    }

    /// An upload that exceeds the limit runs alone.
    async fn reserve_bytes(
        &self,
        priority: Priority,
        byte_count: u64,
    ) -> anyhow::Result<OwnedSemaphorePermit> {
        let (semaphore, limit) = self.by_priority[priority as usize].clone();
        let permit_count = byte_count.max(UPLOAD_BYTES_MIN as u64).min(limit.into());
        Ok(semaphore.acquire_many_owned(permit_count as u32).await?)
    }
}

/// A range that the object store has confirmed.
pub struct Uploaded {
    pub start_lsn: Lsn,
    pub end: LogPosition,
}

pub struct Upload {
    pub shared: Arc<Shared>,
    pub memory: Arc<UploadMemory>,
    pub key: BranchKey,
    /// Committed, with frame boundaries at both ends.
    pub range: Range<Lsn>,
    pub priority: Priority,
}

impl Upload {
    /// Retries until the range is uploaded. Returns `None` if other uploads have archived it first.
    pub async fn upload_frames(self) -> Option<Uploaded> {
        let threshold = Threshold {
            archived: self.range.end,
            ..Threshold::NEVER
        };
        let retry = async {
            loop {
                match self.attempt_upload().await {
                    Ok(uploaded) => return uploaded,
                    Err(error) => tracing::warn!(key = %self.key, "log upload failed: {error:#}"),
                }
                metrics::counter!("bunting_log_node_upload_errors_total").increment(1);
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            _ = self.shared.wait_for_progress(self.key, threshold) => None,
            uploaded = retry => uploaded,
        }
    }

    async fn attempt_upload(&self) -> anyhow::Result<Option<Uploaded>> {
        let (key, end_lsn) = (self.key, self.range.end);
        let byte_count = estimate_read_bytes(&self.shared, key, &self.range);
        let mut permit = self.memory.reserve_bytes(self.priority, byte_count).await?;
        let progress = self.shared.store.lock().get_progress(key);
        let start_lsn = progress.archived.max(self.range.start);
        // The commit position moves back only when the log is discarded.
        if start_lsn >= end_lsn || progress.commit < end_lsn {
            return Ok(None);
        }
        let frames =
            read_frames(&self.shared, key, start_lsn..end_lsn, Visibility::Committed).await?;
        let end = frames.last().map(LogPosition::from_frame_end);
        let Some(end) = end.filter(|end| end.lsn == end_lsn) else {
            anyhow::bail!("this node no longer has all frames from {start_lsn} to {end_lsn}");
        };
        let archive = Archive::new(
            self.shared.objects.with_extensible_timeout(ATTEMPT_TIMEOUT),
            key,
        );
        let encoded = archive.encode_frames(frames).await?;
        let retained_bytes = encoded.get_length().max(UPLOAD_BYTES_MIN);
        drop(permit.split(permit.num_permits().saturating_sub(retained_bytes)));
        let encoded = encoded.attach_guard(permit);
        let running_uploads = metrics::gauge!("bunting_log_node_running_uploads");
        running_uploads.increment(1);
        let _running = scopeguard::guard(running_uploads, |gauge| gauge.decrement(1));
        let object = match self.priority {
            Priority::Background => archive.upload_encoded(encoded).await?,
            Priority::Requested => {
                archive
                    .upload_redundantly(encoded, REQUESTED_COPY_COUNT)
                    .await?
            }
        };
        metrics::counter!("bunting_log_node_uploaded_bytes_total")
            .increment(object.get_wal_length());
        Ok(Some(Uploaded {
            start_lsn: object.start_lsn,
            end,
        }))
    }
}
