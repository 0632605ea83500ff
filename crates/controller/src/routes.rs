//! Answers other nodes' requests for a branch's spec.

use crate::{Controller, maintenance, promotion, repair_pass};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, Storage, assignments,
    computes::START_TIMEOUT,
    error::{Error, Result},
    fences, parking,
    records::{self, RECORD_AGE_MAX},
    successors,
};
use futures::stream::FuturesUnordered;
use rpc::{
    compute::StartCompute,
    controller::{BranchSelector, GetComputeSpec, ReadCurrentLog, RereadTenant},
    succession::{DesignateSuccessor, ResolveSuccessors},
};
use std::{sync::Arc, time::Duration};
use types::{ComputeSpec, LogSpec, Successor};

const FAILOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the time in which a caller turns to three more controllers.
const OUTDATED_ANSWER_DELAY: Duration = Duration::from_millis(800);

pub async fn get_compute_spec(
    controller: Arc<Controller>,
    request: GetComputeSpec,
) -> rpc::Result<ComputeSpec> {
    Ok(resolve_spec(&controller, &request).await?)
}

pub async fn reread_tenant(controller: Arc<Controller>, request: RereadTenant) -> rpc::Result<()> {
    controller.get_current_tenant(&request.tenant_name).await?;
    Ok(())
}

/// Sends `request` to the other controllers that answer pings, and yields the results as they arrive.
pub fn call_other_controllers<R: rpc::Request>(
    controller: &Controller,
    request: &R,
    timeout: Duration,
) -> FuturesUnordered<impl Future<Output = rpc::Result<R::Response>>> {
    let (calls, node) = (FuturesUnordered::new(), &controller.node);
    for peer in controller.get_topology().iter_role(node::Role::Controller) {
        let is_reachable = peer.is_answering || (peer.is_down && !peer.has_missed_ping);
        if is_reachable && peer.record.node != node.address {
            let address = peer.record.node.address.clone();
            calls.push(async move {
                node.client
                    .call_with_timeout(&address, request, timeout)
                    .await
            });
        }
    }
    calls
}

pub async fn read_current_log(
    controller: Arc<Controller>,
    request: ReadCurrentLog,
) -> rpc::Result<(LogSpec, u32, Vec<Successor>)> {
    let tenant = controller.get_current_tenant(&request.tenant_name).await?;
    let branch = tenant
        .get_live_branch(request.branch)
        .map_err(Error::from)?;
    Ok((
        tenant.build_log_spec(branch),
        branch.writer_generation,
        branch.successors.clone(),
    ))
}

pub async fn designate_successor(
    controller: Arc<Controller>,
    request: DesignateSuccessor,
) -> rpc::Result<ComputeSpec> {
    let DesignateSuccessor {
        tenant_name,
        branch,
        writer_generation,
    } = request;
    let change = |tenant| successors::designate_successor(controller.as_ref(), tenant, branch);
    Ok(change_successors(&controller, &tenant_name, branch, writer_generation, change).await?)
}

pub async fn resolve_successors(
    controller: Arc<Controller>,
    request: ResolveSuccessors,
) -> rpc::Result<ComputeSpec> {
    let ResolveSuccessors {
        tenant_name,
        branch,
        writer_generation,
        is_writer_stopped,
    } = request;
    let change = |tenant| {
        successors::resolve_successors(controller.as_ref(), tenant, branch, is_writer_stopped)
    };
    Ok(change_successors(&controller, &tenant_name, branch, writer_generation, change).await?)
}

/// Runs `change` if branch `id` is in `writer_generation`, and returns the branch's spec.
async fn change_successors<F: Future<Output = Result<Arc<TenantRecord>>>>(
    controller: &Controller,
    tenant_name: &str,
    id: types::BranchId,
    writer_generation: u32,
    change: impl FnOnce(Arc<TenantRecord>) -> F,
) -> Result<ComputeSpec> {
    let mut tenant = controller.get_current_tenant(tenant_name).await?;
    if tenant.get_live_branch(id)?.writer_generation == writer_generation {
        tenant = change(tenant).await?;
    }
    Ok(tenant.build_compute_spec(tenant.get_live_branch(id)?))
}

fn select_branch<'a>(
    tenant: &'a TenantRecord,
    selector: &BranchSelector,
) -> Result<&'a BranchRecord> {
    Ok(match selector {
        BranchSelector::Name(name) => tenant.find_live_branch(name)?,
        BranchSelector::Id(id) => tenant.get_live_branch(*id)?,
        BranchSelector::Snapshot(id) => tenant.get_branch(*id)?,
    })
}

