//! Copies committed frames to the object store.
//!
//! Each log with unarchived frames has one task on each member, which carries out the steps of an
//! [`log_protocol::ArchiveSchedule`].

mod archiver;
mod copy_check;
mod gap_repair;
mod peers;
mod tails;
mod upload;

pub use copy_check::check_copy;
pub use gap_repair::repair_archive_ends;
pub use peers::exchange_archived;
pub use tails::decide_abandoned_tails;

use crate::shared::Shared;
use log_protocol::{LogPosition, Threshold};
use rpc::{ErrorKind, log::ArchiveLog};
use std::{sync::Arc, time::Duration};
use tokio::{sync::mpsc, task::JoinSet};
use types::BranchKey;
use upload::UploadMemory;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs an archiver for each log that `unarchived_logs` yields.
pub async fn run_archivers(
    shared: Arc<Shared>,
    mut unarchived_logs: mpsc::UnboundedReceiver<BranchKey>,
) -> anyhow::Result<()> {
    let memory = Arc::new(UploadMemory::new(&shared.settings.memory));
    let mut archivers = JoinSet::new();
    loop {
        tokio::select! {
            Some(key) = unarchived_logs.recv() => {
                archivers.spawn(archiver::run_archiver(shared.clone(), memory.clone(), key));
            }
            Some(result) = archivers.join_next() => result?,
        }
    }
}

pub async fn archive_log(shared: Arc<Shared>, request: ArchiveLog) -> rpc::Result<LogPosition> {
    let ArchiveLog { key, lsn } = request;
    let refuse = |reason: String| {
        ErrorKind::Unavailable
            .with_message(format!("log {key} is not archived up to {lsn}: {reason}"))
    };
    shared.update_store(|store| match store.get_progress(key).commit {
        commit if commit < lsn => Err(refuse(format!(
            "this node knows it committed up to {commit}"
        ))),
        _ => {
            store.request_archive(key, lsn);
            Ok(())
        }
    })?;
    let threshold = Threshold {
        archived: lsn,
        ..Threshold::NEVER
    };
    let _ = tokio::time::timeout(REQUEST_TIMEOUT, shared.wait_for_progress(key, threshold)).await;
    let archived = shared
        .store
        .lock()
        .get_state(key)
        .map(|state| state.get_archived());
    archived
        .filter(|archived| archived.lsn >= lsn)
        .ok_or_else(|| {
            refuse(format!(
                "the object store did not confirm the upload within {REQUEST_TIMEOUT:?}"
            ))
        })
}
