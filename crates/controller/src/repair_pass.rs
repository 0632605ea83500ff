//! One pass over a list of tenants, and the repair of a single tenant ahead of it.

use crate::{Controller, activity, repair_status};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, assignments,
    calls::call_answering_nodes,
    error::{Error, Result},
    log_balance::LogTargets,
    members::{self, Repair, RepairOutcome},
    placement::Topology,
};
use futures::StreamExt;
use node::Role;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rpc::compute::{ComputeStatus, ListComputes};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::Instant};
use tokio_util::task::AbortOnDropHandle;

/// The listing only orders a pass, so a paused host must not delay it.
const COMPUTE_LISTING_TIMEOUT: Duration = Duration::from_millis(200);
/// A topology costs time for each node, so the tenants of this period share one.
const TOPOLOGY_AGE_MAX: Duration = Duration::from_millis(50);
/// A membership change mostly waits, for two catalog writes and a lease. This many run for each
/// tenant that is being read or moved.
const CHANGES_PER_PERMIT: usize = 8;
const URGENT_REPAIR_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct PassOutcome {
    pub changed_tenant_count: u64,
    pub failed_tenants: Vec<String>,
    pub is_degraded: bool,
    /// The tenants that need no further visit, each with a time before the read of its record.
    pub repaired_tenants: Vec<(String, Instant)>,
}

pub struct Pass {
    controller: Arc<Controller>,
    /// Present in a rebalancing, which also moves page shards and suspended computes.
    targets: Option<Arc<LogTargets>>,
    is_urgent: bool,
    topology: Mutex<(Instant, Arc<Topology>)>,
    permits: Semaphore,
}

impl Pass {
    pub fn new(controller: &Arc<Controller>) -> Self {
        Self {
            controller: controller.clone(),
            targets: None,
            is_urgent: false,
            topology: Mutex::new((Instant::now(), Arc::new(controller.get_topology()))),
            permits: Semaphore::new(controller.options.repair_concurrency.get()),
        }
    }

    pub fn new_rebalancing(controller: &Arc<Controller>, targets: &Arc<LogTargets>) -> Self {
        Self {
            targets: Some(targets.clone()),
            ..Self::new(controller)
        }
    }

    fn get_topology(&self) -> Arc<Topology> {
        let mut cached = self.topology.lock();
        if cached.0.elapsed() > TOPOLOGY_AGE_MAX {
            *cached = (Instant::now(), Arc::new(self.controller.get_topology()));
        }
        cached.1.clone()
    }

    pub async fn repair_tenants(self, names: Vec<String>) -> PassOutcome {
        let concurrency = self.controller.options.repair_concurrency.get() * CHANGES_PER_PERMIT;
        let pass = Arc::new(self);
        // A task for each tenant, because one thread visits only about 2,000 a second.
        let start_visit = |name: String| {
            let (pass, started_at) = (pass.clone(), Instant::now());
            let tenant = name.clone();
            let task =
                AbortOnDropHandle::new(tokio::spawn(
                    async move { pass.repair_tenant(&name).await },
                ));
            async move {
                (
                    task.await
                        .unwrap_or_else(|panic| Err(Error::new_unavailable(panic))),
                    tenant,
                    started_at,
                )
            }
        };
        let mut results = futures::stream::iter(names)
            .map(start_visit)
            .buffer_unordered(concurrency);
        let mut outcome = PassOutcome::default();
        while let Some((result, tenant, started_at)) = results.next().await {
            metrics::counter!("bunting_controller_repair_visits_total").increment(1);
            match result {
                Ok(repair) => {
                    outcome.changed_tenant_count += u64::from(repair.is_changed);
                    outcome.is_degraded |= repair.is_degraded;
                    if !repair.is_degraded {
                        outcome.repaired_tenants.push((tenant, started_at));
                    }
                }
                Err(error) => {
                    // A cluster-wide cause fails every tenant with the same error.
                    if outcome.failed_tenants.is_empty() {
                        tracing::warn!(tenant, %error, "cannot repair a tenant yet");
                    }
                    outcome.failed_tenants.push(tenant);
                }
            }
        }
        outcome
    }

    async fn repair_tenant(&self, name: &str) -> Result<RepairOutcome> {
        let (controller, permit) = (&self.controller, self.permits.acquire().await);
        let tenant = match controller.catalog.read_stored_tenant(name).await {
            Err(catalog::Error::Refused(_)) => return Ok(RepairOutcome::default()),
            tenant => tenant?,
        };
        let (topology, no_targets) = (self.get_topology(), LogTargets::new());
        let repair = Repair {
            topology: &topology,
            targets: self.targets.as_deref().unwrap_or(&no_targets),
            is_urgent: self.is_urgent,
        };
        let move_work = async {
            let _permit = permit;
            if tenant.is_deleted {
                let release =
                    assignments::release_draining_hosts(controller.as_ref(), &topology, &tenant);
                return release.await.map(|()| false);
            }
            move_assignments(
                controller,
                &topology,
                tenant.clone(),
                self.targets.is_some(),
            )
            .await
        };
        // The deletion of a tenant ends only once every log can be fenced.
        let (logs, is_moved) = tokio::join!(
            members::repair_logs(controller.as_ref(), tenant.clone(), repair),
            move_work
        );
        let mut outcome = logs?;
        outcome.is_changed |= is_moved?;
        Ok(outcome)
    }
}

