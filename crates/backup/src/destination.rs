//! The backup bucket: its checks at the start, the fence of `bunting recover`, and its state.

use crate::{TRANSFER_TIMEOUT, claim::Claim};
use anyhow::{Context, ensure};
use boot_clock::BootInstant;
use bytes::Bytes;
use node::Node;
use object_client::{CasOutcome, ObjectClient};
use std::time::Duration;
use tokio::{sync::watch, time::sleep};
use types::{
    FormatVersion,
    backup::{BackupState, FENCE_KEY, STATE_KEY},
};

const FENCE_READ_INTERVAL: Duration = Duration::from_millis(500);
/// No write starts later than this after a read that has found no fence.
const WRITE_PERMISSION_DURATION: Duration = Duration::from_secs(3);
const START_RETRY_DELAY: Duration = Duration::from_millis(250);

/// A reason for which a retry cannot use the bucket.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("`bunting recover` has taken the backup bucket. Give this node an empty one")]
    Recovered,
    #[error("the backup bucket holds a cluster's own objects. Give this node an empty one")]
    Primary,
    #[error(
        "the backup bucket has a catalog, but neither backup/state nor this cluster's backup/claim. It may be a backup that has lost them. Put back the objects under backup/ from the bucket's versions, or give this node an empty bucket"
    )]
    UnknownOrigin,
    #[error("the backup bucket belongs to another cluster. Give this node an empty one")]
    OtherCluster,
    #[error("a backup needs format version 3. Upgrade all other nodes first")]
    EarlierFormat,
    #[error(
        "the cluster has one backup bucket, and {0} uses another than this node. Give this node that bucket, or stop all other backup nodes and run `bunting node remove` for each"
    )]
    SecondBucket(String),
    #[error("the cluster's backup has moved to another bucket. Give this node that one")]
    Moved,
    #[error(
        "the primary bucket is earlier than this backup, so it was set back to a copy, or has lost its object backup-claim. Give this node an empty bucket"
    )]
    EarlierPrimary,
}

pub struct Destination {
    /// For reads. A write follows `wait_for_permission`.
    pub objects: ObjectClient,
    pub claim: Claim,
    permitted_until: watch::Sender<BootInstant>,
}

impl Destination {
    /// Marks an empty bucket as the backup of the cluster of `node`. Waits while a store is unreachable.
    pub async fn open(node: &Node, objects: ObjectClient) -> anyhow::Result<(Self, BackupState)> {
        loop {
            match Self::claim_bucket(node, &objects).await {
                Ok((claim, state)) => {
                    let permitted_until = watch::Sender::new(BootInstant::now());
                    return Ok((
                        Self {
                            objects,
                            claim,
                            permitted_until,
                        },
                        state,
                    ));
                }
                Err(error) if is_permanent(&error) => return Err(error),
                Err(error) => tracing::warn!("cannot open the backup yet: {error:#}"),
            }
            sleep(START_RETRY_DELAY).await;
        }
    }

    async fn claim_bucket(
        node: &Node,
        objects: &ObjectClient,
    ) -> anyhow::Result<(Claim, BackupState)> {
        let identity = node::read_identity(&node.objects, None, false).await?;
        let identity = identity.context("the primary bucket has no identity")?;
        let is_supported = identity.format_version >= FormatVersion::V3;
        ensure!(is_supported, Refusal::EarlierFormat);
        ensure!(!is_fenced(objects).await?, Refusal::Recovered);
        let has_objects = async |prefix| {
            let page = objects.list_page(prefix, None, 1).await?;
            anyhow::Ok(!page.is_empty())
        };
        ensure!(!has_objects("identity").await?, Refusal::Primary);
        let has_catalog = has_objects("catalog").await?;
        let initial = BackupState::new(identity.id.0, identity.recovery_epoch);
        let Some(stored) = objects.get_object(STATE_KEY).await? else {
            // A backup that has lost only its state starts again with no time.
            ensure!(
                !has_catalog || crate::claim::is_claimed(&node.objects, objects).await?,
                Refusal::UnknownOrigin
            );
            let claim = Claim::acquire(node, objects).await?;
            (objects.put_immutable(STATE_KEY, initial.encode().into())).await?;
            return Ok((claim, initial));
        };
        let state = BackupState::decode(&stored.bytes).context(STATE_KEY)?;
        ensure!(
            state.primary_id == initial.primary_id,
            Refusal::OtherCluster
        );
        Ok((Claim::acquire(node, objects).await?, state))
    }

