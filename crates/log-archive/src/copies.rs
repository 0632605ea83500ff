//! Second copies of objects, for as long as no layer has their log.
//!
//! Their keys sort before those of the archive, so no listing that starts at an LSN returns them.
//! Each copy has a *generation*, so that a delayed deletion of earlier ones cannot remove it.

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

fn parse_copy_key(copy_key: &str) -> Option<(ArchivedObject, u32)> {
    let (object_key, generation) = copy_key.rsplit_once('.')?;
    ArchivedObject::parse_key(object_key).zip(generation.parse().ok())
}

impl Archive {
    fn format_copy_prefix(&self) -> String {
        format!("log/{}/-copies", self.key)
    }

    fn format_copy_key(&self, object: ArchivedObject, generation: u32) -> String {
        let (prefix, name) = (self.format_copy_prefix(), object.format_name());
        format!("{prefix}/{name}.{generation}")
    }

    /// Returns the encoding of `object` that `object_key` holds, once its checksums are verified.
    async fn read_verified(&self, object: ArchivedObject, object_key: &str) -> Result<Bytes> {
        let (key, lsn) = (self.key, object.start_lsn);
        let stored = self.objects.get_object(object_key).await?;
        let bytes = stored.ok_or(Error::Missing { key, lsn })?.bytes;
        run_blocking(move || decode_object(key, object, &bytes).map(|_| bytes)).await
    }

    /// Copies the objects that hold `range`. Fails if one is damaged or missing.
    pub async fn create_copies(&self, range: Range<Lsn>, generation: u32) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        let copy_object = |object: ArchivedObject| async move {
            let _permit = READ_PERMITS.acquire().await;
            let object_key = object.get_key(self.key);
            let bytes = self.read_verified(object, &object_key).await?;
            let copy_key = self.format_copy_key(object, generation);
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
        let start_after = self.format_copy_key(ArchivedObject::new_last_ending_at(lsn), 0);
        let listing = (self.objects).list_page(&prefix, Some(&start_after), KEYS_PER_PAGE);
        for info in listing.await? {
            if let Some((object, _)) = parse_copy_key(&info.key)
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
        self.delete_copies(|object, _| object.end_lsn < lsn).await
    }

    /// Deletes the copies whose generation is below `end_generation`.
    pub async fn delete_copies_before(&self, end_generation: u32) -> Result<()> {
        (self.delete_copies(|_, generation| generation < end_generation)).await
    }

    async fn delete_copies(&self, is_expired: impl Fn(ArchivedObject, u32) -> bool) -> Result<()> {
        let (prefix, mut start_after) = (self.format_copy_prefix(), None::<String>);
        loop {
            let listing = (self.objects).list_page(&prefix, start_after.as_deref(), KEYS_PER_PAGE);
            let mut keys = Vec::from_iter(listing.await?.into_iter().map(|info| info.key));
            start_after = keys.get(KEYS_PER_PAGE - 1).cloned();
            keys.retain(|key| {
                parse_copy_key(key)
                    .is_some_and(|(object, generation)| is_expired(object, generation))
            });
            self.objects.delete_batch(&keys).await?;
            if start_after.is_none() {
                return Ok(());
            }
        }
    }
}
