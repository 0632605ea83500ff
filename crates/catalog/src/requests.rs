//! What a client's request expects of a tenant's record, and the record's memory of requests. No I/O.
//!
//! A name can pass to another tenant or branch, and a token can be revoked, between any two steps of
//! a request. So each change repeats these checks inside its compare-and-swap.

use crate::{Authority, BranchRecord, OperationId, Refusal, TenantRecord, TokenHash};
use types::{BranchId, TenantId};

const REMEMBERED_REQUEST_COUNT: usize = 1000;
/// A reset takes the most entries: one for its copy, and the two of a promotion.
const RECENT_OPERATION_COUNT_MAX: usize = 3 * REMEMBERED_REQUEST_COUNT;
/// Releases up to 0.2.0 forget an entry from this count on.
const COMPLETE_OPERATION_COUNT_LIMIT: usize = 2 * REMEMBERED_REQUEST_COUNT;
/// In `recent_operations`, marks a request that changed an earlier tenant of the same name.
const EARLIER_TENANT_MARK: Option<BranchId> = Some(BranchId(0));

/// `None` accepts any value. An ID of 0 expects the name to be unused.
#[derive(Clone, Copy, Debug, Default)]
pub struct Preconditions {
    pub tenant: Option<TenantId>,
    pub branch: Option<BranchId>,
    pub replaced_branch: Option<BranchId>,
    /// The caller's token, unless it is the operator's.
    pub token: Option<TokenHash>,
    /// The result of `TenantRecord::get_last_operation` before the request's first attempt.
    pub last_operation: Option<OperationId>,
}

#[derive(Clone, Copy, Debug)]
pub struct ClientRequest {
    pub operation: OperationId,
    pub authority: Authority,
    pub expected: Preconditions,
}

fn check_branch_id(
    branch: &BranchRecord,
    expected: Option<BranchId>,
) -> Result<&BranchRecord, Refusal> {
    if expected.is_some_and(|id| id != branch.id) {
        let branch = branch.name.clone();
        return Err(Refusal::OtherBranch { branch });
    }
    Ok(branch)
}

impl OperationId {
    /// Returns the key of the entry that holds the branch that this promotion has replaced.
    pub(crate) fn derive_replacement_key(self) -> Self {
        Self(!self.0)
    }
}

impl TenantRecord {
    /// Refuses unless this is the tenant that `operation` was meant for, and may still change.
    pub fn check_preconditions(
        &self,
        operation: OperationId,
        expected: &Preconditions,
    ) -> Result<(), Refusal> {
        let applied = self.find_operation(operation);
        if expected.tenant.is_some_and(|id| id != self.id) || applied == Some(EARLIER_TENANT_MARK) {
            let tenant = self.name.clone();
            return Err(Refusal::OtherTenant { tenant });
        }
        // A request can revoke its own token, and is checked again after an unconfirmed write.
        let is_revoked = |hash| !self.tokens.contains_key(&hash);
        if applied.is_none() && expected.token.is_some_and(is_revoked) {
            return Err(Refusal::RevokedToken);
        }
        Ok(())
    }

    /// Applies `change` unless `request` has been applied. An attempt that a paused controller
    /// completes after the client's retry therefore undoes no later request.
    pub fn apply_once(
        &mut self,
        request: &ClientRequest,
        branch: Option<BranchId>,
        change: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        self.check_preconditions(request.operation, &request.expected)?;
        if self.find_operation(request.operation).is_some() {
            return Ok(());
        }
        // An earlier attempt's entry would follow `last_operation`, and so outlast it.
        if let Some(last_operation) = request.expected.last_operation
            && self.recent_operations.len() >= REMEMBERED_REQUEST_COUNT
            && self.find_operation(last_operation).is_none()
        {
            return Err(Refusal::Outdated);
        }
        change(self)?;
        self.record_operation(request.operation, branch);
        Ok(())
    }

    pub fn is_applied(&self, operation: OperationId) -> bool {
        self.find_operation(operation).is_some() || self.find_created_branch(operation).is_some()
    }

    pub fn may_have_forgotten_operations(&self) -> bool {
        self.recent_operations.len() >= COMPLETE_OPERATION_COUNT_LIMIT
    }

    /// Refuses if the tenant has a branch other than `expected`, even a deleted one.
    pub fn check_only_branch(&self, expected: Option<BranchId>) -> Result<(), Refusal> {
        self.iter_branches()
            .try_for_each(|branch| check_branch_id(branch, expected).map(drop))
    }

