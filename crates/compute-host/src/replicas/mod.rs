//! Read replicas: hot standbys on a branch's own storage, whose reads see every acknowledged commit.
//!
//! A replica has no catalog record and nothing to save. Any failure ends it, and the next client starts
//! another at the head of the log.

mod feed;
mod log_clocks;
mod rounds;
mod server;
mod visibility;

pub use feed::Feed;
pub use visibility::await_visibility;

use crate::{host::Host, snapshot::SnapshotServer};
use commit_channel::get_boot_time_nanoseconds;
use compute_protocol::ReplicaAuthority;
use log_client::LogClient;
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    replicas::{HoldHorizon, ListReplicas, ReplicaGrant, ReplicaTarget},
};
use rustix::process::Signal;
use std::{
    net::IpAddr,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};
use types::{BranchKey, Lsn};

/// After this time without a quorum, the proxy may try another replica.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Replicas {
    running: Mutex<Vec<Arc<Replica>>>,
    /// Shares no stream and no thread with a writer.
    log_client: OnceLock<LogClient>,
}

pub struct Replica {
    index: usize,
    grant: watch::Sender<Arc<ReplicaGrant>>,
    authority: Mutex<ReplicaAuthority>,
    /// `None` during the start, and an error after the end.
    server: watch::Sender<Option<rpc::Result<Arc<SnapshotServer>>>>,
    /// The end of the log that the walreceiver has been sent.
    received_lsn: watch::Sender<Lsn>,
    /// The arrival of the latest client, and the start of the latest finished round, on `CLOCK_BOOTTIME`.
    admission_time: AtomicU64,
    verified_time: watch::Sender<u64>,
    admission_notice: Notify,
}

impl Replicas {
    fn get_log_client(&self, host: &Host) -> &LogClient {
        (self.log_client).get_or_init(|| LogClient::new(host.node.client.clone()))
    }

    pub fn find_socket_path(&self, postmaster_pid: u32) -> Option<PathBuf> {
        let running = self.running.lock();
        let mut servers = running
            .iter()
            .filter_map(|it| it.server.borrow().clone()?.ok());
        let server = servers.find(|it| it.postmaster.get_id() == postmaster_pid)?;
        Some(server.get_socket_path())
    }

    /// Returns whether `replica` is removed, so that no client is admitted to it any more.
    fn remove_if(&self, replica: &Replica, condition: impl FnOnce() -> bool) -> bool {
        let mut running = self.running.lock();
        let is_met = condition();
        running.retain(|it| !(is_met && std::ptr::eq(&**it, replica)));
        metrics::gauge!("bunting_replicas_active").set(running.len() as f64);
        is_met
    }

    fn get_or_start_replica(
        &self,
        host: &Arc<Host>,
        target: ReplicaTarget,
        time: u64,
    ) -> Arc<Replica> {
        let ReplicaTarget { grant, index } = target;
        let mut running = self.running.lock();
        let is_target =
            |it: &&Arc<Replica>| it.index == index && it.get_grant().has_same_replicas(&grant);
        if let Some(replica) = running.iter().find(is_target) {
            replica.admission_time.fetch_max(time, SeqCst);
            replica.update_grant(grant);
            return replica.clone();
        }
        let replica = Arc::new(Replica {
            index,
            grant: watch::Sender::new(Arc::new(grant)),
            authority: Mutex::default(),
            server: watch::Sender::new(None),
            received_lsn: watch::Sender::new(Lsn::ZERO),
            admission_time: time.into(),
            verified_time: watch::Sender::new(0),
            admission_notice: Notify::new(),
        });
        running.push(replica.clone());
        metrics::gauge!("bunting_replicas_active").set(running.len() as f64);
        tokio::spawn(run_replica(host.clone(), replica.clone()));
        replica
    }
}

impl Replica {
    fn get_grant(&self) -> Arc<ReplicaGrant> {
        self.grant.borrow().clone()
    }

    /// `grant` must have the same replicas. An older one is ignored.
    fn update_grant(&self, grant: ReplicaGrant) {
        self.grant.send_if_modified(|current| {
            let is_newer = grant.spec.branch.catalog_version > current.spec.branch.catalog_version;
            if is_newer {
                *current = Arc::new(grant);
            }
            is_newer
        });
    }
}

async fn run_replica(host: Arc<Host>, replica: Arc<Replica>) {
    let run = host
        .node
        .shutdown
        .run_until_cancelled(replica.run_server(&host));
    let error = tasks::catch_panic("a replica", run)
        .await
        .ok()
        .flatten()
        .and_then(Result::err);
    host.replicas.remove_if(&replica, || true);
    let branch = replica.get_grant().spec.branch.log.key;
    let error = error.map(|error| {
        tracing::info!(%branch, error = format!("{error:#}"), "a replica ends");
        let kind = error.downcast_ref::<rpc::Error>().map(|error| error.kind);
        kind.unwrap_or(ErrorKind::Unavailable).with_message(error)
    });
    let error = error.unwrap_or(ErrorKind::Unavailable.with_message("the replica has stopped"));
    if let Some(Ok(server)) = replica.server.send_replace(Some(Err(error))) {
        // A fast shutdown tells the clients. Dropping the server kills what remains.
        server.postmaster.send_signal(Signal::INT);
        let _ = timeout(SHUTDOWN_TIMEOUT, server.output.wait_until_closed()).await;
    }
}

/// Returns the replica's socket, once a round that began after the call has confirmed its grant.
pub async fn admit_client(
    host: &Arc<Host>,
    target: ReplicaTarget,
    client_address: Option<IpAddr>,
) -> rpc::Result<PathBuf> {
    let time = get_boot_time_nanoseconds();
    let replica = host.replicas.get_or_start_replica(host, target, time);
    replica.admission_notice.notify_one();
    let (mut servers, mut rounds) = (
        replica.server.subscribe(),
        replica.verified_time.subscribe(),
    );
    let wait_for_round = async {
        drop(replica.server.subscribe().wait_for(Option::is_some).await);
        drop(rounds.wait_for(|verified_time| *verified_time > time).await);
    };
    tokio::select! {
        result = timeout(ADMISSION_TIMEOUT, wait_for_round) => result.map_err(|_| {
            ErrorKind::Unavailable.with_message("the replica has not reached the end of the log")
        })?,
        _ = servers.wait_for(|server| matches!(server, Some(Err(_)))) => {}
    }
    let server = replica
        .server
        .borrow()
        .clone()
        .expect("the start has ended")?;
    let allowed = &replica.get_grant().spec.settings.allowed_addresses;
    allowed.check_address(client_address)?;
    // The client counts only once it has logged in.
    replica
        .admission_time
        .fetch_max(get_boot_time_nanoseconds(), SeqCst);
    Ok(server.get_socket_path())
}

pub async fn list_replicas(host: Arc<Host>, _: ListReplicas) -> rpc::Result<Vec<BranchKey>> {
    let running = host.replicas.running.lock();
    Ok(Vec::from_iter(
        running.iter().map(|it| it.get_grant().spec.branch.log.key),
    ))
}

/// Runs on the writer's host.
pub async fn hold_horizon(host: Arc<Host>, request: HoldHorizon) -> rpc::Result<()> {
    if let Some(storage) = host
        .get_compute(request.key)
        .and_then(|it| it.get_storage())
    {
        storage.hold_horizon(request.replica_id, request.oldest_xid);
    }
    Ok(())
}
