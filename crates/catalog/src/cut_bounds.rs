//! Gives each instant one cut. No I/O.
//!
//! A commit that is stamped before an instant can reach the log after a restore or a session has
//! opened that instant. So the first one records its cut, and no later search of that instant or
//! of an earlier one passes it.

use crate::{BranchRecord, Refusal, TenantRecord};
use serde::{Deserialize, Serialize};
use types::{BranchId, Lsn, Timestamp};

/// `lsn` is the cut of `time`, and is archived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CutBound {
    pub time: Timestamp,
    pub lsn: Lsn,
    /// A commit that is stamped after `time` directly follows `lsn`, so any later bound can replace this one.
    pub is_final: bool,
    /// The end of the search, which covers all that was durable at `time`.
    pub searched_lsn: Lsn,
}

/// The result of a search for a cut, with what it has assumed.
#[derive(Clone, Copy, Debug)]
pub struct FoundCut {
    pub branch: BranchId,
    pub cut: CutBound,
    /// The result of [`BranchRecord::find_cut_bound`] that the search has used.
    pub used_bound: Option<Lsn>,
    /// The last bound in the record that the search has used.
    pub used_last_bound: Option<CutBound>,
    /// A bound whose instants have the same cuts without it, because no commit came late.
    pub redundant_bound: Option<CutBound>,
}

impl BranchRecord {
    /// Returns the bounds of `time` and of later instants, the lowest first.
    pub fn get_cut_bounds(&self, time: Timestamp) -> &[CutBound] {
        &self.cut_bounds[self.cut_bounds.partition_point(|bound| bound.time < time)..]
    }

    /// Returns the position that the cut of `time` must not pass.
    pub fn find_cut_bound(&self, time: Timestamp) -> Option<Lsn> {
        Some(self.get_cut_bounds(time).first()?.lsn)
    }
}

impl TenantRecord {
    /// Refuses as outdated if another request has meanwhile decided the instant, perhaps differently.
    pub fn check_cut(&self, found: &FoundCut) -> Result<(), Refusal> {
        let FoundCut { cut, .. } = *found;
        let branch = self.get_branch(found.branch)?;
        let is_valid = match branch.find_cut_bound(cut.time) {
            Some(lsn) if Some(lsn) == found.used_bound => true,
            Some(lsn) => lsn >= cut.lsn && (cut.is_final || lsn <= cut.searched_lsn),
            // An earlier instant that was decided meanwhile may have a commit that this search missed.
            None => (branch.cut_bounds.last())
                .is_none_or(|last| last.lsn <= cut.lsn || Some(*last) == found.used_last_bound),
        };
        if is_valid {
            Ok(())
        } else {
            Err(Refusal::Outdated)
        }
    }

    pub fn record_cut(&mut self, found: &FoundCut) -> Result<(), Refusal> {
        self.check_cut(found)?;
        let FoundCut { branch, cut, .. } = *found;
        if self.get_branch(branch)?.find_cut_bound(cut.time).is_some() {
            return Ok(());
        }
        let bounds = &mut self.get_branch_mut(branch)?.cut_bounds;
        bounds.pop_if(|last| {
            let is_redundant = last.is_final || Some(*last) == found.redundant_bound;
            last.lsn == cut.lsn || last.lsn < cut.lsn && is_redundant
        });
        bounds.push(cut);
        Ok(())
    }
}
