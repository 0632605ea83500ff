//! Separates the named commits' writes from those of the other commits between them.
//!
//! A *run* is a row's consecutive writes by named commits. Its versions may exist at neither end of the step, so each
//! has the part of the log in which it is visible.

use crate::changes::{HEADER_FIELD_COUNT, SourceColumn};
use crate::ledger::UnmergedEntry;
use crate::positions::{Absence, Cut};
use std::collections::{HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use types::changes::{Commit, Operation, Position, RowVersion};
use types::{Lsn, RelationId};

/// Stand for the `ctid` of an old version that the step's start lacks, and of a new version that a later run
/// continues. No row has them, so no other step's change is linked with such a version.
pub const UNLINKED_POSITIONS: [Position; 2] = [
    Position {
        block: Absence::Moved as u32,
        item: 2,
    },
    Position {
        block: Absence::Moved as u32,
        item: 3,
    },
];

#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    pub position: Position,
    /// The cuts within the step at which a snapshot has it.
    pub lsns: RangeInclusive<Lsn>,
}

#[derive(Clone, Debug)]
pub struct Run {
    /// Counts the runs of its file in log order.
    pub number: u64,
    pub old: Option<Version>,
    pub new: Option<Version>,
    /// The cuts before its first commit and before its last.
    pub first_write: Cut,
    pub last_write: Lsn,
}

#[derive(Debug)]
pub struct Row {
    /// Another commit wrote the row between each two.
    pub runs: Vec<Run>,
    /// If another commit updated the row before the first run: its position at the step's start, if that is recorded.
    pub earlier_position: Option<Position>,
    /// If another commit wrote the row after the last run: its position or `Absence` at the step's end.
    pub later_position: Option<Position>,
}

impl Row {
    /// The commit after `lsn` moves the row to `position`, and does not continue the last run.
    fn end_run(&mut self, position: Position, lsn: Lsn) {
        if self.later_position.replace(position).is_none()
            && let Some(version) = self.runs.last_mut().and_then(|it| it.new.as_mut())
        {
            version.lsns = *version.lsns.start()..=lsn;
        }
    }
}

pub struct Interleaving {
    /// An update does not continue the run of an insert.
    pub separates_inserts: bool,
    lsns: Range<Lsn>,
    /// The `after` of each named commit.
    named_lsns: HashSet<Lsn>,
    /// For each position that a named commit removes a version from: since when the current one is visible.
    creation_lsns: HashMap<RowVersion, Lsn>,
    /// By a row's current version: its index among the rows of that file.
    row_indexes: HashMap<RowVersion, usize>,
    files: HashMap<RelationId, (Vec<Row>, u64)>,
    /// By the current version of a row that only other commits have written: its position at the step's start, if it had one.
    earlier_positions: Option<HashMap<RowVersion, Option<Position>>>,
}

impl Interleaving {
    /// `commits` are the named ones of a step that spans `lsns`. With `has_earlier_steps`, the memory also grows with
    /// the rows of the other commits.
    pub fn new(commits: &[Commit], lsns: Range<Lsn>, has_earlier_steps: bool) -> Self {
        let rows = commits
            .iter()
            .flat_map(|it| &it.changes)
            .flat_map(|it| it.iter_rows());
        Self {
            separates_inserts: false,
            named_lsns: commits.iter().map(|it| it.after).collect(),
            creation_lsns: rows
                .filter_map(|row| Some((row.old?, lsns.start)))
                .collect(),
            lsns,
            row_indexes: HashMap::new(),
            files: HashMap::new(),
            earlier_positions: has_earlier_steps.then(HashMap::new),
        }
    }

    /// Takes every commit of the step, named or not, in log order.
    pub fn add_commit(&mut self, mut commit: Commit) {
        let is_named = self.named_lsns.contains(&commit.after);
        for change in commit
            .changes
            .iter_mut()
            .filter(|it| it.operation == Operation::MoveOut)
        {
            change.operation = Operation::Update(Absence::Moved.get_position());
        }
        for change in commit.list_row_changes(|file| Some(file.file_number)) {
            let Some((file, _)) = change.old.or(change.new) else {
                continue;
            };
            let (rows, run_count) = self.files.entry(file).or_default();
            let mut index = change.old.and_then(|old| self.row_indexes.remove(&old));
            let mut row = index.map(|index| &mut rows[index]);
            if let Some((row, (_, position))) = row.as_mut().zip(change.new)
                && self.separates_inserts
                && row.runs.last().is_some_and(|it| it.old.is_none())
            {
                row.end_run(position, commit.before);
            }
            let origin = self
                .earlier_positions
                .as_mut()
                .zip(change.old)
                .and_then(|(it, old)| it.remove(&old));
            let new = change.new.map(|(_, position)| Version {
                position,
                lsns: commit.after..=self.lsns.end,
            });
            match row {
                Some(row) if is_named && row.later_position.is_none() => {
                    let run = row.runs.last_mut().expect("a row must have a run");
                    (run.new, run.last_write) = (new, commit.before);
                }
                _ if is_named => {
                    let old = change.old.map(|old| Version {
                        position: old.1,
                        lsns: self.creation_lsns[&old]..=commit.before,
                    });
                    let row_index = *index.get_or_insert_with(|| {
                        rows.push(Row {
                            runs: Vec::new(),
                            earlier_position: origin.flatten(),
                            later_position: None,
                        });
                        rows.len() - 1
                    });
                    rows[row_index].later_position = None;
                    rows[row_index].runs.push(Run {
                        number: std::mem::replace(run_count, *run_count + 1),
                        old,
                        new,
                        first_write: Cut::enclose_commit(&commit).start,
                        last_write: commit.before,
                    });
                }
                Some(row) => {
                    let position = new.map_or(Absence::Deleted.get_position(), |it| it.position);
                    row.end_run(position, commit.before);
                }
                None => {
                    if let Some((positions, new)) = self.earlier_positions.as_mut().zip(change.new)
                    {
                        positions.insert(new, origin.unwrap_or(change.old.map(|old| old.1)));
                    }
                }
            }
            if let Some(new) = change.new {
                self.creation_lsns
                    .entry(new)
                    .and_modify(|lsn| *lsn = commit.after);
                self.row_indexes.extend(index.map(|index| (new, index)));
            }
        }
    }

