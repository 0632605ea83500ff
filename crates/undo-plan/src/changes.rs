//! The row changes that the executor reverses.
//!
//! A change is one line in the text format of `COPY`: its ID, the `ctid` and `xmin` of the *old*
//! version, which comes back, the same of the *new* version, which goes, and then the old and the new
//! values. An absent version is all NULL.

use crate::catalog::{Column, InvalidCheck};
use crate::positions::Cut;
use std::collections::BTreeMap;
use std::ops::Range;
use types::Lsn;
use types::RelationId;

/// The bits of a change ID above this one are the index of its step.
pub const STEP_SHIFT: u32 = 53;
/// Marks a change that only fills recreated columns, which no later commit can have written.
pub const REFILL_BIT: u64 = 1 << 52;
/// The number of fields of a version before its values: `ctid` and `xmin`.
pub const HEADER_FIELD_COUNT: usize = 2;

/// Identifies a table or a column in the target database.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity<Number> {
    /// An OID or an `attnum`. The object may have been renamed or dropped since.
    Number(Number),
    /// The object must exist. A table's name is quoted, and a column's is not.
    Name(String),
}

#[derive(Clone)]
pub struct SourceColumn {
    pub identity: Identity<i16>,
    /// At the time of the old versions.
    pub definition: Column,
    /// If false, an update that does not change the column has NULL for both of its values.
    pub is_complete: bool,
}

/// What one step did to one table.
#[derive(Clone)]
pub struct Batch {
    pub step_index: u64,
    pub columns: Vec<SourceColumn>,
    /// The file that the `ctid` of the new versions refers to.
    pub new_filenode: Option<u32>,
    /// Some of `columns` have the definitions and the values that they got after the step.
    pub has_computed_columns: bool,
    pub changes: Changes,
}

pub struct TableChanges {
    /// For the case that the table no longer exists.
    pub last_name: String,
    /// Newest step first.
    pub batches: Vec<Batch>,
}

/// Where in the log an undo has read a `Batch`.
pub struct StepHistory {
    pub cuts: Range<Cut>,
    /// The lowest transaction ID of the step's commits.
    pub first_xid: u64,
    /// The table's file before and after the step.
    pub files: [Option<RelationId>; 2],
    /// The step dropped a column that the undo recreates.
    pub is_refilled: bool,
    pub has_only_refills: bool,
    /// Rows moved to or from another partition.
    pub has_moves: bool,
    /// Present if other commits within the step may have written the table.
    pub interleaving: Option<InterleavedChanges>,
    /// The table's checks that were `NOT VALID` before the step.
    pub invalid_checks: Vec<InvalidCheck>,
}

#[derive(Default)]
pub struct InterleavedChanges {
    /// Lines that map the `ctid` of each new version to itself, if another commit of the step wrote that row later.
    pub overwritten: Vec<Range<u64>>,
    /// The same for the `ctid` at the step's start of each row that another commit updated first.
    pub preceded: Vec<Range<u64>>,
    /// By the ID of a change with an old version.
    pub lifetimes: BTreeMap<u64, Lifetime>,
    /// The IDs of the updates that change no value, and precede another change of their row.
    pub empty_ids: Vec<u64>,
}

/// When a row had the old version of its change, or one that the change removed after it.
#[derive(Clone, Copy)]
pub struct Lifetime {
    /// `None` if the version is older than the step.
    pub start: Option<Lsn>,
    /// The cut before the commit that removed the old version.
    pub first_write: Cut,
    pub last_write: Lsn,
}

impl StepHistory {
    /// Whether `batch` may have a delete and an insert for a row that a rewrite has copied.
    pub fn may_copy_rows(&self, batch: &Batch) -> bool {
        self.files[0] != self.files[1]
            && batch.changes.delete_count > 0
            && batch.changes.insert_count > 0
    }
}

/// What an undo knows about a table besides its `TableChanges`.
#[derive(Default)]
pub struct TableHistory {
    /// At the time of the steps.
    pub oid: u32,
    /// The root of its partition tree at that time, or the table itself.
    pub root_oid: u32,
    /// One for each batch.
    pub steps: Vec<StepHistory>,
    /// If the table is not selected, the IDs of its changes other than the moves and cascades that the batches have.
    pub left_out_ids: Vec<u64>,
    /// If the batches have only cascades, the IDs of those that include a write of another commit.
    pub cascade_conflict_ids: Option<Vec<u64>>,
}

impl TableHistory {
    pub fn is_refilled(&self) -> bool {
        self.steps.iter().any(|step| step.is_refilled)
    }
}

/// Spooled changes, and what the executor must know about them without reading them.
#[derive(Clone, Default)]
pub struct Changes {
    pub extents: Vec<Range<u64>>,
    pub insert_count: u64,
    pub update_count: u64,
    pub delete_count: u64,
    /// By column: whether an update changes it.
    pub is_updated: Vec<bool>,
}

impl Changes {
    pub fn count_rows(&self) -> u64 {
        self.insert_count + self.update_count + self.delete_count
    }

    pub fn append_changes(&mut self, other: Self) {
        self.extents.extend(other.extents);
        self.insert_count += other.insert_count;
        self.update_count += other.update_count;
        self.delete_count += other.delete_count;
        self.is_updated.resize(other.is_updated.len(), false);
        for (is_updated, other) in self.is_updated.iter_mut().zip(other.is_updated) {
            *is_updated |= other;
        }
    }
}

impl SourceColumn {
    /// Whether each enum and composite type that both columns contain still gives a value the same text.
    pub fn has_same_text(&self, column: &Column) -> bool {
        let get_owner = |part: &String| part.split(':').next().map(str::to_owned);
        let mut changed = self.definition.type_parts.difference(&column.type_parts);
        match self.identity {
            Identity::Number(number) if number == column.number => changed.next().is_none(),
            // The type may have been recreated with the column.
            _ => !changed.any(|old| {
                column
                    .type_parts
                    .iter()
                    .any(|new| get_owner(new) == get_owner(old))
            }),
        }
    }
}
