//! A host's handlers of a controller's requests, in the production encoding.

use super::{
    runs::{SimulatedRun, record_spec},
    spawn_on_host,
    successors::run_successor,
};
use crate::{
    require,
    seeded::{succession::get_designations, world::World},
};
use bytes::Bytes;
use compute_protocol::{Run, StopDecision};
use futures::channel::oneshot;
use rpc::{
    ErrorKind, Request,
    compute::{
        HandOverCompute, HandOverOutcome, RevokeCompute, StopCompute, StopMode, UpdateCompute,
    },
    encoding::{decode_value, encode_value},
    succession::WatchWriter,
};
use std::rc::Rc;
use types::{NodeAddress, Term};

const METHODS: [&str; 4] = [
    StopCompute::METHOD,
    RevokeCompute::METHOD,
    HandOverCompute::METHOD,
    WatchWriter::METHOD,
];

/// Returns `None` if the caller must answer `method` itself.
pub async fn send_request(
    world: &Rc<World>,
    node: &NodeAddress,
    method: &'static str,
    body: &Bytes,
) -> Option<rpc::Result<Bytes>> {
    let host = super::get_host(node);
    if method == UpdateCompute::METHOD {
        let request: UpdateCompute = decode_value(body).ok()?;
        record_spec(world, host, &request.spec);
    }
    if !METHODS.contains(&method) {
        return None;
    }
    let (sender, mut receiver) = oneshot::channel();
    let is_late = world.draw_fault(0.3);
    let (owner, node, body) = (world.clone(), node.clone(), body.clone());
    spawn_on_host(world, host, async move {
        owner
            .sleep_on_host(host, 0..if is_late { 3000 } else { 2 })
            .await;
        let _ = sender.send(handle_request(&owner, &node, method, &body).await);
    });
    if is_late {
        world.record_event("late request", method);
        receiver.close();
    }
    let no_response = || ErrorKind::Unavailable.with_message("no response");
    Some(receiver.await.unwrap_or_else(|_| Err(no_response())))
}

async fn handle_request(
    world: &Rc<World>,
    node: &NodeAddress,
    method: &str,
    body: &Bytes,
) -> rpc::Result<Bytes> {
    let host = super::get_host(node);
    let process = &world.hosts[host].process;
    match method {
        StopCompute::METHOD => {
            let request: StopCompute = decode_value(body)?;
            let decision = process.borrow().registry.plan_stop(&request)?;
            if let StopDecision::Stop(run) = decision {
                get_designations(world, node).retire_branch(request.key);
                let generation = request.writer_generation.unwrap_or(u32::MAX);
                stop_run(world, run, request.mode, generation, request.term_max).await;
            }
            encode_value(&())
        }
        RevokeCompute::METHOD => {
            let request: RevokeCompute = decode_value(body)?;
            let generation = request.writer_generation;
            process
                .borrow_mut()
                .oracle
                .record_generation((request.key, generation));
            let stop = process.borrow_mut().registry.revoke_generations(&request);
            if let Some((run, mode)) = stop {
                stop_run(world, Some(run), mode, generation - 1, None).await;
            }
            encode_value(&())
        }
        HandOverCompute::METHOD => {
            encode_value(&hand_over_compute(world, host, decode_value(body)?).await)
        }
        _ => {
            spawn_on_host(
                world,
                host,
                run_successor(world.clone(), decode_value(body)?),
            );
            encode_value(&())
        }
    }
}

async fn hand_over_compute(
    world: &World,
    host: usize,
    request: HandOverCompute,
) -> HandOverOutcome {
    let (process, generation) = (&world.hosts[host].process, request.writer_generation);
    let assignment = (request.key, generation);
    if !process.borrow_mut().registry.begin_handover(&request) {
        return HandOverOutcome::Declined;
    }
    // The open transactions end.
    world.sleep_on_host(host, 0..200).await;
    let run = process.borrow().registry.get_assigned_run(assignment);
    stop_run(world, run, StopMode::Suspend, generation, None).await;
    let (mut process, now) = (process.borrow_mut(), world.get_time());
    process.registry.end_handover(assignment, true, now);
    process.oracle.record_handover(assignment, now);
    HandOverOutcome::Suspended
}

/// The two limits tell which runs the request's sender can have meant.
async fn stop_run(
    world: &World,
    run: Option<Rc<SimulatedRun>>,
    mode: StopMode,
    generation_max: u32,
    term_max: Option<Term>,
) {
    let Some(run) = run else { return };
    let check_limits = || {
        require!(
            run.get_writer_generation() <= generation_max
                && run.get_term() <= term_max.or(run.get_term()),
            "a request for generation {generation_max} and term {term_max:?} stops a later compute"
        );
        Ok(())
    };
    world.check_result(check_limits());
    world.record_event("requested stop", generation_max);
    run.request_stop(mode);
    while !run.has_exited() {
        world.scheduler.sleep(world.draw_duration(0..20)).await;
    }
}
