//! Designated successors. They take over at random, so also from writers that are healthy.

use super::{
    control::{Controller, get_host},
    world::World,
};
use catalog::TenantRecord;
use control_protocol::successors::{designate_successor, resolve_successors};
use log_protocol::Designations;
use rpc::succession::AttestDesignation;
use std::{cell::RefMut, sync::Arc};
use types::{Attestation, BranchId, BranchKey, NodeAddress, Successor};

pub fn get_designations<'a>(world: &'a World, node: &NodeAddress) -> RefMut<'a, Designations> {
    world.hosts[get_host(node)].designations.borrow_mut()
}

/// Sometimes the host has restarted, or its reply is lost.
pub fn attest_designation(
    world: &World,
    node: &NodeAddress,
    request: &AttestDesignation,
) -> Attestation {
    let mut designations = get_designations(world, node);
    if world.draw_fault(0.1) {
        *designations = Designations::new(world.draw_number(0..u64::MAX));
    }
    if request.retires {
        designations.retire_designation(request.key, request.designation);
    }
    if world.draw_fault(0.1) {
        return Attestation::Unknown;
    }
    designations.attest_designation(request.designation)
}

/// Returns the successor that the catalog has published, if the attempt succeeds.
pub async fn request_successor(
    controller: &Controller,
    record: Arc<TenantRecord>,
    id: BranchId,
) -> Option<Successor> {
    let record = controller
        .attempt_operation(designate_successor(controller, record, id))
        .await?;
    record.branches[&id].successors.last().cloned()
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
