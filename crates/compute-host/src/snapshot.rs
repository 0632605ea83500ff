//! Snapshot computes: PostgreSQL on a branch's pages at one LSN, with no log and no catalog record.
//!
//! **Invariant:** a writable snapshot compute's WAL is discarded, only service sessions reach it, and it is
//! killed when its last stream closes. So nothing remains of it after a controller's failure. Clients
//! reach only the read-only ones of [`instants`].

pub mod instants;

use crate::{
    host::Host,
    postgres::{CLIENT_SOCKET_DIRECTORY, DataDirectory, Process, SOCKET_FILE_NAME, ServerLog},
    postmasters::PendingServer,
    readiness::register_descriptor,
    replicas::Feed,
};
use anyhow::Context;
use commit_channel::{HostEnd, OPERATOR_SOCKET_DIRECTORY};
use compute_storage::{ComputeRole, ComputeStorage};
use parking_lot::Mutex;
use pg_boot::ControlFile;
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
use types::{ComputeSpec, Lsn, UnloggedTables, names::OWNER_ROLE};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const SPEC_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// The snapshot computes of one host.
#[derive(Default)]
pub struct Snapshots {
    /// By `SnapshotSpec::id`.
    writable: Mutex<HashMap<u64, Weak<Snapshot>>>,
    pub instants: instants::Instants,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Writable,
    /// A hot standby with no source of WAL, which admits only the owner. A writable server would
    /// acknowledge a client's commit, and discard it.
    ReadOnly,
    /// A hot standby that replays the log from there on. See [`crate::replicas`].
    Replica,
}

#[derive(Default)]
pub struct Snapshot(OnceCell<SnapshotServer>);

/// Dropping it kills the processes.
pub struct SnapshotServer {
    pub postmaster: Process,
    pub channel: Arc<HostEnd>,
    pub output: Arc<ServerLog>,
    pub directory: Arc<DataDirectory>,
    pub storage: Arc<ComputeStorage>,
    pub feed: Option<Feed>,
    /// Whether it has started directly after the checkpoint of a writer's clean stop or start.
    pub follows_checkpoint: bool,
}

impl Snapshots {
    pub fn get_or_insert(&self, id: u64) -> Arc<Snapshot> {
        let mut snapshots = self.writable.lock();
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
        let start = || SnapshotServer::start(host, spec, snapshot.lsn, Access::Writable);
        let server = self.0.get_or_try_init(start).await?;
        Ok(server
            .directory
            .get_short_path()
            .join(OPERATOR_SOCKET_DIRECTORY))
    }
}

impl SnapshotServer {
    /// Like `start`, and runs the self-test if the build needs it. That test writes, which a standby refuses.
    pub async fn start_standby(
        host: &Arc<Host>,
        spec: &ComputeSpec,
        lsn: Lsn,
        access: Access,
    ) -> rpc::Result<Self> {
        let test_build = async {
            let installation = host.get_installation(spec.postgres_version);
            if installation.is_ok_and(|it| it.check_build().is_ok_and(|it| it.needs_self_test)) {
                Self::start(host, spec, lsn, Access::Writable).await?;
            }
            Ok(())
        };
        let check_upgrade = Self::check_upgrade(host, spec, lsn, access);
        let start = Self::start(host, spec, lsn, access);
        Ok(tokio::try_join!(start, test_build, check_upgrade)?.0)
    }

    /// Fails if a standby would use an index that an upgrade by 0.2.0 has outdated, which only a writer can repair.
    /// It asks another server, because a standby admits no superuser, or no query before it follows the log.
    async fn check_upgrade(
        host: &Arc<Host>,
        spec: &ComputeSpec,
        lsn: Lsn,
        access: Access,
    ) -> rpc::Result<()> {
        if spec.branch.upgrade.is_none_or(|it| lsn < it.end_lsn) {
            return Ok(());
        }
        let server = Self::start(host, spec, lsn, Access::Writable).await?;
        match crate::upgrade::has_unrepaired_index(&server.directory).await {
            Ok(false) => Ok(()),
            // The replica then wakes the writer, and starts at a later LSN.
            Ok(true) if access == Access::Replica => {
                Err(ErrorKind::Superseded.with_message("the writer has not repaired the upgrade"))
            }
            Ok(true) => Err(ErrorKind::InvalidRequest.with_message(
                "at this instant, text search indexes can miss rows, because release 0.2.0 has upgraded \
                 the branch's PostgreSQL; use `bunting restore`, whose copy rebuilds them",
            )),
            Err(error) => Err(ErrorKind::Unavailable.with_message(anyhow::Error::from(error))),
        }
    }

    pub fn get_socket_path(&self) -> PathBuf {
        let directory = self.directory.get_short_path();
        directory
            .join(CLIENT_SOCKET_DIRECTORY)
            .join(SOCKET_FILE_NAME)
    }

