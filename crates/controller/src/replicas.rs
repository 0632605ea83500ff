//! Grants the read replicas of a branch. They have no catalog record.

use crate::{Controller, format_version::require_format, routes};
use catalog::TenantRecord;
use control_protocol::{
    ClusterView, Storage, assignments,
    error::{Error, Result},
    fences, parking,
    records::{self, RECORD_AGE_MAX},
};
use rpc::{
    ErrorKind,
    controller::{BranchSelector, GetComputeSpec},
    replicas::{ReplicaGrant, ResolveReplicas},
};
use std::sync::Arc;
use types::FormatVersion;

pub const REPLICA_COUNT_MAX: u32 = 16;
pub const DEFAULT_REPLICA_COUNT: u32 = 1;

fn get_replica_count(tenant: &TenantRecord) -> usize {
    tenant
        .settings
        .replica_count
        .unwrap_or(DEFAULT_REPLICA_COUNT) as usize
}

pub async fn resolve_replicas(
    controller: Arc<Controller>,
    request: ResolveReplicas,
) -> rpc::Result<ReplicaGrant> {
    require_format(&controller, FormatVersion::V3, "a read replica")?;
    let mut tenant = read_tenant(&controller, &request).await?;
    let allowed = &tenant.settings.allowed_addresses;
    allowed.check_address(request.client_address)?;
    if get_replica_count(&tenant) == 0 {
        return Err(ErrorKind::InvalidRequest.with_message(format!(
            "tenant {0:?} has no read replicas; run `bunting tenant set {0} --replicas 1`",
            tenant.name
        )));
    }
    let branch = tenant.find_live_branch(&request.branch_name);
    if !branch.map_err(Error::from)?.admits_clients() {
        // The writer's route completes an interrupted promotion.
        let route_request = GetComputeSpec {
            tenant_name: request.tenant_name.clone(),
            branch: BranchSelector::Name(request.branch_name.clone()),
            failed_version: Some(tenant.version),
            client_address: None,
        };
        routes::get_compute_spec(controller.clone(), route_request).await?;
        tenant = controller.get_current_tenant(&request.tenant_name).await?;
    }
    Ok(build_grant(&controller, tenant, request.branch_name).await?)
}

/// Only a current record justifies a refusal.
async fn read_tenant(
    controller: &Controller,
    request: &ResolveReplicas,
) -> Result<Arc<TenantRecord>> {
    let name = &request.tenant_name;
    if !request.needs_current_record {
        let tenant = records::get_available_tenant(controller, name, RECORD_AGE_MAX).await?;
        let allowed = &tenant.settings.allowed_addresses;
        if tenant.find_live_branch(&request.branch_name).is_ok()
            && allowed.check_address(request.client_address).is_ok()
            && get_replica_count(&tenant) > 0
        {
            return Ok(tenant);
        }
    }
    controller.get_current_tenant(name).await
}

async fn build_grant(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    branch_name: String,
) -> Result<ReplicaGrant> {
    let id = tenant.find_live_branch(&branch_name)?.id;
    let tenant = (parking::wake_log(controller, &tenant, id).await?).unwrap_or(tenant);
    // Without a writer, nothing else would replace a failed page node.
    let failover = assignments::fail_over(controller, tenant.clone(), None);
    let failover = tokio::time::timeout(records::READ_TIMEOUT, failover).await;
    let tenant = failover.ok().and_then(Result::ok).unwrap_or(tenant);
    // Until then, the branch's URL can still commit to the branch that had its name.
    fences::fence_previous_holders(controller, &tenant, &branch_name).await?;
    let branch = tenant.find_live_branch(&branch_name)?;
    if !branch.admits_clients() || branch.log_configuration.is_sealed {
        return Err(Error::new_unavailable(
            "the branch is being promoted or parked",
        ));
    }
    let spec = tenant.build_compute_spec(branch);
    let topology = controller
        .get_topology()
        .require_version(spec.postgres_version)?;
    let count = get_replica_count(&tenant).max(1);
    let draining = topology
        .iter_role(node::Role::ComputeHost)
        .filter(|host| host.is_draining);
    Ok(ReplicaGrant {
        draining_hosts: draining.map(|host| host.record.node.name.clone()).collect(),
        hosts: topology.choose_replica_hosts(branch.id, &spec.host, count)?,
        spec,
        branch_name,
        reingest_count: tenant.reingest_count,
    })
}
