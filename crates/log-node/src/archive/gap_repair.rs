//! Uploads again what the store has lost of the archive while this node was stopped.
//!
//! A bucket that is set back by a few seconds still has the last heartbeat, but lacks the last uploads. Cleanup
//! keeps a log's last object, so one listing clears a log. Only the catalog tells a loss from a purge.

use super::copy_check::{for_each_tenant, has_object_before};
use crate::{
    reads::{Visibility, read_frames},
    shared::Shared,
};
use catalog::{BranchState, TenantRecord};
use futures::{StreamExt, TryStreamExt, stream};
use log_archive::Archive;
use std::{collections::HashMap, sync::Arc, time::Duration};
use types::{BranchKey, Lsn};

const CONCURRENT_LOGS_MAX: usize = 32;
const OBJECT_WAL_BYTES: u64 = 4 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Checks each log that has an `unchecked_lsn`. Never returns.
pub async fn repair_archive_ends(shared: Arc<Shared>) -> anyhow::Result<()> {
    while let Err(error) = check_logs(&shared).await {
        tracing::warn!("cannot check the ends of the archived logs yet: {error:#}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    std::future::pending().await
}

fn list_unchecked_logs(shared: &Shared) -> HashMap<BranchKey, Lsn> {
    let store = shared.store.lock();
    let logs = store.active.iter();
    HashMap::from_iter(logs.filter_map(|(key, log)| Some((*key, log.unchecked_lsn?))))
}

async fn check_logs(shared: &Shared) -> anyhow::Result<()> {
    let objects = &shared.objects.with_background_priority();
    stream::iter(list_unchecked_logs(shared))
        .map(anyhow::Ok)
        .try_for_each_concurrent(CONCURRENT_LOGS_MAX, |(key, lsn)| async move {
            if has_object_before(objects, key, lsn).await? {
                shared.store.lock().finish_archive_check(key);
            }
            Ok(())
        })
        .await?;
    let end_lsns = &list_unchecked_logs(shared);
    if !end_lsns.is_empty() {
        // One tenant at a time bounds the memory of the uploads.
        let lock = &tokio::sync::Mutex::new(());
        for_each_tenant(objects, |tenant| async move {
            let _guard = lock.lock().await;
            repair_tenant(shared, &tenant, end_lsns).await
        })
        .await?;
    }
    for key in end_lsns.keys() {
        shared.store.lock().finish_archive_check(*key);
    }
    Ok(())
}

async fn repair_tenant(
    shared: &Shared,
    tenant: &TenantRecord,
    end_lsns: &HashMap<BranchKey, Lsn>,
) -> anyhow::Result<()> {
    for branch in Vec::from_iter(tenant.iter_branches()) {
        let key = tenant.get_key(branch);
        let is_purging = matches!(branch.state, BranchState::Purging { .. });
        let Some(&end_lsn) = end_lsns.get(&key).filter(|_| !is_purging) else {
            continue;
        };
        let archive = Archive::new(shared.objects.clone(), key);
        let mut lsn = branch.get_log_start_lsn().max(branch.start.lsn);
        // An earlier gap has another cause, and the scrubber finds it.
        lsn = archive.find_last_end_below(lsn, end_lsn).await?;
        while lsn < end_lsn {
            let range = lsn..end_lsn.min(Lsn(lsn.0 + OBJECT_WAL_BYTES));
            let frames = read_frames(shared, key, range, Visibility::Committed).await?;
            if frames.is_empty() {
                tracing::error!(
                    %key,
                    "the object store has lost the archived log from {lsn} to {end_lsn}, and this node no longer has it; run `bunting verify`"
                );
                break;
            }
            tracing::warn!(%key, %lsn, "uploading log again that the object store has lost");
            lsn = archive.upload_frames(frames).await?.end_lsn;
        }
    }
    Ok(())
}
