//! Finding, starting and stopping computes, and moving them off failed nodes.

use crate::{
    Environment, assignments,
    calls::{call_while_up, may_be_paused, wait_for_paused_host, wait_for_return},
    clock::run_until_timeout,
    deleted_logs::skip_deleted_log,
    error::{Error, Result},
    fences, logs, parking,
    placement::NodeView,
    records::{self, try_for_each_branch},
    successors,
};
use catalog::{BranchRecord, BranchState, ClientRequest, TenantRecord};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
};
use outcomes::ErrorCode;
use rpc::compute::{
    ComputeStatus, GetCompute, HasUnsavedState, ListComputes, StartCompute, StopCompute, StopMode,
    UpdateCompute,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use types::{BranchId, NodeAddress, Role, Term};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// `branch show` is also needed during an outage, so it waits for a paused host only this long.
const STATUS_PAUSE_DURATION_MAX: Duration = Duration::from_secs(5);
pub const START_TIMEOUT: Duration = Duration::from_secs(60);
pub const STOP_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_RECORD_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_UPDATES_MAX: usize = 64;

/// A client's request to restart or suspend a compute.
#[derive(Clone, Copy)]
pub struct StopRequest<'a> {
    pub request: ClientRequest,
    pub branch_name: &'a str,
    pub mode: StopMode,
    /// The result of [`read_compute_term`] before the request's first attempt.
    pub term_max: Option<Term>,
    /// Whether another attempt would have the same operation ID.
    pub is_repeatable: bool,
}

