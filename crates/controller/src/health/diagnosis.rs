//! Decides from the replies to pings whether a node can do its work. No I/O.

use super::flaps::FlapCounter;
use crate::request_clock::CLOCK_SOURCE_COUNT;
use node::{DISK_STALL_SECONDS_MIN, NodeRecord, NodeStatus, Role};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use types::{CLOCK_SKEW_MAX, PeakLatency};

const PING_TIMEOUT_MIN: Duration = Duration::from_millis(200);
pub const PING_TIMEOUT_MAX: Duration = Duration::from_millis(400);
const ROUND_TRIPS_PER_TIMEOUT: u32 = 16;

/// Counting pings instead of elapsed time keeps a paused controller from marking every node down.
pub const FAILED_PINGS_UNTIL_DOWN: u32 = 3;
/// Once a node has answered this many pings in a row, a compute host that still reports it as
/// unreachable is not merely late in noticing its return.
const ANSWERED_PINGS_UNTIL_STABLE: u32 = 15;
/// Exceeds the difference between two nodes' counts at the start or end of a general outage.
const STORE_CHECKS_MIN: u32 = 3;
/// Exceeds the difference between two nodes' counts at the end of a stall of all disks.
const DISK_CHECKS_MIN: u32 = 10;
const STARTS_UNTIL_CRASH_LOOP: u32 = 5;
/// Exceeds the time for which a compute host still reports a failed log node as reachable.
const PINGS_UNTIL_PARTITIONED: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    NoResponse,
    /// A compute host with a wrong clock refuses to serve, and a log node refuses frames or leases.
    ClockSkew,
    DiskStall,
    /// A log node restarts again and again, and answers only a few pings each time.
    CrashLoop,
    /// A node lacks the object store, while another of its role has it.
    NoObjectStore,
    /// A node cannot reach the storage nodes that it needs, or most compute hosts that ping it fail.
    Partition,
}

pub struct Observation {
    pub record: NodeRecord,
    /// The last reply.
    pub status: Option<NodeStatus>,
    /// The node's clock minus ours in microseconds, as bounds given by the last ping's round trip.
    pub clock_offset: (i64, i64),
    /// These three count consecutive pings, up to the latest.
    pub answered_ping_count: u32,
    pub unanswered_ping_count: u32,
    pub faulty_ping_count: u32,
    /// The latest consecutive pings for which `is_reachable_for_others` held.
    partitioned_ping_count: u32,
    pub was_recently_silent: bool,
    pub flaps: FlapCounter,
    /// The pings that the node's current process has answered.
    process_ping_count: u32,
    /// The node's starts since a process last answered `ANSWERED_PINGS_UNTIL_STABLE` pings.
    unstable_start_count: u32,
    pub last_healthy_at: Instant,
    /// The latest ping after which the node was down, or had never answered.
    pub last_down_at: Instant,
    pub round_trip: PeakLatency<64>,
}

impl Observation {
    pub fn new(record: NodeRecord) -> Self {
        Self {
            record,
            status: None,
            clock_offset: (0, 0),
            answered_ping_count: 0,
            unanswered_ping_count: 0,
            faulty_ping_count: 0,
            partitioned_ping_count: 0,
            was_recently_silent: false,
            flaps: FlapCounter::default(),
            process_ping_count: 0,
            unstable_start_count: 0,
            last_healthy_at: Instant::now(),
            last_down_at: Instant::now(),
            round_trip: PeakLatency::default(),
        }
    }

    /// `start_id` is that of a reply which is not stored in `status` yet.
    pub fn count_starts(&mut self, start_id: u64) {
        if self
            .status
            .as_ref()
            .is_some_and(|last| last.start_id != start_id)
        {
            self.process_ping_count = 0;
            self.unstable_start_count += 1;
        }
        self.process_ping_count = self.process_ping_count.saturating_add(1);
        if self.process_ping_count >= ANSWERED_PINGS_UNTIL_STABLE {
            self.unstable_start_count = 0;
        }
    }

    /// Follows the update of the other ping counts.
    pub fn record_reachability(&mut self, is_reachable_for_others: bool) {
        if is_reachable_for_others {
            self.last_healthy_at = Instant::now();
            self.partitioned_ping_count = self.partitioned_ping_count.saturating_add(1);
        } else {
            self.partitioned_ping_count = 0;
        }
        self.was_recently_silent |= self.unanswered_ping_count >= FAILED_PINGS_UNTIL_DOWN;
        self.was_recently_silent &= self.answered_ping_count < ANSWERED_PINGS_UNTIL_STABLE;
    }

