//! Which nodes hold what. No I/O.
//!
//! Rendezvous hashing gives every controller the same preference order without shared state, and
//! adding a node changes the first choice for only that node's share. Logs are the exception: the
//! branches of one compute host share a few log nodes, so that their commits share packets. A
//! compute host or log node that is much busier than the others is passed over.

use crate::{
    error::{Error, Result},
    log_balance::sort_overloaded_last,
};
use std::{collections::BTreeMap, time::Duration};
use types::{
    BranchId, Incarnation, LogConfiguration, LogMember, NodeAddress, NodeRecord, PageShard,
    Replica, Role, TenantId, coverage::CacheSummary,
};

pub const LOG_MEMBER_COUNT: usize = 3;
/// A host is overloaded once PostgreSQL uses this much more of its cores than on the median host.
const OVERLOAD_MARGIN_PERCENT: u32 = 20;

#[derive(Clone, Debug)]
pub struct NodeView {
    pub record: NodeRecord,
    /// Several pings in a row failed. A node that was never pinged is neither down nor answering.
    pub is_down: bool,
    /// Zero unless the node is down, or was lost before this controller started and has not answered.
    pub down_time: Duration,
    /// The time since the node was last down, or since its first reply to this controller.
    pub up_time: Duration,
    /// Down for longer than the log repair delay.
    pub is_lost: bool,
    pub is_answering: bool,
    /// The latest ping got no response.
    pub has_missed_ping: bool,
    /// Several pings in a row got no response, and the node has answered for at most a few seconds since.
    pub was_recently_silent: bool,
    /// How often the node's current process has failed several pings and recovered, since its last
    /// minute without that. Zero once the node refuses a connection.
    pub flap_count: u32,
    pub is_draining: bool,
    /// Present on a log node that has answered a ping.
    pub incarnation: Option<Incarnation>,
    pub load: u64,
    pub compute_cpu_percent: u32,
    pub log_bytes_per_second: u64,
    /// Present on a compute host that has answered a ping.
    pub postgres_versions: Option<Vec<u32>>,
    /// Its last response to a ping shows a program below format version 3.
    pub runs_earlier_release: bool,
    /// From a page node's last response to a ping, even if it is down.
    pub cache_summary: Option<CacheSummary>,
}

impl NodeView {
    pub fn accepts_work(&self) -> bool {
        self.is_answering && !self.is_draining
    }

    /// A draining node takes work only from a node that is down.
    pub fn can_take_over_from(&self, topology: &Topology, source: &NodeAddress) -> bool {
        self.accepts_work() || (self.is_answering && topology.is_down(source))
    }

