//! Which nodes hold what. No I/O.
//!
//! Rendezvous hashing gives every controller the same preference order without shared state, and
//! adding a node changes the first choice for only that node's share.

use crate::error::{Error, Result};
use node::{NodeRecord, Role};
use std::time::Duration;
use types::{BranchId, LogConfiguration, LogMember, NodeAddress, PageShard, TenantId};

pub const LOG_MEMBER_COUNT: usize = 3;

#[derive(Clone, Debug)]
pub struct NodeView {
    pub record: NodeRecord,
    /// Several pings in a row failed. A node that was never pinged is neither down nor answering.
    pub is_down: bool,
    /// Zero unless the node is down.
    pub down_time: Duration,
    /// Down for longer than the log repair delay.
    pub is_lost: bool,
    pub is_answering: bool,
    pub is_draining: bool,
    pub load: u64,
}

impl NodeView {
    pub fn accepts_work(&self) -> bool {
        self.is_answering && !self.is_draining
    }

    /// A draining node takes work only from a node that is down.
    pub fn can_take_over_from(&self, topology: &Topology, source: &NodeAddress) -> bool {
        self.accepts_work() || (self.is_answering && topology.is_down(source))
    }

    fn to_member(&self) -> Option<LogMember> {
        Some(LogMember {
            node: self.record.node.clone(),
            disk: self.record.disk?,
        })
    }
}

#[derive(Clone, Debug)]
pub struct Topology {
    /// Sorted by name.
    pub nodes: Vec<NodeView>,
}

pub fn compute_hash(seed: u64, name: &str) -> u64 {
    let hash = blake3::Hasher::new()
        .update(&seed.to_le_bytes())
        .update(name.as_bytes())
        .finalize();
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}

