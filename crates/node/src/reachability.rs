//! Pings the storage nodes, so that a controller which reaches both sides of a partition can tell.

use crate::{Node, NodeRecord, Ping, PingPeer, Role};
use std::{collections::HashMap, time::Duration};
use tokio::time::{Instant, sleep_until};

const PING_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const FAILED_PINGS_UNTIL_UNREACHABLE: u32 = 2;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn ping_peer(node: Node, PingPeer { peer }: PingPeer) -> rpc::Result<bool> {
    let ping = node
        .client
        .call_with_timeout(&peer.address, &Ping, PING_TIMEOUT);
    Ok(ping.await.is_ok_and(|status| status.record.node == peer))
}

/// Keeps `Condition::unreachable_nodes` current for the nodes of `roles`.
pub async fn watch_reachability(node: Node, roles: &[Role]) {
    let discover = async {
        loop {
            node.directory.refresh_records().await;
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
        }
    };
    tokio::join!(discover, ping_storage_nodes(&node, roles));
}

async fn ping_storage_nodes(node: &Node, roles: &[Role]) {
    let mut failure_counts = HashMap::<String, u32>::new();
    loop {
        let next_round_at = Instant::now() + PING_INTERVAL;
        let mut targets = node.directory.get_known_nodes();
        targets.retain(|target| roles.contains(&target.role));
        let reachable_disks = parking_lot::Mutex::new(Vec::new());
        let ping = async |NodeRecord { node: target, .. }| {
            let response = node
                .client
                .call_with_timeout(&target.address, &Ping, PING_TIMEOUT);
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
        node.update_condition(|condition| {
            condition.unreachable_nodes = unreachable.collect();
            condition.reachable_disks = reachable_disks.into_inner();
        });
        sleep_until(next_round_at).await;
    }
}
