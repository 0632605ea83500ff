//! The committed versions of one row.

use crate::RowChangeKind;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// Each column's output text, in the time zone UTC and the date style ISO.
pub type RowValues = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GetRowHistory {
    /// Defaults to `app`.
    pub database: Option<String>,
    /// With or without its schema.
    pub table: String,
    /// The input text of each column that identifies the row.
    pub key: BTreeMap<String, String>,
    /// Defaults to the start of the retention window.
    pub since: Option<String>,
    /// Defaults to now. The table and its columns are named as they were then.
    pub until: Option<String>,
    /// The `next_before` of the response that this request continues.
    pub before: Option<String>,
    /// From 1 to 10,000; 100 by default.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RowHistory {
    pub tenant: String,
    pub branch: String,
    pub database: String,
    /// `schema.name`, with SQL quoting where needed.
    pub table: String,
    /// An SQL condition that selects the row.
    pub condition: String,
    /// The names in the rows, in the table's order. Those that only older rows have come last.
    pub columns: Vec<String>,
    /// Newest first.
    pub versions: Vec<RowVersion>,
    /// The row before the oldest of `versions` or, if there is none, throughout the period.
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub earlier_row: Option<RowValues>,
    /// `versions` has every commit after this time that changed the row.
    pub since: String,
    /// If older versions may exist, the `before` that continues the list.
    pub next_before: Option<String>,
    /// Why the period before `since` was not searched, unless the limit is the reason.
    pub note: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RowVersion {
    pub committed_at: String,
    /// The instant just before the commit.
    pub restore_at: String,
    /// The end of the commit record, as an undo takes it.
    pub commit: String,
    /// The commit's net effect on the key.
    pub change: RowChangeKind,
    /// The role that the session logged in as. Absent for a commit of a release that did not record it.
    pub role: Option<String>,
    pub application_name: Option<String>,
    /// After the commit. Absent for a delete.
    #[schema(value_type = Option<BTreeMap<String, Option<String>>>)]
    pub row: Option<RowValues>,
    /// The columns to which an update gave another value.
    pub changed_columns: Vec<String>,
    /// Directly before the commit: every column for a delete, and for an update those of `changed_columns` that existed.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, Option<String>>)]
    pub old_values: RowValues,
}
