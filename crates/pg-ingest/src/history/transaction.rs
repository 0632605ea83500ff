//! What each open transaction has changed so far.

use super::catalog_rows::{Catalog, CatalogRow};
use super::summary::{CatalogRowChange, RowPosition};
use crate::heap;
use pg_wal::{BlockReference, FieldReader, Record, ResourceManager};
use rpc::history::WriteCounts;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use types::RelationId;

const INSERT: u8 = 0x00;
const UPDATE: u8 = 0x20;
const HOT_UPDATE: u8 = 0x40;
const MULTI_INSERT: u8 = 0x50;
const INITIALIZES_PAGE: u8 = 0x80;

const DELETE_FLAGS_OFFSET: usize = 7;
const DELETE_ABORTS_SPECULATION: u8 = 0x08;
const DELETE_MOVES_PARTITION: u8 = 0x10;

/// A logged tuple starts with five bytes of its header, and then continues at byte 23.
const LOGGED_HEADER_BYTES: usize = 5;
const TUPLE_HEADER_BYTES: usize = 23;

/// These bound the state that is stored with each append.
const TRANSACTION_COUNT_MAX: usize = 1024;
const RELATION_COUNT_MAX: usize = 4096;
const CLASS_ROW_COUNT_MAX: usize = 16_384;
const OTHER_ROW_COUNT_MAX: usize = 4096;

/// Part of the ingest checkpoint, so that counts stay exact across a restart of ingest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenTransactions(pub(super) FxHashMap<u32, TransactionChanges>);

/// The changes of one transaction or subtransaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TransactionChanges {
    /// Sorted by relation.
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HeapOperation {
    Insert,
    MultiInsert,
    Update,
    Delete,
}

impl HeapOperation {
    #[inline]
    pub fn from_record(record: &Record) -> Option<Self> {
        match (record.resource_manager, record.info & heap::OPERATION_MASK) {
            (ResourceManager::Heap, INSERT) => Some(Self::Insert),
            (ResourceManager::Heap, UPDATE | HOT_UPDATE) => Some(Self::Update),
            (ResourceManager::Heap, heap::DELETE) => Some(Self::Delete),
            (ResourceManager::Heap2, MULTI_INSERT) => Some(Self::MultiInsert),
            _ => None,
        }
    }

    #[inline]
    pub fn count_rows(self, record: &Record, counts: &mut WriteCounts) {
        match self {
            Self::Insert => counts.inserted_row_count += 1,
            Self::MultiInsert => counts.inserted_row_count += u64::from(read_u16(record, 2)),
            Self::Update => counts.updated_row_count += 1,
            Self::Delete => {
                let flags = record.main_data.get(DELETE_FLAGS_OFFSET).unwrap_or(&0);
                if flags & (DELETE_ABORTS_SPECULATION | DELETE_MOVES_PARTITION) == 0 {
                    return counts.deleted_row_count += 1;
                }
                // Either kind is paired with an insert record, of a row that is not new.
                counts.updated_row_count += u64::from(flags & DELETE_MOVES_PARTITION != 0);
                counts.inserted_row_count = counts.inserted_row_count.saturating_sub(1);
            }
        }
    }

    /// Returns the row version that `record` removes, and those that it adds.
    pub fn locate_rows(self, record: &Record) -> (Option<RowPosition>, Vec<RowPosition>) {
        let locate = |block: Option<&BlockReference>, item_number| {
            block.map(|block| RowPosition {
                relation: block.relation,
                block_number: block.block_number,
                item_number,
            })
        };
        // An update's first block receives the new version, and its last block holds the old one.
        let removed = match self {
            Self::Update | Self::Delete => locate(record.blocks.last(), read_u16(record, 4)),
            Self::Insert | Self::MultiInsert => None,
        };
        let item_numbers = match self {
            Self::Insert => vec![read_u16(record, 0)],
            Self::Update => vec![read_u16(record, 12)],
            Self::Delete => Vec::new(),
            Self::MultiInsert if record.info & INITIALIZES_PAGE != 0 => {
                (1..=read_u16(record, 2)).collect()
            }
            Self::MultiInsert => (0..usize::from(read_u16(record, 2)))
                .map(|index| read_u16(record, 4 + 2 * index))
                .collect(),
        };
        let added = item_numbers
            .into_iter()
            .filter_map(|number| locate(record.blocks.first(), number));
        (removed, added.collect())
    }
}

/// Page redo has already rejected a record that is too short.
#[inline]
fn read_u16(record: &Record, offset: usize) -> u16 {
    let mut fields = FieldReader::new(record.main_data.get(offset..).unwrap_or_default());
    fields.read_u16().unwrap_or(0)
}

/// Returns the row of an insert record.
pub(super) fn read_inserted_row(record: &Record) -> Option<CatalogRow> {
    let (header, body) = record
        .blocks
        .first()?
        .data
        .split_first_chunk::<LOGGED_HEADER_BYTES>()?;
    let data_offset = usize::from(header[4]).checked_sub(TUPLE_HEADER_BYTES)?;
    Some(CatalogRow(body.get(data_offset..)?.to_vec()))
}

impl OpenTransactions {
    /// PostgreSQL logs the top-level transaction of every 64 subtransactions. Past a limit, they
    /// are merged into it, so a later rollback of an enclosing savepoint leaves its counts too high.
    pub(super) fn merge_assigned_subtransactions(&mut self, record: &Record) {
        let (words, _) = record.main_data.as_chunks::<4>();
        let [top_level_xid, _count, xids @ ..] = words else {
            return;
        };
        if self.0.len() <= TRANSACTION_COUNT_MAX {
            return;
        }
        for xid in xids.iter().copied().map(u32::from_le_bytes) {
            if let Entry::Occupied(entry) = self.0.entry(xid)
                && entry.get().catalogs.is_none()
            {
                let changes = entry.remove();
                self.0
                    .entry(u32::from_le_bytes(*top_level_xid))
                    .or_default()
                    .add_subtransaction(changes);
            }
        }
    }
}

impl TransactionChanges {
    /// Returns `None` once the transaction has changed too many other relations.
    #[inline]
    pub fn get_counts(&mut self, relation: RelationId) -> Option<&mut WriteCounts> {
        let index = match self
            .relations
            .binary_search_by_key(&relation, |entry| entry.0)
        {
            Ok(index) => index,
            Err(_) if self.relations.len() >= RELATION_COUNT_MAX => return None,
            Err(index) => {
                self.relations
                    .insert(index, (relation, WriteCounts::default()));
                index
            }
        };
        Some(&mut self.relations[index].1)
    }

    pub fn add_subtransaction(&mut self, other: Self) {
        for (relation, other_counts) in other.relations {
            if let Some(counts) = self.get_counts(relation) {
                *counts += other_counts;
            }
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
            catalogs.has_column_updates |= other.has_column_updates;
        }
    }
}

impl CatalogChanges {
    /// Adds all of `rows` or none, because half of an update would read as a drop.
    pub fn add_rows(&mut self, rows: Vec<CatalogRowChange>) {
        let row_count_max = match rows.iter().any(|row| row.catalog == Catalog::Class) {
            true => CLASS_ROW_COUNT_MAX,
            false => OTHER_ROW_COUNT_MAX,
        };
        match self.rows.len() < row_count_max {
            true => self.rows.extend(rows),
            false => self.is_incomplete = true,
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
