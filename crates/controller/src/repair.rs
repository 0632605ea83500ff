//! Passes over all tenants, which confirm restarted log nodes, and move logs off faulty nodes and
//! all work off draining ones.
//!
//! The cluster record holds the hash of the topology for which a pass has completed. One
//! controller runs passes until that hash is the current one. Computes and page shards leave a
//! failed node on demand instead, in `fail_over`.

use crate::{
    Controller,
    repair_status::{self, has_pass, set_pass},
};
use catalog::{ClusterRecord, PassState, TenantRecord};
use control_protocol::{
    ClusterView, assignments, computes,
    error::{Error, Result},
    members::{self, RepairOutcome},
    placement::Topology,
};
use futures::StreamExt;
use node::Role;
use rand::seq::SliceRandom;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use types::Timestamp;

const CLUSTER_POLL_INTERVAL: Duration = Duration::from_secs(1);
const TOPOLOGY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// By then, every controller has stopped placing new branches by an earlier topology.
pub const TOPOLOGY_PROPAGATION_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(500);
/// Adding a node also starts a repair pass, whose changes to a log can conflict with a rebalancing's.
const REBALANCE_RETRY_COUNT: u32 = 4;
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);
/// Finds what no topology change announces: an interrupted rebalancing, or a branch that a
/// controller placed before a long pause.
const PERIODIC_PASS_INTERVAL: Duration = Duration::from_secs(15 * 60);
/// The listing only orders a pass, so a paused host must not delay it.
const COMPUTE_LISTING_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
struct PassOutcome {
    changed_tenant_count: u64,
    failed_tenants: Vec<String>,
    is_degraded: bool,
}

pub async fn watch_topology(controller: Arc<Controller>) {
    tasks::spawn_critical_loop(
        "cluster record polling",
        poll_cluster_record(controller.clone()),
    );
    loop {
        let hash = get_hash_to_repair(&controller);
        let repair = async {
            match hash {
                Some(hash) => keep_repaired(&controller, hash).await,
                None => std::future::pending().await,
            }
        };
        let wait_for_change = async {
            while get_hash_to_repair(&controller) == hash {
                sleep(TOPOLOGY_POLL_INTERVAL).await;
            }
        };
        // A change cancels the pass, so a step that waits for a failed node delays no other.
        tokio::select! {
            never = repair => match never {},
            () = wait_for_change => {}
        }
    }
}

async fn poll_cluster_record(controller: Arc<Controller>) {
    loop {
        let _ = repair_status::refresh_cluster_record(&controller).await;
        let is_cleanup_paused = !controller.cluster.lock().retention.is_known();
        metrics::gauge!("bunting_controller_cleanup_paused").set(u8::from(is_cleanup_paused));
        let is_pending = repair_status::is_repair_pending(&controller, &controller.get_topology());
        metrics::gauge!("bunting_controller_repair_pending").set(u8::from(is_pending));
        sleep(CLUSTER_POLL_INTERVAL).await;
    }
}

/// Lets a controller that starts later tell a long-dead node from one that has just failed.
fn record_lost_log_nodes(cluster: &mut ClusterRecord, topology: &Topology, now: Timestamp) {
    let unavailable = topology
        .iter_role(Role::LogNode)
        .filter(|node| !node.is_answering);
    let entries = unavailable.filter_map(|node| {
        let name = &node.record.node.name;
        let recorded = cluster.lost_log_nodes.get(name).copied();
        let last_up_at = recorded.or(node.is_lost.then(|| now - node.down_time))?;
        Some((name.clone(), last_up_at))
    });
    cluster.lost_log_nodes = entries.collect();
}

/// Returns the topology's hash if this controller is the one that runs passes.
fn get_hash_to_repair(controller: &Controller) -> Option<u64> {
    let topology = controller.get_topology();
    topology
        .is_responsible(&controller.node.address.name, 0)
        .then(|| topology.compute_repair_hash())
}

/// The caller drops the future when the topology's hash is no longer `hash`. The first pass runs
/// even if one is stored as complete, because a controller of an earlier release checks less.
async fn keep_repaired(controller: &Arc<Controller>, hash: u64) -> Infallible {
    let propagated_at = Instant::now() + TOPOLOGY_PROPAGATION_DELAY;
    loop {
        while let Err(error) = complete_repair(controller, hash, propagated_at).await {
            tracing::warn!(%error, "repair is incomplete");
            sleep(CLUSTER_POLL_INTERVAL).await;
        }
        let periodic_pass_at = Instant::now() + PERIODIC_PASS_INTERVAL;
        sleep(CLUSTER_POLL_INTERVAL).await;
        while repair_status::is_pass_complete(controller, hash) && Instant::now() < periodic_pass_at
        {
            sleep(CLUSTER_POLL_INTERVAL).await;
        }
    }
}

