//! The computes of one branch: a series of writers that close, crash, or outlive their successors.
//! They do so at random, which includes more than a host's decisions in [`super::hosts`] permit.

use super::{
    control::{Controller, get_host},
    scheduler::Task,
    session::Session,
    succession::{
        attest_designation, begin_takeover, poll_successor, request_successor, restart_host,
        wait_until_recorded,
    },
    world::World,
};
use bytes::Bytes;
use catalog::TenantRecord;
use control_protocol::assignments::fail_over;
use log_protocol::{EndedDesignations, Goal, LEASE_DURATION, LogPosition};
use rpc::succession::AttestDesignation;
use std::{rc::Rc, time::Duration};
use types::{Attestation, BranchId, Frame, Successor};

/// The length of one simulated WAL record. A frame holds one or more.
pub const RECORD_BYTES: usize = 8;

pub async fn run_computes(world: Rc<World>, branch: BranchId) {
    if world.profile.has_host_processes {
        return super::hosts::run_clients(world, branch).await;
    }
    let controller = Rc::new(Controller::new(&world));
    let mut abandoned_writers: Vec<Task> = Vec::new();
    let mut takeover: Option<Successor> = None;
    // `WatchWriter` gives a successor the password of the record that lists it.
    let mut designation_version = 0;
    let mut record = controller.get_record().await;
    let mut cached_records = Vec::new();
    loop {
        // A successor starts from its writer's record.
        while takeover.is_none() {
            record = controller
                .wake_branch(controller.get_record().await, branch)
                .await;
            if record.get_live_branch(branch).is_ok() {
                break;
            }
        }
        if world.profile.has_parking {
            cached_records.push(record.clone());
            if world.draw_fault(0.3) {
                let cached = world.draw_choice(&cached_records);
                abandoned_writers.extend(start_outdated_writer(&world, &cached, &record, branch));
            }
        }
        let assigned = &record.branches[&branch];
        let (spec, key) = (record.build_log_spec(assigned), record.get_key(assigned));
        let (host, writer_generation) = match &takeover {
            Some(successor) => (get_host(&successor.host), successor.writer_generation),
            None => (get_host(&assigned.compute_host), assigned.writer_generation),
        };
        let session = Session::start(&world, host, spec, Goal::Write { writer_generation });
        let version = match takeover {
            Some(_) => designation_version,
            None => record.version,
        };
        let writer =
            world
                .scheduler
                .spawn_task(run_writer(world.clone(), session.clone(), version));
        let confirmer = world.scheduler.spawn_task(confirm_from_catalog(
            controller.clone(),
            world.clone(),
            session.clone(),
        ));
        let lifetime = world.draw_duration(0..world.profile.writer_lifetime_milliseconds * 2);
        let end = world.get_time() + lifetime;
        let mut successor = None;
        if takeover.is_none()
            && world.draw_fault(0.5)
            && let Some((listed, version)) =
                request_successor(&controller, record.clone(), branch).await
        {
            (successor, designation_version) = (Some(listed), version);
        }
        while (world.get_time() < end || !world.is_fault_phase())
            && session.proposer.borrow().get_stop_reason().is_none()
        {
            world.sleep_on_host(host, 0..300).await;
            if session.proposer.borrow().is_waiting() && world.draw_number(0..4) == 0 {
                let (spec, _) = controller.get_writer_spec(branch).await;
                session.update_proposer(|writer| writer.update_configuration(spec.configuration));
            }
        }
        if let Some(successor) =
            takeover.take_if(|_| world.profile.has_host_returns && world.draw_fault(0.5))
        {
            world.record_event("successor crash", branch);
            drop((writer, confirmer, session));
            restart_host(&world, &successor.host);
            world.sleep_on_host(host, 0..2500).await;
            record = wait_until_recorded(&world, &controller, branch, &successor).await;
            continue;
        }
        if let Some(successor) = &takeover {
            record = wait_until_recorded(&world, &controller, branch, successor).await;
        }
        takeover = successor.filter(|it| world.draw_fault(0.6) && begin_takeover(&world, key, it));
        if takeover.is_some() {
            abandoned_writers.extend([writer, confirmer]);
            continue;
        }
        match world.draw_number(0..4) {
            0 => world.record_event("writer crash", branch),
            1 if world.is_fault_phase() => {
                world.record_event("failover", branch);
                abandoned_writers.extend([writer, confirmer]);
                controller.set_suspected_node(Some(&record.branches[&branch].compute_host));
                fail_over(&*controller, record.clone(), Some(branch))
                    .await
                    .expect("a failover is never refused");
            }
            _ => {
                drop(writer);
                session.update_proposer(|writer| writer.close());
                session.wait_until_finished(LEASE_DURATION).await;
            }
        }
    }
}

