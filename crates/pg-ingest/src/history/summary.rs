//! The stored form of a notable commit.

use super::catalog_rows::Catalog;
use super::{encode_entry, take_entry, version_2};
use crate::Result;
use serde::{Deserialize, Serialize};
use types::changes::RowVersion;
use types::{FormatVersion, Lsn, RelationId, Timestamp};

/// In place of an OID, as in the message that invalidates every relation.
pub(super) const ALL_RELATIONS: u32 = 0;
/// An entry of format version 2 starts with its time, which is never 0.
const FLAGS_PREFIX: u8 = 0;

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
    /// The OIDs of the relations whose definition changed in any way, or [`ALL_RELATIONS`].
    pub altered_relations: Vec<u32>,
    /// A schema or a type changed, or `catalog_rows` reached its limit.
    pub has_other_changes: bool,
    /// Stored before the other fields.
    #[serde(skip)]
    pub flags: SummaryFlags,
}

/// What a query must look up in the change index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SummaryFlags {
    /// `altered_relations` includes those that were only analyzed.
    pub has_analysis: bool,
    /// `large_changes` may include the rows of subtransactions that were rolled back.
    pub has_merged_subtransactions: bool,
    /// A row of `pg_namespace` changed, which may be that of a temporary schema.
    pub invalidates_schema: bool,
    /// Each may be the row type of a relation.
    pub invalidated_type_count: usize,
}

impl CommitSummary {
    pub fn encode(mut self, format: FormatVersion, output: &mut Vec<u8>) {
        if format >= FormatVersion::V3 {
            encode_entry(&(FLAGS_PREFIX, self.flags), output);
        } else {
            version_2::pack_flags(self.flags, &mut self.rewritten_relations);
        }
        encode_entry(&self, output);
    }

    /// Decodes the concatenated entries of `value`, which may be of both formats.
    pub fn decode_all(mut value: &[u8]) -> Result<Vec<Self>> {
        let mut summaries = Vec::new();
        while let Some(&first_byte) = value.first() {
            let has_flags = first_byte == FLAGS_PREFIX;
            let prefix: Option<(u8, _)> = has_flags.then(|| take_entry(&mut value)).transpose()?;
            let mut summary: Self = take_entry(&mut value)?;
            summary.flags = match prefix {
                Some((_, flags)) => flags,
                None => version_2::unpack_flags(&mut summary.rewritten_relations),
            };
            summaries.push(summary);
        }
        Ok(summaries)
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

    /// A change of this encoding needs a new version of the ingest checkpoint.
    #[test]
    fn decodes_a_stored_summary() {
        let stored = [
            20, 8, 16, 5, 1, 5, 100, 1, 12, 1, 1, 5, 101, 3, 4, 1, 1, 6, 1, 7, 1, 9, 1,
        ];
        let [summary] = &CommitSummary::decode_all(&stored).unwrap()[..] else {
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

    #[test]
    fn stores_flags_among_the_relations_only_before_format_version_3() {
        let summary = CommitSummary {
            time: Timestamp(10),
            rewritten_relations: vec![99],
            flags: SummaryFlags {
                has_analysis: true,
                has_merged_subtransactions: true,
                invalidates_schema: true,
                invalidated_type_count: 2,
            },
            ..CommitSummary::default()
        };
        let version_2 = [20, 0, 0, 0, 0, 0, 6, 99, 1, 2, 3, 4, 4, 0, 0];
        let version_3 = [0, 1, 1, 1, 2, 20, 0, 0, 0, 0, 0, 1, 99, 0, 0];
        let mut stored = Vec::new();
        for format in [FormatVersion::V2, FormatVersion::V3] {
            summary.clone().encode(format, &mut stored);
        }
        assert_eq!(stored, [version_2, version_3].concat());
        let decoded = CommitSummary::decode_all(&stored).unwrap().into_iter();
        assert_eq!(
            Vec::from_iter(decoded.map(|it| (it.flags, it.rewritten_relations))),
            vec![(summary.flags, vec![99]); 2]
        );
    }
}
