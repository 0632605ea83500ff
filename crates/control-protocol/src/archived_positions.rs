//! A recent archived position of each busy branch, kept in the object store.
//!
//! Without a log quorum, only a listing of the whole archive shows how far it is contiguous, and a busy
//! week has 1.5 million objects. The stored position replaces the part of that listing below it.

use crate::{
    Environment,
    error::Result,
    logs::{self, ArchiveEnd},
};
use catalog::{ArchivedHead, BranchRecord, TenantRecord};
use futures::future::{Either, pending, select};
use std::{pin::pin, time::Duration};
use types::{CLOCK_SKEW_MAX, Lsn, Timestamp};

/// Log nodes that are up answer sooner, and name a position whose layers the page node has cached.
const QUORUM_DELAY: Duration = Duration::from_millis(30);

pub async fn store_archived_position(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let (lsn, time) = logs::get_archived_end(environment, tenant, branch).await?;
    if time == logs::get_initial_instant(tenant, branch) {
        return Ok(());
    }
    let time_max = environment.get_wall_time().max(time) + CLOCK_SKEW_MAX;
    let (key, head) = (tenant.get_key(branch), ArchivedHead { time, lsn });
    environment.store_archived_head(key, head, time_max).await
}

/// Returns `None` unless cleanup has kept log below the stored position.
pub(crate) async fn read_stored_position(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Option<ArchivedHead> {
    let head = environment.get_archived_head(tenant.get_key(branch)).await;
    head.filter(|head| head.lsn > branch.horizon.cut.lsn)
}

/// Returns an archived LSN that is certain to lie at or above the cut for `time`, if one is known.
/// Only an archived commit after `time` proves that.
pub(crate) async fn find_archived_bound(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    time: Timestamp,
) -> Option<Lsn> {
    let from_log = async {
        let (lsn, latest) = logs::get_archived_end(environment, tenant, branch)
            .await
            .ok()?;
        (latest != logs::get_initial_instant(tenant, branch) && time <= latest).then_some(lsn)
    };
    let read_stored_end = async || {
        environment.sleep_for(QUORUM_DELAY).await;
        let head = read_stored_position(environment, tenant, branch).await;
        let lsn = head.filter(|head| time < head.time)?.lsn;
        logs::read_last_commit(environment, tenant, branch, lsn)
            .await
            .ok()
    };
    let from_store = async {
        match read_stored_end().await {
            Some(ArchiveEnd {
                lsn,
                max_commit_time,
            }) if time < max_commit_time => Some(lsn),
            _ => pending().await,
        }
    };
    match select(pin!(from_log), pin!(from_store)).await {
        Either::Left((lsn, _)) | Either::Right((lsn, _)) => lsn,
    }
}
