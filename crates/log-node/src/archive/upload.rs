//! The upload of one range of a log.

use crate::{
    memory::MemoryShares,
    reads::{Visibility, estimate_read_bytes, read_frames},
    shared::Shared,
};
use anyhow::Context;
use log_archive::Archive;
use log_protocol::{ObjectRange, Priority, Threshold, Upload, UploadOutcome};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};
use types::BranchKey;

/// Covers a compressor or a connection, and so limits the number of small uploads.
const UPLOAD_BYTES_MIN: usize = 1 << 20;
/// Covers the object client's retries after errors. Memory then goes to the next upload in the queue.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
/// A restore waits for the first of this many identical requests.
const REQUESTED_COPY_COUNT: usize = 2;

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

/// Ends early if other uploads archive the range first.
pub async fn run_upload(
    shared: &Shared,
    memory: &UploadMemory,
    key: BranchKey,
    upload: &Upload,
) -> UploadOutcome {
    let threshold = Threshold {
        archived: upload.range.end,
        ..Threshold::NEVER
    };
    let attempt = async {
        if !upload.delay.is_zero() {
            sleep(upload.delay).await;
        }
        upload_frames(shared, memory, key, upload).await
    };
    tokio::select! {
        biased;
        _ = shared.wait_for_progress(key, threshold) => UploadOutcome::Obsolete,
        result = attempt => result.unwrap_or_else(|error| {
            tracing::warn!(%key, "log upload failed: {error:#}");
            metrics::counter!("bunting_log_node_upload_errors_total").increment(1);
            UploadOutcome::Unconfirmed
        }),
    }
}

async fn upload_frames(
    shared: &Shared,
    memory: &UploadMemory,
    key: BranchKey,
    upload: &Upload,
) -> anyhow::Result<UploadOutcome> {
    let byte_count = estimate_read_bytes(shared, key, &upload.range);
    let mut permit = memory.reserve_bytes(upload.priority, byte_count).await?;
    let progress = shared.store.lock().get_progress(key);
    let Some(range) = upload.get_unarchived_range(&progress) else {
        return Ok(UploadOutcome::Obsolete);
    };
    let frames = read_frames(shared, key, range.clone(), Visibility::Committed).await?;
    let object_range = ObjectRange::from_frames(&range, &frames)
        .with_context(|| format!("this node no longer has all frames of {range:?}"))?;
    let objects = match upload.priority {
        Priority::Background => &shared.objects.with_background_priority(),
        Priority::Requested => &shared.objects,
    };
    let archive = Archive::new(objects.with_extensible_timeout(ATTEMPT_TIMEOUT), key);
    let encoded = archive.encode_frames(frames).await?;
    let retained_bytes = encoded.get_length().max(UPLOAD_BYTES_MIN);
    drop(permit.split(permit.num_permits().saturating_sub(retained_bytes)));
    let encoded = encoded.attach_guard(permit);
    let running_uploads = metrics::gauge!("bunting_log_node_running_uploads");
    running_uploads.increment(1);
    let _running = scopeguard::guard(running_uploads, |gauge| gauge.decrement(1));
    let object = match upload.priority {
        Priority::Background => archive.upload_encoded(encoded).await?,
        Priority::Requested => {
            archive
                .upload_redundantly(encoded, REQUESTED_COPY_COUNT)
                .await?
        }
    };
    metrics::counter!("bunting_log_node_uploaded_bytes_total").increment(object.get_wal_length());
    Ok(UploadOutcome::Confirmed(object_range))
}
