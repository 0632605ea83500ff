//! Lost and rolled-back log disks, within the assumption of one faulty disk between repairs.

use super::{
    faults::restart_node,
    world::{LOG_NODE_COUNT, World},
};
use std::{rc::Rc, time::Duration};

/// A run loses at most one disk, and has no further disk fault afterwards.
pub fn destroy_disk(world: &Rc<World>, end: Duration) {
    if let Some(host) = choose_faulty_host(world) {
        world.record_event("disk loss", host);
        restart_node(world, host, end);
        world.log_nodes[host].borrow_mut().replace_disk();
        if world.profile.has_placement_faults {
            schedule_remount(world, host, end + world.draw_duration(0..2000));
        }
    }
}

fn schedule_remount(world: &Rc<World>, host: usize, time: Duration) {
    world.schedule_on_host(host, time, move |world| {
        if world.is_fault_phase() {
            world.record_event("disk return", host);
            restart_node(world, host, world.get_time());
            world.log_nodes[host].borrow_mut().remount_disk();
        }
    });
}

pub fn roll_back_disk(world: &Rc<World>, end: Duration) {
    if let Some(host) = choose_faulty_host(world) {
        let record_count = world.draw_index(1..world.draw_choice(&[4, 30, 30, 1000]));
        world.record_event("disk rollback", (host, record_count));
        restart_node(world, host, end);
        world.log_nodes[host]
            .borrow_mut()
            .roll_back_disk(record_count);
    }
}

fn choose_faulty_host(world: &World) -> Option<usize> {
    if !world.profile.has_node_faults
        || world.is_removal_in_progress.get()
        || world
            .log_nodes
            .iter()
            .any(|node| node.borrow().lost_journal.is_some())
    {
        return None;
    }
    let unrepaired_host = world
        .faulty_disk_host
        .get()
        .filter(|host| !is_repaired(world, *host));
    let host = unrepaired_host.unwrap_or_else(|| world.draw_index(0..LOG_NODE_COUNT));
    world.faulty_disk_host.set(Some(host));
    Some(host)
}

/// Returns whether no log depends on a disk that was lost or rolled back.
pub fn are_disks_repaired(world: &World) -> bool {
    let oracles = world.oracles.borrow();
    let mut members = oracles
        .values()
        .flat_map(|it| it.configuration.iter_members());
    !members.any(|member| world.is_disk_lost(member.disk))
        && (world.faulty_disk_host.get()).is_none_or(|host| is_repaired(world, host))
}

/// Returns whether the node, for each log that it has held, is confirmed or knows of its removal.
fn is_repaired(world: &World, host: usize) -> bool {
    let (node, oracles) = (world.log_nodes[host].borrow(), world.oracles.borrow());
    let mut logs = oracles
        .iter()
        .filter(|(_, oracle)| oracle.member_disks.contains(&node.disk));
    node.is_synced()
        && logs.all(|(branch, oracle)| {
            let state = node
                .get_replica(*branch)
                .and_then(|replica| replica.state.as_ref());
            let is_member = oracle
                .configuration
                .iter_members()
                .any(|member| member.disk == node.disk);
            state.is_some_and(|state| state.spec.configuration == oracle.configuration)
                && (node.is_confirmed(*branch) || !is_member)
        })
}
