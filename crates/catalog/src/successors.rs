//! The changes of a branch's designated successors. No I/O.

use crate::{Refusal, TenantRecord};
use types::{BranchId, DesignationId, NodeAddress, Successor};

/// Processes that died stay listed until the writer generation changes.
const SUCCESSOR_COUNT_MAX: usize = 64;

impl TenantRecord {
    /// Reserves a generation for `host`, unless the branch has left writer generation `generation`.
    pub fn add_successor(
        &mut self,
        id: BranchId,
        generation: u32,
        host: &NodeAddress,
        designation: DesignationId,
    ) -> Result<(), Refusal> {
        let branch = self.get_live_branch(id)?;
        if branch.writer_generation == generation
            && branch.successors.len() < SUCCESSOR_COUNT_MAX
            && branch
                .successors
                .iter()
                .all(|it| it.designation != designation)
        {
            let successor = Successor {
                host: host.clone(),
                designation,
                writer_generation: branch.get_reserved_generation() + 1,
            };
            self.get_branch_mut(id)?.successors.push(successor);
        }
        Ok(())
    }

    /// The process of each of `designations` must have retired it unused.
    pub fn remove_successors(
        &mut self,
        id: BranchId,
        designations: &[DesignationId],
    ) -> Result<(), Refusal> {
        let successors = &mut self.get_branch_mut(id)?.successors;
        successors.retain(|successor| !designations.contains(&successor.designation));
        Ok(())
    }
}
