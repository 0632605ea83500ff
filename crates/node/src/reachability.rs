//! Pings storage nodes, so that a controller which reaches both sides of a partition can tell.

use crate::probe_targets::{RecentPeers, assign_targets};
use crate::{Node, NodeRecord, NodeStatus, Ping, PingPeer, Role, record::EchoBytes};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};
use types::FormatVersion;

const PING_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const FAILED_PINGS_UNTIL_UNREACHABLE: u32 = 2;
/// Exceeds a jumbo frame. A link with a wrong MTU passes pings, and nothing of this size.
static LARGE_MESSAGE: [u8; 9216] = [0; _];
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn ping_peer(node: Node, PingPeer { peer }: PingPeer) -> rpc::Result<bool> {
    let ping = node
        .client
        .call_with_timeout(&peer.address, &Ping, PING_TIMEOUT);
    Ok(ping.await.is_ok_and(|status| status.record.node == peer))
}

/// Keeps `Condition::unreachable_nodes` current for the nodes of `roles` that `list_used_nodes` names,
/// and for a share of the others.
pub async fn watch_reachability(
    node: Node,
    roles: &[Role],
    list_used_nodes: impl Fn() -> Vec<String>,
) {
    let discover = async {
        loop {
            node.directory.refresh_records().await;
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
        }
    };
    tokio::join!(discover, ping_storage_nodes(&node, roles, list_used_nodes));
}

async fn ping_target(
    client: &rpc::Client,
    address: &str,
    is_large: bool,
) -> rpc::Result<NodeStatus> {
    if is_large {
        let bytes = LARGE_MESSAGE[..].into();
        client
            .call_with_timeout(address, &EchoBytes { bytes }, PING_TIMEOUT)
            .await?;
    }
    client.call_with_timeout(address, &Ping, PING_TIMEOUT).await
}

async fn ping_storage_nodes(
    node: &Node,
    roles: &[Role],
    list_used_nodes: impl Fn() -> Vec<String>,
) {
    let (mut failure_counts, mut recent_peers) =
        (HashMap::<String, u32>::new(), RecentPeers::default());
    let (mut known_nodes, mut assigned_names) = Default::default();
    let own_record = NodeRecord {
        node: node.address.clone(),
        role: node.role,
        zone: node.zone.clone(),
        disk: None,
    };
    for round_index in 0.. {
        let next_round_at = Instant::now() + PING_INTERVAL;
        let current_nodes = node.directory.share_known_nodes();
        if !Arc::ptr_eq(&known_nodes, &current_nodes) {
            assigned_names = assign_targets(&current_nodes, &own_record, roles);
            known_nodes = current_nodes;
        }
        let names = list_used_nodes()
            .into_iter()
            .chain(failure_counts.keys().cloned());
        recent_peers.record_peers(names, Instant::now().into_std());
        // A controller of format version 2 counts a node without a report as reachable.
        let pings_all = !node.format.supports(FormatVersion::V3);
        let is_target = |name: &String| {
            pings_all || assigned_names.contains(name) || recent_peers.contains_peer(name)
        };
        let targets = known_nodes
            .iter()
            .filter(|it| roles.contains(&it.role) && is_target(&it.node.name));
        let targets = Vec::from_iter(targets.cloned());
        let probed_nodes = Vec::from_iter(targets.iter().map(|it| it.node.name.clone()));
        let reachable_disks = parking_lot::Mutex::new(Vec::new());
        // One target of each round gets a large message, and so does each that has just failed.
        let large_target = probed_nodes.get(round_index % probed_nodes.len().max(1));
        let ping = async |NodeRecord { node: target, .. }| {
            let is_large = !pings_all
                && (large_target == Some(&target.name)
                    || failure_counts.contains_key(&target.name));
            let response = ping_target(&node.client, &target.address, is_large);
            if let Ok(status) = response.await {
                if !status.condition.is_disk_stalled && status.store_id == node.get_store_id() {
                    reachable_disks.lock().extend(status.record.disk);
                }
                node.peer_tenants
                    .lock()
                    .insert(target.name, status.condition.recent_tenants);
                return None;
            }
            let count = failure_counts.get(&target.name).unwrap_or(&0);
            Some((target.name, count.saturating_add(1)))
        };
        let failures = futures::future::join_all(targets.into_iter().map(ping)).await;
        failure_counts = failures.into_iter().flatten().collect();
        let unreachable = failure_counts
            .iter()
            .filter(|(_, count)| **count >= FAILED_PINGS_UNTIL_UNREACHABLE)
            .map(|(name, _)| name.clone());
        node.peer_tenants
            .lock()
            .retain(|name, _| probed_nodes.contains(name));
        node.update_condition(|condition| {
            condition.assigned_nodes = (!pings_all).then(|| assigned_names.clone());
            condition.unreachable_nodes = unreachable.collect();
            condition.reachable_disks = reachable_disks.into_inner();
        });
        sleep_until(next_round_at).await;
    }
}
