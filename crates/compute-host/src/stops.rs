//! The stops that a controller requests, and the host's own.

use crate::{compute::HostedCompute, host::Host, moves::LongTransaction};
use compute_protocol::StopDecision;
use rpc::{
    ErrorKind,
    compute::{HandOverCompute, HandOverOutcome, RevokeCompute, StopCompute, StopMode},
};
use std::{sync::Arc, time::Duration};

/// After this, a request fails and the stop continues. It is below the controller's timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
const STAGED_STATE_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Host {
    pub async fn stop_compute(&self, request: StopCompute) -> rpc::Result<()> {
        let StopDecision::Stop(compute) = self.lock_computes().plan_stop(&request)? else {
            return Ok(());
        };
        self.succession.retire_branch(request.key);
        limit_duration(stop_and_wait(compute, request.mode)).await
    }

    pub async fn revoke_compute(&self, request: RevokeCompute) -> rpc::Result<()> {
        let Some((compute, mode)) = self.lock_computes().revoke_generations(&request) else {
            return Ok(());
        };
        limit_duration(stop_and_wait(Some(compute), mode)).await
    }

    pub async fn hand_over_compute(
        &self,
        request: HandOverCompute,
    ) -> rpc::Result<HandOverOutcome> {
        let hand_over = async {
            let Some(mut handover) = self.begin_handover(&request) else {
                return HandOverOutcome::Declined;
            };
            let drain = self.finish_transactions(&request).await;
            if matches!(drain, Some(Err(LongTransaction))) {
                return HandOverOutcome::Declined;
            }
            let compute = self.lock_computes().get_assigned_run(handover.assignment);
            stop_and_wait(compute, StopMode::Suspend).await;
            handover.is_suspended = true;
            drain.map_or(HandOverOutcome::Suspended, |_| {
                HandOverOutcome::SessionsEnded
            })
        };
        limit_duration(hand_over).await
    }

    pub async fn suspend_all(&self) {
        let computes = self.list_computes();
        for compute in &computes {
            compute.request_stop(StopMode::Suspend);
        }
        for compute in &computes {
            compute.wait_until_exited().await;
        }
    }

    /// Keeps this host from counting as drained while it has a state that an earlier release staged.
    pub async fn report_staged_states(self: Arc<Self>) {
        loop {
            let is_pending = self.storage.has_staged_state(|_| true);
            self.node
                .update_condition(|condition| condition.has_state_replicas = is_pending);
            if !is_pending {
                return;
            }
            tokio::time::sleep(STAGED_STATE_POLL_INTERVAL).await;
        }
    }
}

async fn stop_and_wait(compute: Option<Arc<HostedCompute>>, mode: StopMode) {
    if let Some(compute) = compute {
        compute.request_stop(mode);
        compute.wait_until_exited().await;
    }
}

async fn limit_duration<T>(request: impl Future<Output = T>) -> rpc::Result<T> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    result.map_err(|_| {
        ErrorKind::Unavailable.with_message(format!(
            "the compute has not stopped within {REQUEST_TIMEOUT:?}; the stop continues"
        ))
    })
}
