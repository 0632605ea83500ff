//! The objects that a stored manifest names, for a process that copies them and owns no branch.

use std::sync::Arc;

use types::envelope::EnvelopeError;
use types::{BranchKey, Lsn};

use crate::RunId;
use crate::manifest::{Epoch, Manifest, SEGMENT_FORMAT, Segment, get_segment_key};
use crate::run::{Generation, Run};

/// The root object of a shard's manifest.
pub struct ShardRoot(Manifest);

pub struct NamedRun(pub(crate) Arc<Run>);

/// What a recovery from a backup needs of a manifest's root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RootSummary {
    /// The assignment generation of its writer, or `None` if the shard was split.
    pub assignment: Option<u32>,
    pub durable_lsn: Lsn,
    pub horizon: Lsn,
}

impl ShardRoot {
    pub fn decode(bytes: &[u8]) -> Result<Self, EnvelopeError> {
        Manifest::decode(bytes).map(Self)
    }

    /// Increases with every write.
    pub fn get_version(&self) -> u64 {
        self.0.version
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        self.0.durable.lsn
    }

    /// Returns false if cleanup has removed the pages at `lsn`.
    pub fn has_pages(&self, lsn: Lsn) -> bool {
        self.0.check_readable(lsn).is_ok()
    }

    pub fn get_summary(&self) -> RootSummary {
        let generation = Some(self.0.generation).filter(|it| *it != Generation::SPLIT);
        RootSummary {
            assignment: generation.map(|it| it.assignment),
            durable_lsn: self.0.durable.lsn,
            horizon: self.0.horizon,
        }
    }

    /// Yields a run repeatedly, and none that only a segment names.
    pub fn iter_runs(&self) -> impl Iterator<Item = NamedRun> {
        self.0.iter_runs().cloned().map(NamedRun)
    }

    pub fn iter_segment_keys(&self, branch: BranchKey) -> impl Iterator<Item = String> {
        let segments = self.0.segments.iter();
        segments.map(move |segment| get_segment_key(branch, segment.id))
    }
}

impl NamedRun {
    pub fn decode_segment(bytes: &[u8]) -> Result<Vec<Self>, EnvelopeError> {
        let segment: Segment = SEGMENT_FORMAT.decode(bytes)?;
        let runs = segment.epochs.iter().flat_map(Epoch::iter_runs);
        Ok(runs.cloned().map(Self).collect())
    }

    pub fn get_id(&self) -> RunId {
        self.0.id
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.layout.byte_count
    }

    pub fn get_object_bytes_max(&self) -> u32 {
        let layout = &self.0.layout;
        layout.byte_count.min(layout.object_bytes.into()) as u32
    }

    pub fn list_object_keys(&self, branch: BranchKey) -> Vec<String> {
        self.0.list_object_keys(branch).collect()
    }
}
