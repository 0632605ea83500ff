//! Turns sorted versions into blocks and leaves. Batches are encoded in parallel, so offsets are
//! relative to the batch until `RunWriter` places it.
//!
//! A chain whose base fills a block gets that block to itself, so a later rewrite that leaves the
//! chain unchanged copies the block without compressing it.

use foldhash::HashMap;
use types::{Key, Lsn};

use super::index::StoredLeaf;
use super::{Compression, Extent, KeySample, NodeReference};
use crate::chain::{Chain, Position, Version, compute_digest, decode_version, encode_version};
use crate::{Geometry, VersionKind};

#[derive(Default)]
pub(crate) struct EncodedBatch {
    pub(super) blocks: Vec<u8>,
    pub(super) leaves: Vec<u8>,
    /// `extent` is relative to `leaves`, and `blocks_offset` to `blocks`.
    pub(super) references: Vec<NodeReference>,
    pub(super) starts_with_delta: bool,
    pub(super) digest: u64,
    pub(super) sample: KeySample,
    /// The part of `blocks` that was not compressed again.
    pub copied_bytes: u64,
}

struct ChainHeader {
    position: Position,
    kind: VersionKind,
    length: u32,
    first_value_length: u32,
}

pub(crate) struct BatchEncoder<'a> {
    geometry: Geometry,
    /// For the blocks that do not consist of one base and its deltas.
    delta_compression: Compression,
    /// The input's chains that have a `stored_block`.
    stored_chains: HashMap<Position, &'a Chain>,
    output: EncodedBatch,
    block: Vec<u8>,
    /// The chains and the finished blocks of the open leaf.
    chains: Vec<ChainHeader>,
    blocks: Vec<Extent>,
    leaf_chain_bytes: u64,
    last_lsn: Lsn,
}

impl<'a> BatchEncoder<'a> {
    pub fn new(geometry: Geometry) -> Self {
        Self::for_rewrite(geometry, Compression::Dense, &[])
    }

    pub fn for_rewrite(
        geometry: Geometry,
        delta_compression: Compression,
        input: &'a [Chain],
    ) -> Self {
        let stored_chains = input.iter().filter(|chain| chain.stored_block.is_some());
        Self {
            geometry,
            delta_compression,
            stored_chains: stored_chains
                .map(|it| ((it.key, it.first_lsn), it))
                .collect(),
            output: EncodedBatch::default(),
            block: Vec::new(),
            chains: Vec::new(),
            blocks: Vec::new(),
            leaf_chain_bytes: 0,
            last_lsn: Lsn::ZERO,
        }
    }

    /// Versions must ascend by key and LSN, and a base must be the first at its LSN.
    pub fn push_version(&mut self, key: Key, version: Version<'_>) {
        self.push_with_rest(key, version, &[]);
    }

    /// `rest` is the encoding of further versions.
    fn push_with_rest(&mut self, key: Key, version: Version<'_>, rest: &[u8]) {
        let last_position = self
            .chains
            .last()
            .map(|chain| (chain.position.0, self.last_lsn));
        if version.kind.is_base() || last_position.is_none_or(|(last_key, _)| last_key != key) {
            assert!(
                last_position < Some((key, version.lsn)),
                "chains must ascend"
            );
            self.start_chain(key, version, version.value.len() + rest.len());
        }
        let increment = version.lsn.0.checked_sub(self.last_lsn.0);
        let start = self.block.len();
        let increment = increment.expect("the LSNs of a chain must ascend");
        encode_version(&mut self.block, increment, version.value);
        self.block.extend_from_slice(rest);
        let chain = self.chains.last_mut().expect("a chain must be open");
        chain.length += (self.block.len() - start) as u32;
        self.last_lsn = version.lsn;
    }

    /// Adds the encoded chain that is the value of `chain`. No delta of `key` may follow it.
    pub fn push_chain(&mut self, key: Key, chain: Version<'_>) {
        let mut rest = chain.value;
        let (_, value) = decode_version(&mut rest).expect("a chain must be validated");
        self.push_with_rest(key, Version { value, ..chain }, rest);
    }

    pub fn finish_batch(mut self) -> EncodedBatch {
        if !self.chains.is_empty() {
            self.finish_leaf(None);
        }
        self.output
    }