    /// Slow replies indicate overload, under which a node gets more time.
    pub fn get_ping_timeout(&self) -> Duration {
        if self.status.is_none() {
            return PING_TIMEOUT_MAX;
        }
        (self.round_trip.get_peak() * ROUND_TRIPS_PER_TIMEOUT)
            .clamp(PING_TIMEOUT_MIN, PING_TIMEOUT_MAX)
    }

    pub fn is_down(&self) -> bool {
        self.faulty_ping_count >= FAILED_PINGS_UNTIL_DOWN
    }
}

#[derive(Default)]
pub struct Observations(pub BTreeMap<String, Observation>);

impl Observations {
    /// Returns what the latest ping of `node` shows.
    pub fn find_fault(&self, node: &Observation) -> Option<Fault> {
        let Some(status) = node
            .status
            .as_ref()
            .filter(|_| node.unanswered_ping_count == 0)
        else {
            return Some(Fault::NoResponse);
        };
        let is_partitioned = match node.record.role {
            Role::ComputeHost => self.lacks_storage_nodes(status),
            Role::Controller => {
                status.condition.is_cut_off_from_logs == Some(true)
                    && self.has_connected_controller()
            }
            // Without a better one to take over, a page node keeps serving from the archive.
            Role::PageNode
                if self.lacks_storage_nodes(status) && self.has_connected_page_node() =>
            {
                true
            }
            _ => self.is_unreachable_for_most_hosts(node),
        };
        let faults = [
            (self.is_clock_skewed(node), Fault::ClockSkew),
            (self.has_stalled_disk(status), Fault::DiskStall),
            (
                node.record.role == Role::LogNode
                    && node.unstable_start_count >= STARTS_UNTIL_CRASH_LOOP,
                Fault::CrashLoop,
            ),
            (self.lacks_object_store(status), Fault::NoObjectStore),
            (is_partitioned, Fault::Partition),
        ];
        faults
            .into_iter()
            .find_map(|(is_present, fault)| is_present.then_some(fault))
    }

    /// Returns whether a compute host or another controller uses the log node `node`, which this controller cannot reach.
    /// Its replacement could leave the computes on its side of the partition without a quorum.
    pub fn is_reachable_for_others(&self, node: &Observation) -> bool {
        let mut peers = self
            .iter_responsive(Role::ComputeHost)
            .chain(self.iter_responsive(Role::Controller));
        node.unanswered_ping_count > 0
            && node.unstable_start_count < STARTS_UNTIL_CRASH_LOOP
            && node.record.disk.is_some_and(|disk| {
                peers.any(|(_, peer)| peer.condition.reachable_disks.contains(&disk))
            })
    }

    pub fn list_reachable_disks(&self) -> Vec<types::DiskId> {
        let is_healthy =
            |node: &&Observation| node.answered_ping_count > 0 && node.faulty_ping_count == 0;
        Vec::from_iter(
            self.0
                .values()
                .filter(is_healthy)
                .filter_map(|node| node.record.disk),
        )
    }

    /// Returns whether this controller lacks two log nodes, of which another node reaches at least one.
    pub fn is_cut_off_from_logs(&self) -> bool {
        let mut silent_nodes = self.0.values().filter(|node| {
            node.record.role == Role::LogNode
                && node.unanswered_ping_count >= FAILED_PINGS_UNTIL_DOWN
        });
        silent_nodes.clone().count() >= 2
            && silent_nodes.any(|node| node.partitioned_ping_count >= PINGS_UNTIL_PARTITIONED)
    }

    /// Returns the median of the log nodes' clocks minus ours, in microseconds.
    pub fn find_median_offset(&self) -> Option<i64> {
        find_lower_median(self.list_clock_votes())
    }

    /// Returns each log node's offset or, with three zones, each zone's: its nodes can share a
    /// wrong source of time.
    fn list_clock_votes(&self) -> Vec<i64> {
        let log_nodes = self
            .0
            .values()
            .filter(|node| node.record.role == Role::LogNode);
        let mut zones = BTreeMap::from_iter(log_nodes.map(|node| (&node.record.zone, Vec::new())));
        for (node, _) in self.iter_responsive(Role::LogNode) {
            let offset = node.clock_offset.0.midpoint(node.clock_offset.1);
            zones.entry(&node.record.zone).or_default().push(offset);
        }
        if zones.len() < CLOCK_SOURCE_COUNT {
            return zones.into_values().flatten().collect();
        }
        zones.into_values().filter_map(find_lower_median).collect()
    }

