//! Designated successors. They take over at random, so also from writers that are healthy.

use super::{
    control::{Controller, get_host},
    world::World,
};
use catalog::TenantRecord;
use control_protocol::successors::{designate_successor, resolve_successors};
use log_protocol::Designations;
use rpc::succession::AttestDesignation;
use std::{cell::RefMut, rc::Weak, sync::Arc};
use types::{Attestation, BranchId, BranchKey, NodeAddress, Successor};

pub fn get_designations<'a>(world: &'a World, node: &NodeAddress) -> RefMut<'a, Designations> {
    world.hosts[get_host(node)].designations.borrow_mut()
}

/// The host's writers keep running, as if the address had gone to another machine.
pub fn restart_host(world: &World, node: &NodeAddress) {
    *get_designations(world, node) = Designations::new(world.draw_number(0..u64::MAX));
}

/// Returns what the successor's host answers, unless that host still runs a writer of the branch.
pub fn poll_successor(world: &World, id: BranchId, successor: &Successor) -> Option<Attestation> {
    let oracles = world.oracles.borrow();
    let mut sessions = oracles[&id].sessions.iter().filter_map(Weak::upgrade);
    let is_running = sessions.any(|session| session.host == get_host(&successor.host));
    (!is_running)
        .then(|| get_designations(world, &successor.host).attest_designation(successor.designation))
}

/// Sometimes the host has restarted, or its reply is lost.
pub fn attest_designation(
    world: &World,
    node: &NodeAddress,
    request: &AttestDesignation,
) -> Attestation {
    if world.draw_fault(0.1) {
        restart_host(world, node);
    }
    let mut designations = get_designations(world, node);
    if request.retires {
        designations.retire_designation(request.key, request.designation);
    }
    if world.draw_fault(0.1) {
        return Attestation::Unknown;
    }
    designations.attest_designation(request.designation)
}

/// Returns the successor that the catalog has published and that record's version, if the attempt succeeds.
pub async fn request_successor(
    controller: &Controller,
    record: Arc<TenantRecord>,
    id: BranchId,
) -> Option<(Successor, u64)> {
    let record = controller
        .attempt_operation(designate_successor(controller, record, id))
        .await?;
    let successor = record.branches[&id].successors.last()?;
    Some((successor.clone(), record.version))
}

pub fn begin_takeover(world: &World, key: BranchKey, successor: &Successor) -> bool {
    let has_begun =
        get_designations(world, &successor.host).begin_campaign(key, successor.designation);
    if has_begun {
        world.record_event("takeover", (key.branch, successor));
    }
    has_begun
}

/// Returns a record that has reached the generation of `successor`, which has campaigned.
pub async fn wait_until_recorded(
    world: &World,
    controller: &Controller,
    id: BranchId,
    successor: &Successor,
) -> Arc<TenantRecord> {
    loop {
        let record = controller.get_record().await;
        let branch = &record.branches[&id];
        if branch.writer_generation >= successor.writer_generation {
            return record;
        }
        if !branch.successors.contains(successor) {
            world.check_result(Err(format!(
                "{successor:?} has campaigned, but is not listed"
            )));
        }
        controller
            .attempt_operation(resolve_successors(controller, record, id, true))
            .await;
    }
}
