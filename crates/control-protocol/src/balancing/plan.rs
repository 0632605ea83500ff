//! Places the shards of large tenants by a cost of the whole assignment. No I/O.
//!
//! Invariant: each move lowers the cost by at least `GAIN_MIN`, and shard counts only grow, so a
//! steady load leads to a final assignment. Nodes are charged by the catalog's assignments, not by
//! what they have downloaded, so a move in progress does not cause another.

use crate::{
    placement::Topology,
    shard_returns::RETURN_PERIOD,
    shards::{SHARD_COUNT_MAX, ShardChange},
};
use std::collections::{BTreeMap, BTreeSet};
use types::{
    NodeAddress, PageShard, ShardId, TenantId,
    coverage::{CacheUsage, ShardUsage},
};

/// A node has no cost below this use of its disk and its read rate, which leaves room for takeovers.
const FREE_UTILIZATION: f64 = 0.5;
/// No standby is added beyond this use of a disk, and none is dropped below a full one.
const TARGET_UTILIZATION_MAX: f64 = 0.9;
const OVERFLOW_COST_FACTOR: f64 = 100.0;
const MISSING_STANDBY_COST: f64 = 1.0;
const SAME_ZONE_COST: f64 = 0.5;
/// Equals the cost of a node at 82% of its disk or its read rate.
const REMOTE_READ_COST: f64 = 0.1;
/// The cost of ingest is linear and a shard's share is bounded, so that it never outweighs a standby
/// or `REMOTE_READ_COST`.
const INGEST_COST_FACTOR: f64 = 0.2;
const SHARD_INGEST_UTILIZATION_MAX: f64 = 0.9;
/// A standby neither compacts nor uploads.
const STANDBY_INGEST_SHARE: f64 = 0.5;
const GAIN_MIN: f64 = 0.03;

pub type Reports = BTreeMap<NodeAddress, CacheUsage>;
pub type Changes = BTreeMap<TenantId, Vec<ShardChange>>;

pub struct LargeTenant<'a> {
    pub assignments: &'a [PageShard],
    /// The zone of the main branch's compute host.
    pub compute_zone: Option<&'a str>,
}

#[derive(Debug, PartialEq)]
pub enum Adjustment {
    Split(TenantId),
    Moves(Changes),
}

#[derive(Clone, Copy)]
struct Node<'a> {
    address: &'a NodeAddress,
    zone: &'a str,
    accepts_work: bool,
    capacity_bytes: f64,
    byte_count: f64,
    read_utilization: f64,
    ingest_utilization: f64,
}

/// Indexes of nodes.
#[derive(Clone, Copy)]
struct Placement {
    owner: usize,
    standby: Option<usize>,
}

#[derive(Clone, Copy)]
struct Shard<'a> {
    tenant: TenantId,
    id: ShardId,
    assignment: &'a PageShard,
    compute_zone: Option<&'a str>,
    placement: Placement,
    byte_count: f64,
    read_utilization: f64,
    ingest_utilization: f64,
    is_standby_warm: bool,
}

pub struct Planner<'a> {
    /// The nodes that have reported.
    nodes: Vec<Node<'a>>,
    /// The shards that may change. One with a node that is briefly down, or that is about to return
    /// to its displaced owner, stays as it is.
    shards: Vec<Shard<'a>>,
}

impl Node<'_> {
    fn get_disk_utilization(&self) -> f64 {
        self.byte_count / self.capacity_bytes
    }

    fn compute_cost(&self) -> f64 {
        let square_excess = |utilization: f64| (utilization - FREE_UTILIZATION).max(0.0).powi(2);
        let disk_utilization = self.get_disk_utilization();
        square_excess(disk_utilization)
            + square_excess(self.read_utilization)
            + INGEST_COST_FACTOR * (self.ingest_utilization - FREE_UTILIZATION).max(0.0)
            + OVERFLOW_COST_FACTOR * (disk_utilization - 1.0).max(0.0)
    }
}

