//! A deterministic simulation of one tenant under faults. A seed fixes the whole run.
//!
//! The proposers, acceptors, archiving, trimming, layer store, catalog and controller's decisions are the
//! production code. The network, the disks, the clocks, and the loops that call those are simulated.

mod compute;
mod control;
mod disk_faults;
mod faults;
mod hosts;
mod log_node;
mod page_node;
mod recovery;
mod removals;
mod scheduler;
mod session;
mod standby;
mod store;
mod succession;
mod world;

use crate::{Violation, fixture::LOG_KEY};
use control::Controller;
use futures::executor::LocalPool;
use std::{
    cell::Cell,
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    rc::Rc,
    time::Duration,
};
use world::{FAULT_PHASE_END, LOG_NODE_COUNT, World};

/// How long the system has, after the last fault, to pass the checks in [`recovery`].
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of every recorded event and its time.
    pub digest: u64,
    pub counters: BTreeMap<&'static str, u64>,
}

/// With `is_tracing`, prints each event.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<Report, Violation> {
    let outcome = catch_unwind(AssertUnwindSafe(|| run_world(seed, is_tracing)));
    let result = outcome.unwrap_or_else(|_| Err("a panic, printed above".into()));
    result.map_err(|violation| {
        format!("seed {seed} failed {violation}\nreplay: cargo run -p simulation -- --first-seed {seed} --trace")
    })
}

fn run_world(seed: u64, is_tracing: bool) -> Result<Report, Violation> {
    let mut pool = LocalPool::new();
    let world = World::new(seed, is_tracing, &pool);
    let is_complete = Rc::new(Cell::new(false));
    let scenario = run_scenario(world.clone(), is_complete.clone());
    let task = world.scheduler.spawn_task(scenario);
    while !is_complete.get() && world.violation.borrow().is_none() {
        let is_running = world.scheduler.run_next_event(&mut pool);
        if !is_running || world.get_time() > FAULT_PHASE_END + RECOVERY_TIMEOUT {
            world.check_result(Err("the system did not recover".into()));
        }
    }
    let report = Report {
        digest: world.get_digest(),
        counters: world.counters.take(),
    };
    let violation = world.violation.take();
    if is_tracing && violation.is_some() {
        print_proposers(&world);
    }
    // Tasks and events refer to the world, which would otherwise never be freed.
    drop((task, pool));
    world.scheduler.clear_events();
    (0..LOG_NODE_COUNT).for_each(|host| log_node::crash_node(&world, host));
    violation.map_or(Ok(report), Err)
}

async fn run_scenario(world: Rc<World>, is_complete: Rc<Cell<bool>>) {
    (0..LOG_NODE_COUNT).for_each(|host| log_node::start_node(&world, host));
    let controller = Controller::new(&world);
    control::create_tenant(&controller)
        .await
        .expect("the tenant is new");
    let scheduler = &world.scheduler;
    let _tasks = [
        scheduler.spawn_task(compute::run_computes(world.clone(), LOG_KEY.branch)),
        scheduler.spawn_task(control::run_operations(world.clone())),
        scheduler.spawn_task(control::run_operations(world.clone())),
    ];
    let _faults = (world.profile.has_node_faults)
        .then(|| scheduler.spawn_task(faults::inject_faults(world.clone())));
    let _removal = (world.profile.has_removals)
        .then(|| scheduler.spawn_task(removals::remove_log_nodes(world.clone())));
    let _parking = (world.profile.has_parking)
        .then(|| scheduler.spawn_task(control::park_logs(world.clone())));
    let _backup = (world.profile.has_backup)
        .then(|| scheduler.spawn_task(control::back_up_logs(world.clone())));
    let ((), standby) = futures::join!(
        page_node::run_page_nodes(&world),
        standby::run_standbys(&world)
    );
    world.check_result(recovery::check_recovery(&world, &controller).await);
    world.check_result(standby.check_standby_recovery().await);
    is_complete.set(true);
}

fn print_proposers(world: &World) {
    let oracles = world.oracles.borrow();
    let sessions = oracles.values().flat_map(|oracle| &oracle.sessions);
    for session in sessions.filter_map(std::rc::Weak::upgrade) {
        eprintln!("{:?}", session.proposer.borrow());
    }
}
