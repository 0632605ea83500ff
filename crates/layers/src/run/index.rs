//! The encoding of blocks and index nodes, and searches within one node.
//!
//! A leaf lists every chain, so a lookup knows without reading a block whether the run has a key
//! and whether an older run is needed.

use std::cell::RefCell;
use std::ops::Range;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use types::{Key, Lsn};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::WriteBuf;

use super::packed::PackedRows;
use crate::VersionKind;
use crate::chain::Position;
use crate::error::FormatError;
use crate::key_ranges::{KeyRange, KeySet};

const SEARCH_FANOUT: usize = 8;
/// Among 512 uniformly random keys, most are this close to their interpolated index.
const INTERPOLATION_ERROR_MAX: usize = 16;
/// Bounds the allocation that an extent can cause.
const UNCOMPRESSED_BYTES_MAX: u32 = 1 << 30;

thread_local! {
    static COMPRESSORS: RefCell<[Option<Compressor<'static>>; 2]> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `journal/copied-blocks.md` compares the levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Compression {
    /// Without entropy coding of literals, for a block that will soon be written again.
    Fast,
    Dense,
}

impl Compression {
    pub fn compress_content(self, content: &[u8]) -> Vec<u8> {
        let level = match self {
            Self::Fast => -1,
            Self::Dense => 1,
        };
        let create_compressor = || Compressor::new(level).expect("zstd must allocate a context");
        let stored = COMPRESSORS.with_borrow_mut(|compressors| {
            let compressor = compressors[self as usize].get_or_insert_with(create_compressor);
            compressor.compress(content)
        });
        stored.expect("zstd must compress into a buffer of its own bound")
    }
}

/// One zstd frame in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u32,
    pub uncompressed_length: u32,
    /// CRC-32C of the stored bytes.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Extent {
    /// Appends `content`, compressed, to `output`, to which the offset is relative.
    pub fn compress_content(content: &[u8], output: &mut Vec<u8>) -> Self {
        Self::append_frame(
            &Compression::Dense.compress_content(content),
            content.len(),
            output,
        )
    }

    /// Like [`Self::compress_content`], for content that is compressed already.
    pub fn append_frame(stored: &[u8], content_length: usize, output: &mut Vec<u8>) -> Self {
        output.extend_from_slice(stored);
        Self {
            offset: (output.len() - stored.len()) as u64,
            length: stored.len() as u32,
            uncompressed_length: content_length as u32,
            checksum: crc_fast::crc32_iscsi(stored),
        }
    }

    pub fn serialize_value(value: &impl Serialize, output: &mut Vec<u8>) -> Self {
        let content = postcard::to_stdvec(value).expect("stored types must serialize");
        Self::compress_content(&content, output)
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }

    pub fn matches_checksum(&self, stored: &[u8]) -> bool {
        crc_fast::crc32_iscsi(stored) == self.checksum
    }

    pub fn decompress_content(&self, stored: &[u8]) -> Result<Vec<u8>, FormatError> {
        if self.uncompressed_length > UNCOMPRESSED_BYTES_MAX {
            return Err("an extent exceeds the size limit".into());
        }
        let mut content = Vec::with_capacity(self.uncompressed_length as usize);
        self.decompress_into(stored, &mut content)?;
        Ok(content)
    }

    pub fn decompress_into(
        &self,
        stored: &[u8],
        output: &mut (impl WriteBuf + ?Sized),
    ) -> Result<(), FormatError> {
        match DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(stored, output)) {
            Ok(length) if length == self.uncompressed_length as usize => Ok(()),
            Ok(_) => Err("an extent has the wrong uncompressed length".into()),
            Err(error) => Err(FormatError(error.to_string())),
        }
    }

    pub fn deserialize_value<T: DeserializeOwned>(&self, stored: &[u8]) -> Result<T, FormatError> {
        Ok(postcard::from_bytes(&self.decompress_content(stored)?)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeReference {
    pub first: Position,
    pub last_key: Key,
    pub extent: Extent,
    /// For a leaf: the offset of its first block, and the uncompressed size of all its blocks.
    pub blocks_offset: u64,
    pub chain_bytes: u64,
}

/// A stored leaf, in columns because they compress better.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredLeaf {
    /// Each key minus the previous one, or minus zero.
    pub key_increments: Vec<u128>,
    /// Each first LSN minus the previous one if the key is the same, or else minus `lsn_base`.
    pub lsn_increments: Vec<u64>,
    pub lsn_base: u64,
    pub kinds: Vec<VersionKind>,
    pub lengths: Vec<u32>,
    /// Offsets are relative to `NodeReference::blocks_offset`. Chains fill the blocks in order.
    pub blocks: Vec<Extent>,
}

#[derive(Debug)]
pub(crate) enum Node {
    Inner(Vec<NodeReference>),
    Leaf(Leaf),
}

/// Takes about 10 bytes for each chain and for each block, so that a node's memory holds the leaves
/// of all current runs (journal/page-node-cpu.md).
#[derive(Debug)]
pub(crate) struct Leaf {
    /// The key and the first LSN above their bases, the end in the block, the block, and the kind.
    entries: PackedRows<5>,
    /// The fields of each [`Extent`], with an offset above `blocks_offset`.
    blocks: PackedRows<4>,
    key_base: u128,
    lsn_base: u64,
    blocks_offset: u64,
}

#[derive(Clone, Copy, Debug)]
struct LeafEntry {
    key: Key,
    first_lsn: Lsn,
    /// The end of the chain in its block.
    end: u32,
    block_index: u16,
    kind: VersionKind,
}

#[derive(Clone, Debug)]
pub(crate) struct ChainLocation {
    pub key: Key,
    pub first_lsn: Lsn,
    pub kind: VersionKind,
    pub block: Extent,
    pub range: Range<u32>,
}

impl Node {
    pub fn decode(
        reference: &NodeReference,
        is_leaf: bool,
        stored: &[u8],
    ) -> Result<Self, FormatError> {
        if is_leaf {
            let leaf = Leaf::new(
                reference.extent.deserialize_value(stored)?,
                reference.blocks_offset,
            );
            return Ok(Self::Leaf(leaf.ok_or("an index leaf is inconsistent")?));
        }
        let children: Vec<NodeReference> = reference.extent.deserialize_value(stored)?;
        let is_valid = !children.is_empty()
            && children.iter().all(|child| child.first.0 <= child.last_key)
            && children.is_sorted_by(|left, right| {
                left.first < right.first && left.last_key <= right.first.0
            });
        if is_valid {
            Ok(Self::Inner(children))
        } else {
            Err("an inner index node is inconsistent".into())
        }
    }

    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Inner(children) => size_of_val(&children[..]),
            Self::Leaf(leaf) => {
                size_of::<Self>() + leaf.entries.get_byte_count() + leaf.blocks.get_byte_count()
            }
        }
    }
}

