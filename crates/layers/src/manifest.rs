//! The list of a shard's live runs, and the pure changes to it. See `docs/formats/manifest.md`.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use types::envelope::{EnvelopeError, Format};
use types::{BranchKey, Lsn, ShardId};

use crate::compaction::JobCheckpoint;
use crate::run::{Generation, KeySample, Run, RunId};
use crate::{Error, Result};

pub(crate) const MANIFEST_FORMAT: Format = Format {
    name: "layer manifest",
    magic: *b"BLMF",
    version: 2,
};

pub(crate) const SEGMENT_FORMAT: Format = Format {
    name: "layer manifest segment",
    magic: *b"BLMS",
    version: 1,
};

/// Where ingest resumes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub lsn: Lsn,
    /// What the caller appended with `lsn`. `None` at the start of the branch.
    pub state: Option<Bytes>,
}

/// The root object, which is replaced by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Increases with every write, so that no body and no ETag repeats.
    pub version: u64,
    pub generation: Generation,
    /// Identifies the handle that wrote this version.
    pub writer_id: u64,
    pub durable: Checkpoint,
    pub horizon: Lsn,
    /// The LSNs below the horizon that stay readable, ascending.
    pub pins: Vec<Lsn>,
    /// A summary of the nearest ancestors at the branch's start, which reads use in their place.
    pub inherited: Option<Arc<Run>>,
    /// The sealed epochs, oldest first: those in `segments`, then those in `sealed`.
    pub segments: Vec<SegmentReference>,
    pub sealed: Vec<Epoch>,
    pub current: Epoch,
    /// By how much earlier summaries exceeded their share of the stored bytes.
    pub summary_debt_bytes: u64,
    /// Stored by [`StoredRoot`].
    #[serde(skip)]
    pub job_checkpoints: Vec<JobCheckpoint>,
}

/// Version 1 has only the first field.
#[derive(Deserialize)]
struct StoredRoot(Manifest, Vec<JobCheckpoint>);

impl From<Manifest> for StoredRoot {
    fn from(manifest: Manifest) -> Self {
        Self(manifest, Vec::new())
    }
}

/// Everything that reads from `start_lsn` up to, but not including, `end_lsn` need of a branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub start_lsn: Lsn,
    /// `Lsn::MAX` in the current epoch.
    pub end_lsn: Lsn,
    /// Oldest first. Together they cover the LSNs from the branch's start to `start_lsn`.
    /// Consecutive epochs share the summaries that did not change.
    pub summaries: Vec<Arc<Run>>,
    /// Oldest first, with disjoint LSN ranges above `start_lsn`.
    pub history: Vec<Arc<Run>>,
    /// If present, `history` keeps only what is visible at these LSNs.
    pub thinned_to: Option<Vec<Lsn>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentReference {
    pub id: RunId,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The stored size of the history runs, for statistics.
    pub history_bytes: u64,
}

/// An immutable object with consecutive sealed epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub id: RunId,
    pub epochs: Vec<Epoch>,
}

pub(crate) fn get_manifest_key(branch: BranchKey, shard: ShardId) -> String {
    format!("manifests/{branch}/{shard}")
}

pub(crate) fn get_segment_key(branch: BranchKey, id: RunId) -> String {
    format!("manifests/{branch}/{id}")
}

impl Generation {
    /// The generation of a manifest whose shard was split. It fences every owner.
    pub const SPLIT: Self = Self {
        assignment: u32::MAX,
        takeover_count: u32::MAX,
    };
}

