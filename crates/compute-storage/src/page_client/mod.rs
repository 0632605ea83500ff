//! Calls to a branch's page nodes, repeated through restarts, takeovers and shard splits.

mod locality;
mod reads;

use crate::hedging::{CallKind, Hedger};
use crate::pacer::Pacer;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rpc::ErrorKind;
use rpc::page::{GetBootState, OpenBranch, WaitForIngest};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use types::boot::BootState;
use types::{BranchKey, ComputeSpec, EndedTransactions, Lsn, Replica, ShardId};

/// A cold read may wait for a slow object store. A new shard assignment ends a call sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const FAILURE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(5);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(200);
/// For errors that a retry is unlikely to cure.
const ATTEMPT_COUNT_MAX: u32 = 3;
const BOOT_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// A page node that is further behind may be cut off from the log nodes.
const INGEST_DELAY_MAX: Duration = Duration::from_secs(2);
/// Keeps the branch open on its page nodes.
const STATUS_INTERVAL_MAX: Duration = Duration::from_secs(10);
/// A compute that writes less than `STATUS_LAG_BYTES_MIN` in this time asks only once in it.
const SLOW_STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// How often the replicas of a tenant with standbys get the spec, and the timeout of that call.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// With more shards, the intervals between requests to all of them grow in proportion.
const SHARDS_PER_INTERVAL: usize = 16;
const STATUS_LAG_BYTES_MIN: u64 = 256 << 10;
pub const SMALL_READ_BLOCKS_MAX: usize = 16;
/// The largest receive window of paced reads. It allows 500 MB/s at a round trip of 1 ms.
const PACED_WINDOW_BYTES: usize = 512 << 10;

/// Large reads have their own connections, so that no small response waits behind a scan's.
#[derive(Clone)]
pub struct Clients {
    small: rpc::Client,
    bulk: rpc::Client,
    paced_bulk: rpc::Client,
    preload: rpc::Client,
}

impl Clients {
    pub fn new(client: &rpc::Client) -> Self {
        Self {
            small: client.create_separate_pool(None),
            bulk: client.create_separate_pool(None),
            paced_bulk: client.create_separate_pool(Some(PACED_WINDOW_BYTES)),
            preload: client.create_separate_pool(Some(PACED_WINDOW_BYTES)),
        }
    }

    /// No client waits for a preload, so its reads never build a queue ahead of others.
    pub fn select_for_preload(&self) -> Self {
        Self {
            bulk: self.preload.clone(),
            ..self.clone()
        }
    }
}

pub struct PageClient {
    pub key: BranchKey,
    /// The compute's WAL is not the branch's, so no barrier passes and `read_lsn` is constant.
    pub is_snapshot: bool,
    pub pacer: Mutex<Pacer>,
    clients: Clients,
    /// Each large read in flight holds a clone.
    bulk_read_token: Arc<()>,
    /// By shard, and by whether they prefer its standby. Cleared when an assignment changes.
    hedgers: Mutex<BTreeMap<(ShardId, bool), Arc<Hedger>>>,
    /// The shards whose standby serves reads first. Cleared with `hedgers`.
    local_standbys: Mutex<BTreeSet<ShardId>>,
    spec: watch::Sender<Arc<ComputeSpec>>,
    /// Every block that is in neither the cache nor the overlay is unchanged since this position,
    /// and stays so at any later one. It never decreases.
    read_lsn: AtomicU64,
    boot_lsn: Lsn,
    /// The transactions for which fetched pages may carry hint bits.
    pub ended_transactions: Mutex<EndedTransactions>,
    get_committed_lsn: OnceLock<Arc<dyn Fn() -> Lsn + Send + Sync>>,
    /// The lowest position of the shards at the last query, unless that failed.
    ingested_lsn: Mutex<Option<Lsn>>,
    status_request: Notify,
    failure: Notify,
}

fn list_shards(spec: &ComputeSpec) -> impl Iterator<Item = ShardId> {
    let count = spec.branch.page_shards.len() as u8;
    (0..count).map(move |index| ShardId { index, count })
}

fn scale_interval(interval: Duration, spec: &ComputeSpec) -> Duration {
    interval * spec.branch.page_shards.len().div_ceil(SHARDS_PER_INTERVAL) as u32
}

