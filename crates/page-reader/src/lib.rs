//! Reads a branch's pages for one compute, at the LSN that its [`ReadPolicy`] selects. Calls are repeated
//! through restarts, takeovers and shard splits.

mod channels;
mod hedging;
mod ingest;
mod locality;
mod pacer;
mod position;
mod queueing;
mod reads;

pub use channels::ChannelNode;
pub use position::{LsnSource, ReadPolicy, ReadPosition};
pub use queueing::RoundTrip;
pub use reads::CachedRead;

use hedging::{CallKind, Hedger};
use pacer::Pacer;
use parking_lot::Mutex;
use rpc::ErrorKind;
use rpc::page::{GetBootState, GetRunningState, OpenBranch, WaitForIngest};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use types::boot::{BootState, RunningStateReply};
use types::{BranchKey, ComputeSpec, Lsn, Replica, ShardId};

/// A cold read may wait for a slow object store. A new shard assignment ends a call sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const FAILURE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(5);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(200);
/// For errors that a retry is unlikely to cure.
const ATTEMPT_COUNT_MAX: u32 = 3;
const BOOT_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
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
    round_trip_minimums: Arc<queueing::RoundTripMinimums>,
}

impl Clients {
    pub fn new(client: &rpc::Client) -> Self {
        Self {
            small: client.create_separate_pool(None),
            bulk: client.create_separate_pool(None),
            paced_bulk: client.create_separate_pool(Some(PACED_WINDOW_BYTES)),
            preload: client.create_separate_pool(Some(PACED_WINDOW_BYTES)),
            round_trip_minimums: Arc::default(),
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

pub struct PageReader {
    pub key: BranchKey,
    pub position: ReadPosition,
    pub pacer: Mutex<Pacer>,
    clients: Clients,
    /// Each large read in flight holds a clone.
    bulk_read_token: Arc<()>,
    /// By shard, and by whether they prefer its standby. Cleared when an assignment changes.
    hedgers: Mutex<BTreeMap<(ShardId, bool), Arc<Hedger>>>,
    /// The shards whose standby serves reads first. Cleared with `hedgers`.
    local_standbys: Mutex<BTreeSet<ShardId>>,
    /// What barriers have learned of each shard's ingest, locked during a call. Cleared with `hedgers`.
    barrier_lsns: Mutex<BTreeMap<ShardId, Arc<tokio::sync::Mutex<Lsn>>>>,
    spec: watch::Sender<Arc<ComputeSpec>>,
    /// The lowest position of the shards at the last query, unless that failed.
    ingested_lsn: Mutex<Option<Lsn>>,
    status_request: Notify,
    failure: Notify,
}

fn list_shards(spec: &ComputeSpec) -> impl Iterator<Item = ShardId> {
    let count = spec.branch.page_shards.len() as u8;
    (0..count).map(move |index| ShardId { index, count })
}

fn get_address(spec: &ComputeSpec, shard: ShardId) -> &str {
    &spec.branch.page_shards[usize::from(shard.index)]
        .node
        .address
}

impl PageReader {
    pub fn new(clients: Clients, spec: ComputeSpec, policy: ReadPolicy, boot_lsn: Lsn) -> Self {
        Self {
            key: spec.branch.log.key,
            position: ReadPosition::new(policy, boot_lsn),
            pacer: Mutex::default(),
            clients,
            bulk_read_token: Arc::default(),
            hedgers: Mutex::default(),
            local_standbys: Mutex::default(),
            barrier_lsns: Mutex::default(),
            spec: watch::Sender::new(Arc::new(spec)),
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
                self.barrier_lsns.lock().clear();
            }
            is_current && has_moved
        });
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
                failure_count += u32::from(!self.handle_error(&error));
                if failure_count == ATTEMPT_COUNT_MAX {
                    return Err(error);
                }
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

    /// Returns whether `error` is transient.
    fn handle_error(&self, error: &rpc::Error) -> bool {
        metrics::counter!("bunting_compute_page_request_retries_total").increment(1);
        tracing::debug!(branch = %self.key, %error, "a page node request has failed");
        match error.kind {
            ErrorKind::Superseded => {
                self.failure.notify_one();
                true
            }
            ErrorKind::BelowHorizon => self.position.leave_expired_history(),
            ErrorKind::Unavailable | ErrorKind::NotOpen | ErrorKind::LimitExceeded => true,
            _ => false,
        }
    }

    /// Meanwhile opens the branch on the other shards, which saves each one's first read two round trips.
    pub async fn get_boot_state(&self, lsn: Lsn) -> rpc::Result<BootState> {
        let spec = self.spec.borrow().clone();
        let open_shards = async {
            if spec.branch.page_shards.len() > 1 {
                // A read opens its shard if this has failed, or has not ended.
                let _ = self.open_shards(&spec).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            state = self.call_first_shard(|spec| GetBootState { spec, lsn }) => state,
            never = open_shards => never,
        }
    }

    pub async fn get_running_state(&self, lsn: Lsn) -> rpc::Result<RunningStateReply> {
        self.call_first_shard(|spec| GetRunningState { spec, lsn })
            .await
    }

    /// Times out soon, because the caller can get a newer spec.
    async fn call_first_shard<R: rpc::Request>(
        &self,
        build_request: impl FnOnce(types::BranchSpec) -> R,
    ) -> rpc::Result<R::Response> {
        let spec = self.spec.borrow().clone();
        let shard = list_shards(&spec)
            .next()
            .ok_or_else(|| ErrorKind::InvalidRequest.with_message("the spec has no page shard"))?;
        let request = build_request(spec.branch.clone());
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
}
