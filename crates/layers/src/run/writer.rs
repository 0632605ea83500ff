//! Places encoded batches in a run's byte stream, builds the inner index, and cuts the objects.
//!
//! Leaves are held back and written together, and the root comes last, so that the request for the
//! root or for one leaf also brings many other leaves.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::Key;

use super::{EncodedBatch, Extent, KeySample, NodeReference, RunLayout};
use crate::Geometry;
use crate::tombstones::Tombstone;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunWriter {
    #[serde(skip)]
    pub geometry: Geometry,
    finished_objects: VecDeque<Bytes>,
    #[serde(with = "serde_bytes")]
    open_object: Vec<u8>,
    byte_count: u64,
    chain_bytes: u64,
    #[serde(with = "serde_bytes")]
    held_leaves: Vec<u8>,
    held_references: Vec<NodeReference>,
    /// The references that have no parent yet, by their height above the leaves.
    levels: Vec<Vec<NodeReference>>,
    last_key: Option<Key>,
    digest: u64,
    sample: KeySample,
}

impl RunWriter {
    pub fn new(geometry: Geometry) -> Self {
        Self {
            geometry,
            finished_objects: VecDeque::new(),
            open_object: Vec::new(),
            byte_count: 0,
            chain_bytes: 0,
            held_leaves: Vec::new(),
            held_references: Vec::new(),
            levels: Vec::new(),
            last_key: None,
            digest: 0,
            sample: KeySample::default(),
        }
    }

    pub fn append_batch(&mut self, batch: EncodedBatch) {
        let first_key = batch.references.first().map(|leaf| leaf.first.0);
        assert!(
            !batch.starts_with_delta || first_key > self.last_key,
            "every chain of a key but the first must start with a base"
        );
        let blocks_offset = self.write_bytes(&batch.blocks);
        for mut reference in batch.references {
            self.last_key = Some(reference.last_key);
            self.chain_bytes += reference.chain_bytes;
            reference.blocks_offset += blocks_offset;
            reference.extent.offset += self.held_leaves.len() as u64;
            self.held_references.push(reference);
        }
        self.held_leaves.extend_from_slice(&batch.leaves);
        self.digest = self.digest.wrapping_add(batch.digest);
        self.sample.merge_sample(batch.sample);
        if self.held_leaves.len() >= self.geometry.object_bytes as usize / 8 {
            self.write_leaves();
        }
    }

    /// Returns the run's next object, once it is complete.
    pub fn take_object(&mut self) -> Option<Bytes> {
        self.finished_objects.pop_front()
    }

    /// Completes the last object.
    pub fn finish_run(&mut self, tombstones: &[Tombstone]) -> (RunLayout, KeySample) {
        self.write_leaves();
        let mut height = 0;
        while height + 1 < self.levels.len() || self.levels.last().is_some_and(|top| top.len() > 1)
        {
            self.write_inner_node(height);
            height += 1;
        }
        let layout = RunLayout {
            tombstones: (!tombstones.is_empty()).then(|| self.write_value(&tombstones)),
            byte_count: self.byte_count,
            chain_bytes: self.chain_bytes,
            object_bytes: self.geometry.object_bytes,
            root: self.levels.last().map(|top| top[0]),
            inner_level_count: height as u8,
            digest: self.digest,
        };
        if !self.open_object.is_empty() {
            self.finish_object();
        }
        (layout, std::mem::take(&mut self.sample))
    }

    fn write_leaves(&mut self) {
        let leaves = std::mem::take(&mut self.held_leaves);
        let offset = self.write_bytes(&leaves);
        for mut reference in std::mem::take(&mut self.held_references) {
            reference.extent.offset += offset;
            self.add_reference(0, reference);
        }
    }

    fn add_reference(&mut self, height: usize, reference: NodeReference) {
        if self.levels.len() == height {
            self.levels.push(Vec::new());
        }
        if self.levels[height].len() == self.geometry.node_entries_max {
            self.write_inner_node(height);
        }
        self.levels[height].push(reference);
    }

    fn write_inner_node(&mut self, height: usize) {
        let children = std::mem::take(&mut self.levels[height]);
        let reference = NodeReference {
            first: children[0].first,
            last_key: children[children.len() - 1].last_key,
            extent: self.write_value(&children),
            blocks_offset: 0,
            chain_bytes: 0,
        };
        self.add_reference(height + 1, reference);
    }

    fn write_value(&mut self, value: &impl serde::Serialize) -> Extent {
        let mut stored = Vec::new();
        let extent = Extent::serialize_value(value, &mut stored);
        let offset = self.write_bytes(&stored);
        Extent { offset, ..extent }
    }

    /// Returns the offset of `bytes` in the run.
    fn write_bytes(&mut self, mut bytes: &[u8]) -> u64 {
        let offset = self.byte_count;
        self.byte_count += bytes.len() as u64;
        let object_bytes = self.geometry.object_bytes as usize;
        while let Some((head, rest)) = bytes.split_at_checked(object_bytes - self.open_object.len())
        {
            self.open_object.extend_from_slice(head);
            self.finish_object();
            self.open_object.reserve_exact(object_bytes);
            bytes = rest;
        }
        self.open_object.extend_from_slice(bytes);
        offset
    }

    fn finish_object(&mut self) {
        let object = std::mem::take(&mut self.open_object).into_boxed_slice();
        self.finished_objects.push_back(object.into());
    }
}