impl Placement {
    fn iter_nodes(self) -> impl Iterator<Item = usize> {
        std::iter::once(self.owner).chain(self.standby)
    }

    fn get_ingest_share(self, index: usize) -> f64 {
        f64::from(self.owner == index)
            + STANDBY_INGEST_SHARE * f64::from(self.standby == Some(index))
    }

    fn contains_node(self, index: usize) -> bool {
        self.iter_nodes().any(|node| node == index)
    }
}

impl Shard<'_> {
    fn find_local_node(&self, nodes: &[Node], placement: Placement) -> Option<usize> {
        placement
            .iter_nodes()
            .find(|index| Some(nodes[*index].zone) == self.compute_zone)
    }

    /// Returns the index of the node that the compute reads from.
    fn find_serving_node(&self, nodes: &[Node], placement: Placement) -> usize {
        self.find_local_node(nodes, placement)
            .unwrap_or(placement.owner)
    }
}

impl<'a> Planner<'a> {
    /// `tenants` are the large ones. The others count as a fixed load of their nodes.
    pub fn new(
        topology: &'a Topology,
        reports: &'a Reports,
        tenants: &BTreeMap<TenantId, LargeTenant<'a>>,
        node_read_rate: u64,
        node_ingest_rate: u64,
    ) -> Self {
        let get_ingest_utilization = |usage: &ShardUsage| {
            let rate = usage.log_bytes_per_second / u64::from(usage.shard.count);
            (rate as f64 / node_ingest_rate.max(1) as f64).min(SHARD_INGEST_UTILIZATION_MAX)
        };
        let to_utilization = |rate: u64| rate as f64 / node_read_rate as f64;
        let mut nodes = Vec::new();
        for view in &topology.nodes {
            if let Some(report) = reports.get(&view.record.node) {
                let small = report
                    .shards
                    .iter()
                    .filter(|usage| !tenants.contains_key(&usage.tenant));
                nodes.push(Node {
                    address: &view.record.node,
                    zone: &view.record.zone,
                    accepts_work: view.accepts_work(),
                    capacity_bytes: report.coverable_bytes.max(1) as f64,
                    byte_count: small.clone().map(|usage| usage.current_bytes as f64).sum(),
                    ingest_utilization: small.clone().map(get_ingest_utilization).sum(),
                    read_utilization: to_utilization(
                        small.map(|usage| usage.pages_per_second).sum(),
                    ),
                });
            }
        }
        let may_return = |node: &NodeAddress| {
            topology
                .find_node(&node.name)
                .is_some_and(|view| !view.is_lost && view.record.node == *node)
        };
        let mut shards = Vec::new();
        let mut largest_shards = BTreeMap::<(TenantId, u8), u64>::new();
        for usage in reports.values().flat_map(|report| &report.shards) {
            let byte_count = largest_shards
                .entry((usage.tenant, usage.shard.count))
                .or_default();
            *byte_count = usage.current_bytes.max(*byte_count);
        }
        for (
            &tenant,
            LargeTenant {
                assignments,
                compute_zone,
            },
        ) in tenants
        {
            for (index, assignment) in (0..).zip(*assignments) {
                let id = ShardId {
                    index,
                    count: assignments.len() as u8,
                };
                let find_index =
                    |address: &NodeAddress| nodes.iter().position(|node| node.address == address);
                let find_usage =
                    |address: &NodeAddress| reports.get(address)?.find_shard(tenant, id);
                let usages: Vec<_> = assignment.iter_nodes().filter_map(find_usage).collect();
                let byte_count = usages.iter().map(|usage| usage.current_bytes).max();
                // Shards have similar sizes, and the node of one that is still opening is not empty.
                let byte_count = byte_count.or(largest_shards.get(&(tenant, id.count)).copied());
                let (Some(owner), Some(byte_count)) = (find_index(&assignment.node), byte_count)
                else {
                    continue;
                };
                let standby = assignment.standby.as_ref().filter(|node| may_return(node));
                let shard = Shard {
                    tenant,
                    id,
                    assignment,
                    compute_zone: *compute_zone,
                    placement: Placement {
                        owner,
                        standby: standby.and_then(find_index),
                    },
                    byte_count: byte_count as f64,
                    read_utilization: to_utilization(
                        usages.iter().map(|usage| usage.pages_per_second).sum(),
                    ),
                    ingest_utilization: usages
                        .iter()
                        .map(get_ingest_utilization)
                        .fold(0.0, f64::max),
                    is_standby_warm: standby
                        .filter(|node| {
                            reports
                                .get(node)
                                .is_some_and(|it| !it.has_backlog(tenant, id))
                        })
                        .and_then(find_usage)
                        .is_some_and(|usage| usage.is_covered && usage.is_warm()),
                };
                let awaited_owner = assignment.displaced_owner.as_ref().filter(|node| {
                    let view = topology.find_node(&node.name);
                    may_return(node) && view.is_some_and(|it| it.up_time < RETURN_PERIOD)
                });
                let awaited_index = awaited_owner.and_then(find_index);
                let serving_index = shard.find_serving_node(&nodes, shard.placement);
                nodes[serving_index].read_utilization += shard.read_utilization;
                for node in shard.placement.iter_nodes() {
                    nodes[node].byte_count += shard.byte_count;
                    nodes[node].ingest_utilization +=
                        shard.ingest_utilization * shard.placement.get_ingest_share(node);
                }
                if let Some(node) = awaited_index
                    && !shard.placement.contains_node(node)
                {
                    nodes[node].byte_count += shard.byte_count;
                }
                let may_change = awaited_owner.is_none()
                    && standby.is_some() == shard.placement.standby.is_some();
                shards.extend(may_change.then_some(shard));
            }
        }
        Self { nodes, shards }
    }