impl Manifest {
    pub fn new(start: Checkpoint) -> Self {
        Self {
            version: 0,
            generation: Generation::default(),
            writer_id: 0,
            horizon: Lsn::ZERO,
            pins: Vec::new(),
            inherited: None,
            segments: Vec::new(),
            sealed: Vec::new(),
            current: Epoch::new(start.lsn, Vec::new(), Vec::new()),
            summary_debt_bytes: 0,
            job_checkpoints: Vec::new(),
            durable: start,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        MANIFEST_FORMAT.encode(&(self, &self.job_checkpoints))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, EnvelopeError> {
        let StoredRoot(manifest, job_checkpoints) =
            MANIFEST_FORMAT.decode_or_migrate::<Self, _>(bytes)?;
        Ok(Self {
            job_checkpoints,
            ..manifest
        })
    }

    pub fn check_readable(&self, lsn: Lsn) -> Result<()> {
        if lsn >= self.horizon || self.pins.binary_search(&lsn).is_ok() {
            Ok(())
        } else {
            Err(self.report_expired(lsn))
        }
    }

    pub fn report_expired(&self, lsn: Lsn) -> Error {
        let horizon = self.horizon;
        Error::BelowHorizon { lsn, horizon }
    }

    /// Keeps readable exactly the LSNs that both the manifest and the arguments keep, so calls
    /// may arrive in any order. `pins` must be sorted.
    pub fn restrict_reads(&mut self, horizon: Lsn, pins: &[Lsn]) {
        let horizon = horizon.min(self.durable.lsn);
        self.pins
            .retain(|pin| *pin >= horizon || pins.binary_search(pin).is_ok());
        let new_pins = pins
            .iter()
            .filter(|pin| (self.horizon..horizon).contains(pin));
        self.pins.extend(new_pins);
        self.pins.dedup();
        self.horizon = self.horizon.max(horizon);
    }

    pub fn find_pins(&self, epoch: &Epoch) -> &[Lsn] {
        let rest = &self.pins[self.pins.partition_point(|&pin| pin < epoch.start_lsn)..];
        &rest[..rest.partition_point(|&pin| pin < epoch.end_lsn)]
    }

    /// Adds a flushed run that starts at the durable LSN and ends at `end`.
    pub fn add_flushed(&mut self, run: Option<&Arc<Run>>, end: &Checkpoint) {
        if end.lsn <= self.durable.lsn {
            return;
        }
        if let Some(run) = run {
            let mut run = run.clone();
            Arc::make_mut(&mut run).rebuild_checkpoint = Some(self.durable.clone());
            self.current.history.push(run);
        }
        self.durable = end.clone();
    }

    /// Replaces consecutive history runs. Returns false if they are not in the current epoch.
    pub fn replace_history(&mut self, inputs: &[Arc<Run>], output: Arc<Run>) -> bool {
        let history = &mut self.current.history;
        let Some(start) = history
            .windows(inputs.len())
            .position(|runs| runs == inputs)
        else {
            return false;
        };
        history.splice(start..start + inputs.len(), [output]);
        true
    }

    /// Seals the current epoch at the ceiling of `summary`, which replaces the summaries above its
    /// floor in the next epoch. A history run that spans the ceiling belongs to both epochs.
    pub fn seal_epoch(&mut self, summary: Arc<Run>) {
        let (floor, lsn) = (summary.lsns.floor, summary.lsns.ceiling);
        let mut summaries = self.current.summaries.clone();
        summaries.retain(|run| run.lsns.ceiling <= floor);
        summaries.push(summary);
        let later_runs = self
            .current
            .history
            .iter()
            .filter(|run| run.lsns.ceiling > lsn);
        let history = later_runs.map(|run| raise_floor(run, lsn)).collect();
        let mut epoch = std::mem::replace(&mut self.current, Epoch::new(lsn, summaries, history));
        epoch.end_lsn = lsn;
        epoch.history.retain(|run| run.lsns.floor < lsn);
        for run in epoch.summaries.iter_mut().chain(&mut epoch.history) {
            Arc::make_mut(run).sample = KeySample::default();
        }
        if epoch.start_lsn < lsn {
            self.sealed.push(epoch);
        }
    }

    /// Returns false only if neither the root nor a segment names one of `runs`.
    pub fn may_name_any(&self, runs: &[Arc<Run>]) -> bool {
        let segments_end = self.segments.last().map(|segment| segment.end_lsn);
        let ids: HashSet<RunId> = self.iter_runs().map(|run| run.id).collect();
        let may_be_in_segment = |run: &Run| {
            Some(run.lsns.floor) <= segments_end && run.lsns.ceiling <= self.durable.lsn
        };
        runs.iter()
            .any(|run| ids.contains(&run.id) || may_be_in_segment(run))
    }

    /// Iterates over the runs that the root names, with repetitions.
    pub fn iter_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        let epochs = self.sealed.iter().chain([&self.current]);
        epochs.flat_map(Epoch::iter_runs).chain(&self.inherited)
    }
}

fn raise_floor(run: &Arc<Run>, floor: Lsn) -> Arc<Run> {
    let mut run = run.clone();
    if run.lsns.floor < floor {
        let run = Arc::make_mut(&mut run);
        run.lsns.floor = floor;
        run.needs_rewrite = true;
    }
    run
}

impl Epoch {
    fn new(start_lsn: Lsn, summaries: Vec<Arc<Run>>, history: Vec<Arc<Run>>) -> Self {
        Self {
            start_lsn,
            end_lsn: Lsn::MAX,
            summaries,
            history,
            thinned_to: None,
        }
    }

    /// Iterates oldest first.
    pub fn iter_runs(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.summaries.iter().chain(&self.history)
    }

    /// Returns true if the epoch holds the state at `lsn`.
    pub fn can_read(&self, lsn: Lsn) -> bool {
        let is_retained =
            |pins: &Vec<Lsn>| lsn == self.start_lsn || pins.binary_search(&lsn).is_ok();
        (self.start_lsn..self.end_lsn).contains(&lsn)
            && self.thinned_to.as_ref().is_none_or(is_retained)
    }
}

pub(crate) fn sum_bytes<'a>(runs: impl IntoIterator<Item = &'a Arc<Run>>) -> u64 {
    runs.into_iter().map(|run| run.layout.byte_count).sum()
}

impl Segment {
    pub fn get_reference(&self) -> SegmentReference {
        SegmentReference {
            id: self.id,
            start_lsn: self.epochs[0].start_lsn,
            end_lsn: self.epochs[self.epochs.len() - 1].end_lsn,
            history_bytes: sum_bytes(self.epochs.iter().flat_map(|epoch| &epoch.history)),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        let get_run_bytes = |run: &Arc<Run>| {
            let state = run
                .rebuild_checkpoint
                .as_ref()
                .and_then(|it| it.state.as_ref());
            size_of::<Run>() + state.map_or(0, Bytes::len)
        };
        let runs = self.epochs.iter().flat_map(Epoch::iter_runs);
        size_of_val(&self.epochs[..]) + runs.map(get_run_bytes).sum::<usize>()
    }
}
