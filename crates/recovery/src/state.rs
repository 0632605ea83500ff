//! What a bucket says about its backup and about its recovery.

use crate::{Refusal, Report};
use anyhow::Context;
use catalog::Recovery;
use object_client::ObjectClient;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    num::NonZero,
    time::{Duration, UNIX_EPOCH},
};
use types::{
    Timestamp,
    backup::{self, FENCE_KEY, STATE_KEY, SlotSet},
    envelope::Format,
};

const FORMAT: Format = Format {
    name: "recovery state",
    magic: *b"BRCV",
    version: 1,
};
const CLOCK_KEY: &str = "recovery/clock";
const DROPPED_CHANGES_PREFIX: &str = "recovery/dropped";
/// Amazon S3 rounds a modification time up to a second.
const STORE_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);
/// A backup node that follows a primary advances its state several times in this period.
const OBSERVATION_DURATION: Duration = Duration::from_secs(2);
/// A backup node starts no write 3 s after it has last found the fence absent.
const FENCE_DELAY: Duration = Duration::from_secs(4);

/// The body of `FENCE_KEY`.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecoveryState {
    pub recovery: Recovery,
    /// Present once every tenant is recovered.
    pub report: Option<Report>,
    #[serde(default)]
    pub damage: Damage,
}

/// What the check before the first change has found.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Damage {
    pub tenant_names: BTreeSet<String>,
    /// Nothing shows whether the logs of their tenants reach the backup's time.
    pub slots_without_inventory: SlotSet,
    pub problems: Vec<String>,
}

/// A backup whose first copy is complete.
#[derive(Clone)]
pub struct Backup {
    pub state: backup::BackupState,
    /// `Timestamp::ZERO` if the state's time comes from a clock that was ahead.
    pub complete_until: Timestamp,
}

impl Backup {
    pub async fn read(objects: &ObjectClient, cluster_secret: &str) -> anyhow::Result<Self> {
        let refuse = |reason: &str| Refusal::WrongBucket(format!("this bucket {reason}"));
        let claim = node::StoreClaim::from_secrets(cluster_secret, None);
        let (object, is_foreign) = tokio::try_join!(
            objects.get_object(STATE_KEY),
            claim.is_store_foreign(objects)
        )?;
        let Some(object) = object else {
            let (catalog, identity) = tokio::try_join!(
                objects.list_page("catalog", None, 1),
                objects.list_page("identity", None, 1)
            )?;
            // A cluster's own bucket has an identity, and a backup has none.
            anyhow::bail!(refuse(if identity.is_empty() && !catalog.is_empty() {
                "looks like a backup that has lost its object backup/state, without which nothing shows what it should hold; put back the objects under backup/ from the bucket's versions"
            } else {
                "is no backup, because it lacks the object backup/state; name the bucket that the backup nodes write"
            }));
        };
        anyhow::ensure!(
            !is_foreign,
            refuse(
                "is the backup of a cluster with another secret; correct the bucket or the secret"
            )
        );
        let state = backup::BackupState::decode(&object.bytes).context(STATE_KEY)?;
        let time = state.get_complete_until().ok_or_else(|| {
            refuse("is a backup whose first copy is incomplete; see `bunting backup status`")
        })?;
        let now = Timestamp::now().max(read_write_time(objects, STATE_KEY).await?);
        Ok(Self {
            complete_until: if backup::is_future_time(time, now) {
                Timestamp::ZERO
            } else {
                time
            },
            state,
        })
    }

    /// Finds a primary that this machine cannot reach, but a backup node can.
    pub async fn check_is_still(
        &self,
        objects: &ObjectClient,
        cluster_secret: &str,
    ) -> anyhow::Result<()> {
        tokio::time::sleep(OBSERVATION_DURATION).await;
        let later = Self::read(objects, cluster_secret).await?;
        anyhow::ensure!(
            later.complete_until == self.complete_until,
            Refusal::RunningPrimary("a backup node still follows it".to_owned())
        );
        Ok(())
    }
}