impl Leaf {
    fn new(stored: StoredLeaf, blocks_offset: u64) -> Option<Self> {
        let blocks = stored.blocks;
        for block in &blocks {
            block.offset.checked_add(blocks_offset)?;
        }
        let mut entries: Vec<LeafEntry> = Vec::with_capacity(stored.key_increments.len());
        let (mut block_index, mut block_length) = (0u16, 0u32);
        for (index, &key_increment) in stored.key_increments.iter().enumerate() {
            let previous = entries.last();
            let lsn_increment = *stored.lsn_increments.get(index)?;
            let lsn_base = match previous {
                Some(_) if key_increment == 0 && lsn_increment == 0 => return None,
                Some(previous) if key_increment == 0 => previous.first_lsn.0,
                _ => stored.lsn_base,
            };
            let length = stored.lengths.get(index).filter(|&&length| length > 0)?;
            let entry = LeafEntry {
                key: Key(key_increment.checked_add(previous.map_or(0, |entry| entry.key.0))?),
                first_lsn: Lsn(lsn_base.checked_add(lsn_increment)?),
                end: block_length.checked_add(*length)?,
                block_index,
                kind: *stored.kinds.get(index)?,
            };
            let block = blocks.get(usize::from(block_index))?;
            (block_index, block_length) = match block.uncompressed_length.checked_sub(entry.end)? {
                0 => (block_index.checked_add(1)?, 0),
                _ => (block_index, entry.end),
            };
            entries.push(entry);
        }
        let (key_base, lsn_base) = (entries.first()?.key.0, stored.lsn_base);
        let pack_entry = |entry: &LeafEntry| {
            [
                entry.key.0 - key_base,
                (entry.first_lsn.0 - lsn_base).into(),
                entry.end.into(),
                entry.block_index.into(),
                entry.kind as u128,
            ]
        };
        let pack_block = |block: &Extent| {
            [
                block.offset.into(),
                block.length.into(),
                block.uncompressed_length.into(),
                block.checksum.into(),
            ]
        };
        (usize::from(block_index) == blocks.len()).then(|| Self {
            entries: PackedRows::new(entries.iter().map(pack_entry)),
            blocks: PackedRows::new(blocks.iter().map(pack_block)),
            key_base,
            lsn_base,
            blocks_offset,
        })
    }

