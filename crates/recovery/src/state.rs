//! What a bucket says about its backup and about its recovery.

use crate::{Refusal, Report};
use anyhow::Context;
use catalog::Recovery;
use object_client::ObjectClient;
use serde::{Deserialize, Serialize};
use std::{num::NonZero, time::Duration};
use types::{
    Timestamp,
    backup::{self, FENCE_KEY, STATE_KEY},
    envelope::Format,
};

const FORMAT: Format = Format {
    name: "recovery state",
    magic: *b"BRCV",
    version: 1,
};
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
}

/// A backup whose first copy is complete.
#[derive(Clone, Copy)]
pub struct Backup {
    pub primary_id: u64,
    pub primary_epoch: u64,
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
        let object = object.ok_or_else(|| {
            refuse("is no backup, because it lacks the object backup/state; name the bucket that the backup nodes write")
        })?;
        anyhow::ensure!(
            !is_foreign,
            refuse(
                "is the backup of a cluster with another secret; correct the bucket or the secret"
            )
        );
        let state = backup::BackupState::decode(&object.bytes).context(STATE_KEY)?;
        Ok(Self {
            primary_id: state.primary_id,
            primary_epoch: state.primary_epoch.unwrap_or_default(),
            complete_until: state.get_complete_until().ok_or_else(|| {
                refuse("is a backup whose first copy is incomplete; see `bunting backup status`")
            })?,
        })
    }

    /// Finds a primary that this machine cannot reach, but a backup node can.
    pub async fn check_is_still(
        self,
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
    pub async fn start_recovery(objects: &ObjectClient) -> anyhow::Result<Self> {
        loop {
            if let Some(state) = Self::read(objects).await? {
                return Ok(state);
            }
            let recovery = Recovery {
                epoch: rand::random::<NonZero<u64>>().get(),
                started_at: Timestamp::now(),
            };
            let report = None;
            let bytes = FORMAT.encode_named(&Self { recovery, report }).into();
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

/// Removes a damaged tenant from the catalog, and keeps its record and its objects.
pub async fn set_record_aside(objects: &ObjectClient, name: &str) -> anyhow::Result<()> {
    let key = format!("catalog/tenants/{name}");
    if let Some(object) = objects.get_object(&key).await? {
        let copy_key = format!("recovery/damaged/{name}");
        objects.put_object(&copy_key, object.bytes).await?;
    }
    Ok(objects.delete_object(&key).await?)
}