/// Returns whether anything moved.
async fn move_assignments(
    controller: &Arc<Controller>,
    topology: &Topology,
    mut tenant: Arc<TenantRecord>,
    rebalances: bool,
) -> Result<bool> {
    let plan =
        assignments::plan_assignment_moves(controller.as_ref(), topology, &tenant, rebalances)
            .await;
    let is_moving = plan.is_some();
    if let Some(plan) = plan {
        // A task of its own, because a later pass would not repeat the steps after the update.
        let controller = controller.clone();
        let task = tokio::spawn(async move {
            assignments::move_assignments(controller.as_ref(), tenant, plan).await
        });
        tenant = task.await.map_err(Error::new_unavailable)??;
    }
    match assignments::find_draining_node(topology, &tenant) {
        Some(node) => Err(Error::new_unavailable(format!(
            "no node can take over from {}",
            node.name
        ))),
        None => Ok(is_moving),
    }
}

/// Returns the computes of the hosts that answer at once.
pub async fn list_computes_quickly(controller: &Controller) -> Vec<ComputeStatus> {
    let calls = call_answering_nodes(
        controller,
        Role::ComputeHost,
        &ListComputes,
        COMPUTE_LISTING_TIMEOUT,
    );
    calls.await.into_values().flatten().collect()
}

/// Returns the branches with a running read replica.
pub async fn list_followed_branches(controller: &Controller) -> BTreeSet<types::BranchId> {
    let request = rpc::replicas::ListReplicas;
    let calls = call_answering_nodes(
        controller,
        Role::ComputeHost,
        &request,
        COMPUTE_LISTING_TIMEOUT,
    );
    calls
        .await
        .into_values()
        .flatten()
        .map(|key| key.branch)
        .collect()
}

/// Returns the tenants that may have an active log, those with a running compute first. The order is
/// otherwise random, so that passes which are cancelled again and again still reach every tenant.
pub async fn list_tenants_by_urgency(controller: &Controller) -> Result<Vec<String>> {
    let (computes, names) = tokio::join!(
        list_computes_quickly(controller),
        activity::list_active_tenants(controller)
    );
    let running = BTreeSet::from_iter(computes.into_iter().map(|compute| compute.tenant_name));
    let mut names = names?;
    names.retain(|name| !running.contains(name));
    names.extend(running.iter().cloned());
    names.shuffle(&mut rand::rng());
    names.sort_by_key(|name| !running.contains(name));
    Ok(names)
}

/// Repairs tenant `name` without waiting for a pass or for the rate limit.
pub async fn repair_urgently(controller: &Arc<Controller>, name: &str) -> Result<RepairOutcome> {
    let pass = Pass {
        is_urgent: true,
        ..Pass::new(controller)
    };
    let repair = tokio::time::timeout(URGENT_REPAIR_TIMEOUT, Box::pin(pass.repair_tenant(name)));
    repair.await.map_err(Error::new_unavailable)?
}

/// Starts `repair_urgently` if the log of `branch` lacks a member that a node can replace, or if
/// `tenant` has work on a draining node. A pass may have skipped both while the log was parked.
pub fn repair_if_needed(
    controller: &Arc<Controller>,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) {
    let topology = controller.get_topology();
    let has_draining_shard = crate::late_placement::has_draining_shard(&topology, tenant);
    if has_draining_shard || members::needs_new_members(&topology, branch) {
        start_repair(controller, &tenant.name);
    }
}

/// Runs at most one repair of a tenant at a time, and leaves one that fails to a pass.
pub fn start_repair(controller: &Arc<Controller>, name: &str) {
    if !controller.urgent_repairs.lock().insert(name.to_owned()) {
        return;
    }
    let (controller, name) = (controller.clone(), name.to_owned());
    tasks::spawn_critical_task("an urgent repair", async move {
        if let Err(error) = repair_urgently(&controller, &name).await {
            tracing::info!(tenant = name, %error, "leaving a tenant to a repair pass");
            let hash = controller.get_topology().compute_repair_hash();
            if repair_status::is_pass_complete(&controller, hash) {
                // The periodic pass follows a failure.
                let _ = controller.update_cluster(repair_status::request_pass).await;
            }
        }
        controller.urgent_repairs.lock().remove(&name);
    });
}
