//! Asks a page node for the cut of an instant, within the bounds that earlier requests have recorded.

use crate::{Environment, calls::call_replicas, error::Result, shards};
use catalog::{BranchRecord, CutBound, TenantRecord};
use futures::future::{Either, select};
use rpc::page::{FindCut, FindShutdownCheckpoint};
use std::time::Duration;
use types::{CLOCK_SKEW_MAX, LogPoint};

/// `request` is for `branch`. It needs further requests only if a commit has reached the log beyond a bound.
pub(crate) async fn find_bounded_cut(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    mut request: FindCut,
    timeout: Duration,
) -> Result<LogPoint> {
    let deadline = environment.get_monotonic_time() + timeout;
    let get_timeout = || deadline.saturating_sub(environment.get_monotonic_time());
    let cut = send_cut_request(environment, tenant, request.clone(), timeout).await?;
    request.through_lsn = cut.lsn;
    let bounds = branch.get_cut_bounds(request.time).iter();
    for bound in bounds.take_while(|bound| bound.lsn < cut.lsn) {
        if !is_premature(environment, tenant, branch, bound, &request, get_timeout()).await? {
            request.through_lsn = bound.lsn;
            return send_cut_request(environment, tenant, request, get_timeout()).await;
        }
    }
    Ok(cut)
}

/// Returns whether the log that `request` searches proves that `bound` was recorded before its time, by clocks that were ahead.
///
/// A writer admits sessions only once its first record, a shutdown checkpoint, is durable. So with correct clocks, a writer
/// whose checkpoint lies beyond the bound's search stamps no commit before the bound's time, less the skew of both clocks.
async fn is_premature(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    bound: &CutBound,
    request: &FindCut,
    timeout: Duration,
) -> Result<bool> {
    let time = bound.time - 2 * CLOCK_SKEW_MAX;
    // Cleanup has searched this log, and has passed the bound only if it is premature.
    if time < branch.horizon.time {
        return Ok(bound.lsn < branch.horizon.cut.lsn);
    }
    let earlier_search = FindCut {
        time,
        expects_boot: false,
        ..request.clone()
    };
    let last_commit = send_cut_request(environment, tenant, earlier_search, timeout).await?;
    if last_commit.lsn <= bound.searched_lsn {
        return Ok(false);
    }
    let request = FindShutdownCheckpoint {
        spec: request.spec.clone(),
        lsn: last_commit.lsn,
    };
    let shard = &request.spec.page_shards[0];
    Ok(call_replicas(environment, shard, &request, timeout).await? >= bound.searched_lsn)
}

pub(crate) async fn send_cut_request(
    environment: &impl Environment,
    tenant: &TenantRecord,
    mut request: FindCut,
    timeout: Duration,
) -> Result<LogPoint> {
    if request.through_lsn == request.spec.log.start.lsn {
        return Ok(request.spec.log.start);
    }
    let deadline = environment.get_monotonic_time() + timeout;
    loop {
        // A page node that is behind its log gets a standby, and then loses the shard.
        let spec = &request.spec;
        let timeout = deadline.saturating_sub(environment.get_monotonic_time());
        let call = Box::pin(call_replicas(
            environment,
            &spec.page_shards[0],
            &request,
            timeout,
        ));
        let reassignment = Box::pin(shards::wait_for_reassignment(
            environment,
            &tenant.name,
            spec,
        ));
        let current = match select(call, reassignment).await {
            Either::Left((cut, _)) => return Ok(cut?),
            Either::Right((current, _)) => current,
        };
        request.spec.catalog_version = current.version;
        request.spec.page_shards.clone_from(&current.page_shards);
    }
}
