//! Reads frames from the journal's cache or its disk, away from the append thread.

use crate::{
    index::Extent,
    journal::{self, Location},
    memory::estimate_transfer_bytes,
    shard_reads::SplitOutput,
    shared::{Failure, Shared, run_blocking},
};
use bytes::Bytes;
use log_protocol::{Progress, Threshold};
use log_reader::{EncodedFrames, READ_WAIT_MAX, ReadCommitted, ReadOutcome, WaitForCommit};
use pg_filter::{KnownForkSizes, continue_split};
use rpc::{ErrorKind, log::ReadStoredFrames};
use std::{ops::Range, sync::Arc};
use types::{BranchKey, Frame, Lsn, ShardId, Term, decompress_frames};

/// Bounds how long one step of a read holds the store's lock.
const EXTENTS_PER_STEP_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Visibility {
    Committed,
    Stored,
}

/// An extent of one log, with its body if that is in memory.
pub struct ExtentRead {
    pub key: BranchKey,
    pub extent: Extent,
    pub body: Option<Bytes>,
}

/// Returns `None` if the log is not known to be committed past `lsn` within `READ_WAIT_MAX`.
async fn wait_until_committed(shared: &Shared, key: BranchKey, lsn: Lsn) -> Option<Progress> {
    let threshold = Threshold {
        commit: Lsn(lsn.0.saturating_add(1)),
        ..Threshold::NEVER
    };
    let wait = tokio::time::timeout(READ_WAIT_MAX, shared.wait_for_progress(key, threshold));
    wait.await.ok()
}

pub async fn wait_for_commit(shared: Arc<Shared>, request: WaitForCommit) -> rpc::Result<bool> {
    let progress = wait_until_committed(&shared, request.key, request.lsn).await;
    Ok(progress.is_some())
}

pub async fn read_committed(
    shared: Arc<Shared>,
    request: ReadCommitted,
) -> rpc::Result<ReadOutcome> {
    let ReadCommitted {
        key,
        start_lsn,
        shard,
    } = request;
    let Some(progress) = wait_until_committed(&shared, key, start_lsn).await else {
        return Ok(ReadOutcome::Timeout);
    };
    let length_max = shared.settings.memory.get_read_wal_bytes();
    let range = start_lsn..progress.commit.min(start_lsn + length_max);
    rpc::reserve_response_memory(estimate_read_bytes(&shared, key, &range)).await;
    // After a failure, the unfiltered response lets the reader find the cause.
    if let Some(shard) = shard
        && let Ok(outcome) = read_records(&shared, key, start_lsn..progress.commit, shard).await
    {
        return Ok(outcome);
    }
    let frames = read_frames(&shared, key, range, Visibility::Committed).await?;
    match frames.last() {
        Some(last) => Ok(ReadOutcome::Frames {
            frames: EncodedFrames::new(&frames),
            has_more: last.get_end_lsn() < progress.commit,
        }),
        None if shared.store.lock().get_progress(key).archived > start_lsn => {
            Ok(ReadOutcome::Trimmed)
        }
        None => Err(ErrorKind::Unavailable.with_message(format!("log {key} was discarded"))),
    }
}

/// Returns the first batches of `shard` in `committed`.
async fn read_records(
    shared: &Shared,
    key: BranchKey,
    committed: Range<Lsn>,
    shard: ShardId,
) -> rpc::Result<ReadOutcome> {
    // Shards at different positions meet at the next multiple, and then share each split.
    let length_max = shared.settings.memory.get_read_wal_bytes();
    let aligned_end = Lsn((committed.start.0 + 1).next_multiple_of(length_max));
    let (splits, limit) = (&shared.splits, committed.end.min(aligned_end));
    let read_batches = async |lsn| {
        let split = |sizes| split_frames(shared, key, lsn..limit, shard.count, sizes);
        splits.get_or_split(key, lsn, shard, split).await
    };
    let mut batches = read_batches(committed.start).await?;
    let mut end_lsn = splits.append_cached(key, shard, aligned_end, &mut batches);
    if splits.should_continue(key, end_lsn..limit, shard.count) {
        batches.extend(read_batches(end_lsn).await?);
        end_lsn = splits.append_cached(key, shard, aligned_end, &mut batches);
    }
    // If each shard asked at once for the log since the last split, every one of its polls
    // would make another split, which all shards then receive.
    let has_more = (aligned_end..committed.end).contains(&end_lsn);
    Ok(ReadOutcome::Records { batches, has_more })
}

/// Splits the committed WAL from `range.start` to the first frame boundary at or after `range.end`.
async fn split_frames(
    shared: &Shared,
    key: BranchKey,
    range: Range<Lsn>,
    shard_count: u8,
    sizes: KnownForkSizes,
) -> rpc::Result<SplitOutput> {
    let start_lsn = range.start;
    let frames = read_frames(shared, key, range, Visibility::Committed).await?;
    let Some(first) = frames.first() else {
        return Err(ErrorKind::NotFound.with_message("the log is trimmed"));
    };
    let offset = start_lsn.bytes_since(first.start_lsn) as usize;
    let split = run_blocking(move || {
        let wal = decompress_frames(&frames)?;
        continue_split(start_lsn, &wal[offset..], shard_count, sizes)
    });
    split
        .await
        .map_err(|error| ErrorKind::Corrupt.with_message(error))
}

pub async fn read_stored(
    shared: Arc<Shared>,
    request: ReadStoredFrames,
) -> rpc::Result<Vec<Frame>> {
    let length = u64::from(request.max_bytes).clamp(1, shared.settings.memory.get_read_wal_bytes());
    let range = request.start_lsn..Lsn(request.start_lsn.0.saturating_add(length));
    rpc::reserve_response_memory(estimate_read_bytes(&shared, request.key, &range)).await;
    let mut frames = read_frames(&shared, request.key, range, Visibility::Stored).await?;
    if frames
        .first()
        .is_some_and(|first| first.start_lsn != request.start_lsn)
    {
        frames.clear();
    }
    Ok(frames)
}