    pub fn get_last_operation(&self) -> OperationId {
        let last = self.recent_operations.last();
        last.map_or(OperationId(0), |(operation, _)| *operation)
    }

    /// Returns the live branch `name`, provided that it has the ID `expected`.
    pub fn find_expected_branch(
        &self,
        name: &str,
        expected: Option<BranchId>,
        authority: Authority,
    ) -> Result<&BranchRecord, Refusal> {
        check_branch_id(self.find_managed_branch(name, authority)?, expected)
    }

    /// Like `find_deleted_branch`, but `expected` selects among the deleted branches of that name.
    pub fn find_expected_deleted_branch(
        &self,
        name: &str,
        expected: Option<BranchId>,
    ) -> Result<&BranchRecord, Refusal> {
        let selected = expected.and_then(|id| self.get_branch(id).ok());
        selected
            .filter(|it| it.name == name && it.is_recoverable())
            .map_or_else(
                || check_branch_id(self.find_deleted_branch(name)?, expected),
                Ok,
            )
    }

    /// Returns the branch to which `operation` has been applied, or else the result of `find`. The
    /// name in a repeated request may belong to another branch by now.
    pub fn resolve_branch(
        &self,
        operation: OperationId,
        find: impl FnOnce(&Self) -> Result<&BranchRecord, Refusal>,
    ) -> Result<BranchId, Refusal> {
        match self.find_operation(operation).flatten() {
            Some(id) => Ok(id),
            None => Ok(find(self)?.id),
        }
    }

    pub fn resolve_live_branch(
        &self,
        name: &str,
        request: &ClientRequest,
    ) -> Result<BranchId, Refusal> {
        self.check_preconditions(request.operation, &request.expected)?;
        self.resolve_branch(request.operation, |record| {
            record.find_expected_branch(name, request.expected.branch, request.authority)
        })
    }

    /// Like `find_promotion`, but also if the promoted branch has been promoted again since.
    pub fn find_recent_promotion(&self, operation: OperationId) -> Option<(BranchId, BranchId)> {
        let replaced = self.find_operation(operation.derive_replacement_key())?;
        self.find_operation(operation)?.zip(replaced)
    }

    /// Returns whether branch `id` was replaced in its last promotion after `operation`, or `None` if
    /// the record remembers neither such a promotion nor `operation`.
    pub(crate) fn find_replacement_since(
        &self,
        id: BranchId,
        operation: OperationId,
    ) -> Option<bool> {
        self.recent_operations
            .array_windows()
            .rev()
            .find_map(|[previous, entry]| {
                let is_promotion = previous.0 == entry.0.derive_replacement_key();
                if is_promotion && [previous.1, entry.1].contains(&Some(id)) {
                    return Some(previous.1 == Some(id));
                }
                // The creation of an upgraded branch is a promotion, and keeps an earlier parent.
                (!is_promotion && entry.0 == operation).then_some(false)
            })
    }

    /// Returns the branch that `operation` named, if `operation` is remembered.
    pub(crate) fn find_operation(&self, operation: OperationId) -> Option<Option<BranchId>> {
        let mut entries = self.recent_operations.iter();
        entries.find_map(|(applied, branch)| (*applied == operation).then_some(*branch))
    }

    pub(crate) fn record_operation(&mut self, operation: OperationId, branch: Option<BranchId>) {
        if self.recent_operations.len() >= RECENT_OPERATION_COUNT_MAX {
            self.recent_operations.remove(0);
        }
        self.recent_operations.push((operation, branch));
    }

    /// Returns the requests that the next tenant of this name must refuse. It forgets the first ones
    /// first: those that this tenant has inherited, and then the creations.
    pub(crate) fn list_final_operations(&self) -> Vec<OperationId> {
        let select_entries = |is_inherited: bool| {
            let entries = self.recent_operations.iter();
            entries
                .filter(move |(_, branch)| (*branch == EARLIER_TENANT_MARK) == is_inherited)
                .map(|(operation, _)| *operation)
        };
        let mut operations: Vec<_> = select_entries(true)
            .chain(self.iter_branches().map(|branch| branch.creation))
            .chain(select_entries(false))
            .collect();
        operations.split_off(operations.len().saturating_sub(RECENT_OPERATION_COUNT_MAX))
    }

    pub(crate) fn inherit_operations(&mut self, operations: &[OperationId]) {
        for operation in operations {
            self.record_operation(*operation, EARLIER_TENANT_MARK);
        }
    }
}
