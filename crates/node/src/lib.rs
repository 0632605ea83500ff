//! What every server role shares: options, registration, pings, telemetry and shutdown.

mod backup_calls;
mod directory;
mod format_upgrade;
mod heartbeat_history;
mod host_label;
mod host_label_object;
mod identity_object;
mod memory;
mod options;
mod pending_uploads;
mod probe_targets;
mod reachability;
mod recent_tenants;
mod record;
mod resident_memory;
mod self_checks;
mod silence;
mod store_claim;
mod store_clock;
mod store_heartbeat;
mod store_identity;
mod store_probe;
mod telemetry;
mod threads;
mod timeouts;
mod tls;

pub use directory::NodeDirectory;
pub use host_label::{HostLabel, HostLabelKey, TenantHash};
pub use identity_object::{
    Identity, StoreId, create_store_identity, read_identity, write_recovered_identity,
};
pub use memory::release_freed_memory;
pub use options::{NodeOptions, Secret, parse_name};
pub use pending_uploads::replace_file;
pub use reachability::watch_reachability;
pub use recent_tenants::RecentTenants;
pub use record::{Condition, NodeRecord, NodeStatus, Ping, PingPeer, ReadMetrics, Role};
pub use resident_memory::{limit_resident_memory, read_memory_limit};
pub use self_checks::DISK_STALL_SECONDS_MIN;
pub use silence::wait_for_silence;
pub use store_claim::StoreClaim;
pub use store_identity::CopyCheck;
pub use store_probe::{GetStoreLocation, SetStoreProbe};
pub use telemetry::{LogFormat, init_logging};
pub use threads::{RuntimeThread, RuntimeThreads, get_thread_count};
pub use timeouts::Timeouts;
pub use tls::{TlsOptions, read_certificates};

use anyhow::Context;
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use tokio::{
    net::{TcpListener, TcpSocket},
    signal::unix::{SignalKind, signal},
};
use tokio_util::sync::CancellationToken;
use types::{ClusterFormat, DiskId, FormatVersion, NodeAddress, TenantId, Timestamp};

/// Exists in the data directory of a log node whose cluster has a backup.
pub const KEPT_RECORDS_DIRECTORY_NAME: &str = "kept-records";
/// In the data directory of a controller. It describes the store that the node remembers.
pub const CATALOG_VERSIONS_FILE_NAME: &str = "catalog.versions";
const LOCK_FILE_NAME: &str = "node.lock";
/// The subdirectories in which some role deletes files at its start.
const CACHE_DIRECTORY_NAMES: [&str; 3] = ["cache", "computes", "layers"];
const LISTEN_BACKLOG: u32 = 4096;

/// One running server process. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    pub role: Role,
    pub address: NodeAddress,
    pub zone: String,
    /// Absolute, existing, and locked against a second process.
    pub data_directory: PathBuf,
    pub client: rpc::Client,
    pub credentials: rpc::Credentials,
    pub format: ClusterFormat,
    pub host_labels: HostLabelKey,
    pub timeouts: Timeouts,
    pub objects: ObjectClient,
    pub directory: NodeDirectory,
    /// Cancelled on SIGTERM or SIGINT.
    pub shutdown: CancellationToken,
    store_id: tokio::sync::watch::Receiver<Option<StoreId>>,
    store_location: String,
    store_gates: store_identity::StoreGates,
    store_clock: store_clock::StoreClock,
    load: Arc<AtomicU64>,
    condition: Arc<Mutex<Condition>>,
    /// By name, the `Condition::recent_tenants` of the nodes that `watch_reachability` pings.
    peer_tenants: Arc<Mutex<HashMap<String, Vec<TenantId>>>>,
    listener: Arc<Mutex<Option<TcpListener>>>,
    telemetry: telemetry::Telemetry,
    _lock_file: Arc<File>,
}

