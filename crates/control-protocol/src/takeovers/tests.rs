use super::*;
use crate::placement::tests::create_topology;
use std::collections::BTreeMap;
use types::{
    TenantId, Timestamp,
    coverage::{CacheSummary, TenantUsage},
};

const TENANT: TenantId = TenantId(1);
const DISK_BYTES: u64 = 100;

struct Cluster {
    topology: Topology,
    tenant: TenantRecord,
}

impl Cluster {
    /// The shards are on the nodes in turn, and each node reports one of them.
    fn new(node_count: usize, shard_count: usize, shard_bytes: u64) -> Self {
        let mut topology = create_topology(&["a"].repeat(node_count));
        for (index, node) in topology.nodes.iter_mut().enumerate() {
            node.record.role = Role::PageNode;
            let current_bytes = if index < shard_count { shard_bytes } else { 0 };
            node.cache_summary = Some(CacheSummary {
                coverable_bytes: DISK_BYTES,
                current_bytes,
                largest_tenants: vec![TenantUsage {
                    tenant: TENANT,
                    current_bytes,
                    largest_shard_bytes: current_bytes,
                }],
            });
        }
        let owners = topology.nodes.iter().cycle().take(shard_count);
        let tenant = TenantRecord {
            id: TENANT,
            name: "shop".to_owned(),
            version: 0,
            created_at: Timestamp::ZERO,
            is_deleted: false,
            recoverable_since: None,
            template: types::TemplateId(1),
            postgres_major_version: types::MajorVersion::V15,
            password_key: types::Password(String::new()),
            tokens: BTreeMap::new(),
            token_generation: 0,
            settings: Default::default(),
            page_shards: Vec::from_iter(owners.map(|node| PageShard {
                node: node.record.node.clone(),
                assignment_generation: 1,
                standby: None,
                displaced_owner: None,
            })),
            horizon_time: Timestamp::ZERO,
            branches: BTreeMap::new(),
            recent_operations: Vec::new(),
            cleanup_hold: None,
            reingest_count: 0,
            rewound_assignment: None,
        };
        Self { topology, tenant }
    }

    fn mark_down(&mut self, indexes: impl IntoIterator<Item = usize>, seconds: u64) {
        for index in indexes {
            let node = &mut self.topology.nodes[index];
            (node.is_down, node.is_answering, node.has_missed_ping) = (true, false, true);
            (node.down_time, node.up_time) = (Duration::from_secs(seconds), Duration::ZERO);
        }
    }

    fn mark_up(&mut self, index: usize, seconds: u64) {
        let node = &mut self.topology.nodes[index];
        (node.is_down, node.is_answering, node.has_missed_ping) = (false, true, false);
        (node.down_time, node.up_time) = (Duration::ZERO, Duration::from_secs(seconds));
    }

    fn get_address(&self, index: usize) -> NodeAddress {
        self.topology.nodes[index].record.node.clone()
    }

    /// Returns the number of moves, and whether others are deferred.
    fn apply_takeovers(&mut self) -> (usize, bool) {
        let plan = plan_takeovers(&self.topology, &self.tenant, FormatVersion::V4);
        for change in &plan.changes {
            change.apply_to(&mut self.tenant);
        }
        (plan.changes.len(), plan.is_deferred)
    }
}

#[test]
fn single_failure_is_never_deferred() {
    for (node_count, shard_count) in [(2, 1), (2, 64), (3, 4), (4, 64), (68, 64), (64, 64)] {
        for shard_bytes in [0, 90, 900] {
            let mut cluster = Cluster::new(node_count, shard_count, shard_bytes);
            cluster.mark_down([0], 1);
            let expected = (shard_count.div_ceil(node_count), false);
            assert_eq!(cluster.apply_takeovers(), expected, "{node_count} nodes");
        }
    }
}

#[test]
fn node_that_has_missed_a_ping_takes_no_shard() {
    let mut cluster = Cluster::new(8, 8, 1);
    cluster.mark_down(0..6, 1);
    cluster.tenant.page_shards[0].standby = Some(cluster.get_address(7));
    for node in &mut cluster.topology.nodes[6..] {
        node.has_missed_ping = true;
    }
    assert_eq!(cluster.apply_takeovers(), (0, true));
}

#[test]
fn first_node_to_return_takes_shards_only_as_time_passes() {
    let mut cluster = Cluster::new(64, 64, 90);
    cluster.mark_down(0..64, 100);
    assert_eq!(cluster.apply_takeovers(), (0, false));
    for (up_seconds, expected) in [(1, (0, true)), (3, (1, true)), (20, (62, false))] {
        cluster.mark_up(5, up_seconds);
        assert_eq!(cluster.apply_takeovers(), expected, "{up_seconds} s");
    }
}