    fn get_block(&self, index: usize) -> Extent {
        let get_field = |column| self.blocks.get_value(index, column);
        Extent {
            offset: self.blocks_offset + get_field(0) as u64,
            length: get_field(1) as u32,
            uncompressed_length: get_field(2) as u32,
            checksum: get_field(3) as u32,
        }
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = Extent> {
        (0..self.blocks.get_row_count()).map(|index| self.get_block(index))
    }

    fn get_location(&self, index: usize) -> ChainLocation {
        use VersionKind::{Delta, Image, Initializer};
        let get_end = |index| self.entries.get_value(index, 2) as u32;
        let get_block_index = |index| self.entries.get_value(index, 3) as usize;
        let ((key, first_lsn), block_index) = (self.get_first(index), get_block_index(index));
        let previous = index.checked_sub(1);
        let previous = previous.filter(|&previous| get_block_index(previous) == block_index);
        ChainLocation {
            key,
            first_lsn,
            kind: [Image, Initializer, Delta][self.entries.get_value(index, 4) as usize],
            block: self.get_block(block_index),
            range: previous.map_or(0, get_end)..get_end(index),
        }
    }

    pub fn locate_chains(&self, selection: &Selection<'_>, output: &mut Vec<ChainLocation>) {
        selection.visit_spans(self, |index| output.push(self.get_location(index)));
    }

    /// Returns the key's last chain that starts at or below the LSN. `reference` is this leaf's, and
    /// spans the key. Interpolation spares most of the search's misses of the CPU's cache.
    pub fn locate_chain(
        &self,
        position: Position,
        reference: &NodeReference,
    ) -> Option<ChainLocation> {
        let (entry_count, first_key) = (self.get_count(), reference.first.0.0);
        let fraction =
            (position.0.0 - first_key) as f32 / (reference.last_key.0 - first_key) as f32;
        let estimate = (fraction * entry_count as f32) as usize;
        let end = entry_count.min(estimate + INTERPOLATION_ERROR_MAX);
        let start = end.saturating_sub(2 * INTERPOLATION_ERROR_MAX);
        let is_leading = |index| self.get_first(index) <= position;
        let count = match find_partition(start..end, is_leading) {
            count if count == start => find_partition(0..start, is_leading),
            count if count == end => find_partition(end..entry_count, is_leading),
            count => count,
        };
        let index = count.checked_sub(1)?;
        (self.get_last_key(index) == position.0).then(|| self.get_location(index))
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        (0..self.get_count()).map(|index| self.get_last_key(index))
    }

    pub fn contains_any(&self, keys: KeyRange) -> bool {
        let indexes = 0..self.get_count();
        let index = find_partition(indexes.clone(), |it| self.get_last_key(it) < keys.first);
        indexes.contains(&index) && self.get_last_key(index) <= keys.last
    }
}

/// The entries of a node. Each covers the chains from its first position to the next entry's.
pub(super) trait Spans {
    fn get_count(&self) -> usize;
    fn get_first(&self, index: usize) -> Position;
    fn get_last_key(&self, index: usize) -> Key;
}

impl<T: AsRef<[NodeReference]> + ?Sized> Spans for T {
    fn get_count(&self) -> usize {
        self.as_ref().len()
    }

