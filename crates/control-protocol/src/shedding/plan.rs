//! Chooses the computes that leave overloaded hosts, and their targets. No I/O.
//!
//! A host's *cost* is the square of its utilization above `SPARE_UTILIZATION_MAX`, summed over CPU
//! and memory.
//!
//! Invariant: each move lowers the sum of the costs, and goes to a host without a cost. So a steady
//! load leads to a final assignment, and nothing moves while every host is full.

use crate::placement::Topology;
use std::collections::{BTreeMap, BTreeSet};
use types::{
    NodeAddress,
    host_load::{ComputeLoad, HostLoad, Resources},
};

/// Of CPU and of memory. An overloaded host sheds down to this, and only a host below it takes a
/// compute. The rest is for the kernel, its page cache, and bursts.
const SPARE_UTILIZATION_MAX: [f64; 2] = [0.6, 0.75];
/// A host is overloaded this far above `SPARE_UTILIZATION_MAX`, so smaller variations move nothing.
const HYSTERESIS: f64 = 0.1;
/// The target's added cost, as a share of what the source saves. A saturated host understates what
/// its computes would use elsewhere.
const COST_RATIO_MAX: f64 = 0.5;

pub type Reports = BTreeMap<NodeAddress, HostLoad>;

#[derive(Clone, Debug)]
pub struct Move {
    pub compute: ComputeLoad,
    pub source: NodeAddress,
    pub target: NodeAddress,
}

/// The used shares of one host's CPU and memory.
#[derive(Clone, Copy)]
pub struct Utilization {
    shares: [f64; 2],
    capacity: Resources,
}

impl Utilization {
    fn new(usage: Resources, capacity: Resources) -> Self {
        Self {
            shares: [0.0; 2],
            capacity,
        }
        .add_usage(usage, 1.0)
    }

    pub fn from_report(report: &HostLoad) -> Self {
        Self::new(report.usage, report.capacity)
    }

    fn add_usage(mut self, usage: Resources, factor: f64) -> Self {
        self.shares[0] +=
            factor * f64::from(usage.millicores) / f64::from(self.capacity.millicores);
        self.shares[1] +=
            factor * usage.memory_bytes as f64 / self.capacity.memory_bytes.max(1) as f64;
        self
    }

    fn get_excesses(self) -> [f64; 2] {
        [0, 1].map(|index| (self.shares[index] - SPARE_UTILIZATION_MAX[index]).max(0.0))
    }

    fn compute_cost(self) -> f64 {
        self.get_excesses()
            .iter()
            .map(|excess| excess * excess)
            .sum()
    }

    pub fn has_spare_capacity(self) -> bool {
        self.compute_cost() == 0.0
    }

    pub fn is_overloaded(self) -> bool {
        self.get_excesses()
            .iter()
            .any(|excess| *excess >= HYSTERESIS)
    }
}

/// Returns the computes that may leave, in an order that needs few moves: from the smallest that
/// alone would end the overload upward, and then the others from the largest downward.
fn rank_candidates(report: &HostLoad) -> Vec<&ComputeLoad> {
    let get_own_cost =
        |compute: &ComputeLoad| Utilization::new(compute.usage, report.capacity).compute_cost();
    // It would fill its next host too, so its neighbours leave instead.
    let dominant = report
        .computes
        .iter()
        .filter(|compute| get_own_cost(compute) > 0.0)
        .max_by(|left, right| get_own_cost(left).total_cmp(&get_own_cost(right)));
    let may_leave = |compute: &&ComputeLoad| {
        !compute.is_pinned && dominant.is_none_or(|dominant| dominant.key != compute.key)
    };
    let mut candidates = Vec::from_iter(report.computes.iter().filter(may_leave));
    candidates.sort_by_cached_key(|compute| {
        let remainder = Utilization::from_report(report).add_usage(compute.usage, -1.0);
        // The bits of floats that are not negative have the order of their values.
        (
            remainder.compute_cost().to_bits(),
            compute.has_clients,
            compute.usage.millicores,
        )
    });
    candidates
}

/// Prefers a host that keeps spare capacity, then the tenant's home zone, then the emptiest host.
fn choose_target<'a>(
    topology: &Topology,
    targets: &BTreeMap<&'a NodeAddress, Utilization>,
    compute: &ComputeLoad,
    cost_max: f64,
) -> Option<(&'a NodeAddress, Utilization)> {
    let mut candidates = targets
        .iter()
        .filter(|(_, utilization)| utilization.has_spare_capacity())
        .map(|(host, utilization)| (*host, utilization.add_usage(compute.usage, 1.0)))
        .filter(|(_, utilization)| utilization.compute_cost() <= cost_max)
        // A lack of CPU time slows a host, but a lack of memory kills its processes.
        .filter(|(_, utilization)| utilization.get_excesses()[1] < HYSTERESIS)
        .peekable();
    candidates.peek()?;
    let eligible = topology
        .clone()
        .restrict_to_version(compute.postgres_version);
    let home_zone = eligible.restrict_to_home_zone(compute.key.tenant);
    candidates
        .filter(|(host, _)| {
            eligible
                .find_node(&host.name)
                .is_some_and(|view| view.accepts_work())
        })
        .min_by_key(|(host, utilization)| {
            let share_sum: f64 = utilization.shares.iter().sum();
            (
                !utilization.has_spare_capacity(),
                home_zone.is_down(host),
                share_sum.to_bits(),
            )
        })
}

/// The moves of one source are adjacent in the result, and the most overloaded source chooses first.
pub fn plan_moves(
    topology: &Topology,
    reports: &Reports,
    sources: BTreeSet<&NodeAddress>,
    targets: BTreeSet<&NodeAddress>,
) -> Vec<Move> {
    let measure_host = |host| (host, Utilization::from_report(&reports[host]));
    let mut sources = Vec::from_iter(sources.into_iter().map(measure_host));
    sources.sort_by(|left, right| right.1.compute_cost().total_cmp(&left.1.compute_cost()));
    let mut targets = BTreeMap::from_iter(targets.into_iter().map(measure_host));
    let mut moves = Vec::new();
    for (source, mut utilization) in sources {
        for compute in rank_candidates(&reports[source]) {
            let remainder = utilization.add_usage(compute.usage, -1.0);
            let saving = utilization.compute_cost() - remainder.compute_cost();
            // The CPU time of a compute without clients, such as that of a vacuum, ends by itself.
            let is_lasting = compute.has_clients || utilization.get_excesses()[1] > 0.0;
            if is_lasting
                && saving > 0.0
                && let Some((target, next)) =
                    choose_target(topology, &targets, compute, saving * COST_RATIO_MAX)
            {
                utilization = remainder;
                targets.insert(target, next);
                moves.push(Move {
                    compute: compute.clone(),
                    source: source.clone(),
                    target: target.clone(),
                });
            }
        }
    }
    moves
}
