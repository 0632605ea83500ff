//! Decides which deletes and updates are events. No I/O.

use super::bursts::{BurstDetector, CommitRun, Target};
use super::summary::{LargeChange, RowOperation};
use crate::directory::RelationDirectory;
use rustc_hash::FxHashMap;
use types::history::WriteCounts;
use types::{Fork, RelationId};

/// A change is large at one row per this many blocks of the table, within the bounds below.
const BLOCKS_PER_LARGE_ROW: u64 = 4;
pub(super) const LARGE_ROW_COUNT_MIN: u64 = 10;
const LARGE_DELETE_ROW_COUNT: u64 = 100;
const LARGE_UPDATE_ROW_COUNT: u64 = 1000;

/// After this many large changes of one table in one period, such changes are routine there: only
/// one that is twice as large as all of them is recorded.
const ROUTINE_CHANGE_COUNT: u32 = 10;
const ROUTINE_PERIOD_SECONDS: u64 = 3600;

/// Losing it only admits more events.
#[derive(Default)]
struct RoutineFilter {
    period: u64,
    /// The number of recorded changes in `period`, and the largest row count among them.
    changes: FxHashMap<Target, (u32, u64)>,
}

impl RoutineFilter {
    /// Returns false for a change that is routine in its table.
    fn admit_change(&mut self, second: u64, target: Target, row_count: u64) -> bool {
        let period = second / ROUTINE_PERIOD_SECONDS;
        if std::mem::replace(&mut self.period, period) != period {
            self.changes.clear();
        }
        let (change_count, row_count_max) = self.changes.entry(target).or_default();
        let is_unusual = *change_count < ROUTINE_CHANGE_COUNT || row_count >= 2 * *row_count_max;
        if is_unusual {
            *change_count += 1;
            *row_count_max = row_count.max(*row_count_max);
        }
        is_unusual
    }
}

fn count_blocks(directory: &RelationDirectory, relation: RelationId) -> u64 {
    let block_count = directory.get_block_count((relation, Fork::Main));
    block_count.unwrap_or(0).into()
}

/// Returns the lowest row count of a large change in a table of `block_count` blocks.
pub(super) fn compute_large_row_count(operation: RowOperation, block_count: u64) -> u64 {
    let threshold_max = match operation {
        RowOperation::Delete => LARGE_DELETE_ROW_COUNT,
        RowOperation::Update => LARGE_UPDATE_ROW_COUNT,
    };
    (block_count / BLOCKS_PER_LARGE_ROW).clamp(LARGE_ROW_COUNT_MIN, threshold_max)
}

fn is_large(operation: RowOperation, row_count: u64, block_count: u64) -> bool {
    row_count >= compute_large_row_count(operation, block_count)
}

/// Iterates over the files in which a commit applied `operation`.
#[inline]
pub(super) fn iter_changes(
    relations: &[(RelationId, WriteCounts)],
    operation: RowOperation,
) -> impl Iterator<Item = LargeChange> + Clone {
    let changes = relations
        .iter()
        .map(move |&(relation, counts)| LargeChange {
            relation,
            operation,
            row_count: match operation {
                RowOperation::Delete => counts.deleted_row_count,
                RowOperation::Update => counts.updated_row_count,
            },
        });
    changes.filter(|change| change.row_count > 0)
}

/// Iterates over the changes of a commit that count towards bursts.
#[inline]
pub(super) fn iter_burst_changes(
    relations: &[(RelationId, WriteCounts)],
) -> impl Iterator<Item = LargeChange> {
    // An application's ordinary transactions also update rows, but they write several tables.
    let is_lone_update = matches!(relations, [(_, counts)] if counts.inserted_row_count == 0);
    let updates = iter_changes(relations, RowOperation::Update).filter(move |_| is_lone_update);
    iter_changes(relations, RowOperation::Delete).chain(updates)
}

#[derive(Default)]
pub(super) struct Thresholds {
    routine_commits: RoutineFilter,
    /// For a few rows that are large only with those of other files. Those may be TOAST rows, and
    /// the commit then is no event, so it must not make the table's large changes routine.
    routine_cascades: RoutineFilter,
    routine_bursts: RoutineFilter,
}

impl Thresholds {
    /// If an operation is notable in one file, or in several together, returns it for all files.
    pub fn select_changes(
        &mut self,
        relations: &[(RelationId, WriteCounts)],
        second: u64,
        directory: &RelationDirectory,
    ) -> Vec<LargeChange> {
        let mut selected = Vec::new();
        for operation in RowOperation::ALL {
            let changes = iter_changes(relations, operation);
            let (mut row_count, mut block_count, mut file_count) = (0, 0, 0);
            for change in changes.clone() {
                row_count += change.row_count;
                block_count += count_blocks(directory, change.relation);
                file_count += 1;
            }
            // A cascade is notable whatever the sizes of its tables.
            if operation == RowOperation::Delete && file_count > 1 {
                block_count = 0;
            }
            let is_large_in_sum = is_large(operation, row_count, block_count);
            let mut is_notable = false;
            for change in changes.clone() {
                let block_count = count_blocks(directory, change.relation);
                let target = (change.relation, operation);
                let filter = if change.row_count < LARGE_ROW_COUNT_MIN {
                    &mut self.routine_cascades
                } else {
                    &mut self.routine_commits
                };
                is_notable |= (is_large_in_sum
                    || is_large(operation, change.row_count, block_count))
                    && filter.admit_change(second, target, change.row_count);
            }
            selected.extend(changes.filter(|_| is_notable));
        }
        selected
    }

    /// Adds one commit to `bursts`. `listed` is what [`Self::select_changes`] returned for it.
    pub fn track_bursts(
        &mut self,
        bursts: &mut BurstDetector,
        changes: impl Iterator<Item = LargeChange>,
        listed: &[LargeChange],
        commit: CommitRun,
        directory: &RelationDirectory,
    ) {
        for change in changes {
            let (relation, operation) = (change.relation, change.operation);
            let is_listed = change.row_count >= LARGE_ROW_COUNT_MIN
                && listed.iter().any(|it| it.operation == operation);
            let commit = CommitRun {
                row_count: change.row_count,
                unlisted_row_count: if is_listed { 1 } else { change.row_count },
                ..commit
            };
            let (target, second) = ((relation, operation), commit.first_second);
            bursts.add_commit(target, &commit, |row_count| {
                is_large(operation, row_count, count_blocks(directory, relation))
                    && self.routine_bursts.admit_change(second, target, row_count)
            });
        }
    }
}