    /// Permits writes, and returns once this node must stop.
    pub async fn watch_fence(&self) -> anyhow::Error {
        loop {
            let deadline = BootInstant::now() + WRITE_PERMISSION_DURATION;
            match tokio::try_join!(is_fenced(&self.objects), self.has_state()) {
                Ok((true, _)) => return Refusal::Recovered.into(),
                // What this node remembers of the bucket is then wrong.
                Ok((_, false)) => return anyhow::anyhow!("the backup bucket has lost {STATE_KEY}"),
                Ok(_) => drop(self.permitted_until.send_replace(deadline)),
                Err(error) => crate::report_failure("read the backup bucket", &error),
            }
            sleep(FENCE_READ_INTERVAL).await;
        }
    }

    async fn has_state(&self) -> anyhow::Result<bool> {
        Ok(self.objects.get_object(STATE_KEY).await?.is_some())
    }

    pub async fn wait_for_permission(&self) {
        let mut deadlines = self.permitted_until.subscribe();
        // The sender outlives this call.
        let _ = (deadlines.wait_for(|deadline| BootInstant::now() < *deadline)).await;
    }

    pub async fn upload_object(&self, key: &str, bytes: Bytes) -> anyhow::Result<()> {
        self.wait_for_permission().await;
        let byte_count = bytes.len() as u64;
        let objects = self.objects.with_bulk_timeout(TRANSFER_TIMEOUT);
        objects.put_object(key, bytes).await?;
        let prefix = key.split('/').next().unwrap_or_default().to_owned();
        metrics::counter!("bunting_backup_copied_bytes_total", "prefix" => prefix)
            .increment(byte_count);
        Ok(())
    }

    pub async fn delete_objects(&self, keys: &[String]) -> anyhow::Result<()> {
        for batch in keys.chunks(1000) {
            self.wait_for_permission().await;
            self.objects.delete_batch(batch).await?;
        }
        metrics::counter!("bunting_backup_deleted_objects_total").increment(keys.len() as u64);
        Ok(())
    }

    /// Applies `change` to the stored state, and returns the result.
    pub async fn update_state(
        &self,
        change: impl Fn(&mut BackupState),
    ) -> anyhow::Result<BackupState> {
        loop {
            let object = self.objects.get_object(STATE_KEY).await?;
            let object = object.with_context(|| format!("{STATE_KEY} is missing"))?;
            let stored = BackupState::decode(&object.bytes).context(STATE_KEY)?;
            let mut state = stored.clone();
            change(&mut state);
            if state == stored {
                return Ok(state);
            }
            self.wait_for_permission().await;
            let (version, bytes) = (Some(&object.version), state.encode().into());
            let write = self.objects.compare_and_swap(STATE_KEY, version, bytes);
            if let CasOutcome::Written(_) = write.await? {
                return Ok(state);
            }
        }
    }
}

async fn is_fenced(objects: &ObjectClient) -> anyhow::Result<bool> {
    Ok(objects.get_object(FENCE_KEY).await?.is_some())
}

fn is_permanent(error: &anyhow::Error) -> bool {
    let is_rejected = matches!(
        error.downcast_ref(),
        Some(object_client::Error::Rejected { .. })
    );
    is_rejected || error.is::<Refusal>() || error.is::<types::envelope::EnvelopeError>()
}
