//! What all simulated processes share: hosts, randomness, the object store and the oracles.

use super::{hosts::HostProcess, log_node::LogNode, scheduler::Scheduler, session::Session};
use crate::{Violation, oracle::LogOracle};
use futures::executor::LocalPool;
use log_protocol::{Designations, Now};
use object_store::memory::InMemory;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    rc::{Rc, Weak},
    sync::Arc,
    time::Duration,
};
use types::{BranchId, DiskId, LogConfiguration, LogPoint, LogSpec, Lsn, Timestamp};

/// Hosts `0..LOG_NODE_COUNT` are log nodes. The others run writers and controllers.
pub const LOG_NODE_COUNT: usize = 5;
pub const HOST_COUNT: usize = 8;
/// Faults are injected up to this time. Afterwards the system must recover.
pub const FAULT_PHASE_END: Duration = Duration::from_secs(8);
const PLACEMENT_FAULTS_SEED_MIN: u64 = 50_000;
const CLOSED_BRANCHES_SEED_MIN: u64 = 90_000;
const HOST_RETURNS_SEED_MIN: u64 = 100_000;
const REMOVALS_SEED_MIN: u64 = 110_000;
const REMOVALS_WITH_FAULTS_SEED_MIN: u64 = 115_000;
const HOST_PROCESSES_SEED_MIN: u64 = 120_000;
const PARKING_SEED_MIN: u64 = 130_000;
const PARKING_WITH_HOSTS_SEED_MIN: u64 = 135_000;
const BACKUP_SEED_MIN: u64 = 140_000;
const WALL_CLOCK_ORIGIN: Timestamp = Timestamp(1_800_000_000_000_000);

/// The mix of faults, which differs by seed so that no fault always hides another.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    pub fault_interval_milliseconds: u64,
    pub message_loss_rate: f64,
    /// Duplicates and reorders messages, which TCP does only across reconnections.
    pub reorder_rate: f64,
    pub store_error_rate: f64,
    pub writer_lifetime_milliseconds: u64,
    pub upload_interval_milliseconds: u64,
    pub object_wal_bytes: u64,
    pub retention_window: Duration,
    /// Either one log node's wall clock jumps, or those of the other hosts do.
    pub has_log_node_clock_jumps: bool,
    /// The log nodes are in three zones and are replaced while they are down, and a lost disk can return.
    pub has_placement_faults: bool,
    /// A promotion runs all the controller's steps. Otherwise it is one write and its fences.
    /// Tokens are revoked too.
    pub has_closed_branches: bool,
    /// A compute host can return during its failover, and a successor can crash before it is recorded.
    pub has_host_returns: bool,
    /// Two members of a log are removed and return.
    pub has_removals: bool,
    /// Off in some seeds with removals, because the other faults often stop an unfenced writer too.
    pub has_node_faults: bool,
    /// The hosts' production decisions start, stop and replace the computes.
    pub has_host_processes: bool,
    /// Logs are parked at random, also beside a running writer, and wake.
    pub has_parking: bool,
    /// A backup copies the archive and stalls, which delays parking and the removal of members.
    pub has_backup: bool,
}

pub struct Host {
    /// The rate of the monotonic clock, in thousandths.
    clock_rate: u32,
    clock_skew_microseconds: i64,
    pub clock_jump_microseconds: Cell<i64>,
    pub pause_end: Cell<Duration>,
    pub designations: RefCell<Designations>,
    pub process: RefCell<HostProcess>,
}

/// What the simulation knows about one branch's log.
pub struct BranchOracle {
    pub log: LogOracle,
    pub start: LogPoint,
    pub configuration: LogConfiguration,
    /// The object store has held every byte below this.
    pub archived_lsn: Lsn,
    /// The backup has every byte below this.
    pub backed_up_lsn: Lsn,
    /// Cleanup may have deleted the objects that end below this. It can exceed `archived_lsn`.
    pub expired_lsn: Lsn,
    /// The members of all configurations so far.
    pub member_disks: BTreeSet<DiskId>,
    /// The highest writer generation that the catalog has returned.
    pub published_generation: u32,
    /// The highest writer generation of a record from which a proxy can have a route.
    pub routed_generation: u32,
    /// The host of the writers of each generation.
    pub writer_hosts: BTreeMap<u32, usize>,
    /// The catalog version of the latest password rotation that has succeeded.
    pub credentials_version_min: u64,
    /// The catalog version of the password that a rotation has stored on each host.
    pub host_credentials_versions: [u64; HOST_COUNT],
    pub sessions: Vec<Weak<Session>>,
    /// For each past instant that a restore has requested, the LSN that its first request required.
    pub restore_lsns: BTreeMap<Timestamp, Lsn>,
}

