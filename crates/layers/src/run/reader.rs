//! Lookups in one run. Each index level, and then all blocks, are fetched in one round trip.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use object_client::ObjectClient;
use types::{BranchKey, Key, Lsn};

pub(crate) use super::index::Selection;
use super::{ChainLocation, Extent, KeyFilter, Node, NodeReference, Run, StagedObjects};
use crate::cache::{Cache, CacheItem, ItemKey, Purpose, concatenate_parts};
use crate::chain::{Chain, LsnRange};
use crate::error::FormatError;
use crate::key_ranges::KeyRange;
use crate::tombstones::TombstoneSet;
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Foreground,
    /// A foreground read that keeps blocks out of the memory cache, where they would replace those
    /// that are read repeatedly.
    Scan,
    /// Like `Scan`, but fails where it would wait for the object store.
    CacheOnly,
    /// Keeps blocks out of the memory cache.
    Background,
    /// Bypasses every cache, to learn what the object store holds.
    Uncached,
}

impl Access {
    /// Returns whether a client waits for the read.
    pub fn is_foreground(self) -> bool {
        matches!(self, Self::Foreground | Self::Scan | Self::CacheOnly)
    }

    pub fn check_download_allowed(self) -> Result<()> {
        match self {
            Self::CacheOnly => Err(Error::Unavailable(
                "a cache-only read missed the cache".into(),
            )),
            _ => Ok(()),
        }
    }
}

#[derive(Clone)]
pub(crate) struct RunReader {
    pub cache: Arc<Cache>,
    /// The branch under whose prefix the run is stored.
    pub branch: BranchKey,
    pub run: Arc<Run>,
    /// The run's objects, if they were not uploaded yet when the reader was created.
    pub staged: Option<Arc<StagedObjects>>,
}

impl RunReader {
    pub fn report_damage(&self, reason: impl ToString) -> Error {
        metrics::counter!("bunting_page_layer_damage_total").increment(1);
        Error::Damaged {
            branch: self.branch,
            run: self.run.id,
            reason: reason.to_string(),
        }
    }

    /// Returns the selected chains in ascending order.
    pub async fn locate_chains(
        &self,
        selection: &Selection<'_>,
        access: Access,
    ) -> Result<Vec<ChainLocation>> {
        let references = self.find_leaves(selection, access).await?;
        let mut locations = Vec::new();
        for node in self.load_nodes(&references, true, access).await? {
            if let Node::Leaf(leaf) = &*node {
                leaf.locate_chains(selection, &mut locations);
            }
        }
        selection.remove_excess(&mut locations);
        Ok(locations)
    }

    /// Like [`Self::locate_chains`], but returns `None` if it needs a node that is not in memory.
    pub fn locate_cached_chains(&self, selection: &Selection<'_>) -> Option<Vec<ChainLocation>> {
        let mut locations = Vec::new();
        if let Some(root) = &self.run.layout.root {
            let level_count = self.run.layout.inner_level_count;
            self.search_cached_nodes(
                std::slice::from_ref(root),
                level_count,
                None,
                selection,
                &mut locations,
            )?;
        }
        selection.remove_excess(&mut locations);
        Some(locations)
    }

    fn search_cached_nodes(
        &self,
        references: &[NodeReference],
        height: u8,
        parent_filter: Option<&KeyFilter>,
        selection: &Selection<'_>,
        locations: &mut Vec<ChainLocation>,
    ) -> Option<()> {
        let mut search_node = |reference: &NodeReference| {
            let own_filter = self.get_filter(reference, height);
            let filter = own_filter.as_deref().or(parent_filter);
            if filter.is_some_and(|filter| !filter.may_match(reference, selection)) {
                return Some(());
            }
            match &*self.get_cached_item::<Arc<Node>>(&reference.extent)? {
                Node::Inner(children) => self.search_cached_nodes(
                    children,
                    height.checked_sub(1)?,
                    filter,
                    selection,
                    locations,
                )?,
                Node::Leaf(leaf) => leaf.locate_chains(selection, locations),
            }
            Some(())
        };
        let mut outcome = Some(());
        selection.visit_spans(references, |index| {
            outcome = outcome.and_then(|()| search_node(&references[index]))
        });
        outcome
    }

    pub fn get_cached_item<T: CacheItem>(&self, extent: &Extent) -> Option<T> {
        self.cache.memory.get_item(self.get_item_key(extent))
    }

    pub(super) fn get_item_key(&self, extent: &Extent) -> ItemKey {
        let position = u128::from(extent.offset) << 32 | u128::from(extent.checksum);
        (self.branch.tenant, self.run.id.nonce, position)
    }

    pub async fn list_leaves(&self, access: Access) -> Result<Vec<NodeReference>> {
        let selection = Selection::Between((Key(0), Lsn::ZERO), None);
        self.find_leaves(&selection, access).await
    }

