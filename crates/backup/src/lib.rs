//! A backup node: copies the cluster's objects to a second bucket, in an order that keeps the copy usable.
//!
//! Invariants, at every instant:
//! - A manifest in the backup names only verified objects there, and the log has reached its durable LSN.
//! - A tenant's record there has its template, the log up to each fork point and parked position, and
//!   manifests that reach each horizon.
//! - No earlier manifest or record replaces a later one, and no object is deleted because the primary lacks it.
//! - A slot's time passes a commit only once the slot's inventory lists its record and its log.
//!
//! `docs/backup.md` describes its use.

mod audit;
mod claim;
mod cleanup;
mod coverage;
mod destination;
mod frame_copy;
mod inventories;
mod jobs;
mod layer_copy;
mod log_copy;
mod lost_log;
mod options;
mod poll_order;
mod record_copy;
mod rounds;
mod shared_objects;
mod sweep;

pub use options::Options;

use bytesize::ByteSize;
use catalog::Catalog;
use destination::Destination;
use node::{Node, Role};
use object_client::ObjectClient;
use parking_lot::Mutex;
use rpc::backup::{FetchBackupObject, FindBackupLog, RefreshBackupState};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{Notify, Semaphore, watch};
use types::{
    BranchKey, DiskId, TenantId,
    backup::{BackupState, SlotSet},
};

/// The log and the layers each have this much memory, so that neither waits for the other.
const TRANSFER_BYTES_MAX: usize = 1 << 30;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
/// The verification of layers bypasses the caches.
const CACHE_SIZE: ByteSize = ByteSize::mib(64);

struct Backup {
    node: Node,
    options: Options,
    primary: ObjectClient,
    destination: Destination,
    /// Both are on the backup bucket.
    catalog: Arc<Catalog>,
    layers: layers::Store,
    /// The tenants that this node copies.
    slots: Mutex<SlotSet>,
    tenants: Mutex<HashMap<TenantId, Arc<record_copy::Tenant>>>,
    logs: Mutex<HashMap<BranchKey, Arc<log_copy::Log>>>,
    /// By object key, each record that a sweep has listed or a job has read.
    records: Mutex<HashMap<String, Option<coverage::ReadRecord>>>,
    /// The tenants of which the backup has lost an object.
    damaged_tenants: Mutex<BTreeSet<TenantId>>,
    /// Those of the backup's cluster record.
    destroyed_disks: Mutex<BTreeSet<DiskId>>,
    inventories: inventories::Inventories,
    node_records_lock: tokio::sync::Mutex<()>,
    jobs: jobs::Jobs,
    /// The start of the last sweep that has completed.
    swept_at: Mutex<Option<Instant>>,
    sweep_request: Notify,
    /// Is sent after each round.
    state: watch::Sender<BackupState>,
    log_bytes: Semaphore,
    layer_bytes: Semaphore,
}

/// Serves until a signal, or until `bunting recover` takes the backup bucket.
pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let objects = ObjectClient::new(&options.build_backup_store())?.with_hedging(false);
    let node = Node::start(Role::BackupNode, options.node.clone()).await?;
    let opening = Destination::open(&node, objects);
    let Some(opened) = node.shutdown.run_until_cancelled(opening).await else {
        return Ok(());
    };
    let (destination, state) = opened?;
    let layer_options = layers::StoreOptions {
        memory_cache_size: CACHE_SIZE,
        disk_cache_size: Some(CACHE_SIZE),
        ..Default::default()
    };
    let layer_directory = node.data_directory.join("layers");
    let backup = Arc::new(Backup {
        primary: node.objects.with_hedging(false),
        catalog: Catalog::new(&destination.objects),
        layers: layers::Store::new(destination.objects.clone(), &layer_directory, layer_options)?,
        node,
        options,
        destination,
        slots: Mutex::default(),
        tenants: Mutex::default(),
        logs: Mutex::default(),
        records: Mutex::default(),
        node_records_lock: Default::default(),
        jobs: jobs::Jobs::default(),
        damaged_tenants: Mutex::default(),
        destroyed_disks: Mutex::default(),
        inventories: Default::default(),
        swept_at: Mutex::default(),
        sweep_request: Notify::new(),
        state: watch::Sender::new(state),
        log_bytes: Semaphore::new(TRANSFER_BYTES_MAX),
        layer_bytes: Semaphore::new(TRANSFER_BYTES_MAX),
    });
    tasks::spawn_critical_loop("the backup's rounds", backup.clone().run_rounds());
    tasks::spawn_critical_loop("the backup's sweeps", backup.clone().run_sweeps());
    tasks::spawn_critical_loop("the backup's cleanup", backup.clone().run_cleanups());
    tasks::spawn_critical_loop("the backup's audits", backup.clone().run_audits());
    let (destination, claim) = (&backup.destination, backup.destination.claim);
    let router = rpc::Router::new()
        .add_route(backup.clone(), refresh_state)
        .add_route(backup.clone(), find_log)
        .add_route(backup.clone(), fetch_object);
    tokio::select! {
        result = backup.node.serve_requests(router, None) => result,
        error = destination.watch_fence() => Err(error),
        error = claim.watch_claim(&backup.primary, destination) => Err(error),
    }
}

async fn refresh_state(backup: Arc<Backup>, _: RefreshBackupState) -> rpc::Result<BackupState> {
    let mut states = backup.state.subscribe();
    // The current round may have asked the log nodes before this request.
    let two_rounds = async { states.changed().await.and(states.changed().await) };
    let _ = tokio::time::timeout(REFRESH_TIMEOUT, two_rounds).await;
    Ok(backup.state.borrow().clone())
}

async fn fetch_object(
    backup: Arc<Backup>,
    request: FetchBackupObject,
) -> rpc::Result<Option<bytes::Bytes>> {
    let object = backup.destination.objects.get_object(&request.key).await;
    let object = object.map_err(|error| rpc::ErrorKind::Unavailable.with_message(error))?;
    Ok(object.map(|object| object.bytes))
}

async fn find_log(backup: Arc<Backup>, request: FindBackupLog) -> rpc::Result<Option<String>> {
    let archive = log_archive::Archive::new(backup.destination.objects.clone(), request.key);
    let mut objects = Box::pin(archive.list_contiguous(request.lsn));
    let object = futures::TryStreamExt::try_next(&mut objects).await;
    let object = object.map_err(|error| rpc::ErrorKind::Unavailable.with_message(error))?;
    Ok(object.map(|object| object.get_key(request.key)))
}

impl Backup {
    async fn download_object(&self, key: &str) -> anyhow::Result<bytes::Bytes> {
        let primary = self.primary.with_bulk_timeout(TRANSFER_TIMEOUT);
        let object = primary.get_object(key).await?;
        let object = object.ok_or_else(|| object_client::Error::NotFound { key: key.into() })?;
        Ok(object.bytes)
    }
}

fn report_failure(action: impl std::fmt::Display, error: &anyhow::Error) {
    metrics::counter!("bunting_backup_failures_total").increment(1);
    tracing::warn!("cannot {action}: {error:#}");
}
