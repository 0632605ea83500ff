use super::plan::{Adjustment, LargeTenant, Planner, Reports};
use crate::placement::{NodeView, Topology, compute_hash, tests::create_topology};
use std::collections::{BTreeMap, BTreeSet};
use types::{
    PageShard, ShardId, TenantId,
    coverage::{CacheUsage, ShardUsage},
};

/// The bytes and the pages per second of one node.
const CAPACITY: u64 = 10_000;

struct Tenant {
    byte_count: u64,
    pages_per_second: u64,
    log_bytes_per_second: u64,
    shards: Vec<PageShard>,
    compute_zone: Option<&'static str>,
}

struct Cluster {
    topology: Topology,
    tenants: Vec<Tenant>,
}

impl Cluster {
    /// Every tenant starts on the first node, with its bytes and its pages per second.
    fn new(zones: &[&str], loads: &[(u64, u64)]) -> Self {
        let mut topology = create_topology(zones);
        topology
            .nodes
            .iter_mut()
            .for_each(|node| node.record.role = types::Role::PageNode);
        let shard = PageShard {
            node: topology.nodes[0].record.node.clone(),
            assignment_generation: 1,
            standby: None,
            displaced_owner: None,
        };
        let build_tenant = |&(byte_count, pages_per_second)| Tenant {
            byte_count,
            pages_per_second,
            log_bytes_per_second: 0,
            shards: vec![shard.clone()],
            compute_zone: None,
        };
        Self {
            tenants: loads.iter().map(build_tenant).collect(),
            topology,
        }
    }

    /// `seed` varies each shard's figures by up to 2%.
    fn build_report(&self, node: &NodeView, seed: u64) -> CacheUsage {
        let mut shards = Vec::new();
        for (id, tenant) in (0..).zip(&self.tenants) {
            let count = tenant.shards.len() as u8;
            for (index, shard) in (0..).zip(&tenant.shards) {
                let percent = 98 + compute_hash(seed, &format!("{id} {index}")) % 5;
                let compute_share = |total: u64| total * percent / 100 / u64::from(count);
                if shard
                    .iter_nodes()
                    .any(|address| *address == node.record.node)
                {
                    shards.push(ShardUsage {
                        tenant: TenantId(id),
                        shard: ShardId { index, count },
                        current_bytes: compute_share(tenant.byte_count),
                        missing_bytes: 0,
                        is_covered: true,
                        log_bytes_per_second: tenant.log_bytes_per_second * percent / 100,
                        pages_per_second: compute_share(tenant.pages_per_second)
                            * u64::from(shard.node == node.record.node),
                    });
                }
            }
        }
        CacheUsage {
            backlogs: Vec::new(),
            coverable_bytes: CAPACITY,
            shards,
            ..CacheUsage::default()
        }
    }

    /// Returns whether an assignment changed.
    fn run_round(&mut self, seed: u64) -> bool {
        let answering = self.topology.nodes.iter().filter(|node| node.is_answering);
        let reports: Reports = answering
            .map(|node| (node.record.node.clone(), self.build_report(node, seed)))
            .collect();
        let assignments = (0..)
            .map(TenantId)
            .zip(self.tenants.iter().map(|tenant| LargeTenant {
                assignments: &tenant.shards,
                compute_zone: tenant.compute_zone,
            }))
            .collect();
        let mut planner = Planner::new(&self.topology, &reports, &assignments, CAPACITY, CAPACITY);
        let mut changes = planner.add_standbys();
        match planner.choose_adjustment() {
            _ if !changes.is_empty() => {}
            Some(Adjustment::Moves(moves)) => changes = moves,
            Some(Adjustment::Split(id)) => {
                self.tenants[id.0 as usize].shards.extend_from_within(..)
            }
            None => return false,
        }
        for (id, changes) in changes {
            for change in changes {
                assert!(
                    change
                        .previous
                        .iter_nodes()
                        .any(|node| *node == change.next.node),
                    "{change:?}"
                );
                self.tenants[id.0 as usize].shards[change.index] = change.next;
            }
        }
        true
    }

    fn run_until_stable(&mut self) {
        let last_change = (0..400).filter(|seed| self.run_round(*seed)).max();
        assert!(
            last_change < Some(200),
            "round {last_change:?} changed an assignment"
        );
    }

    fn check_placement(&self) {
        for node in &self.topology.nodes {
            let shards = self.build_report(node, 0).shards;
            assert!(node.is_answering || shards.is_empty());
            assert!(shards.iter().map(|usage| usage.current_bytes).sum::<u64>() <= CAPACITY);
            assert!(
                shards
                    .iter()
                    .map(|usage| usage.pages_per_second)
                    .sum::<u64>()
                    <= CAPACITY
            );
        }
        for shard in self.tenants.iter().flat_map(|tenant| &tenant.shards) {
            let zones: Vec<_> = shard
                .iter_nodes()
                .map(|node| &self.topology.find_node(&node.name).unwrap().record.zone)
                .collect();
            assert!(zones.len() == 2 && zones[0] != zones[1], "{shard:?}");
        }
    }
}

#[test]
fn splits_and_spreads_tenants_by_bytes_and_reads_and_then_stops() {
    let loads = [
        (16_000, 100),
        (500, 15_000),
        (3000, 3000),
        (3000, 0),
        (1000, 4000),
    ];
    let mut cluster = Cluster::new(&["a", "b", "c"].repeat(3), &loads);
    cluster.run_until_stable();
    cluster.check_placement();
    let shard_counts = cluster.tenants.iter().map(|tenant| tenant.shards.len());
    assert_eq!(Vec::from_iter(shard_counts), [4, 4, 1, 1, 1]);
}

