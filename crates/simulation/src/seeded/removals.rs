//! Two members of a log are removed, and return with their disks while its writers are cut off from the third.

use super::{
    control::{Controller, get_host},
    log_node::{crash_node, handle_request, start_node},
    session::break_connections,
    world::{FAULT_PHASE_END, HOST_COUNT, LOG_NODE_COUNT, World},
};
use catalog::TenantRecord;
use log_protocol::{GRANTED_LEASE_DURATION, build_missed_fence};
use std::rc::Rc;

pub async fn remove_log_nodes(world: Rc<World>) {
    let (controller, scheduler) = (Controller::new(&world), &world.scheduler);
    scheduler.sleep(world.draw_duration(300..1500)).await;
    let record = controller.get_record().await;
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
        crash_node(&world, host);
        break_connections(&world, host);
    }
    // A removal needs a longer silence than any lease lasts.
    scheduler.sleep(GRANTED_LEASE_DURATION).await;
    world.record_event("node removal", &hosts);
    for &host in &hosts {
        let disk = world.log_nodes[host].borrow().disk;
        world.destroyed_disks.borrow_mut().insert(disk);
        world.removed_hosts.borrow_mut().insert(host);
    }
    scheduler.sleep(world.draw_duration(500..3000)).await;
    for host in hosts {
        scheduler.sleep(world.draw_duration(0..300)).await;
        let record = controller.get_record().await;
        return_node(&world, host, &record);
    }
}

/// A removed node raises its terms to the catalog's before it answers.
fn return_node(world: &Rc<World>, host: usize, record: &TenantRecord) {
    start_node(world, host);
    for branch in record.iter_branches() {
        let spec = record.build_log_spec(branch);
        let generation = world.update_oracle(&spec, |oracle| oracle.published_generation);
        let node = world.log_nodes[host].borrow();
        let state = node.get_replica(branch.id).and_then(|it| it.state.as_ref());
        if let Some(request) = build_missed_fence(&spec, generation, node.disk, state) {
            drop(node);
            world.record_event("missed fence", (host, branch.id, generation));
            handle_request(world, host, request, Box::new(|_, _| ()));
        }
    }
    break_connections(world, host);
    // The controllers list the node only after its registration.
    let time = world.get_time() + world.draw_duration(0..2000);
    world.schedule_on_host(host, time, move |world| {
        world.removed_hosts.borrow_mut().remove(&host);
    });
}
