//! The stored form of a notable commit.

use super::catalog_rows::Catalog;
use serde::{Deserialize, Serialize};
use types::{Lsn, RelationId, Timestamp};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CommitSummary {
    pub time: Timestamp,
    /// The boundary before the commit record. Both the old and the new catalog rows exist there.
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The database to which the transaction was connected.
    pub database: u32,
    pub large_changes: Vec<LargeChange>,
    /// Without the rows that the transaction both added and removed.
    pub catalog_rows: Vec<CatalogRowChange>,
    /// The OIDs of the tables that were copied to a new file.
    pub rewritten_relations: Vec<u32>,
    /// The OIDs of the relations whose definition changed in any way.
    pub altered_relations: Vec<u32>,
    /// A schema or a type changed, or `catalog_rows` reached its limit.
    pub has_other_changes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum RowOperation {
    Update,
    Delete,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LargeChange {
    pub relation: RelationId,
    pub operation: RowOperation,
    pub row_count: u64,
}

/// The position of one version of a catalog row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct RowPosition {
    pub relation: RelationId,
    pub block_number: u32,
    pub item_number: u16,
}

/// An update is the removal of one version and the addition of another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CatalogRowChange {
    pub catalog: Catalog,
    pub position: RowPosition,
    pub is_added: bool,
}
