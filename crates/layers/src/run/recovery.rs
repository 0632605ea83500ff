//! Writes the original bytes back into the damaged objects of a run, from cached copies.
//!
//! Every byte of a run belongs to an extent with a checksum, so each extent can come from another
//! source. The run keeps its ID, and so stays valid for the shards and the caches that share it.

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_client::CasOutcome;

use super::{Extent, Node, NodeReference, RunReader, Selection, group_by_block};
use crate::{Error, Result};

/// Returns what the disk cache of another node holds of each of some ranges of one run. A failure
/// is an empty list.
pub type RemoteCache<'a> =
    &'a (dyn Fn(Vec<Range<u64>>) -> BoxFuture<'static, Vec<Option<Bytes>>> + Sync);

/// Returns the backup's copy of the object with a key, without verifying it.
pub type BackupSource = Box<dyn Fn(String) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

impl crate::cache::Cache {
    pub async fn fetch_backup_object(&self, key: &str) -> Option<Bytes> {
        self.backup.get()?(key.to_owned()).await
    }
}

/// A stored object, and its offset in the run.
type StoredPart<'a> = (u64, &'a [u8]);

struct Recovery<'a> {
    reader: &'a RunReader,
    remote_cache: RemoteCache<'a>,
    /// The object that was fetched last, by index. Consecutive extents mostly share one.
    backup_object: tokio::sync::Mutex<Option<(u64, Option<Bytes>)>>,
}

impl RunReader {
    /// Visits every object, starting at `object_index`. Fails with [`Error::Damaged`] at the first
    /// extent of which no source has an intact copy, and leaves `object_index` at its object.
    pub async fn recover_objects(
        &self,
        remote_cache: RemoteCache<'_>,
        object_index: &mut u64,
    ) -> Result<()> {
        let recovery = Recovery {
            reader: self,
            remote_cache,
            backup_object: Default::default(),
        };
        let layout = &self.run.layout;
        let mut index_extents = Vec::from_iter(layout.tombstones);
        let mut references = Vec::from_iter(layout.root);
        for _ in 0..layout.inner_level_count {
            for reference in std::mem::take(&mut references) {
                index_extents.push(reference.extent);
                if let Node::Inner(children) = recovery.read_node(&reference, false).await? {
                    references.extend(children);
                }
            }
        }
        index_extents.extend(references.iter().map(|leaf| leaf.extent));
        for _ in 0..layout.get_object_count() {
            let start = *object_index * u64::from(layout.object_bytes);
            let end = (start + u64::from(layout.object_bytes)).min(layout.byte_count);
            let mut extents = index_extents.clone();
            // Blocks are stored in the order of their leaves.
            let first = references.partition_point(|leaf| leaf.blocks_offset <= start);
            let leaves = references[first.saturating_sub(1)..].iter();
            for leaf in leaves.take_while(|leaf| leaf.blocks_offset < end) {
                extents.extend(recovery.list_blocks(leaf).await?);
            }
            extents.retain(|extent| extent.offset < end && start < extent.get_range().end);
            recovery
                .recover_object(*object_index, start..end, &extents)
                .await?;
            *object_index = (*object_index + 1) % layout.get_object_count();
        }
        Ok(())
    }
}

