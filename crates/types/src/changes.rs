//! The row versions and blocks that commits changed.

use crate::history::WriteCounts;
use crate::{Lsn, RelationId, Timestamp};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// How far the running maximum of the commit times can be ahead of one commit's own time.
pub const COMMIT_REORDERING_MAX: Duration = Duration::from_secs(60);

/// These bound the memory of one [`ChangeSet`]. A larger selection fails with `LimitExceeded`.
pub const COMMIT_COUNT_MAX: usize = 500_000;
pub const CHANGE_COUNT_MAX: usize = 8_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeQuery {
    pub selection: CommitSelection,
    /// The files whose changes are returned, or `None` for all. Other files are only counted, and a
    /// commit that changed nothing else is left out.
    pub relations: Option<Vec<RelationId>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommitSelection {
    /// The ends of commit records. Any other LSN fails with `InvalidRequest`.
    Commits(Vec<Lsn>),
    /// The commits that are stamped after `since`, and at or before `until`.
    Period { since: Timestamp, until: Timestamp },
    /// Those of such a period whose sessions match, and those with changes whose session is unknown. Each has its
    /// `provenance` if the log does. The result has no `counts`. Needs format version 3.
    Sessions {
        since: Timestamp,
        until: Timestamp,
        filter: SessionFilter,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionFilter {
    pub role: Option<String>,
    pub application_name: Option<String>,
}

impl SessionFilter {
    pub fn matches_session(&self, session: &provenance::Session) -> bool {
        self.role.iter().all(|it| *it == session.role)
            && self
                .application_name
                .iter()
                .all(|it| *it == session.application_name)
    }
}

impl CommitSelection {
    pub fn get_since(&self) -> Option<Timestamp> {
        match *self {
            Self::Commits(_) => None,
            Self::Period { since, .. } | Self::Sessions { since, .. } => Some(since),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    /// In log order.
    pub commits: Vec<Commit>,
    /// Sorted by file. Counts operations, so a row that was updated twice counts twice.
    pub counts: Vec<(RelationId, WriteCounts)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The record boundary before the commit record.
    pub before: Lsn,
    /// The end of the commit record.
    pub after: Lsn,
    /// The `after` of the lineage's previous commit.
    pub previous: Lsn,
    pub time: Timestamp,
    /// The transaction ID with its wraparound count, as in `xid8`.
    pub full_xid: u64,
    /// Only those that committed.
    pub subtransactions: Vec<u32>,
    /// 0 for a commit that changed no file of a database and no catalog.
    pub database: u32,
    /// The commit invalidated cached definitions, and was not only an ANALYZE. That includes the
    /// definitions of temporary tables.
    pub has_catalog_changes: bool,
    /// The files of new, truncated and rewritten tables. Those of indexes may be missing.
    pub created_relations: Vec<RelationId>,
    pub dropped_relations: Vec<RelationId>,
    /// By subtransaction, and then in log order. Includes TOAST tables and catalogs.
    pub changes: Vec<Change>,
    /// Present if the commit has catalog changes, unless the log has no provenance record of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provenance: Option<Box<Provenance>>,
    /// Present if `changes` has a delete, unless the log has no provenance record of the commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trigger_writes: Option<Vec<provenance::TriggerWrite>>,
}

/// What the backend recorded about a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub session: Arc<provenance::Session>,
    pub run: provenance::Run,
    /// The start of the transaction, to the millisecond.
    pub start_time: Timestamp,
    pub effects: provenance::Effects,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Insert,
    Delete,
    /// Has the position of the first new version.
    Update(Position),
    /// The old version of an update whose new version is an insert into another partition.
    MoveOut,
    /// Removes the version that `INSERT ... ON CONFLICT` inserted before it saw the conflict.
    CancelInsert,
}

/// The `ctid` of a row version.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct Position {
    pub block: u32,
    pub item: u16,
}

/// One operation on each of `row_count` consecutive items of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Change {
    pub relation: RelationId,
    pub operation: Operation,
    pub first: Position,
    pub row_count: u16,
}

pub type RowVersion = (RelationId, Position);

/// A commit's net effect on one row. `old` is visible at its `before`, and `new` at its `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowChange {
    pub old: Option<RowVersion>,
    pub new: Option<RowVersion>,
}

impl Position {
    #[inline]
    pub fn add_items(self, item_count: u16) -> Self {
        let item = self.item.wrapping_add(item_count);
        Self { item, ..self }
    }
}

impl Change {
    /// Adds the rows of `next`, if it repeats the operation on the following items.
    #[inline]
    pub fn try_extend(&mut self, next: &Self) -> bool {
        let operation = match self.operation {
            Operation::Update(new) => Operation::Update(new.add_items(self.row_count)),
            operation => operation,
        };
        let is_adjacent = (
            self.first.add_items(self.row_count),
            operation,
            self.relation,
        ) == (next.first, next.operation, next.relation);
        if is_adjacent {
            self.row_count = self.row_count.saturating_add(next.row_count);
        }
        is_adjacent
    }

    #[inline]
    pub fn count_rows(&self, counts: &mut WriteCounts) {
        let row_count = u64::from(self.row_count);
        match self.operation {
            Operation::Insert => counts.inserted_row_count += row_count,
            Operation::Delete => counts.deleted_row_count += row_count,
            Operation::Update(_) | Operation::MoveOut => counts.updated_row_count += row_count,
            Operation::CancelInsert => {
                counts.inserted_row_count = counts.inserted_row_count.saturating_sub(row_count);
            }
        }
    }

    /// Iterates over the version that each operation removes, and the one that it adds.
    pub fn iter_rows(self) -> impl Iterator<Item = RowChange> {
        (0..self.row_count).map(move |index| {
            let locate = |first: Position| Some((self.relation, first.add_items(index)));
            let (old, new) = match self.operation {
                Operation::Insert => (None, locate(self.first)),
                Operation::Update(new) => (locate(self.first), locate(new)),
                _ => (locate(self.first), None),
            };
            RowChange { old, new }
        })
    }
}

impl Commit {
    /// Iterates over the values of `xmin` that its row versions can have.
    pub fn iter_xids(&self) -> impl Iterator<Item = u32> {
        let subtransactions = self.subtransactions.iter().copied();
        subtransactions.chain([self.full_xid as u32])
    }

    /// Joins the versions of each row into one change.
    ///
    /// `find_table` returns `None` for a file to skip, and the same value for all partitions of a
    /// table. A row that moved out of a partition continues with the next insert into its table.
    pub fn list_row_changes(
        &self,
        find_table: impl Fn(RelationId) -> Option<u32>,
    ) -> Vec<RowChange> {
        let (mut rows, mut moved_rows) = (Vec::<RowChange>::new(), HashMap::new());
        for change in &self.changes {
            let Some(table) = find_table(change.relation) else {
                continue;
            };
            for row in change.iter_rows() {
                let earlier_index = match change.operation {
                    Operation::Insert => moved_rows.remove(&table),
                    Operation::CancelInsert => rows.iter().rposition(|it| it.new == row.old),
                    Operation::MoveOut => {
                        moved_rows.insert(table, rows.len());
                        None
                    }
                    Operation::Delete | Operation::Update(_) => None,
                };
                match earlier_index {
                    Some(index) => rows[index].new = row.new,
                    None => rows.push(row),
                }
            }
        }
        let added: HashSet<RowVersion> = rows.iter().filter_map(|row| row.new).collect();
        let is_continuation = |row: &mut RowChange| row.old.is_some_and(|old| added.contains(&old));
        let continuations = rows.extract_if(.., is_continuation);
        let mut successors: HashMap<_, _> = continuations.map(|row| (row.old, row.new)).collect();
        rows.retain_mut(|row| {
            while let Some(successor) = successors.remove(&row.new) {
                row.new = successor;
            }
            row.old.or(row.new).is_some()
        });
        rows
    }
}

/// Returns the union of `ranges` as ascending ranges that do not touch.
pub fn merge_block_ranges(mut ranges: Vec<Range<u32>>) -> Vec<Range<u32>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    ranges
}