async fn complete_repair(
    controller: &Arc<Controller>,
    hash: u64,
    propagated_at: Instant,
) -> Result<()> {
    let (topology, now) = (controller.get_topology(), Timestamp::now());
    let incarnations: BTreeSet<_> = topology
        .nodes
        .iter()
        .filter_map(|node| node.incarnation.filter(|_| node.is_answering))
        .collect();
    controller
        .update_cluster(|cluster| {
            // The stored topology may return while a pass has left a change half done.
            set_pass(controller, cluster, hash, PassState::Running);
            // An incarnation may return too, unconfirmed for the logs created in its absence.
            cluster.confirmed_incarnations = &cluster.confirmed_incarnations & &incarnations;
            record_lost_log_nodes(cluster, &topology, now);
        })
        .await?;
    if Instant::now() < propagated_at {
        run_pass(
            controller,
            list_tenants_by_urgency(controller).await?,
            false,
        )
        .await;
        sleep_until(propagated_at).await;
    }
    let mut names = list_tenants_by_urgency(controller).await?;
    let (mut retry_delay, started_at) = (RETRY_DELAY_MIN, Instant::now());
    let mut is_degraded = false;
    while started_at.elapsed() < PERIODIC_PASS_INTERVAL {
        let outcome = run_pass(controller, names, false).await;
        names = outcome.failed_tenants;
        is_degraded |= outcome.is_degraded;
        let is_superseded = |cluster: &ClusterRecord| !has_pass(cluster, hash, PassState::Running);
        if controller.inspect_cluster(is_superseded) {
            return Ok(());
        }
        if names.is_empty() {
            let update = controller.update_cluster(|cluster| {
                if is_superseded(cluster) {
                    return;
                }
                // The logs of the disks that have returned are fenced now.
                let answering = topology.nodes.iter().filter(|node| node.is_answering);
                for disk in answering.filter_map(|node| node.record.disk) {
                    cluster.destroyed_disks.remove(&disk);
                }
                if is_degraded {
                    // A deleted branch's members stay unconfirmed beside an unavailable one.
                    set_pass(controller, cluster, hash, PassState::Degraded);
                } else {
                    set_pass(controller, cluster, hash, PassState::Repaired);
                    cluster.confirmed_incarnations = incarnations.clone();
                }
            });
            return update.await;
        }
        sleep(retry_delay).await;
        retry_delay = (retry_delay * 2).min(RETRY_DELAY_MAX);
    }
    Err(Error::new_unavailable(format!(
        "{} tenants remain",
        names.len()
    )))
}

pub async fn rebalance_tenants(controller: &Arc<Controller>) -> Result<api::Rebalancing> {
    let names = list_tenants_by_urgency(controller).await?;
    let tenant_count = names.len() as u64;
    let mut outcome = run_pass(controller, names, true).await;
    for retry_index in 0..REBALANCE_RETRY_COUNT {
        if outcome.failed_tenants.is_empty() {
            break;
        }
        sleep(RETRY_DELAY_MIN * (1 << retry_index)).await;
        let retry = run_pass(controller, outcome.failed_tenants, true).await;
        outcome.changed_tenant_count += retry.changed_tenant_count;
        outcome.failed_tenants = retry.failed_tenants;
    }
    Ok(api::Rebalancing {
        tenant_count,
        changed_tenant_count: outcome.changed_tenant_count,
        failed_tenant_count: outcome.failed_tenants.len() as u64,
    })
}

/// Returns the tenants with a running compute first. The order is otherwise random, so that
/// passes which are cancelled again and again still reach every tenant.
async fn list_tenants_by_urgency(controller: &Controller) -> Result<Vec<String>> {
    let running = timeout(
        COMPUTE_LISTING_TIMEOUT,
        computes::list_running_computes(controller),
    );
    let (running, names) = tokio::join!(running, controller.catalog.list_stored_tenants());
    let active: BTreeSet<String> = running
        .into_iter()
        .flatten()
        .map(|compute| compute.tenant_name)
        .collect();
    let mut names = names?;
    names.shuffle(&mut rand::rng());
    names.sort_by_key(|name| !active.contains(name));
    Ok(names)
}

async fn run_pass(
    controller: &Arc<Controller>,
    names: Vec<String>,
    rebalances: bool,
) -> PassOutcome {
    let repair = async |name: String| (repair_tenant(controller, &name, rebalances).await, name);
    let mut results = futures::stream::iter(names)
        .map(repair)
        .buffer_unordered(controller.options.repair_concurrency.get());
    let mut outcome = PassOutcome::default();
    while let Some((result, tenant)) = results.next().await {
        match result {
            Ok(repair) => {
                outcome.changed_tenant_count += u64::from(repair.is_changed);
                outcome.is_degraded |= repair.is_degraded;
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

pub async fn repair_tenant(
    controller: &Arc<Controller>,
    name: &str,
    rebalances: bool,
) -> Result<RepairOutcome> {
    let tenant = match controller.catalog.read_stored_tenant(name).await {
        Err(catalog::Error::Refused(_)) => return Ok(RepairOutcome::default()),
        tenant => tenant?,
    };
    if tenant.is_deleted {
        // The deletion ends only once every log can be fenced.
        let (logs, hosts) = tokio::join!(
            members::repair_logs(controller.as_ref(), tenant.clone(), false),
            assignments::release_draining_hosts(controller.as_ref(), &tenant)
        );
        return hosts.and(logs);
    }
    let (logs, assignments) = tokio::join!(
        members::repair_logs(controller.as_ref(), tenant.clone(), rebalances),
        move_assignments(controller, tenant.clone(), rebalances)
    );
    let mut outcome = logs?;
    outcome.is_changed |= assignments?;
    Ok(outcome)
}

/// Returns whether anything moved.
async fn move_assignments(
    controller: &Arc<Controller>,
    mut tenant: Arc<TenantRecord>,
    rebalances: bool,
) -> Result<bool> {
    let topology = controller.get_topology();
    let plan =
        assignments::plan_assignment_moves(controller.as_ref(), &topology, &tenant, rebalances)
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
    let hosts = tenant.iter_branches().map(|branch| &branch.compute_host);
    let mut nodes = tenant
        .page_shards
        .iter()
        .flat_map(types::PageShard::iter_nodes)
        .chain(hosts);
    match nodes.find(|node| topology.is_draining(node)) {
        Some(node) => Err(Error::new_unavailable(format!(
            "no node can take over from {}",
            node.name
        ))),
        None => Ok(is_moving),
    }
}
