//! Lookups in one run. Each index level, and then all blocks, are fetched in one round trip.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use types::{BranchKey, Key, Lsn};

pub(crate) use super::index::Selection;
use super::{ChainLocation, Extent, KeyFilter, Node, NodeReference, Run, StagedObjects};
use crate::cache::{Cache, CacheItem, ItemKey, Purpose};
use crate::chain::{Chain, LsnRange};
use crate::key_ranges::KeyRange;
use crate::tombstones::TombstoneSet;
use crate::{Error, Result};

/// The inner nodes of about 100 GB of pages. Downloading them together saves a round trip in each
/// of the serial misses of a restore's first query.
const PREFETCHED_INNER_NODES_MAX: usize = 100;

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

pub(crate) fn group_by_block(
    locations: &[ChainLocation],
) -> impl Iterator<Item = &[ChainLocation]> {
    locations.chunk_by(|left, right| left.block == right.block)
}

impl ChainLocation {
    /// `block` is the decompressed content of `self.block`.
    pub fn slice_chain(&self, block: &Bytes) -> Chain {
        Chain {
            key: self.key,
            first_lsn: self.first_lsn,
            kind: self.kind,
            bytes: block.slice(self.range.start as usize..self.range.end as usize),
            stored_block: None,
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
            let filter = own_filter.as_deref().map(Arc::as_ref).or(parent_filter);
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
            let is_first_visit = height > 1
                && access == Access::Foreground
                && matches!(&references[..], [only] if self.get_cached_item::<Arc<Node>>(&only.extent).is_none());
            let nodes = self.load_nodes(&references, false, access).await?;
            for (parent, node) in std::mem::take(&mut references).iter().zip(nodes) {
                let Node::Inner(children) = &*node else {
                    continue;
                };
                if is_first_visit && children.len() <= PREFETCHED_INNER_NODES_MAX {
                    self.start_node_prefetch(children);
                }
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

    fn start_node_prefetch(&self, references: &[NodeReference]) {
        let ranges = references.iter().map(|node| node.extent.get_range());
        let (reader, ranges) = (self.clone(), ranges.collect());
        tokio::spawn(async move { reader.prefetch_ranges(ranges).await });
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
        let decode = |_, stored: &Bytes| {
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
        let groups = || group_by_block(locations);
        let extents: Vec<Extent> = groups().map(|group| group[0].block).collect();
        let mut stored_blocks = vec![None; extents.len()];
        let decode = |index: usize, stored: &Bytes| {
            stored_blocks[index] = (access == Access::Background).then(|| stored.clone());
            extents[index].decompress_content(stored).map(Bytes::from)
        };
        let is_retained = access == Access::Foreground;
        let blocks = self
            .load_extents(&extents, access, is_retained, decode)
            .await?;
        let mut chains = Vec::with_capacity(locations.len());
        for ((group, block), stored) in groups().zip(blocks).zip(stored_blocks) {
            chains.extend(group.iter().map(|location| location.slice_chain(&block)));
            if let Some(chain) = chains.last_mut().filter(|it| it.bytes.len() == block.len()) {
                chain.stored_block = stored;
            }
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
        let ranges = locations.iter().map(|location| location.block.get_range());
        self.prefetch_ranges(ranges.collect()).await;
    }

    async fn prefetch_ranges(&self, ranges: Vec<Range<u64>>) {
        if self.staged.is_none() {
            self.cache
                .prefetch_ranges(self, ranges, Purpose::Readahead)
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
        let decode = |index: usize, stored: &Bytes| {
            Node::decode(&references[index], is_leaf, stored).map(Arc::new)
        };
        self.load_extents(&extents, access, is_retained, decode)
            .await
    }
}
