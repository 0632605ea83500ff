//! Object keys, and the search for a contiguous sequence of objects.
//!
//! Keys sort by end LSN. A listing that starts after an LSN therefore skips every object that ends
//! at or below it, and one request finds a position in an archive of any size.

use crate::{Archive, OBJECT_WAL_BYTES_MAX, Result};
use futures::{Stream, TryStreamExt, stream};
use types::{BranchKey, Lsn};

pub(crate) const KEYS_PER_PAGE: usize = 1000;

/// The LSN range of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivedObject {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
}

impl ArchivedObject {
    /// Its key follows those of all objects that end at `end_lsn`.
    pub(crate) fn new_last_ending_at(end_lsn: Lsn) -> Self {
        let start_lsn = Lsn::MAX;
        Self { start_lsn, end_lsn }
    }

    pub(crate) fn format_name(self) -> String {
        format!("{:016x}-{:016x}", self.end_lsn.0, self.start_lsn.0)
    }

    pub fn get_key(self, key: BranchKey) -> String {
        format!("log/{key}/{}", self.format_name())
    }

    /// Returns `None` for a key that no uploader writes.
    pub fn parse_key(object_key: &str) -> Option<Self> {
        let (end, start) = object_key.rsplit('/').next()?.split_once('-')?;
        let parse_lsn = |text: &str| {
            let lsn = u64::from_str_radix(text, 16).ok()?;
            (format!("{lsn:016x}") == text).then_some(Lsn(lsn))
        };
        let (start_lsn, end_lsn) = (parse_lsn(start)?, parse_lsn(end)?);
        (start_lsn < end_lsn).then_some(Self { start_lsn, end_lsn })
    }

    pub fn get_wal_length(self) -> u64 {
        self.end_lsn.bytes_since(self.start_lsn)
    }
}

impl Archive {
    /// Lists the objects that end above `lsn`, ordered by end LSN.
    pub(crate) fn list_pages(
        &self,
        lsn: Lsn,
    ) -> impl Stream<Item = Result<Vec<ArchivedObject>>> + Send + use<> {
        let last_excluded = ArchivedObject::new_last_ending_at(lsn);
        let state = (self.clone(), Some(last_excluded.get_key(self.key)));
        stream::try_unfold(state, |(archive, start_after)| async move {
            let Some(start_after) = start_after else {
                return Ok(None);
            };
            let prefix = format!("log/{}", archive.key);
            let page = archive
                .objects
                .list_page(&prefix, Some(&start_after), KEYS_PER_PAGE)
                .await?;
            let objects = page.iter().map(|info| ArchivedObject::parse_key(&info.key));
            let next = page.get(KEYS_PER_PAGE - 1).map(|info| info.key.clone());
            Ok(Some((objects.flatten().collect(), (archive, next))))
        })
    }

    pub(crate) fn list_objects(
        &self,
        lsn: Lsn,
    ) -> impl Stream<Item = Result<ArchivedObject>> + Send + use<> {
        let iterate_page = |page: Vec<_>| stream::iter(page.into_iter().map(Ok));
        self.list_pages(lsn).map_ok(iterate_page).try_flatten()
    }

    /// Lists objects up to the first gap. The first contains `lsn`, and each other one contains the
    /// end of its predecessor.
    pub fn list_contiguous(
        &self,
        lsn: Lsn,
    ) -> impl Stream<Item = Result<ArchivedObject>> + Send + use<> {
        let state = (Box::pin(self.list_objects(lsn)), lsn);
        stream::try_unfold(state, |(mut objects, lsn)| async move {
            // A skipped object is never needed later: the selected one ends at or above its end.
            while let Some(object) = objects.try_next().await? {
                if object.start_lsn <= lsn && lsn < object.end_lsn {
                    return Ok(Some((object, (objects, object.end_lsn))));
                }
                if object.end_lsn.bytes_since(lsn) > OBJECT_WAL_BYTES_MAX {
                    break;
                }
            }
            Ok(None)
        })
    }
}