impl Recovery<'_> {
    async fn read_node(&self, reference: &NodeReference, is_leaf: bool) -> Result<Node> {
        let stored = self.read_intact_extents(&[reference.extent], None).await?;
        Node::decode(reference, is_leaf, &stored[0]).map_err(|it| self.reader.report_damage(it))
    }

    async fn list_blocks(&self, leaf: &NodeReference) -> Result<Vec<Extent>> {
        let mut locations = Vec::new();
        if let Node::Leaf(node) = self.read_node(leaf, true).await? {
            node.locate_chains(&Selection::Between(leaf.first, None), &mut locations);
        }
        Ok(group_by_block(&locations).map(|it| it[0].block).collect())
    }

    /// `extents` cover `range`, which is the object's part of the run.
    async fn recover_object(
        &self,
        object_index: u64,
        range: Range<u64>,
        extents: &[Extent],
    ) -> Result<()> {
        let (reader, objects) = (self.reader, &self.reader.cache.objects);
        let key = reader.run.id.get_object_key(reader.branch, object_index);
        let byte_count = range.end - range.start;
        let _budget_permit = reader.cache.acquire_verification_budget(byte_count).await;
        let object = objects.with_hedging(false).get_object(&key).await?;
        let stored = object.as_ref().map_or(&[][..], |it| &it.bytes);
        let part = Some((range.start, stored));
        let contents = self.read_intact_extents(extents, part).await?;
        let mut original = vec![0; byte_count as usize];
        for (extent, content) in extents.iter().zip(contents) {
            let start = extent.offset.max(range.start);
            let length = (extent.get_range().end.min(range.end) - start) as usize;
            original[(start - range.start) as usize..][..length]
                .copy_from_slice(&content[(start - extent.offset) as usize..][..length]);
        }
        if original == stored {
            return Ok(());
        }
        tracing::warn!(key, "replacing a damaged object with a copy");
        let version = object.as_ref().map(|object| &object.version);
        match objects
            .compare_and_swap(&key, version, original.into())
            .await?
        {
            // A sibling has replaced the object too. The caller verifies the run in either case.
            CasOutcome::Written(_) | CasOutcome::Conflict => Ok(()),
            CasOutcome::Indeterminate => Err(Error::Unavailable(format!(
                "the replacement of object {key} is unconfirmed"
            ))),
        }
    }

    async fn read_backup_range(&self, range: Range<u64>) -> Option<Bytes> {
        let (reader, mut content) = (self.reader, Vec::new());
        let mut last = self.backup_object.lock().await;
        for (index, within) in Vec::from_iter(reader.run.layout.split_by_object(range)) {
            if last
                .as_ref()
                .is_none_or(|(last_index, _)| *last_index != index)
            {
                let key = reader.run.id.get_object_key(reader.branch, index);
                *last = Some((index, reader.cache.fetch_backup_object(&key).await));
            }
            let object = last.as_ref()?.1.as_ref()?;
            content.extend_from_slice(object.get(within.start as usize..within.end as usize)?);
        }
        Some(content.into())
    }

    /// Takes each extent from the first of these that has it intact: `part`, the disk cache, the
    /// object store if it lies outside `part`, the remote cache, and the backup.
    async fn read_intact_extents(
        &self,
        extents: &[Extent],
        part: Option<StoredPart<'_>>,
    ) -> Result<Vec<Bytes>> {
        let (reader, cache) = (self.reader, &self.reader.cache);
        let slice_part = |extent: &Extent| {
            let (offset, bytes) = part?;
            let start = extent.offset.checked_sub(offset)? as usize;
            let content = bytes.get(start..start + extent.length as usize)?;
            Some(Bytes::copy_from_slice(content))
        };
        let mut copies = Copies {
            extents,
            contents: vec![None; extents.len()],
        };
        copies.add_candidates(extents.iter().map(slice_part).collect());
        let ranges = copies.list_missing_ranges();
        let cached = cache.disk.read_ranges(reader.run.id.nonce, &ranges, false);
        copies.add_candidates(cached.await);
        let mut downloads = Vec::new();
        for range in copies.list_missing_ranges() {
            let object_count = reader.run.layout.split_by_object(range.clone()).count();
            if part.is_some() && object_count == 1 {
                downloads.push(None);
                continue;
            }
            let result = reader.download_range(&cache.objects, range).await;
            downloads.push(match result.map_err(|error| reader.convert_error(&error)) {
                Err(Error::Damaged { .. }) => None,
                result => Some(result?),
            });
        }
        copies.add_candidates(downloads);
        let ranges = copies.list_missing_ranges();
        if !ranges.is_empty() {
            copies.add_candidates((self.remote_cache)(ranges).await);
        }
        let mut backups = Vec::new();
        for range in copies.list_missing_ranges() {
            backups.push(self.read_backup_range(range).await);
        }
        copies.add_candidates(backups);
        match copies.list_missing_ranges().first() {
            None => Ok(copies.contents.into_iter().flatten().collect()),
            Some(range) => Err(reader.report_damage(format!("no copy has bytes {range:?}"))),
        }
    }
}

/// The intact contents that were found so far for each of some extents.
struct Copies<'a> {
    extents: &'a [Extent],
    contents: Vec<Option<Bytes>>,
}

impl Copies<'_> {
    fn list_missing_ranges(&self) -> Vec<Range<u64>> {
        let pairs = self.extents.iter().zip(&self.contents);
        let missing = pairs.filter(|(_, content)| content.is_none());
        missing.map(|(extent, _)| extent.get_range()).collect()
    }

    /// `candidates` correspond to [`Self::list_missing_ranges`].
    fn add_candidates(&mut self, candidates: Vec<Option<Bytes>>) {
        let pairs = self.extents.iter().zip(&mut self.contents);
        let missing = pairs.filter(|(_, content)| content.is_none());
        for ((extent, content), candidate) in missing.zip(candidates) {
            *content = candidate
                .filter(|it| it.len() == extent.length as usize && extent.matches_checksum(it));
        }
    }
}