    async fn find_leaves(
        &self,
        selection: &Selection<'_>,
        access: Access,
    ) -> Result<Vec<NodeReference>> {
        let mut references = Vec::new();
        if let Some(root) = self.run.layout.root {
            selection.visit_spans(&[root], |_| references.push(root));
        }
        for height in (1..=self.run.layout.inner_level_count).rev() {
            let nodes = self.load_nodes(&references, false, access).await?;
            for (parent, node) in std::mem::take(&mut references).iter().zip(nodes) {
                let Node::Inner(children) = &*node else {
                    continue;
                };
                let filter = self.get_filter(parent, height);
                selection.visit_spans(children, |index| {
                    let child = children[index];
                    if filter
                        .as_ref()
                        .is_none_or(|filter| filter.may_match(&child, selection))
                    {
                        references.push(child);
                    }
                });
            }
        }
        Ok(references)
    }

    /// Returns true if the run stores a version of one of `keys`. Loads one node per level.
    pub async fn contains_any(&self, keys: KeyRange) -> Result<bool> {
        let mut candidate = self.run.layout.root;
        let mut height = self.run.layout.inner_level_count;
        while let Some(reference) = candidate.filter(|candidate| candidate.first.0 <= keys.last) {
            let nodes = self
                .load_nodes(&[reference], height == 0, Access::Background)
                .await?;
            match &*nodes[0] {
                Node::Leaf(leaf) => return Ok(leaf.contains_any(keys)),
                Node::Inner(children) => {
                    let index = children.partition_point(|child| child.last_key < keys.first);
                    candidate = children.get(index).copied();
                    height = height.saturating_sub(1);
                }
            }
        }
        Ok(false)
    }

    pub async fn load_tombstones(&self, access: Access) -> Result<Option<Arc<TombstoneSet>>> {
        let Some(extent) = self.run.layout.tombstones else {
            return Ok(None);
        };
        let decode = |_, stored: &[u8]| {
            Ok(Arc::new(TombstoneSet::new(
                extent.deserialize_value(stored)?,
            )))
        };
        Ok(self
            .load_extents(&[extent], access, true, decode)
            .await?
            .pop())
    }

    /// Returns the chains at `locations`. Each must pass through [`Self::clip_chain`] before it is used.
    pub async fn load_chains(
        &self,
        locations: &[ChainLocation],
        access: Access,
    ) -> Result<Vec<Chain>> {
        let groups = || locations.chunk_by(|left, right| left.block == right.block);
        let extents: Vec<Extent> = groups().map(|group| group[0].block).collect();
        let decode = |index: usize, stored: &[u8]| {
            extents[index].decompress_content(stored).map(Bytes::from)
        };
        let is_retained = access == Access::Foreground;
        let blocks = self
            .load_extents(&extents, access, is_retained, decode)
            .await?;
        let mut chains = Vec::with_capacity(locations.len());
        for (group, block) in groups().zip(blocks) {
            chains.extend(group.iter().map(|location| Chain {
                key: location.key,
                first_lsn: location.first_lsn,
                kind: location.kind,
                bytes: block.slice(location.range.start as usize..location.range.end as usize),
            }));
        }
        Ok(chains)
    }

    pub fn clip_chain(&self, chain: Chain, lsns: LsnRange) -> Result<Option<Chain>> {
        chain
            .clip_versions(lsns)
            .map_err(|error| self.report_damage(error))
    }

    /// Brings the blocks at `locations` into the disk cache.
    pub async fn prefetch_chains(&self, locations: &[ChainLocation]) {
        if self.staged.is_none() {
            let ranges = locations.iter().map(|location| location.block.get_range());
            self.cache
                .prefetch_ranges(self, ranges.collect(), Purpose::Readahead)
                .await;
        }
    }

    pub(super) async fn load_nodes(
        &self,
        references: &[NodeReference],
        is_leaf: bool,
        access: Access,
    ) -> Result<Vec<Arc<Node>>> {
        self.read_nodes(references, is_leaf, access, true).await
    }

    pub(super) async fn read_nodes(
        &self,
        references: &[NodeReference],
        is_leaf: bool,
        access: Access,
        is_retained: bool,
    ) -> Result<Vec<Arc<Node>>> {
        let extents: Vec<Extent> = references.iter().map(|node| node.extent).collect();
        let decode = |index: usize, stored: &[u8]| {
            Node::decode(&references[index], is_leaf, stored).map(Arc::new)
        };
        self.load_extents(&extents, access, is_retained, decode)
            .await
    }

    /// Returns the decoded contents of `extents`, and caches them if `is_retained`.
    async fn load_extents<T: CacheItem>(
        &self,
        extents: &[Extent],
        access: Access,
        is_retained: bool,
        decode: impl Fn(usize, &[u8]) -> Result<T, FormatError>,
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
    async fn read_extents(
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
        let contents = self.read_uncached(&ranges).await?;
        match find_mismatch(&contents) {
            None => Ok(contents),
            Some(index) => {
                let offset = extents[index].offset;
                let (object_index, within) = (self.run.layout.split_by_object(offset..offset + 1))
                    .next()
                    .expect("a byte must lie in an object");
                let key = self.run.id.get_object_key(self.branch, object_index);
                let reason = format!("wrong checksum at offset {} of {key}", within.start);
                Err(self.report_damage(reason))
            }
        }
    }

    async fn read_uncached(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let read_group = |group: Vec<Range<u64>>| async move {
            let start = group[0].start;
            let bytes = self.read_range(start..group[group.len() - 1].end).await?;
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
    async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let Some(staged) = &self.staged else {
            let result = self.download_range(&self.cache.objects, range).await;
            return result.map_err(|error| self.convert_error(&error));
        };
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
