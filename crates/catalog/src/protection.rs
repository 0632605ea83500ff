//! What guards a branch against changes, and its source's past against the branch's users. No I/O.

use crate::{Authority, BranchRecord, Refusal, TenantRecord, TokenHash, TokenScope};
use serde::{Deserialize, Serialize};
use types::{BranchId, Lsn, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Protection {
    #[default]
    None,
    /// The branch cannot be deleted, replaced, renamed or expired.
    Protected,
    /// Its compute also refuses writes.
    ReadOnly,
}

/// The earliest state that can be read through a branch: the instant `time`, whose cut is `lsn`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HistoryStart {
    pub time: Timestamp,
    pub lsn: Lsn,
}

impl HistoryStart {
    pub fn is_limited(self) -> bool {
        self != Self::default()
    }

    pub fn check_lsn(self, lsn: Lsn) -> Result<(), Refusal> {
        if lsn < self.lsn {
            return Err(Refusal::HiddenHistory { start: self.time });
        }
        Ok(())
    }
}

impl BranchRecord {
    pub fn check_unprotected(&self) -> Result<(), Refusal> {
        if self.protection != Protection::None {
            let branch = self.name.clone();
            return Err(Refusal::ProtectedBranch { branch });
        }
        Ok(())
    }

    /// Refuses a promotion that would show this branch's own past to the restricted users of `replaced`.
    pub fn check_history_exposure(&self, replaced: &Self) -> Result<(), Refusal> {
        if replaced.history_start.is_limited() && self.history_start != replaced.history_start {
            return Err(Refusal::ExposedHistory {
                promoted: self.name.clone(),
                replaced: replaced.name.clone(),
            });
        }
        Ok(())
    }

    /// Keeps the users of `replaced`, whose password this branch takes, from the past that was hidden from them.
    pub(crate) fn limit_history(&mut self, replaced: HistoryStart) {
        if self.history_start != replaced {
            self.history_start = self.history_start.max(HistoryStart {
                time: self.start.max_commit_time,
                lsn: self.start.lsn,
            });
        }
    }
}

impl TenantRecord {
    /// Removes the expiry of a protected branch. A change of `ReadOnly` revokes the branch's writers.
    pub fn set_protection(&mut self, id: BranchId, protection: Protection) -> Result<(), Refusal> {
        if self.get_live_branch(id)?.is_promotion_pending {
            return Err(Refusal::Outdated);
        }
        let branch = self.get_branch_mut(id)?;
        let previous = std::mem::replace(&mut branch.protection, protection);
        if protection != Protection::None {
            branch.expires_at = None;
        }
        if (previous == Protection::ReadOnly) != (protection == Protection::ReadOnly) {
            branch.revoke_writers();
        }
        Ok(())
    }

    pub fn check_no_protected_branch(&self) -> Result<(), Refusal> {
        self.iter_branches()
            .try_for_each(BranchRecord::check_unprotected)
    }

    /// Returns the history start of a copy of `source`, or refuses a source that `authority` may not copy.
    pub fn find_copy_history_start(
        &self,
        source: &BranchRecord,
        authority: Authority,
    ) -> Result<HistoryStart, Refusal> {
        let scope = match authority {
            Authority::Token(hash) if source.manager != authority => self.tokens.get(&hash),
            _ => None,
        };
        match scope {
            Some(TokenScope::CopiesOf {
                source: id, start, ..
            }) if *id == source.id => Ok(source.history_start.max(*start)),
            Some(TokenScope::CopiesOf { .. }) => Err(Refusal::ForbiddenSource {
                branch: source.name.clone(),
            }),
            _ => Ok(source.history_start),
        }
    }

    /// If token `hash` is tied to the live branch `name`, returns its ID and the earliest position that a copy can read.
    pub fn find_tied_start(&self, hash: TokenHash, name: &str) -> Option<(BranchId, Lsn)> {
        let branch = self.find_live_branch(name).ok()?;
        let TokenScope::CopiesOf { source, start, .. } = self.tokens.get(&hash)? else {
            return None;
        };
        let upgrade_end = branch.upgrade.map(|it| it.end_lsn).unwrap_or_default();
        let lsn = start.lsn.max(branch.horizon.cut.lsn).max(upgrade_end);
        (*source == branch.id).then_some((branch.id, lsn))
    }

    /// Refuses to reset `branch` to a `time` of `source` that is hidden from its users, or from the tokens of `source`.
    pub fn check_reset_time(
        &self,
        branch: &BranchRecord,
        source: BranchId,
        time: Timestamp,
    ) -> Result<(), Refusal> {
        let token_starts = self.tokens.values().filter_map(|scope| match scope {
            TokenScope::CopiesOf {
                source: id, start, ..
            } if *id == source => Some(start.time),
            _ => None,
        });
        let start = (token_starts.min().unwrap_or_default()).max(branch.history_start.time);
        if branch.history_start.is_limited() && time < start {
            return Err(Refusal::HiddenHistory { start });
        }
        Ok(())
    }

    /// Returns the branch from which `branch` was created, unless another has taken its name since.
    pub fn find_reset_source(&self, branch: &BranchRecord) -> Result<&BranchRecord, Refusal> {
        let refuse_reset = |reason: &str| Refusal::NoResetSource {
            branch: branch.name.clone(),
            reason: reason.to_owned(),
        };
        let id = branch.source.ok_or_else(|| refuse_reset("has no parent"))?;
        let has_replaced_source =
            |other: &BranchRecord| other.promotion.is_some_and(|(_, replaced)| replaced == id);
        let is_replaced = self.find_replacement_since(id, branch.creation);
        if is_replaced.unwrap_or_else(|| self.iter_branches().any(has_replaced_source)) {
            return Err(refuse_reset("has a parent that was replaced"));
        }
        (self.get_live_branch(id)).map_err(|_| refuse_reset("has a parent that was deleted"))
    }

    /// Follows the promotion of `copy` over a branch that was `previous` before it, and deletes that branch.
    pub fn finish_reset(
        &mut self,
        copy: BranchId,
        previous: &BranchRecord,
        history_start: HistoryStart,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let branch = self.get_branch_mut(copy)?;
        branch.expires_at = previous.expires_at;
        branch.manager = previous.manager;
        branch.history_start = branch.history_start.max(history_start);
        self.delete_branch(previous.id, now)
    }
}
