//! What the last repair pass has found, and whether an operator can rely on it.

use crate::Controller;
use catalog::ClusterRecord;
use control_protocol::{
    ClusterView, Network,
    error::Result,
    placement::{LOG_MEMBER_COUNT, NodeView, Topology, compute_hash},
};
use futures::future::join_all;
use node::{Ping, Role};
use std::time::{Duration, Instant};

const VERIFICATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum PassState {
    Running,
    /// Draining nodes are empty, but some log has a member that is unavailable.
    Degraded,
    /// Each log has three confirmed members, in as many zones as the available nodes allow.
    Repaired,
}

impl PassState {
    /// Returns the value of `ClusterRecord::repaired_topology` for a pass over that topology.
    pub fn encode_for(self, topology_hash: u64) -> u64 {
        match self {
            Self::Running => compute_hash(topology_hash, "running"),
            Self::Degraded => compute_hash(topology_hash, "degraded"),
            Self::Repaired => topology_hash,
        }
    }

    fn is_stored(self, controller: &Controller, topology_hash: u64) -> bool {
        controller.cluster.lock().repaired_topology == self.encode_for(topology_hash)
    }
}

/// Discards the result of the last pass, and that of a running one.
pub fn request_pass(cluster: &mut ClusterRecord) {
    cluster.repaired_topology = 0;
}

pub async fn refresh_cluster_record(controller: &Controller) -> Result<()> {
    let started_at = Instant::now();
    controller.cache_cluster_record(controller.catalog.get_cluster().await?);
    *controller.health.cluster_read_at.lock() = Some(started_at);
    Ok(())
}

pub fn is_pass_complete(controller: &Controller, topology_hash: u64) -> bool {
    PassState::Repaired.is_stored(controller, topology_hash)
        || PassState::Degraded.is_stored(controller, topology_hash)
}

fn list_answering_log_nodes(topology: &Topology) -> Vec<&NodeView> {
    topology
        .iter_role(Role::LogNode)
        .filter(|node| node.is_answering)
        .collect()
}

/// Can be a few pings out of date.
pub fn is_repair_pending(controller: &Controller, topology: &Topology) -> bool {
    !PassState::Repaired.is_stored(controller, topology.compute_repair_hash())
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
