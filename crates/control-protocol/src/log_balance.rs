//! Evens out the load of the log nodes with few moves.
//!
//! A log moves only from a node that is busier than its target will be, and then takes every such move
//! at once. So adding a node to each zone changes only the share of the logs that those nodes take.

use crate::{
    Environment, logs,
    placement::{NodeView, Topology},
    records::map_branches,
};
use catalog::TenantRecord;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use types::{BranchId, LogMember, Role};

/// The load of a log that writes nothing, in bytes per second. It stands for its leases and its next wake.
const IDLE_LOG_LOAD: u64 = 16 << 10;
/// A move must remove a difference of at least this fraction of its source's load.
const IMBALANCE_DIVISOR: u64 = 20;
const SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// A log node is overloaded at a quarter and this many bytes per second above its zone's median.
const OVERLOAD_MARGIN: u64 = 4 << 20;

/// Keeps the order otherwise. At least half of each zone's nodes are not overloaded, so new logs never
/// converge on the one that was least loaded at the last ping.
pub(crate) fn sort_overloaded_last(nodes: &mut [&NodeView]) {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for &node in nodes.iter().filter(|node| node.accepts_work()) {
        zones
            .entry(&node.record.zone)
            .or_default()
            .push(node.log_bytes_per_second);
    }
    zones.values_mut().for_each(|rates| rates.sort_unstable());
    nodes.sort_by_cached_key(|node| {
        zones.get(&node.record.zone).is_some_and(|rates| {
            let median = rates[(rates.len() - 1) / 2];
            node.log_bytes_per_second > median + median / 4 + OVERLOAD_MARGIN
        })
    });
}

/// The members to which a rebalancing moves logs.
pub type LogTargets = BTreeMap<BranchId, Vec<LogMember>>;

#[derive(Clone, Debug)]
pub struct LogLoad {
    pub branch: BranchId,
    pub members: Vec<LogMember>,
    pub bytes_per_second: u64,
}

impl LogLoad {
    fn get_load(&self) -> u64 {
        IDLE_LOG_LOAD + self.bytes_per_second
    }
}

/// Returns the open logs of `tenant`. Only those of the `running` computes are sampled, and one that
/// does not answer counts as idle.
pub async fn measure_logs(
    environment: &impl Environment,
    tenant: &TenantRecord,
    running: &BTreeSet<BranchId>,
) -> Vec<LogLoad> {
    let branches = tenant
        .iter_branches()
        .filter(|it| it.has_active_log() && !it.log_configuration.is_sealed);
    let loads = map_branches(branches, async |branch| {
        let read_sample = async || {
            let head = logs::resolve_head(environment, tenant, branch).await.ok()?;
            Some((head.position.lsn, environment.get_monotonic_time()))
        };
        let measure_rate = async {
            running.get(&branch.id)?;
            let (start_lsn, started_at) = read_sample().await?;
            environment.sleep_for(SAMPLE_DURATION).await;
            let (end_lsn, ended_at) = read_sample().await?;
            let duration = (ended_at - started_at).as_secs_f64();
            Some((end_lsn.bytes_since(start_lsn) as f64 / duration) as u64)
        };
        let configuration = &branch.log_configuration;
        Ok(LogLoad {
            branch: branch.id,
            members: configuration
                .next_members
                .as_ref()
                .unwrap_or(&configuration.members)
                .clone(),
            bytes_per_second: measure_rate.await.unwrap_or(0),
        })
    });
    loads.await.into_iter().flatten().collect()
}

