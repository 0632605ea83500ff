//! Assembles a log node from its parts, without the process around it.

use crate::{
    append_loop::{AppendLoop, Task},
    archive, backup,
    budget::BUDGET_BYTES_MIN,
    destroyed_disks::DestroyedDisksFile,
    erasure, freeze, kept_records,
    lease_streams::spawn_lease_thread,
    maintenance,
    memory::MemoryShares,
    reads, reclaim,
    recovery::{open_disk, retire_journal},
    restart_record::RestartRecord,
    scrub,
    shard_reads::{SplitCache, read_archived_records},
    shared::{Failure, Shared, run_blocking},
};
use anyhow::Context;
use boot_clock::BootInstant;
use log_protocol::RemovalCheck;
use object_client::ObjectClient;
use parking_lot::Mutex;
use rpc::log::CallAcceptor;
use std::{
    path::PathBuf,
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
};
use types::{DiskId, Incarnation, TenantId};

const TASK_QUEUE_LENGTH: usize = 4096;
const DISK_READS_MAX: usize = 8;

#[derive(Clone, Debug)]
pub struct Settings {
    pub node_name: String,
    /// Must exist, and be used by no other service.
    pub data_directory: PathBuf,
    pub disk_budget_bytes: u64,
    pub memory: MemoryShares,
    pub archive_interval: Duration,
    pub scrub_interval: Duration,
    pub format: types::ClusterFormat,
}

/// A running log node. Call [`LogService::stop`] before another service opens its directory.
pub struct LogService {
    shared: Arc<Shared>,
    background_tasks: JoinSet<anyhow::Result<()>>,
    append_thread: Option<JoinHandle<()>>,
    lease_streams: mpsc::Sender<rpc::IncomingStream>,
}

impl LogService {
    /// Recovers the journal. An empty or damaged one is replaced, under a new disk identity.
    pub async fn start(
        settings: Settings,
        client: rpc::Client,
        objects: ObjectClient,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            settings.disk_budget_bytes >= BUDGET_BYTES_MIN,
            "the log disk budget is {} bytes, and must be at least {BUDGET_BYTES_MIN}",
            settings.disk_budget_bytes
        );
        let (recovery_settings, recovery_start) = (settings.clone(), BootInstant::now());
        let mut disk = run_blocking(move || open_disk(&recovery_settings)).await?;
        disk.store.is_frozen = freeze::is_frozen(&settings.data_directory)?;
        let control = disk.control_file.get_control().clone();
        tracing::info!(
            disk = %control.disk,
            incarnation = %disk.store.incarnation,
            log_count = disk.store.active.len() + disk.store.idle.len(),
            journal_bytes = disk.store.appender.get_journal_bytes(),
            duration = ?recovery_start.elapsed(),
            "opened the journal"
        );
        let (tasks, task_receiver) = mpsc::channel(TASK_QUEUE_LENGTH);
        let (unarchived_logs, unarchived_receiver) = mpsc::unbounded_channel();
        let (deadline_sender, serving_deadline) = watch::channel(recovery_start);
        let (destroyed_disks_file, destroyed) = DestroyedDisksFile::open(&settings.data_directory);
        let shared = Arc::new(Shared {
            serving_deadline,
            removal_check: Mutex::new(RemovalCheck::new(control.disk, destroyed)),
            destroyed_disks_file,
            erasure: Default::default(),
            kept_records: kept_records::KeptRecords::open(&settings.data_directory),
            splits: SplitCache::new(settings.memory.split_bytes.into()),
            settings,
            disk: control.disk,
            client,
            objects,
            store: Mutex::new(disk.store),
            recent_writers: Mutex::default(),
            segments: Arc::new(disk.segments),
            disk_reads: Semaphore::new(DISK_READS_MAX),
            // No lease of an earlier process was granted after this time.
            started_at: recovery_start,
            tasks,
            unarchived_logs,
            durable_sector: watch::Sender::new(control.durable_sector),
            failure: watch::Sender::new(None),
            is_stopped: Arc::default(),
        });
        // Hands over the recovered logs that need an archiver.
        shared.update_store(|_| {});
        let mut background_tasks = JoinSet::new();
        background_tasks.spawn(archive::run_archivers(shared.clone(), unarchived_receiver));
        background_tasks.spawn(archive::decide_abandoned_tails(shared.clone()));
        background_tasks.spawn(archive::repair_archive_ends(shared.clone()));
        background_tasks.spawn(reclaim::reclaim_segments(shared.clone(), disk.control_file));
        background_tasks.spawn(maintenance::preallocate_segments(shared.clone()));
        background_tasks.spawn(maintenance::flush_hints(shared.clone()));
        background_tasks.spawn(maintenance::sweep_logs(shared.clone(), disk.index_file));
        background_tasks.spawn(erasure::erase_pending_logs(shared.clone()));
        background_tasks.spawn(backup::watch_hold(shared.clone()));
        background_tasks.spawn(scrub::scrub_journal(shared.clone()));
        background_tasks.spawn(crate::removal::watch_removal(
            shared.clone(),
            deadline_sender,
        ));
        let append_thread =
            spawn_append_thread(shared.clone(), task_receiver, disk.restart_record)?;
        crate::removal::wait_for_first_check(&shared).await;
        Ok(Self {
            lease_streams: spawn_lease_thread(shared.clone())?,
            shared,
            background_tasks,
            append_thread: Some(append_thread),
        })
    }

    pub fn get_disk(&self) -> DiskId {
        self.shared.disk
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.shared.store.lock().incarnation
    }

    /// Configurations store a member's address, so a disk is unreachable at any other.
    pub(crate) fn check_address(&self, address: &str) -> anyhow::Result<()> {
        match self.shared.store.lock().find_own_address() {
            Some(expected) if expected != address => anyhow::bail!(
                "the logs on this disk expect this node at {expected}, not at {address}: keep \
                 that address, or join as a new member with an empty data directory"
            ),
            _ => Ok(()),
        }
    }

    pub fn build_copy_check(&self) -> node::CopyCheck {
        let shared = self.shared.clone();
        Arc::new(move |objects| Box::pin(archive::check_copy(shared.clone(), objects)))
    }

    pub fn build_monitor(&self) -> Monitor {
        Monitor(self.shared.clone())
    }

    pub fn build_router(&self) -> rpc::Router {
        let shared = &self.shared;
        let (tasks, lease_streams) = (shared.tasks.clone(), self.lease_streams.downgrade());
        rpc::Router::new()
            .limit_response_memory(shared.settings.memory.read_bytes)
            .add_route(shared.clone(), |shared, CallAcceptor(request)| async move {
                shared
                    .run_task(|sender| Task::Call(Box::new(request), sender))
                    .await
            })
            .add_route(shared.clone(), crate::removal::exchange_destroyed_disks)
            .add_route(shared.clone(), reads::read_committed)
            .add_route(shared.clone(), reads::wait_for_commit)
            .add_route(shared.clone(), read_archived_records)
            .add_route(shared.clone(), reads::read_stored)
            .add_route(shared.clone(), backup::wait_for_backup)
            .add_route(shared.clone(), archive::archive_log)
            .add_route(shared.clone(), archive::exchange_archived)
            .add_route(shared.clone(), backup::exchange_backed_up)
            .add_route(shared.clone(), erasure::erase_tenant)
            .add_route(shared.clone(), kept_records::keep_record)
            .add_route(shared.clone(), kept_records::list_records)
            .add_route(shared.clone(), kept_records::read_kept_record)
            .add_route(shared.clone(), kept_records::release_records)
            .add_route(shared.clone(), freeze::freeze_logs)
            .add_route(shared.clone(), freeze::inspect_log)
            // A full queue closes the stream, and the writer connects again.
            .route_streams(move |incoming| {
                if !incoming.is_urgent() {
                    let _ = tasks.try_send(Task::AcceptStream(incoming));
                } else if let Some(lease_streams) = lease_streams.upgrade() {
                    let _ = lease_streams.try_send(incoming);
                }
            })
    }

    /// Returns when the service has stopped answering protocol requests by itself. Cancel-safe.
    pub async fn wait_for_failure(&mut self) -> Failure {
        let mut failure = self.shared.failure.subscribe();
        loop {
            if let Some(failure) = failure.borrow_and_update().clone() {
                return failure;
            }
            tokio::select! {
                _ = failure.changed() => {}
                Some(result) = self.background_tasks.join_next() => {
                    let result = result.unwrap_or_else(|error| Err(error.into()));
                    let error = result.err().unwrap_or(anyhow::anyhow!("it returned"));
                    let message = format!("a background task of the log node failed: {error:#}");
                    self.shared.report_failure(Failure::Fatal(message));
                }
            }
        }
    }

    /// Writes pending hints and stops. After [`Failure::DiskInvalid`], retires the journal.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        self.background_tasks.shutdown().await;
        let _ = self.shared.tasks.send(Task::Stop).await;
        let (shared, append_thread) = (self.shared.clone(), self.append_thread.take());
        run_blocking(move || {
            // A panic has been reported as a failure.
            let _ = append_thread.map(JoinHandle::join);
            *shared.is_stopped.write() = true;
            match *shared.failure.borrow() {
                Some(Failure::DiskInvalid(_)) => retire_journal(&shared.settings.data_directory),
                Some(Failure::Fatal(_)) | None => Ok(()),
            }
        })
        .await
        .context("cannot retire the journal")
    }
}

