//! Periodic work: preallocation of segments, flushing of hints, idle logs and gauges.

use crate::{
    budget::SPARE_SEGMENTS_MAX,
    index_file::IndexFile,
    journal::is_device_full,
    shared::{Shared, run_blocking},
};
use metrics::gauge;
use std::{collections::VecDeque, io, sync::Arc, time::Duration};
use tokio::time::sleep;

const PREALLOCATION_INTERVAL: Duration = Duration::from_millis(25);
const DEVICE_FULL_RETRY_DELAY: Duration = Duration::from_millis(250);
const HINT_FLUSH_DELAY: Duration = Duration::from_millis(200);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A batch leaves memory after this many sweeps. Page nodes and uploads have read it by then.
const CACHE_SWEEP_COUNT: usize = 30;
/// Above this fraction of their memory, the indexes are paged out. A working archive keeps them below it.
const RESIDENT_INDEX_DIVISOR: u64 = 32;
/// Bounds the copies under the store's lock. It is 130,000 appends.
const PAGED_CHUNKS_PER_SWEEP_MAX: usize = 256;

/// Keeps segments ready ahead of the append thread. A full file system lowers the budget.
pub async fn preallocate_segments(shared: Arc<Shared>) -> anyhow::Result<()> {
    loop {
        let (start_sector, open_sector) = shared.update_store(|store| {
            (
                store.appender.start_sector,
                store.appender.tail.get_open_sector(),
            )
        });
        let segments = shared.segments.clone();
        let segment_sectors = segments.get_segment_sectors();
        // A node that has written little preallocates little.
        let open_segment = open_sector / segment_sectors;
        let spare_count = (open_sector * 4)
            .div_ceil(segment_sectors)
            .clamp(1, SPARE_SEGMENTS_MAX);
        if segments.get_end_sector() > (open_segment + spare_count) * segment_sectors {
            shared.store.lock().budget.device_limit_bytes = None;
            sleep(PREALLOCATION_INTERVAL).await;
            continue;
        }
        let result = shared
            .change_files(move || segments.add_segment(start_sector))
            .await;
        let device_limit_bytes = match result {
            Ok(()) => None,
            Err(error) if is_device_full(&error) => Some(shared.segments.get_allocated_bytes()),
            Err(error) => return Err(error.into()),
        };
        let previous = shared.update_store(|store| {
            std::mem::replace(&mut store.budget.device_limit_bytes, device_limit_bytes)
        });
        if let Some(limit_bytes) = device_limit_bytes {
            if previous.is_none() {
                tracing::warn!(
                    limit_bytes,
                    "the file system is full, so the journal cannot grow"
                );
            }
            sleep(DEVICE_FULL_RETRY_DELAY).await;
        }
    }
}

/// Writes commit and archive positions that no group commit has carried to the disk.
pub async fn flush_hints(shared: Arc<Shared>) -> anyhow::Result<()> {
    let mut previous_sector = None;
    loop {
        sleep(HINT_FLUSH_DELAY).await;
        let pending_sector = shared.update_store(|store| {
            let tail = &store.appender.tail;
            (tail.get_open_length() > 0).then(|| tail.get_open_sector())
        });
        if pending_sector.is_some() && pending_sector == previous_sector {
            shared.flush_journal().await?;
        }
        previous_sector = pending_sector;
    }
}

pub async fn sweep_logs(shared: Arc<Shared>, index_file: Arc<IndexFile>) -> anyhow::Result<()> {
    let mut durable_sectors = VecDeque::from([0; CACHE_SWEEP_COUNT]);
    loop {
        sleep(SWEEP_INTERVAL).await;
        durable_sectors.push_back(*shared.durable_sector.borrow());
        let expired_sector = durable_sectors.pop_front().unwrap_or_default();
        shared
            .store
            .lock()
            .appender
            .tail
            .evict_batches(expired_sector);
        let now = shared.started_at.elapsed();
        let unused_logs = shared.store.lock().list_unused_logs(now);
        for key in unused_logs {
            shared.store.lock().deactivate_if_unused(key, now);
        }
        shared.store.lock().waiters.remove_cancelled();
        let (node, file) = (shared.clone(), index_file.clone());
        if let Err(error) = run_blocking(move || page_out_indexes(&node, &file)).await {
            tracing::warn!(%error, "cannot page out the frame indexes");
        }
        let start_sector = update_statistics(&shared);
        let segments = shared.segments.clone();
        shared
            .change_files(move || segments.delete_surplus(start_sector))
            .await?;
    }
}

/// Writes without the store's lock, so that no commit waits for the file.
fn page_out_indexes(shared: &Shared, file: &Arc<IndexFile>) -> io::Result<()> {
    gauge!("bunting_log_node_paged_index_bytes").set(file.truncate_if_unused()? as f64);
    let store = shared.store.lock();
    if store.budget.index_bytes < shared.settings.memory.index_bytes / RESIDENT_INDEX_DIVISOR {
        return Ok(());
    }
    let chunks = store.active.iter().flat_map(|(key, log)| {
        let chunks = log.index.iter_pageable_chunks();
        chunks.map(|extents| (*key, extents.to_vec()))
    });
    let chunks = Vec::from_iter(chunks.take(PAGED_CHUNKS_PER_SWEEP_MAX));
    drop(store);
    for (key, extents) in chunks {
        let paged = file.write_chunk(&extents)?;
        if let Some(log) = shared.store.lock().active.get_mut(&key) {
            log.index.replace_chunk(&extents, paged);
        }
    }
    Ok(())
}

/// Returns the journal's start sector.
fn update_statistics(shared: &Shared) -> u64 {
    let mut store = shared.store.lock();
    let (mut index_bytes, mut unarchived_bytes) = (store.appender.usage.get_memory_bytes(), 0);
    for log in store.active.values() {
        let progress = log.get_progress();
        index_bytes += log.index.get_memory_bytes();
        unarchived_bytes += progress.end.bytes_since(progress.archived);
    }
    store.budget.index_bytes = index_bytes;
    let (active_count, idle_count) = (store.active.len(), store.idle.len());
    let (journal_bytes, start_sector) = (
        store.appender.get_journal_bytes(),
        store.appender.start_sector,
    );
    let limit_bytes = store.budget.device_limit_bytes;
    drop(store);
    let budget_bytes = shared
        .settings
        .disk_budget_bytes
        .min(limit_bytes.unwrap_or(u64::MAX));
    gauge!("bunting_log_node_index_budget_bytes").set(shared.settings.memory.index_bytes as f64);
    gauge!("bunting_log_node_logs", "state" => "active").set(active_count as f64);
    gauge!("bunting_log_node_logs", "state" => "idle").set(idle_count as f64);
    gauge!("bunting_log_node_unarchived_bytes").set(unarchived_bytes as f64);
    gauge!("bunting_log_node_index_bytes").set(index_bytes as f64);
    gauge!("bunting_log_node_journal_bytes").set(journal_bytes as f64);
    gauge!("bunting_log_node_disk_budget_bytes").set(budget_bytes as f64);
    start_sector
}
