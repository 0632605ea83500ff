//! Orders the `COMMIT` of a token's undo against the revocation of that token. No I/O.
//!
//! Any process can be paused after its last check of a clock. So the undo enters the record before its
//! `COMMIT`, and a revocation that finds it there waits for its end or fences its writer.

use crate::{BranchRecord, Refusal, TenantRecord, TokenHash};
use serde::{Deserialize, Serialize};
use types::BranchId;

/// For each branch. An entry outlasts its undo only after a failure.
const UNDO_COMMIT_COUNT_MAX: usize = 64;

/// A `COMMIT` that may be in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UndoCommit {
    /// `None` also stands for earlier commits that have no entry, so that only a revocation removes it.
    pub job_id: Option<u64>,
    /// Its session is on a writer of at most this generation.
    pub writer_generation: u32,
}

impl BranchRecord {
    /// Returns the entries that `earlier` has too, or that stand for one of those.
    pub fn list_remaining_undo_commits(&self, earlier: &Self) -> Vec<UndoCommit> {
        let mut commits = self.undo_commits.clone();
        commits.retain(|it| it.job_id.is_none() || earlier.undo_commits.contains(it));
        commits
    }
}

impl TenantRecord {
    /// The undo's session must be open. Needs format version 4.
    pub fn begin_undo_commit(
        &mut self,
        id: BranchId,
        job_id: u64,
        token: &TokenHash,
    ) -> Result<(), Refusal> {
        if !self.tokens.contains_key(token) {
            return Err(Refusal::RevokedToken);
        }
        let commit = UndoCommit {
            job_id: Some(job_id),
            writer_generation: self.get_live_branch(id)?.get_reserved_generation(),
        };
        let commits = &mut self.get_branch_mut(id)?.undo_commits;
        if commits.iter().all(|it| it.job_id != commit.job_id) {
            commits.push(commit);
        }
        if commits.len() > UNDO_COMMIT_COUNT_MAX {
            commits.remove(0);
            commits[0].job_id = None;
        }
        Ok(())
    }

    /// The server must have answered the `COMMIT`, or it must never be sent.
    pub fn end_undo_commit(&mut self, id: BranchId, job_id: u64) {
        self.remove_undo_commits(id, |commit| commit.job_id == Some(job_id));
    }

    pub fn remove_undo_commits(&mut self, id: BranchId, is_ended: impl Fn(&UndoCommit) -> bool) {
        // A branch that was purged since has no entry.
        if let Ok(branch) = self.get_branch_mut(id) {
            branch.undo_commits.retain(|commit| !is_ended(commit));
        }
    }

    /// Leaves the generations of the writers that may run `commits`. The next fence ends those.
    pub fn revoke_undo_writers(&mut self, id: BranchId, commits: &[UndoCommit]) {
        if let Ok(branch) = self.get_branch_mut(id)
            && (commits.iter()).any(|it| it.writer_generation >= branch.writer_generation)
        {
            branch.revoke_writers();
        }
    }
}
