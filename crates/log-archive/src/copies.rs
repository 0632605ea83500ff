//! Second copies of objects, for as long as no layer has their log.
//!
//! Their keys sort before those of the archive, so no listing that starts at an LSN returns them.

use crate::{
    Archive, ArchivedObject, Error, Result, decode_object,
    listing::KEYS_PER_PAGE,
    run_blocking,
    verify::{PARALLEL_READS_MAX, READ_PERMITS},
};
use bytes::Bytes;
use futures::{TryStreamExt, future::ready};
use std::ops::Range;
use types::Lsn;

impl Archive {
    fn format_copy_prefix(&self) -> String {
        format!("log/{}/-copies", self.key)
    }

    fn format_copy_key(&self, object: ArchivedObject) -> String {
        format!("{}/{}", self.format_copy_prefix(), object.format_name())
    }

    /// Returns the encoding of `object` that `object_key` holds, once its checksums are verified.
    async fn read_verified(&self, object: ArchivedObject, object_key: &str) -> Result<Bytes> {
        let (key, lsn) = (self.key, object.start_lsn);
        let stored = self.objects.get_object(object_key).await?;
        let bytes = stored.ok_or(Error::Missing { key, lsn })?.bytes;
        run_blocking(move || decode_object(key, object, &bytes).map(|_| bytes)).await
    }

    /// Copies the objects that hold `range`. Fails if one is damaged or missing.
    pub async fn create_copies(&self, range: Range<Lsn>) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        let copy_object = |object: ArchivedObject| async move {
            let _permit = READ_PERMITS.acquire().await;
            let object_key = object.get_key(self.key);
            let bytes = self.read_verified(object, &object_key).await?;
            let copy_key = self.format_copy_key(object);
            self.objects.put_object(&copy_key, bytes).await?;
            Ok(object.end_lsn)
        };
        let copies = (self.list_contiguous(range.start))
            .try_take_while(|object| ready(Ok(object.start_lsn < range.end)))
            .map_ok(copy_object)
            .try_buffered(PARALLEL_READS_MAX);
        let (key, take_end) = (self.key, |_, end_lsn| ready(Ok(end_lsn)));
        match copies.try_fold(range.start, take_end).await? {
            lsn if lsn < range.end => Err(Error::Missing { key, lsn }),
            _ => Ok(()),
        }
    }

    /// Returns an intact copy of an object that holds the log at `lsn`.
    pub async fn find_copy(&self, lsn: Lsn) -> Result<Option<(ArchivedObject, Bytes)>> {
        let prefix = self.format_copy_prefix();
        let start_after = self.format_copy_key(ArchivedObject::new_last_ending_at(lsn));
        let listing = (self.objects).list_page(&prefix, Some(&start_after), KEYS_PER_PAGE);
        for info in listing.await? {
            if let Some(object) = ArchivedObject::parse_key(&info.key)
                && object.start_lsn <= lsn
            {
                match self.read_verified(object, &info.key).await {
                    Ok(bytes) => return Ok(Some((object, bytes))),
                    Err(error @ Error::Store(_)) => return Err(error),
                    Err(Error::Corrupt { .. } | Error::Missing { .. }) => {}
                }
            }
        }
        Ok(None)
    }

    /// Deletes the copies that end below `lsn`.
    pub async fn delete_copies_below(&self, lsn: Lsn) -> Result<()> {
        let prefix = self.format_copy_prefix();
        let is_expired =
            |key: &String| ArchivedObject::parse_key(key).is_some_and(|it| it.end_lsn < lsn);
        loop {
            let page = self.objects.list_page(&prefix, None, KEYS_PER_PAGE).await?;
            let keys = Vec::from_iter(page.into_iter().map(|info| info.key).filter(is_expired));
            self.objects.delete_batch(&keys).await?;
            if keys.len() < KEYS_PER_PAGE {
                return Ok(());
            }
        }
    }
}
