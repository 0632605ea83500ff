//! The major version of a branch, and the changes with which an upgrade replaces it. No I/O.
//!
//! An upgrade adds a child of the branch. The child is deleted from its first moment, so that nothing reaches
//! its unfinished log, and cleanup removes it if the upgrade is interrupted.

use crate::{
    BranchRecord, BranchState, NewBranch, OperationId, PasswordSeed, Refusal, TenantRecord,
    TokenScope,
};
use std::sync::Arc;
use types::upgrade::Upgrade;
use types::{BranchId, Lsn, MajorVersion, Timestamp};

impl BranchRecord {
    /// Returns whether an upgrade keeps this branch closed.
    pub fn is_upgrading(&self) -> bool {
        self.closure_renewal_count > 0 && self.is_closed()
    }

    /// Returns the upgrade of a child that starts at `lsn` in this branch's own log.
    pub(crate) fn inherit_upgrade(&self, lsn: Lsn) -> Result<Option<Upgrade>, Refusal> {
        match self.upgrade {
            Some(upgrade) if lsn < upgrade.end_lsn => Err(Refusal::UnfinishedUpgrade),
            upgrade => Ok(upgrade),
        }
    }
}

impl TenantRecord {
    pub fn get_postgres_version(&self, branch: &BranchRecord) -> MajorVersion {
        self.get_postgres_version_at(branch, Lsn::MAX)
    }

    /// Returns the version of the state at `lsn` in the lineage of `branch`.
    pub fn get_postgres_version_at(&self, branch: &BranchRecord, lsn: Lsn) -> MajorVersion {
        let upgrade = branch.upgrade.filter(|upgrade| upgrade.start_lsn < lsn);
        upgrade.map_or(self.postgres_major_version, |it| it.postgres_version)
    }

    /// Returns the upgrade in the lineage of `branch`, and the ancestor whose log ends at its start.
    pub fn find_upgrade_source<'a>(
        &'a self,
        branch: &'a BranchRecord,
    ) -> Option<(Upgrade, &'a BranchRecord)> {
        let upgrade = branch.upgrade?;
        let source = self.iter_lineage(branch).find(|it| it.upgrade.is_none())?;
        Some((upgrade, source))
    }

    /// Closes branch `id`, or shows that the upgrade which has closed it still runs.
    pub fn renew_closure(&mut self, id: BranchId) -> Result<(), Refusal> {
        self.close_branch(id)?;
        self.get_branch_mut(id)?.closure_renewal_count += 1;
        Ok(())
    }

    /// Adds the child whose log will begin with `upgrade`. It counts as deleted at `deleted_at`.
    pub fn add_upgrade_copy(
        &mut self,
        new: NewBranch,
        upgrade: Upgrade,
        deleted_at: Timestamp,
    ) -> Result<(), Refusal> {
        let id = new.id;
        if self.find_created_branch(new.operation).is_none() {
            self.add_branch(new)?;
            let copy = self.get_branch_mut(id)?;
            copy.state = BranchState::Deleted { at: deleted_at };
            copy.upgrade = Some(upgrade);
        }
        Ok(())
    }

    /// Returns whether an upgrade of branch `id` may still be writing its copy.
    pub fn has_upgrade_copy(&self, id: BranchId) -> bool {
        self.iter_branches().any(|copy| {
            copy.parent == Some(id)
                && copy.upgrade.is_some_and(|upgrade| !upgrade.is_complete())
                && matches!(copy.state, BranchState::Deleted { .. })
        })
    }

    /// Starts the purge of the copy `id`, unless its upgrade has completed.
    pub fn discard_upgrade_copy(&mut self, id: BranchId, now: Timestamp) {
        if let Ok(copy) = self.get_branch_mut(id)
            && copy.upgrade.is_some_and(|upgrade| !upgrade.is_complete())
            && matches!(copy.state, BranchState::Deleted { .. })
        {
            copy.state = BranchState::Purging { at: now };
            copy.revoke_writers();
        }
    }

    /// Promotes `copy`, whose upgrade ends at `end_lsn`, over `replaced`. The copy also takes that branch's
    /// expiry and its relations to other branches and to tokens.
    pub fn complete_upgrade(
        &mut self,
        operation: OperationId,
        [copy, replaced]: [BranchId; 2],
        end_lsn: Lsn,
        replaced_name: &str,
        replaced_seed: PasswordSeed,
    ) -> Result<(), Refusal> {
        let previous = self.get_live_branch(replaced)?.clone();
        previous.check_unprotected()?;
        self.check_name_is_free(replaced_name)?;
        if !matches!(self.get_branch(copy)?.state, BranchState::Deleted { .. }) {
            return Err(Refusal::Overdue);
        }
        let branch = self.get_branch_mut(copy)?;
        branch.state = BranchState::Live;
        branch.source = previous.source;
        branch.manager = previous.manager;
        branch.history_start = previous.history_start;
        if let Some(upgrade) = &mut branch.upgrade {
            upgrade.end_lsn = end_lsn;
        }
        self.promote_branch(operation, copy, replaced, replaced_name, replaced_seed)?;
        self.finish_promotion(copy)?;
        if self.settings.may_have_slots {
            self.invalidate_slots(copy, operation, None)?;
        }
        for id in [copy, replaced] {
            self.get_branch_mut(id)?.expires_at = previous.expires_at;
        }
        for branch in self.branches.values_mut() {
            if branch.source == Some(replaced) {
                Arc::make_mut(branch).source = Some(copy);
            }
        }
        for scope in self.tokens.values_mut() {
            if let TokenScope::CopiesOf { source, .. } = scope
                && *source == replaced
            {
                *source = copy;
            }
        }
        Ok(())
    }
}
