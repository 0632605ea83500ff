//! Follows the shards' ingest of a writer's log, and keeps the branch open on their page nodes.

use crate::hedging::CallKind;
use crate::{
    FAILURE_REPORT_INTERVAL, PageReader, RETRY_DELAY_MAX, RETRY_DELAY_MIN, ReadPolicy, list_shards,
};
use futures::future::{join_all, try_join_all};
use rpc::page::{OpenBranch, WaitForIngest};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use types::{ComputeSpec, EndedTransactions, Lsn, ShardId};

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

fn scale_interval(interval: Duration, spec: &ComputeSpec) -> Duration {
    interval * spec.branch.page_shards.len().div_ceil(SHARDS_PER_INTERVAL) as u32
}

async fn find_lowest_lsn(
    queries: impl Iterator<Item = impl Future<Output = rpc::Result<Lsn>>>,
) -> rpc::Result<Lsn> {
    Ok(try_join_all(queries)
        .await?
        .into_iter()
        .min()
        .unwrap_or_default())
}

impl PageReader {
    /// Returns the shard's ingested position, once it reaches `lsn` or the page node stops waiting.
    async fn query_shard(
        &self,
        spec: &ComputeSpec,
        shard: ShardId,
        kind: CallKind,
        lsn: Lsn,
    ) -> rpc::Result<Lsn> {
        let key = self.key;
        let request = WaitForIngest { key, shard, lsn };
        let call = self.call_shard(&self.clients.small, spec, shard, kind, &request);
        Ok(call.await?.ingested_lsn)
    }

    /// Like `query_shard`. The barriers start together, so the answer to one usually serves the others.
    async fn wait_for_shard(
        &self,
        spec: &ComputeSpec,
        shard: ShardId,
        lsn: Lsn,
    ) -> rpc::Result<Lsn> {
        let shared_lsn = self.barrier_lsns.lock().entry(shard).or_default().clone();
        let mut ingested_lsn = shared_lsn.lock().await;
        if *ingested_lsn < lsn {
            *ingested_lsn = self
                .query_shard(spec, shard, CallKind::Barrier, lsn)
                .await?;
        }
        Ok(*ingested_lsn)
    }

    pub(crate) async fn open_shards(&self, spec: &ComputeSpec) -> rpc::Result<()> {
        let calls = list_shards(spec).map(|shard| async move {
            let request = OpenBranch {
                spec: spec.branch.clone(),
                shard,
            };
            self.send_control_request(spec, shard, &request).await
        });
        try_join_all(calls).await.map(drop)
    }

    /// Returns once reads supply every page as written up to `lsn`, at which `ended` have ended. With a
    /// fixed position, that never happens.
    pub async fn advance_position(&self, lsn: Lsn, ended: EndedTransactions) {
        match self.position.policy {
            ReadPolicy::Writer | ReadPolicy::Follower => self.wait_for_ingest(lsn).await,
            ReadPolicy::Fixed => std::future::pending().await,
        }
        self.position.advance_read_lsn(lsn);
        *self.position.ended_transactions.lock() = ended;
    }

    async fn wait_for_ingest(&self, lsn: Lsn) {
        let query = |spec: Arc<ComputeSpec>| async move {
            find_lowest_lsn(list_shards(&spec).map(|shard| self.wait_for_shard(&spec, shard, lsn)))
                .await
        };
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
                if self.position.get_committed_lsn() > *self.ingested_lsn.lock() {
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
                let query = |shard| self.query_shard(&spec, shard, CallKind::Control, Lsn::ZERO);
                find_lowest_lsn(list_shards(&spec).map(query)).await
            };
            let result = timeout(STATUS_TIMEOUT, query).await;
            let ingested_lsn = result.ok().and_then(Result::ok);
            *self.ingested_lsn.lock() = ingested_lsn;
            if Instant::now() >= ingest_deadline {
                if ingested_lsn < expected_lsn {
                    self.failure.notify_one();
                }
                expected_lsn = self.position.get_committed_lsn();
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