/// Returns the memory for reading `range` and encoding it as a response or an object.
pub fn estimate_read_bytes(shared: &Shared, key: BranchKey, range: &Range<Lsn>) -> u64 {
    let store = shared.store.lock();
    store.active.get(&key).map_or(0, |log| {
        let wal_bytes = log.index.count_overlapping_wal_bytes(range);
        estimate_transfer_bytes(wal_bytes, log.index.estimate_frame_count(wal_bytes))
    })
}

/// Returns the consecutive frames that overlap `range`, as far as the node has them. The result is
/// empty if no frame contains `range.start`.
pub async fn read_frames(
    shared: &Shared,
    key: BranchKey,
    range: Range<Lsn>,
    visibility: Visibility,
) -> rpc::Result<Vec<Frame>> {
    let mut frames: Vec<Frame> = Vec::new();
    loop {
        let lsn = frames.last().map_or(range.start, Frame::get_end_lsn);
        let (reads, end_lsn) = find_extents(shared, key, lsn..range.end, visibility);
        if reads.is_empty() {
            return Ok(frames);
        }
        let Some(extent_frames) = fetch_extents(shared, &reads).await? else {
            continue;
        };
        let overlapping = extent_frames
            .into_iter()
            .flatten()
            .filter(|frame| frame.get_end_lsn() > lsn && frame.start_lsn < end_lsn);
        let mut overlapping = overlapping.peekable();
        // Between two steps, a truncation may have replaced the frames.
        if !frames.is_empty() && overlapping.peek().is_some_and(|next| next.start_lsn != lsn) {
            return Ok(frames);
        }
        frames.extend(overlapping);
    }
}

/// Returns the first extents that overlap `range`, and the end of its visible part.
fn find_extents(
    shared: &Shared,
    key: BranchKey,
    range: Range<Lsn>,
    visibility: Visibility,
) -> (Vec<ExtentRead>, Lsn) {
    let store = shared.store.lock();
    let Some(log) = store.active.get(&key) else {
        return (Vec::new(), range.start);
    };
    let end_lsn = match visibility {
        Visibility::Committed => range.end.min(log.get_progress().commit),
        Visibility::Stored => range.end,
    };
    let mut extents = log.index.iter_from(range.start).peekable();
    if range.start >= end_lsn
        || extents
            .peek()
            .is_none_or(|first| first.start_lsn > range.start)
    {
        return (Vec::new(), range.start);
    }
    let reads = extents
        .take_while(|extent| extent.start_lsn < end_lsn)
        .take(EXTENTS_PER_STEP_MAX)
        .map(|extent| ExtentRead {
            key,
            extent,
            body: store.appender.tail.get_cached_body(extent.location),
        });
    (reads.collect(), end_lsn)
}

/// Returns the frames of each extent, or `None` if the caller must look the extents up again.
pub async fn fetch_extents(
    shared: &Shared,
    reads: &[ExtentRead],
) -> rpc::Result<Option<Vec<Vec<Frame>>>> {
    match decode_extents(shared, reads).await {
        Ok(frames) => Ok(Some(frames)),
        Err(journal::Error::Damaged(reason)) => handle_damage(shared, reads, reason).map(|()| None),
        Err(error) => Err(ErrorKind::Unavailable.with_message(error)),
    }
}

async fn decode_extents(shared: &Shared, reads: &[ExtentRead]) -> journal::Result<Vec<Vec<Frame>>> {
    let uncached = reads.iter().filter(|read| read.body.is_none());
    let locations: Vec<Location> = uncached.map(|read| read.extent.location).collect();
    let mut fetched = Vec::new().into_iter();
    if !locations.is_empty() {
        metrics::counter!("bunting_log_node_uncached_extents_total")
            .increment(locations.len() as u64);
        let _permit = shared.disk_reads.acquire().await;
        let segments = shared.segments.clone();
        fetched = run_blocking(move || segments.read_bodies(&locations))
            .await?
            .into_iter();
    }
    let decode_read = |read: &ExtentRead| {
        let body = read.body.clone().or_else(|| fetched.next());
        decode_extent(read.extent, body.unwrap_or_default())
    };
    reads.iter().map(decode_read).collect()
}

fn decode_extent(extent: Extent, mut body: Bytes) -> journal::Result<Vec<Frame>> {
    let mut frames = Vec::new();
    let (mut lsn, mut term) = (extent.start_lsn, Term::ZERO);
    while lsn < extent.end_lsn {
        let frame = Frame::decode(&mut body).ok();
        let frame = frame
            .filter(|it| {
                it.start_lsn == lsn && it.get_end_lsn() <= extent.end_lsn && it.term >= term
            })
            .ok_or_else(|| journal::Error::Damaged(format!("the frame at {lsn} is invalid")))?;
        (lsn, term) = (frame.get_end_lsn(), frame.term);
        frames.push(frame);
    }
    Ok(frames)
}

/// A read that raced with the recycling of its segment is repeated. Any other invalid content ends
/// the disk's identity, as it would at the next start.
fn handle_damage(shared: &Shared, reads: &[ExtentRead], reason: String) -> rpc::Result<()> {
    let start_sector = shared.store.lock().appender.start_sector;
    if reads
        .iter()
        .any(|read| read.extent.is_below_sector(start_sector))
    {
        return Ok(());
    }
    let message = format!("the journal is damaged: {reason}");
    shared.report_failure(Failure::DiskInvalid(message.clone()));
    Err(ErrorKind::Unavailable.with_message(message))
}
