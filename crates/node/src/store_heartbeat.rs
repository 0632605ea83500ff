//! Tells a complete copy of the store from an older backup while no other node is running.
//!
//! The controllers increment a counter in the store, and each node with state keeps its last value on its disk.

use crate::Role;
use anyhow::ensure;
use object_client::{CasOutcome, ObjectClient, Version};
use std::{path::Path, time::Duration};
use types::envelope::Format;

const KEY: &str = "heartbeat";
const FORMAT: Format = Format {
    name: "store heartbeat",
    magic: *b"BSHB",
    version: 1,
};
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

/// Fails if the store lacks the heartbeat that the file `path` holds.
pub async fn check_heartbeat(
    objects: &ObjectClient,
    path: &Path,
) -> anyhow::Result<(u64, Option<Version>)> {
    let bytes = tokio::fs::read(path).await.unwrap_or_default();
    let expected: u64 = FORMAT.decode(&bytes).unwrap_or_default();
    let (count, version) = read_heartbeat(objects).await?;
    ensure!(
        count >= expected,
        "it is an outdated copy, which ends at heartbeat {count} of {expected}. A recovery from a \
         backup needs an empty data directory on every node"
    );
    Ok((count, version))
}

pub async fn track_heartbeats(objects: &ObjectClient, path: &Path, role: Role) {
    loop {
        if let Err(error) = record_heartbeat(objects, path, role).await {
            tracing::debug!("cannot store a heartbeat: {error:#}");
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn record_heartbeat(objects: &ObjectClient, path: &Path, role: Role) -> anyhow::Result<()> {
    let (mut count, version) = check_heartbeat(objects, path).await?;
    if role == Role::Controller {
        count += 1;
        let write = objects.compare_and_swap(KEY, version.as_ref(), FORMAT.encode(&count).into());
        if !matches!(write.await?, CasOutcome::Written(_)) {
            return Ok(());
        }
    }
    crate::pending_uploads::replace_file(path.to_owned(), FORMAT.encode(&count)).await
}

async fn read_heartbeat(objects: &ObjectClient) -> anyhow::Result<(u64, Option<Version>)> {
    Ok(match objects.get_object(KEY).await? {
        Some(object) => (FORMAT.decode(&object.bytes)?, Some(object.version)),
        None => (0, None),
    })
}
