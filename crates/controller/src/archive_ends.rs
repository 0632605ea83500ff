//! Finds the end of an archive whose log nodes cannot report it. That lists every object above a
//! known position, because a gap ends the restorable range.

use control_protocol::error::{Error, Result};
use log_archive::Archive;
use object_client::ObjectClient;
use quick_cache::sync::Cache;
use std::{ops::Range, time::Duration};
use types::{BranchKey, Lsn};

/// Applies to each page of a listing.
const LISTING_TIMEOUT: Duration = Duration::from_secs(8);
const CACHED_BRANCHES_MAX: usize = 100_000;

/// The ranges that earlier listings have found to be contiguous, even if they did not finish.
pub struct ArchiveEnds(Cache<BranchKey, Range<Lsn>>);

impl Default for ArchiveEnds {
    fn default() -> Self {
        Self(Cache::new(CACHED_BRANCHES_MAX))
    }
}

impl ArchiveEnds {
    pub async fn find_end(
        &self,
        objects: &ObjectClient,
        key: BranchKey,
        start_lsn: Lsn,
    ) -> Result<Lsn> {
        let known = self.0.get(&key).filter(|range| range.contains(&start_lsn));
        let archive = Archive::new(objects.with_timeout(LISTING_TIMEOUT), key);
        let cache_end = |end_lsn| self.0.insert(key, start_lsn..end_lsn);
        archive
            .find_contiguous_end_with_progress(known.map_or(start_lsn, |it| it.end), cache_end)
            .await
            .map_err(Error::new_unavailable)
    }
}