async fn resolve_spec(
    controller: &Arc<Controller>,
    request: &GetComputeSpec,
) -> Result<ComputeSpec> {
    let name = &request.tenant_name;
    let is_wake = matches!(request.branch, BranchSelector::Name(_));
    let check_address = |tenant: &TenantRecord| {
        let allowed = &tenant.settings.allowed_addresses;
        allowed.check_address(request.client_address)
    };
    let cached = controller
        .catalog
        .get_cached_tenant(name, Duration::MAX)
        .filter(|tenant| {
            request
                .failed_version
                .is_none_or(|failed| tenant.version > failed)
                && select_branch(tenant, &request.branch).is_ok()
                && check_address(tenant).is_ok()
        });
    // The compute starts while the record is reread. If the record was outdated, the log
    // refuses the start or the newer spec replaces it before any client is admitted.
    if let Some(tenant) = cached.as_ref().filter(|_| is_wake) {
        let branch = select_branch(tenant, &request.branch)?;
        let spec = tenant.build_compute_spec(branch);
        if branch.log_configuration.is_sealed {
            // Its write replaces the read below. After a refusal, that read finds the cause.
            match wake_branch(controller, tenant.clone(), branch.id).await {
                Err(error) if error.0.code == api::ErrorCode::Unavailable => return Err(error),
                _ => {}
            }
        } else if !branch.is_closed() && !controller.get_topology().is_overloaded(&spec.host) {
            start_in_background(controller, spec);
        }
    }
    let age_max = cached.map_or(Duration::ZERO, |_| RECORD_AGE_MAX);
    let mut tenant = records::get_available_tenant(controller.as_ref(), name, age_max).await?;
    if select_branch(&tenant, &request.branch).is_err() {
        // A record from the cache may predate the branch, so it does not prove its absence.
        tenant = controller.get_current_tenant(name).await?;
    }
    check_address(&tenant)?;
    let id = select_branch(&tenant, &request.branch)?.id;
    if is_wake {
        tenant = wake_branch(controller, tenant, id).await?;
    }
    if request.failed_version >= Some(tenant.version)
        && controller
            .catalog
            .get_cached_tenant(name, RECORD_AGE_MAX)
            .is_none()
    {
        // The caller takes the first answer, and another controller may have cached a later record.
        tokio::time::sleep(OUTDATED_ANSWER_DELAY).await;
    }
    let mut tenant = match fail_over_if_possible(controller, tenant, id).await {
        // The cached tenant is deleted, and another may have its name.
        Err(error) if error.0.code == api::ErrorCode::NotFound => {
            controller.get_current_tenant(name).await?
        }
        result => result?,
    };
    if is_wake {
        tenant = assignments::leave_overloaded_host(controller.as_ref(), tenant, id).await;
        let (controller, name) = (controller.clone(), name.clone());
        tokio::spawn(async move { maintenance::schedule_cleanup(&controller, &name).await });
    }
    while is_wake && !select_branch(&tenant, &request.branch)?.admits_clients() {
        let (controller, id) = (
            controller.clone(),
            select_branch(&tenant, &request.branch)?.id,
        );
        // A task of its own, because the work can outlast the proxy's timeout.
        let task =
            tokio::spawn(async move { promotion::open_branch(&controller, &tenant, id).await });
        tenant = task
            .await
            .map_err(Error::new_unavailable)?
            .map_err(|error| {
                Error::new_unavailable(format!("the branch's promotion is unfinished: {error}"))
            })?;
    }
    if let BranchSelector::Name(branch_name) = &request.branch {
        // Otherwise one URL would commit to two branches after an interrupted promotion.
        fences::fence_previous_holders(controller.as_ref(), &tenant, branch_name).await?;
    }
    if is_wake {
        let branch = select_branch(&tenant, &request.branch)?;
        repair_pass::repair_if_needed(controller, &tenant, branch);
    }
    // A move returns the current record, in which a promotion may have given the name to another
    // branch. No fence would stop that record's spec for `id`.
    Ok(tenant.build_compute_spec(select_branch(&tenant, &request.branch)?))
}

/// Returns a record in which the log of branch `id` admits a writer.
async fn wake_branch(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    id: types::BranchId,
) -> Result<Arc<TenantRecord>> {
    let woken = parking::wake_log(controller, &tenant, id).await?;
    Ok(woken.unwrap_or(tenant))
}

/// A successor or a standby takes over without the catalog, and the caller finds it through the
/// spec of `tenant`. So with either, an unavailable catalog is no error.
async fn fail_over_if_possible(
    controller: &Arc<Controller>,
    tenant: Arc<TenantRecord>,
    id: types::BranchId,
) -> Result<Arc<TenantRecord>> {
    let needs_catalog = tenant.get_branch(id)?.successors.is_empty()
        && tenant.page_shards.iter().all(|it| it.standby.is_none());
    let (controller, previous) = (controller.clone(), tenant.clone());
    // A task of its own, because the caller's timeout would withdraw a slow write.
    let task =
        tokio::spawn(
            async move { assignments::fail_over(controller.as_ref(), tenant, Some(id)).await },
        );
    if needs_catalog {
        return task.await.map_err(Error::new_unavailable)?;
    }
    match tokio::time::timeout(FAILOVER_TIMEOUT, task).await {
        Ok(Ok(Ok(tenant))) => Ok(tenant),
        Ok(Ok(Err(error))) if error.0.code != api::ErrorCode::Unavailable => Err(error),
        _ => Ok(previous),
    }
}

pub fn start_in_background(
    controller: &Controller,
    spec: ComputeSpec,
) -> tokio::task::JoinHandle<()> {
    let client = controller.node.client.clone();
    tokio::spawn(async move {
        let (address, request) = (spec.host.address.clone(), StartCompute { spec });
        if let Err(error) = client
            .call_with_timeout(&address, &request, START_TIMEOUT)
            .await
        {
            tracing::debug!(%error, "early compute start failed");
        }
    })
}
