//! Two members of a log are removed, and return with their disks while its writers are cut off from the third.

use super::{
    control::{Controller, get_host},
    disk_faults::are_disks_repaired,
    log_node::{crash_node, handle_request, start_node},
    session::break_connections,
    world::{FAULT_PHASE_END, HOST_COUNT, LOG_NODE_COUNT, World},
};
use crate::fixture::LOG_KEY;
use log_protocol::{GRANTED_LEASE_DURATION, build_missed_fence};
use std::{rc::Rc, time::Duration};
use types::{BranchKey, LogSpec};

/// The removed nodes return before the faults end.
const REMOVAL_START_MAX: Duration = Duration::from_secs(3);
/// Covers the controllers' pings, and the operations that began before them.
const DISCOVERY_DELAY: Duration = Duration::from_secs(1);

pub async fn remove_log_nodes(world: Rc<World>) {
    let (controller, scheduler) = (Controller::new(&world), &world.scheduler);
    scheduler.sleep(world.draw_duration(300..1500)).await;
    // A removal counts as the loss of two disks, so the third must be intact.
    let record = loop {
        let record = controller.get_record().await;
        if are_disks_repaired(&world) {
            break record;
        } else if world.get_time() > REMOVAL_START_MAX {
            return;
        }
        scheduler.sleep(world.draw_duration(0..200)).await;
    };
    world.is_removal_in_progress.set(true);
    let branch = world.draw_choice(&Vec::from_iter(record.iter_branches()));
    let members = branch.log_configuration.members.iter();
    let mut hosts = Vec::from_iter(members.map(|member| get_host(&member.node)));
    let remaining_host = hosts.remove(world.draw_index(0..hosts.len()));
    if world.draw_fault(0.7) {
        let isolated_host = if world.draw_fault(0.7) {
            get_host(&branch.compute_host)
        } else {
            world.draw_index(LOG_NODE_COUNT..HOST_COUNT)
        };
        let pair = (isolated_host, remaining_host);
        world.partitions.borrow_mut().insert(pair);
        let owner = world.clone();
        scheduler.schedule_event(FAULT_PHASE_END, move || owner.partitions.take().clear());
    }
    for &host in &hosts {
        world.log_nodes[host].borrow_mut().is_switched_off = true;
        crash_node(&world, host);
        break_connections(&world, host);
    }
    // A removal needs a longer silence than any lease lasts.
    scheduler.sleep(GRANTED_LEASE_DURATION).await;
    world.record_event("node removal", &hosts);
    for &host in &hosts {
        let mut node = world.log_nodes[host].borrow_mut();
        node.was_removed = true;
        world.destroyed_disks.borrow_mut().insert(node.disk);
        world.removed_hosts.borrow_mut().insert(host);
    }
    scheduler.sleep(world.draw_duration(500..3000)).await;
    for host in hosts {
        scheduler.sleep(world.draw_duration(0..300)).await;
        return_node(&world, host);
    }
    while !world.removed_hosts.borrow().is_empty() {
        scheduler.sleep(DISCOVERY_DELAY / 10).await;
    }
    scheduler.sleep(DISCOVERY_DELAY).await;
    world.is_removal_in_progress.set(false);
}

/// At each start, a removed node raises its terms to the catalog's before it answers.
pub fn apply_missed_fences(world: &Rc<World>, host: usize) {
    let (node, oracles) = (world.log_nodes[host].borrow(), world.oracles.borrow());
    let requests = Vec::from_iter(oracles.iter().filter_map(|(&branch, oracle)| {
        let spec = LogSpec {
            key: BranchKey { branch, ..LOG_KEY },
            start: oracle.start,
            configuration: oracle.configuration.clone(),
        };
        let state = node.get_replica(branch).and_then(|it| it.state.as_ref());
        let request = build_missed_fence(&spec, oracle.published_generation, node.disk, state)?;
        if state.is_none() {
            world.record_event("missed fence of an absent log", (host, branch));
        }
        Some(request)
    }));
    drop((node, oracles));
    for request in requests {
        world.record_event("missed fence", (host, &request.command));
        handle_request(world, host, request, Box::new(|_, _| ()));
    }
}

fn return_node(world: &Rc<World>, host: usize) {
    world.log_nodes[host].borrow_mut().is_switched_off = false;
    start_node(world, host);
    break_connections(world, host);
    // The controllers list the node only after its registration.
    let time = world.get_time() + world.draw_duration(0..2000);
    world.schedule_on_host(host, time, move |world| {
        world.removed_hosts.borrow_mut().remove(&host);
    });
}
