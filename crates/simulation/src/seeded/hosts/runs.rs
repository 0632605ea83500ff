//! One run of a compute: a production proposer, from its election until it stops or crashes.

use super::spawn_on_host;
use crate::seeded::{
    compute::{confirm_from_catalog, run_writer},
    control::{Controller, get_host},
    session::Session,
    succession::{get_designations, request_successor},
    world::World,
};
use compute_protocol::{
    Run,
    run::{
        EndedRun, Outcome, SpecUpdate, compare_specs, get_writer_state, merge_stop_requests,
        needs_resolution,
    },
};
use control_protocol::successors::resolve_successors;
use futures::future::{Either, select};
use log_protocol::{Goal, LEASE_DURATION};
use rpc::{compute::StopMode, succession::WriterState};
use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    pin::pin,
    rc::{Rc, Weak},
    time::Duration,
};
use types::{ComputeSpec, Successor, Term};

pub struct SimulatedRun {
    spec: RefCell<ComputeSpec>,
    stop_request: Cell<Option<StopMode>>,
    /// The run's task owns it.
    session: Weak<Session>,
}

impl Run for SimulatedRun {
    fn get_writer_generation(&self) -> u32 {
        self.spec.borrow().writer_generation
    }

    fn get_term(&self) -> Option<Term> {
        let start = self
            .session
            .upgrade()?
            .proposer
            .borrow()
            .get_writer_start()?;
        self.stop_request.get().is_none().then_some(start.term)
    }

    fn offer_spec(&self, spec: &ComputeSpec) {
        let update = compare_specs(&self.spec.borrow(), spec);
        match update {
            SpecUpdate::Keep => {}
            SpecUpdate::Adopt(spec) => *self.spec.borrow_mut() = *spec,
            SpecUpdate::Kill => self.request_stop(StopMode::Kill),
        }
    }
}

impl SimulatedRun {
    pub fn get_spec(&self) -> ComputeSpec {
        self.spec.borrow().clone()
    }

    pub fn request_stop(&self, mode: StopMode) {
        let request = &self.stop_request;
        request.set(Some(merge_stop_requests(request.get(), mode)));
    }

    pub fn is_stop_requested(&self) -> bool {
        self.stop_request.get().is_some()
    }

    pub fn has_exited(&self) -> bool {
        self.session.strong_count() == 0
    }

    /// Returns the simulated time at which the lease ends, while the run accepts clients.
    pub fn get_lease_end(&self, world: &World) -> Option<Duration> {
        let session = self.get_term().and(self.session.upgrade())?;
        let expiry = session.proposer.borrow().get_lease_expiry();
        Some(world.convert_deadline(session.host, expiry.unwrap_or_default()))
    }

    pub fn get_writer_state(&self, world: &World) -> WriterState {
        let has_lease = self.get_lease_end(world).map(|end| world.get_time() < end);
        get_writer_state(!self.is_stop_requested(), has_lease)
    }
}

/// Passes `spec` to the process of `host`.
pub fn record_spec(world: &World, host: usize, spec: &ComputeSpec) {
    let mut process = world.hosts[host].process.borrow_mut();
    process
        .oracle
        .record_generation((spec.branch.log.key, spec.writer_generation));
    process.registry.record_spec(spec);
}

/// Starts the compute on `spec.host`, unless it runs or that host refuses.
pub fn start_compute(world: &Rc<World>, spec: &ComputeSpec, crash_count: u32) {
    let (host, writer_generation) = (get_host(&spec.host), spec.writer_generation);
    let mut process = world.hosts[host].process.borrow_mut();
    process
        .oracle
        .record_generation((spec.branch.log.key, writer_generation));
    let mut started = None;
    let result = process
        .registry
        .get_or_start_run(spec, world.get_time(), || {
            let goal = Goal::Write { writer_generation };
            let session = Session::start(world, host, spec.branch.log.clone(), goal);
            let run = Rc::new(SimulatedRun {
                spec: spec.clone().into(),
                stop_request: Cell::default(),
                session: Rc::downgrade(&session),
            });
            started = Some(run_compute(
                world.clone(),
                run.clone(),
                session,
                crash_count,
            ));
            Ok(run)
        });
    drop(process);
    if let Some(task) = started {
        world.record_event("compute start", (spec.branch.log.key, writer_generation));
        spawn_on_host(world, host, task);
    } else if let Err(error) = result {
        world.record_event("refused start", error.to_string());
    }
}