#[test]
fn replaces_a_standby_only_once_its_node_is_lost() {
    let mut cluster = Cluster::new(&["a", "a", "b", "b"], &[(2000, 0)]);
    cluster.run_until_stable();
    cluster.check_placement();
    let standby = cluster.tenants[0].shards[0].standby.clone().unwrap();
    let index = cluster
        .topology
        .nodes
        .iter()
        .position(|node| node.record.node == standby)
        .unwrap();
    cluster.topology.nodes[index].is_answering = false;
    assert!(!cluster.run_round(0));
    cluster.topology.nodes[index].is_lost = true;
    cluster.run_until_stable();
    cluster.check_placement();
}

#[test]
fn adds_no_standby_while_a_displaced_owner_may_return() {
    let mut cluster = Cluster::new(&["a", "b", "c"], &[(2000, 0)]);
    let displaced = &mut cluster.topology.nodes[1];
    (displaced.is_answering, displaced.up_time) = (false, std::time::Duration::ZERO);
    cluster.tenants[0].shards[0].displaced_owner = Some(displaced.record.node.clone());
    assert!(!cluster.run_round(0));
    cluster.topology.nodes[1].is_lost = true;
    assert!(cluster.run_round(0));
}

#[test]
fn drops_standbys_before_an_owner_loses_its_coverage() {
    let mut cluster = Cluster::new(&["a", "b"], &[(4000, 0), (4000, 0)]);
    cluster.run_until_stable();
    cluster.check_placement();
    cluster
        .tenants
        .iter_mut()
        .for_each(|tenant| tenant.byte_count = 7000);
    cluster.run_until_stable();
    let [first, second] = [0, 1].map(|index| &cluster.tenants[index].shards[..]);
    assert!(
        first
            .iter()
            .chain(second)
            .all(|shard| shard.standby.is_none())
    );
    for node in &cluster.topology.nodes {
        let shards = cluster.build_report(node, 0).shards;
        assert!(shards.iter().map(|usage| usage.current_bytes).sum::<u64>() <= CAPACITY);
    }
}

/// Returns a tenant whose 64 shards each fill most of a node, with owners on the first 64 of 129 nodes.
fn create_large_cluster() -> Cluster {
    let mut cluster = Cluster::new(&["a", "b", "c"].repeat(43), &[(64 * 8000, 0)]);
    let first = cluster.tenants[0].shards[0].clone();
    let owners = cluster.topology.nodes[..64].iter();
    cluster.tenants[0].shards = owners
        .map(|node| first.assign_nodes(&node.record.node, None))
        .collect();
    cluster
}

#[test]
fn places_no_standby_beside_an_owner_that_has_not_reported_yet() {
    let cluster = create_large_cluster();
    let mut reports = Reports::new();
    for (index, node) in cluster.topology.nodes.iter().enumerate() {
        let mut report = cluster.build_report(node, 0);
        report.shards.retain(|_| index < 10);
        reports.insert(node.record.node.clone(), report);
    }
    let assignments = BTreeMap::from([(
        TenantId(0),
        LargeTenant {
            assignments: &cluster.tenants[0].shards,
            compute_zone: None,
        },
    )]);
    let changes = Planner::new(
        &cluster.topology,
        &reports,
        &assignments,
        CAPACITY,
        CAPACITY,
    )
    .add_standbys();
    let nodes = changes[&TenantId(0)]
        .iter()
        .flat_map(|change| change.next.iter_nodes());
    assert_eq!(BTreeSet::from_iter(nodes).len(), 128);
}

#[test]
fn relieves_many_full_nodes_in_one_round() {
    let mut cluster = create_large_cluster();
    for (index, shard) in cluster.tenants[0].shards.iter_mut().enumerate() {
        shard.standby = Some(cluster.topology.nodes[index ^ 1].record.node.clone());
    }
    cluster.run_round(0);
    cluster.check_placement();
}

#[test]
fn spreads_the_shards_of_one_node_in_a_few_rounds() {
    let mut cluster = create_large_cluster();
    let first = cluster.tenants[0].shards[0].clone();
    cluster.tenants[0].shards.fill(first);
    (0..3).for_each(|seed| _ = cluster.run_round(seed));
    cluster.check_placement();
}

#[test]
fn one_replica_follows_the_compute_to_each_zone_with_at_most_one_move() {
    let mut cluster = Cluster::new(&["a", "b", "c"].repeat(2), &[(1000, 1000)]);
    assert!(cluster.run_round(0));
    for zone in ["b", "c", "a", "c", "b"] {
        cluster.tenants[0].compute_zone = Some(zone);
        cluster.run_round(1);
        assert!(!cluster.run_round(2));
        let nodes = cluster.tenants[0].shards[0].iter_nodes();
        let views = nodes.filter_map(|node| cluster.topology.find_node(&node.name));
        assert_eq!(views.filter(|view| view.record.zone == zone).count(), 1);
    }
}

#[test]
fn separates_busy_writers_but_keeps_their_standbys() {
    for (zone_size, expected_node_count) in [(3, 8), (1, 3)] {
        let mut cluster = Cluster::new(&["a", "b", "c"].repeat(zone_size), &[(100, 0); 4]);
        for tenant in &mut cluster.tenants {
            tenant.log_bytes_per_second = 3 * CAPACITY;
        }
        cluster.run_until_stable();
        cluster.check_placement();
        let shards = cluster.tenants.iter().flat_map(|tenant| &tenant.shards);
        let nodes: BTreeSet<_> = shards.flat_map(PageShard::iter_nodes).collect();
        assert_eq!(nodes.len(), expected_node_count);
    }
}
