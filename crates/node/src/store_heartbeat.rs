//! Tells a complete copy of the store from an older backup while no other node is running.
//!
//! The controllers increment a counter in the store, and each keeps its last value on its disk.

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
pub async fn check_heartbeat(objects: &ObjectClient, path: &Path) -> anyhow::Result<()> {
    let bytes = tokio::fs::read(path).await.unwrap_or_default();
    let expected: u64 = FORMAT.decode(&bytes).unwrap_or_default();
    let (count, _) = read_heartbeat(objects).await?;
    ensure!(
        count >= expected,
        "it is an outdated copy, which ends at heartbeat {count} of {expected}"
    );
    Ok(())
}

pub async fn send_heartbeats(objects: &ObjectClient, path: &Path) {
    loop {
        if let Err(error) = send_heartbeat(objects, path).await {
            tracing::debug!("cannot store a heartbeat: {error:#}");
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn send_heartbeat(objects: &ObjectClient, path: &Path) -> anyhow::Result<()> {
    let (count, version) = read_heartbeat(objects).await?;
    let bytes = FORMAT.encode(&(count + 1));
    let write = objects.compare_and_swap(KEY, version.as_ref(), bytes.clone().into());
    if let CasOutcome::Written(_) = write.await? {
        crate::pending_uploads::replace_file(path.to_owned(), bytes).await?;
    }
    Ok(())
}

async fn read_heartbeat(objects: &ObjectClient) -> anyhow::Result<(u64, Option<Version>)> {
    Ok(match objects.get_object(KEY).await? {
        Some(object) => (FORMAT.decode(&object.bytes)?, Some(object.version)),
        None => (0, None),
    })
}
