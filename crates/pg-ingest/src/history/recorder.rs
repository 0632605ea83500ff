//! Watches the records that shard 0 ingests, and stores activity and notable commits. No I/O.

use super::activity::{push_activity, push_uncertain_commit};
use super::bursts::{BurstDetector, CommitRun};
use super::catalog_rows::{Catalog, FIRST_USER_OID, TYPES_PER_RELATION, is_counted_file};
use super::summary::{ALL_RELATIONS, CatalogRowChange, CommitSummary, RowPosition};
use super::thresholds::{LARGE_ROW_COUNT_MIN, Thresholds, iter_burst_changes};
use super::transaction::{CatalogChanges, MergedTransactions, OpenTransactions, read_inserted_row};
use super::{SUMMARIES, SUMMARY_INDEX, encode_entry, get_second};
use crate::databases::Databases;
use crate::directory::RelationDirectory;
use crate::records::TransactionEnd;
use crate::slru::TransactionStatus;
use layers::{Batch, VersionKind};
use pg_abi::{MajorVersion, with_version};
use pg_wal::{Record, layout};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use types::changes::{Change, Operation};
use types::history::WriteCounts;
use types::{ClusterFormat, LogPoint, Lsn, RelationId};

const SUBTRANSACTION_ASSIGNMENT: u8 = pg_abi::XLOG_XACT_ASSIGNMENT as u8;
const TEMPORARY_ROW_COUNT_MAX: usize = 1 << 20;

/// The first byte of an invalidation message: a relation, or the ID of a catalog cache.
const INVALIDATES_RELATION: u8 = pg_abi::SHAREDINVALRELCACHE_ID as u8;

/// What the ingest checkpoint keeps of a [`Recorder`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecorderState {
    pub(super) open: OpenTransactions,
    pub(super) bursts: BurstDetector,
    pub(super) merged: MergedTransactions,
}

/// Only `state` must survive a restart. Without the other fields, more summaries are stored.
pub(crate) struct Recorder {
    version: MajorVersion,
    format: ClusterFormat,
    pub state: RecorderState,
    /// The tracked catalogs' files, according to the relation maps.
    catalog_files: FxHashMap<RelationId, Catalog>,
    /// The rows of `pg_class` that describe temporary relations, with their OIDs and whether they have a row type.
    temporary_rows: FxHashMap<RowPosition, (u32, bool)>,
    temporary_relations: FxHashSet<u32>,
    thresholds: Thresholds,
    /// The activity that is not in a batch yet, all in `second`. It ends at `commit_lsn`.
    counts: WriteCounts,
    second: u64,
    commit_lsn: Lsn,
    indexed_second: u64,
}

impl Recorder {
    pub fn new(
        version: MajorVersion,
        format: ClusterFormat,
        state: RecorderState,
        databases: &Databases,
    ) -> Self {
        let mut recorder = Self {
            version,
            format,
            state,
            catalog_files: FxHashMap::default(),
            temporary_rows: FxHashMap::default(),
            temporary_relations: FxHashSet::default(),
            thresholds: Thresholds::default(),
            counts: WriteCounts::default(),
            second: 0,
            commit_lsn: Lsn::ZERO,
            indexed_second: 0,
        };
        recorder.update_catalog_files(databases);
        recorder
    }

    /// Must be called after each change of a relation map. `point` is the end of its record.
    pub fn apply_relation_maps(&mut self, databases: &Databases, point: LogPoint) {
        self.update_catalog_files(databases);
        let catalogs = self
            .state
            .open
            .0
            .values_mut()
            .filter_map(|changes| changes.catalogs.as_mut());
        for row in catalogs.flat_map(|changes| &mut changes.rows) {
            if !self.catalog_files.contains_key(&row.position.relation) {
                row.file_end_lsn
                    .get_or_insert(layout::get_boundary_before(point.last_record_lsn));
            }
        }
    }

    fn update_catalog_files(&mut self, databases: &Databases) {
        self.catalog_files.clear();
        for (&database, map) in &databases.maps {
            for catalog in Catalog::TRACKED {
                if let Some(file_number) = map.find_file_number(catalog.get_oid()) {
                    self.catalog_files.insert(
                        RelationId {
                            database,
                            file_number,
                        },
                        catalog,
                    );
                }
            }
        }
    }

    #[inline]
    pub fn add_row_change(&mut self, xid: u32, change: Change, record: Option<&Record>) {
        if let Some(&catalog) = self.catalog_files.get(&change.relation) {
            return self.add_catalog_change(xid, record, change, catalog);
        }
        let changes = self.state.open.0.entry(xid).or_default();
        if is_counted_file(change.relation) {
            change.count_rows(changes.get_counts(change.relation));
        } else if Catalog::DEFINITIONS
            .map(Catalog::get_oid)
            .contains(&change.relation.file_number)
        {
            // An entry without rows tells this transaction from a mere ANALYZE.
            changes.get_counts(change.relation);
        }
    }