/// Starts a writer from a cached route, if the log has been parked since.
fn start_outdated_writer(
    world: &Rc<World>,
    cached: &TenantRecord,
    current: &TenantRecord,
    id: BranchId,
) -> Option<Task> {
    let branch = &cached.branches[&id];
    if branch.log_configuration.base == current.branches[&id].log_configuration.base {
        return None;
    }
    world.record_event("writer with a spec from before a parking", id);
    let (host, writer_generation) = (get_host(&branch.compute_host), branch.writer_generation);
    let goal = Goal::Write { writer_generation };
    let session = Session::start(world, host, cached.build_log_spec(branch), goal);
    Some(
        world
            .scheduler
            .spawn_task(run_writer(world.clone(), session, cached.version)),
    )
}

pub async fn confirm_from_catalog(
    controller: Rc<Controller>,
    world: Rc<World>,
    session: Rc<Session>,
) {
    let branch = session.proposer.borrow().get_spec().key.branch;
    let mut ended = EndedDesignations::default();
    while session.proposer.borrow().get_stop_reason().is_none() {
        world.sleep_on_host(session.host, 0..300).await;
        if world.profile.has_host_returns {
            for successor in &controller.get_record().await.branches[&branch].successors {
                if world.draw_fault(0.1) {
                    restart_host(&world, &successor.host);
                }
                if let Some(response) = poll_successor(&world, branch, successor) {
                    let now = world.read_clocks(session.host).monotonic;
                    ended.record_response(successor.designation, response, now);
                }
            }
            ended.record_lease(
                session
                    .proposer
                    .borrow()
                    .get_lease_expiry()
                    .unwrap_or_default(),
            );
        }
        let incarnations = session.proposer.borrow().list_unconfirmed_incarnations();
        if !incarnations.is_empty() {
            let record = controller.get_record().await;
            let assigned = &record.branches[&branch];
            let (key, writer_generation) = (record.get_key(assigned), assigned.writer_generation);
            let attestations = Vec::from_iter(assigned.successors.iter().map(|successor| {
                if ended.is_unelected(successor.designation) {
                    world.record_event("unelected successor", (branch, successor));
                    return Attestation::Unused;
                }
                let request = AttestDesignation {
                    key,
                    designation: successor.designation,
                    retires: false,
                };
                attest_designation(&world, &successor.host, &request)
            }));
            world.record_event("catalog check", (branch, writer_generation, &attestations));
            world.sleep_on_host(session.host, 0..20).await;
            let generation = assigned.log_configuration.generation;
            session.update_proposer(|writer| {
                writer.confirm_from_catalog(
                    &incarnations,
                    writer_generation,
                    generation,
                    &attestations,
                )
            });
        }
    }
}

/// `catalog_version` is that of the record from which the writer has its password.
pub async fn run_writer(world: Rc<World>, session: Rc<Session>, catalog_version: u64) {
    let (mut end, mut admits_clients) = (None, false);
    let interval = world.draw_choice(&[20, 100, 100, 1000]);
    // A writer that only commits renews its lease near the expiry.
    let has_readers = world.draw_choice(&[false, true]);
    while session.proposer.borrow().get_stop_reason().is_none() {
        world.sleep_on_host(session.host, 0..interval).await;
        let now = world.read_clocks(session.host);
        let proposer = session.proposer.borrow();
        let spec = proposer.get_spec();
        let (version, version_min) = world.update_oracle(spec, |oracle| {
            let stored_version = oracle.host_credentials_versions[session.host];
            (
                catalog_version.max(stored_version),
                oracle.credentials_version_min,
            )
        });
        if end.is_none() {
            admits_clients = version >= spec.configuration.get_credentials_version();
        }
        if admits_clients
            && version < version_min
            && proposer.get_lease_expiry() > Some(now.monotonic)
        {
            world.check_result(Err(format!(
                "a writer admits the password of catalog version {version} after the rotation of {version_min}"
            )));
        }
        end = end.or(proposer.get_writer_start().map(|start| start.end));
        let renewal_time = now.monotonic + Duration::from_millis(300);
        let needs_lease = proposer
            .get_lease_expiry()
            .is_some_and(|expiry| expiry < renewal_time);
        drop(proposer);
        if needs_lease {
            session.update_proposer(|writer| writer.request_lease(now));
        } else if has_readers {
            session.update_proposer(|writer| writer.verify_term(now.monotonic, now));
        }
        end = end.map(|previous| append_frame(&world, &session, previous));
    }
}

fn append_frame(world: &World, session: &Rc<Session>, previous: LogPosition) -> LogPosition {
    let records = (0..world.draw_number(1..4)).map(|_| world.draw_number(0..u64::MAX));
    let wal: Bytes = records.flat_map(u64::to_le_bytes).collect();
    let payload = types::Payload::compress_wal(previous.lsn, wal);
    let time = world.read_clocks(session.host).wall;
    session.update_proposer(|writer| {
        let Some(end) = writer.append_frame(payload.clone(), time) else {
            return previous;
        };
        let frame = Frame {
            term: end.term,
            start_lsn: previous.lsn,
            max_commit_time: time.max(previous.max_commit_time),
            payload,
        };
        world.record_event("append", (writer.get_spec().key.branch, end));
        world.update_oracle(writer.get_spec(), |oracle| {
            oracle.log.record_frame(previous, frame)
        });
        end
    })
}
