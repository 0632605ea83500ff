//! What a request selects, and how it treats conflicts.

use outcomes::RowChangeKind;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Options {
    /// As the user typed them. Empty selects every table.
    pub tables: Vec<String>,
    pub only: Option<RowChangeKind>,
    /// Also selects what the selected deletes changed through foreign keys and triggers.
    pub includes_cascades: bool,
    /// By column name, as the user typed it: the SQL expression for its value in a restored row.
    pub assignments: BTreeMap<String, String>,
    pub merges_columns: bool,
    pub skips_conflicts: bool,
    pub conflict_count_max: Option<u64>,
    /// Identifies a request that has an idempotency key and `UndoMode::Apply`.
    pub operation_id: Option<u64>,
    /// A controller of format version 2 may read the ledger.
    pub packs_ledger: bool,
}