    /// `record` may be `None` unless it inserts into `pg_class`.
    #[cold]
    fn add_catalog_change(
        &mut self,
        xid: u32,
        record: Option<&Record>,
        change: Change,
        catalog: Catalog,
    ) {
        let changes = self
            .state
            .open
            .0
            .entry(xid)
            .or_default()
            .catalogs
            .get_or_insert_default();
        let removed = change
            .iter_rows()
            .find_map(|row| row.old.map(RowPosition::from));
        let added = change
            .iter_rows()
            .filter_map(|row| row.new.map(RowPosition::from));
        let added = Vec::from_iter(added);
        changes.has_column_updates |=
            catalog == Catalog::Attribute && matches!(change.operation, Operation::Update(_));
        if catalog == Catalog::Class {
            let inserted = (change.operation == Operation::Insert)
                .then(|| read_inserted_row(self.version, record?))
                .flatten();
            let temporary_row = match &inserted {
                Some(row) => row
                    .is_temporary()
                    .then(|| (row.get_oid(), row.has_row_type())),
                None => removed.and_then(|position| self.temporary_rows.remove(&position)),
            };
            if let Some((oid, has_row_type)) = temporary_row {
                if has_row_type && (removed.is_none() || added.is_empty()) {
                    changes.temporary_tables.push(oid);
                }
                changes.temporary_relations.push(oid);
                self.temporary_relations.remove(&oid);
                if let Some(&position) = added.first()
                    && self.temporary_rows.len() < TEMPORARY_ROW_COUNT_MAX
                {
                    self.temporary_rows.insert(position, (oid, has_row_type));
                    self.temporary_relations.insert(oid);
                }
                return;
            }
            // An aborted transaction leaves entries for positions that are later reused.
            for (oid, _) in added
                .iter()
                .filter_map(|position| self.temporary_rows.remove(position))
            {
                self.temporary_relations.remove(&oid);
            }
            changes
                .rewritten_relations
                .extend(inserted.and_then(|row| row.get_rewritten_relation()));
        }
        let removed = removed.map(|position| (position, false));
        let rows = removed
            .into_iter()
            .chain(added.into_iter().map(|position| (position, true)));
        changes.add_rows(
            rows.map(|(position, is_added)| CatalogRowChange {
                catalog,
                position,
                is_added,
                file_end_lsn: None,
            })
            .collect(),
        );
    }

    /// `record` is a transaction record that is neither a commit nor an abort.
    pub fn add_assignment_record(&mut self, record: &Record) {
        if record.info == SUBTRANSACTION_ASSIGNMENT {
            self.state
                .open
                .merge_assigned_subtransactions(record, &mut self.state.merged);
        }
    }

    /// No transaction or temporary relation survives a shutdown checkpoint.
    pub fn discard_open_transactions(&mut self) {
        self.state.open.0.clear();
        self.state.merged.0.clear();
        self.temporary_rows.clear();
        self.temporary_relations.clear();
    }

    /// `point` is the end of the record, and `directory` the state before it.
    #[inline]
    pub fn end_transaction(
        &mut self,
        end: &TransactionEnd,
        point: LogPoint,
        directory: &RelationDirectory,
        batch: &mut Batch,
    ) {
        if end.status != TransactionStatus::Committed {
            self.state
                .open
                .mark_possible_rollback(end.iter_xids(), &mut self.state.merged);
        }
        let merged = end
            .iter_xids()
            .next()
            .and_then(|xid| self.state.merged.0.remove(&xid));
        let parts = end
            .iter_xids()
            .filter_map(|xid| self.state.open.0.remove(&xid));
        let changes = parts.reduce(|mut changes, part| {
            changes.add_subtransaction(part);
            changes
        });
        if end.status != TransactionStatus::Committed {
            return;
        }
        // Keys follow the running maximum of the commit times, which is in log order.
        let second = get_second(point.max_commit_time.max(end.time));
        if second != self.second {
            self.finish_batch(batch);
            self.state.bursts.evict_trackers(second);
            self.second = second;
        }
        self.commit_lsn = point.lsn;
        self.counts.commit_count += 1;
        let Some(changes) = changes else {
            return;
        };
        let (relations, mut total) = (&changes.relations[..], WriteCounts::default());
        relations.iter().for_each(|(_, counts)| total += *counts);
        self.counts += total;
        if merged.is_some_and(|it| it.has_possible_rollback) {
            // A branch must inherit both entries or neither.
            push_activity(second, std::mem::take(&mut self.counts), point.lsn, batch);
            push_uncertain_commit(second, total, point.lsn, batch);
        }
        let mut listed = Vec::new();
        if total.updated_row_count.max(total.deleted_row_count) >= LARGE_ROW_COUNT_MIN {
            listed = self.thresholds.select_changes(relations, second, directory);
        }
        if total.deleted_row_count > 0 || relations.len() == 1 {
            let tracked = iter_burst_changes(relations);
            let commit = CommitRun::new(second, end.time, point.lsn);
            self.thresholds.track_bursts(
                &mut self.state.bursts,
                tracked,
                &listed,
                commit,
                directory,
            );
        }
        if !(listed.is_empty() && end.invalidations.is_empty()) {
            let mut summary = CommitSummary {
                time: end.time,
                start_lsn: layout::get_boundary_before(point.last_record_lsn),
                end_lsn: point.lsn,
                database: listed
                    .last()
                    .map_or(end.database, |it| it.relation.database),
                large_changes: listed,
                ..CommitSummary::default()
            };
            summary.flags.has_merged_subtransactions = merged.is_some();
            self.store_summary(
                summary,
                *changes.catalogs.unwrap_or_default(),
                !changes.relations.is_empty(),
                end,
                point,
                batch,
            );
        }
    }