fn get_address(spec: &ComputeSpec, shard: ShardId) -> &str {
    &spec.branch.page_shards[usize::from(shard.index)]
        .node
        .address
}

fn is_transient(kind: ErrorKind) -> bool {
    use ErrorKind::*;
    matches!(
        kind,
        Unavailable | NotOpen | Superseded | BelowHorizon | LimitExceeded
    )
}

impl PageClient {
    pub fn new(clients: Clients, spec: ComputeSpec, boot_lsn: Lsn) -> Self {
        Self {
            key: spec.branch.log.key,
            is_snapshot: false,
            pacer: Mutex::default(),
            clients,
            bulk_read_token: Arc::default(),
            hedgers: Mutex::default(),
            local_standbys: Mutex::default(),
            spec: watch::Sender::new(Arc::new(spec)),
            read_lsn: AtomicU64::new(boot_lsn.0),
            boot_lsn,
            ended_transactions: Mutex::default(),
            get_committed_lsn: OnceLock::new(),
            ingested_lsn: Mutex::new(None),
            status_request: Notify::new(),
            failure: Notify::new(),
        }
    }

    pub fn update_spec(&self, spec: &ComputeSpec) {
        self.spec.send_if_modified(|current| {
            let has_moved = spec.branch.page_shards != current.branch.page_shards;
            let is_current = spec.branch.catalog_version >= current.branch.catalog_version;
            if is_current {
                *current = Arc::new(spec.clone());
            }
            if is_current && has_moved {
                self.hedgers.lock().clear();
                self.local_standbys.lock().clear();
            }
            is_current && has_moved
        });
    }

    pub fn track_committed_lsn(&self, get_committed_lsn: Arc<dyn Fn() -> Lsn + Send + Sync>) {
        self.get_committed_lsn.get_or_init(|| get_committed_lsn);
    }

    pub fn get_committed_lsn(&self) -> Option<Lsn> {
        self.get_committed_lsn.get().map(|get_lsn| get_lsn())
    }

    pub fn advance_read_lsn(&self, lsn: Lsn) {
        assert!(!self.is_snapshot, "a snapshot's read_lsn must be constant");
        self.read_lsn.fetch_max(lsn.0, SeqCst);
    }

    pub async fn wait_for_failure(&self) {
        self.failure.notified().await;
    }

    async fn send_control_request<R: rpc::Request>(
        &self,
        spec: &ComputeSpec,
        shard: ShardId,
        request: &R,
    ) -> rpc::Result<R::Response> {
        self.call_shard(&self.clients.small, spec, shard, CallKind::Control, request)
            .await
    }

    /// Sends `request` to the shard's owner, its standby, or both.
    async fn call_shard<R: rpc::Request>(
        &self,
        client: &rpc::Client,
        spec: &ComputeSpec,
        shard: ShardId,
        kind: CallKind,
        request: &R,
    ) -> rpc::Result<R::Response> {
        let assignment = &spec.branch.page_shards[usize::from(shard.index)];
        let find_address = |replica| {
            &assignment
                .get_node(replica)
                .expect("the replica must be assigned")
                .address
        };
        let call = |replica| self.call_node(client, spec, shard, find_address(replica), request);
        if assignment.standby.is_none() {
            return call(Replica::Owner).await;
        }
        let probe = |replica| async move {
            let request = WaitForIngest {
                key: self.key,
                shard,
                lsn: Lsn::ZERO,
            };
            self.clients
                .small
                .send_request(find_address(replica), &request)
                .await
                .is_ok()
        };
        let hedger = self.get_hedger(shard, kind);
        Box::pin(hedger.call_replicas(kind, call, probe)).await
    }

    /// Sends `request` once, or twice if the page node must open the branch first.
    async fn call_node<R: rpc::Request>(
        &self,
        client: &rpc::Client,
        spec: &ComputeSpec,
        shard: ShardId,
        address: &str,
        request: &R,
    ) -> rpc::Result<R::Response> {
        match client
            .call_with_timeout(address, request, CALL_TIMEOUT)
            .await
        {
            Err(error) if error.kind == ErrorKind::NotOpen => {
                let spec = spec.branch.clone();
                client
                    .send_request(address, &OpenBranch { spec, shard })
                    .await?;
                client
                    .call_with_timeout(address, request, CALL_TIMEOUT)
                    .await
            }
            result => result,
        }
    }

