//! Lookups of single keys in one run, on the caller's thread and from the local caches only.

use std::sync::Arc;

use bytes::Bytes;

use super::index::find_partition;
use super::{ChainLocation, Extent, KeyFilter, Node, NodeReference, RunReader};
use crate::cache::{CacheItem, HotItem, Miss, ReadMode};
use crate::chain::Position;

impl RunReader {
    /// Returns the key's last chain that starts at or below the LSN.
    pub fn locate_local_chain(
        &self,
        position: Position,
        mode: ReadMode,
    ) -> Result<Option<ChainLocation>, Miss> {
        let (mut candidate, key) = (self.run.layout.root, position.0);
        for height in (0..=self.run.layout.inner_level_count).rev() {
            let Some(reference) = candidate.filter(|it| it.first <= position && key <= it.last_key)
            else {
                break;
            };
            let filter = self.get_filter(&reference, height);
            if filter.is_some_and(|filter| !filter.may_contain(key)) {
                break;
            }
            let hot_node = (height > 0).then(|| self.get_hot_item::<Node>(&reference.extent));
            let node: &Node = match &hot_node {
                Some(Some(node)) => node,
                _ => &*self.load_local_node(&reference, height == 0, mode)?,
            };
            match node {
                Node::Leaf(leaf) => return Ok(leaf.locate_chain(position, &reference)),
                Node::Inner(children) => {
                    let count =
                        find_partition(0..children.len(), |it| children[it].first <= position);
                    candidate = children[..count].last().copied();
                }
            }
        }
        Ok(None)
    }

    pub fn get_hot_item<T: Send + Sync + 'static>(&self, extent: &Extent) -> Option<HotItem<Arc<T>>>
    where
        Arc<T>: CacheItem,
    {
        self.cache.memory.get_hot_item(self.get_item_key(extent))
    }

    fn load_local_node(
        &self,
        reference: &NodeReference,
        is_leaf: bool,
        mode: ReadMode,
    ) -> Result<Arc<Node>, Miss> {
        let extent = &reference.extent;
        if let Some(node) = self.get_cached_item(extent) {
            return Ok(node);
        }
        self.check_extent(extent)?;
        let mut stored = vec![0; extent.length as usize];
        self.read_local_extent(extent, &mut stored, mode)?;
        let node = Node::decode(reference, is_leaf, &stored).map_err(|_| Miss::Unavailable)?;
        let node = Arc::new(node);
        self.cache
            .memory
            .insert_item(self.get_item_key(extent), node.clone());
        metrics::counter!("bunting_page_read_index_nodes_total").increment(1);
        Ok(node)
    }

    /// Removes the run's nodes, filters and blocks from the memory cache, as far as its cached nodes
    /// lead to them.
    pub fn evict_cached_items(&self) {
        let memory = &self.cache.memory;
        let mut references = Vec::from_iter(self.run.layout.root);
        while let Some(reference) = references.pop() {
            let node = memory.remove_item::<Arc<Node>>(self.get_item_key(&reference.extent));
            match node.as_deref() {
                Some(Node::Inner(children)) => {
                    memory.remove_item::<Arc<KeyFilter>>(self.get_filter_key(&reference));
                    references.extend(children);
                }
                Some(Node::Leaf(leaf)) => leaf.iter_blocks().for_each(|block| {
                    memory.remove_item::<Bytes>(self.get_item_key(&block));
                }),
                None => {}
            }
        }
    }

    fn check_extent(&self, extent: &Extent) -> Result<(), Miss> {
        let is_in_run = extent.get_range().end <= self.run.layout.byte_count;
        is_in_run.then_some(()).ok_or(Miss::Unavailable)
    }

    /// Fills `stored` with the bytes of `extent`, and verifies their checksum.
    pub fn read_local_extent(
        &self,
        extent: &Extent,
        stored: &mut [u8],
        mode: ReadMode,
    ) -> Result<(), Miss> {
        self.check_extent(extent)?;
        if let Some(staged) = &self.staged {
            let bytes = self.read_staged_range(staged, extent.get_range());
            stored.copy_from_slice(&bytes.map_err(|_| Miss::Unavailable)?);
        } else {
            let (disk, nonce) = (&self.cache.disk, self.run.id.nonce);
            disk.read_into(nonce, extent.offset, stored, mode)?;
        }
        let is_valid = extent.matches_checksum(stored);
        is_valid.then_some(()).ok_or(Miss::Unavailable)
    }
}
