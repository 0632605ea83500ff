//! A successor that watches its writer through the production failure detector.

use super::runs::{SimulatedRun, record_spec, start_compute};
use crate::seeded::{
    control::{Controller, get_host},
    log_node::{self, LogNode},
    succession::{begin_takeover, get_designations, wait_until_recorded},
    world::World,
};
use compute_protocol::{
    Run,
    detector::{Detector, TICK_INTERVAL},
};
use log_protocol::{Answer, Command, Reply, Request};
use rpc::succession::{WatchWriter, WriterState};
use std::{cell::Cell, rc::Rc, time::Duration};
use types::{ComputeSpec, LogSpec};

pub async fn run_successor(
    world: Rc<World>,
    WatchWriter {
        mut spec,
        successor,
    }: WatchWriter,
) {
    let (host, key) = (get_host(&successor.host), spec.branch.log.key);
    let (mut detector, mut has_stopped) = (Detector::default(), false);
    let mut partition_end = Duration::ZERO;
    let tick_milliseconds = TICK_INTERVAL.as_millis() as u64;
    let lease_end = loop {
        world
            .sleep_on_host(host, tick_milliseconds..tick_milliseconds + 2)
            .await;
        let (now, writer) = (world.get_time(), find_writer(&world, &spec));
        if world.draw_fault(0.01) {
            partition_end = now + world.draw_duration(0..2000);
        }
        if now >= partition_end.max(world.hosts[get_host(&spec.host)].pause_end.get()) {
            let state = writer.as_ref().map(|run| run.get_writer_state(&world));
            detector.record_reply(state.unwrap_or(WriterState::Stopped), Duration::ZERO);
            let newer_spec = writer.as_ref().map(|run| run.get_spec());
            spec = newer_spec
                .filter(|it| it.successors.contains(&successor))
                .unwrap_or(spec);
            has_stopped = writer.as_ref().is_none_or(|run| run.is_stop_requested());
        }
        let lease_end = writer.and_then(|run| run.get_lease_end(&world));
        let is_expired =
            detector.needs_lease_check() && is_lease_expired(&world, host, &spec.branch.log).await;
        detector.record_tick(is_expired);
        let mut designations = get_designations(&world, &successor.host);
        if detector.should_retire()
            || designations.find_open_designation(key) != Some(successor.designation)
        {
            designations.retire_designation(key, successor.designation);
            return;
        }
        if detector.has_writer_failed() {
            let is_serving = find_writer(&world, &spec).is_some_and(|run| run.get_term().is_some());
            break lease_end.filter(|_| is_serving);
        }
    };
    if !begin_takeover(&world, key, &successor) {
        return;
    }
    if has_stopped {
        world.check_result(Err(
            "a successor replaces a writer that has reported its stop".into(),
        ));
    }
    // A successor that has missed a change of members asks log nodes that grant no lease any more.
    let log = &spec.branch.log;
    let knows_members =
        world.update_oracle(log, |oracle| oracle.configuration == log.configuration);
    if knows_members && lease_end > Some(world.get_time()) {
        world.check_result(Err(
            "a successor replaces a writer that holds a lease".into()
        ));
    }
    let own_spec = spec.build_successor_spec(successor.writer_generation);
    start_compute(
        &world,
        &own_spec.expect("the spec must list the successor"),
        0,
    );
    let record =
        wait_until_recorded(&world, &Controller::new(&world), key.branch, &successor).await;
    record_spec(
        &world,
        host,
        &record.build_compute_spec(&record.branches[&key.branch]),
    );
}

fn find_writer(world: &World, spec: &ComputeSpec) -> Option<Rc<SimulatedRun>> {
    let process = world.hosts[get_host(&spec.host)].process.borrow();
    let run = process.registry.get_run(spec.branch.log.key);
    run.filter(|run| run.get_writer_generation() == spec.writer_generation)
}

/// Counts the replies that arrive within a few milliseconds.
async fn is_lease_expired(world: &Rc<World>, host: usize, log: &LogSpec) -> bool {
    let (members, expired_count) = (&log.configuration.members, Rc::new(Cell::new(0)));
    for member in members {
        let node_host = LogNode::get_host(member.disk);
        if world.partitions.borrow().contains(&(host, node_host)) {
            continue;
        }
        let (request, count) = (
            Request::new(log, member.disk, Command::InspectLease),
            expired_count.clone(),
        );
        let count_reply = move |_: &Rc<World>, reply| {
            if let Reply::Answered {
                status,
                answer: Answer::LeaseInspected { is_expired: true },
                ..
            } = reply
            {
                count.set(count.get() + usize::from(status.is_confirmed));
            }
        };
        world.schedule_on_host(node_host, world.get_time(), move |world| {
            log_node::handle_request(world, node_host, request, Box::new(count_reply));
        });
    }
    world.sleep_on_host(host, 2..6).await;
    expired_count.get() * 2 > members.len()
}