    fn start_chain(&mut self, key: Key, version: Version<'_>, known_length: usize) {
        let fills_block = version.kind.is_base() && known_length >= self.geometry.block_bytes;
        if self.chains.len() >= self.geometry.node_entries_max
            || self.leaf_chain_bytes > self.geometry.batch_bytes / 2
        {
            self.finish_leaf(Some(key));
        } else if self.block.len() >= self.geometry.block_bytes
            || fills_block && !self.block.is_empty()
        {
            self.finish_block();
        }
        if self.chains.is_empty() && self.output.references.is_empty() {
            self.output.starts_with_delta = !version.kind.is_base();
        }
        self.last_lsn = version.lsn;
        self.chains.push(ChainHeader {
            position: (key, version.lsn),
            kind: version.kind,
            length: 0,
            first_value_length: version.value.len() as u32,
        });
    }

    fn finish_block(&mut self) {
        let mut rest = &self.block[..];
        for chain in self.chains.iter().rev() {
            if rest.is_empty() {
                break;
            }
            let bytes;
            (rest, bytes) = rest.split_at(rest.len() - chain.length as usize);
            let digest = compute_digest(chain.position, chain.kind, bytes);
            self.output.digest = self.output.digest.wrapping_add(digest);
        }
        let (last, block) = (&self.chains[self.chains.len() - 1], &self.block[..]);
        let input = self
            .stored_chains
            .get(&last.position)
            .filter(|it| it.bytes == block);
        let stored = match input.and_then(|chain| chain.stored_block.as_deref()) {
            Some(stored) => {
                self.output.copied_bytes += stored.len() as u64;
                stored
            }
            None if last.kind.is_base() && last.length as usize == block.len() => {
                &Compression::Dense.compress_content(block)
            }
            None => &self.delta_compression.compress_content(block),
        };
        self.blocks.push(Extent::append_frame(
            stored,
            block.len(),
            &mut self.output.blocks,
        ));
        self.leaf_chain_bytes += self.block.len() as u64;
        self.block.clear();
    }

    fn finish_leaf(&mut self, next_key: Option<Key>) {
        self.finish_block();
        let blocks_offset = self.blocks[0].offset;
        self.sample_keys(self.output.blocks.len() as u64 - blocks_offset, next_key);
        let lsns = self.chains.iter().map(|chain| chain.position.1.0);
        let mut leaf = StoredLeaf {
            lsn_base: lsns.min().expect("a leaf must have a chain"),
            blocks: std::mem::take(&mut self.blocks),
            ..StoredLeaf::default()
        };
        leaf.blocks
            .iter_mut()
            .for_each(|block| block.offset -= blocks_offset);
        let mut previous = (Key(0), Lsn(leaf.lsn_base));
        for chain in &self.chains {
            let (key, lsn) = chain.position;
            let lsn_base = if key == previous.0 {
                previous.1.0
            } else {
                leaf.lsn_base
            };
            leaf.key_increments.push(key.0 - previous.0.0);
            leaf.lsn_increments.push(lsn.0 - lsn_base);
            leaf.kinds.push(chain.kind);
            leaf.lengths.push(chain.length);
            previous = chain.position;
        }
        self.output.references.push(NodeReference {
            first: self.chains[0].position,
            last_key: previous.0,
            extent: Extent::serialize_value(&leaf, &mut self.output.leaves),
            blocks_offset,
            chain_bytes: std::mem::take(&mut self.leaf_chain_bytes),
        });
        self.chains.clear();
    }

    fn sample_keys(&mut self, stored_bytes: u64, next_key: Option<Key>) {
        let compression_ratio = stored_bytes as f32 / self.leaf_chain_bytes as f32;
        for chains in self
            .chains
            .chunk_by(|left, right| left.position.0 == right.position.0)
        {
            let last = &chains[chains.len() - 1];
            let length = match last.kind {
                VersionKind::Image => last.first_value_length,
                VersionKind::Initializer | VersionKind::Delta => last.length,
            };
            if Some(last.position.0) != next_key {
                let byte_count = (length as f32 * compression_ratio) as u32;
                self.output.sample.add_version(
                    last.position.0,
                    last.kind,
                    byte_count,
                    &self.geometry,
                );
            }
        }
    }
}
