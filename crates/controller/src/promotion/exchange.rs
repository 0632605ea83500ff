//! The two catalog writes that give a promoted branch its name, and the fence between them.

use crate::{Controller, maintenance::JobDeadline};
use catalog::{ClientRequest, PasswordSeed, Refusal, TenantRecord};
use control_protocol::{closed_branches::fence_closed_branches, fork::format_compact_time};
use std::sync::Arc;
use types::{BranchId, Timestamp};

/// Leaves room in a name for the suffix that a promotion adds.
const REPLACED_NAME_PREFIX_BYTES_MAX: usize = 32;

#[derive(Clone)]
pub struct Exchange {
    pub request: ClientRequest,
    /// The promoted branch and the replaced one.
    pub ids: [BranchId; 2],
    pub names: [String; 2],
    pub skips_sequences: bool,
    /// The merge of the sequences needs the replaced branch's log.
    pub archives_log: bool,
}

impl Exchange {
    pub async fn exchange_names(
        self,
        controller: &Controller,
        tenant: &TenantRecord,
        deadline: JobDeadline,
    ) -> Result<Arc<TenantRecord>, catalog::Error> {
        let (request, [promoted, replaced], exchange) = (self.request, self.ids, self.clone());
        let closure = controller.catalog.update_tenant(tenant, move |record| {
            record.check_preconditions(request.operation, &request.expected)?;
            if record.is_applied(request.operation) {
                return Ok(());
            }
            exchange.check_branches(record)?;
            deadline.check_attempt()?;
            for id in exchange.ids {
                record.close_branch(id)?;
            }
            Ok(())
        });
        let tenant = closure.await?;
        let check_fences = fence_closed_branches(controller, &tenant, self.ids).await;
        let check_fences = check_fences.map_err(|error| Refusal::FailedFence {
            reason: error.to_string(),
        })?;
        if self.archives_log && !tenant.is_applied(request.operation) {
            super::archive_log(controller, &tenant, replaced).await?;
        }
        let name = &self.names[1];
        let prefix = &name[..name.len().min(REPLACED_NAME_PREFIX_BYTES_MAX)];
        let base = format!("{prefix}-before-{}", format_compact_time(Timestamp::now()));
        let seed = PasswordSeed::generate();
        let update = controller.update_once(&tenant, request, Some(promoted), move |record| {
            self.check_branches(record)?;
            check_fences(record)?;
            let name = record.choose_free_name(&base);
            record.promote_branch(request.operation, promoted, replaced, &name, seed)?;
            if !record.has_pending_sequences(replaced) {
                record.finish_promotion(replaced)?;
            }
            if self.skips_sequences {
                record.finish_promotion(promoted)?;
            }
            Ok(())
        });
        update.await
    }

    fn check_branches(&self, record: &TenantRecord) -> Result<(), Refusal> {
        for (name, id) in self.names.iter().zip(self.ids) {
            record.find_expected_branch(name, Some(id), self.request.authority)?;
        }
        let is_pending = |id| record.has_pending_sequences(id);
        if !self.skips_sequences && self.ids.into_iter().any(is_pending) {
            return Err(Refusal::Outdated);
        }
        Ok(())
    }
}