/// Moves the busiest logs first, and each at most once. Members that are unavailable or draining are
/// left to repair.
pub fn plan_log_moves(topology: &Topology, mut logs: Vec<LogLoad>) -> LogTargets {
    let nodes = topology.iter_role(Role::LogNode);
    let nodes = Vec::from_iter(nodes.filter(|node| node.accepts_work()));
    let indexes: BTreeMap<LogMember, usize> = (0..nodes.len())
        .filter_map(|index| Some((nodes[index].to_member()?, index)))
        .collect();
    let mut loads = vec![0; nodes.len()];
    for log in &logs {
        for index in log.members.iter().filter_map(|member| indexes.get(member)) {
            loads[*index] += log.get_load();
        }
    }
    logs.sort_by_key(|log| (Reverse(log.bytes_per_second), log.branch));
    let mut targets = LogTargets::new();
    for log in logs {
        let (mut members, load) = (log.members.clone(), log.get_load());
        for position in 0..members.len() {
            let Some(&source) = indexes.get(&members[position]) else {
                continue;
            };
            let candidates = indexes.iter().filter(|(candidate, index)| {
                loads[**index] + load + loads[source] / IMBALANCE_DIVISOR < loads[source]
                    && !members.contains(candidate)
                    && keeps_zones(topology, &members, nodes[source], nodes[**index])
            });
            if let Some((member, &target)) = candidates.min_by_key(|(_, index)| loads[**index]) {
                members[position] = member.clone();
                loads[source] -= load;
                loads[target] += load;
            }
        }
        if members != log.members {
            members.sort();
            targets.insert(log.branch, members);
        }
    }
    targets
}

fn keeps_zones(
    topology: &Topology,
    members: &[LogMember],
    source: &NodeView,
    target: &NodeView,
) -> bool {
    source.record.zone == target.record.zone || topology.count_members_in_zone(members, target) == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{compute_hash, tests::create_topology};

    fn place_logs(zones: &[&str], log_count: u64) -> Vec<LogLoad> {
        let topology = create_topology(zones);
        let branches = (0..log_count).map(|index| BranchId(compute_hash(index, "")));
        let logs = branches.map(|branch| LogLoad {
            branch,
            members: topology.choose_log_configuration(branch).unwrap().members,
            bytes_per_second: 0,
        });
        logs.collect()
    }

    /// Returns the number of moved logs, and each node's load afterwards.
    fn rebalance(zones: &[&str], logs: &mut [LogLoad]) -> (usize, Vec<u64>) {
        let topology = create_topology(zones);
        let (targets, mut loads) = (
            plan_log_moves(&topology, logs.to_vec()),
            vec![0; zones.len()],
        );
        for log in logs {
            if let Some(members) = targets.get(&log.branch) {
                log.members.clone_from(members);
            }
            assert!(!topology.shares_zone(&log.members), "{log:?}");
            for member in &log.members {
                loads[member.disk.0 as usize] += log.get_load();
            }
        }
        (targets.len(), loads)
    }

    fn assert_even(loads: &[u64], percent_max: u64) {
        let mean = loads.iter().sum::<u64>() / loads.len() as u64;
        let is_even = |load: &u64| load.abs_diff(mean) * 100 <= mean * percent_max;
        assert!(loads.iter().all(is_even), "{loads:?}");
    }

    #[test]
    fn growing_from_9_to_12_nodes_moves_a_quarter_of_the_logs() {
        let mut logs = place_logs(&["a", "b", "c"].repeat(3), 10_000);
        let zones = ["a", "b", "c"].repeat(4);
        let (moved_count, loads) = rebalance(&zones, &mut logs);
        assert!(moved_count <= 3000, "{moved_count} logs moved");
        assert_even(&loads, 6);
        assert_eq!(rebalance(&zones, &mut logs).0, 0);
    }

    #[test]
    fn new_members_avoid_overloaded_nodes_but_keep_their_zones() {
        let mut topology = create_topology(&["a", "a", "b", "b", "b", "c"]);
        for (node, megabytes) in topology.nodes.iter_mut().zip([30, 2, 2, 5, 30, 90]) {
            node.log_bytes_per_second = megabytes << 20;
        }
        let mut used_disks = BTreeSet::new();
        for branch in (0..100).map(BranchId) {
            let members = topology.choose_log_configuration(branch).unwrap().members;
            let replaced = topology.choose_next_members(branch, &members[2..]).unwrap();
            used_disks.extend(members.iter().chain(&replaced).map(|member| member.disk.0));
        }
        assert_eq!(Vec::from_iter(used_disks), [1, 2, 3, 5]);
    }

    #[test]
    fn busy_logs_that_share_their_nodes_are_separated() {
        let zones = ["a", "b", "c"].repeat(3);
        let mut logs = place_logs(&zones, 300);
        for index in 0..3 {
            logs[index].members = logs[0].members.clone();
            logs[index].bytes_per_second = 25 << 20;
        }
        let (moved_count, loads) = rebalance(&zones, &mut logs);
        assert!(moved_count < 10, "{moved_count} logs moved");
        assert_even(&loads, 6);
    }
}
