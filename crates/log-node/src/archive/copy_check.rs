//! Checks a copy of the bucket for the log that this node has archived in the original.
//!
//! The copy can have the last heartbeat and still lack the last uploads, which no member repeats. Assumes that
//! a copy with a log's last object has the earlier ones, as one of a single instant does.

use crate::shared::Shared;
use anyhow::ensure;
use catalog::{BranchState, Catalog, TenantRecord};
use futures::{StreamExt, TryStreamExt, stream};
use log_archive::Archive;
use object_client::ObjectClient;
use std::{pin::pin, sync::Arc};
use types::{BranchKey, Lsn};

const CONCURRENT_TENANTS_MAX: usize = 32;

pub async fn check_copy(shared: Arc<Shared>, objects: ObjectClient) -> anyhow::Result<()> {
    let (shared, objects) = (&*shared, &objects);
    for_each_tenant(objects, |tenant| async move {
        check_tenant(shared, objects, &tenant).await
    })
    .await
}

/// Returns whether an object holds the byte before `lsn`.
pub async fn has_object_before(
    objects: &ObjectClient,
    key: BranchKey,
    lsn: Lsn,
) -> anyhow::Result<bool> {
    let archive = Archive::new(objects.clone(), key);
    let mut last_objects = pin!(archive.list_contiguous(Lsn(lsn.0 - 1)));
    Ok(last_objects.try_next().await?.is_some())
}

/// Leaves out the tenants that need no log.
pub async fn for_each_tenant<F: Future<Output = anyhow::Result<()>>>(
    objects: &ObjectClient,
    handle_tenant: impl Fn(Arc<TenantRecord>) -> F,
) -> anyhow::Result<()> {
    let (catalog, handle_tenant) = (&Catalog::new(objects), &handle_tenant);
    stream::iter(catalog.list_stored_tenants().await?)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_TENANTS_MAX, |name| async move {
            match catalog.read_stored_tenant(&name).await {
                Ok(tenant) if !tenant.is_deleted || tenant.recoverable_since.is_some() => {
                    handle_tenant(tenant).await
                }
                Err(error @ catalog::Error::Unavailable(_)) => Err(error.into()),
                // The tenant is purged, or its record is damaged, which closes its branches anyway.
                _ => Ok(()),
            }
        })
        .await
}

async fn check_tenant(
    shared: &Shared,
    objects: &ObjectClient,
    tenant: &TenantRecord,
) -> anyhow::Result<()> {
    for branch in Vec::from_iter(tenant.iter_branches()) {
        let key = tenant.get_key(branch);
        let archived_lsn = shared.store.lock().get_progress(key).archived;
        if archived_lsn <= branch.horizon.cut.lsn.max(branch.start.lsn)
            || matches!(branch.state, BranchState::Purging { .. })
        {
            continue;
        }
        ensure!(
            has_object_before(objects, key, archived_lsn).await?,
            "it is an incomplete copy: the objects under log/{key} lack the log before {archived_lsn}, which this \
             node has archived. Copy the missing objects from the original, or see docs/bucket.md"
        );
    }
    Ok(())
}
