//! Finds positions in the backup's log of a branch, above all its end.

use anyhow::Context;
use catalog::BranchRecord;
use futures::{TryStreamExt, future::ready};
use log_archive::{Archive, ArchivedObject, decode_max_commit_time, decode_object};
use object_client::ObjectClient;
use tokio::sync::Semaphore;
use types::{BranchKey, LogPoint, Lsn, Timestamp};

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
    let follow_objects = |lsn| {
        let objects = archive.list_contiguous(lsn);
        objects.try_fold(None, |_, object| ready(Ok(Some(object))))
    };
    let mut distance = 1;
    loop {
        let lsn = Lsn(durable_lsn.0.saturating_sub(distance)).max(branch.start.lsn);
        let mut last = follow_objects(lsn).await?;
        if last.is_none() && distance == 1 && lsn < durable_lsn {
            // A gap can end exactly at `durable_lsn`.
            last = follow_objects(durable_lsn).await?;
        }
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

/// Returns the object that holds the byte before `lsn`.
async fn find_object_before(archive: &Archive, lsn: Lsn) -> anyhow::Result<Option<ArchivedObject>> {
    let objects = archive.list_contiguous(Lsn(lsn.0.saturating_sub(1)));
    Ok(Box::pin(objects).try_next().await?)
}

/// Returns the end of the first object after `gap_lsn`.
pub async fn find_point_after_gap(
    objects: &ObjectClient,
    key: BranchKey,
    gap_lsn: Lsn,
) -> anyhow::Result<Option<LogPoint>> {
    let archive = Archive::new(objects.clone(), key);
    let Some(lsn) = archive.find_step_end(gap_lsn, 0, 1).await? else {
        return Ok(None);
    };
    let Some(object) = find_object_before(&archive, lsn).await? else {
        return Ok(None);
    };
    read_end_point(objects, key, object).await.map(Some)
}

/// Returns the point at `lsn`, which is the end of a commit after `earlier`, unless the log there is missing.
pub async fn find_commit_point(
    objects: &ObjectClient,
    key: BranchKey,
    earlier: LogPoint,
    lsn: Lsn,
) -> anyhow::Result<Option<LogPoint>> {
    let archive = Archive::new(objects.clone(), key);
    let Some(object) = find_object_before(&archive, lsn).await? else {
        return Ok(None);
    };
    let Some((mut point, later_time)) = read_point(objects, key, object, lsn).await? else {
        return Ok(None);
    };
    let earlier_time = match find_object_before(&archive, object.start_lsn).await? {
        _ if object.start_lsn <= earlier.lsn => earlier.max_commit_time,
        Some(previous) => (read_end_point(objects, key, previous).await?).max_commit_time,
        None => later_time,
    };
    point.max_commit_time = point.max_commit_time.max(earlier_time);
    Ok(Some(point))
}

/// Checks `object`, and returns the position at which a branch can start after it.
pub async fn read_end_point(
    objects: &ObjectClient,
    key: BranchKey,
    object: ArchivedObject,
) -> anyhow::Result<LogPoint> {
    let end = read_point(objects, key, object, object.end_lsn).await?;
    let (point, max_commit_time) = end.with_context(|| {
        format!(
            "object {} ends with no complete record",
            object.get_key(key)
        )
    })?;
    Ok(LogPoint {
        max_commit_time,
        ..point
    })
}

/// Returns the point at `lsn` with the time of the object's own commits, and the lineage's time at its end.
/// Returns `None` if no record ends at `lsn`.
async fn read_point(
    objects: &ObjectClient,
    key: BranchKey,
    object: ArchivedObject,
    lsn: Lsn,
) -> anyhow::Result<Option<(LogPoint, Timestamp)>> {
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
            let (mut last_scan, mut max_commit_time) = (None, Timestamp::ZERO);
            for chunk in chunks.iter().filter(|chunk| chunk.start_lsn < lsn) {
                let length = chunk
                    .wal
                    .len()
                    .min(lsn.bytes_since(chunk.start_lsn) as usize);
                let scan = pg_wal::scan_records(chunk.start_lsn, &chunk.wal[..length]).ok()?;
                max_commit_time = max_commit_time.max(scan.max_commit_time);
                last_scan = Some(scan);
            }
            let point = LogPoint {
                lsn,
                last_record_lsn: last_scan.filter(|it| it.end_lsn == lsn)?.last_record_lsn?,
                max_commit_time,
            };
            Some((point, decode_max_commit_time(&bytes.bytes)?))
        };
        Ok(find_point())
    });
    decode.await?
}