    async fn start(
        host: &Arc<Host>,
        spec: &ComputeSpec,
        lsn: Lsn,
        access: Access,
    ) -> rpc::Result<Self> {
        let launch =
            tokio::time::timeout(START_TIMEOUT, Self::launch_server(host, spec, lsn, access));
        let result = launch.await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| {
            let kind = error.downcast_ref::<rpc::Error>().map(|error| error.kind);
            let error = error.context(format!("cannot start a compute at {lsn}"));
            kind.unwrap_or(ErrorKind::Unavailable).with_message(error)
        })
    }

    #[tracing::instrument(name = "snapshot", skip_all, fields(branch = %spec.branch.log.key, %lsn))]
    async fn launch_server(
        host: &Arc<Host>,
        spec: &ComputeSpec,
        lsn: Lsn,
        access: Access,
    ) -> anyhow::Result<Self> {
        let start_time = std::time::Instant::now();
        let is_replica = access == Access::Replica;
        let build = host
            .get_installation(spec.postgres_version)?
            .check_build()?;
        let pending = PendingServer::reserve(host, spec, build)?;
        let directory = pending.directory.clone();
        let owner = directory.get_owner_id().map(|id| (id, id));
        let _permit = host
            .copy_starts
            .acquire_permit(spec.branch.log.key.tenant)
            .await;
        let prepared = host.storage.prepare_compute(
            spec,
            if is_replica {
                ComputeRole::Replica
            } else {
                ComputeRole::Snapshot
            },
            lsn,
            directory.get_path(),
            owner,
        );
        let prepared = prepared.await?;

        let channel = Arc::new(HostEnd::create()?);
        channel.set_start_lsn(lsn.0 + prepared.checkpoint_wal.len() as u64);
        channel.set_unlogged_ephemeral(spec.settings.unlogged_tables == UnloggedTables::Ephemeral);
        channel.set_lease(u64::MAX);
        if !is_replica {
            channel.set_verified_time(u64::MAX);
        }
        directory.write_file("postgresql.auto.conf", "autovacuum = off\n")?;
        if access == Access::ReadOnly {
            configure_standby(&directory).context("cannot configure a standby")?;
        }
        let feed = is_replica
            .then(|| Feed::configure_server(&directory))
            .transpose()?;
        let wakeup = register_descriptor(channel.get_wakeup_descriptor().try_clone_to_owned()?)?;
        let started = pending.start_server(host, spec, &channel, &prepared.descriptors);
        let started = started.await?;
        let (postmaster, output) = (
            started.postmaster,
            Arc::new(ServerLog::start(started.output)),
        );
        let storage = Arc::new(prepared.storage);
        let serve_pages = track_page_shards(host.clone(), spec.clone(), storage.clone());
        // The directory, its user ID and the control groups must outlive every process.
        let (server_log, resources) = (
            output.clone(),
            (directory.clone(), started.control_groups, started.buffers),
        );
        let discard = discard_wal(channel.clone(), wakeup);
        tokio::spawn(async move {
            let active_count = metrics::gauge!("bunting_compute_snapshots_active");
            active_count.increment(1);
            tokio::select! {
                () = server_log.wait_until_closed() => {}
                () = discard, if !is_replica => {}
                never = serve_pages => match never {},
            }
            drop(resources);
            active_count.decrement(1);
        });
        output.wait_until_ready().await?;
        match access {
            _ if !build.needs_self_test => {}
            Access::Writable => crate::postgres::run_self_test(&directory).await?,
            Access::ReadOnly | Access::Replica => {
                crate::postgres::check_owner_authentication(&directory).await?
            }
        }
        tracing::info!(pid = postmaster.get_id(), total_time = ?start_time.elapsed(), "started");
        Ok(Self {
            postmaster,
            channel,
            output,
            directory,
            storage,
            feed,
            follows_checkpoint: prepared.ends_with_checkpoint,
        })
    }
}

/// Old catalogs have dropped roles and old passwords, so only the owner may log in. The shim checks
/// that role's password against a file.
fn configure_standby(directory: &DataDirectory) -> anyhow::Result<()> {
    let path = directory.get_path().join(ControlFile::PATH);
    let mut control_file = ControlFile::decode(&std::fs::read(&path)?)?;
    control_file.allow_hot_standby();
    std::fs::write(path, control_file.encode())?;
    directory.write_file("standby.signal", "")?;
    let settings = "primary_conninfo = ''\nrestore_command = ''\n\
        recovery_prefetch = off\nwal_retrieve_retry_interval = 1h\n";
    directory.write_file("postgresql.auto.conf", settings)?;
    let rules = format!("local all {OWNER_ROLE} trust\nhost all {OWNER_ROLE} all trust\n");
    Ok(directory.write_file("pg_hba.conf", &rules)?)
}

/// Reports all WAL as durable as soon as PostgreSQL has written it.
async fn discard_wal(channel: Arc<HostEnd>, wakeup: AsyncFd<OwnedFd>) {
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
    storage: Arc<ComputeStorage>,
) -> Infallible {
    loop {
        storage.wait_for_page_failure().await;
        let request = GetComputeSpec {
            client_address: None,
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
