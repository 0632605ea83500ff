//! Snapshot computes: PostgreSQL on a branch's pages at one LSN, with no log and no catalog record.
//!
//! **Invariant:** a snapshot compute's WAL is discarded, only service sessions reach it, and it is
//! killed when its last stream closes. So nothing remains of it after a controller's failure.

use crate::{
    host::Host,
    postgres::{DataDirectory, Process, ServerLog},
    readiness::register_descriptor,
    server::{create_command, create_directory, limit_resources},
};
use anyhow::Context;
use commit_channel::{HostEnd, OPERATOR_SOCKET_DIRECTORY};
use compute_storage::{ComputeRole, ComputeStorage};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    controller::{BranchSelector, GetComputeSpec},
    ingress::SnapshotSpec,
};
use std::{
    collections::HashMap,
    convert::Infallible,
    os::fd::OwnedFd,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{io::unix::AsyncFd, sync::OnceCell};
use types::{ComputeSpec, UnloggedTables};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const SPEC_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// The snapshot computes of one host, by `SnapshotSpec::id`.
#[derive(Default)]
pub struct Snapshots(Mutex<HashMap<u64, Weak<Snapshot>>>);

#[derive(Default)]
pub struct Snapshot(OnceCell<SnapshotServer>);

/// Dropping it kills the processes.
struct SnapshotServer {
    _postmaster: Process,
    directory: Arc<DataDirectory>,
}

impl Snapshots {
    pub fn get_or_insert(&self, id: u64) -> Arc<Snapshot> {
        let mut snapshots = self.0.lock();
        snapshots.retain(|_, snapshot| snapshot.strong_count() > 0);
        let snapshot = snapshots.get(&id).and_then(Weak::upgrade);
        let snapshot = snapshot.unwrap_or_default();
        snapshots.insert(id, Arc::downgrade(&snapshot));
        snapshot
    }
}

impl Snapshot {
    /// Starts the server unless it runs, and returns the directory of its operator socket.
    pub async fn start_server(
        &self,
        host: &Arc<Host>,
        spec: &ComputeSpec,
        snapshot: SnapshotSpec,
    ) -> rpc::Result<PathBuf> {
        let server = self.0.get_or_try_init(|| async {
            let start = SnapshotServer::start(host, spec, snapshot);
            tokio::time::timeout(START_TIMEOUT, start).await?
        });
        let server = server.await.map_err(|error: anyhow::Error| {
            let kind = error.downcast_ref::<rpc::Error>().map(|error| error.kind);
            let error = error.context(format!("cannot start a compute at {}", snapshot.lsn));
            kind.unwrap_or(ErrorKind::Unavailable).with_message(error)
        })?;
        Ok(server
            .directory
            .get_short_path()
            .join(OPERATOR_SOCKET_DIRECTORY))
    }
}

impl SnapshotServer {
    #[tracing::instrument(name = "snapshot", skip_all, fields(branch = %spec.branch.log.key, lsn = %snapshot.lsn))]
    async fn start(
        host: &Arc<Host>,
        spec: &ComputeSpec,
        snapshot: SnapshotSpec,
    ) -> anyhow::Result<Self> {
        let start_time = std::time::Instant::now();
        let build = host
            .get_installation(spec.postgres_version)?
            .check_build()?;
        let directory = Arc::new(create_directory(host, spec)?);
        let owner = directory.get_owner_id().map(|id| (id, id));
        let _permit = host.copy_starts.acquire_permit().await;
        let prepared = host.storage.prepare_compute(
            spec,
            ComputeRole::Snapshot,
            snapshot.lsn,
            directory.get_path(),
            owner,
        );
        let prepared = prepared.await?;

        let channel = HostEnd::create()?;
        channel.set_start_lsn(snapshot.lsn.0 + prepared.checkpoint_wal.len() as u64);
        channel.set_unlogged_ephemeral(spec.settings.unlogged_tables == UnloggedTables::Ephemeral);
        channel.set_lease(u64::MAX);
        channel.set_verified_time(u64::MAX);
        let (mut command, buffers) =
            create_command(host, spec, &directory, &channel, &prepared.descriptors)
                .context("cannot configure PostgreSQL")?;
        directory.write_file("postgresql.auto.conf", "autovacuum = off\n")?;
        let control_groups = limit_resources(host, spec, &mut command);
        let wakeup = register_descriptor(channel.get_wakeup_descriptor().try_clone_to_owned()?)?;
        let (postmaster, pipe) = host.launcher.launch_process(command).await?;
        let output = Arc::new(ServerLog::start(pipe));
        let serve_pages = track_page_shards(host.clone(), spec.clone(), prepared.storage);
        // The directory, its user ID and the control groups must outlive every process.
        let (server_log, resources) =
            (output.clone(), (directory.clone(), control_groups, buffers));
        tokio::spawn(async move {
            let active_count = metrics::gauge!("bunting_compute_snapshots_active");
            active_count.increment(1);
            tokio::select! {
                () = server_log.wait_until_closed() => {}
                () = discard_wal(channel, wakeup) => {}
                never = serve_pages => match never {},
            }
            drop(resources);
            active_count.decrement(1);
        });
        output.wait_until_ready().await?;
        if build.needs_self_test {
            crate::postgres::run_self_test(&directory).await?;
        }
        tracing::info!(pid = postmaster.get_id(), total_time = ?start_time.elapsed(), "started");
        Ok(Self {
            _postmaster: postmaster,
            directory,
        })
    }
}

/// Reports all WAL as durable as soon as PostgreSQL has written it.
async fn discard_wal(channel: HostEnd, wakeup: AsyncFd<OwnedFd>) {
    loop {
        channel.arm_wakeup();
        channel.read_wal(usize::MAX, |_| {});
        channel.set_durable_lsn(channel.get_published_lsn());
        // This fails only while the runtime shuts down.
        let Ok(mut readiness) = wakeup.readable().await else {
            return;
        };
        readiness.clear_ready();
    }
}

/// Follows the tenant's shards to other page nodes.
async fn track_page_shards(
    host: Arc<Host>,
    mut spec: ComputeSpec,
    storage: ComputeStorage,
) -> Infallible {
    loop {
        storage.wait_for_page_failure().await;
        let request = GetComputeSpec {
            tenant_name: spec.tenant_name.clone(),
            branch: BranchSelector::Snapshot(spec.branch.log.key.branch),
            failed_version: Some(spec.branch.catalog_version),
        };
        if let Ok(current) = host.node.directory.call_controller(&request).await {
            spec = current;
            storage.update_spec(&spec);
        }
        tokio::time::sleep(SPEC_REFRESH_INTERVAL).await;
    }
}
