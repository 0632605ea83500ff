//! The comparison of two branches. Its response is a stream of JSON lines, one `DiffEntry` each.

use crate::{OperationError, UndoResult};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Diff {
    /// The branch with the good data, usually a restored one.
    pub old_branch: String,
    /// The branch to compare with it, and to repair.
    pub new_branch: String,
    /// Defaults to `app`.
    pub database: Option<String>,
    /// Compare these tables, with their rows. Without any, the whole schema is compared.
    #[serde(default)]
    pub tables: Vec<String>,
    /// Compare only these columns, of the rows that both branches have. Each is `COLUMN` or `[SCHEMA.]TABLE.COLUMN`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<String>,
    /// A difference in these columns does not count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignore_columns: Vec<String>,
    /// Compare only the rows for which this SQL condition is true in either branch. It runs read-only as the role `owner`.
    #[serde(default, rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    /// Instead of the differences, send a script that inserts the missing rows into the new branch.
    #[serde(default)]
    pub sql: bool,
    /// With `sql`: also give the changed rows their old values.
    #[serde(default)]
    pub overwrite: bool,
    /// With `sql`: skip the rows that would violate a constraint, instead of refusing the script.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_conflicts: bool,
    /// With `sql`: states that both branches have had the same conversions of the tables' columns.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub without_conversion: bool,
}

/// A complete response ends with `summary` or `error`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiffEntry {
    Schema(SchemaDifference),
    Row(RowDifference),
    /// The next part of the script.
    Sql(String),
    Summary(DiffSummary),
    Error(OperationError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Only in the old branch.
    Missing,
    Changed,
    /// Only in the new branch.
    Added,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SchemaDifference {
    pub change: Change,
    /// Such as `table`, `column`, `index`, `function` or `large object`.
    pub object_type: String,
    pub name: String,
    /// The definitions in the two branches.
    pub old: Option<String>,
    pub new: Option<String>,
}

/// Column values in PostgreSQL's text form, by column name.
pub type ColumnValues = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowDifference {
    pub change: Change,
    pub table: String,
    #[schema(value_type = BTreeMap<String, Option<String>>)]
    pub key: ColumnValues,
    /// The other columns in the two branches. A changed row has only those that differ.
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub old: Option<ColumnValues>,
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub new: Option<ColumnValues>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffSummary {
    pub schema_difference_count: u64,
    pub tables: Vec<TableSummary>,
    /// With `sql`: what the script would do now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub script: Option<Box<UndoResult>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableSummary {
    pub table: String,
    pub missing_row_count: u64,
    pub changed_row_count: u64,
    pub added_row_count: u64,
    /// Null if only the blocks that changed were read, or the request has a filter.
    pub equal_row_count: Option<u64>,
    /// With `sql` and without `overwrite`: the changed rows that the script leaves as they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_row_count: Option<u64>,
}