#[test]
fn node_with_room_is_preferred() {
    for free_index in 1..6 {
        let mut cluster = Cluster::new(6, 1, 60);
        for (index, node) in cluster.topology.nodes.iter_mut().enumerate().skip(1) {
            let summary = node.cache_summary.as_mut().unwrap();
            summary.current_bytes = if index == free_index { 40 } else { 41 };
        }
        cluster.mark_down([0], 1);
        cluster.apply_takeovers();
        let expected = cluster.get_address(free_index);
        assert_eq!(cluster.tenant.page_shards[0].node, expected);
    }
}

#[test]
fn first_displaced_owner_is_kept_and_preferred() {
    let mut cluster = Cluster::new(8, 1, 1);
    let first = cluster.get_address(0);
    for _ in 0..2 {
        let owner = &cluster.tenant.page_shards[0].node;
        let index = (0..8).find(|index| cluster.get_address(*index) == *owner);
        cluster.mark_down(index, 1);
        assert_eq!(cluster.apply_takeovers(), (1, false));
        let shard = &cluster.tenant.page_shards[0];
        assert_eq!(shard.displaced_owner.as_ref(), Some(&first));
    }
    let owner = &cluster.tenant.page_shards[0].node;
    let index = (0..8).find(|index| cluster.get_address(*index) == *owner);
    cluster.mark_down(index, 1);
    cluster.mark_up(0, 0);
    cluster.apply_takeovers();
    let shard = &cluster.tenant.page_shards[0];
    assert_eq!((&shard.node, &shard.displaced_owner), (&first, &None));
}

#[test]
fn standby_and_earlier_format_version_record_no_displaced_owner() {
    let mut cluster = Cluster::new(3, 2, 1);
    cluster.tenant.page_shards[0].standby = Some(cluster.get_address(2));
    cluster.mark_down(0..2, 1);
    for (version, expected) in [(FormatVersion::V3, false), (FormatVersion::V4, true)] {
        let changes = plan_takeovers(&cluster.topology, &cluster.tenant, version).changes;
        let actual = changes.iter().map(|it| it.next.displaced_owner.is_some());
        assert_eq!(Vec::from_iter(actual), [false, expected]);
    }
}

#[test]
fn flapping_nodes_take_shards_from_each_other_only_after_a_backoff() {
    for (flap_count, backoff_seconds) in [(2, 4), (3, 8), (4, 16), (1000, 16)] {
        for has_standby in [false, true] {
            let mut cluster = Cluster::new(3, 1, 1);
            cluster.tenant.page_shards[0].standby = has_standby.then(|| cluster.get_address(1));
            for node in &mut cluster.topology.nodes {
                node.flap_count = flap_count;
            }
            cluster.mark_down([0], backoff_seconds - 1);
            assert_eq!(cluster.apply_takeovers(), (0, true), "{flap_count} flaps");
            cluster.mark_down([0], backoff_seconds);
            assert_eq!(cluster.apply_takeovers(), (1, false), "{flap_count} flaps");
        }
    }
}

#[test]
fn backoff_applies_only_if_both_the_owner_and_the_target_flap() {
    // The counts of the owner and two other nodes, whether the second is a standby, and the expected target.
    for (flap_counts, has_standby, expected_index) in [
        ([1, 9, 9], true, 1),
        ([9, 1, 0], true, 1),
        ([9, 9, 1], false, 2),
    ] {
        let mut cluster = Cluster::new(3, 1, 1);
        cluster.tenant.page_shards[0].standby = has_standby.then(|| cluster.get_address(1));
        for (node, flap_count) in cluster.topology.nodes.iter_mut().zip(flap_counts) {
            node.flap_count = flap_count;
        }
        cluster.mark_down([0], 0);
        assert_eq!(cluster.apply_takeovers(), (1, false), "{flap_counts:?}");
        let expected = cluster.get_address(expected_index);
        assert_eq!(cluster.tenant.page_shards[0].node, expected);
    }
}

#[test]
fn flapping_standby_is_not_passed_over_for_a_node_without_the_pages() {
    let mut cluster = Cluster::new(3, 1, 1);
    cluster.tenant.page_shards[0].standby = Some(cluster.get_address(1));
    for node in &mut cluster.topology.nodes[..2] {
        node.flap_count = 2;
    }
    cluster.mark_down([0], 3);
    assert_eq!(cluster.apply_takeovers(), (0, true));
    cluster.mark_down([0], 4);
    assert_eq!(cluster.apply_takeovers(), (1, false));
    assert_eq!(cluster.tenant.page_shards[0].node, cluster.get_address(1));
}

#[test]
#[should_panic(expected = "known issue: a node that has flapped once takes a shard")]
fn first_takeover_between_slow_nodes_is_deferred() {
    let mut cluster = Cluster::new(2, 1, 1);
    for node in &mut cluster.topology.nodes {
        node.flap_count = 1;
    }
    cluster.mark_down([0], 1);
    assert_eq!(
        cluster.apply_takeovers(),
        (0, true),
        "known issue: a node that has flapped once takes a shard"
    );
}