pub struct World {
    pub scheduler: Scheduler,
    pub profile: Profile,
    pub hosts: Vec<Host>,
    pub log_nodes: Vec<RefCell<LogNode>>,
    /// The log node whose disk was last lost or rolled back.
    pub faulty_disk_host: Cell<Option<usize>>,
    /// The log nodes that are not registered.
    pub removed_hosts: RefCell<BTreeSet<usize>>,
    /// Set from the silence of the removed nodes until the controllers have seen their return.
    pub is_removal_in_progress: Cell<bool>,
    /// The entries of the cluster record.
    pub destroyed_disks: RefCell<BTreeSet<DiskId>>,
    /// Messages from the first host to the second are lost.
    pub partitions: RefCell<BTreeSet<(usize, usize)>>,
    pub object_store: Arc<InMemory>,
    pub outage_end: Cell<Duration>,
    pub oracles: RefCell<BTreeMap<BranchId, BranchOracle>>,
    pub violation: RefCell<Option<Violation>>,
    pub counters: RefCell<BTreeMap<&'static str, u64>>,
    digest: RefCell<DefaultHasher>,
    random: RefCell<SmallRng>,
    is_tracing: bool,
}

impl World {
    pub fn new(seed: u64, is_tracing: bool, pool: &LocalPool) -> Rc<Self> {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut draw_index = || random.random_range(0..3);
        let has_backup = seed >= BACKUP_SEED_MIN;
        let has_parking_faults =
            (PARKING_SEED_MIN..PARKING_WITH_HOSTS_SEED_MIN).contains(&seed) || has_backup;
        let profile = Profile {
            fault_interval_milliseconds: [150, 500, 1500][draw_index()],
            message_loss_rate: [0.0, 0.002, 0.02][draw_index()],
            reorder_rate: [0.0, 0.0, 0.05][draw_index()],
            store_error_rate: [0.0, 0.1, 0.4][draw_index()],
            writer_lifetime_milliseconds: [200, 1000, 4000][draw_index()],
            upload_interval_milliseconds: [300, 2000, 10_000][draw_index()],
            retention_window: Duration::from_millis([100, 500, 2000][draw_index()]),
            has_log_node_clock_jumps: draw_index() == 0,
            object_wal_bytes: [128, 512, 1 << 20][draw_index()],
            has_placement_faults: (PLACEMENT_FAULTS_SEED_MIN..REMOVALS_SEED_MIN).contains(&seed)
                || has_parking_faults,
            has_closed_branches: (CLOSED_BRANCHES_SEED_MIN..HOST_RETURNS_SEED_MIN).contains(&seed)
                || (has_parking_faults && seed.is_multiple_of(2)),
            has_host_returns: (HOST_RETURNS_SEED_MIN..HOST_PROCESSES_SEED_MIN).contains(&seed),
            has_removals: (REMOVALS_SEED_MIN..HOST_PROCESSES_SEED_MIN).contains(&seed),
            has_node_faults: !(REMOVALS_SEED_MIN..REMOVALS_WITH_FAULTS_SEED_MIN).contains(&seed),
            has_host_processes: seed >= HOST_PROCESSES_SEED_MIN && !has_parking_faults,
            has_parking: seed >= PARKING_SEED_MIN,
            has_backup,
        };
        let hosts = (0..HOST_COUNT).map(|host| Host {
            clock_rate: random.random_range(980..=1020),
            clock_skew_microseconds: random.random_range(-200_000..200_000),
            clock_jump_microseconds: Cell::new(0),
            pause_end: Cell::default(),
            designations: Designations::new(host as u64).into(),
            process: HostProcess::new(host).into(),
        });
        Rc::new(Self {
            scheduler: Scheduler::new(pool),
            profile,
            hosts: hosts.collect(),
            log_nodes: (0..LOG_NODE_COUNT)
                .map(|host| LogNode::new(host).into())
                .collect(),
            faulty_disk_host: Cell::default(),
            removed_hosts: RefCell::default(),
            is_removal_in_progress: Cell::default(),
            destroyed_disks: RefCell::default(),
            partitions: RefCell::default(),
            object_store: Arc::default(),
            outage_end: Cell::default(),
            oracles: RefCell::default(),
            violation: RefCell::default(),
            counters: RefCell::default(),
            digest: RefCell::default(),
            random: RefCell::new(random),
            is_tracing,
        })
    }

    pub fn get_time(&self) -> Duration {
        self.scheduler.get_time()
    }

    pub fn get_true_wall_time(&self) -> Timestamp {
        WALL_CLOCK_ORIGIN + self.get_time()
    }

    pub fn read_clocks(&self, host: usize) -> Now {
        let host = &self.hosts[host];
        let offset = host.clock_skew_microseconds + host.clock_jump_microseconds.get();
        Now {
            monotonic: self.get_time() * host.clock_rate / 1000,
            wall: Timestamp(self.get_true_wall_time().0 + offset),
        }
    }

