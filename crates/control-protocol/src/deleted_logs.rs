//! Branches that a record names although their logs are deleted.
//!
//! A purge deletes a log before the record forgets the branch, and an earlier release could delete
//! the log of a live branch. Such a branch must not block work on the tenant's other branches.

use crate::{
    Environment,
    error::{Error, Result},
    logs,
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use outcomes::ErrorCode;
use rpc::page::VerifyReport;

/// `error` is that of an operation of [`crate::logs`]. A member that merely lacks the log, or does
/// not answer, gives another code: only a stored deletion gives this one.
pub(crate) fn is_log_deleted(error: &Error) -> bool {
    error.0.code == ErrorCode::NotFound
}

/// A deleted log accepts no writer and holds no data, so it needs no fence, mark or repair.
pub fn skip_deleted_log<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if is_log_deleted(&error) => Ok(T::default()),
        result => result,
    }
}

/// Returns `None` unless the log of `branch` is deleted. That is a problem until the branch is
/// deleted too, and no live branch descends from it.
pub async fn report_deleted_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Option<VerifyReport> {
    let position = logs::get_archived_position(environment, tenant, branch).await;
    position.err().filter(is_log_deleted)?;
    let is_needed = tenant
        .iter_branches()
        .filter(|other| other.state == BranchState::Live)
        .any(|other| tenant.iter_lineage(other).any(|it| it.id == branch.id));
    let problem = "its log is deleted; restore its source again, and delete it and its copies";
    Some(VerifyReport {
        problems: Vec::from_iter(is_needed.then(|| problem.to_owned())),
        ..Default::default()
    })
}
