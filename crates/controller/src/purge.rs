//! Removes the logs and objects of deleted branches and tenants.
//!
//! An upload that was in flight can land after a removal, and a node that was down can write when
//! it returns. The catalog therefore forgets a branch or a tenant only after passes over a grace
//! period have found no object while every node was up, or else after the retention window.

use crate::{Controller, missed_purges::store_missed_purges};
use catalog::{BranchRecord, BranchState, TenantRecord};
use control_protocol::{
    ClusterView,
    calls::call_while_up,
    computes,
    error::Result,
    placement::Topology,
    records::{is_purging, map_branches},
};
use futures::{StreamExt, future::try_join_all};
use node::Role;
use quick_cache::sync::Cache;
use rpc::{
    compute::{ListComputes, PurgeBranches, StopCompute, StopMode},
    page::CloseBranches,
};
use std::{
    fmt::Display,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};
use types::{BranchId, NodeAddress, TenantId, Timestamp};

pub const OBJECT_PREFIXES: [&str; 6] = [
    "log",
    "layers",
    "manifests",
    "compute",
    "server-log",
    "usage",
];
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_TENANTS_MAX: usize = 32;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
const TRACKED_PURGES_MAX: usize = 100_000;

/// A tenant, or one of its branches.
type Scope = (TenantId, Option<BranchId>);

/// What this controller's passes have found. Losing it only repeats the passes.
pub struct Purges {
    progress: Cache<Scope, PurgeProgress>,
    pub has_new_missed_purge: AtomicBool,
}

#[derive(Clone, Copy)]
struct PurgeProgress {
    next_pass_at: Instant,
    /// The end of the last pass that stopped the writers or found an object.
    empty_since: Instant,
    were_all_nodes_up: bool,
}

impl Default for Purges {
    fn default() -> Self {
        Self {
            progress: Cache::new(TRACKED_PURGES_MAX),
            has_new_missed_purge: AtomicBool::default(),
        }
    }
}

pub fn record_purge_failure(tenant: impl Display, error: impl Display) {
    metrics::counter!("bunting_controller_purge_failures_total").increment(1);
    tracing::warn!(%tenant, %error, "purge failed and will be retried");
}

pub async fn purge_deleted_tenants(controller: Arc<Controller>) {
    tasks::spawn_critical_loop(
        "the delivery of missed purges",
        crate::missed_purges::deliver_missed_purges(controller.clone()),
    );
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let topology = controller.get_topology();
        let listing = controller.catalog.list_deleted_tenants().await;
        let Ok(mut tenants) = listing.inspect_err(|error| record_purge_failure("*", error)) else {
            continue;
        };
        tenants.retain(|id| {
            topology.is_responsible(&controller.node.address.name, id.0)
                && is_pass_due(&controller, (*id, None))
        });
        let purge = async |tenant: TenantId| {
            if let Err(error) = purge_tenant(&controller, tenant).await {
                record_purge_failure(tenant, error);
            }
        };
        futures::stream::iter(tenants)
            .for_each_concurrent(CONCURRENT_TENANTS_MAX, purge)
            .await;
    }
}

/// Kills the computes of a deleted tenant and deletes its logs, so that none can start again.
pub async fn stop_tenant(controller: &Controller, tenant: &TenantRecord) -> Result<()> {
    let results = map_branches(tenant.iter_branches(), |branch| {
        stop_branch(controller, tenant, branch)
    })
    .await;
    // A restore starts its compute before the record names its branch.
    kill_running_computes(controller, tenant.id).await?;
    results.into_iter().collect()
}

