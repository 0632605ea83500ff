//! Parks logs at random, whether or not a writer runs, and reads heads through outdated records.

use super::Controller;
use crate::{Violation, require, seeded::world::World};
use catalog::TenantRecord;
use control_protocol::{error::Result, logs, parking};
use std::{rc::Rc, sync::Arc};
use types::{BranchId, LogSpec};

pub async fn park_logs(world: Rc<World>) {
    let controller = Controller::new(&world);
    let mut records = Vec::new();
    loop {
        world.sleep_on_host(controller.host, 0..500).await;
        let record = controller.get_record().await;
        if !world.is_fault_phase() {
            return;
        }
        let branch = world.draw_choice(&Vec::from_iter(record.iter_branches()));
        if world.draw_fault(0.5) {
            let attempt = parking::park_log(&controller, &record, branch);
            controller.attempt_operation(attempt).await;
        }
        records.push(record.clone());
        let check = check_head(&controller, world.draw_choice(&records));
        if let Some(result) = controller.attempt_operation(check).await {
            world.check_result(result);
        }
    }
}

async fn check_head(
    controller: &Controller,
    record: Arc<TenantRecord>,
) -> Result<std::result::Result<(), Violation>> {
    let world = &controller.world;
    let branch = world.draw_choice(&Vec::from_iter(record.iter_branches()));
    let spec = record.build_log_spec(branch);
    let acknowledged_lsn = world.update_oracle(&spec, |oracle| oracle.log.acknowledged_lsn);
    let head = logs::resolve_head(controller, &record, branch).await?;
    if spec.configuration.is_parked() && !head.is_sealed {
        world.record_event("head after a wake", branch.id);
    }
    Ok((head.position.lsn >= acknowledged_lsn)
        .then_some(())
        .ok_or_else(|| format!("{head:?} is below {acknowledged_lsn}")))
}

/// The position at which a published log was parked is archived, and covers every commit of its writers.
pub(super) fn check_base(world: &World, spec: &LogSpec) -> std::result::Result<(), Violation> {
    let Some(base) = &spec.configuration.base else {
        return Ok(());
    };
    world.update_oracle(spec, |oracle| {
        let archived_lsn = oracle.archived_lsn;
        require!(
            base.lsn <= archived_lsn,
            "the log is parked at {base:?}, but archived only through {archived_lsn}"
        );
        oracle.log.check_base(base)
    })
}

impl Controller {
    /// Returns a record that admits a writer of branch `id`, unless the wake fails.
    pub async fn wake_branch(&self, record: Arc<TenantRecord>, id: BranchId) -> Arc<TenantRecord> {
        let configuration = &record.branches[&id].log_configuration;
        if !configuration.is_sealed {
            return record;
        }
        if self.world.draw_fault(0.5) {
            // The other procedures find the log parked meanwhile.
            self.world.sleep_on_host(self.host, 0..600).await;
            let record = self.get_record().await;
            return Box::pin(self.wake_branch(record, id)).await;
        }
        let woken = self
            .attempt_operation(parking::wake_log(self, &record, id))
            .await;
        let event = if configuration.is_parked() {
            "wake"
        } else {
            "wake of a sealed log"
        };
        self.world.record_event(event, id);
        woken.flatten().unwrap_or(record)
    }
}