    /// Repeats `attempt` until it succeeds or fails for good, and reports a failure while it waits.
    async fn retry_call<T, F>(&self, attempt: impl Fn(Arc<ComputeSpec>) -> F) -> rpc::Result<T>
    where
        F: Future<Output = rpc::Result<T>>,
    {
        let attempts = async {
            let mut assignment = self.spec.subscribe();
            let (mut delay, mut failure_count) = (RETRY_DELAY_MIN, 0);
            loop {
                let spec = assignment.borrow_and_update().clone();
                let error = tokio::select! {
                    biased;
                    result = attempt(spec) => match result {
                        Ok(value) => return Ok(value),
                        Err(error) => error,
                    },
                    _ = assignment.changed() => continue,
                };
                let has_expired = self.is_snapshot && error.kind == ErrorKind::BelowHorizon;
                failure_count += u32::from(has_expired || !is_transient(error.kind));
                if failure_count == ATTEMPT_COUNT_MAX {
                    return Err(error);
                }
                self.handle_error(&error);
                let _ = timeout(delay, assignment.changed()).await;
                delay = (delay * 2).min(RETRY_DELAY_MAX);
            }
        };
        let mut attempts = std::pin::pin!(attempts);
        loop {
            match timeout(FAILURE_REPORT_INTERVAL, &mut attempts).await {
                Ok(result) => return result,
                Err(_) => self.failure.notify_one(),
            }
        }
    }

    fn handle_error(&self, error: &rpc::Error) {
        metrics::counter!("bunting_compute_page_request_retries_total").increment(1);
        tracing::debug!(branch = %self.key, %error, "retrying a page node request");
        match (error.kind, self.get_committed_lsn.get()) {
            (ErrorKind::Superseded, _) => self.failure.notify_one(),
            (ErrorKind::BelowHorizon, Some(get_lsn)) => self.advance_read_lsn(get_lsn()),
            _ => {}
        }
    }

    /// Times out soon, because the caller can get a newer spec.
    pub async fn get_boot_state(&self, lsn: Lsn) -> rpc::Result<BootState> {
        let spec = self.spec.borrow().clone();
        let shard = list_shards(&spec)
            .next()
            .ok_or_else(|| ErrorKind::InvalidRequest.with_message("the spec has no page shard"))?;
        let request = GetBootState {
            spec: spec.branch.clone(),
            lsn,
        };
        let deadline = Instant::now() + BOOT_RETRY_TIMEOUT;
        loop {
            match self.send_control_request(&spec, shard, &request).await {
                Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {
                    sleep(RETRY_DELAY_MAX / 4).await;
                }
                result => return result,
            }
        }
    }

    /// Returns the lowest ingested position, once it reaches `lsn` or the page nodes stop waiting.
    async fn query_ingest(&self, spec: &ComputeSpec, kind: CallKind, lsn: Lsn) -> rpc::Result<Lsn> {
        let key = self.key;
        let queries = list_shards(spec).map(|shard| async move {
            let request = WaitForIngest { key, shard, lsn };
            self.call_shard(&self.clients.small, spec, shard, kind, &request)
                .await
        });
        let statuses = try_join_all(queries).await?;
        let positions = statuses.iter().map(|status| status.ingested_lsn);
        Ok(positions.min().unwrap_or_default())
    }

    async fn open_shards(&self, spec: &ComputeSpec) -> rpc::Result<()> {
        let calls = list_shards(spec).map(|shard| async move {
            let request = OpenBranch {
                spec: spec.branch.clone(),
                shard,
            };
            self.send_control_request(spec, shard, &request).await
        });
        try_join_all(calls).await.map(drop)
    }