    fn iter_responsive(&self, role: Role) -> impl Iterator<Item = (&Observation, &NodeStatus)> {
        self.0
            .values()
            .filter(move |node| node.record.role == role)
            .filter(|node| node.unanswered_ping_count < FAILED_PINGS_UNTIL_DOWN)
            .filter_map(|node| Some((node, node.status.as_ref()?)))
    }

    /// Of two clocks that disagree, neither is known to be the wrong one.
    fn is_clock_skewed(&self, node: &Observation) -> bool {
        let (lower, upper) = node.clock_offset;
        let skew = CLOCK_SKEW_MAX.as_micros() as i64;
        let is_far = |offset| lower > offset + skew || upper < offset - skew;
        let others = self
            .iter_responsive(Role::LogNode)
            .map(|(other, _)| other.clock_offset);
        let far_count = others
            .filter(|(lower, upper)| is_far(*lower) && is_far(*upper))
            .count();
        if far_count < 2 {
            return false;
        }
        let votes = self.list_clock_votes();
        matches!(node.record.role, Role::ComputeHost | Role::LogNode)
            && votes.iter().filter(|vote| is_far(**vote)).count() * 2 > votes.len()
    }

    /// Only the ring of probers votes. A page node's users are in its zone, and would outvote the others.
    fn is_unreachable_for_most_hosts(&self, node: &Observation) -> bool {
        let name = &node.record.node.name;
        let (mut prober_count, mut report_count) = (0, 0);
        for (_, host) in self.iter_responsive(Role::ComputeHost) {
            let assigned_names = host.condition.assigned_nodes.as_ref();
            if assigned_names.is_none_or(|names| names.contains(name)) {
                prober_count += 1;
                report_count += usize::from(host.condition.unreachable_nodes.contains(name));
            }
        }
        node.answered_ping_count >= ANSWERED_PINGS_UNTIL_STABLE && report_count * 2 > prober_count
    }

    fn has_stalled_disk(&self, status: &NodeStatus) -> bool {
        let mut peers = self.iter_responsive(status.record.role);
        status.condition.is_disk_stalled
            || status.condition.disk_stall_seconds >= DISK_STALL_SECONDS_MIN
                && peers
                    .any(|(_, peer)| peer.condition.unblocked_disk_check_count >= DISK_CHECKS_MIN)
    }

    fn lacks_object_store(&self, status: &NodeStatus) -> bool {
        let mut peers = self.iter_responsive(status.record.role);
        status.condition.failed_store_check_count >= STORE_CHECKS_MIN
            && peers
                .any(|(_, peer)| peer.condition.successful_store_check_count >= STORE_CHECKS_MIN)
    }

    fn has_connected_controller(&self) -> bool {
        self.iter_responsive(Role::Controller).any(|(_, status)| {
            status.condition.is_cut_off_from_logs == Some(false) && !self.lacks_object_store(status)
        })
    }

    fn has_connected_page_node(&self) -> bool {
        self.iter_responsive(Role::PageNode).any(|(node, status)| {
            !self.lacks_storage_nodes(status) && !self.is_unreachable_for_most_hosts(node)
        })
    }

    /// Returns whether `status` lacks a page node or a log quorum that most compute hosts have.
    fn lacks_storage_nodes(&self, status: &NodeStatus) -> bool {
        let names = status.condition.unreachable_nodes.iter();
        let nodes: Vec<&Observation> = names.filter_map(|name| self.0.get(name)).collect();
        let log_nodes = nodes
            .iter()
            .filter(|node| node.record.role == Role::LogNode);
        let lacks_quorum = log_nodes.count() >= 2;
        nodes.iter().any(|node| {
            node.answered_ping_count >= ANSWERED_PINGS_UNTIL_STABLE
                && !self.is_unreachable_for_most_hosts(node)
                && (node.record.role == Role::PageNode || lacks_quorum)
        })
    }
}

