//! Deletions, promotions and password rotations, each of which must also cover a branch's successors.

use super::Controller;
use catalog::{BranchRecord, OperationId, PasswordSeed, TenantRecord, TokenScope};
use control_protocol::{
    ClusterView, RecordChange, Storage, computes, error::Result, fences, revocations,
};
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};
use types::{BranchId, Term};

/// Longer than a run, so that cleanup purges no branch.
const DELETION_TIME_OFFSET: Duration = Duration::from_secs(3600);

impl Controller {
    pub(super) async fn delete_and_undelete(
        &self,
        record: &TenantRecord,
        branch: &BranchRecord,
    ) -> Result<()> {
        let (id, time) = (
            branch.id,
            self.world.get_true_wall_time() + DELETION_TIME_OFFSET,
        );
        let delete = move |record: &mut TenantRecord| record.delete_branch(id, time);
        let deleted = self
            .revoke_writers("deletion with a successor", record, &[id], delete)
            .await?;
        let undelete = move |record: &mut TenantRecord| {
            record.undelete_branch(id, &record.choose_free_name("undeleted"))
        };
        self.update_tenant(&deleted, undelete).await?;
        Ok(())
    }

    pub(super) async fn promote_branch(
        &self,
        record: &TenantRecord,
        promoted: &BranchRecord,
    ) -> Result<()> {
        let replaced = self
            .world
            .draw_choice(&Vec::from_iter(record.iter_branches()));
        let (id, replaced_id) = (promoted.id, replaced.id);
        if id == replaced_id {
            return Ok(());
        }
        let operation = OperationId(self.world.draw_number(2..u64::MAX));
        if self.world.profile.has_closed_branches {
            return self
                .run_promotion(record, operation, [id, replaced_id])
                .await;
        }
        let promote = move |record: &mut TenantRecord| {
            if record.find_promotion(operation).is_none() {
                let name = record.choose_free_name("replaced");
                record.promote_branch(operation, id, replaced_id, &name, PasswordSeed(0))?;
            }
            record.finish_promotion(id)
        };
        self.revoke_writers(
            "promotion with a successor",
            record,
            &[id, replaced_id],
            promote,
        )
        .await
        .map(drop)
    }

    /// Applies `change`, and fences the branches `ids`. After a successful fence, no writer or successor
    /// of the record that `change` replaced may hold a lease.
    async fn revoke_writers(
        &self,
        event: &'static str,
        record: &TenantRecord,
        ids: &[BranchId],
        change: impl RecordChange,
    ) -> Result<Arc<TenantRecord>> {
        // `record` may list a successor that has retired since, and whose generation is reused.
        let (sender, attempts) = mpsc::channel();
        let update = self.update_tenant(record, move |record| {
            let previous = record.clone();
            change(record)?;
            let _ = sender.send((*record != previous).then_some(previous));
            Ok(())
        });
        let updated = update.await?;
        let Some(previous) = attempts.try_iter().last().flatten() else {
            return Ok(updated);
        };
        for branch in ids.iter().map(|id| &previous.branches[id]) {
            let revocation = fences::revoke_writer(self, &updated, branch.id);
            if self.attempt_operation(revocation).await.is_none() {
                continue;
            }
            let generation = branch
                .successors
                .iter()
                .map(|it| it.writer_generation)
                .max();
            generation
                .inspect(|generation| self.world.record_event(event, (branch.id, generation)));
            let term = Term::new(generation.unwrap_or(branch.writer_generation) + 1, 0);
            self.world
                .update_oracle(&previous.build_log_spec(branch), |oracle| {
                    oracle.log.record_fence(term)
                });
        }
        Ok(updated)
    }

    /// After a successful revocation, no log may confirm the tokens of an earlier record.
    async fn revoke_tokens(&self, record: &TenantRecord) -> Result<()> {
        let format_version = self.get_format_version();
        let update = self.update_tenant(record, move |record| {
            record.add_token([0; 32], TokenScope::Tenant, record.token_generation)?;
            record.revoke_tokens(format_version);
            Ok(())
        });
        revocations::store_revocation(self, &*update.await?).await?;
        if revocations::confirm_tokens(self, record).await {
            let violation = format!(
                "the revoked tokens of catalog version {} are accepted",
                record.version
            );
            self.world.check_result(Err(violation));
        }
        self.world.record_event("refused token", record.version);
        Ok(())
    }

    /// After a successful rotation, no writer may admit a client with an earlier password.
    pub(super) async fn rotate_passwords(&self, record: &TenantRecord) -> Result<()> {
        if self.world.profile.has_closed_branches && self.world.draw_fault(0.5) {
            return self.revoke_tokens(record).await;
        }
        let format_version = self.get_format_version();
        let update = self.update_tenant(record, move |record| {
            record.rotate_passwords(&record.password_key.clone(), format_version);
            Ok(())
        });
        let rotated = update.await?;
        computes::distribute_password(self, &rotated).await?;
        for branch in rotated.iter_branches() {
            let version = branch.log_configuration.get_credentials_version();
            self.world
                .update_oracle(&rotated.build_log_spec(branch), |oracle| {
                    oracle.credentials_version_min = oracle.credentials_version_min.max(version);
                });
            if !branch.successors.is_empty() {
                self.world
                    .record_event("rotation with a successor", (branch.id, version));
            }
        }
        Ok(())
    }
}
