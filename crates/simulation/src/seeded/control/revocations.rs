//! Deletions, promotions and password rotations, each of which must also cover a branch's successors.

use super::Controller;
use catalog::{BranchRecord, OperationId, PasswordSeed, TenantRecord};
use control_protocol::{Storage, computes, error::Result, fences};
use std::{sync::Arc, time::Duration};
use types::Term;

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
        let deleted = self
            .update_tenant(record, move |record| record.delete_branch(id, time))
            .await?;
        self.check_revocation("deletion with a successor", &deleted, branch)
            .await;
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
        let update = self.update_tenant(record, move |record| {
            if record.find_promotion(operation).is_none() {
                let name = record.choose_free_name("replaced");
                record.promote_branch(operation, id, replaced_id, &name, PasswordSeed(0))?;
            }
            record.finish_promotion(id)
        });
        let updated = update.await?;
        for branch in [promoted, replaced] {
            self.check_revocation("promotion with a successor", &updated, branch)
                .await;
        }
        Ok(())
    }

    /// After a successful revocation, neither the writer of `previous` nor a successor may hold a lease.
    async fn check_revocation(
        &self,
        event: &'static str,
        record: &Arc<TenantRecord>,
        previous: &BranchRecord,
    ) {
        let revocation = fences::revoke_writer(self, record, previous.id);
        if self.attempt_operation(revocation).await.is_none() {
            return;
        }
        let successors = previous.successors.iter();
        let generation = successors
            .map(|successor| successor.writer_generation)
            .max();
        generation.inspect(|generation| self.world.record_event(event, (previous.id, generation)));
        let term = Term::new(generation.unwrap_or(previous.writer_generation) + 1, 0);
        self.world
            .update_oracle(&record.build_log_spec(previous), |oracle| {
                oracle.log.record_fence(term)
            });
    }

    /// After a successful rotation, no writer may admit a client with an earlier password.
    pub(super) async fn rotate_passwords(&self, record: &TenantRecord) -> Result<()> {
        let update = self.update_tenant(record, |record| {
            record.rotate_passwords(&record.password_key.clone());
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
