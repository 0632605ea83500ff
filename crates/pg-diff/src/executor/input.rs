//! The row changes that the executor reverses.
//!
//! A change is one line in the text format of `COPY`: its ID, the `ctid` and `xmin` of the *old*
//! version, which comes back, the same of the *new* version, which goes, and then the old and the new
//! values. An absent version is all NULL.

use super::catalog::Column;
use super::invalid_checks::InvalidCheck;
use crate::Result;
use crate::spool::{Extent, LineWriter, Spool};
use crate::sql::NULL_FIELD;
use crate::undo::references::LOSSY_VALUE_PREFIX;
use crate::undo::{Cut, refuse_reversal};
use std::ops::Range;
use std::sync::Arc;
use types::RelationId;

/// The bits of a change ID above this one are the index of its step.
pub(crate) const STEP_SHIFT: u32 = 53;
/// Marks a change that only fills recreated columns, which no later commit can have written.
pub(crate) const REFILL_BIT: u64 = 1 << 52;

/// Identifies a table or a column in the target database.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Identity<Number> {
    /// An OID or an `attnum`. The object may have been renamed or dropped since.
    Number(Number),
    /// The object must exist. A table's name is quoted, and a column's is not.
    Name(String),
}

#[derive(Clone)]
pub(crate) struct SourceColumn {
    pub identity: Identity<i16>,
    /// At the time of the old versions.
    pub definition: Column,
    /// If false, an update that does not change the column has NULL for both of its values.
    pub is_complete: bool,
}

/// What one step did to one table.
#[derive(Clone)]
pub(crate) struct Batch {
    pub step_index: u64,
    pub columns: Vec<SourceColumn>,
    /// The file that the `ctid` of the new versions refers to.
    pub new_filenode: Option<u32>,
    /// Some of `columns` have the definitions and the values that they got after the step.
    pub has_computed_columns: bool,
    pub changes: Changes,
}

pub(crate) struct TableChanges {
    /// For the case that the table no longer exists.
    pub last_name: String,
    /// Newest step first.
    pub batches: Vec<Batch>,
}

/// Where in the log an undo has read a `Batch`.
pub(crate) struct StepHistory {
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
    /// The table's checks that were `NOT VALID` before the step.
    pub invalid_checks: Vec<InvalidCheck>,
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
pub(crate) struct TableHistory {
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
pub(crate) struct Changes {
    pub extents: Vec<Extent>,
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

pub(crate) struct ChangeWriter<'a> {
    columns: &'a [SourceColumn],
    lines: LineWriter<'a>,
    changes: Changes,
}

/// The number of fields of a version before its values: `ctid` and `xmin`.
pub(crate) const HEADER_FIELD_COUNT: usize = 2;

impl<'a> ChangeWriter<'a> {
    pub fn new(spool: &'a Arc<Spool>, columns: &'a [SourceColumn]) -> Self {
        Self {
            columns,
            lines: LineWriter::new(spool),
            changes: Changes {
                is_updated: vec![false; columns.len()],
                ..Changes::default()
            },
        }
    }

    /// `old` and `new` are the fields of a version. An update that changes no value is omitted, unless
    /// it may continue a change of an earlier step.
    pub async fn write_change(
        &mut self,
        id: u64,
        old: Option<&[&[u8]]>,
        new: Option<&[&[u8]]>,
    ) -> Result<()> {
        let is_kept = |column_index: usize| {
            let index = HEADER_FIELD_COUNT + column_index;
            old.zip(new)
                .is_some_and(|(old, new)| old[index] == new[index])
        };
        match (old, new) {
            (None, _) => self.changes.insert_count += 1,
            (_, None) => self.changes.delete_count += 1,
            _ if id >> STEP_SHIFT == 0 && (0..self.columns.len()).all(is_kept) => return Ok(()),
            _ => {
                self.changes.update_count += 1;
                for (index, is_updated) in self.changes.is_updated.iter_mut().enumerate() {
                    *is_updated = *is_updated || !is_kept(index);
                }
            }
        }
        self.lines.write_field(id.to_string().as_bytes());
        for version in [old, new] {
            for index in 0..HEADER_FIELD_COUNT {
                let field = version.map_or(NULL_FIELD, |fields| fields[index]);
                self.lines.write_field(field);
            }
        }
        for version in [old, new] {
            for (index, column) in self.columns.iter().enumerate() {
                let fields = version.filter(|_| column.is_complete || !is_kept(index));
                let field = fields.map_or(NULL_FIELD, |fields| fields[HEADER_FIELD_COUNT + index]);
                if field.starts_with(LOSSY_VALUE_PREFIX.as_bytes()) {
                    let Column {
                        quoted_name,
                        type_name,
                        ..
                    } = &column.definition;
                    return Err(refuse_reversal(format!(
                        "a value of column {quoted_name} (type {type_name}), which its text in UTF-8 does not represent exactly"
                    )));
                }
                self.lines.write_field(field);
            }
        }
        self.lines.end_line().await
    }

    pub async fn into_changes(self) -> Result<Changes> {
        Ok(Changes {
            extents: self.lines.into_extents().await?,
            ..self.changes
        })
    }
}
