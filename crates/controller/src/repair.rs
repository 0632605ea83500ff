//! Passes over the tenants with an active log, which confirm restarted log nodes, and move logs off
//! faulty nodes and work off draining ones.
//!
//! The cluster record holds the hash of the topology for which a pass has completed. One
//! controller runs passes until that hash is the current one. Computes and page shards leave a
//! failed node on demand instead, in `fail_over`.

use crate::{
    Controller,
    repair_pass::{Pass, list_tenants_by_urgency},
    repair_status::{self, has_pass, set_pass},
};
use catalog::{ClusterRecord, PassState};
use control_protocol::{
    ClusterView,
    error::{Error, Result},
    placement::Topology,
};
use node::Role;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};
use types::Timestamp;

const CLUSTER_POLL_INTERVAL: Duration = Duration::from_secs(1);
const TOPOLOGY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// By then, every controller has stopped placing new branches by an earlier topology.
pub const TOPOLOGY_PROPAGATION_DELAY: Duration = Duration::from_secs(2);
pub const RETRY_DELAY_MIN: Duration = Duration::from_millis(500);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);
/// Finds what no topology change announces: an interrupted rebalancing, or a branch that a
/// controller placed before a long pause.
const PERIODIC_PASS_INTERVAL: Duration = Duration::from_secs(15 * 60);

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
    let mut finished_names = BTreeSet::new();
    if Instant::now() < propagated_at {
        let names = list_tenants_by_urgency(controller).await?;
        let outcome = Pass::new(controller).repair_tenants(names).await;
        // A record that was read earlier can lack a branch that the previous topology has placed.
        let repaired = outcome.repaired_tenants.into_iter();
        finished_names
            .extend(repaired.filter_map(|(name, time)| (time >= propagated_at).then_some(name)));
        sleep_until(propagated_at).await;
    }
    let mut names = list_tenants_by_urgency(controller).await?;
    names.retain(|name| !finished_names.contains(name));
    let (mut retry_delay, started_at) = (RETRY_DELAY_MIN, Instant::now());
    let mut is_degraded = false;
    while started_at.elapsed() < PERIODIC_PASS_INTERVAL {
        let outcome = Pass::new(controller).repair_tenants(names).await;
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