impl Node {
    /// Sets up logging and metrics, locks the data directory and binds the listeners.
    pub async fn start(role: Role, options: NodeOptions) -> anyhow::Result<Self> {
        init_logging(options.log_format);
        let format = ClusterFormat::new(FormatVersion::V2);
        let (secret, accepted_secret) = options.get_secrets();
        let claim = store_claim::StoreClaim::from_secrets(secret, accepted_secret);
        let host_labels = HostLabelKey::from_secret(secret);
        let credentials = rpc::Credentials::from_secrets(secret, accepted_secret)?
            .with_loopback_encryption(options.encrypt_loopback)
            .with_format(format.clone())
            .with_zone(&options.zone);
        let (data_directory, lock_file) = lock_data_directory(&options.data_directory)?;
        let listener = bind_listener(options.listen)?;
        let address = match options.advertise {
            Some(address) => address,
            None if options.listen.ip().is_unspecified() => {
                anyhow::bail!("--listen {} needs --advertise HOST:PORT", options.listen)
            }
            None => listener.local_addr()?.to_string(),
        };
        let client = rpc::Client::new(credentials.clone());
        let store_location = store_identity::format_location(&options.object_store);
        let objects = ObjectClient::new(&options.object_store)?;
        let prober = store_probe::StoreProber {
            directory: NodeDirectory::new(objects.clone(), client.clone()),
            objects,
            location: store_location.clone(),
            client: client.clone(),
            own_address: address.clone(),
        };
        let (objects, store_id, store_gates) = store_identity::connect_store(
            prober,
            claim,
            role,
            &data_directory,
            &format,
            &credentials,
        )?;
        let host = address.rsplit_once(':').map_or(&*address, |(host, _)| host);
        let condition = Condition {
            program_version: Some(env!("CARGO_PKG_VERSION").to_owned()),
            format_version_max: FormatVersion::NEWEST,
            machine: options.machine.unwrap_or_else(|| host.to_owned()),
            ..Condition::default()
        };
        let directory = NodeDirectory::new(objects.clone(), client.clone());
        let node = Self {
            role,
            address: NodeAddress {
                name: options.name,
                address,
            },
            zone: options.zone,
            data_directory,
            directory: match role {
                Role::Controller => directory.with_exact_listings(),
                _ => directory,
            },
            client,
            credentials,
            format,
            host_labels,
            objects,
            timeouts: if options.short_timeouts {
                Timeouts::SHORT
            } else {
                Timeouts::DEFAULT
            },
            shutdown: watch_signals()?,
            store_id,
            store_location,
            store_gates,
            store_clock: Arc::default(),
            load: Arc::default(),
            peer_tenants: Arc::default(),
            condition: Arc::new(Mutex::new(condition)),
            listener: Arc::new(Mutex::new(Some(listener))),
            telemetry: telemetry::Telemetry::start(role, options.metrics_listen)?,
            _lock_file: Arc::new(lock_file),
        };
        if role == Role::Controller {
            tasks::spawn_critical_loop("the store's clock", node.clone().watch_store_clock());
            tasks::spawn_critical_task("the format upgrade", node.clone().upgrade_format());
        }
        node.load_host_label_key();
        node.resume_pending_uploads();
        Ok(node)
    }

    /// Returns `None` until the object store is verified.
    pub fn get_store_id(&self) -> Option<StoreId> {
        *self.store_id.borrow()
    }

    /// Returns at once unless the store's location is new to this node, and no peer is known to use it.
    pub async fn wait_for_confirmed_store(&self) {
        let mut confirmation = self.store_gates.is_confirmed.subscribe();
        // `self` keeps the sender.
        let _ = confirmation.wait_for(|is_confirmed| *is_confirmed).await;
    }

    /// A log node or a controller must call this, or it accepts no new location of its store.
    pub fn set_copy_check(&self, check: CopyCheck) {
        self.store_gates.copy_check.send_replace(Some(check));
    }

    /// Sets the number of active branches, which controllers use for placement.
    pub fn set_load(&self, active_branch_count: u64) {
        self.load.store(active_branch_count, Ordering::Relaxed);
    }

