//! Runs the controller's promotion, and tells the oracle which writers each step must have ended.

use super::Controller;
use catalog::{Authority, ClientRequest, OperationId, Refusal, TenantRecord};
use control_protocol::{
    RecordChange, Storage,
    error::Result,
    fences,
    promotion::{self, Exchange, Promotion, PromotionEnvironment, Write},
};
use std::sync::Arc;
use types::{BranchId, Term};

impl PromotionEnvironment for Controller {
    async fn check_sequences(&self, _: &Arc<TenantRecord>, ids: [BranchId; 2]) -> Result<()> {
        for id in ids {
            self.complete_promotion(id).await?;
        }
        Ok(())
    }

    /// `run_promotion` stands for the job.
    async fn exchange_before_job(
        &self,
        tenant: &TenantRecord,
        exchange: Exchange,
    ) -> Result<Arc<TenantRecord>> {
        Ok(promotion::exchange_names(self, tenant, exchange, || Ok(())).await?)
    }

    fn copy_working_set(&self, _: &TenantRecord, _: BranchId, _: BranchId) {}

    /// While `change` passes, it can take effect at any time, so no writer that a route reaches may hold a lease.
    async fn write_names(&self, tenant: &TenantRecord, change: impl RecordChange) -> Write {
        let mut exchanged = tenant.clone();
        change(&mut exchanged)?;
        let ids = tenant.branches.keys().copied();
        let ids = Vec::from_iter(
            ids.filter(|id| tenant.branches[id].name != exchanged.branches[id].name),
        );
        if self.world.draw_fault(0.3) {
            self.reopen_and_close(tenant, ids.clone()).await?;
        }
        // Another controller can reopen a branch after the next read, which fails the exchange.
        let routes = Vec::from_iter(ids.iter().map(|id| {
            let spec = tenant.build_log_spec(&tenant.branches[id]);
            (
                self.world.update_oracle(&spec, |it| it.routed_generation),
                spec,
            )
        }));
        change(&mut TenantRecord::clone(&*self.get_record().await))?;
        for (generation, spec) in routes {
            let term = Term::new(generation + 1, 0);
            self.world
                .update_oracle(&spec, |it| it.log.record_fence(term));
        }
        self.world.record_event("closed branch", &ids);
        self.world.sleep_on_host(self.host, 0..300).await;
        self.update_tenant(tenant, change).await
    }
}

impl Controller {
    /// `ids` are the promoted branch and the replaced one.
    pub(super) async fn run_promotion(
        &self,
        record: &TenantRecord,
        operation: OperationId,
        ids: [BranchId; 2],
    ) -> Result<()> {
        let promotion = Promotion {
            reset_time: None,
            request: ClientRequest {
                operation,
                authority: Authority::Tenant,
                expected: Default::default(),
            },
            names: ids.map(|id| record.branches[&id].name.clone()),
            skips_sequences: self.world.draw_fault(0.5),
        };
        let steps = promotion::promote_branch(self, Arc::new(record.clone()), promotion);
        if let Some(promoted) = self.attempt_operation(steps).await
            && promoted.find_promotion(operation).is_some()
        {
            self.expect_fences(&promoted, ids);
        }
        // The request continues, or a maintenance job does after its failure.
        self.attempt_operation(self.complete_promotion(ids[0]))
            .await;
        Ok(())
    }

    async fn complete_promotion(&self, id: BranchId) -> Result<()> {
        let record = &self.get_record().await;
        let merge = |_, replaced| async move {
            // A value that the replaced branch's writer drew after the merge would repeat.
            self.expect_fences(record, [id, replaced]);
            self.world.record_event("merged sequences", (id, replaced));
            Ok(())
        };
        promotion::complete_promotion(self, record, id, merge)
            .await
            .map(drop)
    }

    /// A route lookup reopens the branches, and another promotion closes them again.
    async fn reopen_and_close(&self, tenant: &TenantRecord, ids: Vec<BranchId>) -> Write {
        let reopening = fences::complete_fences(self, &Arc::new(tenant.clone())).await;
        reopening.map_err(|_| Refusal::Overdue)?;
        self.world.record_event("reopened branch", &ids);
        let close = move |record: &mut TenantRecord| {
            ids.iter()
                .try_for_each(|id| record.get_live_branch(*id).map(drop))?;
            ids.iter().try_for_each(|id| record.close_branch(*id))
        };
        self.update_tenant(tenant, close).await
    }

    /// From now on, no writer below the generations of `record` may hold a lease.
    fn expect_fences(&self, record: &TenantRecord, ids: [BranchId; 2]) {
        for branch in ids.map(|id| &record.branches[&id]) {
            let term = Term::new(branch.writer_generation, 0);
            self.world
                .update_oracle(&record.build_log_spec(branch), |it| {
                    it.log.record_fence(term)
                });
        }
    }
}
