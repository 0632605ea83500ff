//! Keeps a short stall of a compute host from emptying unlogged tables. A fence or an election ends
//! a compute as a crash does, so both first wait for a host that may still stop it cleanly.

use crate::{
    Environment, assignments,
    calls::{call_replicas, wait_for_return},
    clock::run_until_timeout,
    error::{Error, Result},
    logs,
    placement::NodeView,
};
use catalog::{BranchRecord, TenantRecord};
use futures::{
    StreamExt,
    future::{Either, ready, select},
    stream::FuturesUnordered,
};
use rpc::{compute::UNLOGGED_STALL_TIMEOUT, page::GetBootState};
use std::{pin::pin, time::Duration};
use types::NodeAddress;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns true once one of `hosts` is up again. Returns false if `branch` has no unlogged rows
/// that a crash would lose, or if each host has exited or has been down for `UNLOGGED_STALL_TIMEOUT`.
pub(crate) async fn wait_for_stalled_host(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    hosts: &[NodeAddress],
) -> bool {
    fn may_return(view: &NodeView) -> bool {
        view.down_time < UNLOGGED_STALL_TIMEOUT
    }
    let waits = FuturesUnordered::new();
    for host in hosts {
        waits.push(wait_for_return(environment, host, may_return));
    }
    let exclude_loss = Box::pin(async {
        loop {
            match may_lose_unlogged_rows(environment, tenant, branch).await {
                Ok(false) => return,
                Ok(true) => std::future::pending().await,
                Err(_) => environment.sleep_for(RETRY_DELAY).await,
            }
        }
    });
    let any_return = pin!(run_until_timeout(
        environment,
        UNLOGGED_STALL_TIMEOUT,
        waits.any(ready)
    ));
    matches!(
        select(any_return, exclude_loss).await,
        Either::Left((Some(true), _))
    )
}

/// Returns whether `branch` has unlogged relations, and log after its last start or clean stop.
async fn may_lose_unlogged_rows(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<bool> {
    let lsn = logs::resolve_head(environment, tenant, branch)
        .await?
        .position
        .lsn;
    if lsn == tenant.build_log_spec(branch).start.lsn {
        return Ok(false);
    }
    let tenant = assignments::fail_over_stored_shards(environment, tenant).await?;
    let spec = tenant.build_branch_spec(tenant.get_branch(branch.id)?);
    let (shard, request) = (&tenant.page_shards[0], GetBootState { spec, lsn });
    let state = call_replicas(environment, shard, &request, UNLOGGED_STALL_TIMEOUT).await?;
    Ok(!pg_boot::list_unlogged_relations(&state).is_empty()
        && !pg_boot::ends_with_checkpoint(&state).map_err(Error::new_unavailable)?)
}
