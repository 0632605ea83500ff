//! Ends the writers that the catalog no longer names.
//!
//! A successor fences the previous writer only if a client starts it. Until then, cached routes
//! reach the previous one. A fence therefore stays pending in the record until it has
//! succeeded, and a maintenance job completes those that no request has.

use crate::{
    Environment, RecordChange,
    calls::{call_while_up, get_topology_with},
    closed_branches::{find_closed_branch, wait_for_exchange},
    computes::{self, STOP_TIMEOUT},
    error::{Error, Result},
    logs,
    records::{get_available_tenant, is_purging, map_branches},
    stalled_hosts::wait_for_stalled_host,
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use futures::future::join_all;
use node::Role;
use rpc::{
    compute::{RevokeCompute, StopMode},
    controller::RevokeOtherHosts,
};
use std::{sync::Arc, time::Duration};
use types::{BranchId, NodeAddress};

/// Exceeds the time of a catalog write, and that in which a successor normally wins its election.
pub const FENCE_MAINTENANCE_DELAY: Duration = Duration::from_secs(10);

/// Must precede the catalog write that moves, promotes or deletes a branch of tenant `name`.
pub async fn schedule_fences(environment: &impl Environment, name: &str) -> Result<()> {
    environment
        .schedule_maintenance_after(name, FENCE_MAINTENANCE_DELAY)
        .await
}

pub fn needs_fence(branch: &BranchRecord) -> bool {
    branch.is_fence_pending() && !is_purging(branch)
}

pub async fn complete_fences(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
) -> Result<()> {
    record_fences(environment, tenant, needs_fence)
        .await
        .map(drop)
}

/// Returns a record in which the branches of `tenant` no longer reserve `name`.
pub async fn release_name(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    name: &str,
) -> Result<Arc<TenantRecord>> {
    record_fences(environment, tenant, |branch| branch.reserves_name(name))
        .await
        .map_err(|error| {
            Error::new_unavailable(format!(
                "the name {name:?} is not free until its previous branch is fenced: {error}"
            ))
        })
}

/// Fences the selected branches, and records the fences that succeed. That reopens a closed branch.
pub async fn record_fences(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    is_selected: impl Fn(&BranchRecord) -> bool,
) -> Result<Arc<TenantRecord>> {
    let selected: Vec<_> = tenant
        .iter_branches()
        .filter(|branch| is_selected(branch))
        .collect();
    let results = map_branches(selected.into_iter(), async |branch| {
        // Clients wait for a closed branch, which stays on its host.
        stop_and_fence(environment, tenant, branch, branch.is_closed()).await?;
        Ok((branch.id, branch.writer_generation))
    })
    .await;
    let mut updated = tenant.clone();
    let mut fenced: Vec<_> = results.iter().flatten().copied().collect();
    let mut closed_ids = Vec::from_iter(fenced.iter().map(|(id, _)| *id));
    closed_ids.retain(|id| find_closed_branch(tenant, *id).is_some());
    if !closed_ids.is_empty()
        && let Some(current) = wait_for_exchange(environment, tenant, &closed_ids).await
    {
        updated = current;
        fenced.retain(|(id, _)| !closed_ids.contains(id));
    }
    if !fenced.is_empty() {
        updated = environment
            .update_tenant(tenant, build_fence_change(fenced))
            .await?;
    }
    results
        .into_iter()
        .try_for_each(|result| result.map(drop))?;
    Ok(updated)
}

/// Fences `branch`, and records that in the background, where many fences share one write.
pub async fn complete_fence(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    branch: &BranchRecord,
) -> Result<()> {
    if needs_fence(branch) {
        fence_if_needed(environment, tenant, branch).await?;
        let fenced = vec![(branch.id, branch.writer_generation)];
        // If the write fails, a maintenance job repeats the fence.
        environment.update_tenant_in_background(tenant, build_fence_change(fenced));
    }
    Ok(())
}

/// Returns once no compute of an earlier writer generation can commit or answer a read.
pub async fn revoke_writer(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<()> {
    complete_fence(environment, tenant, tenant.get_branch(id)?).await
}

/// Returns once cached routes for `name` reach none of the branches that have lost that name.
pub async fn fence_previous_holders(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    name: &str,
) -> Result<()> {
    for branch in tenant.iter_branches() {
        if branch.reserves_name(name) {
            stop_and_fence(environment, tenant, branch, true).await?;
        }
    }
    Ok(())
}

pub async fn fence_if_needed(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    stop_and_fence(environment, tenant, branch, false).await
}

pub(crate) async fn stop_and_fence(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    skips_upload_wait: bool,
) -> Result<()> {
    if !needs_fence(branch) {
        return Ok(());
    }
    // A clean stop keeps unlogged tables and releases the lease. The fence does not need it, and
    // without a quorum of disks it cannot complete.
    let is_erased = tenant.is_deleted && tenant.recoverable_since.is_none();
    let mut has_stop_failed = false;
    if !is_erased
        && !logs::is_quorum_destroyed(environment, branch)
        && let Err(error) =
            suspend_revoked_compute(environment, tenant, branch, skips_upload_wait).await
    {
        tracing::warn!(branch = %branch.id, %error, "fencing a compute that did not stop");
        has_stop_failed = true;
    }
    logs::fence_log(environment, tenant, branch).await?;
    if has_stop_failed && (tenant.is_deleted || branch.state != BranchState::Live) {
        // A host that is cut off from the log nodes would wait in that shutdown for ever.
        let _ = computes::stop_compute(environment, tenant, branch, StopMode::Kill).await;
    }
    Ok(())
}

async fn suspend_revoked_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    skips_upload_wait: bool,
) -> Result<()> {
    let (key, writer_generation) = (tenant.get_key(branch), branch.writer_generation);
    let request = RevokeCompute {
        key,
        writer_generation,
        skips_upload_wait,
        is_for_other_host: false,
    };
    let other_hosts_request = RevokeOtherHosts {
        key,
        writer_generation,
        assigned_host: branch.compute_host.clone(),
        tenant_name: None,
    };
    let response = loop {
        let host = &branch.compute_host;
        let (response, mut down_hosts) = futures::join!(
            revoke_host(environment, host, &request),
            revoke_live_hosts(environment, &other_hosts_request)
        );
        if response.is_err() && environment.get_topology().is_down(host) {
            down_hosts.push(host.clone());
        }
        if !wait_for_stalled_host(environment, tenant, branch, &down_hosts).await {
            break response;
        }
    };
    match response {
        // A host of the previous release stops any generation, so it must not be asked after a move.
        Err(error) if error.kind == rpc::ErrorKind::InvalidRequest => {
            if tenant.is_deleted
                || branch.is_closed()
                || branch.iter_reserved_names().next().is_some()
            {
                computes::stop_compute(environment, tenant, branch, StopMode::Suspend).await?;
            }
            Ok(())
        }
        result => Ok(result?),
    }
}

/// Precedes an election on `request.assigned_host`.
pub async fn revoke_other_hosts(environment: &impl Environment, request: &RevokeOtherHosts) {
    let wait_for_host = async |hosts: Vec<NodeAddress>| {
        let name = request.tenant_name.as_ref().filter(|_| !hosts.is_empty())?;
        let mut tenant = get_available_tenant(environment, name, Duration::MAX)
            .await
            .ok()?;
        let cached = tenant.get_branch(request.key.branch);
        if !cached.is_ok_and(|branch| branch.writer_generation >= request.writer_generation) {
            tenant = get_available_tenant(environment, name, Duration::ZERO)
                .await
                .ok()?;
        }
        let branch = tenant.get_branch(request.key.branch).ok()?;
        Some(wait_for_stalled_host(environment, &tenant, branch, &hosts).await)
    };
    while wait_for_host(revoke_live_hosts(environment, request).await).await == Some(true) {}
}

/// The record does not say where an earlier generation runs, so this calls every host that is up.
/// Returns the hosts that have missed the call because they are down.
async fn revoke_live_hosts(
    environment: &impl Environment,
    request: &RevokeOtherHosts,
) -> Vec<NodeAddress> {
    let (topology, revocation) = (environment.get_topology(), &request.build_host_request());
    let mut calls = Vec::new();
    for view in topology.iter_role(Role::ComputeHost) {
        let host = &view.record.node;
        if *host == request.assigned_host {
            continue;
        }
        calls.push(async move {
            if get_topology_with(environment, &[host]).await.ok()?.is_down(host) {
                return Some(host.clone());
            }
            let error = revoke_host(environment, host, revocation).await.err()?;
            tracing::warn!(branch = %revocation.key, host = host.name, %error, "cannot revoke the earlier writer generations");
            environment.get_topology().is_down(host).then(|| host.clone())
        });
    }
    join_all(calls).await.into_iter().flatten().collect()
}

async fn revoke_host(
    environment: &impl Environment,
    host: &NodeAddress,
    request: &RevokeCompute,
) -> rpc::Result<()> {
    loop {
        match call_while_up(environment, host, request, STOP_TIMEOUT).await {
            Err(error) if error.kind == rpc::ErrorKind::LimitExceeded => {}
            response => return response,
        }
    }
}

/// `fenced` holds the writer generation with which each branch's log was fenced.
fn build_fence_change(fenced: Vec<(BranchId, u32)>) -> impl RecordChange {
    move |record: &mut TenantRecord| {
        for (id, generation) in &fenced {
            record.record_fence(*id, *generation);
        }
        Ok(())
    }
}
