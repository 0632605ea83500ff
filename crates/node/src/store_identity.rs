//! Keeps a node away from an object store that is not its cluster's.
//!
//! A log node with a mistyped bucket or endpoint would archive there, and then trim its journal.
//! The first controller therefore writes a random ID to every partition. A node remembers that ID
//! with the flags that reached it, and under other flags sends no request until it has found it again.

use crate::Role;
use anyhow::{Context, ensure};
use futures::future::try_join_all;
use object_client::{ObjectClient, ObjectStoreOptions};
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::{sync::watch, time::Instant};
use types::envelope::Format;

const PREFIX: &str = "identity";
const FILE_NAME: &str = "store.identity";
const OBJECT_FORMAT: Format = Format {
    name: "store identity",
    magic: *b"BSID",
    version: 1,
};
const FILE_FORMAT: Format = Format {
    name: "verified store",
    magic: *b"BSVF",
    version: 1,
};
const RETRY_DELAY: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreId(u64);

#[derive(Serialize, Deserialize)]
struct VerifiedStore {
    id: StoreId,
    location: String,
}

struct Verification {
    objects: ObjectClient,
    role: Role,
    expected: Option<StoreId>,
    location: String,
    path: PathBuf,
}

/// Returns a client whose requests wait until the store is verified, and the store's ID from then
/// on. The process exits if the store is another cluster's.
pub fn connect_store(
    options: &ObjectStoreOptions,
    role: Role,
    data_directory: &Path,
) -> anyhow::Result<(ObjectClient, watch::Receiver<Option<StoreId>>)> {
    let objects = ObjectClient::new(options)?;
    let location = format!(
        "bucket {:?} at {}{}",
        options.bucket,
        options.endpoints.join(","),
        if options.spreads_layers {
            " with spread layers"
        } else {
            ""
        }
    );
    let path = data_directory.join(FILE_NAME);
    let stored: Option<VerifiedStore> = match std::fs::read(&path) {
        // A crash can tear the file. The node then verifies the store as at its first start.
        Ok(bytes) => FILE_FORMAT.decode(&bytes).ok(),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
    };
    let expected = stored.as_ref().map(|stored| stored.id);
    if stored.is_some_and(|stored| stored.location == location) {
        return Ok((objects, watch::channel(expected).1));
    }
    let (gated_objects, gate) = objects.with_gate();
    let (id_sender, id_receiver) = watch::channel(None);
    let verification = Verification {
        objects,
        role,
        expected,
        location,
        path,
    };
    tasks::spawn_critical_task("store verification", async move {
        match verification.wait_for_identity().await {
            Ok(id) => {
                id_sender.send_replace(Some(id));
                gate.send_replace(true);
            }
            Err(error) => {
                tracing::error!(
                    "refusing {}: {error:#}. Correct --s3-bucket and --s3-endpoint, or delete {} to join another cluster",
                    verification.location,
                    verification.path.display()
                );
                std::process::exit(1);
            }
        }
    });
    Ok((gated_objects, id_receiver))
}

impl Verification {
    async fn wait_for_identity(&self) -> anyhow::Result<StoreId> {
        let mut warned_at = Instant::now();
        let id = loop {
            let reason =
                match read_identity(&self.objects, self.expected, self.role == Role::Controller)
                    .await
                {
                    Ok(Some(id)) => break id,
                    Ok(None) => "no controller has started on it".to_owned(),
                    Err(error) if error.is::<object_client::Error>() => error.to_string(),
                    Err(error) => return Err(error),
                };
            if warned_at.elapsed() > WARNING_INTERVAL {
                warned_at = Instant::now();
                tracing::warn!("waiting for {}: {reason}", self.location);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let location = self.location.clone();
        let bytes = FILE_FORMAT.encode(&VerifiedStore { id, location });
        if let Err(error) = tokio::fs::write(&self.path, bytes).await {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
        Ok(id)
    }
}

/// Gives the store an ID unless it has one, so that other nodes can register before a controller starts.
pub async fn create_store_identity(objects: &ObjectClient) -> anyhow::Result<()> {
    while read_identity(objects, None, true).await?.is_none() {}
    Ok(())
}

/// Returns `None` unless every partition holds the ID. With `may_create`, writes missing objects.
async fn read_identity(
    objects: &ObjectClient,
    expected: Option<StoreId>,
    may_create: bool,
) -> anyhow::Result<Option<StoreId>> {
    let mut unreachable = objects.list_objects(PREFIX).await?;
    let (mut id, mut missing_keys) = (expected, Vec::new());
    let keys = objects.choose_partition_keys(PREFIX);
    let stored = try_join_all(keys.iter().map(|key| objects.get_object(key))).await?;
    for (key, object) in keys.into_iter().zip(stored) {
        let Some(object) = object else {
            missing_keys.push(key);
            continue;
        };
        let found = OBJECT_FORMAT.decode(&object.bytes)?;
        ensure!(
            *id.get_or_insert(found) == found,
            "it belongs to another cluster"
        );
        unreachable.retain(|object| object.key != key);
    }
    ensure!(
        unreachable.is_empty(),
        "the number or the order of its endpoints has changed, or --s3-spread-layers has"
    );
    let Some(key) = missing_keys.first() else {
        return Ok(id);
    };
    ensure!(expected.is_none(), "it lacks this cluster's object {key}");
    if may_create {
        let bytes = OBJECT_FORMAT.encode(&id.unwrap_or(StoreId(rand::random())));
        // The first object decides between controllers, and the next read shows which one wrote it.
        if id.is_none() {
            missing_keys.truncate(1);
        }
        let writes = missing_keys
            .iter()
            .map(|key| objects.compare_and_swap(key, None, bytes.clone().into()));
        try_join_all(writes).await?;
    }
    Ok(None)
}