async fn run_compute(
    world: Rc<World>,
    run: Rc<SimulatedRun>,
    session: Rc<Session>,
    crash_count: u32,
) {
    let (controller, started_at) = (Rc::new(Controller::new(&world)), world.get_time());
    let catalog_version = run.spec.borrow().branch.catalog_version;
    check_successors(&world, &controller, &run.get_spec()).await;
    let outcome = {
        let background = async {
            let writer = run_writer(world.clone(), session.clone(), catalog_version);
            let confirmer =
                confirm_from_catalog(controller.clone(), world.clone(), session.clone());
            futures::join!(
                writer,
                confirmer,
                track_spec(&world, &controller, &run, &session)
            )
            .2
        };
        let supervision = pin!(supervise_run(&world, &run, &session));
        let Either::Left((outcome, _)) = select(supervision, pin!(background)).await;
        outcome
    };
    let ended = EndedRun {
        outcome,
        duration: world.get_time() - started_at,
        is_stop_requested: run.is_stop_requested(),
        crash_count,
    };
    run.request_stop(StopMode::Kill);
    session.update_proposer(|writer| writer.close());
    session.wait_until_finished(LEASE_DURATION).await;
    let spec = run.get_spec();
    let key = spec.branch.log.key;
    world.record_event("compute stop", (key, outcome));
    world.hosts[session.host]
        .process
        .borrow_mut()
        .registry
        .remove_run(key);
    drop(session);
    if let Some(crash_count) = ended.plan_restart() {
        world.record_event("compute restart", key);
        start_compute(&world, &spec, crash_count);
    }
}

async fn check_successors(world: &World, controller: &Controller, spec: &ComputeSpec) {
    let attest =
        |it: &Successor| get_designations(world, &it.host).attest_designation(it.designation);
    if needs_resolution(&Vec::from_iter(spec.successors.iter().map(attest))) {
        let (record, id) = (controller.get_record().await, spec.branch.log.key.branch);
        if record.branches[&id].writer_generation == spec.writer_generation {
            controller
                .attempt_operation(resolve_successors(controller, record, id, true))
                .await;
        }
        let record = controller.get_record().await;
        record_spec(
            world,
            get_host(&spec.host),
            &record.build_compute_spec(&record.branches[&id]),
        );
    }
}

async fn supervise_run(world: &World, run: &SimulatedRun, session: &Rc<Session>) -> Outcome {
    loop {
        let spec = run.get_spec();
        match run.stop_request.get() {
            Some(StopMode::Kill) => return Outcome::Killed,
            Some(StopMode::Suspend) => return Outcome::Suspended,
            None => {}
        }
        let assignment = (spec.branch.log.key, spec.writer_generation);
        let process = &world.hosts[session.host].process;
        world.check_result(
            process
                .borrow()
                .oracle
                .check_run(assignment, world.get_time()),
        );
        if session.proposer.borrow().get_stop_reason().is_some() {
            return Outcome::Fenced;
        }
        if world.draw_fault(0.002) {
            return Outcome::Crashed;
        }
        session
            .update_proposer(|writer| writer.update_configuration(spec.branch.log.configuration));
        world.sleep_on_host(session.host, 0..40).await;
    }
}

/// Asks a controller for a successor at times, and for the current spec while the log waits.
async fn track_spec(
    world: &World,
    controller: &Controller,
    run: &SimulatedRun,
    session: &Session,
) -> Infallible {
    let id = run.spec.borrow().branch.log.key.branch;
    loop {
        world.sleep_on_host(session.host, 0..300).await;
        let needs_successor = run.spec.borrow().successors.is_empty() && world.draw_fault(0.5);
        if needs_successor {
            request_successor(controller, controller.get_record().await, id).await;
        }
        if needs_successor || session.proposer.borrow().is_waiting() {
            let record = controller.get_record().await;
            world.sleep_on_host(session.host, 0..5).await;
            record_spec(
                world,
                session.host,
                &record.build_compute_spec(&record.branches[&id]),
            );
        }
    }
}
