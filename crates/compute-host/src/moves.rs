//! The move of a running compute: the target fills its cache, the source lets open transactions end,
//! and the target starts.

use crate::{
    compute::ComputeGuard, host::Host, postgres::TransactionMonitor, succession::announce_takeover,
};
use commit_channel::DrainPhase;
use compute_storage::PreloadMode;
use rpc::{
    ErrorKind,
    compute::{CompleteMove, ComputeWorkingSet, GetWorkingSet, HandOverCompute},
    succession::AnnounceTakeover,
};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use types::{BranchKey, ComputeSpec};

const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_INTERVAL_MIN: Duration = Duration::from_secs(10);
/// Refreshing a preload takes at most this fraction of the time.
const REFRESH_TIME_DIVISOR: u32 = 10;
/// How long a move waits for the transactions that are older than `SHORT_TRANSACTION_DURATION`. All
/// clients keep working meanwhile. The transactions that are open after that get as long again.
const LONG_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(3);
const SHORT_TRANSACTION_DURATION: Duration = Duration::from_millis(200);

impl Host {
    pub async fn get_working_set(&self, key: BranchKey) -> Option<ComputeWorkingSet> {
        let guard = self.get_compute(key)?.try_acquire_guard()?;
        guard.get_storage()?.get_working_set().await
    }

    /// Loads the working set of the compute that runs on `spec.host`.
    pub async fn preload_compute(&self, spec: ComputeSpec, mode: PreloadMode) -> rpc::Result<()> {
        let request = GetWorkingSet {
            key: spec.branch.log.key,
        };
        let client = &self.node.client;
        let response = client.call_with_timeout(&spec.host.address, &request, LISTING_TIMEOUT);
        let Some(working_set) = response.await? else {
            return Ok(());
        };
        let result = self.storage.preload_branch(spec, working_set, mode).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(error))
    }

    /// Refreshes the preload of a branch that runs on another host. Cancel-safe.
    pub async fn keep_warm(&self, specs: watch::Receiver<Arc<ComputeSpec>>) -> Infallible {
        loop {
            let (spec, start) = (ComputeSpec::clone(&specs.borrow()), Instant::now());
            if let Err(error) = self.preload_compute(spec, PreloadMode::Budgeted).await {
                tracing::debug!(%error, "cannot refresh a preload");
            }
            sleep(REFRESH_INTERVAL_MIN.max(start.elapsed() * REFRESH_TIME_DIVISOR)).await;
        }
    }

    /// Returns once the compute has no open transaction, or after a timeout. `None` means that it has
    /// no session to wait for.
    pub async fn finish_transactions(
        &self,
        request: &HandOverCompute,
    ) -> Option<Result<DrainGuard, LongTransaction>> {
        let (key, keeps_long_transactions) = (request.key, request.keeps_long_transactions);
        let guard = self.get_compute(key)?.try_acquire_guard()?;
        if guard.get_channel().get_activity().client_count == 0 {
            return None;
        }
        let directory = guard.get_operator_socket_directory();
        let connect = TransactionMonitor::connect(&directory);
        let Ok(Ok(monitor)) = timeout(LONG_TRANSACTION_TIMEOUT, connect).await else {
            return keeps_long_transactions.then_some(Err(LongTransaction));
        };
        if keeps_long_transactions {
            // On an overloaded host, some transaction may be that old at every moment.
            let long_wait = monitor.wait_for_current_long_transactions(SHORT_TRANSACTION_DURATION);
            if !have_transactions_ended(long_wait).await {
                return Some(Err(LongTransaction));
            }
        } else {
            have_transactions_ended(monitor.wait_for_long_transactions(SHORT_TRANSACTION_DURATION))
                .await;
        }
        let guard = DrainGuard(guard);
        if keeps_long_transactions {
            // A transaction that has just begun can still abandon the move, so no session ends yet.
            guard.0.set_drain_phase(DrainPhase::Holding);
            if !have_transactions_ended(monitor.wait_until_held()).await {
                return Some(Err(LongTransaction));
            }
        }
        tracing::info!(branch = %key, "ending sessions for a move");
        guard.0.get_storage()?.set_next_host(request.target.clone());
        guard.0.set_drain_phase(DrainPhase::Ending);
        let last_wait = monitor.wait_until_idle(LONG_TRANSACTION_TIMEOUT);
        if !have_transactions_ended(last_wait).await && keeps_long_transactions {
            return Some(Err(LongTransaction));
        }
        Some(Ok(guard))
    }

    pub async fn complete_move(self: &Arc<Self>, request: CompleteMove) -> rpc::Result<()> {
        // The clients that a proxy redirects do not start a compute.
        let compute = self.get_or_start_compute(&request.spec, 0)?;
        let (
            host,
            CompleteMove {
                previous_generation,
                spec,
            },
        ) = (self.clone(), request);
        tokio::spawn(async move {
            announce_takeover(
                &host,
                &AnnounceTakeover {
                    previous_generation,
                    spec,
                },
            )
            .await;
        });
        compute.acquire_guard().await.map(drop)
    }
}

/// A failed query proves nothing about the open transactions.
async fn have_transactions_ended<E>(wait: impl Future<Output = Result<(), E>>) -> bool {
    matches!(timeout(LONG_TRANSACTION_TIMEOUT, wait).await, Ok(Ok(())))
}

/// A transaction may have been open for longer than `LONG_TRANSACTION_TIMEOUT`.
pub struct LongTransaction;

/// While it exists, no client starts a transaction.
pub struct DrainGuard(ComputeGuard);

impl Drop for DrainGuard {
    fn drop(&mut self) {
        self.0.set_drain_phase(DrainPhase::Inactive);
    }
}
