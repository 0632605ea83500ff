//! Requests that end as soon as their node is found to be down.

use crate::{
    Environment,
    clock::run_until_timeout,
    error::Result,
    placement::{NodeView, Topology},
};
use catalog::{BranchRecord, TenantRecord};
use futures::future::{Either, join_all, select};
use std::{collections::BTreeMap, pin::pin, time::Duration};
use types::{NodeAddress, PageShard, Role};

const DOWN_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Covers the ping that notices a node's return.
const RETURN_TIMEOUT: Duration = Duration::from_millis(600);
const RETURN_PROBE_TIMEOUT: Duration = Duration::from_millis(400);
/// The failover that directly follows a failure waits for no probe.
const RECENT_FAILURE_AGE_MAX: Duration = Duration::from_secs(2);
/// A node that is silent for less than this may only be paused.
pub const PAUSE_DURATION_MAX: Duration = Duration::from_secs(30);
/// This many failed probes in a row show that a process has exited. One can be a handshake's timeout.
const REFUSED_PROBE_COUNT: u32 = 5;
/// Covers `REFUSED_PROBE_COUNT` probes.
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const STANDBY_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// Sends `request` to `node`, and fails as soon as that node is found to be down.
pub async fn call_while_up<R: rpc::Request>(
    environment: &impl Environment,
    node: &NodeAddress,
    request: &R,
    timeout: Duration,
) -> rpc::Result<R::Response> {
    call_with_down_time(environment, node, request, timeout, Duration::ZERO).await
}

/// Like `call_while_up`, but fails only once `node` has been down for `down_time_max`. It suits a
/// long request that cannot be repeated. The exit of the node's process still fails it at once.
pub async fn call_with_down_time<R: rpc::Request>(
    environment: &impl Environment,
    node: &NodeAddress,
    request: &R,
    timeout: Duration,
    down_time_max: Duration,
) -> rpc::Result<R::Response> {
    let call = pin!(environment.send_request(node, request, timeout));
    let failure = pin!(async {
        loop {
            let error = wait_until_down(environment, node).await;
            let topology = environment.get_topology();
            let view = topology.find_node(&node.name);
            if !topology.is_listed(node) || view.is_none_or(|it| it.down_time >= down_time_max) {
                return error;
            }
        }
    });
    match select(call, failure).await {
        Either::Left((response, _)) => response,
        Either::Right((error, _)) => Err(error),
    }
}

/// Like `call_while_up` for the compute host of `branch`, but repeats `request` after a pause of that host.
pub async fn call_across_pause<R: rpc::Request>(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    request: &R,
    timeout: Duration,
) -> rpc::Result<R::Response> {
    loop {
        let response = call_while_up(environment, &branch.compute_host, request, timeout).await;
        if response.is_ok() || !wait_for_paused_host(environment, tenant, branch).await {
            return response;
        }
    }
}

