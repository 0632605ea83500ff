//! Standbys on the production layer store, beside owners that flush, compact, delete and change.

use super::{
    compute::RECORD_BYTES,
    control::Controller,
    page_node::{KEYS, PageNode},
    world::World,
};
use crate::{Violation, require};
use control_protocol::{
    ClusterView,
    shards::{ShardChange, apply_changes},
};
use layers::JoinOutcome;
use node::Role;
use std::rc::Rc;
use types::{Lsn, PageShard};

/// Replaces the standby again and again until the faults end, and returns the last one.
pub async fn run_standbys(world: &Rc<World>) -> PageNode {
    let controller = Controller::new(world);
    loop {
        let (record, topology) = (controller.get_record().await, controller.get_topology());
        let nodes = Vec::from_iter(topology.iter_role(Role::PageNode));
        let (shard, standby) = (
            &record.page_shards[0],
            &world.draw_choice(&nodes).record.node,
        );
        if !topology.is_down(&shard.node) {
            let change = ShardChange::new(&record, 0, &shard.node, Some(standby));
            controller
                .attempt_operation(apply_changes(&controller, &record, vec![change]))
                .await;
        }
        let node = PageNode::new(
            world,
            Controller::new(world),
            shard.assignment_generation,
            true,
        );
        let crash_time = world.get_time() + world.draw_duration(0..12_000);
        while world.get_time() < crash_time {
            if !world.is_fault_phase() {
                return node;
            }
            let pause_milliseconds_max = world.draw_choice(&[50, 50, 200, 1000]);
            world
                .scheduler
                .sleep(world.draw_duration(0..pause_milliseconds_max))
                .await;
            world.check_result(node.run_standby_step().await);
        }
    }
}

pub fn check_takeover(
    world: &World,
    previous: &PageShard,
    next: &PageShard,
) -> Result<(), Violation> {
    if let Some(standby) = previous
        .standby
        .as_ref()
        .filter(|_| next.node != previous.node)
    {
        world.record_event("standby takeover", next.assignment_generation);
        require!(next.node == *standby, "a takeover passed over the standby");
        require!(
            next.assignment_generation > previous.assignment_generation,
            "a takeover kept the generation"
        );
    }
    Ok(())
}

impl PageNode {
    /// An error is allowed, because the owner may have deleted a run; a wrong value is not.
    async fn run_standby_step(&self) -> Result<(), Violation> {
        let (world, store) = (&self.world, &self.controller.store);
        require!(
            !store.has_written.get(),
            "a standby wrote to the object store"
        );
        let record = self.controller.get_record().await;
        let branch = world.draw_choice(&Vec::from_iter(record.iter_branches()));
        let result = self.ingest_lineage(&record, branch).await;
        self.follow_manifests().await;
        let Ok(layers) = result else {
            return Ok(());
        };
        if world.draw_fault(0.1) {
            // A page node does this before it closes any idle branch.
            let flush = async {
                layers
                    .flush_memtables()
                    .await
                    .and(layers.wait_for_compaction().await)
            };
            let _ = store.run_operation(flush).await;
        }
        let ingested_lsn = layers.get_ingested_lsn();
        let offset = world.draw_choice(&[1, 0, 0, -1, -4, -16, -64]) * RECORD_BYTES as i64;
        let lsn = Lsn(ingested_lsn.0.saturating_add_signed(offset)).max(branch.start.lsn);
        let Ok(values) = store.run_operation(layers.read_values(&KEYS, lsn)).await else {
            return Ok(());
        };
        require!(
            lsn <= ingested_lsn,
            "a standby answered at {lsn}, which it has not ingested"
        );
        let is_pinned = lsn == branch.start.lsn
            || self
                .controller
                .get_record()
                .await
                .get_pins(branch.id)
                .contains(&lsn);
        require!(
            is_pinned || lsn >= layers.get_horizon(),
            "a standby answered at {lsn}, below the horizon"
        );
        if (branch.start.lsn + 1..lsn).contains(&layers.get_durable_lsn()) {
            world.record_event("standby read across a join", (branch.id, lsn));
        }
        self.check_values(&record, branch, lsn, &values)
    }

    async fn follow_manifests(&self) {
        let branches = self.controller.page_branches.borrow().clone();
        for (id, layers) in branches {
            match self
                .controller
                .store
                .run_operation(layers.follow_manifest())
                .await
            {
                Ok(JoinOutcome::Joined) => self.world.record_event("standby join", id),
                Ok(JoinOutcome::Overtaken) => self.world.record_event("standby overtaken", id),
                Ok(JoinOutcome::Unchanged) | Err(_) => {}
            }
        }
    }

    /// With the latest manifests, a standby must answer every read that an owner does.
    pub async fn check_standby_recovery(self) -> Result<(), Violation> {
        self.follow_manifests().await;
        self.check_all_branches().await
    }
}
