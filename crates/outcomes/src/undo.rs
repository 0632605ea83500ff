//! The reversal of commits. Its response is a stream of JSON lines, one `UndoEntry` each.

use crate::{ColumnValues, OperationError, RowDifference};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// The length limit of `UndoResult::conflicts`.
pub const UNDO_CONFLICTS_LISTED_MAX: usize = 100;

/// The length limit of `UndoResult::rows`.
pub const UNDO_ROWS_LISTED_MAX: usize = 100;

/// Names the commits either by `commits` or by `since`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Undo {
    /// Defaults to `main`.
    pub branch: Option<String>,
    /// Defaults to `app`.
    pub database: Option<String>,
    /// The `lsn` of each history event to reverse.
    pub commits: Vec<String>,
    /// Reverse the commits stamped after this time.
    pub since: Option<String>,
    /// With `since`: reverse no commit stamped after this time. The mode `apply` needs it, and the
    /// others default to now.
    pub until: Option<String>,
    /// With `since`: reverse only the commits of sessions that logged in as this role.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    /// With `since`: reverse only the commits that were made under exactly this `application_name`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application: Option<String>,
    /// Reverse only the changes of these tables. Without any, every changed table is covered.
    pub tables: Vec<String>,
    /// Leave the changes of these tables out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub exclude_tables: Vec<String>,
    /// Reverse only updates, and only in these columns. Each is `COLUMN` or `[SCHEMA.]TABLE.COLUMN`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<String>,
    /// These columns keep their current values in updated rows, and cause no conflict with `merge_columns`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignore_columns: Vec<String>,
    /// Reverse only the rows for which this SQL condition is true before or after the commits. It runs
    /// read-only as the role `owner`.
    #[serde(rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    /// Reverse only this kind of row change.
    pub only: Option<RowChangeKind>,
    /// With `tables` and `only` set to `delete`: also reverse the updates and deletes that the
    /// deleting commits made in the tables that an `ON DELETE` action reaches, and what their
    /// triggers wrote.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cascade: bool,
    /// By `COLUMN` or `[SCHEMA.]TABLE.COLUMN`: `DEFAULT`, or an SQL expression of a row's old columns that gives
    /// the column's value in a restored row. It runs read-only as the role `owner`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub set: BTreeMap<String, String>,
    /// A row that was written again is no conflict while the columns that the commits changed
    /// still have the values that they left.
    pub merge_columns: bool,
    /// Reverse the rows that do not conflict, except those that depend on a skipped row.
    pub skip_conflicts: bool,
    /// With more conflicts than this, such as a preview's count, `skip_conflicts` has no effect.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub conflict_count_max: Option<u64>,
    pub mode: UndoMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowChangeKind {
    Delete,
    Update,
    Insert,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndoMode {
    /// Change nothing, and report what `apply` would do.
    #[default]
    Preview,
    /// Reverse the commits in one transaction.
    Apply,
    /// Change nothing, and send that transaction as a script.
    Sql,
}

/// A complete response ends with `result` or `error`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndoEntry {
    Progress(UndoProgress),
    /// The next part of the script.
    Sql(String),
    Result(Box<UndoResult>),
    Error(OperationError),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UndoProgress {
    /// The current step, such as `reading rows`.
    pub step: String,
    /// The rows that this step has processed so far.
    pub row_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UndoResult {
    pub is_applied: bool,
    /// The number of commits that the request named.
    pub commit_count: u64,
    /// The period that the request named, as absolute times.
    pub since: Option<String>,
    pub until: Option<String>,
    /// The undo's own schema changes, such as `create table public.orders`.
    pub schema_changes: Vec<String>,
    /// The commits' schema changes that `tables` or `only` excludes, and their maintenance commands.
    pub left_out_schema_changes: Vec<String>,
    /// The undo's own row changes.
    pub tables: Vec<UndoTable>,
    /// Unless the undo is applied: the first 100 row changes that it reverses. `old` has the values that return, and
    /// `new` those that the commits left. A value of over 200 characters is cut, and ends with `…`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<RowDifference>,
    /// For the preview of a period: the first 100 sessions whose selected commits wrote `tables`, by their number of commits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sessions: Vec<UndoSession>,
    /// The row changes that the undo would also make without `tables`, `exclude_tables`, `only` and `where`.
    pub left_out: Vec<UndoTable>,
    pub conflict_count: u64,
    /// The first 100.
    pub conflicts: Vec<UndoConflict>,
    /// Rows that are no conflict, but cannot be reversed without one.
    pub dependent_row_count: u64,
    /// Rows that an earlier undo of the same commits has reversed.
    pub already_reversed_row_count: u64,
    /// The columns that were added, converted or dropped since, and what the restored rows get or lose in them.
    #[serde(default)]
    pub columns: Vec<UndoColumn>,
    /// The sequences that can still issue a restored value, which the undo does not advance.
    #[serde(default)]
    pub lagging_sequences: Vec<LaggingSequence>,
    /// Has the code `conflict`. Present if there are conflicts that may not be skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<OperationError>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct UndoColumn {
    pub table: String,
    pub column: String,
    pub action: UndoColumnAction,
    /// The SQL expression of `defaulted` and `set`.
    pub value: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndoColumnAction {
    /// The column was dropped, so its old values do not return.
    Discarded,
    /// The column was added or is recreated, and the rows that never had it get `value`.
    Defaulted,
    /// The column was converted by a plain cast, and so are its old values.
    Cast,
    /// The request's `set` gives the values.
    Set,
}

/// The sessions with one role and one `application_name`. Both are absent if the log lacks them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoSession {
    pub role: Option<String>,
    pub application_name: Option<String>,
    pub commit_count: u64,
}

/// A sequence that was behind a restored value before the commits too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaggingSequence {
    pub sequence: String,
    /// The column that gets its values, with its table.
    pub column: Option<String>,
    /// After `setval` to this value, the sequence issues no restored one.
    pub value: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoTable {
    pub table: String,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoConflict {
    pub table: String,
    #[schema(value_type = BTreeMap<String, Option<String>>)]
    pub key: ColumnValues,
    pub reason: String,
}
