//! What the last repair pass has found, and whether an operator can rely on it.

use crate::Controller;
use boot_clock::BootInstant;
use catalog::{ClusterRecord, PassState, RepairPass};
use control_protocol::{
    ClusterView, Network,
    error::Result,
    placement::{LOG_MEMBER_COUNT, NodeView, Topology, compute_hash},
};
use futures::future::join_all;
use node::{Ping, Role};
use std::time::Duration;
use types::FormatVersion;

const VERIFICATION_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the value of `ClusterRecord::repaired_topology` that stands for `pass`.
fn hash_pass(pass: RepairPass) -> u64 {
    match pass.state {
        PassState::Running => compute_hash(pass.topology_hash, "running"),
        PassState::Degraded => compute_hash(pass.topology_hash, "degraded"),
        PassState::Repaired => pass.topology_hash,
    }
}

pub fn has_pass(cluster: &ClusterRecord, topology_hash: u64, state: PassState) -> bool {
    let pass = RepairPass {
        topology_hash,
        state,
    };
    cluster.repair_pass == Some(pass) || cluster.repaired_topology == hash_pass(pass)
}

pub fn set_pass(
    controller: &Controller,
    cluster: &mut ClusterRecord,
    topology_hash: u64,
    state: PassState,
) {
    let pass = RepairPass {
        topology_hash,
        state,
    };
    request_pass(cluster);
    if controller.node.format.supports(FormatVersion::V3) {
        cluster.repair_pass = Some(pass);
    } else {
        cluster.repaired_topology = hash_pass(pass);
    }
}

/// Discards the result of the last pass, and that of a running one.
pub fn request_pass(cluster: &mut ClusterRecord) {
    (cluster.repair_pass, cluster.repaired_topology) = (None, 0);
}

pub async fn refresh_cluster_record(controller: &Controller) -> Result<()> {
    let started_at = BootInstant::now();
    controller.cache_cluster_record(controller.catalog.get_cluster().await?);
    *controller.health.cluster_read_at.lock() = Some(started_at);
    Ok(())
}

pub fn is_pass_complete(controller: &Controller, topology_hash: u64) -> bool {
    let cluster = controller.cluster.lock();
    has_pass(&cluster, topology_hash, PassState::Repaired)
        || has_pass(&cluster, topology_hash, PassState::Degraded)
}

fn list_answering_log_nodes(topology: &Topology) -> Vec<&NodeView> {
    topology
        .iter_role(Role::LogNode)
        .filter(|node| node.is_answering)
        .collect()
}

/// Can be a few pings out of date.
pub fn is_repair_pending(controller: &Controller, topology: &Topology) -> bool {
    let hash = topology.compute_repair_hash();
    !controller.inspect_cluster(|cluster| has_pass(cluster, hash, PassState::Repaired))
        // A log that is created after the pass then lacks a member too.
        || list_answering_log_nodes(topology).len() < LOG_MEMBER_COUNT
}

/// Like `is_repair_pending`, but also covers a log node that stopped or restarted just before the call.
pub async fn check_repair_pending(controller: &Controller) -> bool {
    let topology = controller.get_topology();
    if is_repair_pending(controller, &topology) {
        return true;
    }
    let nodes = list_answering_log_nodes(&topology);
    let pings: Vec<_> = nodes
        .iter()
        .map(|node| is_unchanged(controller, node))
        .collect();
    // No pass can begin in an outage of the object store, so the cached record stands.
    let refresh = tokio::time::timeout(VERIFICATION_TIMEOUT, refresh_cluster_record(controller));
    let (results, _) = tokio::join!(join_all(pings), refresh);
    results.contains(&false) || is_repair_pending(controller, &topology)
}

async fn is_unchanged(controller: &Controller, node: &NodeView) -> bool {
    let ping = controller.send_request(&node.record.node, &Ping, VERIFICATION_TIMEOUT);
    ping.await.is_ok_and(|status| {
        status.record == node.record
            && status.condition.incarnation == node.incarnation
            && !status.is_stopping
    })
}