    /// Returns a simulated time by which `host`'s monotonic clock has reached `monotonic`.
    pub fn convert_deadline(&self, host: usize, monotonic: Duration) -> Duration {
        monotonic * 1000 / self.hosts[host].clock_rate + Duration::from_micros(1)
    }

    /// Runs `event` at `time`, or when `host` resumes if it is paused then.
    pub fn schedule_on_host(
        self: &Rc<Self>,
        host: usize,
        time: Duration,
        event: impl FnOnce(&Rc<Self>) + 'static,
    ) {
        self.schedule_boxed(host, time, Box::new(event));
    }

    fn schedule_boxed(self: &Rc<Self>, host: usize, time: Duration, event: HostEvent) {
        let world = self.clone();
        self.scheduler
            .schedule_event(time, move || match world.hosts[host].pause_end.get() {
                pause_end if pause_end > world.get_time() => {
                    world.schedule_boxed(host, pause_end, event)
                }
                _ => event(&world),
            });
    }

    /// Sleeps for a random time, and then until `host` is not paused.
    pub async fn sleep_on_host(&self, host: usize, milliseconds: Range<u64>) {
        self.scheduler.sleep(self.draw_duration(milliseconds)).await;
        self.wait_while_paused(host).await;
    }

    pub async fn wait_while_paused(&self, host: usize) {
        while let Some(delay) = self.hosts[host]
            .pause_end
            .get()
            .checked_sub(self.get_time())
            && !delay.is_zero()
        {
            self.scheduler.sleep(delay).await;
        }
    }

    pub fn is_fault_phase(&self) -> bool {
        self.get_time() < FAULT_PHASE_END
    }

    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn draw_index(&self, range: Range<usize>) -> usize {
        self.random.borrow_mut().random_range(range)
    }

    pub fn draw_choice<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.draw_index(0..choices.len())].clone()
    }

    pub fn draw_duration(&self, milliseconds: Range<u64>) -> Duration {
        Duration::from_micros(
            self.draw_number(milliseconds.start * 1000 + 1..milliseconds.end * 1000),
        )
    }

    /// Always false after the fault phase.
    pub fn draw_fault(&self, probability: f64) -> bool {
        self.is_fault_phase() && self.random.borrow_mut().random_bool(probability)
    }

    /// Usually within `0..usual_milliseconds`, and sometimes a hundred times that.
    pub fn draw_latency(&self, usual_milliseconds: u64) -> Duration {
        let factor = if self.draw_fault(0.02) { 100 } else { 1 };
        self.draw_duration(0..usual_milliseconds * factor)
    }

    pub fn draw_store_latency(&self) -> Duration {
        self.draw_latency(30)
    }

    pub fn is_disk_lost(&self, disk: DiskId) -> bool {
        self.log_nodes[LogNode::get_host(disk)].borrow().disk != disk
    }

    /// Registers the branch on first use.
    pub fn update_oracle<T>(
        &self,
        spec: &LogSpec,
        update: impl FnOnce(&mut BranchOracle) -> T,
    ) -> T {
        let mut oracles = self.oracles.borrow_mut();
        let oracle = oracles
            .entry(spec.key.branch)
            .or_insert_with(|| BranchOracle {
                log: LogOracle::new(&spec.start),
                configuration: spec.configuration.clone(),
                start: spec.start,
                archived_lsn: spec.start.lsn,
                backed_up_lsn: spec.start.lsn,
                expired_lsn: spec.start.lsn,
                member_disks: BTreeSet::new(),
                published_generation: 0,
                routed_generation: 0,
                writer_hosts: BTreeMap::new(),
                credentials_version_min: 0,
                host_credentials_versions: [0; _],
                sessions: Vec::new(),
                restore_lsns: BTreeMap::new(),
            });
        if spec.configuration.generation > oracle.configuration.generation {
            oracle.configuration = spec.configuration.clone();
        }
        oracle
            .member_disks
            .extend(spec.configuration.iter_members().map(|member| member.disk));
        update(oracle)
    }

    /// Keeps the first violation, which ends the run.
    pub fn check_result(&self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            let message = format!("at {:?}: {violation}", self.get_time());
            self.violation.borrow_mut().get_or_insert(message);
        }
    }

    /// Counts an event, and adds it to the digest that identifies the run.
    pub fn record_event(&self, name: &'static str, details: impl Hash + std::fmt::Debug) {
        if self.is_tracing {
            eprintln!("{:>12?} {name} {details:?}", self.get_time());
        }
        (self.get_time(), name, details).hash(&mut *self.digest.borrow_mut());
        *self.counters.borrow_mut().entry(name).or_default() += 1;
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.borrow().finish()
    }
}

type HostEvent = Box<dyn FnOnce(&Rc<World>)>;
