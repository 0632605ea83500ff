//! The upload of one range of a log.

use crate::{
    reads::{Visibility, read_frames},
    shared::Shared,
    waiters::Threshold,
};
use log_archive::Archive;
use log_protocol::LogPosition;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::sleep};
use types::{BranchKey, Lsn};

/// The WAL that all uploads of one priority hold at once.
const MEMORY_WAL_BYTES_MAX: u64 = 192 << 20;
/// The part of that which background uploads hold uncompressed, at over twice the memory. A
/// backlog would otherwise read all its objects at once.
const UNCOMPRESSED_WAL_BYTES_MAX: u32 = 40 << 20;
/// Limits the number of small uploads.
const MEMORY_WAL_BYTES_MIN: u64 = 1 << 20;
/// Covers the object client's retries. Memory then goes to the next upload in the queue.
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
    by_priority: [Semaphore; 2],
    uncompressed: Semaphore,
}

impl UploadMemory {
    pub fn new() -> Self {
        Self {
            by_priority: std::array::from_fn(|_| Semaphore::new(MEMORY_WAL_BYTES_MAX as usize)),
            uncompressed: Semaphore::new(UNCOMPRESSED_WAL_BYTES_MAX as usize),
        }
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
    pub async fn run(self) -> Option<Uploaded> {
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
        let length = end_lsn.bytes_since(self.range.start);
        let permit_count = length.clamp(MEMORY_WAL_BYTES_MIN, MEMORY_WAL_BYTES_MAX) as u32;
        let _permit =
            (self.memory.by_priority[self.priority as usize].acquire_many(permit_count)).await?;
        let uncompressed_count = permit_count.min(UNCOMPRESSED_WAL_BYTES_MAX);
        let uncompressed_permit = match self.priority {
            Priority::Background => Some(
                self.memory
                    .uncompressed
                    .acquire_many(uncompressed_count)
                    .await?,
            ),
            Priority::Requested => None,
        };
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
        let archive = Archive::new(self.shared.objects.with_timeout(ATTEMPT_TIMEOUT), key);
        let encoded = archive.encode_frames(frames).await;
        drop(uncompressed_permit);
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
