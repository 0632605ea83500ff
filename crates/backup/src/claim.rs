//! Names the one bucket that the cluster's backup nodes write.
//!
//! Nodes with different buckets would divide the tenants between them, and each would make the log nodes
//! release what the other bucket lacks. The claim also shows a primary that was set back to an earlier copy,
//! whose new log would have the LSNs of the abandoned one.

use crate::destination::{Destination, Refusal};
use anyhow::ensure;
use futures::future::join_all;
use node::{Node, Ping, Role};
use object_client::{CasOutcome, ObjectClient, Version};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::{
    Timestamp,
    backup::{PROGRESS_KEY, STATE_KEY},
    envelope::Format,
};

/// In the primary bucket.
const CLAIM_KEY: &str = "backup-claim";
/// In the backup bucket: a copy of the claim that it has had last.
const COPY_KEY: &str = "backup/claim";
const FORMAT: Format = Format {
    name: "backup claim",
    magic: *b"BBKC",
    version: 1,
};
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Random.
    bucket_id: u64,
    /// Rises while a node runs, in the primary first.
    sequence: u64,
    /// When this bucket has taken the place of another.
    pub replaced_at: Option<Timestamp>,
}

/// A damaged object counts as absent, and has a version.
async fn read_claim(
    objects: &ObjectClient,
    key: &str,
) -> anyhow::Result<(Option<Claim>, Option<Version>)> {
    let object = objects.get_object(key).await?;
    let claim = (object.as_ref()).and_then(|it| FORMAT.decode_named(&it.bytes).ok());
    Ok((claim, object.map(|it| it.version)))
}

async fn write_claim(
    objects: &ObjectClient,
    key: &str,
    expected: Option<Version>,
    claim: Claim,
) -> anyhow::Result<()> {
    let write =
        objects.compare_and_swap(key, expected.as_ref(), FORMAT.encode_named(&claim).into());
    let is_written = matches!(write.await?, CasOutcome::Written(_));
    ensure!(is_written, "{key} has another writer");
    Ok(())
}

/// Returns a backup node that would lose its bucket to another one of `node`. A registered node has had
/// the claimed bucket, so its operator moves the backup, unless another node still writes it.
async fn find_rival(node: &Node) -> anyhow::Result<Option<String>> {
    let mut records = node.directory.list_current_nodes().await?;
    records.retain(|record| record.role == Role::BackupNode);
    let count = records.len();
    records.retain(|record| record.node.name != node.address.name);
    let is_registered = records.len() < count;
    let checks = records.into_iter().map(async |record| {
        let ping = (node.client).call_with_timeout(&record.node.address, &Ping, PING_TIMEOUT);
        (!is_registered || ping.await.is_ok()).then_some(record.node.name)
    });
    Ok(join_all(checks).await.into_iter().flatten().next())
}

/// Returns whether `bucket` is the one that the claim in `primary` names.
pub async fn is_claimed(primary: &ObjectClient, bucket: &ObjectClient) -> anyhow::Result<bool> {
    let ((current, _), (copy, _)) =
        tokio::try_join!(read_claim(primary, CLAIM_KEY), read_claim(bucket, COPY_KEY))?;
    Ok((current.zip(copy)).is_some_and(|(current, copy)| current.bucket_id == copy.bucket_id))
}

/// `copy` was read before `current`.
fn check_sequence(copy: Option<Claim>, current: Option<Claim>) -> Result<u64, Refusal> {
    let [copied, current] = [copy, current].map(|claim| claim.map_or(0, |it| it.sequence));
    (copied <= current)
        .then_some(current)
        .ok_or(Refusal::EarlierPrimary)
}

impl Claim {
    /// Makes `bucket` the cluster's backup, unless another one is in use.
    pub async fn acquire(node: &Node, bucket: &ObjectClient) -> anyhow::Result<Self> {
        // A node stores its claim before it registers, so the reads follow the search.
        let rival = find_rival(node).await?;
        let (copy, copy_version) = read_claim(bucket, COPY_KEY).await?;
        let (current, current_version) = read_claim(&node.objects, CLAIM_KEY).await?;
        let sequence = check_sequence(copy, current)?;
        if let Some(claim) =
            current.filter(|it| copy.is_some_and(|copy| copy.bucket_id == it.bucket_id))
        {
            return Ok(claim);
        }
        // Release 0.2.0 stores no claim.
        let is_in_use = current.is_none() && bucket.head_object(STATE_KEY).await?.is_some();
        if let Some(name) = rival.filter(|_| !is_in_use) {
            return Err(Refusal::SecondBucket(name).into());
        }
        let has_previous = node.objects.head_object(PROGRESS_KEY).await?.is_some();
        let claim = Self {
            bucket_id: copy.map_or_else(rand::random, |copy| copy.bucket_id),
            sequence,
            replaced_at: (has_previous && !is_in_use).then(Timestamp::now),
        };
        if copy.is_none() {
            write_claim(bucket, COPY_KEY, copy_version, claim).await?;
        }
        write_claim(&node.objects, CLAIM_KEY, current_version, claim).await?;
        Ok(claim)
    }

    /// Raises the sequence again and again, and returns once this node must stop.
    pub async fn watch_claim(self, primary: &ObjectClient, bucket: &Destination) -> anyhow::Error {
        loop {
            match self.renew_claim(primary, bucket).await {
                Err(error) if error.is::<Refusal>() => return error,
                Err(error) => tracing::debug!("cannot renew the claim: {error:#}"),
                Ok(()) => {}
            }
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    async fn renew_claim(self, primary: &ObjectClient, bucket: &Destination) -> anyhow::Result<()> {
        let (copy, copy_version) = read_claim(&bucket.objects, COPY_KEY).await?;
        let (current, version) = read_claim(primary, CLAIM_KEY).await?;
        ensure!(
            current.is_none_or(|it| it.bucket_id == self.bucket_id),
            Refusal::Moved
        );
        // A running node replaces a lost claim. An emptied primary still has log nodes to copy from.
        let sequence = check_sequence(copy, current.or(copy))? + 1;
        let claim = Self {
            sequence,
            ..current.unwrap_or(self)
        };
        write_claim(primary, CLAIM_KEY, version, claim).await?;
        bucket.wait_for_permission().await;
        write_claim(&bucket.objects, COPY_KEY, copy_version, claim).await
    }
}