/// Purges the branches that are marked for it, and returns the resulting record.
pub async fn purge_branches(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
) -> Result<Arc<TenantRecord>> {
    let due = tenant.iter_branches().filter(|branch| {
        is_purging(branch) && is_pass_due(controller, (tenant.id, Some(branch.id)))
    });
    let results = map_branches(due, async |branch| {
        let BranchState::Purging { at } = branch.state else {
            return Ok(None);
        };
        let stop = stop_branch(controller, tenant, branch);
        if !run_purge_pass(controller, (tenant.id, Some(branch.id)), at, stop).await? {
            return Ok(None);
        }
        let catalog = &controller.catalog;
        catalog
            .record_purged_creation(tenant.id, branch.creation)
            .await?;
        Ok(Some(branch.id))
    });
    let mut purged = Vec::new();
    for result in results.await {
        match result {
            Ok(id) => purged.extend(id),
            Err(error) => record_purge_failure(&tenant.name, error),
        }
    }
    if purged.is_empty() {
        return Ok(tenant.clone());
    }
    let update = controller.catalog.update_tenant(tenant, move |record| {
        purged.iter().for_each(|id| record.finish_purge(*id));
        Ok(())
    });
    Ok(update.await?)
}

/// Removes a branch that no published record names, and returns when nothing of it can remain.
pub async fn purge_unpublished_branch(
    controller: &Controller,
    draft: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let scope = (draft.id, Some(branch.id));
    while !run_purge_pass(
        controller,
        scope,
        branch.created_at,
        stop_branch(controller, draft, branch),
    )
    .await?
    {
        let next_pass_at = controller
            .purges
            .progress
            .get(&scope)
            .map_or_else(Instant::now, |it| it.next_pass_at);
        tokio::time::sleep_until(next_pass_at.into()).await;
    }
    Ok(())
}

async fn purge_tenant(controller: &Controller, id: TenantId) -> Result<()> {
    crate::journal_erasures::request_erasure(controller, id).await?;
    if let Some(deleted) = controller.catalog.get_deleted_tenant(id).await?
        && run_purge_pass(
            controller,
            (id, None),
            deleted.deleted_at,
            stop_tenant(controller, &deleted.record),
        )
        .await?
    {
        controller
            .catalog
            .remove_deleted_tenant(&deleted.record)
            .await?;
    }
    Ok(())
}

fn is_pass_due(controller: &Controller, scope: Scope) -> bool {
    controller
        .purges
        .progress
        .get(&scope)
        .is_none_or(|progress| progress.next_pass_at <= Instant::now())
}

/// Deletes the objects of `scope`, after `stop_writers` unless every node has confirmed that
/// before. Returns whether the catalog may forget `scope`.
async fn run_purge_pass(
    controller: &Controller,
    scope: Scope,
    started_at: Timestamp,
    stop_writers: impl Future<Output = Result<()>>,
) -> Result<bool> {
    let previous = controller.purges.progress.get(&scope);
    let was_stopped = previous.is_some_and(|progress| progress.were_all_nodes_up);
    // One reading, so that the calls reach every node that counts as up.
    let topology = controller.get_topology();
    let were_all_nodes_up = was_stopped || topology.nodes.iter().all(|node| node.is_answering);
    if !was_stopped {
        stop_writers.await?;
        close_branches(controller, &topology, scope).await?;
        purge_compute_hosts(controller, &topology, scope).await?;
    }
    let object_count = delete_objects(controller, scope).await?;
    let (now, retention) = (Instant::now(), controller.get_retention());
    let unchanged =
        previous.filter(|it| object_count == 0 && it.were_all_nodes_up == were_all_nodes_up);
    let empty_since = unchanged.map_or(now, |progress| progress.empty_since);
    let grace_period = retention
        .get_margin()
        .max(controller.node.timeouts.purge_grace_period_min);
    let age = Timestamp::now().duration_since(started_at);
    if now >= empty_since + grace_period && (were_all_nodes_up || age > retention.0) {
        // A request that was in flight during the first pass may have written a file since.
        purge_compute_hosts(controller, &topology, scope).await?;
        let (tenant, branch) = scope;
        store_missed_purges(controller, &topology, PurgeBranches { tenant, branch }).await?;
        controller.purges.progress.remove(&scope);
        return Ok(true);
    }
    let delay = if were_all_nodes_up {
        grace_period / 2
    } else {
        (grace_period / 2).max(age / 4)
    };
    let progress = PurgeProgress {
        next_pass_at: now + delay,
        empty_since,
        were_all_nodes_up,
    };
    controller.purges.progress.insert(scope, progress);
    Ok(false)
}

