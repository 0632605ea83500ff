//! Moves the journal's start forward, one segment at a time.
//!
//! Invariant: the start passes an entry only when a later durable entry replaces it, or a durable
//! state says that its frames are archived or discarded. States and, when space is short,
//! unarchived frames are copied to the end of the journal, so no log can hold the start back.

use crate::{
    appender::ENTRY_WAL_BYTES_TARGET,
    index::Extent,
    journal::ControlFile,
    reads::{ExtentRead, fetch_extents},
    shared::Shared,
    space::{Consumer, allocate_space},
    store::{ActiveLog, Store, encode_state},
};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;
use types::{BranchKey, Frame, Lsn};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// These bound how long the store's lock is held, and what is added to one group commit.
const LOGS_PER_STEP_MAX: usize = 128;
const RELOCATED_BYTES_PER_WRITE: usize = 256 << 10;

/// The oldest segment's logs, each with the highest LSN that it stored there.
type SegmentLogs = [(BranchKey, Lsn)];

pub async fn reclaim_segments(
    shared: Arc<Shared>,
    mut control_file: ControlFile,
) -> anyhow::Result<()> {
    loop {
        let Some((contents, end_sector)) = shared.update_store(|store| {
            let retained_bytes = store.budget.get_retained_bytes(store.get_state_bytes());
            let is_due = store.appender.get_journal_bytes() > retained_bytes;
            is_due.then(|| store.appender.usage.pop_oldest())?
        }) else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let logs: Vec<_> = contents.end_lsns.into_iter().collect();
        evacuate_frames(&shared, &logs, end_sector).await?;
        for logs in logs.chunks(LOGS_PER_STEP_MAX) {
            shared.update_store(|store| release_logs(store, logs, end_sector));
            shared.flush_journal().await?;
        }
        let durable_sector = *shared.durable_sector.borrow();
        control_file = shared
            .change_files(move || {
                control_file.update_control(|control| {
                    (control.start_sector, control.durable_sector) = (end_sector, durable_sector);
                })?;
                Ok(control_file)
            })
            .await?;
        shared.store.lock().appender.start_sector = end_sector;
    }
}

/// Iterates over the log's extents that are stored below `end_sector` and end above `start_lsn`.
fn iter_old_extents(
    log: &ActiveLog,
    start_lsn: Lsn,
    end_lsn: Lsn,
    end_sector: u64,
) -> impl Iterator<Item = &Extent> {
    log.index
        .iter_from(start_lsn)
        .take_while(move |extent| extent.start_lsn < end_lsn)
        .filter(move |extent| extent.is_below_sector(end_sector))
}

