//! What a request selects, and how it treats conflicts.

use outcomes::RowChangeKind;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Options {
    /// As the user typed them. Empty selects every table.
    pub tables: Vec<String>,
    pub excluded_tables: Vec<String>,
    pub only: Option<RowChangeKind>,
    /// As the user typed them. Empty selects every column, and any other needs `only` to select updates.
    pub columns: Vec<String>,
    pub ignored_columns: Vec<String>,
    /// SQL that must be true for the old or the new version of a row.
    pub condition: Option<String>,
    /// Also selects what the selected deletes changed through foreign keys and triggers.
    pub includes_cascades: bool,
    /// By column name, as the user typed it: the SQL expression for its value in a restored row.
    pub assignments: BTreeMap<String, String>,
    pub merges_columns: bool,
    pub skips_conflicts: bool,
    pub conflict_count_max: Option<u64>,
    /// Identifies a request that has an idempotency key and `UndoMode::Apply`.
    pub operation_id: Option<u64>,
    /// The `operation_id` that release c1fd502 derives for the same request.
    #[serde(default)]
    pub earlier_operation_id: Option<u64>,
    /// A controller of format version 2 may read the ledger.
    pub packs_ledger: bool,
    /// The cluster has format version 4, so no worker of release 0.2.0 can get a repetition. That release's controller omits it.
    #[serde(default)]
    pub excludes_earlier_workers: bool,
}

impl Options {
    pub fn has_column_filter(&self) -> bool {
        !self.columns.is_empty() || !self.ignored_columns.is_empty()
    }

    /// Whether an update of a row that an earlier named commit inserted is a change of its own.
    pub fn separates_inserts(&self) -> bool {
        !self.columns.is_empty()
    }

    /// Whether the undo may reverse only some of a table's row changes. It then reverses no schema change.
    pub fn is_partial(&self) -> bool {
        self.only.is_some() || self.condition.is_some()
    }
}