impl Topology {
    pub fn find_node(&self, name: &str) -> Option<&NodeView> {
        self.nodes.iter().find(|node| node.record.node.name == name)
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = &NodeView> {
        self.nodes
            .iter()
            .filter(move |node| node.record.role == role)
    }

    /// A node that is not registered has been removed, unless no node is known yet.
    pub fn is_down(&self, address: &NodeAddress) -> bool {
        match self.find_node(&address.name) {
            Some(node) => node.is_down || node.record.node != *address,
            None => !self.nodes.is_empty(),
        }
    }

    pub fn is_draining(&self, address: &NodeAddress) -> bool {
        self.find_node(&address.name)
            .is_some_and(|node| node.is_draining)
    }

    /// Returns whether the member's node answers, and still has the member's disk.
    pub fn is_member_available(&self, member: &LogMember) -> bool {
        let node = self.find_node(&member.node.name);
        node.is_some_and(|node| node.is_answering && node.record.disk == Some(member.disk))
    }

    /// Returns the nodes of `role`, best first: those that accept work, then those that answer.
    fn rank_nodes(&self, role: Role, seed: u64) -> Vec<&NodeView> {
        let mut nodes: Vec<_> = self.iter_role(role).collect();
        nodes.sort_by_cached_key(|node| {
            let hash = compute_hash(seed, &node.record.node.name);
            (!node.accepts_work(), !node.is_answering, hash)
        });
        nodes
    }

    /// Returns whether controller `name` does the background work for `seed`.
    pub fn is_responsible(&self, name: &str, seed: u64) -> bool {
        let ranked = self.rank_nodes(Role::Controller, seed);
        ranked
            .first()
            .is_some_and(|node| node.record.node.name == name)
    }

    pub fn choose_compute_host(&self, branch: BranchId) -> Result<&NodeView> {
        let ranked = self.rank_nodes(Role::ComputeHost, branch.0);
        ranked
            .first()
            .copied()
            .ok_or_else(|| Error::unavailable("no compute host is registered"))
    }

    /// Prefers the node that holds the fewest of `other_shards`.
    pub fn choose_page_node(
        &self,
        tenant: TenantId,
        other_shards: &[PageShard],
    ) -> Result<&NodeView> {
        let count_shards = |node: &NodeView| {
            other_shards
                .iter()
                .filter(|shard| shard.node == node.record.node)
                .count()
        };
        (self.rank_nodes(Role::PageNode, tenant.0).into_iter())
            .min_by_key(|node| (!node.accepts_work(), !node.is_answering, count_shards(node)))
            .ok_or_else(|| Error::unavailable("no page node is registered"))
    }

    /// A restore from the archive works without a log quorum, so nodes that are down can be chosen.
    /// A draining node never is, because it may be destroyed at any moment.
    pub fn choose_log_configuration(&self, branch: BranchId) -> Result<LogConfiguration> {
        let mut candidates = self.rank_nodes(Role::LogNode, branch.0);
        candidates.retain(|node| !node.is_draining);
        let members = self
            .complete_members(Vec::new(), &candidates)
            .ok_or_else(|| {
                let count = candidates.len();
                Error::unavailable(format!(
                    "{count} of {LOG_MEMBER_COUNT} log nodes are registered and not draining"
                ))
            })?;
        Ok(LogConfiguration {
            generation: 1,
            members,
            next_members: None,
        })
    }

    /// Returns better members than `current`, if some are faulty or draining and replacements
    /// exist. With `rebalances`, healthy members are replaced by preferred ones too.
    pub fn choose_next_members(
        &self,
        branch: BranchId,
        current: &[LogMember],
        rebalances: bool,
    ) -> Option<Vec<LogMember>> {
        let mut candidates = self.rank_nodes(Role::LogNode, branch.0);
        candidates.retain(|node| node.accepts_work());
        let (mut kept, mut fallback) = (Vec::new(), Vec::new());
        for member in current {
            match self.find_node(&member.node.name) {
                Some(node) if node.is_answering && node.to_member().as_ref() != Some(member) => {}
                Some(node) if node.is_lost || node.is_draining || rebalances => {
                    fallback.push(NodeView {
                        record: NodeRecord {
                            node: member.node.clone(),
                            disk: Some(member.disk),
                            ..node.record.clone()
                        },
                        ..node.clone()
                    });
                }
                Some(_) => kept.push(member.clone()),
                None => {}
            }
        }
        // Where replacements are too few, current members stay.
        candidates.extend(&fallback);
        let members = self.complete_members(kept, &candidates)?;
        members
            .iter()
            .any(|member| !current.contains(member))
            .then_some(members)
    }

    /// Adds members from `candidates`, in order. Prefers nodes that accept work, then those that
    /// were up most recently, then the zones that have the fewest members.
    fn complete_members(
        &self,
        mut members: Vec<LogMember>,
        candidates: &[&NodeView],
    ) -> Option<Vec<LogMember>> {
        while members.len() < LOG_MEMBER_COUNT {
            let count_in_zone = |zone: &str| {
                let nodes = members
                    .iter()
                    .filter_map(|member| self.find_node(&member.node.name));
                nodes.filter(|node| node.record.zone == zone).count()
            };
            let is_member = |name: &str| members.iter().any(|member| member.node.name == name);
            let next = (candidates.iter())
                .filter(|node| !is_member(&node.record.node.name))
                .min_by_key(|node| {
                    (
                        !node.accepts_work(),
                        node.down_time,
                        count_in_zone(&node.record.zone),
                    )
                })?;
            members.push(next.to_member()?);
        }
        members.sort();
        Some(members)
    }

    /// Changes whenever some tenant may need repair, or a repair may have become possible.
    pub fn compute_repair_hash(&self) -> u64 {
        let is_relevant = |node: &&NodeView| {
            let role = node.record.role;
            role == Role::LogNode || self.iter_role(role).any(|other| other.is_draining)
        };
        let nodes = self.nodes.iter().filter(is_relevant);
        nodes.fold(1, |hash, node| {
            let state = (
                &node.record,
                node.is_answering,
                node.is_lost,
                node.is_draining,
            );
            compute_hash(hash, &format!("{state:?}"))
        })
    }

    pub fn export_metrics(&self) {
        for node in &self.nodes {
            let (name, role) = (node.record.node.name.clone(), node.record.role.get_name());
            metrics::gauge!("bunting_controller_node_up", "node" => name, "role" => role)
                .set(u8::from(!node.is_down));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::DiskId;

    fn create_topology(zones: &[&str]) -> Topology {
        let nodes = zones.iter().enumerate().map(|(index, zone)| NodeView {
            record: NodeRecord {
                node: NodeAddress {
                    name: format!("log-{index}"),
                    address: format!("host:{index}"),
                },
                role: Role::LogNode,
                zone: zone.to_string(),
                disk: Some(DiskId(index as u64)),
            },
            is_down: false,
            down_time: Duration::ZERO,
            is_lost: false,
            is_answering: true,
            is_draining: false,
            load: 0,
        });
        Topology {
            nodes: nodes.collect(),
        }
    }

    fn mark_lost(node: &mut NodeView) {
        (node.is_down, node.is_lost, node.is_answering) = (true, true, false);
        node.down_time = Duration::from_secs(60);
    }

    fn get_disks(members: &[LogMember]) -> Vec<u64> {
        members.iter().map(|member| member.disk.0).collect()
    }

    #[test]
    fn spreads_members_over_zones_and_nodes() {
        let topology = create_topology(&["a", "a", "b", "b", "c", "c"]);
        let mut log_counts = [0; 6];
        for branch in 0..1000 {
            let configuration = topology.choose_log_configuration(BranchId(branch)).unwrap();
            let disks = get_disks(&configuration.members);
            assert_eq!(
                disks.iter().map(|disk| disk / 2).collect::<Vec<_>>(),
                [0, 1, 2]
            );
            disks
                .iter()
                .for_each(|disk| log_counts[*disk as usize] += 1);
        }
        assert!(
            log_counts.iter().all(|count| (420..580).contains(count)),
            "{log_counts:?}"
        );
    }

    #[test]
    fn places_a_new_log_on_the_nodes_most_likely_to_return() {
        let mut topology = create_topology(&["a", "b", "c", "a", "a", "a"]);
        topology.nodes[0].is_draining = true;
        topology.nodes[1..].iter_mut().for_each(mark_lost);
        for node in &mut topology.nodes[3..] {
            (node.is_lost, node.down_time) = (false, Duration::from_secs(2));
        }
        for branch in (0..100).map(BranchId) {
            let configuration = topology.choose_log_configuration(branch).unwrap();
            assert_eq!(get_disks(&configuration.members), [3, 4, 5]);
        }
    }

    #[test]
    fn replaces_only_faulty_members_and_only_with_better_ones() {
        let branch = BranchId(1);
        let mut topology = create_topology(&["a", "b", "c"]);
        let members = topology.choose_log_configuration(branch).unwrap().members;
        assert_eq!(topology.choose_next_members(branch, &members, true), None);

        mark_lost(&mut topology.nodes[0]);
        assert_eq!(topology.choose_next_members(branch, &members, false), None);
        assert_eq!(
            topology.choose_log_configuration(branch).unwrap().members,
            members
        );

        topology.nodes[1].record.disk = Some(DiskId(9));
        let next = topology
            .choose_next_members(branch, &members, false)
            .unwrap();
        assert_eq!(get_disks(&next), [0, 9, 2]);

        let mut topology = create_topology(&["a", "b", "c", "c", "a"]);
        assert_eq!(topology.choose_next_members(branch, &members, false), None);
        mark_lost(&mut topology.nodes[0]);
        let next = topology
            .choose_next_members(branch, &members, false)
            .unwrap();
        assert_eq!(get_disks(&next), [1, 2, 4]);
    }
}
