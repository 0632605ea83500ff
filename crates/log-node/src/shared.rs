//! The state that the append thread and the background tasks share.

use crate::{
    Settings,
    append_loop::Task,
    destroyed_disks::DestroyedDisksFile,
    erasure::Erasure,
    journal::Segments,
    shard_reads::SplitCache,
    store::{Notifications, Store},
};
use boot_clock::BootInstant;
use log_protocol::{Now, Progress, RemovalCheck, Threshold};
use object_client::ObjectClient;
use parking_lot::{Mutex, RwLock};
use rpc::ErrorKind;
use std::{io, sync::Arc};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use types::{BranchKey, DiskId, Timestamp};

/// Why a log service stopped by itself.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The disk has lost acknowledged data. The next start gives it a new identity.
    #[error("{0}")]
    DiskInvalid(String),
    /// A write or a synchronization failed, or a task panicked. The process must exit.
    #[error("{0}")]
    Fatal(String),
}

pub struct Shared {
    pub settings: Settings,
    pub disk: DiskId,
    pub client: rpc::Client,
    pub objects: ObjectClient,
    /// Commits wait for this lock, so no holder performs I/O or unbounded work.
    pub store: Mutex<Store>,
    pub recent_writers: Mutex<node::RecentTenants>,
    pub segments: Arc<Segments>,
    /// Limits the threads that read frames from the disk, each with its own buffer and heap.
    pub disk_reads: Semaphore,
    pub splits: SplitCache,
    pub started_at: BootInstant,
    /// Has passed after a start or a pause, until [`crate::removal`] has excluded a missed fence for some log.
    pub serving_deadline: watch::Receiver<BootInstant>,
    /// Locked after `store`.
    pub removal_check: Mutex<RemovalCheck>,
    pub destroyed_disks_file: DestroyedDisksFile,
    pub erasure: Erasure,
    pub kept_records: crate::kept_records::KeptRecords,
    pub tasks: mpsc::Sender<Task>,
    /// Holds each log at most once.
    pub unarchived_logs: mpsc::UnboundedSender<BranchKey>,
    /// The end of the last durable batch.
    pub durable_sector: watch::Sender<u64>,
    pub failure: watch::Sender<Option<Failure>>,
    /// Read-locked while a background thread changes files, which cancellation does not interrupt.
    pub is_stopped: Arc<RwLock<bool>>,
}

impl Shared {
    pub fn get_now(&self) -> Now {
        Now {
            monotonic: self.started_at.elapsed(),
            wall: Timestamp::now(),
        }
    }

    /// Stops all replies. The first failure is the one reported.
    pub fn report_failure(&self, failure: Failure) {
        self.failure.send_modify(|first| {
            first.get_or_insert(failure);
        });
    }

    pub fn update_store<T>(&self, change: impl FnOnce(&mut Store) -> T) -> T {
        let mut store = self.store.lock();
        let result = change(&mut store);
        let notifications = std::mem::take(&mut store.notifications);
        drop(store);
        self.send_notifications(notifications);
        result
    }

    pub fn send_notifications(&self, notifications: Notifications) {
        for key in notifications.unarchived_logs {
            // The receiver is gone only when the service has stopped.
            let _ = self.unarchived_logs.send(key);
        }
    }

    /// Returns once `threshold` is reached, or earlier if the log becomes completely archived.
    pub async fn wait_for_change(&self, key: BranchKey, threshold: Threshold) {
        let receiver = {
            let mut store = self.store.lock();
            if threshold.is_reached(&store.get_progress(key)) {
                return;
            }
            store.waiters.add_waiter(key, threshold)
        };
        let _ = receiver.await;
    }

    pub async fn wait_for_progress(&self, key: BranchKey, threshold: Threshold) -> Progress {
        loop {
            let progress = self.store.lock().get_progress(key);
            if threshold.is_reached(&progress) {
                return progress;
            }
            self.wait_for_change(key, threshold).await;
        }
    }

    /// Runs `change` on a blocking thread, unless the service has stopped.
    pub async fn change_files<T: Send + 'static>(
        &self,
        change: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let is_stopped = self.is_stopped.clone();
        run_blocking(move || {
            if *is_stopped.read() {
                Err(io::Error::other("the log node has stopped"))
            } else {
                change()
            }
        })
        .await
    }

    /// Returns once every entry appended so far is durable.
    pub async fn flush_journal(&self) -> rpc::Result<()> {
        self.run_task(Task::Flush).await
    }

    /// Hands a task to the append thread and waits for its result.
    pub async fn run_task<T>(
        &self,
        build_task: impl FnOnce(oneshot::Sender<T>) -> Task,
    ) -> rpc::Result<T> {
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which the receiver reports.
        let _ = self.tasks.send(build_task(sender)).await;
        receiver
            .await
            .map_err(|_| ErrorKind::Unavailable.with_message("the log node is stopping"))
    }
}

/// Runs blocking I/O outside the async worker threads.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops this task too.
        Err(_) => std::future::pending().await,
    }
}