/// Returns whether the compute host of `branch` is down, and returns before it has been down for
/// `PAUSE_DURATION_MAX` and before the compute has moved.
pub(crate) async fn wait_for_paused_host(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> bool {
    let host = &branch.compute_host;
    let host_return = pin!(wait_for_return(environment, host, may_be_paused));
    let compute_move = pin!(wait_until_moved(environment, tenant, branch));
    let is_down = environment.get_topology().is_down(host);
    is_down
        && matches!(
            select(host_return, compute_move).await,
            Either::Left((true, _))
        )
}

/// Returns once a later record of `tenant` gives `branch` another compute host.
async fn wait_until_moved(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) {
    loop {
        environment.sleep_for(PAUSE_CHECK_INTERVAL).await;
        let read = environment.get_tenant(&tenant.name, PAUSE_CHECK_INTERVAL);
        if let Ok(latest) = read.await
            && latest.version > tenant.version
            && (latest.get_branch(branch.id)).is_ok_and(|it| it.compute_host != branch.compute_host)
        {
            return;
        }
    }
}

/// A node that has just resumed can still report a fault that its pause has caused.
pub(crate) fn may_be_paused(view: &NodeView) -> bool {
    (view.has_missed_ping || view.was_recently_silent) && view.down_time < PAUSE_DURATION_MAX
}

/// Returns whether one of the compute hosts or page nodes `nodes` is down in `topology`, and has returned
/// or may only be paused. Waits briefly for the return, so that a caller can also look for a replacement.
pub async fn wait_for_paused_nodes(
    environment: &impl Environment,
    topology: &Topology,
    nodes: impl IntoIterator<Item = &NodeAddress>,
) -> bool {
    let mut waits = Vec::new();
    for node in nodes.into_iter().filter(|node| topology.is_down(node)) {
        let wait = wait_for_return(environment, node, may_be_paused);
        waits.push(run_until_timeout(environment, PAUSE_CHECK_INTERVAL, wait));
    }
    let outcomes = join_all(waits).await;
    outcomes.iter().any(|outcome| *outcome != Some(false))
}

/// Returns true once the compute host or page node `node` is up, and false once it refuses connections
/// or `may_return` does not hold.
pub(crate) async fn wait_for_return(
    environment: &impl Environment,
    node: &NodeAddress,
    may_return: impl Fn(&NodeView) -> bool,
) -> bool {
    let mut failure_count = 0;
    loop {
        let topology = environment.get_topology();
        if !topology.is_down(node) {
            return true;
        }
        let view = topology.find_node(&node.name);
        let Some(view) = view.filter(|it| failure_count < REFUSED_PROBE_COUNT && may_return(it))
        else {
            return false;
        };
        environment.sleep_for(DOWN_POLL_INTERVAL).await;
        let probe = probe_node(environment, node, view.record.role);
        failure_count = match run_until_timeout(environment, RETURN_PROBE_TIMEOUT, probe).await {
            Some(false) => failure_count + 1,
            _ => 0,
        };
    }
}

/// Returns whether `node` answers a request that needs no I/O.
async fn probe_node(environment: &impl Environment, node: &NodeAddress, role: Role) -> bool {
    let timeout = PAUSE_DURATION_MAX;
    if role == Role::PageNode {
        let request = rpc::page::GetCacheUsage {};
        let response = environment.send_request(node, &request, timeout).await;
        return response.is_ok();
    }
    let response = environment.send_request(node, &rpc::compute::ListComputes, timeout);
    response.await.is_ok()
}

/// Sends `request` to the owner of `shard`, and to its standby too if the owner is slow or
/// unavailable. An error is always the owner's, because a standby can fail on a valid request.
pub async fn call_replicas<R: rpc::Request>(
    environment: &impl Environment,
    shard: &PageShard,
    request: &R,
    timeout: Duration,
) -> rpc::Result<R::Response> {
    let owner_call = pin!(call_while_up(environment, &shard.node, request, timeout));
    let Some(standby) = &shard.standby else {
        return owner_call.await;
    };
    let standby_call = pin!(async {
        environment.sleep_for(STANDBY_HEDGE_DELAY).await;
        call_while_up(environment, standby, request, timeout).await
    });
    match select(owner_call, standby_call).await {
        Either::Left((Err(error), standby_call)) if error.kind == rpc::ErrorKind::Unavailable => {
            standby_call.await.or(Err(error))
        }
        Either::Right((Err(_), owner_call)) => owner_call.await,
        Either::Left((result, _)) | Either::Right((result, _)) => result,
    }
}

/// Sends `request` to each node of `role` that answers its pings, and returns the responses.
pub async fn call_answering_nodes<R: rpc::Request>(
    environment: &impl Environment,
    role: Role,
    request: &R,
    timeout: Duration,
) -> BTreeMap<NodeAddress, R::Response> {
    let topology = environment.get_topology();
    let mut calls = Vec::new();
    for view in topology.iter_role(role).filter(|view| view.is_answering) {
        let node = &view.record.node;
        calls.push(async move {
            let response = environment.send_request(node, request, timeout).await;
            Some((node.clone(), response.ok()?))
        });
    }
    join_all(calls).await.into_iter().flatten().collect()
}

/// Returns a topology that lacks one of `nodes` only if it was removed or has changed its address.
/// Another controller may have given work to a node that this one has not listed yet.
async fn discover_nodes(
    environment: &impl Environment,
    nodes: &[&NodeAddress],
) -> Result<Topology> {
    let mut topology = environment.get_topology();
    for node in nodes {
        if !topology.is_listed(node) {
            environment.discover_node(&node.name).await?;
            topology = environment.get_topology();
        }
    }
    Ok(topology)
}

/// Like `discover_nodes`, but also notices a compute host that has returned during a pause of this
/// controller. A failover from that host would end its sessions.
pub async fn get_topology_with(
    environment: &impl Environment,
    nodes: &[&NodeAddress],
) -> Result<Topology> {
    let topology = discover_nodes(environment, nodes).await?;
    for node in nodes {
        let may_have_returned = topology.find_node(&node.name).is_some_and(|view| {
            view.record.role == Role::ComputeHost
                && view.has_missed_ping
                && view.down_time > RECENT_FAILURE_AGE_MAX
        });
        let request = rpc::compute::ListComputes;
        if may_have_returned
            && environment
                .send_request(node, &request, RETURN_PROBE_TIMEOUT)
                .await
                .is_ok()
        {
            environment.sleep_for(RETURN_TIMEOUT).await;
        }
    }
    Ok(environment.get_topology())
}

pub async fn wait_until_down(environment: &impl Environment, node: &NodeAddress) -> rpc::Error {
    environment.sleep_for(DOWN_POLL_INTERVAL).await;
    let topology = discover_nodes(environment, &[node]).await;
    if topology.map_or(true, |topology| topology.is_down(node)) {
        environment.sleep_for(RETURN_TIMEOUT).await;
    }
    while !environment.get_topology().is_down(node) {
        environment.sleep_for(DOWN_POLL_INTERVAL).await;
    }
    rpc::ErrorKind::Unavailable.with_message(format!("{} is down", node.name))
}

pub async fn wait_until_any_is_up(environment: &impl Environment, nodes: &[NodeAddress]) {
    loop {
        environment.sleep_for(DOWN_POLL_INTERVAL).await;
        let topology = environment.get_topology();
        if nodes.iter().any(|node| !topology.is_down(node)) {
            return;
        }
    }
}
