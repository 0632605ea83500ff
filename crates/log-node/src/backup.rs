//! Keeps archived frames until the backup has them too, so that the loss of the bucket loses no commit.
//!
//! Invariant: a log's trimmable position never decreases while its frames stay. It is not stored, so
//! after a restart the node keeps all that its journal has until a backup node reports again.

use crate::{
    shared::Shared,
    store::{ActiveLog, Store},
};
use metrics::{counter, gauge};
use rpc::{
    ErrorKind,
    backup::{ExchangeBackedUp, PendingLog, WaitForBackup},
};
use std::{io, path::Path, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use types::{BranchKey, Lsn};

/// Exists in the data directory while the cluster has a backup.
const FILE_NAME: &str = "backup-hold";
/// A backup that has been silent for this long counts as removed.
const HOLD_DURATION: Duration = Duration::from_secs(3 * 24 * 3600);
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ABANDONED_BYTES_METRIC: &str = "bunting_log_node_backup_abandoned_bytes_total";

/// Returns the value of [`Store::backup_seen_at`] at the node's start.
pub fn read_hold(data_directory: &Path) -> io::Result<Option<Duration>> {
    let has_hold = data_directory.join(FILE_NAME).try_exists()?;
    Ok(has_hold.then_some(Duration::ZERO))
}

impl ActiveLog {
    /// Returns the start of the frames that the node has and the backup may lack.
    fn get_retained_lsn(&self) -> Lsn {
        let first_lsn = self.index.get_start_lsn();
        let released_lsn = self.released_lsn.max(self.backed_up_lsn);
        released_lsn.max(first_lsn.unwrap_or(self.get_progress().end))
    }

    /// Also holds once the frames are trimmed, because the backup must then copy the archive.
    pub fn is_backup_pending(&self) -> bool {
        let state = self.acceptor.get_state();
        let base = state.spec.configuration.base.as_ref();
        let origin_lsn = base.map_or(state.spec.start.lsn, |base| base.lsn);
        state.end.lsn > self.backed_up_lsn.max(origin_lsn)
    }
}

impl Store {
    /// Returns the position below which the frames of `log` may be trimmed.
    pub fn get_trimmable_lsn(&self, log: &ActiveLog) -> Lsn {
        let archived_lsn = log.get_progress().archived;
        match self.backup_seen_at {
            Some(_) => archived_lsn.min(log.get_retained_lsn()),
            None => archived_lsn,
        }
    }

    /// Returns how many archived bytes below `lsn` were still held.
    fn release_archived(&mut self, key: BranchKey, lsn: Lsn) -> u64 {
        let Some(log) = self.active.get_mut(&key) else {
            return 0;
        };
        let lsn = lsn.min(log.get_progress().archived);
        let byte_count = lsn.bytes_since(log.get_retained_lsn());
        log.released_lsn = log.released_lsn.max(lsn);
        byte_count
    }

    fn renew_hold(&mut self, now: Duration) {
        // Reclaim may already rely on the archived positions.
        if self.backup_seen_at.replace(now).is_none() {
            for log in self.active.values_mut() {
                log.released_lsn = log.released_lsn.max(log.get_progress().archived);
            }
        }
    }

    fn list_pending_logs(&self) -> Vec<PendingLog> {
        let logs = self
            .active
            .iter()
            .filter(|(_, log)| log.is_backup_pending());
        Vec::from_iter(logs.map(|(&key, log)| {
            let progress = log.get_progress();
            PendingLog {
                key,
                archived_lsn: progress.archived,
                end_lsn: progress.end,
                generation: log.acceptor.get_state().spec.configuration.generation,
            }
        }))
    }
}

pub async fn exchange_backed_up(
    shared: Arc<Shared>,
    request: ExchangeBackedUp,
) -> rpc::Result<Vec<PendingLog>> {
    if shared.store.lock().backup_seen_at.is_none() {
        let path = shared.settings.data_directory.join(FILE_NAME);
        let write = node::replace_file(path, Vec::new()).await;
        write.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    }
    let mut store = shared.store.lock();
    store.renew_hold(shared.started_at.elapsed());
    for (key, lsn) in request.positions {
        if let Some(log) = store.active.get_mut(&key) {
            log.backed_up_lsn = log.backed_up_lsn.max(lsn);
        }
    }
    Ok(store.list_pending_logs())
}

pub async fn wait_for_backup(shared: Arc<Shared>, request: WaitForBackup) -> rpc::Result<bool> {
    let (deadline, mut required_lsn) = (Instant::now() + WAIT_TIMEOUT, request.end_lsn);
    loop {
        {
            let store = shared.store.lock();
            if store.backup_seen_at.is_none() {
                return Ok(true);
            }
            // Such a node holds nothing for the backup, which does not show that the backup has the end.
            if store.get_state(request.key).map(|state| state.end.lsn) < request.end_lsn {
                return Err(ErrorKind::Unavailable.with_message("the log ends below end_lsn"));
            }
            let Some(log) = store.active.get(&request.key) else {
                return Ok(true);
            };
            if log.get_retained_lsn() >= *required_lsn.get_or_insert(log.get_progress().archived) {
                return Ok(true);
            }
        }
        if Instant::now() >= deadline {
            return Ok(false);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Gives up the hold on the archived frames below `end_lsns` whenever a budget is low. Never returns.
pub async fn release_while_budget_is_low<T>(shared: &Shared, end_lsns: &[(BranchKey, Lsn)]) -> T {
    loop {
        {
            let mut store = shared.store.lock();
            let journal_bytes = store.appender.get_journal_bytes();
            if store.backup_seen_at.is_some() && store.budget.is_low(journal_bytes) {
                let byte_counts = end_lsns.iter();
                let byte_counts = byte_counts.map(|&(key, lsn)| store.release_archived(key, lsn));
                counter!(ABANDONED_BYTES_METRIC).increment(byte_counts.sum());
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Publishes the hold's size, and ends the hold after `HOLD_DURATION` without a backup node.
pub async fn watch_hold(shared: Arc<Shared>) -> anyhow::Result<()> {
    counter!(ABANDONED_BYTES_METRIC).increment(0);
    loop {
        sleep(EXPIRY_CHECK_INTERVAL).await;
        let (seen_at, held_bytes) = {
            let store = shared.store.lock();
            let count_bytes = |log: &ActiveLog| {
                (log.get_progress().archived).bytes_since(store.get_trimmable_lsn(log))
            };
            let held_bytes: u64 = store.active.values().map(count_bytes).sum();
            (store.backup_seen_at, held_bytes)
        };
        let silence = seen_at.map(|time| shared.started_at.elapsed().saturating_sub(time));
        gauge!("bunting_log_node_backup_held_bytes").set(held_bytes as f64);
        gauge!("bunting_log_node_backup_silence_seconds").set(silence.unwrap_or_default());
        if silence >= Some(HOLD_DURATION) {
            tracing::warn!(
                "no backup node has called for {HOLD_DURATION:?}, so no log is kept for one"
            );
            // A file that stays only holds the log again after the next start.
            let _ = tokio::fs::remove_file(shared.settings.data_directory.join(FILE_NAME)).await;
            shared.store.lock().backup_seen_at = None;
        }
    }
}