pub struct Monitor(Arc<Shared>);

impl Monitor {
    /// Counts the logs in recent use.
    pub fn count_active_logs(&self) -> u64 {
        self.0.store.lock().active.len() as u64
    }

    /// Returns whether the journal refuses frames until the file system has more space, whatever is archived.
    pub fn is_device_too_small(&self) -> bool {
        self.0.store.lock().budget.is_device_too_small()
    }

    pub fn get_durable_sector(&self) -> u64 {
        *self.0.durable_sector.borrow()
    }

    pub fn list_recent_writers(&self) -> Vec<TenantId> {
        Vec::from_iter(self.0.recent_writers.lock().iter_tenants(Instant::now()))
    }

    /// Returns once the append thread has completed a round, or has stopped.
    pub async fn flush_journal(&self) {
        let _ = self.0.flush_journal().await;
    }
}

impl Drop for LogService {
    fn drop(&mut self) {
        let _ = self.shared.tasks.try_send(Task::Stop);
    }
}

fn spawn_append_thread(
    shared: Arc<Shared>,
    tasks: mpsc::Receiver<Task>,
    restart_record: RestartRecord,
) -> std::io::Result<JoinHandle<()>> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let thread = std::thread::Builder::new().name("log-append".into());
    thread.spawn(move || {
        let run_loop = || {
            let runtime = builder.enable_all().build();
            let runtime = runtime.map_err(|error| Failure::Fatal(error.to_string()))?;
            // The loop limits each round itself.
            let append_loop = tokio::task::unconstrained(async {
                AppendLoop::new(shared.clone(), tasks, restart_record)
                    .serve_requests()
                    .await
            });
            runtime
                .block_on(tasks::catch_panic("the append thread", append_loop))
                .map_err(|panic| Failure::Fatal(panic.to_string()))?
        };
        if let Err(failure) = run_loop() {
            shared.report_failure(failure);
        }
    })
}
