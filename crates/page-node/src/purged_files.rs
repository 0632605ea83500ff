//! Erases the local files of branches whose purge this node has missed.
//!
//! A purge deletes a branch's manifests from the object store, so a closed branch without one needs
//! no file. The files are a cache, so erasing too many costs only downloads.

use futures::{StreamExt, TryStreamExt, stream};
use object_client::ObjectClient;
use std::time::Duration;
use types::BranchKey;

/// A sweep costs one listing for each closed branch that has files.
const SWEEP_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const RETRY_DELAY: Duration = Duration::from_secs(60);
const CONCURRENT_LISTINGS_MAX: usize = 4;

pub(crate) async fn sweep_purged_files(store: layers::Store, objects: ObjectClient) {
    loop {
        let keys = tokio::task::block_in_place(|| store.list_closed_cached_branches());
        let sweep = stream::iter(keys)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_LISTINGS_MAX, |key| {
                erase_if_purged(&store, &objects, key)
            });
        let delay = match sweep.await {
            Ok(()) => SWEEP_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "cannot check the disk cache for purged branches");
                RETRY_DELAY
            }
        };
        tokio::time::sleep(delay).await;
    }
}

async fn erase_if_purged(
    store: &layers::Store,
    objects: &ObjectClient,
    key: BranchKey,
) -> anyhow::Result<()> {
    let prefix = format!("manifests/{key}/");
    if objects.list_page(&prefix, None, 1).await?.is_empty() {
        store.erase_cached_runs(key.tenant, Some(key.branch)).await;
    }
    Ok(())
}
