//! Tells a complete copy of the store from an older backup while no other node is running.
//!
//! The controllers increment a counter in the store, and each node with state keeps its last value on its disk.
//! Counters are keyed by the store's ID, because a URL can serve another cluster's bucket at any time.

use crate::{Role, store_identity::StoreId};
use anyhow::ensure;
use object_client::{CasOutcome, ObjectClient, Version};
use std::{collections::BTreeMap, path::Path, time::Duration};
use tokio::sync::watch;
use types::envelope::Format;

const KEY: &str = "heartbeat";
const FORMAT: Format = Format {
    name: "store heartbeat",
    magic: *b"BSHC",
    version: 1,
};
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

type Counters = BTreeMap<StoreId, u64>;

/// Fails if the store lacks the heartbeat that the file `path` holds for `store_id`.
pub async fn check_heartbeat(
    objects: &ObjectClient,
    path: &Path,
    store_id: StoreId,
) -> anyhow::Result<(Counters, Option<Version>)> {
    let bytes = tokio::fs::read(path).await.unwrap_or_default();
    let recorded: Counters = FORMAT.decode(&bytes).unwrap_or_default();
    let expected = recorded.get(&store_id).copied().unwrap_or_default();
    let (counters, version) = match objects.get_object(KEY).await? {
        // An object that cannot be decoded is no evidence of a backup. A controller replaces it.
        Some(object) => (
            FORMAT.decode(&object.bytes).unwrap_or(recorded),
            Some(object.version),
        ),
        None => (Counters::new(), None),
    };
    let count = counters.get(&store_id).copied().unwrap_or_default();
    ensure!(
        count >= expected,
        "it is an outdated copy, which ends at heartbeat {count} of {expected}. Keep this data \
         directory, which can hold later commits, and see docs/operations.md"
    );
    Ok((counters, version))
}

pub async fn track_heartbeats(
    objects: &ObjectClient,
    path: &Path,
    role: Role,
    id_receiver: watch::Receiver<Option<StoreId>>,
) {
    let store_id = wait_for_store_id(id_receiver).await;
    loop {
        if let Err(error) = record_heartbeat(objects, path, role, store_id).await {
            tracing::debug!("cannot store a heartbeat: {error:#}");
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn wait_for_store_id(mut id_receiver: watch::Receiver<Option<StoreId>>) -> StoreId {
    let result = id_receiver.wait_for(Option::is_some).await.map(|id| *id);
    match result {
        Ok(Some(store_id)) => store_id,
        // The sender is dropped only when the process exits.
        _ => std::future::pending().await,
    }
}

async fn record_heartbeat(
    objects: &ObjectClient,
    path: &Path,
    role: Role,
    store_id: StoreId,
) -> anyhow::Result<()> {
    let (mut counters, version) = check_heartbeat(objects, path, store_id).await?;
    if role == Role::Controller {
        *counters.entry(store_id).or_default() += 1;
        let write =
            objects.compare_and_swap(KEY, version.as_ref(), FORMAT.encode(&counters).into());
        if !matches!(write.await?, CasOutcome::Written(_)) {
            return Ok(());
        }
    }
    counters.retain(|id, _| *id == store_id);
    crate::pending_uploads::replace_file(path.to_owned(), FORMAT.encode(&counters)).await
}
