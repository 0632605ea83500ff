//! The stops that a controller requests, and the host's own. Each completes only once another host
//! could start from the saved state.

use crate::{compute::HostedCompute, host::Host, moves::LongTransaction};
use rpc::{
    ErrorKind,
    compute::{HandOverCompute, HandOverOutcome, RevokeCompute, StopCompute, StopMode},
};
use std::{sync::Arc, time::Duration};
use types::BranchKey;

/// After this, a request fails and the stop continues. It is below the controller's timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
/// A stop that has made no progress for this long no longer delays a fence.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const REPLICA_REPORT_INTERVAL: Duration = Duration::from_millis(200);

impl Host {
    pub async fn stop_compute(&self, request: StopCompute) -> rpc::Result<()> {
        let generation = request.writer_generation.unwrap_or(u32::MAX);
        let compute = self.get_assigned_compute((request.key, generation))?;
        let status = compute.as_ref().and_then(|compute| compute.get_status());
        if status
            .zip(request.term_max)
            .is_some_and(|(status, term_max)| status.term > term_max)
        {
            return Ok(());
        }
        self.succession.retire_branch(request.key);
        limit_duration(self.stop_and_upload(request.key, compute, request.mode)).await
    }

    pub async fn revoke_compute(&self, request: RevokeCompute) -> rpc::Result<()> {
        let compute = self.revoke_earlier_generations((request.key, request.writer_generation));
        if request.is_for_other_host
            && let Some(compute) = compute.as_ref().filter(|it| !it.has_unlogged_relations())
        {
            compute.request_lossless_stop();
            return Ok(());
        }
        let stop = limit_duration(async {
            stop_and_wait(compute.clone(), StopMode::Suspend).await?;
            if request.skips_upload_wait {
                return Ok(());
            }
            self.wait_for_upload(request.key).await
        });
        let mut stop = std::pin::pin!(stop);
        if let Ok(result) =
            tokio::time::timeout(REQUEST_TIMEOUT - PROGRESS_TIMEOUT, &mut stop).await
        {
            return result;
        }
        let get_progress = || compute.as_ref()?.get_stop_progress();
        let earlier_progress = get_progress();
        stop.await.map_err(|error| {
            if error.kind == ErrorKind::Unavailable && get_progress() > earlier_progress {
                return ErrorKind::LimitExceeded.with_message(error);
            }
            error
        })
    }

    pub fn has_unsaved_state(&self, key: BranchKey) -> rpc::Result<bool> {
        // The upload starts before the compute ends.
        let compute = self.get_compute(key);
        let describe_damage = |error| {
            let name = &self.node.address.name;
            ErrorKind::Corrupt.with_message(format!("the replica on {name} is unreadable: {error}"))
        };
        Ok(
            compute.is_some_and(|it| it.is_suspension_requested() && it.has_unlogged_relations())
                || self.storage.list_uploads().contains(&key)
                || self.storage.check_replica(key).map_err(describe_damage)?,
        )
    }

    pub async fn hand_over_compute(
        &self,
        request: HandOverCompute,
    ) -> rpc::Result<HandOverOutcome> {
        let hand_over = async {
            // While uploads fail, a drain's retries must not end the sessions again and again.
            self.wait_for_upload(request.key).await?;
            let hold = self.hold_starts((request.key, request.writer_generation));
            if !request.may_end_sessions && self.get_compute(request.key).is_some() {
                return Ok(HandOverOutcome::Declined);
            }
            let drain = self.finish_transactions(&request).await;
            if matches!(drain, Some(Err(LongTransaction))) {
                return Ok(HandOverOutcome::Declined);
            }
            let compute = self.get_compute(request.key);
            self.stop_and_upload(request.key, compute, StopMode::Suspend)
                .await?;
            hold.extend_for_move();
            Ok(drain.map_or(HandOverOutcome::Suspended, |_| {
                HandOverOutcome::SessionsEnded
            }))
        };
        limit_duration(hand_over).await
    }

    /// Has no timeout: the exit lets other hosts take over, which must find the saved states.
    pub async fn suspend_all(&self) {
        let computes = self.list_computes();
        for compute in &computes {
            compute.request_stop(StopMode::Suspend);
        }
        for compute in &computes {
            compute.wait_until_exited().await;
        }
        for key in self.storage.list_uploads() {
            while let Err(error) = self.storage.wait_for_upload(key).await {
                tracing::warn!(branch = %key, %error, "the exit waits for an upload of unlogged tables");
            }
        }
        self.storage.wait_for_last_copies().await;
    }

    /// Keeps this host from counting as drained while it has a replica.
    pub async fn report_replicas(self: Arc<Self>) {
        loop {
            let has_replicas = self.storage.has_replicas();
            self.node
                .update_condition(|condition| condition.has_state_replicas = has_replicas);
            tokio::time::sleep(REPLICA_REPORT_INTERVAL).await;
        }
    }

    async fn stop_and_upload(
        &self,
        key: BranchKey,
        compute: Option<Arc<HostedCompute>>,
        mode: StopMode,
    ) -> rpc::Result<()> {
        stop_and_wait(compute, mode).await?;
        if mode == StopMode::Kill {
            return Ok(());
        }
        self.wait_for_upload(key).await
    }

    async fn wait_for_upload(&self, key: BranchKey) -> rpc::Result<()> {
        self.storage.wait_for_upload(key).await.map_err(|error| {
            ErrorKind::Unavailable.with_message(format!(
                "cannot upload the unlogged tables; {} keeps them on its disk and retries: {error}",
                self.node.address.name
            ))
        })
    }
}

async fn stop_and_wait(compute: Option<Arc<HostedCompute>>, mode: StopMode) -> rpc::Result<()> {
    let Some(compute) = compute else {
        return Ok(());
    };
    compute.request_stop(mode);
    compute.wait_until_exited().await;
    if mode == StopMode::Suspend && compute.has_lost_unlogged_data() {
        // Not `Unavailable`, because a retry would succeed and hide the loss.
        return Err(ErrorKind::Internal.with_message(
            "the compute crashed or was killed during its shutdown, so its unlogged tables are empty",
        ));
    }
    Ok(())
}

async fn limit_duration<T>(request: impl Future<Output = rpc::Result<T>>) -> rpc::Result<T> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    result.map_err(|_| {
        ErrorKind::Unavailable.with_message(format!(
            "the compute has not stopped and uploaded its state within {REQUEST_TIMEOUT:?}; both continue"
        ))
    })?
}
