//! Loads a run's extents from the caches, its staged objects or the object store, and verifies them.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use object_client::ObjectClient;

use super::{Access, Extent, RunReader, StagedObjects};
use crate::cache::{CacheItem, concatenate_parts};
use crate::error::FormatError;
use crate::{Error, Result};

impl RunReader {
    /// Returns the decoded contents of `extents`, and caches them if `is_retained`.
    pub(super) async fn load_extents<T: CacheItem>(
        &self,
        extents: &[Extent],
        access: Access,
        is_retained: bool,
        mut decode: impl FnMut(usize, &Bytes) -> Result<T, FormatError>,
    ) -> Result<Vec<T>> {
        let is_cached = access != Access::Uncached;
        let get_cached = |extent| is_cached.then(|| self.get_cached_item(extent)).flatten();
        let mut items: Vec<Option<T>> = extents.iter().map(get_cached).collect();
        let missing: Vec<usize> = (0..items.len())
            .filter(|&index| items[index].is_none())
            .collect();
        if !missing.is_empty() {
            let missing_extents: Vec<Extent> =
                missing.iter().map(|&index| extents[index]).collect();
            // Boxed, so that the future of a cache hit stays small.
            let contents =
                Box::pin(self.read_extents(&missing_extents, T::IS_INDEX, access)).await?;
            for (index, stored) in missing.into_iter().zip(contents) {
                let item = decode(index, &stored).map_err(|error| self.report_damage(error))?;
                if is_cached && is_retained {
                    self.cache
                        .memory
                        .insert_item(self.get_item_key(&extents[index]), item.clone());
                }
                items[index] = Some(item);
            }
        }
        Ok(items.into_iter().flatten().collect())
    }

    /// Returns the stored bytes of `extents`, with verified checksums.
    pub async fn read_extents(
        &self,
        extents: &[Extent],
        is_index: bool,
        access: Access,
    ) -> Result<Vec<Bytes>> {
        let ranges: Vec<Range<u64>> = extents.iter().map(Extent::get_range).collect();
        if ranges
            .iter()
            .any(|range| range.end > self.run.layout.byte_count)
        {
            return Err(self.report_damage("an extent lies past the end of the run"));
        }
        let find_mismatch = |contents: &[Bytes]| {
            let mut pairs = extents.iter().zip(contents);
            pairs.position(|(extent, stored)| !extent.matches_checksum(stored))
        };
        if self.staged.is_none() && access != Access::Uncached {
            let contents = self
                .cache
                .read_ranges(self, &ranges, is_index, access)
                .await?;
            if find_mismatch(&contents).is_none() {
                return Ok(contents);
            }
            self.cache
                .disk
                .invalidate_ranges(self.run.id.nonce, &ranges);
            access.check_download_allowed()?;
        }
        let contents = self.read_uncached(&ranges, access).await?;
        match find_mismatch(&contents) {
            None => Ok(contents),
            Some(index) => {
                let offset = extents[index].offset;
                let (object_index, within) = self
                    .run
                    .layout
                    .split_by_object(offset..offset + 1)
                    .next()
                    .expect("a byte must lie in an object");
                let key = self.run.id.get_object_key(self.branch, object_index);
                let reason = format!("wrong checksum at offset {} of {key}", within.start);
                Err(self.report_damage(reason))
            }
        }
    }

    async fn read_uncached(&self, ranges: &[Range<u64>], access: Access) -> Result<Vec<Bytes>> {
        let read_group = |group: Vec<Range<u64>>| async move {
            let start = group[0].start;
            let bytes = self
                .read_range(start..group[group.len() - 1].end, access)
                .await?;
            let slice = |range: Range<u64>| {
                bytes.slice((range.start - start) as usize..(range.end - start) as usize)
            };
            Ok::<_, Error>(group.into_iter().map(slice).collect::<Vec<_>>())
        };
        let groups = ranges.chunk_by(|left, right| left.end == right.start);
        let reads: Vec<_> = groups.map(<[_]>::to_vec).map(read_group).collect();
        Ok(try_join_all(reads).await?.concat())
    }

    /// Reads a range of the run from the staged objects or from the object store.
    async fn read_range(&self, range: Range<u64>, access: Access) -> Result<Bytes> {
        let Some(staged) = &self.staged else {
            let objects = self.cache.objects.with_hedging(access != Access::Uncached);
            let result = self.download_range(&objects, range).await;
            return result.map_err(|error| self.convert_error(&error));
        };
        self.read_staged_range(staged, range)
    }

    pub(super) fn read_staged_range(
        &self,
        staged: &StagedObjects,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let parts = self.run.layout.split_by_object(range);
        let parts = parts.map(|(object_index, within)| staged.read_range(object_index, within));
        Ok(concatenate_parts(parts.collect::<Result<_, _>>()?))
    }

    pub async fn download_range(
        &self,
        objects: &ObjectClient,
        range: Range<u64>,
    ) -> object_client::Result<Bytes> {
        let read_part = |(object_index, within): (u64, Range<u64>)| async move {
            let key = self.run.id.get_object_key(self.branch, object_index);
            objects.get_range(&key, within).await
        };
        let parts = try_join_all(self.run.layout.split_by_object(range).map(read_part)).await?;
        Ok(concatenate_parts(parts))
    }

    /// Classifies the failure of a download that a read needs.
    pub fn convert_error(&self, error: &object_client::Error) -> Error {
        match error {
            object_client::Error::NotFound { .. } | object_client::Error::OutOfRange { .. } => {
                self.report_damage(error)
            }
            _ => Error::Unavailable(error.to_string()),
        }
    }
}
