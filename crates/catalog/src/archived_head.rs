//! The latest instant that a refusal has named as restorable. The archive alone cannot prove that
//! nothing was committed between its last commit and that instant.

use crate::{Catalog, Error, store::STORE_TIMEOUT};
use object_client::{CasOutcome, Version};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use types::{BranchKey, Lsn, Timestamp, envelope::Format};

const SUGGESTED_HEADS_MAX: usize = 10_000;
const READ_TIMEOUT: Duration = Duration::from_secs(4);
const FORMAT: Format = Format {
    name: "archived head",
    magic: *b"BAHD",
    version: 1,
};

/// The log is archived through `lsn`, which is at or above each commit acknowledged by `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedHead {
    pub time: Timestamp,
    pub lsn: Lsn,
}

/// A purge of the branch deletes this prefix.
fn format_key(branch: BranchKey) -> String {
    format!("compute/{branch}/archived-head")
}

/// The heads that this process has stored.
pub(crate) struct SuggestedHeads(Cache<BranchKey, ArchivedHead>);

impl Default for SuggestedHeads {
    fn default() -> Self {
        Self(Cache::new(SUGGESTED_HEADS_MAX))
    }
}

impl Catalog {
    /// While the store is unavailable, returns the head that this process has stored, if any.
    pub async fn get_archived_head(&self, branch: BranchKey) -> Option<ArchivedHead> {
        let result = self.read_archived_head(branch).await;
        result.map_or_else(|_| self.suggested_heads.0.get(&branch), |(head, _)| head)
    }

    /// Keeps a stored head that is later than `head`, unless it is after `time_max` and so stems
    /// from wrong clocks.
    pub async fn store_archived_head(
        &self,
        branch: BranchKey,
        head: ArchivedHead,
        time_max: Timestamp,
    ) -> Result<(), Error> {
        let is_kept = |other: ArchivedHead| (head.time..=time_max).contains(&other.time);
        if !self.suggested_heads.0.get(&branch).is_some_and(is_kept) {
            self.suggested_heads.0.insert(branch, head);
        }
        let (key, deadline) = (format_key(branch), Instant::now() + STORE_TIMEOUT);
        while Instant::now() < deadline {
            let (stored, version) = self.read_archived_head(branch).await?;
            if stored.is_some_and(is_kept) {
                return Ok(());
            }
            let bytes = FORMAT.encode(&head).into();
            let write = self.objects.compare_and_swap(&key, version.as_ref(), bytes);
            if let CasOutcome::Written(_) = write.await? {
                return Ok(());
            }
        }
        Err(Error::unconfirmed_write())
    }

    /// A damaged object proves nothing, and the next write replaces it.
    async fn read_archived_head(
        &self,
        branch: BranchKey,
    ) -> Result<(Option<ArchivedHead>, Option<Version>), Error> {
        let objects = self.objects.with_timeout(READ_TIMEOUT);
        let object = objects.get_object(&format_key(branch)).await?;
        Ok(object.map_or((None, None), |object| {
            (FORMAT.decode(&object.bytes).ok(), Some(object.version))
        }))
    }
}
