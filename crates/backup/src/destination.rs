//! The backup bucket: its checks at the start, the fence of `bunting recover`, and its state.

use crate::TRANSFER_TIMEOUT;
use anyhow::{Context, ensure};
use boot_clock::BootInstant;
use bytes::Bytes;
use object_client::{CasOutcome, ObjectClient};
use std::time::Duration;
use tokio::{sync::watch, time::sleep};
use types::{
    FormatVersion, Timestamp,
    backup::{BackupState, FENCE_KEY, STATE_KEY, SlotSet},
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
    #[error("the backup bucket belongs to another cluster. Give this node an empty one")]
    OtherCluster,
    #[error("a backup needs format version 3. Upgrade all other nodes first")]
    EarlierFormat,
}

pub struct Destination {
    /// For reads. A write follows `wait_for_permission`.
    pub objects: ObjectClient,
    permitted_until: watch::Sender<BootInstant>,
}

impl Destination {
    /// Marks an empty bucket as the backup of `primary`. Waits while a store is unreachable.
    pub async fn open(
        primary: &ObjectClient,
        objects: ObjectClient,
    ) -> anyhow::Result<(Self, BackupState)> {
        let destination = Self {
            objects,
            permitted_until: watch::Sender::new(BootInstant::now()),
        };
        loop {
            match destination.claim_bucket(primary).await {
                Ok(state) => return Ok((destination, state)),
                Err(error) if is_permanent(&error) => return Err(error),
                Err(error) => tracing::warn!("cannot open the backup yet: {error:#}"),
            }
            sleep(START_RETRY_DELAY).await;
        }
    }

    async fn claim_bucket(&self, primary: &ObjectClient) -> anyhow::Result<BackupState> {
        let identity = node::read_identity(primary, None, false).await?;
        let identity = identity.context("the primary bucket has no identity")?;
        let is_supported = identity.format_version >= FormatVersion::V3;
        ensure!(is_supported, Refusal::EarlierFormat);
        ensure!(!self.is_fenced().await?, Refusal::Recovered);
        let has_objects = async |prefix| {
            let page = self.objects.list_page(prefix, None, 1).await?;
            anyhow::Ok(!page.is_empty())
        };
        ensure!(!has_objects("identity").await?, Refusal::Primary);
        let has_catalog = has_objects("catalog").await?;
        let initial = BackupState::new(identity.id.0, identity.recovery_epoch);
        let Some(stored) = self.objects.get_object(STATE_KEY).await? else {
            ensure!(!has_catalog, Refusal::Primary);
            let creation = self
                .objects
                .put_immutable(STATE_KEY, initial.encode().into());
            return Ok(creation.await.map(|()| initial)?);
        };
        let state = BackupState::decode(&stored.bytes).context(STATE_KEY)?;
        ensure!(
            state.primary_id == initial.primary_id,
            Refusal::OtherCluster
        );
        Ok(state)
    }

    async fn is_fenced(&self) -> anyhow::Result<bool> {
        Ok(self.objects.get_object(FENCE_KEY).await?.is_some())
    }

    /// Permits writes, and returns once this node must stop.
    pub async fn watch_fence(&self) -> anyhow::Error {
        loop {
            let deadline = BootInstant::now() + WRITE_PERMISSION_DURATION;
            match tokio::try_join!(self.is_fenced(), self.has_state()) {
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

    /// Records that `slots` are complete until `time`, and returns the stored state.
    pub async fn advance_state(
        &self,
        slots: SlotSet,
        time: Option<Timestamp>,
    ) -> anyhow::Result<BackupState> {
        loop {
            let object = self.objects.get_object(STATE_KEY).await?;
            let object = object.with_context(|| format!("{STATE_KEY} is missing"))?;
            let stored = BackupState::decode(&object.bytes).context(STATE_KEY)?;
            let mut state = stored.clone();
            if let Some(time) = time {
                state.advance_slots(slots, time);
            }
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

fn is_permanent(error: &anyhow::Error) -> bool {
    let is_rejected = matches!(
        error.downcast_ref(),
        Some(object_client::Error::Rejected { .. })
    );
    is_rejected || error.is::<Refusal>() || error.is::<types::envelope::EnvelopeError>()
}
