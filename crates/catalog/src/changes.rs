//! The changes of a tenant's record. No I/O.
//!
//! Each change checks before it modifies, so a refused one leaves the record as it was. Each is
//! applied again after a write whose outcome is unknown, so it is idempotent or runs in `apply_once`.

use crate::{
    Authority, BranchRecord, BranchState, HistoryStart, Horizon, OperationId, PasswordSeed,
    Protection, TenantRecord, access::TOKEN_COUNT_MAX,
};
use std::sync::Arc;
use types::{BranchId, LogConfiguration, LogPoint, NodeAddress, Timestamp};

/// Bounds the size of a record. Deleted branches count until they are purged, so 500 new branches
/// an hour leave 84,000 in a retention window of seven days.
const BRANCH_COUNT_MAX: usize = 100_000;
/// Beside release 5a2e65e, a closed branch got a pending promotion over this ID.
const NO_BRANCH: BranchId = BranchId(0);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("tenant {tenant:?} does not exist")]
    UnknownTenant { tenant: String },
    #[error("tenant {tenant:?} already exists")]
    DuplicateTenant { tenant: String },
    #[error("tenant {tenant:?} has no branch {branch:?}")]
    UnknownBranch { tenant: String, branch: String },
    #[error("tenant {tenant:?} has no recoverable deleted branch {branch:?}")]
    UnknownDeletedBranch { tenant: String, branch: String },
    #[error("tenant {tenant:?} already has a branch {branch:?}")]
    DuplicateBranch { tenant: String, branch: String },
    #[error(
        "tenant {tenant:?} has reached the limit of {BRANCH_COUNT_MAX} branches, which includes deleted ones until the retention window has passed"
    )]
    TooManyBranches { tenant: String },
    #[error("tenant {tenant:?} has reached the limit of {TOKEN_COUNT_MAX} tokens")]
    TooManyTokens { tenant: String },
    #[error("the name {tenant:?} now belongs to another tenant than the request was meant for")]
    OtherTenant { tenant: String },
    #[error("the name {branch:?} now belongs to another branch than the request was meant for")]
    OtherBranch { branch: String },
    #[error("the {subject} that this idempotency key created no longer exists")]
    RemovedResult { subject: &'static str },
    #[error("the tenant was deleted during the request, which may have taken effect before that")]
    DeletedDuringWrite,
    #[error("the API token is revoked")]
    RevokedToken,
    #[error("this API token does not manage branch {branch:?}")]
    ForbiddenBranch { branch: String },
    #[error(
        "this API token cannot copy branch {branch:?}; it is tied to another, or to one that had this name before a reset or a promotion"
    )]
    ForbiddenSource { branch: String },
    #[error(
        "the history of this branch starts at {start}, because it descends from the copy of a restricted token"
    )]
    HiddenHistory { start: Timestamp },
    #[error(
        "the users of branch {replaced:?} could read the past of {promoted:?}, which may not be masked; run `bunting branch reset TENANT {replaced} --from {promoted}`"
    )]
    ExposedHistory { promoted: String, replaced: String },
    #[error("branch {branch:?} is protected; run `bunting branch unprotect` first")]
    ProtectedBranch { branch: String },
    #[error("branch {branch:?} {reason}; name the branch to copy with --from")]
    NoResetSource { branch: String, reason: String },
    #[error("the position lies within an upgrade, which has no consistent state")]
    UnfinishedUpgrade,
    #[error("the branch point is below the cleanup horizon")]
    BelowHorizon,
    #[error("the catalog record changed during the operation")]
    Outdated,
    #[error("the change was withdrawn, because an earlier step or catalog write took too long")]
    Overdue,
    #[error("nothing is promoted, because a writer cannot be fenced: {reason}")]
    FailedFence { reason: String },
    #[error(
        "nothing is promoted, because the log with the replaced branch's sequence values cannot be archived: {reason}"
    )]
    FailedArchive { reason: String },
    #[error(
        "nothing is promoted, because the replaced branch's replication slots cannot be read: {reason}"
    )]
    UnreadableSlots { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NewBranch {
    pub id: BranchId,
    pub operation: OperationId,
    pub name: String,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    pub source: Option<BranchId>,
    /// The branch in which `start` was found; `None` for a tenant's first branch.
    pub parent: Option<BranchId>,
    pub start: LogPoint,
    /// For a restore: the instant of which `start` is the cut.
    pub restored_time: Option<Timestamp>,
    pub log_configuration: LogConfiguration,
    pub compute_host: NodeAddress,
    pub password_seed: PasswordSeed,
    pub manager: Authority,
}

impl TenantRecord {
    pub fn add_branch(&mut self, new: NewBranch) -> Result<(), Refusal> {
        if self.find_created_branch(new.operation).is_some() {
            return Ok(());
        }
        self.check_name_is_free(&new.name)?;
        if self.branches.len() >= BRANCH_COUNT_MAX {
            let tenant = self.name.clone();
            return Err(Refusal::TooManyBranches { tenant });
        }
        let history_start = match new.source {
            Some(id) => self.find_copy_history_start(self.get_live_branch(id)?, new.manager)?,
            None => HistoryStart::default(),
        };
        history_start.check_lsn(new.start.lsn)?;
        if let Some((parent, time)) = new.parent.zip(new.restored_time)
            && self
                .find_restored_cut(parent, time)
                .is_some_and(|lsn| lsn != new.start.lsn)
        {
            return Err(Refusal::Outdated);
        }
        let parent = match new.parent {
            Some(parent) => self.check_branch_point(parent, new.start)?,
            None => None,
        };
        let source = new.source.and_then(|id| self.branches.get(&id));
        let lost_intervals = (source.iter().flat_map(|source| &source.lost_intervals))
            .filter(|interval| new.restored_time.is_none_or(|time| interval.end < time))
            .copied()
            .collect();
        let upgrade = match parent {
            Some(parent) => self.get_branch(parent)?.inherit_upgrade(new.start.lsn)?,
            None => None,
        };
        let branch = BranchRecord {
            id: new.id,
            name: new.name,
            state: BranchState::Live,
            creation: new.operation,
            promotion: None,
            is_promotion_pending: false,
            promotion_lsn: None,
            created_at: new.created_at,
            expires_at: new.expires_at,
            source: new.source,
            parent,
            start: new.start,
            restored_instant: new.parent.zip(new.restored_time),
            cut_bounds: Vec::new(),
            undo_commits: Vec::new(),
            horizon: Horizon {
                time: Timestamp::ZERO,
                cut: new.start,
            },
            log_configuration: new.log_configuration,
            compute_host: new.compute_host,
            writer_generation: 1,
            fenced_generation: 1,
            previous_names: Vec::new(),
            password_seed: Some(new.password_seed),
            lost_slots: Default::default(),
            manager: new.manager,
            protection: Protection::None,
            history_start,
            lost_intervals,
            continuation: None,
            upgrade,
            closure_renewal_count: 0,
            accepted_gap_end: None,
            successors: Vec::new(),
        };
        self.branches.insert(branch.id, Arc::new(branch));
        Ok(())
    }

    /// Returns the cut that the first restore to `time` found in the log of branch `id`. A commit
    /// stamped before `time` can reach the log after that restore, so later ones keep this cut.
    pub fn find_restored_cut(&self, id: BranchId, time: Timestamp) -> Option<types::Lsn> {
        let mut copies = self.branches.values();
        let copy = copies.find(|copy| copy.restored_instant == Some((id, time)))?;
        Some(copy.start.lsn)
    }

    /// Returns the branch whose own log contains `point`, if cleanup still keeps that position.
    fn check_branch_point(
        &self,
        id: BranchId,
        point: LogPoint,
    ) -> Result<Option<BranchId>, Refusal> {
        let branch = self.get_branch(id)?;
        if matches!(branch.state, BranchState::Purging { .. }) {
            return Err(self.refuse_unknown_branch(&branch.name));
        }
        if point.lsn == branch.start.lsn {
            // `branch` itself pins this position in its parent.
            return Ok(branch.parent);
        }
        if point.lsn >= branch.horizon.cut.lsn || self.get_pins(id).contains(&point.lsn) {
            Ok(Some(id))
        } else {
            Err(Refusal::BelowHorizon)
        }
    }

    /// A horizon only moves forward. The caller has made the layers durable up to `horizon.cut`.
    pub fn advance_horizon(&mut self, id: BranchId, horizon: Horizon) -> Result<(), Refusal> {
        let current = self.get_branch(id)?.horizon;
        if horizon.time > current.time && horizon.cut.lsn >= current.cut.lsn {
            let branch = self.get_branch_mut(id)?;
            branch.horizon = horizon;
            branch.cut_bounds.retain(|bound| bound.time >= horizon.time);
            self.horizon_time = self.horizon_time.max(horizon.time);
        }
        Ok(())
    }

    /// Also revokes the branch's routes, by incrementing its writer generation.
    pub fn delete_branch(&mut self, id: BranchId, now: Timestamp) -> Result<(), Refusal> {
        self.get_branch(id)?.check_unprotected()?;
        let branch = self.get_branch_mut(id)?;
        if branch.state == BranchState::Live {
            branch.state = BranchState::Deleted { at: now };
            branch.revoke_writers();
        }
        Ok(())
    }

    /// Also revokes the routes of every branch.
    pub fn delete_tenant(&mut self, recoverable_since: Option<Timestamp>) {
        self.is_deleted = true;
        self.recoverable_since = recoverable_since;
        self.revoke_all_writers();
    }

    pub fn undelete_tenant(&mut self) -> Result<(), Refusal> {
        self.end_recovery_period()?;
        self.is_deleted = false;
        self.revoke_all_writers();
        Ok(())
    }

    /// Refuses unless the tenant is deleted and recoverable.
    pub fn end_recovery_period(&mut self) -> Result<(), Refusal> {
        let since = self.recoverable_since.take();
        since
            .map(drop)
            .ok_or_else(|| crate::store::refuse_unknown_tenant(&self.name))
    }

    /// A purging branch gets no further writer, and its unrepaired log may lack the quorum for a fence.
    fn revoke_all_writers(&mut self) {
        for branch in self.branches.values_mut() {
            if !matches!(branch.state, BranchState::Purging { .. }) {
                Arc::make_mut(branch).revoke_writers();
            }
        }
    }

    pub fn undelete_branch(&mut self, id: BranchId, name: &str) -> Result<(), Refusal> {
        if self
            .get_branch(id)?
            .upgrade
            .is_some_and(|it| !it.is_complete())
        {
            return Err(Refusal::UnfinishedUpgrade);
        }
        match self.get_branch(id)?.state {
            BranchState::Live => return Ok(()),
            BranchState::Deleted { .. } => self.check_name_is_free(name)?,
            BranchState::Purging { .. } => return Err(self.refuse_unknown_branch(name)),
        }
        let branch = self.get_branch_mut(id)?;
        branch.state = BranchState::Live;
        branch.name = name.to_owned();
        branch.expires_at = None;
        branch.revoke_writers();
        Ok(())
    }

    /// Revokes the routes to branch `id`, and permits no new one until its fence is recorded.
    pub fn close_branch(&mut self, id: BranchId) -> Result<(), Refusal> {
        if !self.get_live_branch(id)?.is_closed() {
            let branch = self.get_branch_mut(id)?;
            branch.previous_names.push(branch.name.clone());
            branch.revoke_writers();
        }
        Ok(())
    }

    /// Returns whether a promotion has yet to advance the sequences of branch `id`.
    pub fn has_pending_sequences(&self, id: BranchId) -> bool {
        self.find_pending_promotion(id)
            .is_some_and(|(_, replaced)| replaced != NO_BRANCH)
    }

    /// Gives `promoted` the name and the password of `replaced`, gives `replaced` the name
    /// `replaced_name` and the password of `replaced_seed`, and revokes the routes to both.
    pub fn promote_branch(
        &mut self,
        operation: OperationId,
        promoted: BranchId,
        replaced: BranchId,
        replaced_name: &str,
        replaced_seed: PasswordSeed,
    ) -> Result<(), Refusal> {
        self.get_live_branch(promoted)?;
        let BranchRecord {
            name,
            password_seed,
            manager,
            history_start,
            ..
        } = self.get_live_branch(replaced)?.clone();
        self.check_name_is_free(replaced_name)?;
        self.record_operation(operation.derive_replacement_key(), Some(replaced));
        self.get_branch_mut(replaced)?.password_seed = Some(replaced_seed);
        let branch = self.get_branch_mut(promoted)?;
        branch.promotion = Some((operation, replaced));
        branch.is_promotion_pending = true;
        branch.password_seed = password_seed;
        if history_start.is_limited() {
            branch.limit_history(history_start);
        } else {
            branch.history_start = history_start;
        }
        // A token keeps its authority only if it had it over both branches.
        if branch.manager != manager {
            branch.manager = Authority::Tenant;
        }
        for (id, name) in [(promoted, name), (replaced, replaced_name.to_owned())] {
            let branch = self.get_branch_mut(id)?;
            branch
                .previous_names
                .push(std::mem::replace(&mut branch.name, name));
            branch.expires_at = None;
            branch.revoke_writers();
        }
        Ok(())
    }

    /// Makes the branch's next start show `slots` as invalid, which `None` does for all that it has.
    pub fn invalidate_slots(
        &mut self,
        id: BranchId,
        operation: OperationId,
        slots: Option<Vec<(String, u32, String)>>,
    ) -> Result<(), Refusal> {
        let event_id = operation.0 | 1;
        self.get_branch_mut(id)?.lost_slots = types::LostSlots::new(event_id, slots);
        Ok(())
    }

    /// Notes that the last promotion of branch `id` relies on its log up to `lsn`.
    pub fn raise_promotion_lsn(
        &mut self,
        id: BranchId,
        lsn: Option<types::Lsn>,
    ) -> Result<(), Refusal> {
        let branch = self.get_branch_mut(id)?;
        branch.promotion_lsn = branch.promotion_lsn.max(lsn);
        Ok(())
    }

    pub fn finish_promotion(&mut self, id: BranchId) -> Result<(), Refusal> {
        self.get_branch_mut(id)?.is_promotion_pending = false;
        Ok(())
    }

    /// Marks as purging each childless branch that was deleted before `deleted_before`.
    pub fn start_purges(&mut self, deleted_before: Timestamp, now: Timestamp) {
        let parents: std::collections::BTreeSet<BranchId> = self
            .iter_branches()
            .filter_map(|branch| branch.parent)
            .collect();
        for (id, branch) in &mut self.branches {
            if matches!(branch.state, BranchState::Deleted { at } if at < deleted_before)
                && !parents.contains(id)
            {
                Arc::make_mut(branch).state = BranchState::Purging { at: now };
            }
        }
    }

    /// Removes a purging branch whose objects are gone, which releases its pin. It stays the `source` of its copies.
    pub fn finish_purge(&mut self, id: BranchId) {
        let is_purging =
            |branch: &BranchRecord| matches!(branch.state, BranchState::Purging { .. });
        if self.get_branch(id).is_ok_and(is_purging) {
            self.branches.remove(&id);
        }
    }

    /// Moves the compute to `host`, unless the branch has left writer generation `generation`.
    pub fn move_compute(
        &mut self,
        id: BranchId,
        generation: u32,
        host: &NodeAddress,
    ) -> Result<(), Refusal> {
        if self.get_branch(id)?.writer_generation == generation {
            let branch = self.get_branch_mut(id)?;
            branch.compute_host = host.clone();
            // A successor may be running already, in the generation that is reserved for it.
            match branch.successors.iter().rposition(|it| it.host == *host) {
                Some(index) => {
                    branch.writer_generation = branch.successors[index].writer_generation;
                    branch.successors.drain(..=index);
                }
                None => branch.revoke_writers(),
            }
        }
        Ok(())
    }

    /// Records that the writers of branch `id` below `generation` are fenced.
    pub fn record_fence(&mut self, id: BranchId, generation: u32) {
        // A branch that was purged since has no writer.
        if let Ok(branch) = self.get_branch_mut(id) {
            branch.fenced_generation = branch.fenced_generation.max(generation);
            if !branch.is_fence_pending() {
                branch.previous_names.clear();
                branch.closure_renewal_count = 0;
            }
        }
    }

    /// Stores `configuration` if it directly succeeds the current one.
    pub fn set_log_configuration(
        &mut self,
        id: BranchId,
        configuration: &LogConfiguration,
    ) -> Result<(), Refusal> {
        let current = &self.get_branch(id)?.log_configuration;
        if current.generation + 1 == configuration.generation {
            self.get_branch_mut(id)?.log_configuration = configuration.clone();
        } else if current != configuration {
            return Err(Refusal::Outdated);
        }
        Ok(())
    }

    pub fn set_expiry(&mut self, id: BranchId, time: Option<Timestamp>) -> Result<(), Refusal> {
        let branch = self.get_live_branch(id)?;
        if time.is_some() {
            branch.check_unprotected()?;
        }
        self.get_branch_mut(id)?.expires_at = time;
        Ok(())
    }

    pub fn check_name_is_free(&self, name: &str) -> Result<(), Refusal> {
        match self.find_live_branch(name) {
            // The caller releases the name first, so the reservation is newer than its record.
            Err(_)
                if self
                    .iter_branches()
                    .any(|branch| branch.reserves_name(name)) =>
            {
                Err(Refusal::Outdated)
            }
            Err(_) => Ok(()),
            Ok(_) => Err(Refusal::DuplicateBranch {
                tenant: self.name.clone(),
                branch: name.to_owned(),
            }),
        }
    }

    pub(crate) fn get_branch_mut(&mut self, id: BranchId) -> Result<&mut BranchRecord, Refusal> {
        self.get_branch(id)?;
        let branch = self.branches.get_mut(&id).expect("checked above");
        Ok(Arc::make_mut(branch))
    }
}