    /// Returns the node at `index` as it would be with `shard` at `next`.
    fn project_node(&self, index: usize, shard: &Shard, next: Placement) -> Node<'a> {
        let (mut node, previous) = (self.nodes[index], shard.placement);
        node.byte_count += shard.byte_count
            * (f64::from(next.contains_node(index)) - f64::from(previous.contains_node(index)));
        let get_share =
            |placement| f64::from(shard.find_serving_node(&self.nodes, placement) == index);
        node.read_utilization += shard.read_utilization * (get_share(next) - get_share(previous));
        node.ingest_utilization += shard.ingest_utilization
            * (next.get_ingest_share(index) - previous.get_ingest_share(index));
        node
    }

    fn compute_gain(&self, shard: &Shard, next: Placement) -> f64 {
        let get_risk_cost = |placement: Placement| match placement.standby {
            None => MISSING_STANDBY_COST,
            Some(standby) if self.nodes[standby].zone == self.nodes[placement.owner].zone => {
                SAME_ZONE_COST
            }
            Some(_) => 0.0,
        };
        let get_cost = |placement| {
            let is_remote = shard.find_local_node(&self.nodes, placement).is_none();
            get_risk_cost(placement) + REMOTE_READ_COST * f64::from(is_remote)
        };
        let added = next
            .iter_nodes()
            .filter(|index| !shard.placement.contains_node(*index));
        let node_gains = shard.placement.iter_nodes().chain(added).map(|index| {
            self.nodes[index].compute_cost() - self.project_node(index, shard, next).compute_cost()
        });
        node_gains.sum::<f64>() + get_cost(shard.placement) - get_cost(next)
    }

    /// Returns the best placement of `shard` with `owner`, and its gain. Emptier disks win ties.
    fn choose_placement(&self, shard: &Shard, owner: usize) -> (Placement, f64) {
        let mut best = Placement {
            owner,
            standby: None,
        };
        let mut best_rank = (self.compute_gain(shard, best), 0.0);
        for index in (0..self.nodes.len()).filter(|index| *index != owner) {
            let next = Placement {
                owner,
                standby: Some(index),
            };
            let utilization = self.project_node(index, shard, next).get_disk_utilization();
            let rank = (self.compute_gain(shard, next), -utilization);
            if self.nodes[index].accepts_work
                && (utilization <= TARGET_UTILIZATION_MAX || shard.placement.contains_node(index))
                && rank > best_rank
            {
                (best, best_rank) = (next, rank);
            }
        }
        (best, best_rank.0)
    }

    /// Charges the nodes for the shard at `index` as of `next`, and adds that to `changes`.
    fn place_shard(&mut self, index: usize, next: Placement, changes: &mut Changes) {
        let shard = self.shards[index];
        for node in BTreeSet::from_iter(shard.placement.iter_nodes().chain(next.iter_nodes())) {
            self.nodes[node] = self.project_node(node, &shard, next);
        }
        self.shards[index].placement = next;
        let get_address = |index: usize| self.nodes[index].address;
        changes.entry(shard.tenant).or_default().push(ShardChange {
            index: shard.id.index.into(),
            previous: shard.assignment.clone(),
            next: shard
                .assignment
                .assign_nodes(get_address(next.owner), next.standby.map(get_address)),
        });
    }

    /// Gives a standby to each shard that has none, or has lost its own, if a node has the space.
    pub fn add_standbys(&mut self) -> Changes {
        let mut changes = Changes::new();
        for index in 0..self.shards.len() {
            let shard = self.shards[index];
            if shard.placement.standby.is_none()
                && let (next, _) = self.choose_placement(&shard, shard.placement.owner)
                && next.standby.is_some()
            {
                self.place_shard(index, next, &mut changes);
            }
        }
        changes
    }

    pub fn count_missing_standbys(&self) -> usize {
        self.shards
            .iter()
            .filter(|shard| shard.placement.standby.is_none())
            .count()
    }

    /// A split helps only while some node would otherwise hold no part of the tenant.
    fn needs_split(&self, shard: &Shard) -> bool {
        let node_count = self.nodes.iter().filter(|node| node.accepts_work).count();
        let shard_count = usize::from(shard.id.count);
        let replica_count = shard_count * shard.placement.iter_nodes().count();
        let disk_utilization = shard.byte_count / self.nodes[shard.placement.owner].capacity_bytes;
        shard.id.count < SHARD_COUNT_MAX
            && (disk_utilization > FREE_UTILIZATION && replica_count < node_count
                || shard.read_utilization > FREE_UTILIZATION && shard_count < node_count)
    }

    /// Only a warm standby becomes an owner, so no move makes a read wait for the object store.
    fn choose_move(&self, shard: &Shard) -> Option<(Placement, f64)> {
        let standby = shard
            .placement
            .standby
            .filter(|index| shard.is_standby_warm && self.nodes[*index].accepts_work);
        let owners = standby.into_iter().chain([shard.placement.owner]);
        owners
            .map(|owner| self.choose_placement(shard, owner))
            .filter(|(_, gain)| *gain > GAIN_MIN)
            .max_by(|left, right| left.1.total_cmp(&right.1))
    }

    /// Returns one split, or the best moves, of which at most one makes each node download a shard.
    pub fn choose_adjustment(mut self) -> Option<Adjustment> {
        if let Some(shard) = self.shards.iter().find(|shard| self.needs_split(shard)) {
            return Some(Adjustment::Split(shard.tenant));
        }
        let find_gain = |index: usize| Some((index, self.choose_move(&self.shards[index])?.1));
        let mut gains = Vec::from_iter((0..self.shards.len()).filter_map(find_gain));
        gains.sort_by(|left, right| right.1.total_cmp(&left.1));
        let (mut changes, mut downloading_nodes) = (Changes::new(), BTreeSet::new());
        for (index, _) in gains {
            let shard = self.shards[index];
            if let Some((next, _)) = self.choose_move(&shard) {
                let target = next
                    .standby
                    .filter(|node| !shard.placement.contains_node(*node));
                if target.is_none_or(|node| downloading_nodes.insert(node)) {
                    self.place_shard(index, next, &mut changes);
                }
            }
        }
        (!changes.is_empty()).then_some(Adjustment::Moves(changes))
    }
}
