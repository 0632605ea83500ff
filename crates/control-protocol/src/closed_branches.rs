//! Ends the writers that a name reaches before the catalog write that gives it to another branch.
//!
//! The object store can apply that write at any later time, when no controller may be able to fence.
//! An earlier write therefore closes the branches, and no proxy gets a route to a closed branch.
//! Recording its fence reopens it. That is a compare-and-swap of the same record, so the names have
//! then either been exchanged, or never will be.

use crate::{Environment, error::Result, fences, logs};
use catalog::{BranchRecord, Refusal, TenantRecord};
use futures::future::{Either, select, try_join_all};
use std::{pin::pin, sync::Arc, time::Duration};
use types::BranchId;

/// The time from the fence to the exchange, apart from catalog writes. Safety does not depend on it.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same from an upgrade's last renewal of the closure.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);
/// The exchange may wait for another write, and each may need a second attempt.
const WRITES_PER_EXCHANGE: u32 = 4;
/// Most exchanges precede this, so their clients call no log node.
const ARCHIVE_CHECK_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fences those of the branches `ids` that are closed in `tenant`. Returns the check for the change
/// that renames them, which refuses unless all have stayed closed since `tenant`.
pub async fn fence_closed_branches<E: Environment>(
    environment: &E,
    tenant: &Arc<TenantRecord>,
    ids: [BranchId; 2],
) -> Result<impl Fn(&TenantRecord) -> std::result::Result<(), Refusal> + use<E>> {
    let branches = ids.iter().filter_map(|id| find_closed_branch(tenant, *id));
    try_join_all(branches.map(|branch| fences::fence_if_needed(environment, tenant, branch)))
        .await?;
    let fenced = tenant.clone();
    Ok(move |record: &TenantRecord| {
        let have_stayed_closed = ids.iter().all(|id| has_stayed_closed(&fenced, record, *id));
        have_stayed_closed.then_some(()).ok_or(Refusal::Overdue)
    })
}

/// Returns a record in which the fenced branches `ids` of `tenant` are renamed or reopened, or `None`
/// if the promotion that has closed them must be presumed to have failed.
pub(crate) async fn wait_for_exchange(
    environment: &impl Environment,
    tenant: &TenantRecord,
    ids: &[BranchId],
) -> Option<Arc<TenantRecord>> {
    let compute_deadline = |timeout| {
        let write_time = environment.get_write_duration() * WRITES_PER_EXCHANGE;
        environment.get_monotonic_time() + timeout + write_time
    };
    let (mut deadline, mut renewal_count) = (compute_deadline(EXCHANGE_TIMEOUT), 0);
    while environment.get_monotonic_time() < deadline {
        let current = environment
            .get_tenant(&tenant.name, POLL_INTERVAL)
            .await
            .ok()?;
        if !ids
            .iter()
            .any(|id| has_stayed_closed(tenant, &current, *id))
        {
            return Some(current);
        }
        let branches = ids
            .iter()
            .filter_map(|id| find_closed_branch(&current, *id));
        let count = branches.map(|it| it.closure_renewal_count).sum();
        if std::mem::replace(&mut renewal_count, count) != count {
            deadline = compute_deadline(RENEWAL_TIMEOUT);
        }
        environment.sleep_for(POLL_INTERVAL).await;
    }
    None
}

/// A promotion archives a closed branch's log before the exchange, and that time must not count towards
/// `EXCHANGE_TIMEOUT`. Returns `None` once the upload of branch `id` has ended, or earlier a record in
/// which it is renamed or reopened.
pub async fn wait_for_archive(
    environment: &impl Environment,
    tenant: &TenantRecord,
    id: BranchId,
) -> Option<Arc<TenantRecord>> {
    let branch = find_closed_branch(tenant, id)?;
    let upload = pin!(async {
        environment.sleep_for(ARCHIVE_CHECK_DELAY).await;
        fences::fence_if_needed(environment, tenant, branch).await?;
        let head = logs::resolve_head(environment, tenant, branch).await?;
        logs::archive_head(environment, &head).await
    });
    let wait_for_change = pin!(async {
        loop {
            let current = environment
                .get_tenant(&tenant.name, POLL_INTERVAL)
                .await
                .ok()?;
            if !has_stayed_closed(tenant, &current, id) {
                return Some(current);
            }
            environment.sleep_for(POLL_INTERVAL).await;
        }
    });
    match select(wait_for_change, upload).await {
        Either::Left((current, _)) => current,
        Either::Right(_) => None,
    }
}

pub fn find_closed_branch(tenant: &TenantRecord, id: BranchId) -> Option<&BranchRecord> {
    tenant.get_branch(id).ok().filter(|it| it.is_closed())
}

/// Returns whether branch `id` has been closed without a break from `earlier` to `later`.
pub fn has_stayed_closed(earlier: &TenantRecord, later: &TenantRecord, id: BranchId) -> bool {
    let branches = find_closed_branch(earlier, id).zip(find_closed_branch(later, id));
    // Another promotion's exchange also reopens a branch, under its new name.
    branches.is_some_and(|(earlier, later)| {
        later.fenced_generation < earlier.writer_generation
            && later.previous_names == earlier.previous_names
    }) && earlier.find_pending_promotion(id) == later.find_pending_promotion(id)
}
