//! The faults of hosts, disks, clocks, the network and the object store. Each ends by itself.

use super::{
    disk_faults::roll_back_disk,
    log_node::{crash_node, start_node},
    session::break_connections,
    world::{FAULT_PHASE_END, HOST_COUNT, LOG_NODE_COUNT, World},
};
use std::{rc::Rc, time::Duration};

const EIGHT_DAYS_MICROSECONDS: i64 = 8 * 86_400 * 1_000_000;

pub async fn inject_faults(world: Rc<World>) {
    loop {
        let interval = world.draw_duration(0..world.profile.fault_interval_milliseconds * 2);
        world.scheduler.sleep(interval).await;
        if !world.is_fault_phase() {
            return;
        }
        let longest = world.draw_choice(&[50, 500, 2500]);
        let end = (world.get_time() + world.draw_duration(0..longest)).min(FAULT_PHASE_END);
        let node_host = world.draw_index(0..LOG_NODE_COUNT);
        match world.draw_number(0..24) {
            0..4 => restart_node(&world, node_host, end),
            4 => {
                world.record_event("power loss", end);
                (0..LOG_NODE_COUNT).for_each(|host| restart_node(&world, host, end));
            }
            5..9 => pause_host(&world, end),
            9..16 => partition_hosts(&world, end),
            16 => fill_disk(&world, node_host, end),
            17 => {
                world.record_event("store outage", end);
                world.outage_end.set(end);
            }
            18..22 => roll_back_disk(&world, end),
            _ => step_clock(&world, end),
        }
    }
}

fn schedule_repair(world: &Rc<World>, time: Duration, repair: impl FnOnce(&Rc<World>) + 'static) {
    let owner = world.clone();
    world.scheduler.schedule_event(time, move || repair(&owner));
}

pub fn restart_node(world: &Rc<World>, host: usize, end: Duration) {
    world.record_event("node crash", (host, end));
    crash_node(world, host);
    break_connections(world, host);
    schedule_repair(world, end, move |world| {
        start_node(world, host);
        break_connections(world, host);
    });
}

fn pause_host(world: &World, end: Duration) {
    let host = world.draw_index(0..HOST_COUNT);
    world.record_event("pause", (host, end));
    let pause_end = &world.hosts[host].pause_end;
    pause_end.set(pause_end.get().max(end));
}

/// Cuts one host off from some log nodes, or one log node from all hosts, in one direction or both.
fn partition_hosts(world: &Rc<World>, end: Duration) {
    let host = world.draw_index(0..HOST_COUNT);
    let others = (0..HOST_COUNT).filter(|_| host < LOG_NODE_COUNT || world.draw_fault(0.6));
    let (blocks_output, blocks_input) =
        world.draw_choice(&[(true, false), (false, true), (true, true)]);
    let mut pairs = Vec::new();
    for other in others {
        pairs.extend(blocks_output.then_some((host, other)));
        pairs.extend(blocks_input.then_some((other, host)));
    }
    world.record_event("partition", (&pairs, end));
    world.partitions.borrow_mut().extend(&pairs);
    schedule_repair(world, end, move |world| {
        world
            .partitions
            .borrow_mut()
            .retain(|pair| !pairs.contains(pair));
    });
}

fn fill_disk(world: &Rc<World>, host: usize, end: Duration) {
    world.record_event("full disk", (host, end));
    world.log_nodes[host].borrow_mut().is_disk_full = true;
    schedule_repair(world, end, move |world| {
        world.log_nodes[host].borrow_mut().is_disk_full = false;
    });
}

fn step_clock(world: &Rc<World>, end: Duration) {
    let host = if world.profile.has_log_node_clock_jumps {
        0
    } else {
        world.draw_index(LOG_NODE_COUNT..HOST_COUNT)
    };
    let jump =
        world.draw_choice(&[EIGHT_DAYS_MICROSECONDS, 3_000_000]) * world.draw_choice(&[1, -1]);
    world.record_event("clock jump", (host, jump, end));
    world.hosts[host].clock_jump_microseconds.set(jump);
    schedule_repair(world, end, move |world| {
        world.hosts[host].clock_jump_microseconds.set(0)
    });
}