fn find_lower_median(mut values: Vec<i64>) -> Option<i64> {
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use node::Condition;
    use types::{NodeAddress, Timestamp};

    /// Returns three log nodes, two page nodes and two compute hosts, all healthy.
    fn observe_cluster() -> Observations {
        let roles = [
            ("log-1 log-2 log-3", Role::LogNode),
            ("page-1 page-2", Role::PageNode),
            ("compute-1 compute-2", Role::ComputeHost),
        ];
        let mut nodes = Observations::default();
        for (names, role) in roles {
            for name in names.split(' ').map(str::to_owned) {
                let record = NodeRecord {
                    node: NodeAddress {
                        name: name.clone(),
                        address: name.clone(),
                    },
                    role,
                    zone: String::new(),
                    disk: None,
                };
                let status = NodeStatus {
                    record: record.clone(),
                    store_id: None,
                    start_id: 0,
                    clock: Timestamp::ZERO,
                    load: 0,
                    is_stopping: false,
                    condition: Condition::default(),
                };
                let observation = Observation {
                    status: Some(status),
                    answered_ping_count: ANSWERED_PINGS_UNTIL_STABLE,
                    ..Observation::new(record)
                };
                nodes.0.insert(name, observation);
            }
        }
        nodes
    }

    fn list_faulty(nodes: &Observations, fault: Fault) -> String {
        let faulty = nodes
            .0
            .iter()
            .filter(|(_, node)| nodes.find_fault(node) == Some(fault));
        Vec::from_iter(faulty.map(|(name, _)| name.as_str())).join(" ")
    }

    fn report_unreachable(nodes: &mut Observations, reporter: &str, names: &str) {
        let status = nodes.0.get_mut(reporter).unwrap().status.as_mut().unwrap();
        status.condition.unreachable_nodes = names.split_whitespace().map(Into::into).collect();
    }

    #[test]
    fn log_node_in_a_crash_loop_is_faulty_until_one_process_is_stable() {
        let mut nodes = observe_cluster();
        let mut answer_pings = |start_id: u32, ping_count| {
            let node = nodes.0.get_mut("log-1").unwrap();
            for _ in 0..ping_count {
                node.count_starts(start_id.into());
                node.status.as_mut().unwrap().start_id = start_id.into();
            }
            list_faulty(&nodes, Fault::CrashLoop)
        };
        for start_id in 1..STARTS_UNTIL_CRASH_LOOP {
            assert_eq!(answer_pings(start_id, 2), "");
        }
        assert_eq!(answer_pings(STARTS_UNTIL_CRASH_LOOP, 2), "log-1");
        assert_eq!(
            answer_pings(STARTS_UNTIL_CRASH_LOOP, ANSWERED_PINGS_UNTIL_STABLE),
            ""
        );
    }

    #[test]
    fn repair_delay_of_a_log_node_runs_only_while_no_compute_host_reaches_it() {
        let disk = types::DiskId(1);
        for reachable_disks in [vec![disk], vec![]] {
            let mut nodes = observe_cluster();
            let host = nodes
                .0
                .get_mut("compute-1")
                .unwrap()
                .status
                .as_mut()
                .unwrap();
            host.condition.reachable_disks = reachable_disks.clone();
            let node = nodes.0.get_mut("log-1").unwrap();
            node.record.disk = Some(disk);
            node.last_healthy_at -= Duration::from_secs(1);
            let (address, last_healthy_at) = (node.record.node.clone(), node.last_healthy_at);
            let outcome = super::super::PingOutcome::Timeout;
            super::super::record_ping(&mut nodes, &address, None, outcome, Timestamp::ZERO);
            let is_delay_running = nodes.0["log-1"].last_healthy_at == last_healthy_at;
            assert_eq!(is_delay_running, reachable_disks.is_empty());
        }
    }

    #[test]
    fn marks_a_node_without_the_store_only_if_a_peer_has_it() {
        // The failed and successful checks of each page node, and the expected result.
        for (check_counts, expected) in [
            ([(3, 0), (0, 3)], "page-1"),
            ([(2, 0), (0, 9)], ""),
            ([(9, 0), (9, 0)], ""),
            ([(9, 0), (0, 2)], ""),
        ] {
            let mut nodes = observe_cluster();
            for (name, counts) in ["page-1", "page-2"].into_iter().zip(check_counts) {
                let status = nodes.0.get_mut(name).unwrap().status.as_mut().unwrap();
                status.condition.failed_store_check_count = counts.0;
                status.condition.successful_store_check_count = counts.1;
            }
            assert_eq!(list_faulty(&nodes, Fault::NoObjectStore), expected);
        }
    }

    #[test]
    fn marks_a_node_with_a_blocked_disk_only_if_that_of_a_peer_works() {
        // The stall and the unblocked checks of each page node, and the expected result.
        for (reports, expected) in [
            ([(20, 0), (0, 10)], "page-1"),
            ([(19, 0), (0, 99)], ""),
            ([(60, 0), (5, 0)], ""),
            ([(60, 0), (0, 2)], ""),
        ] {
            let mut nodes = observe_cluster();
            for (name, report) in ["page-1", "page-2"].into_iter().zip(reports) {
                let status = nodes.0.get_mut(name).unwrap().status.as_mut().unwrap();
                status.condition.disk_stall_seconds = report.0;
                status.condition.unblocked_disk_check_count = report.1;
            }
            assert_eq!(list_faulty(&nodes, Fault::DiskStall), expected);
        }
    }

    #[test]
    fn marks_a_page_node_without_the_log_only_if_another_has_it() {
        for (reports, expected) in [
            (["log-1", ""], ""),
            (["log-1 log-2", "log-3"], "page-1"),
            (["log-1 log-2", "log-2 log-3"], ""),
        ] {
            let mut nodes = observe_cluster();
            report_unreachable(&mut nodes, "page-1", reports[0]);
            report_unreachable(&mut nodes, "page-2", reports[1]);
            assert_eq!(list_faulty(&nodes, Fault::Partition), expected);
        }
    }

    #[test]
    fn attributes_a_partition_to_the_minority_side() {
        // What each host cannot reach, the node that has just restarted, and the expected result.
        for (reports, restarted, expected) in [
            (["log-1", ""], "", ""),
            (["log-1 log-2", ""], "", "compute-1"),
            (["log-1 log-2", ""], "log-1", "compute-1"),
            (["log-1 log-2", "log-1"], "", "compute-1 log-1"),
            (["log-1 log-2", "log-1 log-2"], "", "log-1 log-2"),
            (["", "page-1"], "", "compute-2"),
            (["", "page-1"], "page-1", ""),
            (["page-1", "page-1"], "", "page-1"),
            (["page-1", "page-1"], "page-1", ""),
        ] {
            let mut nodes = observe_cluster();
            for (host, report) in ["compute-1", "compute-2"].into_iter().zip(reports) {
                report_unreachable(&mut nodes, host, report);
            }
            if let Some(node) = nodes.0.get_mut(restarted) {
                node.answered_ping_count = 1;
            }
            assert_eq!(
                list_faulty(&nodes, Fault::Partition),
                expected,
                "{reports:?}"
            );
        }
    }

    #[test]
    fn host_outside_the_ring_of_a_node_has_no_vote_on_it() {
        let mut nodes = observe_cluster();
        report_unreachable(&mut nodes, "compute-1", "page-1");
        assert_eq!(list_faulty(&nodes, Fault::Partition), "compute-1");
        let status = nodes.0.get_mut("compute-2").unwrap().status.as_mut();
        status.unwrap().condition.assigned_nodes = Some(["page-2".into()].into());
        assert_eq!(list_faulty(&nodes, Fault::Partition), "page-1");
        // The ring reaches the node, so a user that does not is the faulty side.
        report_unreachable(&mut nodes, "compute-1", "");
        report_unreachable(&mut nodes, "compute-2", "page-1");
        assert_eq!(list_faulty(&nodes, Fault::Partition), "compute-2");
    }

    #[test]
    fn zone_with_half_of_the_log_nodes_has_one_vote_on_the_time() {
        let mut nodes = observe_cluster();
        nodes.0.get_mut("page-1").unwrap().record.role = Role::LogNode;
        for (name, zone) in [
            ("log-1", "a"),
            ("page-1", "a"),
            ("log-2", "b"),
            ("log-3", "c"),
        ] {
            let node = nodes.0.get_mut(name).unwrap();
            node.record.zone = zone.into();
            node.clock_offset = if zone == "a" {
                (-30_000_100, -30_000_000)
            } else {
                (0, 0)
            };
        }
        assert_eq!(list_faulty(&nodes, Fault::ClockSkew), "log-1 page-1");
    }

    #[test]
    fn attributes_clock_skew_to_the_nodes_that_differ_from_most_log_nodes() {
        // The nodes whose clocks are 2 s behind, the node that is down, and the expected result.
        for (shifted, down, expected) in [
            ("compute-1 page-1", "", "compute-1"),
            ("compute-1", "log-3", "compute-1"),
            ("log-1", "", "log-1"),
            ("log-1", "log-3", ""),
            ("log-1 log-2 log-3 compute-1 compute-2", "", ""),
        ] {
            let mut nodes = observe_cluster();
            for name in shifted.split(' ') {
                nodes.0.get_mut(name).unwrap().clock_offset = (-2_000_100, -2_000_000);
            }
            if let Some(node) = nodes.0.get_mut(down) {
                node.unanswered_ping_count = FAILED_PINGS_UNTIL_DOWN;
            }
            assert_eq!(list_faulty(&nodes, Fault::ClockSkew), expected, "{shifted}");
        }
    }
}