/// Returns once no unarchived frame of `logs` is stored below `end_sector`.
async fn evacuate_frames(
    shared: &Arc<Shared>,
    logs: &SegmentLogs,
    end_sector: u64,
) -> anyhow::Result<()> {
    let mut logs = logs.to_vec();
    logs.retain(|&(_, end_lsn)| end_lsn > Lsn::ZERO);
    loop {
        let is_relocation_due = shared.update_store(|store| {
            let journal_bytes = store.appender.get_journal_bytes();
            store
                .budget
                .is_relocation_due(journal_bytes, store.estimate_live_bytes())
        });
        let extents_per_log_max = if is_relocation_due { usize::MAX } else { 1 };
        let mut reads = Vec::new();
        for logs in logs.chunks(LOGS_PER_STEP_MAX) {
            let store = shared.store.lock();
            for &(key, end_lsn) in logs {
                let Some(log) = store.active.get(&key) else {
                    continue;
                };
                let archived_lsn = log.get_progress().archived;
                let extents = iter_old_extents(log, archived_lsn, end_lsn, end_sector);
                reads.extend(extents.take(extents_per_log_max).map(|&extent| ExtentRead {
                    key,
                    extent,
                    body: None,
                }));
            }
        }
        match (reads.is_empty(), is_relocation_due) {
            (true, _) => return Ok(()),
            (false, true) => relocate_extents(shared, &reads).await?,
            (false, false) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Copies the extents to the end of the journal, merging neighbours. Skips any that have changed.
/// A part of them would free no segment, so it copies only while there is space for all the rest.
async fn relocate_extents(shared: &Arc<Shared>, reads: &[ExtentRead]) -> anyhow::Result<()> {
    let count_bytes = |reads: &[ExtentRead]| -> u64 {
        let lengths = reads.iter().map(|read| read.extent.location.length);
        lengths.map(u64::from).sum()
    };
    let (mut remaining_bytes, allocator) = (count_bytes(reads), shared.clone());
    shared
        .change_files(move || allocate_space(&allocator, Consumer::Relocation, remaining_bytes))
        .await?;
    if !shared
        .store
        .lock()
        .has_space(Consumer::Relocation, remaining_bytes)
    {
        sleep(POLL_INTERVAL).await;
        return Ok(());
    }
    let fetched = fetch_extents(shared, reads).await;
    let Ok(Some(frames)) =
        fetched.inspect_err(|error| tracing::warn!(%error, "cannot relocate frames"))
    else {
        sleep(POLL_INTERVAL).await;
        return Ok(());
    };
    let mut frames = frames.into_iter();
    let get_window = |read: &ExtentRead| read.extent.end_lsn.0 / ENTRY_WAL_BYTES_TARGET;
    let is_mergeable = |left: &ExtentRead, right: &ExtentRead| {
        left.key == right.key
            && left.extent.end_lsn == right.extent.start_lsn
            && get_window(left) == get_window(right)
    };
    for group in reads.chunk_by(is_mergeable) {
        let frames: Vec<Frame> = frames.by_ref().take(group.len()).flatten().collect();
        let open_length = shared.update_store(|store| {
            store
                .has_space(Consumer::Relocation, remaining_bytes)
                .then(|| {
                    relocate_group(store, group, &frames);
                    store.appender.tail.get_open_length()
                })
        });
        let Some(open_length) = open_length else {
            break;
        };
        remaining_bytes -= count_bytes(group);
        if open_length >= RELOCATED_BYTES_PER_WRITE {
            shared.flush_journal().await?;
        }
    }
    Ok(())
}

fn relocate_group(store: &mut Store, group: &[ExtentRead], frames: &[Frame]) {
    let (key, start_lsn) = (group[0].key, group[0].extent.start_lsn);
    if let Some(log) = store.active.get_mut(&key)
        && let current = log.index.iter_from(start_lsn).take(group.len())
        && current.eq(group.iter().map(|read| &read.extent))
    {
        store.appender.relocate_frames(key, frames, &mut log.index);
        let byte_count: usize = frames.iter().map(Frame::get_encoded_length).sum();
        metrics::counter!("bunting_log_node_relocated_bytes_total").increment(byte_count as u64);
    }
}

/// Trims the frames that `logs` have below `end_sector`, and copies their states from there.
fn release_logs(store: &mut Store, logs: &SegmentLogs, end_sector: u64) {
    for &(key, end_lsn) in logs {
        if let Some(log) = store.active.get_mut(&key) {
            let last = iter_old_extents(log, Lsn::ZERO, end_lsn, end_sector).last();
            if let Some(trim_lsn) = last.map(|extent| extent.end_lsn) {
                let archived_lsn = log.get_progress().archived;
                assert!(
                    trim_lsn <= archived_lsn,
                    "log {key} must not be trimmed at {trim_lsn}, above archived {archived_lsn}"
                );
                log.index.retain_range(trim_lsn..Lsn::MAX);
            }
            if log.state_sector < end_sector {
                let encoded_state = encode_state(log.acceptor.get_state());
                log.state_sector = store.appender.append_state(key, &encoded_state);
            }
        } else if let Some(log) = store.idle.get_mut(&key)
            && log.state_sector < end_sector
        {
            log.state_sector = store.appender.append_state(key, &log.encoded_state);
        }
    }
}