    /// Returns the rows of `file` that a named commit wrote, in the order of their first runs.
    pub fn take_rows(&mut self, file: RelationId) -> Vec<Row> {
        self.files.remove(&file).unwrap_or_default().0
    }
}

/// Returns a cut for each of `versions` at which it is visible. As many as possible share one, and so their pages.
pub fn choose_cuts(versions: &[&Version]) -> Vec<Lsn> {
    let mut indexes = Vec::from_iter(0..versions.len());
    indexes.sort_by_key(|index| versions[*index].lsns.end());
    let (mut cuts, mut cut) = (vec![Lsn::ZERO; versions.len()], Lsn::ZERO);
    for index in indexes {
        let lsns = &versions[index].lsns;
        if !lsns.contains(&cut) {
            cut = *lsns.end();
        }
        cuts[index] = cut;
    }
    cuts
}

/// The fields of a run's versions, as `ChangeWriter` takes them.
#[derive(Debug, PartialEq)]
pub struct RunValues<'a> {
    /// Of the first run that it covers.
    pub index: usize,
    pub old: Option<Vec<&'a [u8]>>,
    pub new: Option<Vec<&'a [u8]>>,
}

impl RunValues<'_> {
    pub fn is_empty_update(&self) -> bool {
        let versions = self.old.as_ref().zip(self.new.as_ref());
        versions.is_some_and(|(old, new)| old[HEADER_FIELD_COUNT..] == new[HEADER_FIELD_COUNT..])
    }

    /// Makes an update that an earlier undo has reversed one that changes no value.
    pub fn cancel_update(&mut self) {
        if let Some((old, new)) = self.old.as_ref().zip(self.new.as_mut()) {
            new[HEADER_FIELD_COUNT..].copy_from_slice(&old[HEADER_FIELD_COUNT..]);
        }
    }
}

/// How `--merge-columns` joins the runs of one table's rows.
pub struct RunMerging<'a> {
    /// By column. False for one whose later value is kept anyway.
    pub is_compared: Vec<bool>,
    pub separates_inserts: bool,
    pub unmerged_entries: &'a [UnmergedEntry],
}

/// Joins each run with the next if the columns that it changed still had its values then.
pub fn merge_runs<'a>(
    runs: Vec<RunValues<'a>>,
    columns: &[SourceColumn],
    merging: &RunMerging,
) -> Vec<RunValues<'a>> {
    let has_key = columns.iter().any(|it| it.definition.is_in_primary_key);
    let mut merged = Vec::<RunValues>::new();
    for run in runs.into_iter().rev() {
        let is_separate = merging.separates_inserts && run.old.is_none();
        let later = merged
            .last_mut()
            .filter(|later| has_key && !(is_separate && later.new.is_some()));
        let is_changed = |index: usize| {
            run.old
                .as_ref()
                .zip(run.new.as_ref())
                .is_none_or(|(old, new)| old[index] != new[index])
        };
        let is_mergeable = |later: &&mut RunValues| {
            run.new
                .as_ref()
                .zip(later.old.as_ref())
                .is_some_and(|(new, next)| {
                    (HEADER_FIELD_COUNT..)
                        .zip(columns.iter().zip(&merging.is_compared))
                        .all(|(index, (column, is_compared))| {
                            let column = &column.definition;
                            let is_needed = *is_compared
                                && column.generation_expression.is_none()
                                && is_changed(index);
                            new[index] == next[index] || !is_needed && !column.is_in_primary_key
                        })
                })
        };
        let Some(later) = later.filter(is_mergeable) else {
            merged.push(run);
            continue;
        };
        later.index = run.index;
        later.old = run
            .old
            .as_ref()
            .zip(later.old.take())
            .map(|(old, mut values)| {
                for index in (0..old.len()).filter(|it| *it < HEADER_FIELD_COUNT || is_changed(*it))
                {
                    values[index] = old[index];
                }
                values
            });
    }
    merged.reverse();
    merged
}
