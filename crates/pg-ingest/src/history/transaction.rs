//! What each open transaction has changed so far.

use super::catalog_rows::{Catalog, CatalogRow};
use super::summary::CatalogRowChange;
use pg_abi::MajorVersion;
use pg_wal::Record;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use types::RelationId;
use types::history::WriteCounts;

/// A logged tuple starts with five bytes of its header, and then continues at byte 23.
const LOGGED_HEADER_BYTES: usize = pg_abi::SizeOfHeapHeader as usize;
const TUPLE_HEADER_BYTES: usize = pg_abi::offsets::TUPLE_NULL_BITMAP;

/// These bound the state that is stored with each append.
const TRANSACTION_COUNT_MAX: usize = 1024;
const CLASS_ROW_COUNT_MAX: usize = 16_384;
/// A commit's summary has at most this many catalog rows, and so the rows of no more subtransactions.
const CATALOG_TRANSACTION_COUNT_MAX: usize = CLASS_ROW_COUNT_MAX;
const OTHER_ROW_COUNT_MAX: usize = 4096;

/// Part of the ingest checkpoint, so that counts stay exact across a restart of ingest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenTransactions(pub(super) FxHashMap<u32, TransactionChanges>);

/// The open transactions whose counts include those of subtransactions that may yet be rolled back.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MergedTransactions(pub FxHashMap<u32, MergedTransaction>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct MergedTransaction {
    /// An abort record that followed the merge named a subtransaction without counts of its own.
    pub has_possible_rollback: bool,
}

/// The changes of one transaction or subtransaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TransactionChanges {
    /// Sorted by relation. The size of PostgreSQL's lock table bounds their number.
    pub relations: SmallVec<[(RelationId, WriteCounts); 4]>,
    pub catalogs: Option<Box<CatalogChanges>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CatalogChanges {
    pub rows: Vec<CatalogRowChange>,
    pub is_incomplete: bool,
    pub rewritten_relations: Vec<u32>,
    /// The OIDs of the temporary relations that the transaction created, changed or dropped.
    pub temporary_relations: Vec<u32>,
    pub has_column_updates: bool,
    /// Those with a row type that it created or dropped. Losing them only stores more summaries.
    #[serde(skip)]
    pub temporary_tables: Vec<u32>,
}

/// Returns the row of an insert record.
pub(super) fn read_inserted_row(version: MajorVersion, record: &Record) -> Option<CatalogRow> {
    let (header, body) = record
        .blocks
        .first()?
        .data
        .split_first_chunk::<LOGGED_HEADER_BYTES>()?;
    let data_offset = usize::from(header[4]).checked_sub(TUPLE_HEADER_BYTES)?;
    Some(CatalogRow::new(version, body.get(data_offset..)?))
}

impl OpenTransactions {
    /// PostgreSQL logs the top-level transaction of every 64 subtransactions. Past a limit, they
    /// are merged into it, so a later rollback of an enclosing savepoint leaves its counts too high.
    /// A query then counts the rows again.
    pub(super) fn merge_assigned_subtransactions(
        &mut self,
        record: &Record,
        merged: &mut MergedTransactions,
    ) {
        let (words, _) = record.main_data.as_chunks::<4>();
        let [top_level_xid, _count, xids @ ..] = words else {
            return;
        };
        if self.0.len() <= TRANSACTION_COUNT_MAX {
            return;
        }
        let merges_catalogs = self.0.len() > CATALOG_TRANSACTION_COUNT_MAX;
        for xid in xids.iter().copied().map(u32::from_le_bytes) {
            if let Entry::Occupied(entry) = self.0.entry(xid)
                && (merges_catalogs || entry.get().catalogs.is_none())
            {
                let mut changes = entry.remove();
                // The rows may yet be rolled back, and could then be pruned.
                if let Some(catalogs) = &mut changes.catalogs {
                    catalogs.is_incomplete |= !std::mem::take(&mut catalogs.rows).is_empty();
                    catalogs.rewritten_relations.clear();
                }
                let top_level_xid = u32::from_le_bytes(*top_level_xid);
                self.0
                    .entry(top_level_xid)
                    .or_default()
                    .add_subtransaction(changes);
                merged.0.entry(top_level_xid).or_default();
            }
        }
    }

    /// Precedes the removal of the aborted `xids`. Their record does not name the top-level transaction.
    pub(super) fn mark_possible_rollback(
        &self,
        mut xids: impl Iterator<Item = u32>,
        merged: &mut MergedTransactions,
    ) {
        if xids.all(|xid| self.0.contains_key(&xid)) {
            return;
        }
        for transaction in merged.0.values_mut() {
            transaction.has_possible_rollback = true;
        }
    }
}

impl TransactionChanges {
    #[inline]
    pub fn get_counts(&mut self, relation: RelationId) -> &mut WriteCounts {
        let index = match self
            .relations
            .binary_search_by_key(&relation, |entry| entry.0)
        {
            Ok(index) => index,
            Err(index) => {
                self.relations
                    .insert(index, (relation, WriteCounts::default()));
                index
            }
        };
        &mut self.relations[index].1
    }

    pub fn add_subtransaction(&mut self, other: Self) {
        for (relation, other_counts) in other.relations {
            *self.get_counts(relation) += other_counts;
        }
        if let Some(other) = other.catalogs {
            let catalogs = self.catalogs.get_or_insert_default();
            catalogs.add_rows(other.rows);
            catalogs.is_incomplete |= other.is_incomplete;
            catalogs
                .rewritten_relations
                .extend(other.rewritten_relations);
            catalogs
                .temporary_relations
                .extend(other.temporary_relations);
            catalogs.temporary_tables.extend(other.temporary_tables);
            catalogs.has_column_updates |= other.has_column_updates;
        }
    }
}

impl CatalogChanges {
    /// Adds all of `rows` or none, because half of an update would read as a drop.
    pub fn add_rows(&mut self, rows: Vec<CatalogRowChange>) {
        let row_count_max = if rows.iter().any(|row| row.catalog == Catalog::Class) {
            CLASS_ROW_COUNT_MAX
        } else {
            OTHER_ROW_COUNT_MAX
        };
        if self.rows.len() < row_count_max {
            self.rows.extend(rows)
        } else {
            self.is_incomplete = true
        }
    }

    /// Drops the versions that the transaction both added and removed. An open transaction's
    /// versions are never pruned, so a position identifies one version.
    pub fn remove_transient_rows(&mut self) {
        self.rows.sort_by_key(|row| row.position);
        let groups = self
            .rows
            .chunk_by(|left, right| left.position == right.position);
        self.rows = groups
            .filter(|group| group.len() == 1)
            .map(|group| group[0])
            .collect();
    }
}
