use super::{
    PIN_DELAY_COUNT, Plan, Shedder,
    plan::{Reports, Utilization},
};
use crate::placement::{Topology, compute_hash, tests::create_topology};
use std::time::Duration;
use types::{
    BranchId, BranchKey, MajorVersion, NodeAddress, TenantId,
    host_load::{ComputeLoad, HostLoad, ReservationState, Resources},
};

/// In seconds, each of which is one step of the simulation.
const DELAY: u64 = 4;
const PIN_SECONDS: u64 = DELAY * PIN_DELAY_COUNT as u64;
/// Demands are in thousandths of a host.
const CAPACITY: Resources = Resources {
    millicores: 100_000,
    memory_bytes: 1000,
};

#[derive(Clone)]
struct Compute {
    host_index: usize,
    cpu_demand: u32,
    memory_bytes: u64,
    version: MajorVersion,
    move_count: u32,
}

fn build_compute(host_index: usize, cpu_demand: u32, memory_bytes: u64) -> Compute {
    Compute {
        host_index,
        cpu_demand,
        memory_bytes,
        version: MajorVersion::V15,
        move_count: 0,
    }
}

/// The next step of one controller's round.
enum Step {
    Plan,
    Reserve(Plan),
    Move(Plan),
}

struct Cluster {
    topology: Topology,
    states: Vec<ReservationState>,
    computes: Vec<Compute>,
    now: Duration,
    random_state: u64,
}

impl Cluster {
    fn new(zones: &[&str], computes: Vec<Compute>, seed: u64) -> Self {
        let mut topology = create_topology(zones);
        for node in &mut topology.nodes {
            node.record.role = types::Role::ComputeHost;
        }
        Self {
            topology,
            states: zones.iter().map(|_| ReservationState::default()).collect(),
            computes,
            now: Duration::ZERO,
            random_state: seed,
        }
    }

    fn draw_number(&mut self, limit: u64) -> u64 {
        self.random_state = compute_hash(self.random_state, "");
        self.random_state % limit
    }

    fn find_index(&self, host: &NodeAddress) -> usize {
        self.topology
            .nodes
            .iter()
            .position(|node| node.record.node == *host)
            .unwrap()
    }

    /// A saturated host divides its CPU time in proportion to the demands, which it thus understates.
    fn build_report(&self, host_index: usize, noise_percent: u32) -> HostLoad {
        let computes = (0..)
            .zip(&self.computes)
            .filter(|(_, compute)| compute.host_index == host_index);
        let total_demand: u32 = computes
            .clone()
            .map(|(_, compute)| compute.cpu_demand)
            .sum();
        let loads = computes.map(|(id, compute)| ComputeLoad {
            key: BranchKey {
                tenant: TenantId(id),
                branch: BranchId(id),
            },
            tenant_name: String::new(),
            postgres_version: compute.version,
            writer_generation: compute.move_count,
            usage: Resources {
                millicores: compute.cpu_demand * noise_percent * 1000 / total_demand.max(1000),
                memory_bytes: compute.memory_bytes,
            },
            has_clients: true,
            is_pinned: false,
        });
        self.states[host_index].build_report(CAPACITY, loads.collect(), self.now)
    }

    fn reserve_hosts(&mut self, plan: &mut Plan) {
        for (host, reservation) in plan.reservations.clone() {
            let index = self.find_index(&host);
            if !self.states[index].apply_reservation(&reservation, self.now) {
                plan.remove_host(&host);
            }
        }
    }

