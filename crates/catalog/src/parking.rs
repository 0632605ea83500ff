//! The changes that take the members from an idle branch's log, and give it new ones. No I/O.
//!
//! A log is *open*, *sealed* or *parked*. Each step raises the generation of its configuration, and
//! applies only to the generation that its caller has seen.

use crate::{BranchRecord, BranchState, Refusal, TenantRecord};
use types::{BranchId, LogBase, LogConfiguration, NodeAddress};

impl BranchRecord {
    /// Returns whether log nodes hold this branch's log, and repair must keep three copies of it.
    pub fn has_active_log(&self) -> bool {
        !self.log_configuration.is_parked() && !matches!(self.state, BranchState::Purging { .. })
    }
}

impl TenantRecord {
    pub fn has_active_log(&self) -> bool {
        self.iter_branches().any(BranchRecord::has_active_log)
    }

    /// Revokes the writers of the log of `idle`, and admits no other. Refuses if the branch has
    /// changed its writer or its members since.
    pub fn seal_log(&mut self, idle: &BranchRecord) -> Result<(), Refusal> {
        let branch = self.get_branch(idle.id)?;
        if branch.log_configuration.is_sealed {
            return Ok(());
        }
        if branch.writer_generation != idle.writer_generation
            || branch.log_configuration != idle.log_configuration
        {
            return Err(Refusal::Outdated);
        }
        let branch = self.get_branch_mut(idle.id)?;
        branch.log_configuration = branch.log_configuration.build_successor(true);
        branch.revoke_writers();
        Ok(())
    }

    /// The caller has fixed the log's end at `base` under the configuration `sealed`, and archived it.
    pub fn park_log(
        &mut self,
        id: BranchId,
        sealed: &LogConfiguration,
        base: LogBase,
    ) -> Result<(), Refusal> {
        let branch = self.get_branch(id)?;
        if branch.log_configuration.is_parked() {
            return Ok(());
        }
        if branch.log_configuration != *sealed {
            return Err(Refusal::Outdated);
        }
        // A recorded fence would reopen a branch that a promotion has closed.
        if !branch.is_closed() {
            self.record_fence(id, base.writer_generation);
        }
        self.get_branch_mut(id)?.log_configuration = sealed.build_parked(base);
        Ok(())
    }

    /// Admits a writer of a new generation. A parked log gets the members of `placement`, and its
    /// compute moves to `host`. A log that is only sealed keeps both.
    pub fn open_log(
        &mut self,
        id: BranchId,
        placement: &LogConfiguration,
        host: &NodeAddress,
    ) -> Result<(), Refusal> {
        if !self.get_live_branch(id)?.log_configuration.is_sealed {
            return Ok(());
        }
        let branch = self.get_branch_mut(id)?;
        let was_fenced = !branch.is_fence_pending();
        // The terms of the current generation belong to the seal.
        branch.revoke_writers();
        let (configuration, generation) = (&branch.log_configuration, branch.writer_generation);
        if !configuration.is_parked() {
            branch.log_configuration = configuration.build_successor(false);
            return Ok(());
        }
        branch.log_configuration = configuration.build_unparked(placement, generation);
        branch.compute_host = host.clone();
        if was_fenced {
            branch.fenced_generation = generation;
        }
        Ok(())
    }
}
