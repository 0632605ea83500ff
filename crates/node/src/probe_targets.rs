//! Decides which storage nodes a compute host or page node pings. No I/O.
//!
//! Each storage node has a fixed number of probers, beside the nodes that use it. So an idle node's
//! pings do not grow with the fleet (journal/fleet-control-traffic.md).

use crate::{NodeRecord, Role};
use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

/// Three from each of three zones, so that no zone's partition is a majority.
const PROBER_COUNT: usize = 9;
/// Outlasts the failed start of a compute, and the moves from a host that counts as down.
const USE_MEMORY: Duration = Duration::from_secs(60);

/// Returns the names of the nodes of `roles` that `own` pings even while it is idle. `nodes` is sorted by name,
/// and lacks `own` until a listing has followed its registration.
pub(crate) fn assign_targets(
    nodes: &[NodeRecord],
    own: &NodeRecord,
    roles: &[Role],
) -> BTreeSet<String> {
    let name = &own.node.name;
    let is_listed = nodes
        .iter()
        .any(|it| it.role == own.role && it.node.name == *name);
    let peers = nodes.iter().filter(|it| it.role == own.role);
    let mut zone_sizes = HashMap::<&str, usize>::new();
    let mut probers = Vec::new();
    for prober in peers.chain((!is_listed).then_some(own)) {
        let rank = zone_sizes.entry(&prober.zone).or_default();
        *rank += 1;
        probers.push((*rank, &prober.zone, &prober.node.name));
    }
    probers.sort_unstable();
    let own_index = probers.iter().position(|(_, _, other)| *other == name);
    let own_index = own_index.expect("probers must include own");
    let count = probers.len();
    let is_prober = |target_index: usize| {
        (own_index + count - target_index * PROBER_COUNT % count) % count < PROBER_COUNT
    };
    let targets = nodes
        .iter()
        .filter(|it| roles.contains(&it.role))
        .enumerate();
    targets
        .filter(|(index, _)| is_prober(*index))
        .map(|(_, target)| target.node.name.clone())
        .collect()
}

/// When each storage node was last used, or found unreachable.
#[derive(Default)]
pub(crate) struct RecentPeers(HashMap<String, Instant>);

impl RecentPeers {
    pub fn record_peers(&mut self, names: impl IntoIterator<Item = String>, now: Instant) {
        self.0.retain(|_, time| now - *time < USE_MEMORY);
        self.0.extend(names.into_iter().map(|name| (name, now)));
    }

    pub fn contains_peer(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Names sort by zone, as operators often choose them.
    fn build_fleet(host_count: usize, log_node_count: usize) -> Vec<NodeRecord> {
        let roles = [
            (Role::ComputeHost, host_count),
            (Role::LogNode, log_node_count),
        ];
        let mut nodes = Vec::new();
        for (role, count) in roles {
            for index in 0..count {
                let (zone, address) = (format!("zone-{}", index % 3), String::new());
                let name = format!("{role:?}-{zone}-{index}");
                let (node, disk) = (types::NodeAddress { name, address }, None);
                nodes.push(NodeRecord {
                    node,
                    role,
                    zone,
                    disk,
                });
            }
        }
        nodes.sort_by_key(|it| it.node.name.clone());
        nodes
    }

    #[test]
    fn host_has_targets_before_it_is_listed() {
        let nodes = build_fleet(1, 3);
        let (host, log_nodes) = nodes.split_first().unwrap();
        assert_eq!(assign_targets(log_nodes, host, &[Role::LogNode]).len(), 3);
    }

    #[test]
    fn each_node_has_nine_probers_and_no_zone_has_a_majority_of_them() {
        for (host_count, log_node_count) in [(3, 20), (9, 3), (16, 8), (150, 75), (301, 150)] {
            let nodes = build_fleet(host_count, log_node_count);
            let mut zones_by_target = HashMap::<String, Vec<&str>>::new();
            for host in nodes.iter().filter(|it| it.role == Role::ComputeHost) {
                let targets = assign_targets(&nodes, host, &[Role::LogNode]);
                assert!(targets.len() <= (PROBER_COUNT * log_node_count).div_ceil(host_count));
                for target in targets {
                    zones_by_target.entry(target).or_default().push(&host.zone);
                }
            }
            assert_eq!(zones_by_target.len(), log_node_count);
            for zones in zones_by_target.values() {
                assert_eq!(zones.len(), host_count.min(PROBER_COUNT));
                let count_probers = |zone| zones.iter().filter(|other| *other == zone).count();
                assert!(
                    zones
                        .iter()
                        .all(|zone| 2 * count_probers(zone) < zones.len())
                );
            }
        }
    }
}