    fn run_step(&mut self, shedder: &mut Shedder, step: Step) -> Step {
        match step {
            Step::Plan => {
                let mut reports = Reports::new();
                for index in 0..self.states.len() {
                    let noise_percent = 96 + self.draw_number(9) as u32;
                    let host = self.topology.nodes[index].record.node.clone();
                    reports.insert(host, self.build_report(index, noise_percent));
                }
                Step::Reserve(shedder.plan_round(&self.topology, reports, self.now))
            }
            Step::Reserve(mut plan) => {
                self.reserve_hosts(&mut plan);
                Step::Move(plan)
            }
            Step::Move(mut plan) => {
                for planned in &plan.moves {
                    let host_index = self.find_index(&planned.target);
                    let compute = &mut self.computes[planned.compute.key.tenant.0 as usize];
                    assert!(!self.topology.nodes[host_index].lacks_version(compute.version));
                    assert_eq!(compute.move_count, planned.compute.writer_generation);
                    compute.host_index = host_index;
                    compute.move_count += 1;
                }
                plan.shorten_reservations(shedder.get_settling_time());
                self.reserve_hosts(&mut plan);
                Step::Plan
            }
        }
    }

    /// Runs two controllers at once, whose steps interleave at random. Returns the number of moves.
    fn run_controllers(&mut self, seconds: u64) -> u32 {
        let count_moves =
            |cluster: &Self| cluster.computes.iter().map(|it| it.move_count).sum::<u32>();
        let initial_count = count_moves(self);
        let mut controllers =
            [(); 2].map(|()| (Shedder::new(Duration::from_secs(DELAY)), Step::Plan));
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let (shedder, step) = &mut controllers[self.draw_number(2) as usize];
            *step = self.run_step(shedder, std::mem::replace(step, Step::Plan));
        }
        count_moves(self) - initial_count
    }

    /// Returns the number of moves, and checks that none follows after every pin has expired.
    fn converge_assignment(&mut self) -> u32 {
        let seed = self.random_state;
        let move_count = self.run_controllers(4 * PIN_SECONDS);
        assert_eq!(
            self.run_controllers(2 * PIN_SECONDS),
            0,
            "random state {seed}"
        );
        move_count
    }

    fn get_utilization(&self, host_index: usize) -> Utilization {
        Utilization::from_report(&self.build_report(host_index, 100))
    }

    fn count_overloaded_hosts(&self) -> usize {
        (0..self.states.len())
            .filter(|index| self.get_utilization(*index).is_overloaded())
            .count()
    }
}

#[test]
fn makes_the_fewest_moves_that_end_an_overload() {
    let repeat = |count, host, cpu, memory| vec![build_compute(host, cpu, memory); count];
    for (description, groups, expected_moves, expected_overloads) in [
        ("below the limit", [repeat(13, 0, 50, 10), vec![]], 0..=0, 0),
        (
            "two busy computes",
            [repeat(2, 0, 400, 10), repeat(10, 0, 10, 10)],
            1..=1,
            0,
        ),
        (
            "many small computes",
            [repeat(18, 0, 50, 10), vec![]],
            6..=7,
            0,
        ),
        ("memory", [repeat(9, 0, 1, 100), vec![]], 2..=2, 0),
        (
            "no target has the memory",
            [repeat(2, 0, 400, 200), repeat(7, 1, 1, 100)],
            0..=0,
            1,
        ),
        (
            "all overloaded",
            [repeat(40, 0, 50, 10), repeat(15, 1, 50, 10)],
            0..=0,
            2,
        ),
    ] {
        for seed in 0..10 {
            let mut cluster = Cluster::new(&["a"; 2], groups.concat(), seed);
            let move_count = cluster.converge_assignment();
            assert!(
                expected_moves.contains(&move_count),
                "{description}: {move_count} moves"
            );
            assert_eq!(
                cluster.count_overloaded_hosts(),
                expected_overloads,
                "{description}"
            );
        }
    }
}

