//! The stored form of a notable commit.

use super::catalog_rows::Catalog;
use serde::{Deserialize, Serialize};
use types::changes::RowVersion;
use types::{Lsn, RelationId, Timestamp};

/// In place of an OID, as in the message that invalidates every relation.
pub(super) const ALL_RELATIONS: u32 = 0;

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
    /// The OIDs of the tables that were copied to a new file, and the value of each [`Marker`].
    pub rewritten_relations: Vec<u32>,
    /// The OIDs of the relations whose definition changed in any way, or [`ALL_RELATIONS`].
    pub altered_relations: Vec<u32>,
    /// A schema or a type changed, or `catalog_rows` reached its limit.
    pub has_other_changes: bool,
}

/// What a query must look up in the change index. No relation has these OIDs, so earlier releases
/// ignore them.
#[derive(Clone, Copy)]
pub(super) enum Marker {
    /// `altered_relations` includes those that were only analyzed.
    Analysis = 1,
    /// `large_changes` may include the rows of subtransactions that were rolled back.
    MergedSubtransactions = 2,
    /// A row of `pg_namespace` changed, which may be that of a temporary schema.
    Schema = 3,
    /// Repeated for each invalidated type, which may be the row type of a relation.
    Type = 4,
    /// An abort record that followed the merge named a subtransaction without counts of its own.
    PossibleRollback = 5,
}

impl CommitSummary {
    pub fn has_marker(&self, marker: Marker) -> bool {
        self.count_markers(marker) > 0
    }

    pub fn count_markers(&self, marker: Marker) -> usize {
        let values = self.rewritten_relations.iter();
        values.filter(|value| **value == marker as u32).count()
    }

    /// Returns true if all of `catalog_rows` are updates of `pg_class`, as in a truncation.
    pub fn has_only_relation_updates(&self) -> bool {
        let rows = &self.catalog_rows;
        !rows.is_empty()
            && rows.iter().all(|row| row.catalog == Catalog::Class)
            && rows.iter().filter(|row| row.is_added).count() * 2 == rows.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum RowOperation {
    Update,
    Delete,
}

impl RowOperation {
    pub const ALL: [Self; 2] = [Self::Delete, Self::Update];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Update => "update",
            Self::Delete => "delete",
        }
    }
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

impl From<RowVersion> for RowPosition {
    fn from((relation, position): RowVersion) -> Self {
        Self {
            relation,
            block_number: position.block,
            item_number: position.item,
        }
    }
}

/// An update is the removal of one version and the addition of another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CatalogRowChange {
    pub catalog: Catalog,
    pub position: RowPosition,
    pub is_added: bool,
    /// The last LSN at which the file of `position` existed, if another transaction has rewritten
    /// the catalog since. DDL releases its locks on catalogs before it commits.
    pub file_end_lsn: Option<Lsn>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::decode_entries;

    /// A change of this encoding needs a new version of the ingest checkpoint.
    #[test]
    fn decodes_a_stored_summary() {
        let stored = [
            20, 8, 16, 5, 1, 5, 100, 1, 12, 1, 1, 5, 101, 3, 4, 1, 1, 6, 1, 7, 1, 9, 1,
        ];
        let [summary] = &decode_entries::<CommitSummary>(&stored).unwrap()[..] else {
            panic!("expected one entry");
        };
        assert_eq!(
            (summary.time, summary.start_lsn, summary.end_lsn),
            (Timestamp(10), Lsn(8), Lsn(16))
        );
        let (change, row) = (summary.large_changes[0], summary.catalog_rows[0]);
        assert_eq!(
            (
                change.relation.file_number,
                change.operation,
                change.row_count
            ),
            (100, RowOperation::Delete, 12)
        );
        assert_eq!(
            (row.catalog, row.position.item_number, row.is_added),
            (Catalog::Attribute, 4, true)
        );
        assert_eq!(row.file_end_lsn, Some(Lsn(6)));
        assert_eq!(
            (summary.rewritten_relations[0], summary.altered_relations[0]),
            (7, 9)
        );
    }
}
