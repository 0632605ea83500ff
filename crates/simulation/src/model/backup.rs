//! A backup node against the primary's flushes, compaction, branching and cleanup, and against its
//! own cleanup, on the production catalog record and the decisions of `backup-protocol`.
//!
//! Each action is one request to a bucket. The node acts on arbitrarily old copies of the record and
//! the manifest, and can crash at any time. The primary can lose its manifest.

pub mod losses;

use super::retention::{Record, build_point};
use crate::fixture::{LOG_KEY, LOG_START, build_configuration, build_new_branch, build_tenant};
use backup_protocol::{
    retention::{NamedObjects, find_oldest_kept},
    steps::{BranchProgress, ManifestStep, RecordStep, choose_manifest_step, choose_record_step},
};
use catalog::Horizon;
use layers::RunId;
use log_archive::ArchivedObject;
use stateright::{Model, Property};
use std::sync::Arc;
use types::{BranchId, Lsn, Timestamp};

const CHILD: BranchId = BranchId(LOG_KEY.branch.0 + 1);

/// A bit set. Log object `n` holds the offsets from `n - 1` to `n`. Run `n` holds the same, and
/// run `MERGED + n` all up to `n`.
type Objects = u16;
const MERGED: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct BackupModel {
    /// Positions are offsets from the start of the log, up to this one.
    pub end_offset: u64,
    /// Whether the backup keeps a snapshot and deletes.
    pub has_cleanup: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Manifest {
    durable: u64,
    horizon: u64,
    runs: Objects,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Roots {
    record: Option<Arc<Record>>,
    manifest: Option<Manifest>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Bucket {
    roots: Roots,
    log: Objects,
    runs: Objects,
}

/// All that a crash loses.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Node {
    progress: BranchProgress,
    /// With whether the manifest has been copied since it was read.
    record: Option<(Arc<Record>, bool)>,
    /// With whether it was read for `record`.
    manifest: Option<(Manifest, bool)>,
    /// The log objects and the runs that a cleanup is deleting. It excludes the copy of a manifest.
    garbage: Option<(Objects, Objects)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct BackupState {
    primary: Bucket,
    archived: u64,
    backup: Bucket,
    snapshot: Option<Roots>,
    node: Node,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Archive,
    Flush,
    Compact,
    AddChild(u64),
    AdvanceHorizon(u64),
    CollectGarbage,
    LoseManifest,
    CopyLogObject,
    ReadRecord,
    ContinueRecord,
    ReadManifest,
    ContinueManifest,
    /// With the time before which a snapshot has expired. The earlier one has time 0, the new one 1.
    StartCleanup(i64),
    FinishCleanup,
    Crash,
}

fn to_lsn(offset: u64) -> Lsn {
    LOG_START.lsn + offset
}

fn to_offset(lsn: Lsn) -> u64 {
    lsn.bytes_since(LOG_START.lsn)
}

fn iter_objects(objects: Objects) -> impl Iterator<Item = u64> {
    (0..Objects::BITS.into()).filter(move |number| objects >> number & 1 == 1)
}

fn format_run_key(number: u64) -> String {
    format!("layers/{LOG_KEY}/0of1-1-1-{number:x}-0")
}

fn get_horizon(record: &Record) -> u64 {
    to_offset(record.0.branches[&LOG_KEY.branch].horizon.cut.lsn)
}

impl Bucket {
    fn find_contiguous_end(&self, offset: u64) -> u64 {
        offset + u64::from((self.log >> (offset + 1)).trailing_ones())
    }

    /// Returns whether a recovery from `roots` has every run, and a log that reaches the layers,
    /// each horizon and the child.
    fn is_recoverable(&self, roots: &Roots) -> bool {
        let manifest = roots.manifest.unwrap_or_default();
        let end = self.find_contiguous_end(manifest.durable.saturating_sub(1));
        let is_reached = |record: &Arc<Record>| {
            let mut starts = record.0.iter_branches().map(|it| to_offset(it.start.lsn));
            get_horizon(record) <= manifest.durable && starts.all(|start| start <= end)
        };
        manifest.runs & !self.runs == 0
            && manifest.durable <= end
            && roots.record.as_ref().is_none_or(is_reached)
    }
}

impl BackupState {
    fn change_primary(&mut self, action: Action, end_offset: u64) -> Option<()> {
        let Bucket { roots, log, runs } = &mut self.primary;
        let (record, manifest) = (roots.record.as_mut()?, roots.manifest.as_mut()?);
        let horizon = get_horizon(record);
        match action {
            Action::Archive if self.archived < end_offset => {
                self.archived += 1;
                *log |= 1 << self.archived;
            }
            // Layers can be ahead of the archive.
            Action::Flush if manifest.durable < end_offset => {
                manifest.durable += 1;
                manifest.runs |= 1 << manifest.durable;
            }
            Action::Compact if manifest.runs.count_ones() > 1 => {
                manifest.runs = 1 << (MERGED + manifest.durable);
            }
            Action::AddChild(offset) if offset <= self.archived && record.0.branches.len() == 1 => {
                let (start, members) = (
                    build_point(to_lsn(offset)),
                    build_configuration(1, &[], None),
                );
                let child = build_new_branch(CHILD, Some(LOG_KEY.branch), start, members);
                Arc::make_mut(record).0.add_branch(child).ok()?;
            }
            Action::AdvanceHorizon(offset) if offset <= self.archived.min(manifest.durable) => {
                let cut = build_point(to_lsn(offset));
                let (time, record) = (cut.max_commit_time, &mut Arc::make_mut(record).0);
                record
                    .advance_horizon(LOG_KEY.branch, Horizon { time, cut })
                    .ok()?;
            }
            Action::CollectGarbage => {
                (manifest.horizon, *runs) = (horizon, manifest.runs);
                *log &= Objects::MAX << horizon;
            }
            _ => return None,
        }
        *runs |= manifest.runs;
        Some(())
    }

    fn copy_log_object(&mut self, number: u64) -> Option<()> {
        (self.primary.log >> number & 1 == 1).then_some(())?;
        self.backup.log |= 1 << number;
        self.node.progress.backed_up_lsn = to_lsn(number);
        Some(())
    }

    fn copy_next_log_object(&mut self) -> Option<()> {
        self.copy_log_object(to_offset(self.node.progress.backed_up_lsn) + 1)
    }

    fn continue_record(&mut self) -> Option<()> {
        let (record, has_copied_layers) = self.node.record.clone()?;
        let stored = self.backup.roots.record.as_ref().map(|stored| &stored.0);
        let get_progress = |id| match record.0.branches[&id].start.lsn {
            _ if id == LOG_KEY.branch => self.node.progress,
            start_lsn => open_progress(start_lsn, start_lsn),
        };
        match choose_record_step(stored, &record.0, has_copied_layers, get_progress) {
            RecordStep::CopyLog(..) if self.copy_next_log_object().is_some() => {}
            RecordStep::CopyLog(..) => {
                let horizon = get_horizon(&record);
                (self.node.progress.backed_up_lsn < to_lsn(horizon)).then_some(())?;
                self.node.progress.gap_end_lsn = to_lsn(horizon);
                if self.copy_log_object(horizon).is_none() {
                    self.node.record = None;
                }
            }
            RecordStep::CopyLayers => self.read_manifest(true)?,
            RecordStep::Retry(_) => self.node.record = None,
            RecordStep::Write => {
                (self.backup.roots.record, self.node.record) = (Some(record), None)
            }
        }
        Some(())
    }

    fn read_manifest(&mut self, is_for_record: bool) -> Option<()> {
        (self.node.manifest.is_none() && self.node.garbage.is_none()).then_some(())?;
        let stored = self.backup.roots.manifest.unwrap_or_default();
        match self.primary.roots.manifest.filter(|it| *it != stored) {
            Some(manifest) => self.node.manifest = Some((manifest, is_for_record)),
            None => self.finish_manifest(is_for_record),
        }
        Some(())
    }

    fn continue_manifest(&mut self) -> Option<()> {
        let (manifest, is_for_record) = self.node.manifest?;
        if let Some(run) = iter_objects(manifest.runs & !self.backup.runs).next() {
            self.backup.runs |= self.primary.runs & 1 << run;
            if self.primary.runs >> run & 1 == 0 {
                self.node.manifest = None;
            }
            return Some(());
        }
        match choose_manifest_step(to_lsn(manifest.durable), self.node.progress) {
            ManifestStep::CopyLog => return self.copy_next_log_object(),
            ManifestStep::Skip => {}
            ManifestStep::Write => {
                self.backup.roots.manifest = Some(manifest);
                self.node.progress.covered_lsn = to_lsn(manifest.durable);
            }
        }
        self.finish_manifest(is_for_record);
        Some(())
    }

    fn finish_manifest(&mut self, is_for_record: bool) {
        self.node.manifest = None;
        if let Some((_, has_copied_layers)) = &mut self.node.record {
            *has_copied_layers |= is_for_record;
        }
    }

    fn start_cleanup(&mut self, cutoff: Timestamp) -> Option<()> {
        let current = self.backup.roots.clone();
        let is_idle = self.node.manifest.is_none() && self.node.garbage.is_none();
        (is_idle && current.record.is_some()).then_some(())?;
        let times = self.snapshot.iter().map(|_| 0).chain([1]).map(Timestamp);
        if find_oldest_kept(times, cutoff)? == Timestamp(1) {
            self.snapshot = Some(current.clone());
        }
        let mut named = NamedObjects::default();
        for roots in self.snapshot.iter().chain([&current]) {
            named.add_branch(LOG_KEY.branch, to_lsn(get_horizon(roots.record.as_ref()?)));
            let keys = iter_objects(roots.manifest.unwrap_or_default().runs).map(format_run_key);
            named.add_ids(
                LOG_KEY.branch,
                keys.filter_map(|key| RunId::parse_object_key(&key)),
            );
        }
        let find_garbage = |objects, format_key: fn(u64) -> String| {
            let garbage = iter_objects(objects).filter(|it| !named.is_needed(&format_key(*it)));
            garbage.map(|number| 1 << number).sum()
        };
        let format_log_key = |number| {
            let (start_lsn, end_lsn) = (to_lsn(number - 1), to_lsn(number));
            ArchivedObject { start_lsn, end_lsn }.get_key(LOG_KEY)
        };
        self.node.garbage = Some((
            find_garbage(self.backup.log, format_log_key),
            find_garbage(self.backup.runs, format_run_key),
        ));
        Some(())
    }

    fn restart_node(&mut self) {
        let covered = self.backup.roots.manifest.unwrap_or_default().durable;
        let end = self.backup.find_contiguous_end(covered);
        self.node = Node {
            progress: open_progress(to_lsn(covered), to_lsn(end)),
            ..Node::default()
        };
    }
}

fn open_progress(covered_lsn: Lsn, backed_up_lsn: Lsn) -> BranchProgress {
    BranchProgress {
        gap_end_lsn: Lsn::ZERO,
        backed_up_lsn,
        covered_lsn,
    }
}

impl Model for BackupModel {
    type State = BackupState;
    type Action = Action;

    fn init_states(&self) -> Vec<BackupState> {
        let mut state = BackupState {
            primary: Bucket::default(),
            archived: 0,
            backup: Bucket::default(),
            snapshot: None,
            node: Node::default(),
        };
        state.primary.roots = Roots {
            record: Some(Arc::new(Record(build_tenant()))),
            manifest: Some(Manifest::default()),
        };
        state.restart_node();
        vec![state]
    }

    fn actions(&self, _: &BackupState, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((1..=self.end_offset).map(AdvanceHorizon));
        actions.extend([AddChild(1), AddChild(self.end_offset)]);
        actions.extend([Archive, Flush, Compact, CollectGarbage, LoseManifest, Crash]);
        actions.extend([
            CopyLogObject,
            ReadRecord,
            ContinueRecord,
            ReadManifest,
            ContinueManifest,
        ]);
        if self.has_cleanup {
            actions.extend([StartCleanup(0), StartCleanup(1), FinishCleanup]);
        }
    }

    fn next_state(&self, state: &BackupState, action: Action) -> Option<BackupState> {
        let mut next = state.clone();
        match action {
            Action::LoseManifest => next.primary.roots.manifest = None,
            Action::CopyLogObject => next.copy_next_log_object()?,
            // A copy that waits for its manifest reads no other record.
            Action::ReadRecord if matches!(state.node.manifest, Some((_, true))) => return None,
            Action::ReadRecord => {
                next.node.record = Some((state.primary.roots.record.clone()?, false))
            }
            Action::ContinueRecord => next.continue_record()?,
            Action::ReadManifest => next.read_manifest(false)?,
            Action::ContinueManifest => next.continue_manifest()?,
            Action::StartCleanup(cutoff) => next.start_cleanup(Timestamp(cutoff))?,
            Action::FinishCleanup => {
                let (log, runs) = next.node.garbage.take()?;
                next.backup.log &= !log;
                next.backup.runs &= !runs;
            }
            Action::Crash => next.restart_node(),
            _ => next.change_primary(action, self.end_offset)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &BackupState| {
                let mut roots = state.snapshot.iter().chain([&state.backup.roots]);
                roots.all(|roots| state.backup.is_recoverable(roots))
            }),
            Property::sometimes("a record follows a gap", |_, state: &BackupState| {
                let (record, progress) = (state.backup.roots.record.as_ref(), state.node.progress);
                progress.gap_end_lsn > Lsn::ZERO
                    && record.is_some_and(|it| to_lsn(get_horizon(it)) >= progress.gap_end_lsn)
            }),
            Property::sometimes("the backup deletes", |model: &Self, state: &BackupState| {
                let garbage = state.node.garbage;
                !model.has_cleanup || garbage.is_some_and(|(log, runs)| log != 0 && runs != 0)
            }),
        ]
    }
}