    pub async fn wait_for_ingest(&self, lsn: Lsn) {
        if self.is_snapshot {
            return std::future::pending().await;
        }
        let query =
            |spec: Arc<_>| async move { self.query_ingest(&spec, CallKind::Barrier, lsn).await };
        loop {
            match self.retry_call(query).await {
                Ok(ingested_lsn) if ingested_lsn >= lsn => return,
                Ok(_) => sleep(RETRY_DELAY_MIN).await,
                Err(error) => {
                    tracing::warn!(branch = %self.key, %error, "cannot wait for ingest of {lsn}");
                    sleep(STATUS_TIMEOUT).await;
                }
            }
        }
    }

    pub fn get_ingest_lag(&self, lsn: Lsn) -> u64 {
        let report = *self.ingested_lsn.lock();
        let lag = report.map_or(0, |ingested_lsn| lsn.bytes_since(ingested_lsn));
        if lag >= STATUS_LAG_BYTES_MIN || report.is_none() {
            self.status_request.notify_one();
        }
        lag
    }

    /// Keeps the branch open on both replicas of each shard, and tells a standby of its takeover.
    /// Reports a failed replica, which hedged calls would hide.
    pub async fn announce_assignments(&self) {
        let (mut specs, mut needs_announcement) = (self.spec.subscribe(), false);
        loop {
            let spec = specs.borrow_and_update().clone();
            let assignments = &spec.branch.page_shards;
            let has_standby = assignments.iter().any(|shard| shard.standby.is_some());
            if !has_standby && !needs_announcement {
                needs_announcement = specs.changed().await.is_ok();
                continue;
            }
            let mut calls = Vec::new();
            for (shard, assignment) in list_shards(&spec).zip(assignments) {
                for node in assignment.iter_nodes() {
                    let request = OpenBranch {
                        spec: spec.branch.clone(),
                        shard,
                    };
                    calls.push(async move {
                        let call = self.clients.small.call_with_timeout(
                            &node.address,
                            &request,
                            ANNOUNCEMENT_INTERVAL,
                        );
                        call.await.is_err()
                    });
                }
            }
            let has_failed = join_all(calls).await.contains(&true);
            if has_failed {
                self.failure.notify_one();
            }
            self.update_local_standbys(&spec).await;
            let delay = if has_failed {
                RETRY_DELAY_MAX
            } else {
                ANNOUNCEMENT_INTERVAL
            };
            needs_announcement = timeout(scale_interval(delay, &spec), specs.changed())
                .await
                .is_ok()
                || has_failed;
        }
    }

    /// The queries of slow computes coincide, and so share packets.
    async fn wait_until_status_is_due(&self) {
        let wait_for_lag = async {
            loop {
                tasks::sleep_aligned(SLOW_STATUS_INTERVAL).await;
                if self.get_committed_lsn() > *self.ingested_lsn.lock() {
                    return;
                }
            }
        };
        tokio::select! {
            _ = timeout(STATUS_INTERVAL_MAX, wait_for_lag) => {}
            () = self.status_request.notified() => {}
        }
    }

    pub async fn monitor_ingest(&self) {
        let mut announced_generation = 0;
        let (mut expected_lsn, mut ingest_deadline) = (None, Instant::now());
        loop {
            self.wait_until_status_is_due().await;
            let spec = self.spec.borrow().clone();
            let query = async {
                // A page node learns only from a spec that the log has moved to other nodes.
                let generation = spec.branch.log.configuration.generation;
                if generation != announced_generation {
                    self.open_shards(&spec).await?;
                    announced_generation = generation;
                }
                self.query_ingest(&spec, CallKind::Control, Lsn::ZERO).await
            };
            let result = timeout(STATUS_TIMEOUT, query).await;
            let ingested_lsn = result.ok().and_then(Result::ok);
            *self.ingested_lsn.lock() = ingested_lsn;
            if Instant::now() >= ingest_deadline {
                if ingested_lsn < expected_lsn {
                    self.failure.notify_one();
                }
                expected_lsn = self.get_committed_lsn();
                ingest_deadline = Instant::now() + INGEST_DELAY_MAX;
            }
            if ingested_lsn.is_none() {
                self.failure.notify_one();
                sleep(FAILURE_REPORT_INTERVAL).await;
            }
            sleep(scale_interval(STATUS_INTERVAL_MIN, &spec)).await;
        }
    }
}
