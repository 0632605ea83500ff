//! The objects under `identity/`, one in each partition: the store's ID and the cluster's format version.
//!
//! Every program reads them before it uses the store, so they also keep an outdated one out.

use anyhow::ensure;
use futures::future::try_join_all;
use object_client::{CasOutcome, ObjectClient};
use serde::{Deserialize, Serialize};
use types::{
    FormatVersion,
    envelope::{EnvelopeError, Format},
};

const PREFIX: &str = "identity";
const FORMAT: Format = Format {
    name: "store identity",
    magic: *b"BSID",
    version: 2,
};
/// Holds only the ID. Programs of format version 2 read no other.
const ID_ONLY_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId(pub u64);

/// Neither version ever falls, so the greatest value of all partitions is the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    pub id: StoreId,
    /// No program starts unless it supports this version.
    pub required_version: FormatVersion,
    /// Every running program supports this version. It never exceeds `required_version`.
    pub format_version: FormatVersion,
    /// Absent unless this store was a backup. Nodes of different epochs cannot connect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_epoch: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "it is recovered from a backup, and this node's data directory is from before that recovery or from another cluster. Start this node with an empty one"
)]
pub struct RecoveredStore;

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster needs format version {0}, and this program supports at most {newest}. Start this node with the binary that the other nodes run",
    newest = FormatVersion::NEWEST
)]
pub struct OutdatedProgram(pub FormatVersion);

fn decode_identity(bytes: &[u8]) -> anyhow::Result<Identity> {
    let identity = match FORMAT.decode_named(bytes) {
        Err(EnvelopeError::UnsupportedVersion { version: 1, .. }) => Identity {
            id: ID_ONLY_FORMAT.decode(bytes)?,
            required_version: FormatVersion::V2,
            format_version: FormatVersion::V2,
            recovery_epoch: None,
        },
        result => result?,
    };
    ensure!(
        identity.required_version <= FormatVersion::NEWEST,
        OutdatedProgram(identity.required_version)
    );
    Ok(identity)
}

fn encode_identity(identity: &Identity) -> Vec<u8> {
    if identity.required_version == FormatVersion::V2 {
        ID_ONLY_FORMAT.encode(&identity.id)
    } else {
        FORMAT.encode_named(identity)
    }
}

/// Gives the store an ID unless it has one, so that other nodes can register before a controller starts.
pub async fn create_store_identity(objects: &ObjectClient) -> anyhow::Result<()> {
    while read_identity(objects, None, true).await?.is_none() {}
    Ok(())
}

/// Returns `None` unless every partition holds the ID. With `may_create`, writes missing objects.
pub async fn read_identity(
    objects: &ObjectClient,
    expected: Option<StoreId>,
    may_create: bool,
) -> anyhow::Result<Option<Identity>> {
    let mut unreachable = objects.list_objects(PREFIX).await?;
    let (mut id, mut identity, mut missing_keys) = (expected, None, Vec::new());
    let keys = objects.choose_partition_keys(PREFIX);
    let stored = try_join_all(keys.iter().map(|key| objects.get_object(key))).await?;
    for (key, object) in keys.into_iter().zip(stored) {
        let Some(object) = object else {
            missing_keys.push(key);
            continue;
        };
        let found = decode_identity(&object.bytes)?;
        if *id.get_or_insert(found.id) != found.id {
            ensure!(found.recovery_epoch.is_none(), RecoveredStore);
            anyhow::bail!("it belongs to another cluster");
        }
        identity = identity.max(Some(found));
        unreachable.retain(|object| object.key != key);
    }
    ensure!(
        unreachable.is_empty(),
        "the number or the order of its endpoints has changed, or --s3-spread-layers has"
    );
    let Some(key) = missing_keys.first() else {
        return Ok(identity);
    };
    ensure!(expected.is_none(), "it lacks this cluster's object {key}");
    if may_create {
        // The first object decides between controllers, and the next read shows which one wrote it.
        if identity.is_none() {
            ensure!(
                objects
                    .get_object(types::backup::STATE_KEY)
                    .await?
                    .is_none(),
                "it is a backup, and becomes a cluster's store only by `bunting recover --confirm`"
            );
            missing_keys.truncate(1);
        }
        let bytes = encode_identity(&identity.unwrap_or_else(|| Identity {
            id: StoreId(rand::random()),
            required_version: FormatVersion::NEWEST,
            format_version: FormatVersion::NEWEST,
            recovery_epoch: None,
        }));
        let writes = missing_keys
            .iter()
            .map(|key| objects.compare_and_swap(key, None, bytes.clone().into()));
        try_join_all(writes).await?;
    }
    Ok(None)
}

/// Opens a recovered backup to nodes. The epoch is its new ID, so a repetition writes the same.
pub async fn write_recovered_identity(objects: &ObjectClient, epoch: u64) -> anyhow::Result<()> {
    let identity = encode_identity(&Identity {
        id: StoreId(epoch),
        required_version: FormatVersion::NEWEST,
        format_version: FormatVersion::NEWEST,
        recovery_epoch: Some(epoch),
    });
    for key in objects.choose_partition_keys(PREFIX) {
        objects.put_object(&key, identity.clone().into()).await?;
    }
    Ok(())
}

/// Succeeds once every partition holds at least the versions of `target`.
pub async fn raise_identity(objects: &ObjectClient, target: Identity) -> anyhow::Result<()> {
    for key in objects.choose_partition_keys(PREFIX) {
        let Some(object) = objects.get_object(&key).await? else {
            anyhow::bail!("{key} is missing");
        };
        let stored = decode_identity(&object.bytes)?;
        ensure!(stored.id == target.id, "{key} belongs to another cluster");
        if stored < target {
            let bytes = encode_identity(&target).into();
            let write = objects.compare_and_swap(&key, Some(&object.version), bytes);
            ensure!(
                matches!(write.await?, CasOutcome::Written(_)),
                "the write of {key} was not confirmed"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn version_never_falls_and_a_higher_one_is_refused() {
        let objects = ObjectClient::in_memory();
        create_store_identity(&objects).await.unwrap();
        let read = || read_identity(&objects, None, false);
        let created = read().await.unwrap().unwrap();
        assert_eq!(created.format_version, FormatVersion::NEWEST);
        let delayed = Identity {
            format_version: FormatVersion::V2,
            ..created
        };
        raise_identity(&objects, delayed).await.unwrap();
        assert_eq!(read().await.unwrap(), Some(created));
        let later = Identity {
            required_version: FormatVersion(FormatVersion::NEWEST.0 + 1),
            ..created
        };
        raise_identity(&objects, later).await.unwrap();
        assert!(read().await.unwrap_err().is::<OutdatedProgram>());
    }
}