/// Returns 0 if the branch has no running compute, and `None` if that is unknown.
pub async fn read_compute_term(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Option<Term> {
    let key = tenant.get_key(branch);
    let host = &branch.compute_host;
    let status = call_while_up(environment, host, &GetCompute { key }, STATUS_TIMEOUT).await;
    if let Some(status) = status.ok()? {
        return Some(status.term);
    }
    let successor = get_compute(environment, tenant, branch).await;
    Some(Term(successor.map_or(0, |compute| compute.term)))
}

/// Returns `None` also if the compute's host does not answer. While a fence is pending, the
/// previous writer may run on any host, and so may a successor.
pub async fn get_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Option<outcomes::Compute> {
    let request = GetCompute {
        key: tenant.get_key(branch),
    };
    let ask_host = async |host| {
        let status = call_while_up(environment, host, &request, STATUS_TIMEOUT).await;
        Some(describe_compute(host, &status.ok()??))
    };
    let topology = environment.get_topology();
    match ask_host(&branch.compute_host).await {
        None if branch.is_fence_pending() || !branch.successors.is_empty() => {
            let other_hosts = topology
                .iter_live_compute_hosts()
                .filter(|host| **host != branch.compute_host);
            let computes = join_all(other_hosts.map(ask_host)).await;
            computes
                .into_iter()
                .flatten()
                .max_by_key(|compute| compute.term)
        }
        compute => compute,
    }
}

/// Like `get_compute`, but waits briefly for a paused host that no other can replace. Its compute would
/// appear suspended.
pub async fn get_compute_across_pause(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Option<outcomes::Compute> {
    let compute = get_compute(environment, tenant, branch).await;
    let (topology, host) = (environment.get_topology(), &branch.compute_host);
    let may_return =
        |view: &NodeView| may_be_paused(view) && view.down_time < STATUS_PAUSE_DURATION_MAX;
    if compute.is_none()
        && topology.is_down(host)
        && !topology
            .iter_role(Role::ComputeHost)
            .any(|it| it.is_answering)
        && wait_for_return(environment, host, may_return).await
    {
        return get_compute(environment, tenant, branch).await;
    }
    compute
}

/// Returns false also if the compute's host does not answer.
pub async fn is_suspension_pending(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> bool {
    let key = tenant.get_key(branch);
    let host = &branch.compute_host;
    call_while_up(environment, host, &HasUnsavedState { key }, STATUS_TIMEOUT).await == Ok(true)
}

pub async fn stop_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    mode: StopMode,
) -> Result<()> {
    stop_through_term(environment, tenant, branch, mode, None).await
}

async fn stop_through_term(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    mode: StopMode,
    term_max: Option<Term>,
) -> Result<()> {
    let request = StopCompute {
        key: tenant.get_key(branch),
        mode,
        writer_generation: Some(branch.writer_generation),
        term_max,
    };
    Ok(call_while_up(environment, &branch.compute_host, &request, STOP_TIMEOUT).await?)
}

/// Stops only a compute that the sender of `stop` can have meant.
async fn stop_requested_compute(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    stop: StopRequest<'_>,
) -> Result<()> {
    let request = stop.request;
    if tenant.is_applied(request.operation) {
        return Ok(());
    }
    tenant.check_preconditions(request.operation, &request.expected)?;
    let branch = tenant.find_expected_branch(stop.branch_name, Some(id), request.authority)?;
    // A compute that is starting has no term yet, and a clean stop must include it.
    let term_max = stop
        .term_max
        .filter(|term| term.0 > 0 || stop.mode == StopMode::Kill);
    stop_through_term(environment, tenant, branch, stop.mode, term_max).await?;
    if stop.is_repeatable && term_max.is_none() {
        let update = environment.update_tenant(tenant, move |record| {
            record.apply_once(&request, Some(id), |_| Ok(()))
        });
        // A restart must succeed during an outage of the object store.
        let _ = run_until_timeout(environment, STOP_RECORD_TIMEOUT, update).await;
    }
    Ok(())
}

pub async fn restart_compute(
    environment: &impl Environment,
    name: &str,
    stop: StopRequest<'_>,
) -> Result<outcomes::Compute> {
    let tenant = records::get_tenant_with_branch(environment, name, stop.branch_name).await?;
    let id = tenant.resolve_live_branch(stop.branch_name, &stop.request)?;
    let tenant = successors::record_takeover(environment, tenant, id).await?;
    let restart = |tenant: Arc<TenantRecord>| async move {
        stop_requested_compute(environment, &tenant, id, stop).await?;
        let tenant = assignments::leave_overloaded_host(environment, tenant, id).await;
        start_compute(environment, &tenant, id).await
    };
    assignments::run_with_failover(environment, tenant, Some(id), restart).await
}

pub(crate) async fn start_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    id: BranchId,
) -> Result<outcomes::Compute> {
    let woken = parking::wake_log(environment, tenant, id).await?;
    let tenant = woken.as_deref().unwrap_or(tenant);
    let branch = tenant.get_live_branch(id)?;
    let request = StartCompute {
        spec: tenant.build_compute_spec(branch),
    };
    let status = call_while_up(environment, &branch.compute_host, &request, START_TIMEOUT);
    Ok(describe_compute(&branch.compute_host, &status.await?))
}

/// Returns `None` if the compute was suspended, which it then still is.
pub async fn move_compute(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
    target: NodeAddress,
) -> Result<Option<outcomes::Compute>> {
    let previous = get_compute(environment, &tenant, tenant.get_live_branch(id)?).await;
    let tenant = assignments::move_to_host(
        environment,
        tenant,
        id,
        target,
        assignments::SessionPolicy::EndAll,
    )
    .await?;
    if previous.is_none() {
        return Ok(None);
    }
    let branch = tenant.get_live_branch(id)?;
    loop {
        match start_compute(environment, &tenant, id).await {
            Err(error)
                if error.0.code == ErrorCode::Unavailable
                    && wait_for_paused_host(environment, &tenant, branch).await => {}
            result => return result.map(Some),
        }
    }
}

/// If the compute's host is down, fences its writer instead.
pub async fn suspend_compute(
    environment: &impl Environment,
    name: &str,
    stop: StopRequest<'_>,
) -> Result<()> {
    let tenant = environment.get_current_tenant(name).await?;
    let id = tenant.resolve_live_branch(stop.branch_name, &stop.request)?;
    let suspend = |tenant: Arc<TenantRecord>| async move {
        stop_requested_compute(environment, &tenant, id, stop).await
    };
    run_or_fence(environment, tenant, id, suspend).await
}

/// Returns once each compute of `tenant`, now or at a later start, has its password or is fenced.
pub async fn distribute_password(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
) -> Result<()> {
    let ids: Vec<BranchId> = tenant
        .iter_branches()
        .filter(|branch| branch.state == BranchState::Live || fences::needs_fence(branch))
        .filter(|branch| !branch.log_configuration.is_parked())
        .map(|branch| branch.id)
        .collect();
    let update_branch = |id| {
        run_or_fence(environment, tenant.clone(), id, move |tenant| async move {
            let branch = tenant.get_branch(id)?;
            if logs::is_quorum_destroyed(environment, branch) {
                // Its compute can neither commit the password nor start again.
                return stop_compute(environment, &tenant, branch, StopMode::Kill).await;
            }
            update_compute(environment, &tenant, branch, true).await
        })
    };
    // A failing branch must not keep the password from the others.
    let updates = futures::stream::iter(ids).map(update_branch);
    let results: Vec<_> = updates
        .buffer_unordered(CONCURRENT_UPDATES_MAX)
        .collect()
        .await;
    let current = environment.get_current_tenant(&tenant.name).await?;
    let live_branches = current
        .iter_branches()
        .filter(|it| it.state == BranchState::Live);
    let store_mark = |branch| store_rotation_mark(environment, &current, branch);
    try_for_each_branch(live_branches, store_mark).await?;
    results.into_iter().collect()
}

/// Gives the running computes of `branches` the passwords of `tenant`, as far as their hosts answer. A
/// rotation that has failed may have taken effect without that step. Returns the hosts that have not
/// confirmed them.
pub async fn refresh_passwords(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branches: Vec<&BranchRecord>,
) -> Vec<NodeAddress> {
    let mut by_host = BTreeMap::<_, BTreeMap<_, _>>::new();
    for branch in branches {
        if branch.state == BranchState::Live
            && branch.has_active_log()
            && branch.log_configuration.get_credentials_version() > 0
        {
            let rotated = by_host.entry(&branch.compute_host).or_default();
            rotated.insert(tenant.get_key(branch), branch);
        }
    }
    let mut refreshes = Vec::new();
    for (host, rotated) in by_host {
        let refresh = async move {
            let running = call_while_up(environment, host, &ListComputes, STATUS_TIMEOUT).await;
            let mut updates = Vec::new();
            for compute in running.ok()? {
                // The fence of an earlier generation has its own procedure.
                if let Some(branch) = rotated.get(&compute.key)
                    && branch.writer_generation == compute.term.get_writer_generation()
                {
                    updates.push(update_compute(environment, tenant, branch, false));
                }
            }
            join_all(updates).await.into_iter().try_for_each(Result::ok)
        };
        refreshes.push(async move {
            let result = run_until_timeout(environment, STATUS_TIMEOUT, refresh).await;
            result.flatten().is_none().then(|| host.clone())
        });
    }
    join_all(refreshes).await.into_iter().flatten().collect()
}

/// Returns once each compute of `tenant` that runs or starts has its settings, or is fenced.
pub async fn distribute_settings(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
) -> Result<()> {
    let branches = tenant
        .iter_branches()
        .filter(|branch| branch.state == BranchState::Live && branch.has_active_log());
    let results = records::map_branches(branches, |branch| {
        let id = branch.id;
        run_or_fence(environment, tenant.clone(), id, move |tenant| async move {
            update_compute(environment, &tenant, tenant.get_branch(id)?, false).await
        })
    });
    results.await.into_iter().collect()
}

/// A host may lose its disk. A query stores a branch's marked configuration on its log quorum.
pub(crate) async fn store_rotation_mark(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    if branch.log_configuration.is_parked() {
        // The configuration of the next wake inherits the mark.
        return Ok(());
    }
    if logs::is_quorum_destroyed(environment, branch) {
        // A fence carries the mark too, and is repeated if the disks return.
        return logs::fence_log(environment, tenant, branch).await;
    }
    let head = logs::resolve_head(environment, tenant, branch).await;
    skip_deleted_log(head.map(drop))
}

/// Runs `operation` on the compute of branch `id` unless its host is down, and fences all earlier
/// writers.
async fn run_or_fence<F: Future<Output = Result<()>>>(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
    operation: impl Fn(Arc<TenantRecord>) -> F,
) -> Result<()> {
    let tenant = successors::record_takeover(environment, tenant, id).await?;
    let (reserved_generation, operation) =
        (tenant.get_branch(id)?.get_reserved_generation(), &operation);
    let attempt = |tenant: Arc<TenantRecord>| async move {
        let branch = tenant.get_branch(id)?;
        if branch.state == BranchState::Live && branch.writer_generation <= reserved_generation {
            operation(tenant.clone()).await?;
        }
        fences::fence_if_needed(environment, &tenant, branch).await
    };
    assignments::run_with_failover(environment, tenant, Some(id), attempt).await
}

/// Returns the computes on the hosts that answer.
pub async fn list_running_computes(environment: &impl Environment) -> Vec<ComputeStatus> {
    let topology = environment.get_topology();
    let calls = topology
        .iter_live_compute_hosts()
        .map(|host| call_while_up(environment, host, &ListComputes, STATUS_TIMEOUT));
    join_all(calls)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}

/// Gives each running compute of `tenant` its current spec, if its host answers.
pub async fn update_running_computes(
    environment: &impl Environment,
    tenant: &TenantRecord,
) -> Result<()> {
    let running = list_running_computes(environment).await;
    let branches = running
        .iter()
        .filter(|compute| compute.key.tenant == tenant.id)
        .filter_map(|compute| tenant.get_live_branch(compute.key.branch).ok());
    let updates = branches.map(|branch| async move {
        match update_compute(environment, tenant, branch, false).await {
            Err(_) if environment.get_topology().is_down(&branch.compute_host) => Ok(()),
            result => result,
        }
    });
    try_join_all(updates).await?;
    Ok(())
}

/// Tells a running compute, and through it the page nodes, of a new log configuration. A
/// writer that misses this learns it from the log nodes, or asks when it stalls.
pub fn update_compute_in_background(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) {
    let request = UpdateCompute {
        spec: tenant.build_compute_spec(branch),
        is_rotation: false,
    };
    environment.send_in_background(&branch.compute_host, request);
}

async fn update_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    is_rotation: bool,
) -> Result<()> {
    let request = UpdateCompute {
        is_rotation,
        spec: tenant.build_compute_spec(branch),
    };
    let response = call_while_up(environment, &branch.compute_host, &request, START_TIMEOUT).await;
    response.map_err(Error::from)
}

fn describe_compute(host: &NodeAddress, status: &ComputeStatus) -> outcomes::Compute {
    outcomes::Compute {
        host: host.name.clone(),
        pid: status.pid,
        term: status.term.0,
        successor_host: status.successor_host.clone(),
    }
}
