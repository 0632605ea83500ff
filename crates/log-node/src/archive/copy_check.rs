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
use types::Lsn;

const CONCURRENT_TENANTS_MAX: usize = 32;

pub async fn check_copy(shared: Arc<Shared>, objects: ObjectClient) -> anyhow::Result<()> {
    let (catalog, shared, objects) = (&Catalog::new(&objects), &*shared, &objects);
    stream::iter(catalog.list_stored_tenants().await?)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_TENANTS_MAX, |name| async move {
            match catalog.read_stored_tenant(&name).await {
                Ok(tenant) if !tenant.is_deleted || tenant.recoverable_since.is_some() => {
                    check_tenant(shared, objects, &tenant).await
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
        let archive = Archive::new(objects.clone(), key);
        let mut last_objects = pin!(archive.list_contiguous(Lsn(archived_lsn.0 - 1)));
        ensure!(
            last_objects.try_next().await?.is_some(),
            "it is an incomplete copy: the objects under log/{key} lack the log before {archived_lsn}, which this \
             node has archived. Copy the missing objects from the original, or see docs/bucket.md"
        );
    }
    Ok(())
}
