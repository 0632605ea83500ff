//! Ends the writers that the catalog no longer names.
//!
//! A successor fences the previous writer only if a client starts it. Until then, cached routes
//! reach the previous one. A fence therefore stays pending in the record until it has
//! succeeded, and a maintenance job completes those that no request has.

use crate::{
    Environment, RecordChange,
    calls::call_while_up,
    closed_branches::{find_closed_branch, wait_for_exchange},
    computes::{self, STOP_TIMEOUT},
    earlier_hosts::{wait_for_conversion, wait_for_stalled_host},
    error::{Error, Result},
    logs,
    records::{is_purging, map_branches},
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use rpc::compute::{RevokeCompute, StopMode};
use std::{sync::Arc, time::Duration};
use types::BranchId;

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
        fence_if_needed(environment, tenant, branch).await?;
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
            fence_if_needed(environment, tenant, branch).await?;
        }
    }
    Ok(())
}

pub async fn fence_if_needed(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    // A parked log has no writer, and its next members reject the record's generation.
    if !needs_fence(branch) || branch.log_configuration.is_parked() {
        return Ok(());
    }
    // A clean stop keeps the exact values of sequences, and releases the lease. The fence does not
    // need it, and without a quorum of disks it cannot complete.
    let is_erased = tenant.is_deleted && tenant.recoverable_since.is_none();
    let request = RevokeCompute {
        key: tenant.get_key(branch),
        writer_generation: branch.writer_generation,
        is_for_other_host: false,
    };
    let stop_compute = async {
        let host = &branch.compute_host;
        loop {
            let response = call_while_up(environment, host, &request, STOP_TIMEOUT).await;
            if response.is_ok()
                || !wait_for_stalled_host(environment, &environment.get_topology(), host).await
            {
                return response;
            }
        }
    };
    if !is_erased {
        wait_for_conversion(environment, &branch.compute_host, &request).await?;
    }
    let mut has_stop_failed = false;
    if !is_erased
        && !logs::is_quorum_destroyed(environment, branch)
        && let Err(error) = stop_compute.await
    {
        tracing::warn!(branch = %branch.id, %error, "fencing a compute that did not stop");
        has_stop_failed = true;
    }
    logs::fence_log(environment, tenant, branch).await?;
    if has_stop_failed && (tenant.is_deleted || branch.state != BranchState::Live) {
        // A host that is cut off from the log nodes learns of no fence.
        let _ = computes::stop_compute(environment, tenant, branch, StopMode::Kill).await;
    }
    Ok(())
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
