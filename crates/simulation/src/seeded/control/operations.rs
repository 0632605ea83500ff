//! Calls a controller's procedures at random. Any of them may fail; the oracles judge their effects.

use super::Controller;
use crate::{
    fixture::{LOG_KEY, build_tenant},
    seeded::{
        compute::run_computes,
        disk_faults::destroy_disk,
        world::{FAULT_PHASE_END, World},
    },
};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, assignments, clock::run_until_timeout, error::Result, fences, logs, members,
    retention, successors,
};
use std::{pin::pin, rc::Rc, sync::Arc, time::Duration};

const BRANCH_COUNT_MAX: usize = 4;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn create_tenant(controller: &Controller) -> Result<()> {
    let (mut record, topology) = (build_tenant(), controller.get_topology());
    let main = Arc::make_mut(
        record
            .branches
            .get_mut(&LOG_KEY.branch)
            .expect("the first branch must exist"),
    );
    main.log_configuration = topology.choose_log_configuration(main.id)?;
    main.compute_host = topology.choose_compute_host(main.id)?.record.node.clone();
    controller
        .store
        .run_operation(controller.catalog.create_tenant(record))
        .await?;
    Ok(())
}

/// Performs random operations until the faults end.
pub async fn run_operations(world: Rc<World>) {
    // The client has a cache of its own, so the controller's can be outdated.
    let (controller, client) = (Controller::new(&world), Controller::new(&world));
    let mut computes = Vec::new();
    loop {
        world.sleep_on_host(controller.host, 0..600).await;
        if !world.is_fault_phase() {
            // The computes of the branches that this controller created keep running.
            return std::future::pending().await;
        }
        let record = client.get_record().await;
        let branch = world.draw_choice(&record.iter_branches().collect::<Vec<_>>());
        match world.draw_number(0..17) {
            _ if record.get_live_branch(branch.id).is_err() => {}
            0..5 if record.branches.len() < BRANCH_COUNT_MAX => {
                let result = controller.request_copy(&record, branch).await;
                if let Ok(Some(id)) = result {
                    computes.push(world.scheduler.spawn_task(run_computes(world.clone(), id)));
                }
                world.check_result(result.map(drop));
            }
            0..5 => drop(
                controller
                    .attempt_operation(logs::resolve_head(&controller, &record, branch))
                    .await,
            ),
            5 | 6 => drop(
                controller
                    .attempt_operation(controller.move_writer(&record, branch))
                    .await,
            ),
            7 if world.draw_fault(0.5) => {
                let end = world.get_time() + world.draw_duration(0..1000);
                destroy_disk(&world, end.min(FAULT_PHASE_END));
            }
            7 | 8 => drop(
                controller
                    .attempt_operation(logs::confirm_members(&controller, &record, branch))
                    .await,
            ),
            14 => drop(controller.delete_and_undelete(&record, branch).await),
            15 => drop(controller.promote_branch(&record, branch).await),
            16 => drop(
                controller
                    .attempt_operation(controller.rotate_passwords(&record))
                    .await,
            ),
            _ => drop(
                controller
                    .attempt_operation(controller.drain_members(&record, branch))
                    .await,
            ),
        }
        controller.set_draining_nodes(&[]);
        controller.set_suspected_node(None);
    }
}

impl Controller {
    /// Sometimes drops `operation` midway, as a crash or a change of the topology does.
    pub async fn attempt_operation<T>(
        &self,
        operation: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let timeout = if self.world.draw_fault(0.2) {
            self.world.draw_duration(0..200)
        } else {
            OPERATION_TIMEOUT
        };
        run_until_timeout(self, timeout, Box::pin(operation))
            .await?
            .ok()
    }

    async fn move_writer(&self, record: &Arc<TenantRecord>, branch: &BranchRecord) -> Result<()> {
        if !branch.successors.is_empty() && self.world.draw_fault(0.5) {
            let record = successors::record_takeover(self, record.clone(), branch.id).await?;
            return successors::resolve_successors(self, record, branch.id, false)
                .await
                .map(drop);
        }
        if self.world.draw_fault(0.5) {
            self.set_suspected_node(Some(&branch.compute_host));
            let record = if self.world.profile.has_host_returns {
                self.fail_over_returning_host(record, branch).await?
            } else {
                assignments::fail_over(self, record.clone(), Some(branch.id)).await?
            };
            return fences::complete_fences(self, &record).await;
        }
        self.set_draining_nodes(std::slice::from_ref(&branch.compute_host));
        if let Some(plan) =
            assignments::plan_assignment_moves(self, &self.get_topology(), record, false).await
        {
            assignments::move_assignments(self, record.clone(), plan).await?;
            self.world.record_event("hand-over", branch.id);
        }
        Ok(())
    }

    /// The host returns before the failover ends.
    async fn fail_over_returning_host(
        &self,
        record: &Arc<TenantRecord>,
        branch: &BranchRecord,
    ) -> Result<Arc<TenantRecord>> {
        let world = &self.world;
        let mut failover = pin!(assignments::fail_over(
            self,
            record.clone(),
            Some(branch.id)
        ));
        if let Some(result) =
            run_until_timeout(self, world.draw_duration(0..60), &mut failover).await
        {
            return result;
        }
        self.set_suspected_node(None);
        let updated = failover.await?;
        if updated.get_branch(branch.id)?.compute_host == branch.compute_host {
            world.record_event("withdrawn failover", branch.id);
        }
        Ok(updated)
    }

    async fn drain_members(
        &self,
        record: &Arc<TenantRecord>,
        branch: &BranchRecord,
    ) -> Result<members::RepairOutcome> {
        if branch.log_configuration.is_parked() {
            return self.repair_logs(record.clone()).await;
        }
        let choose_node = |_| {
            self.world
                .draw_choice(&branch.log_configuration.members)
                .node
        };
        let nodes: Vec<_> = (0..self.world.draw_choice(&[0, 1, 1, 2]))
            .map(choose_node)
            .collect();
        self.set_draining_nodes(&nodes);
        self.repair_logs(record.clone()).await
    }

    pub async fn repair_logs(&self, record: Arc<TenantRecord>) -> Result<members::RepairOutcome> {
        let repair = members::Repair {
            topology: &self.get_topology(),
            targets: &Default::default(),
            is_urgent: false,
        };
        members::repair_logs(self, record, repair).await
    }

    pub async fn remove_expired_history(&self, record: Arc<TenantRecord>) -> Result<()> {
        let time = retention::read_cleanup_time(self).await?;
        let record = retention::advance_horizons(self, record, time)
            .await?
            .tenant;
        for branch in retention::iter_collectable_branches(&record) {
            retention::collect_garbage(self, &record, branch, record.get_pins(branch.id)).await?;
            self.world
                .record_event("cleanup", (branch.id, branch.horizon.cut.lsn));
        }
        Ok(())
    }
}