    /// Replaces the text that `/metrics` appends. The recorder itself cannot remove a series.
    pub fn set_transient_metrics(&self, text: String) {
        *self.telemetry.transient_metrics.lock() = text;
    }

    /// Changes what the replies to pings report.
    pub fn update_condition(&self, change: impl FnOnce(&mut Condition)) {
        change(&mut self.condition.lock());
    }

    /// Returns whether the storage node `peer` has recently served a tenant other than `tenant`.
    pub fn has_other_tenant(&self, peer: &NodeAddress, tenant: TenantId) -> bool {
        let peer_tenants = self.peer_tenants.lock();
        let mut tenants = peer_tenants.get(&peer.name).into_iter().flatten();
        tenants.any(|other| *other != tenant)
    }

    /// Serves `router` and pings, registers the node in the background, and returns once
    /// `shutdown` is cancelled. Calls are served until the process exits, so the role can drain.
    pub async fn serve_requests(
        &self,
        router: rpc::Router,
        disk: Option<DiskId>,
    ) -> anyhow::Result<()> {
        let listener = self.listener.lock().take();
        let listener = listener.context("Node::serve was called twice")?;
        let record = NodeRecord {
            node: self.address.clone(),
            role: self.role,
            zone: self.zone.clone(),
            disk,
        };
        let start_id = rand::random();
        let state = (record.clone(), self.clone());
        let router = router.add_route(state, move |(record, node), _: Ping| async move {
            Ok(NodeStatus {
                record,
                start_id,
                store_id: node.get_store_id(),
                clock: Timestamp::now(),
                load: node.load.load(Ordering::Relaxed),
                is_stopping: node.shutdown.is_cancelled(),
                condition: node.condition.lock().clone(),
            })
        });
        let router = router.add_route(
            self.telemetry.clone(),
            |telemetry, _: ReadMetrics| async move { Ok(telemetry.render_metrics()) },
        );
        let router = router.add_route((), |(), request: record::EchoBytes| async {
            Ok(request.bytes)
        });
        let router = router.add_route(self.clone(), reachability::ping_peer);
        let router = store_probe::add_probe_routes(router, self);
        tasks::spawn_critical_loop(
            "the RPC listener",
            router.serve_connections(listener, self.credentials.clone()),
        );
        tasks::spawn_critical_task(
            "node registration",
            self.directory.clone().register_node(record),
        );
        self_checks::start_self_checks(self);
        tasks::spawn_critical_loop("memory release", release_freed_memory());
        self.telemetry.set_healthy(true);
        tracing::info!(
            name = self.address.name,
            address = self.address.address,
            "serving"
        );
        self.shutdown.cancelled().await;
        self.telemetry.set_healthy(false);
        tracing::info!("stopping");
        Ok(())
    }
}

/// Binds `address` with a backlog large enough for connection bursts.
pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

fn lock_data_directory(path: &Path) -> anyhow::Result<(PathBuf, File)> {
    let lock = || {
        std::fs::create_dir_all(path)?;
        if !path.join(LOCK_FILE_NAME).try_exists()? {
            for name in CACHE_DIRECTORY_NAMES {
                let exists = path.join(name).try_exists()?;
                anyhow::ensure!(!exists, "it has an entry {name:?} that no node created");
            }
        }
        let file = File::create(path.join(LOCK_FILE_NAME))?;
        file.try_lock().context("another process uses it")?;
        anyhow::Ok((path.canonicalize()?, file))
    };
    lock().with_context(|| format!("cannot use data directory {}", path.display()))
}

fn watch_signals() -> anyhow::Result<CancellationToken> {
    // Tokio's handler stays installed, so SIGHUP no longer ends the process.
    drop(signal(SignalKind::hangup())?);
    let shutdown = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
        tokio::spawn(async move {
            signals.recv().await;
            shutdown.cancel();
        });
    }
    Ok(shutdown)
}
