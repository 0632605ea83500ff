//! Runs. A run is one byte stream of compressed blocks and index nodes, cut into objects of a
//! fixed size, so its descriptor has the same size whether it has one object or 100,000. Each
//! reference carries the checksum of its target. See `docs/formats/layer.md`.

mod encoder;
mod extents;
mod filter;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod index;
mod local;
mod packed;
mod reader;
mod recovery;
mod sample;
mod staged;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use types::{BranchKey, ShardId};

use crate::Checkpoint;
use crate::chain::LsnRange;

pub(crate) use encoder::{BatchEncoder, EncodedBatch};
pub(crate) use filter::KeyFilter;
pub(crate) use index::{ChainLocation, Compression, Extent, Node, NodeReference};
pub(crate) use reader::{Access, RunReader, Selection, group_by_block};
pub use recovery::{BackupSource, RemoteCache};
pub(crate) use sample::{KeySample, estimate_summary_bytes};
pub(crate) use staged::StagedObjects;
pub(crate) use writer::RunWriter;

/// Orders the owners of a manifest. An owner cannot replace a manifest of a higher generation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Generation {
    pub assignment: u32,
    /// Counts the handles that have taken over the manifest.
    pub takeover_count: u32,
}

/// Identifies a run or a manifest segment within a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The shard that wrote it, which may have been split since.
    pub(crate) shard: ShardId,
    pub(crate) generation: Generation,
    pub(crate) nonce: u64,
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Generation {
            assignment,
            takeover_count,
        } = self.generation;
        let (shard, nonce) = (self.shard, self.nonce);
        write!(
            formatter,
            "{shard}-{assignment}-{takeover_count}-{nonce:016x}"
        )
    }
}

impl RunId {
    /// Returns the ID in the last segment of an object key, or in its own text.
    pub fn parse_object_key(key: &str) -> Option<Self> {
        let mut fields = key.rsplit('/').next()?.split('-');
        let (index, count) = fields.next()?.split_once("of")?;
        Some(Self {
            shard: ShardId {
                index: index.parse().ok()?,
                count: count.parse().ok()?,
            },
            generation: Generation {
                assignment: fields.next()?.parse().ok()?,
                takeover_count: fields.next()?.parse().ok()?,
            },
            nonce: u64::from_str_radix(fields.next()?, 16).ok()?,
        })
    }

    pub(crate) fn get_object_key(self, branch: BranchKey, object_index: u64) -> String {
        format!("layers/{branch}/{self}-{object_index}")
    }
}

/// A run's descriptor in a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub id: RunId,
    /// Readers ignore stored versions and tombstones outside this range.
    pub lsns: LsnRange,
    pub layout: RunLayout,
    /// Where ingest must resume to rebuild a history run. `None` for any other run.
    pub rebuild_checkpoint: Option<Checkpoint>,
    /// The run stores versions outside `lsns`, or lacks images whose bases were unreachable.
    pub needs_rewrite: bool,
    /// Empty in a sealed epoch.
    pub sample: KeySample,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunLayout {
    pub byte_count: u64,
    /// The uncompressed size of all chains, which determines the CPU time of a rewrite.
    pub chain_bytes: u64,
    pub object_bytes: u32,
    /// `None` if the run has no chain.
    pub root: Option<NodeReference>,
    /// The number of index levels above the leaves.
    pub inner_level_count: u8,
    pub tombstones: Option<Extent>,
    /// The wrapping sum of the digests of all chains.
    pub digest: u64,
}

impl RunLayout {
    pub fn get_object_count(&self) -> u64 {
        self.byte_count.div_ceil(self.object_bytes.into())
    }

    /// Splits a range of the run into object indexes and ranges of those objects.
    pub fn split_by_object(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
        split_range(range, self.object_bytes.into())
    }
}

/// Splits `range` at multiples of `unit_bytes` into unit indexes and ranges within those units.
pub(crate) fn split_range(
    range: Range<u64>,
    unit_bytes: u64,
) -> impl Iterator<Item = (u64, Range<u64>)> {
    (range.start / unit_bytes..range.end.div_ceil(unit_bytes)).map(move |index| {
        let base = index * unit_bytes;
        let within = range.start.saturating_sub(base)..unit_bytes.min(range.end - base);
        (index, within)
    })
}

impl Run {
    pub fn list_object_keys(&self, branch: BranchKey) -> impl Iterator<Item = String> {
        (0..self.layout.get_object_count()).map(move |index| self.id.get_object_key(branch, index))
    }
}