#[test]
fn the_neighbours_of_a_compute_that_fills_its_host_leave_for_their_home_zones() {
    let mut computes = vec![build_compute(0, 5, 5); 30];
    computes[0].cpu_demand = 1500;
    let mut cluster = Cluster::new(&["a", "a", "b", "c", "c"], computes, 0);
    cluster.topology.nodes[4].is_draining = true;
    assert_eq!(cluster.converge_assignment(), 29);
    assert_eq!(cluster.computes[0].host_index, 0);
    for (id, compute) in (0..).zip(&cluster.computes).skip(1) {
        let host = &cluster.topology.nodes[compute.host_index];
        let home_zone = cluster.topology.restrict_to_home_zone(TenantId(id));
        assert!(host.accepts_work() && !home_zone.is_down(&host.record.node));
    }
}

#[test]
fn bursts_shorter_than_the_delay_move_nothing() {
    let mut cluster = Cluster::new(&["a"; 2], vec![build_compute(0, 400, 10); 2], 0);
    let mut shedder = Shedder::new(Duration::from_secs(DELAY));
    for second in 0..100 {
        cluster.now = Duration::from_secs(second);
        cluster.computes[0].cpu_demand = if second % DELAY == 0 { 0 } else { 400 };
        let step = cluster.run_step(&mut shedder, Step::Plan);
        assert!(matches!(step, Step::Reserve(plan) if plan.moves.is_empty()));
    }
}

#[test]
fn a_moved_compute_stays_although_the_load_follows_it() {
    let computes = vec![build_compute(0, 100, 10), build_compute(0, 900, 10)];
    let mut cluster = Cluster::new(&["a"; 2], computes, 0);
    assert_eq!(cluster.run_controllers(PIN_SECONDS / 4), 1);
    cluster.computes[1].host_index = 1;
    assert_eq!(cluster.run_controllers(PIN_SECONDS / 2), 0);
    assert_eq!(cluster.run_controllers(PIN_SECONDS), 1);
}

#[test]
fn random_fleets_converge_with_few_moves() {
    let (mut initial_overload_count, mut final_overload_count) = (0, 0);
    for seed in 0..300 {
        let zones = ["a", "b", "c"].repeat(3);
        let mut cluster = Cluster::new(&zones[..2 + seed as usize % 7], Vec::new(), seed);
        let host_count = cluster.states.len() as u64;
        cluster.topology.nodes[1].postgres_versions = Some(vec![15]);
        for _ in 0..host_count * (4 + cluster.draw_number(20)) {
            let host_index = cluster
                .draw_number(host_count)
                .min(cluster.draw_number(host_count));
            let [cpu_demand, memory_bytes] = [1200, 200].map(|large_limit| {
                let limit = if cluster.draw_number(25) == 0 {
                    large_limit
                } else {
                    40
                };
                1 + cluster.draw_number(limit)
            });
            let mut compute = build_compute(host_index as usize, cpu_demand as u32, memory_bytes);
            if host_index != 1 && cluster.draw_number(3) == 0 {
                compute.version = MajorVersion::V18;
            }
            cluster.computes.push(compute);
        }
        let count_avoidable_overloads = |cluster: &Cluster| {
            let is_filled = |index| {
                cluster
                    .computes
                    .iter()
                    .any(|it| it.host_index == index && it.cpu_demand > 600)
            };
            let indexes = 0..cluster.states.len();
            let has_target = indexes.clone().any(|index| {
                index != 1
                    && Utilization::from_report(&cluster.build_report(index, 120))
                        .has_spare_capacity()
            });
            indexes
                .filter(|index| {
                    has_target
                        && !is_filled(*index)
                        && cluster.get_utilization(*index).is_overloaded()
                })
                .count()
        };
        initial_overload_count += count_avoidable_overloads(&cluster);
        cluster.converge_assignment();
        final_overload_count += count_avoidable_overloads(&cluster);
        let move_count_max = cluster.computes.iter().map(|it| it.move_count).max();
        assert!(move_count_max <= Some(3), "seed {seed}: {move_count_max:?}");
    }
    assert!(initial_overload_count > 100, "{initial_overload_count}");
    assert_eq!(final_overload_count, 0, "of {initial_overload_count}");
}