    fn get_first(&self, index: usize) -> Position {
        self.as_ref()[index].first
    }

    fn get_last_key(&self, index: usize) -> Key {
        self.as_ref()[index].last_key
    }
}

impl Spans for Leaf {
    fn get_count(&self) -> usize {
        self.entries.get_row_count()
    }

    #[inline]
    fn get_first(&self, index: usize) -> Position {
        let lsn = self.lsn_base + self.entries.get_value(index, 1) as u64;
        (self.get_last_key(index), Lsn(lsn))
    }

    #[inline]
    fn get_last_key(&self, index: usize) -> Key {
        Key(self.key_base + self.entries.get_value(index, 0))
    }
}

pub(crate) enum Selection<'a> {
    /// For each of the keys, the last chain that starts at or below the LSN.
    Latest(&'a KeySet, Lsn),
    /// Every chain that starts at or after the first position and before the second, if any.
    Between(Position, Option<Position>),
}

/// Like `partition_point` for `indexes`. A node is rarely in the CPU's cache, and a binary search
/// waits for each miss in turn, while the probes of one round here are independent.
pub(super) fn find_partition(indexes: Range<usize>, is_leading: impl Fn(usize) -> bool) -> usize {
    let Range { mut start, mut end } = indexes;
    while start < end {
        let stride = (end - start).div_ceil(SEARCH_FANOUT);
        let (mut probe, mut leading_count) = (start + stride - 1, 0);
        while probe < end {
            leading_count += usize::from(is_leading(probe));
            probe += stride;
        }
        start += leading_count * stride;
        end = end.min(start + stride - 1);
    }
    start
}

impl Selection<'_> {
    /// Removes the locations that a search of one node at a time cannot exclude.
    pub(super) fn remove_excess(&self, locations: &mut Vec<ChainLocation>) {
        match *self {
            // A key that spans two inner nodes yields a candidate from each.
            Self::Latest(..) => locations.dedup_by(|next, previous| {
                let is_same_key = next.key == previous.key;
                if is_same_key {
                    std::mem::swap(next, previous);
                }
                is_same_key
            }),
            Self::Between(start, _) => {
                locations.retain(|location| (location.key, location.first_lsn) >= start);
            }
        }
    }

    /// Calls `visit` with the index of each of `spans` that may hold a selected chain, ascending.
    pub(super) fn visit_spans(&self, spans: &(impl Spans + ?Sized), mut visit: impl FnMut(usize)) {
        let count = spans.get_count();
        let find_containing = |position: Position| {
            find_partition(0..count, |index| spans.get_first(index) <= position).saturating_sub(1)
        };
        match *self {
            Self::Between(start, end) => {
                let is_before_end = |index| end.is_none_or(|end| spans.get_first(index) < end);
                (find_containing(start)..find_partition(0..count, is_before_end))
                    .filter(|&index| spans.get_last_key(index) >= start.0)
                    .for_each(visit);
            }
            Self::Latest(keys, lsn) => {
                let covered = (spans.get_first(0).0, spans.get_last_key(count - 1));
                let mut next_index = 0;
                for &range in keys.find_overlapping(covered.into()) {
                    let mut index = find_containing((range.first, lsn)).max(next_index);
                    while index < count && spans.get_first(index) <= (range.last, lsn) {
                        let answered = find_answered_keys(spans, index, lsn);
                        if answered.is_some_and(|answered| answered.overlaps_range(range)) {
                            visit(index);
                            next_index = index + 1;
                        }
                        index += 1;
                    }
                }
            }
        }
    }
}

/// Returns the keys whose last chain at `lsn` may be in the span at `index`.
fn find_answered_keys(spans: &(impl Spans + ?Sized), index: usize, lsn: Lsn) -> Option<KeyRange> {
    let ((first_key, first_lsn), last_key) = (spans.get_first(index), spans.get_last_key(index));
    let is_superseded =
        index + 1 < spans.get_count() && spans.get_first(index + 1) <= (last_key, lsn);
    let first = first_key.0.checked_add((first_lsn > lsn).into())?;
    let last = last_key.0.checked_sub(is_superseded.into())?;
    (first <= last).then(|| (Key(first), Key(last)).into())
}
