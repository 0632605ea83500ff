//! Compute hosts that run `compute_protocol`. Their proxies have outdated routes, and their
//! controllers' requests can arrive late.

mod oracle;
mod requests;
mod runs;
mod successors;

pub use requests::send_request;

use super::{
    control::{Controller, get_host},
    scheduler::Task,
    succession::restart_host,
    world::World,
};
use compute_protocol::{Registry, Run};
use control_protocol::{Network, assignments::fail_over};
use oracle::HostOracle;
use rpc::compute::{StopCompute, StopMode};
use runs::{SimulatedRun, start_compute};
use std::{rc::Rc, time::Duration};
use types::{BranchId, ComputeSpec};

/// The process of a compute host. Dropping it crashes its computes and successors.
pub struct HostProcess {
    registry: Registry<Rc<SimulatedRun>>,
    oracle: HostOracle,
    tasks: Vec<Task>,
}

impl HostProcess {
    pub fn new(host: usize) -> Self {
        Self {
            registry: Registry::new(host.to_string()),
            oracle: HostOracle::default(),
            tasks: Vec::new(),
        }
    }
}

fn spawn_on_host(world: &World, host: usize, task: impl Future<Output = ()> + 'static) {
    let task = world.scheduler.spawn_task(task);
    world.hosts[host].process.borrow_mut().tasks.push(task);
}

/// Connects to `branch` again and again, and meanwhile stops its computes and crashes their hosts.
pub async fn run_clients(world: Rc<World>, branch: BranchId) {
    let controller = Controller::new(&world);
    let mut routes: Vec<ComputeSpec> = Vec::new();
    loop {
        world.scheduler.sleep(world.draw_duration(0..200)).await;
        let record = controller.get_record().await;
        let record = controller.wake_branch(record, branch).await;
        let Ok(assigned) = record.get_live_branch(branch) else {
            continue;
        };
        let spec = record.build_compute_spec(assigned);
        let (host, key) = (get_host(&spec.host), spec.branch.log.key);
        routes.push(spec.clone());
        let route = if world.draw_fault(0.3) {
            world.draw_choice(&routes)
        } else {
            spec.clone()
        };
        world.schedule_on_host(get_host(&route.host), world.get_time(), move |world| {
            start_compute(world, &route, 0);
        });
        if world.draw_fault(0.03) {
            world.record_event("host crash", host);
            drop(world.hosts[host].process.replace(HostProcess::new(host)));
            restart_host(&world, &spec.host);
        } else if world.draw_fault(0.03) {
            controller.set_suspected_node(Some(&spec.host));
            let failover = fail_over(&controller, record.clone(), Some(branch));
            controller.attempt_operation(failover).await;
            controller.set_suspected_node(None);
        } else if world.draw_fault(0.05) {
            let run = world.hosts[host].process.borrow().registry.get_run(key);
            let request = StopCompute {
                key,
                mode: world.draw_choice(&[StopMode::Suspend, StopMode::Kill]),
                writer_generation: Some(spec.writer_generation),
                term_max: run.and_then(|run| run.get_term()),
            };
            let timeout = Duration::from_secs(1);
            let _ = controller.send_request(&spec.host, &request, timeout).await;
        }
    }
}
