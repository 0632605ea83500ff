//! Removes a purged tenant's frames from the journal's files.
//!
//! No acknowledged sector is overwritten. Reclaim first moves the start past the tenant's frames, and the
//! sectors outside the journal then get zeros. Nothing of this is stored: a controller asks until a node
//! has finished, and a restart begins again.

use crate::{
    append_loop::Task,
    recovery::{RETIRED_DIRECTORY, remove_directory},
    shared::Shared,
};
use log_protocol::{Command, Reply, Request};
use parking_lot::Mutex;
use rpc::{ErrorKind, log::EraseTenant};
use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Notify, time::sleep};
use types::BranchKey;

/// Exceeds the default archive interval, so other logs' frames are copied only if their uploads lag.
const RELOCATION_DELAY: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A step writes 256 KiB. With the delay, an erasure takes at most 128 MiB/s from the disk.
const STEP_SECTORS: u64 = 512;
const STEP_DELAY: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Erasure {
    logs: Mutex<ErasedLogs>,
    has_pending_logs: Notify,
    /// The sector that the start must reach, and since when.
    required_start: Mutex<Option<(u64, Instant)>>,
}

#[derive(Default)]
struct ErasedLogs {
    pending: BTreeSet<BranchKey>,
    finished: BTreeSet<BranchKey>,
}

impl Erasure {
    /// Returns how long an erasure has waited for the start to move past `start_sector`.
    fn get_wait_duration(&self, start_sector: u64) -> Option<Duration> {
        let (sector, since) = (*self.required_start.lock())?;
        (start_sector < sector).then(|| since.elapsed())
    }

    pub fn is_reclaim_due(&self, start_sector: u64) -> bool {
        self.get_wait_duration(start_sector).is_some()
    }

    pub fn is_relocation_due(&self, start_sector: u64) -> bool {
        self.get_wait_duration(start_sector) >= Some(RELOCATION_DELAY)
    }
}

pub async fn erase_tenant(shared: Arc<Shared>, request: EraseTenant) -> rpc::Result<bool> {
    let keys = shared.store.lock().list_tenant_logs(request.tenant);
    for &key in &keys {
        delete_log(&shared, key).await?;
    }
    let is_erased = {
        let mut logs = shared.erasure.logs.lock();
        let remaining = Vec::from_iter(keys.iter().filter(|key| !logs.finished.contains(key)));
        logs.pending.extend(remaining.iter().copied());
        remaining.is_empty()
    };
    shared.erasure.has_pending_logs.notify_one();
    // It is damaged, so nothing tells which tenants it holds.
    let retired_directory = shared.settings.data_directory.join(RETIRED_DIRECTORY);
    let removal = shared.change_files(move || remove_directory(&retired_directory));
    removal
        .await
        .map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    Ok(is_erased)
}

/// A node that was down, or has left the log, gets no deletion from its members or a controller.
async fn delete_log(shared: &Shared, key: BranchKey) -> rpc::Result<()> {
    let request = match shared.store.lock().get_state(key) {
        Some(state) if !state.is_deleted => Request::new(&state.spec, shared.disk, Command::Delete),
        _ => return Ok(()),
    };
    let call = shared.run_task(|sender| Task::Call(Box::new(request), sender));
    let reply = call.await?;
    assert_eq!(reply, Reply::Deleted, "log {key} must accept its deletion");
    Ok(())
}

/// One pass serves all logs that have become pending during the previous one.
pub async fn erase_pending_logs(shared: Arc<Shared>) -> anyhow::Result<()> {
    loop {
        let keys = shared.erasure.logs.lock().pending.clone();
        if keys.is_empty() {
            shared.erasure.has_pending_logs.notified().await;
            continue;
        }
        move_start_past(&shared, &keys).await?;
        while let Err(error) = erase_unused_sectors(&shared).await {
            tracing::warn!(%error, "cannot erase the unused sectors of the journal");
            sleep(RETRY_DELAY).await;
        }
        // A batch in flight may still have to replace its sectors.
        shared.flush_journal().await?;
        tracing::info!(log_count = keys.len(), "erased the logs of purged tenants");
        let mut logs = shared.erasure.logs.lock();
        logs.pending.retain(|key| !keys.contains(key));
        logs.finished.extend(keys);
    }
}

/// Returns once the journal's durable start lies above every frame of the deleted logs `keys`.
async fn move_start_past(shared: &Shared, keys: &BTreeSet<BranchKey>) -> rpc::Result<()> {
    let end_sector = loop {
        shared.flush_journal().await?;
        let appender = &mut shared.store.lock().appender;
        let open_sector = appender.tail.get_open_sector();
        if let Some(end_sector) = appender.usage.close_segments(keys, open_sector) {
            break end_sector;
        }
    };
    *shared.erasure.required_start.lock() = Some((end_sector, Instant::now()));
    while shared.store.lock().appender.start_sector < end_sector {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Recycling moves segments from below the start to above the end, so those below go first.
async fn erase_unused_sectors(shared: &Shared) -> io::Result<()> {
    let start_sector = shared.store.lock().appender.start_sector;
    let mut sector = 0;
    while let first = sector.max(shared.segments.get_first_sector())
        && first < start_sector
    {
        sector = start_sector.min(first + STEP_SECTORS);
        let segments = shared.segments.clone();
        let step = move || segments.erase_reclaimed(first..sector);
        shared.change_files(step).await?;
        sleep(STEP_DELAY).await;
    }
    // Backward, so that the writer meets these steps at most once.
    let mut end = shared.segments.get_end_sector();
    while let durable_sector = { *shared.durable_sector.borrow() }
        && durable_sector < end
    {
        let first = durable_sector.max(end.saturating_sub(STEP_SECTORS));
        let segments = shared.segments.clone();
        let step = move || segments.erase_unwritten(first..end);
        shared.change_files(step).await?;
        sleep(STEP_DELAY).await;
        end = first;
    }
    Ok(())
}