/// A member that is lost for good is left out, so that it cannot block a purge.
async fn delete_log(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let topology = controller.get_topology();
    let mut spec = tenant.build_log_spec(branch);
    spec.configuration.members = spec.configuration.iter_members().cloned().collect();
    spec.configuration.next_members = None;
    spec.configuration.members.retain(|member| {
        topology
            .find_node(&member.node.name)
            .is_some_and(|node| !node.is_lost)
    });
    Ok(controller.logs.delete_log(&spec).await?)
}

async fn stop_branch(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let deleted = delete_log(controller, tenant, branch).await;
    let stopped = computes::stop_compute(controller, tenant, branch, StopMode::Kill).await;
    // A compute on a host that is down can no longer commit, and stops when it finds that out.
    deleted.and(stopped.or_else(|error| {
        if controller.get_topology().is_down(&branch.compute_host) {
            Ok(())
        } else {
            Err(error)
        }
    }))
}

pub async fn kill_running_computes(controller: &Controller, tenant: TenantId) -> Result<()> {
    let topology = controller.get_topology();
    call_compute_hosts(&topology, |host| async move {
        for compute in call_while_up(controller, host, &ListComputes, CLOSE_TIMEOUT).await? {
            let (key, mode) = (compute.key, StopMode::Kill);
            if key.tenant == tenant {
                let request = StopCompute {
                    key,
                    mode,
                    writer_generation: None,
                    term_max: None,
                };
                call_while_up(controller, host, &request, CLOSE_TIMEOUT).await?;
            }
        }
        Ok(())
    })
    .await
}

/// Runs `call` for each host that is not down. One that starts no computes, as with a full or
/// read-only disk, may fail: the passes repeat until it is back in service.
async fn call_compute_hosts<'a, F: Future<Output = rpc::Result<()>>>(
    topology: &'a Topology,
    call: impl Fn(&'a NodeAddress) -> F,
) -> Result<()> {
    let mut calls = Vec::new();
    for host in topology
        .iter_role(Role::ComputeHost)
        .filter(|host| !host.is_down)
    {
        let call = call(&host.record.node);
        calls.push(async move {
            let result = call.await;
            if host.is_answering { result } else { Ok(()) }
        });
    }
    try_join_all(calls).await?;
    Ok(())
}

/// Asks every page node, because a previous owner of a shard may still hold unflushed versions.
async fn close_branches(
    controller: &Controller,
    topology: &Topology,
    (tenant, branch): Scope,
) -> Result<()> {
    let request = CloseBranches { tenant, branch };
    let nodes = topology
        .iter_role(Role::PageNode)
        .filter(|node| node.is_answering);
    try_join_all(
        nodes.map(|node| call_while_up(controller, &node.record.node, &request, CLOSE_TIMEOUT)),
    )
    .await?;
    Ok(())
}

/// Asks every compute host, because a branch's previous hosts keep files too.
async fn purge_compute_hosts(
    controller: &Controller,
    topology: &Topology,
    (tenant, branch): Scope,
) -> Result<()> {
    let request = PurgeBranches { tenant, branch };
    call_compute_hosts(topology, |host| {
        call_while_up(controller, host, &request, CLOSE_TIMEOUT)
    })
    .await
}

/// Returns the number of objects that were deleted.
async fn delete_objects(controller: &Controller, (tenant, branch): Scope) -> Result<usize> {
    let branch = branch.map_or_else(String::new, |branch| format!("{branch}/"));
    let prefixes = OBJECT_PREFIXES.map(|prefix| format!("{prefix}/{tenant}/{branch}"));
    let deletions = prefixes
        .iter()
        .map(|prefix| controller.node.objects.delete_prefix(prefix));
    let object_count: usize = try_join_all(deletions).await?.into_iter().sum();
    metrics::counter!("bunting_controller_purged_objects_total").increment(object_count as u64);
    Ok(object_count)
}
