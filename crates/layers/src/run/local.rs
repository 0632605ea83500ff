//! Lookups of single keys in one run, on the caller's thread and from the local caches only.

use std::sync::Arc;

use smallvec::SmallVec;

use super::index::count_leading;
use super::{ChainLocation, Extent, KeyFilter, Node, NodeReference, RunReader};
use crate::cache::{Miss, ReadMode};
use crate::chain::Position;

/// Remembers its last path through the index, so several keys share the accesses to the memory cache.
pub(crate) struct RunCursor<'a> {
    reader: &'a RunReader,
    mode: ReadMode,
    /// From the root down.
    path: SmallVec<[PathEntry; 4]>,
}

struct PathEntry {
    offset: u64,
    filter: Option<Arc<KeyFilter>>,
    /// `None` until a key passes `filter`.
    node: Option<Arc<Node>>,
}

impl<'a> RunCursor<'a> {
    pub fn new(reader: &'a RunReader, mode: ReadMode) -> Self {
        let path = SmallVec::new();
        Self { reader, mode, path }
    }

    /// Returns the key's last chain that starts at or below the LSN.
    pub fn locate_chain(&mut self, position: Position) -> Result<Option<ChainLocation>, Miss> {
        let (reader, key) = (self.reader, position.0);
        let mut candidate = reader.run.layout.root;
        for (depth, height) in (0..=reader.run.layout.inner_level_count).rev().enumerate() {
            let Some(reference) = candidate.filter(|it| it.first <= position && key <= it.last_key)
            else {
                break;
            };
            let offset = reference.extent.offset;
            if self.path.get(depth).is_none_or(|it| it.offset != offset) {
                self.path.truncate(depth);
                let (filter, node) = (reader.get_filter(&reference, height), None);
                self.path.push(PathEntry {
                    offset,
                    filter,
                    node,
                });
            }
            let entry = &mut self.path[depth];
            if entry.filter.as_ref().is_some_and(|it| !it.may_contain(key)) {
                break;
            }
            let node = match &mut entry.node {
                Some(node) => node,
                empty => {
                    empty.insert(reader.load_local_node(&reference, height == 0, self.mode)?)
                }
            };
            match &**node {
                Node::Leaf(leaf) => return Ok(leaf.locate_chain(position, &reference)),
                Node::Inner(children) => {
                    let count = count_leading(children, |child| child.first <= position);
                    candidate = children[..count].last().copied();
                }
            }
        }
        Ok(None)
    }
}

impl RunReader {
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
