//! What the task of a standby instance does beside ingest. See `docs/internals/standbys.md`.

use crate::branch::{Branch, BranchLease};
use crate::error::convert_error;
use crate::registry::BranchRegistry;
use layers::JoinOutcome;
use rpc::page::{StandbyStatus, WarmStandby};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use types::{BranchSpec, Replica, ShardId};

const MANIFEST_POLL_INTERVAL_MIN: Duration = Duration::from_millis(250);
/// Less than the default `--layer-deletion-grace`.
const MANIFEST_POLL_INTERVAL_MAX: Duration = Duration::from_secs(2);
const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A new owner has caught up once it reaches the standby's position within this time.
const OWNER_LAG_MAX: Duration = Duration::from_millis(10);

/// Returns when ingest must resume at a later checkpoint. Never returns on an owner.
pub(crate) async fn follow_manifest(branch: &Branch) {
    if !branch.is_standby() {
        return pending().await;
    }
    // Another node replaces the runs of the ancestors too, so their tasks must keep running.
    let _parent_lease = branch.parent.as_ref().map(Branch::acquire_lease);
    let mut interval = MANIFEST_POLL_INTERVAL_MIN;
    loop {
        sleep(interval).await;
        interval = (interval * 2).min(MANIFEST_POLL_INTERVAL_MAX);
        match branch.layers.follow_manifest().await {
            Ok(JoinOutcome::Unchanged) => {}
            Ok(JoinOutcome::Joined) => {
                metrics::counter!("bunting_page_standby_joins_total").increment(1);
                interval = MANIFEST_POLL_INTERVAL_MIN;
            }
            Ok(JoinOutcome::Overtaken) => return,
            Err(error) => {
                tracing::debug!(key = %branch.identity.key, %error, "cannot follow the manifest")
            }
        }
    }
}

/// Closes a standby instance once this node's instance as the owner has caught up and is as warm.
/// That one starts at the latest manifest, whose runs may not be on disk yet. Never returns on an owner.
pub(crate) async fn close_when_replaced(branch: &Branch) {
    if !branch.is_standby() {
        return pending().await;
    }
    let (registry, identity) = (&branch.registry, branch.identity);
    loop {
        sleep(OWNER_POLL_INTERVAL).await;
        let lsn = branch.layers.get_ingested_lsn();
        if let Some(owner) = registry.find_instance(identity.key, identity.shard, Replica::Owner)
            && owner.identity.assignment_generation > identity.assignment_generation
            && let Ok(Ok(_)) = timeout(OWNER_LAG_MAX, owner.layers.get_checkpoint()).await
            && let Ok(Ok(())) = timeout(OWNER_LAG_MAX, owner.wait_until_readable(lsn)).await
            && owner.layers.count_missing_bytes() <= branch.layers.count_missing_bytes()
        {
            return branch.close();
        }
    }
}

/// Returns the result of `query`, which on a standby must be exact or an error. After a takeover, the
/// standby instance answers while the owner instance still ingests from the durable LSN.
pub(crate) async fn query_instances<T, F: Future<Output = rpc::Result<T>>>(
    registry: &Arc<BranchRegistry>,
    spec: &BranchSpec,
    shard: ShardId,
    query: impl Fn(BranchLease) -> F,
) -> rpc::Result<T> {
    let branch = registry.open_replica(spec, shard).await?;
    if !branch.is_standby()
        && let Some(standby) = registry.open_former_standby(spec, shard).await
    {
        return tokio::select! {
            result = Box::pin(query(branch)) => result,
            Ok(value) = Box::pin(query(standby)) => Ok(value),
        };
    }
    query(branch).await
}

pub(crate) async fn warm_standby(
    registry: Arc<BranchRegistry>,
    request: WarmStandby,
) -> rpc::Result<StandbyStatus> {
    let branch = registry.open_replica(&request.spec, request.shard).await?;
    branch
        .layers
        .get_checkpoint()
        .await
        .map_err(convert_error)?;
    branch.wait_until_readable(request.lsn).await?;
    branch.layers.record_request(0);
    let mut reports = registry.cache_usage.subscribe();
    // The first report may have been started before the branch was open.
    for _ in 0..2 {
        reports
            .changed()
            .await
            .expect("the registry must hold the sender");
    }
    let usage = reports
        .borrow()
        .find_shard(request.spec.log.key.tenant, request.shard);
    Ok(StandbyStatus {
        is_warm: usage.is_none_or(|usage| usage.is_warm()),
    })
}