    /// Adds the pending activity and bursts to `batch`.
    pub fn finish_batch(&mut self, batch: &mut Batch) {
        self.state.bursts.push_bursts(batch);
        if self.counts.commit_count > 0 {
            push_activity(
                self.second,
                std::mem::take(&mut self.counts),
                self.commit_lsn,
                batch,
            );
        }
    }

    fn store_summary(
        &mut self,
        mut summary: CommitSummary,
        catalogs: CatalogChanges,
        has_other_writes: bool,
        end: &TransactionEnd,
        point: LogPoint,
        batch: &mut Batch,
    ) {
        self.add_schema_changes(&mut summary, catalogs, has_other_writes, end);
        if summary.large_changes.is_empty()
            && summary.catalog_rows.is_empty()
            && summary.altered_relations.is_empty()
            && !summary.has_other_changes
            && !summary.flags.invalidates_schema
            && summary.flags.invalidated_type_count == 0
        {
            return;
        }
        let (second, kind) = (self.second, VersionKind::Delta);
        batch.push_with(SUMMARIES.build_key(second), point.lsn, kind, |output| {
            summary.encode(self.format.get_version(), output)
        });
        if std::mem::replace(&mut self.indexed_second, second) != second {
            batch.push_with(SUMMARY_INDEX.build_key(second), point.lsn, kind, |output| {
                encode_entry(&second, output)
            });
        }
    }

    /// The commit record lists the relations and catalog caches that other sessions must reload.
    fn add_schema_changes(
        &self,
        summary: &mut CommitSummary,
        mut changes: CatalogChanges,
        has_other_writes: bool,
        end: &TransactionEnd,
    ) {
        let iter_invalidations = |cache: u32| {
            let messages = end.invalidations.iter();
            messages.filter(move |message| message[0] == cache as u8)
        };
        let invalidates_cache = |cache| iter_invalidations(cache).next().is_some();
        let (statistics_cache, enum_cache, schema_cache, type_cache) = with_version!(self.version, abi => {
            (abi::STATRELATTINH, abi::ENUMOID, abi::NAMESPACEOID, abi::TYPEOID)
        });
        let is_only_temporary = !changes.temporary_relations.is_empty()
            && !changes.has_column_updates
            && changes
                .rows
                .iter()
                .all(|row| row.catalog == Catalog::Attribute);
        if is_only_temporary {
            (changes.rows, changes.is_incomplete) = (Vec::new(), false);
        }
        changes.remove_transient_rows();
        // Each new or dropped table, temporary or not, also invalidates its row type.
        let changes_types = !is_only_temporary
            && changes.rows.is_empty()
            && (invalidates_cache(schema_cache) || invalidates_cache(type_cache));
        summary.has_other_changes =
            changes.is_incomplete || changes_types || invalidates_cache(enum_cache);
        if !summary.has_other_changes {
            let hashes = iter_invalidations(type_cache).map(|message| &message[8..12]);
            let temporary_tables = FxHashSet::from_iter(&changes.temporary_tables);
            summary.flags.invalidated_type_count = FxHashSet::from_iter(hashes)
                .len()
                .saturating_sub(TYPES_PER_RELATION * temporary_tables.len())
                .min(TYPES_PER_RELATION * changes.rows.len() + 1);
            summary.flags.invalidates_schema = invalidates_cache(schema_cache);
        }
        // ANALYZE invalidates a table without changing its definition.
        if invalidates_cache(statistics_cache) {
            if changes.rows.is_empty() && !has_other_writes {
                return;
            }
            summary.flags.has_analysis = true;
        }
        changes.temporary_relations.sort_unstable();
        summary.altered_relations = end
            .invalidations
            .iter()
            .filter(|message| message[0] == INVALIDATES_RELATION)
            .map(|message| u32::from_le_bytes([message[8], message[9], message[10], message[11]]))
            .filter(|oid| *oid >= FIRST_USER_OID || *oid == ALL_RELATIONS)
            .filter(|oid| !self.temporary_relations.contains(oid))
            .filter(|oid| changes.temporary_relations.binary_search(oid).is_err())
            .collect();
        summary.altered_relations.sort_unstable();
        summary.altered_relations.dedup();
        summary.catalog_rows = changes.rows;
        summary.rewritten_relations = changes.rewritten_relations;
    }
}
