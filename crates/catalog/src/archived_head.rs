//! The latest instant that a refusal has named as restorable. The archive alone cannot prove that
//! nothing was committed between its last commit and that instant.

use crate::{Catalog, Error, store::STORE_TIMEOUT};
use object_client::{CasOutcome, Version};
use serde::{Deserialize, Serialize};
use std::time::Instant;
use types::{BranchKey, Lsn, Timestamp, envelope::Format};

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

impl Catalog {
    pub async fn get_archived_head(
        &self,
        branch: BranchKey,
    ) -> Result<Option<ArchivedHead>, Error> {
        Ok(self.read_archived_head(branch).await?.0)
    }

    /// Keeps a stored head that is later than `head`, unless it is after `time_max` and so stems
    /// from wrong clocks.
    pub async fn store_archived_head(
        &self,
        branch: BranchKey,
        head: ArchivedHead,
        time_max: Timestamp,
    ) -> Result<(), Error> {
        let (key, deadline) = (format_key(branch), Instant::now() + STORE_TIMEOUT);
        while Instant::now() < deadline {
            let (stored, version) = self.read_archived_head(branch).await?;
            if stored.is_some_and(|stored| (head.time..=time_max).contains(&stored.time)) {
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
        let object = self.objects.get_object(&format_key(branch)).await?;
        Ok(object.map_or((None, None), |object| {
            (FORMAT.decode(&object.bytes).ok(), Some(object.version))
        }))
    }
}
