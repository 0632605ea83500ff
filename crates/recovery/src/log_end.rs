//! Finds where a branch's log ends in the backup.

use anyhow::Context;
use catalog::BranchRecord;
use futures::{TryStreamExt, future::ready};
use log_archive::{Archive, ArchivedObject, decode_max_commit_time, decode_object};
use object_client::ObjectClient;
use tokio::sync::Semaphore;
use types::{BranchKey, LogPoint, Lsn};

/// The first step back from layers that are ahead of the archive. Each later one is longer.
const SEARCH_DISTANCE_MIN: u64 = 64 << 20;
const SEARCH_DISTANCE_FACTOR: u64 = 8;
/// A larger object waits for one of `DOWNLOAD_PERMITS`.
const SMALL_OBJECT_WAL_BYTES_MAX: u64 = 1 << 20;

static DOWNLOAD_PERMITS: Semaphore = Semaphore::const_new(64);

/// Returns the last object of the contiguous log of `branch`. A gap below `durable_lsn`, up to which
/// every shard has layers, does not end the log, so the search skips the rest of the window.
pub async fn find_last_object(
    archive: &Archive,
    branch: &BranchRecord,
    durable_lsn: Lsn,
) -> anyhow::Result<Option<ArchivedObject>> {
    let mut distance = 1;
    loop {
        let lsn = Lsn(durable_lsn.0.saturating_sub(distance)).max(branch.start.lsn);
        let objects = archive.list_contiguous(lsn);
        let last = objects.try_fold(None, |_, object| ready(Ok(Some(object))));
        let last = last.await?;
        if last.is_some() || lsn == branch.start.lsn {
            return Ok(last);
        }
        let horizon_distance = durable_lsn.bytes_since(branch.horizon.cut.lsn) + 1;
        let next = (distance * SEARCH_DISTANCE_FACTOR).max(SEARCH_DISTANCE_MIN);
        // Cleanup keeps the object that ends at the horizon, and perhaps no earlier one.
        distance = if distance < horizon_distance {
            next.min(horizon_distance)
        } else {
            next
        };
    }
}

/// Checks `object`, and returns the position at which a branch can start after it.
pub async fn read_end_point(
    objects: &ObjectClient,
    key: BranchKey,
    object: ArchivedObject,
) -> anyhow::Result<LogPoint> {
    let _permit = if object.get_wal_length() > SMALL_OBJECT_WAL_BYTES_MAX {
        Some(DOWNLOAD_PERMITS.acquire().await)
    } else {
        None
    };
    let object_key = object.get_key(key);
    let stored = objects.get_object(&object_key).await?;
    let bytes = stored.with_context(|| format!("object {object_key} is missing"))?;
    let decode = tokio::task::spawn_blocking(move || {
        let chunks = decode_object(key, object, &bytes.bytes)?;
        let find_point = || {
            let chunk = chunks.last()?;
            let scan = pg_wal::scan_records(chunk.start_lsn, &chunk.wal).ok()?;
            Some(LogPoint {
                lsn: Some(scan.end_lsn).filter(|lsn| *lsn == object.end_lsn)?,
                last_record_lsn: scan.last_record_lsn?,
                max_commit_time: decode_max_commit_time(&bytes.bytes)?,
            })
        };
        find_point().with_context(|| format!("object {object_key} ends with no complete record"))
    });
    decode.await?
}