impl RecoveryState {
    pub async fn read(objects: &ObjectClient) -> anyhow::Result<Option<Self>> {
        let object = objects.get_object(FENCE_KEY).await?;
        let state = object.map(|object| FORMAT.decode_named(&object.bytes));
        state.transpose().context(FENCE_KEY)
    }

    /// Returns the recovery that has begun first.
    pub async fn start_recovery(objects: &ObjectClient, damage: Damage) -> anyhow::Result<Self> {
        loop {
            if let Some(state) = Self::read(objects).await? {
                return Ok(state);
            }
            objects.put_object(CLOCK_KEY, Default::default()).await?;
            let recovery = Recovery {
                epoch: rand::random::<NonZero<u64>>().get(),
                // A clock that is behind would end the lost intervals before the last lost commit.
                started_at: Timestamp::now().max(read_write_time(objects, CLOCK_KEY).await?),
            };
            let state = Self {
                recovery,
                report: None,
                damage: damage.clone(),
            };
            let bytes = FORMAT.encode_named(&state).into();
            // The next read shows which write has won.
            let _ = objects.compare_and_swap(FENCE_KEY, None, bytes).await?;
        }
    }

    pub async fn wait_for_backup_nodes() {
        tokio::time::sleep(FENCE_DELAY).await;
    }

    /// Opens the bucket to nodes, unless it is open. `self.report` must be present.
    pub async fn finish_recovery(&self, objects: &ObjectClient) -> anyhow::Result<()> {
        if node::read_identity(objects, None, false).await?.is_some() {
            return Ok(());
        }
        let bytes = FORMAT.encode_named(self).into();
        objects.put_object(FENCE_KEY, bytes).await?;
        objects.delete_prefix("nodes").await?;
        node::write_recovered_identity(objects, self.recovery.epoch).await
    }
}

/// Returns a time that the store's clock had reached at the last write of `key`.
async fn read_write_time(objects: &ObjectClient, key: &str) -> anyhow::Result<Timestamp> {
    let info = objects.head_object(key).await?;
    let modified_at = info
        .with_context(|| format!("{key} is missing"))?
        .modified_at;
    Ok(Timestamp::ZERO + modified_at.duration_since(UNIX_EPOCH)? - STORE_CLOCK_RESOLUTION)
}

/// Precedes the tenant's new record, so that the report of a repeated command lists `descriptions` too.
pub async fn store_dropped_changes(
    objects: &ObjectClient,
    name: &str,
    descriptions: &[String],
) -> anyhow::Result<()> {
    if !descriptions.is_empty() {
        let lines = descriptions.iter().map(|it| format!("{name}: {it}\n"));
        let key = format!("{DROPPED_CHANGES_PREFIX}/{name}");
        (objects.put_object(&key, String::from_iter(lines).into())).await?;
    }
    Ok(())
}

pub async fn list_dropped_changes(objects: &ObjectClient) -> anyhow::Result<Vec<String>> {
    let mut lines = Vec::new();
    for info in objects.list_objects(DROPPED_CHANGES_PREFIX).await? {
        let object = objects.get_object(&info.key).await?.context(info.key)?;
        lines.extend(str::from_utf8(&object.bytes)?.lines().map(str::to_owned));
    }
    Ok(lines)
}

pub fn format_record_key(name: &str) -> String {
    format!("catalog/tenants/{name}")
}

/// Removes a damaged tenant from the catalog, and keeps its record and its objects.
pub async fn set_record_aside(objects: &ObjectClient, name: &str) -> anyhow::Result<()> {
    let key = format_record_key(name);
    if let Some(object) = objects.get_object(&key).await? {
        let copy_key = format!("recovery/damaged/{name}");
        objects.put_object(&copy_key, object.bytes).await?;
    }
    Ok(objects.delete_object(&key).await?)
}