    pub(crate) fn to_member(&self) -> Option<LogMember> {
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
        let sorted_index = self
            .nodes
            .binary_search_by_key(&name, |node| &node.record.node.name);
        // Callers take work from a node that is not found, so that must not rest on the order.
        let find_unsorted = || self.nodes.iter().find(|node| node.record.node.name == name);
        sorted_index.map_or_else(|_| find_unsorted(), |index| Some(&self.nodes[index]))
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = &NodeView> {
        self.nodes
            .iter()
            .filter(move |node| node.record.role == role)
    }

    pub fn iter_live_compute_hosts(&self) -> impl Iterator<Item = &NodeAddress> {
        self.iter_role(Role::ComputeHost)
            .filter(|host| !host.is_down)
            .map(|host| &host.record.node)
    }

    pub fn is_listed(&self, address: &NodeAddress) -> bool {
        self.find_node(&address.name)
            .is_some_and(|node| node.record.node == *address)
    }

    /// A node that is not listed counts as removed, unless no node is known yet. A caller that
    /// takes work from it must use [`crate::calls::get_topology_with`].
    pub fn is_down(&self, address: &NodeAddress) -> bool {
        match self.find_node(&address.name) {
            Some(node) => node.is_down || node.record.node != *address,
            None => !self.nodes.is_empty(),
        }
    }

    /// Returns whether a majority of `members` and another controller fail their pings, as on the
    /// minority side of a partition. Ping timeouts differ, so they need not count as down yet. The
    /// result outlasts the partition, because its connections do not all recover at once.
    pub fn may_be_minority_side(&self, members: &[LogMember]) -> bool {
        let is_silent = |node: &NodeView| node.has_missed_ping || node.was_recently_silent;
        let silent_members = members
            .iter()
            .filter(|member| self.find_node(&member.node.name).is_some_and(is_silent));
        2 * silent_members.count() > members.len()
            && self.iter_role(Role::Controller).any(is_silent)
    }

    /// Treats the compute hosts that missed their latest ping as not answering, if another accepts work.
    pub fn avoid_silent_hosts(mut self) -> Self {
        self.avoid_hosts(|host| host.has_missed_ping);
        self
    }

    /// Treats the log nodes that missed their latest ping as not answering.
    pub(crate) fn avoid_silent_log_nodes(mut self) -> Self {
        for node in &mut self.nodes {
            node.is_answering &= node.record.role != Role::LogNode || !node.has_missed_ping;
        }
        self
    }

    pub(crate) fn avoid_hosts(&mut self, is_avoided: impl Fn(&NodeView) -> bool) {
        let is_available = |host: &NodeView| host.accepts_work() && !is_avoided(host);
        if self.iter_role(Role::ComputeHost).any(is_available) {
            for node in &mut self.nodes {
                node.is_answering &= node.record.role != Role::ComputeHost || !is_avoided(node);
            }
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

    /// Returns whether the member's node answers with another disk.
    pub fn is_disk_replaced(&self, member: &LogMember) -> bool {
        let node = self.find_node(&member.node.name);
        node.is_some_and(|node| node.is_answering) && !self.is_member_available(member)
    }

    /// Returns the incarnation of an available member, unless it is the first.
    pub fn get_incarnation(&self, member: &LogMember) -> Option<Incarnation> {
        let incarnation = self.find_node(&member.node.name)?.incarnation?;
        (incarnation != Incarnation::FIRST && self.is_member_available(member))
            .then_some(incarnation)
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

    /// Returns the log nodes, best first, for a branch on its preferred compute host.
    ///
    /// The hosts divide a circle into equal arcs, and so do each zone's log nodes. A branch takes a
    /// point in its host's arc, and prefers the nodes nearest to it. Every node of a zone gets the
    /// same share, whatever the numbers of hosts and nodes.
    fn rank_log_nodes(&self, branch: BranchId) -> Vec<&NodeView> {
        let hosts: Vec<_> = self
            .iter_role(Role::ComputeHost)
            .filter(|host| host.accepts_work())
            .collect();
        let preferred = self.choose_compute_host(branch).ok();
        let host_index = hosts
            .iter()
            .position(|host| preferred.is_some_and(|node| node.record == host.record));
        let offset = compute_hash(branch.0, "") as f64 / u64::MAX as f64;
        let point = (host_index.unwrap_or(0) as f64 + offset) / hosts.len().max(1) as f64;
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in self.iter_role(Role::LogNode) {
            zones
                .entry((!node.accepts_work(), !node.is_answering, &node.record.zone))
                .or_default()
                .push(node);
        }
        let mut ranked = Vec::new();
        for ((is_refusing, is_silent, _), nodes) in zones {
            for (index, node) in nodes.iter().enumerate() {
                let distance = ((index as f64 + 0.5) / nodes.len() as f64 - point).abs();
                // Equal arcs of several zones would otherwise always resolve to the same zones.
                let tie_break = compute_hash(branch.0, &node.record.zone);
                ranked.push((
                    (
                        is_refusing,
                        is_silent,
                        distance.min(1.0 - distance).to_bits(),
                        tie_break,
                    ),
                    *node,
                ));
            }
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    /// Returns whether controller `name` does the background work for `seed`.
    pub fn is_responsible(&self, name: &str, seed: u64) -> bool {
        let ranked = self.rank_nodes(Role::Controller, seed);
        ranked
            .first()
            .is_some_and(|node| node.record.node.name == name)
    }

    /// At least half of the hosts that accept work are below the result, so new work never
    /// converges on the few that were least loaded at the last ping.
    pub fn get_overload_percent(&self) -> u32 {
        let hosts = self
            .iter_role(Role::ComputeHost)
            .filter(|host| host.accepts_work());
        let mut percents: Vec<u32> = hosts.map(|host| host.compute_cpu_percent).collect();
        percents.sort_unstable();
        let median = percents.get(percents.len().saturating_sub(1) / 2);
        median.map_or(u32::MAX, |median| median + OVERLOAD_MARGIN_PERCENT)
    }

    pub fn is_overloaded(&self, host: &NodeAddress) -> bool {
        self.find_node(&host.name)
            .is_some_and(|host| host.compute_cpu_percent >= self.get_overload_percent())
    }

    pub fn choose_compute_host(&self, branch: BranchId) -> Result<&NodeView> {
        let overload_percent = self.get_overload_percent();
        let is_overloaded = |host: &NodeView| host.compute_cpu_percent >= overload_percent;
        self.rank_nodes(Role::ComputeHost, branch.0)
            .into_iter()
            .min_by_key(|host| {
                (
                    !host.accepts_work(),
                    !host.is_answering,
                    is_overloaded(host),
                )
            })
            .ok_or_else(|| Error::new_unavailable("no compute host is registered"))
    }

    /// Prefers the node that owns the fewest of `other_shards`, and then stands by for the fewest.
    pub fn choose_page_node(
        &self,
        tenant: TenantId,
        other_shards: &[PageShard],
    ) -> Result<&NodeView> {
        let count_shards = |node: &NodeView| {
            [Replica::Owner, Replica::Standby].map(|replica| {
                let nodes = other_shards
                    .iter()
                    .filter_map(|shard| shard.get_node(replica));
                nodes.filter(|other| **other == node.record.node).count()
            })
        };
        self.rank_nodes(Role::PageNode, tenant.0)
            .into_iter()
            .min_by_key(|node| (!node.accepts_work(), !node.is_answering, count_shards(node)))
            .ok_or_else(|| Error::new_unavailable("no page node is registered"))
    }

    /// A restore from the archive works without a log quorum, so nodes that are down can be chosen.
    /// A draining node never is, because it may be destroyed at any moment.
    pub fn choose_log_configuration(&self, branch: BranchId) -> Result<LogConfiguration> {
        let mut candidates = self.rank_log_nodes(branch);
        candidates.retain(|node| !node.is_draining);
        sort_overloaded_last(&mut candidates);
        let members = self
            .complete_members(Vec::new(), &candidates)
            .ok_or_else(|| {
                let count = candidates.len();
                Error::new_unavailable(format!(
                    "{count} of {LOG_MEMBER_COUNT} log nodes are registered and not draining"
                ))
            })?;
        Ok(LogConfiguration {
            credentials_version: None,
            is_sealed: false,
            base: None,
            generation: 1,
            // An unavailable member may return in its last incarnation, with no repair pass.
            initial_incarnations: members
                .iter()
                .filter_map(|member| self.find_node(&member.node.name)?.incarnation)
                .filter(|incarnation| *incarnation != Incarnation::FIRST)
                .collect(),
            members,
            next_members: None,
        })
    }

    /// Returns better members than `current`, if some are faulty, are draining or share a zone, and
    /// replacements exist.
    pub fn choose_next_members(
        &self,
        branch: BranchId,
        current: &[LogMember],
    ) -> Option<Vec<LogMember>> {
        let (mut kept, mut fallback) = (Vec::new(), Vec::new());
        for member in current {
            match self.find_node(&member.node.name) {
                Some(node) if node.is_answering && node.to_member().as_ref() != Some(member) => {}
                Some(node) if node.is_lost || node.is_draining => {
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
        if kept.len() == LOG_MEMBER_COUNT && !self.shares_zone(&kept) {
            return None;
        }
        // A lost node's logs are spread over all others, instead of doubling its neighbour's load.
        let mut candidates = self.rank_nodes(Role::LogNode, branch.0);
        candidates.retain(|node| node.accepts_work());
        sort_overloaded_last(&mut candidates);
        // Where replacements are too few, current members stay.
        candidates.extend(&fallback);
        let mut members = self.complete_members(kept, &candidates)?;
        self.spread_over_zones(branch, &mut members, &candidates);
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
            let is_member = |name: &str| members.iter().any(|member| member.node.name == name);
            let next = candidates
                .iter()
                .filter(|node| !is_member(&node.record.node.name))
                .min_by_key(|node| {
                    (
                        !node.accepts_work(),
                        node.down_time,
                        self.count_members_in_zone(&members, node),
                    )
                })?;
            members.push(next.to_member()?);
        }
        members.sort();
        Some(members)
    }

    /// Changes whenever some tenant may need repair, or a repair may have become possible.
    pub fn compute_repair_hash(&self) -> u64 {
        let mut roles = vec![Role::LogNode];
        for node in &self.nodes {
            if node.is_draining && !roles.contains(&node.record.role) {
                roles.push(node.record.role);
            }
        }
        let nodes = self
            .nodes
            .iter()
            .filter(|node| roles.contains(&node.record.role));
        nodes.fold(1, |hash, node| {
            let state = (
                &node.record,
                node.is_answering,
                node.is_lost,
                node.incarnation,
                node.is_draining,
            );
            compute_hash(hash, &format!("{state:?}"))
        })
    }

    /// Returns one Prometheus series for each registered node. A node's name needs no escaping.
    pub fn format_metrics(&self) -> String {
        const METRIC: &str = "bunting_controller_node_up";
        let mut text = format!("# TYPE {METRIC} gauge\n");
        for node in &self.nodes {
            let (name, role) = (&node.record.node.name, node.record.role.get_name());
            let value = u8::from(!node.is_down);
            text += &format!("{METRIC}{{node=\"{name}\",role=\"{role}\"}} {value}\n");
        }
        text
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use std::collections::BTreeSet;
    use types::DiskId;

    pub fn create_topology(zones: &[&str]) -> Topology {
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
            up_time: Duration::MAX,
            is_lost: false,
            is_answering: true,
            has_missed_ping: false,
            was_recently_silent: false,
            flap_count: 0,
            is_draining: false,
            incarnation: None,
            load: 0,
            compute_cpu_percent: 0,
            log_bytes_per_second: 0,
            postgres_versions: None,
            runs_earlier_release: false,
            cache_summary: None,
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
    fn avoids_a_silent_host_unless_all_others_are_down() {
        let mut topology = create_topology(&["a", "b"]);
        for node in &mut topology.nodes {
            node.record.role = Role::ComputeHost;
        }
        topology.nodes[0].has_missed_ping = true;
        for expected_zone in ["b", "a"] {
            let candidates = topology.clone().avoid_silent_hosts();
            for branch in 0..20 {
                let host = candidates.choose_compute_host(BranchId(branch)).unwrap();
                assert_eq!(host.record.zone, expected_zone);
            }
            mark_lost(&mut topology.nodes[1]);
        }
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
    fn gives_each_host_few_log_nodes_and_each_log_node_an_equal_share() {
        for (zones, host_count, peer_count_max) in [
            (["a", "b", "c"].repeat(8), 40, 6),
            (["a"].repeat(7), 1, 7),
            (["a", "b", "c", "d"].repeat(2), 5, 8),
        ] {
            let mut topology =
                create_topology(&[zones.clone(), ["hosts"].repeat(host_count)].concat());
            topology.nodes[zones.len()..]
                .iter_mut()
                .for_each(|node| node.record.role = Role::ComputeHost);
            let (mut log_counts, mut peers) = (
                vec![0_usize; zones.len()],
                BTreeMap::<_, BTreeSet<_>>::new(),
            );
            for branch in (0..8000).map(BranchId) {
                let disks = get_disks(&topology.choose_log_configuration(branch).unwrap().members);
                disks
                    .iter()
                    .for_each(|disk| log_counts[*disk as usize] += 1);
                let host = &topology.choose_compute_host(branch).unwrap().record.node;
                peers.entry(host).or_default().extend(disks);
            }
            let share = 8000 * LOG_MEMBER_COUNT / zones.len();
            assert!(
                log_counts
                    .iter()
                    .all(|count| count.abs_diff(share) < share / 8),
                "{log_counts:?}"
            );
            assert!(
                peers.values().all(|disks| disks.len() <= peer_count_max),
                "{peers:?}"
            );
        }
    }

    #[test]
    fn passes_over_hosts_that_are_much_busier_than_the_median() {
        for (percents, expected) in [
            ([0, 5, 10, 24], vec![0, 1, 2, 3]),
            ([0, 5, 25, 90], vec![0, 1]),
            ([0, 80, 85, 90], vec![0, 1, 2, 3]),
        ] {
            let mut topology = create_topology(&["a"; 4]);
            for (node, percent) in topology.nodes.iter_mut().zip(percents) {
                (node.record.role, node.compute_cpu_percent) = (Role::ComputeHost, percent);
            }
            let hosts = (0..100).map(|id| topology.choose_compute_host(BranchId(id)).unwrap());
            let indexes: BTreeSet<_> = hosts.map(|host| host.record.disk.unwrap().0).collect();
            assert_eq!(Vec::from_iter(indexes), expected);
        }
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
    fn the_minority_side_lacks_both_a_log_quorum_and_a_controller() {
        for (silent_indexes, expected) in
            [(&[0, 1, 3][..], true), (&[0, 1], false), (&[0, 3], false)]
        {
            let mut topology = create_topology(&["a", "b", "c", "a", "c"]);
            for node in &mut topology.nodes[3..] {
                node.record.role = Role::Controller;
            }
            let configuration = topology.choose_log_configuration(BranchId(1)).unwrap();
            for index in silent_indexes {
                topology.nodes[*index].has_missed_ping = true;
            }
            let actual = topology.may_be_minority_side(&configuration.members);
            assert_eq!(actual, expected, "{silent_indexes:?}");
        }
    }

    #[test]
    fn new_log_lists_the_last_incarnation_of_an_unavailable_member() {
        let mut topology = create_topology(&["a", "b", "c"]);
        topology.nodes[0].incarnation = Some(Incarnation(7));
        topology.nodes[0].is_answering = false;
        let configuration = topology.choose_log_configuration(BranchId(1)).unwrap();
        assert_eq!(configuration.initial_incarnations, [Incarnation(7)]);
    }

    #[test]
    fn moves_a_member_to_a_zone_that_has_returned() {
        for branch in (0..20).map(BranchId) {
            let mut topology = create_topology(&["a", "a", "b", "b", "c", "c"]);
            let healthy = topology.clone();
            topology.nodes[4..].iter_mut().for_each(mark_lost);
            let members = topology.choose_log_configuration(branch).unwrap().members;
            assert_eq!(topology.choose_next_members(branch, &members), None);

            let next = healthy.choose_next_members(branch, &members).unwrap();
            let zone_indexes: Vec<_> = get_disks(&next).iter().map(|disk| disk / 2).collect();
            assert_eq!(zone_indexes, [0, 1, 2]);
            assert_eq!(next.iter().filter(|it| members.contains(it)).count(), 2);
            assert_eq!(healthy.choose_next_members(branch, &next), None);
        }
    }

    #[test]
    fn replaces_only_faulty_members_and_only_with_better_ones() {
        let branch = BranchId(1);
        let mut topology = create_topology(&["a", "b", "c"]);
        let members = topology.choose_log_configuration(branch).unwrap().members;
        assert_eq!(topology.choose_next_members(branch, &members), None);

        mark_lost(&mut topology.nodes[0]);
        assert_eq!(topology.choose_next_members(branch, &members), None);
        assert_eq!(
            topology.choose_log_configuration(branch).unwrap().members,
            members
        );

        topology.nodes[1].record.disk = Some(DiskId(9));
        let next = topology.choose_next_members(branch, &members).unwrap();
        assert_eq!(get_disks(&next), [0, 9, 2]);

        let mut topology = create_topology(&["a", "b", "c", "c", "a"]);
        assert_eq!(topology.choose_next_members(branch, &members), None);
        mark_lost(&mut topology.nodes[0]);
        let next = topology.choose_next_members(branch, &members).unwrap();
        assert_eq!(get_disks(&next), [1, 2, 4]);
    }
}
