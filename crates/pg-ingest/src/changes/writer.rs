//! Builds segments of the change index from WAL records. No I/O.

use super::format::{CommitEntry, Effect, Header, WORD_BYTES, append_bytes};
use super::{Part, get_key_index};
use crate::cursor::Cursor;
use crate::records::{STORAGE_CREATE, TransactionEnd, read_relation};
use crate::slru::TransactionStatus;
use anyhow::Result;
use layers::{Batch, VersionKind};
use pg_abi::MajorVersion;
use pg_wal::{FieldReader, Record, ResourceManager};
use rustc_hash::FxHashMap;
use types::changes::Change;
use types::{Lsn, RelationId, encoding::append_value};

pub(crate) struct SegmentWriter {
    version: MajorVersion,
    header: Header,
    last_commit_lsn: Lsn,
    /// The effects in this segment of each open transaction and subtransaction.
    open: FxHashMap<u32, Vec<Effect>>,
    /// Empty lists, which the next transactions reuse.
    spare_lists: Vec<Vec<Effect>>,
    commits: PartEncoder,
    provenance: PartEncoder,
}

#[derive(Default)]
struct PartEncoder {
    relations: Vec<RelationId>,
    relation_indexes: FxHashMap<RelationId, u32>,
    entries: Vec<u8>,
    /// Those of the next entry.
    effects: Vec<u8>,
}

impl PartEncoder {
    #[inline]
    fn add_entry(&mut self, xid_offset: i32, effects: &[Effect]) {
        self.effects.clear();
        for effect in effects {
            let entry = self.relation_indexes.entry(effect.get_relation());
            let index = entry.or_insert_with_key(|relation| {
                self.relations.push(*relation);
                self.relations.len() as u32 - 1
            });
            effect.encode(*index, &mut self.effects);
        }
        append_value(&mut self.entries, &xid_offset);
        append_bytes(&mut self.entries, &self.effects);
    }

    fn finish_part(&mut self, header: &Header, output: &mut Vec<u8>) {
        append_value(output, &(header, &self.relations));
        append_bytes(output, &self.entries);
        self.relations.clear();
        self.relation_indexes.clear();
        self.entries.clear();
    }
}

fn build_header(start: &Cursor) -> Header {
    Header {
        start_lsn: start.point.lsn,
        wal_bytes: 0,
        commit_distance: start.point.lsn.bytes_since(start.last_commit.lsn),
        next_full_xid: start.counters.next_full_xid,
        max_commit_time: start.point.max_commit_time,
        min_time_offset: 0,
    }
}

impl SegmentWriter {
    pub fn new(version: MajorVersion, start: &Cursor) -> Self {
        Self {
            version,
            header: build_header(start),
            last_commit_lsn: start.last_commit.lsn,
            open: FxHashMap::default(),
            spare_lists: Vec::new(),
            commits: PartEncoder::default(),
            provenance: PartEncoder::default(),
        }
    }

    /// Finishes the segment if the next record, which ends at `end_lsn`, belongs to another key.
    #[inline]
    pub fn finish_segment_before(&mut self, end_lsn: Lsn, cursor: &Cursor, batch: &mut Batch) {
        if get_key_index(end_lsn) != get_key_index(self.header.get_end_lsn()) {
            self.finish_segment(cursor, batch);
        }
    }

    #[inline]
    pub fn advance_to(&mut self, end_lsn: Lsn) {
        self.header.wal_bytes = end_lsn.bytes_since(self.header.start_lsn);
    }

    #[inline]
    pub fn add_record(&mut self, record: &Record) -> Result<()> {
        match record.resource_manager {
            ResourceManager::Heap | ResourceManager::Heap2 => {
                pg_redo::visit_row_changes(record, |change| self.add_change(record.xid, change));
            }
            ResourceManager::Transaction => {
                if let Some(end) = TransactionEnd::parse(self.version, record)? {
                    self.end_transaction(record, &end)?;
                }
            }
            ResourceManager::Storage if record.info == STORAGE_CREATE && record.xid != 0 => {
                let relation = read_relation(&mut FieldReader::new(record.main_data))?;
                self.get_effects(record.xid)
                    .push(Effect::CreateFile(relation));
            }
            ResourceManager::Xlog if record.is_provenance() => {
                let word_count = record.end_lsn.bytes_since(self.header.start_lsn) / WORD_BYTES;
                let entries = &mut self.provenance.entries;
                append_value(
                    entries,
                    &(word_count, self.header.get_xid_offset(record.xid)),
                );
                append_bytes(entries, record.main_data);
            }
            _ => {}
        }
        self.advance_to(record.end_lsn);
        Ok(())
    }

    #[inline]
    fn get_effects(&mut self, xid: u32) -> &mut Vec<Effect> {
        let entry = self.open.entry(xid);
        entry.or_insert_with(|| self.spare_lists.pop().unwrap_or_default())
    }

    #[inline]
    pub fn add_change(&mut self, xid: u32, change: Change) {
        let effects = self.get_effects(xid);
        if let Some(Effect::Rows(last)) = effects.last_mut()
            && last.try_extend(&change)
        {
            return;
        }
        effects.push(Effect::Rows(change));
    }

    fn end_transaction(&mut self, record: &Record, end: &TransactionEnd) -> Result<()> {
        let is_commit = end.status == TransactionStatus::Committed;
        if is_commit {
            self.add_commit_entry(record, end);
            for relation in end.iter_dropped_relations() {
                self.get_effects(record.xid)
                    .push(Effect::DropFile(relation?));
            }
        }
        for xid in end.iter_xids() {
            let mut effects = self.open.remove(&xid).unwrap_or_default();
            if is_commit {
                self.commits
                    .add_entry(self.header.get_xid_offset(xid), &effects);
            }
            effects.clear();
            self.spare_lists.push(effects);
        }
        Ok(())
    }

    fn add_commit_entry(&mut self, record: &Record, end: &TransactionEnd) {
        let (before, header) = (self.header.get_end_lsn(), &mut self.header);
        let time_offset = end.time.0.wrapping_sub(header.max_commit_time.0);
        header.min_time_offset = header.min_time_offset.min(time_offset);
        let entry = CommitEntry {
            gap_word_count: before.bytes_since(self.last_commit_lsn) / WORD_BYTES,
            record_word_count: record.end_lsn.bytes_since(before) / WORD_BYTES,
            time_offset,
            subtransaction_count: end.iter_xids().count() - 1,
            database: (!end.invalidations.is_empty()).then_some(end.database),
        };
        append_value(&mut self.commits.entries, &entry);
        self.last_commit_lsn = record.end_lsn;
    }

    /// Stores the segment, and starts the next one at `cursor`. The version's LSN is just past the
    /// segment's start, so that a branch which starts within the segment sees it.
    pub fn finish_segment(&mut self, cursor: &Cursor, batch: &mut Batch) {
        if self.header.wal_bytes == 0 {
            return;
        }
        let (key_index, lsn) = (get_key_index(cursor.point.lsn), self.header.start_lsn + 1);
        for part in Part::ALL {
            let encode = |output: &mut Vec<u8>| self.encode_part(part, output);
            batch.push_with(part.build_key(key_index), lsn, VersionKind::Delta, encode);
        }
        self.header = build_header(cursor);
        self.spare_lists.clear();
    }

    /// Moves `part` to `output`.
    pub(super) fn encode_part(&mut self, part: Part, output: &mut Vec<u8>) {
        match part {
            Part::Commits => return self.commits.finish_part(&self.header, output),
            Part::Provenance => return self.provenance.finish_part(&self.header, output),
            Part::OpenTransactions => {}
        }
        let mut open = Vec::from_iter(self.open.drain());
        open.sort_unstable_by_key(|(xid, _)| *xid);
        let mut encoder = PartEncoder::default();
        for (xid, effects) in open {
            encoder.add_entry(self.header.get_xid_offset(xid), &effects);
        }
        encoder.finish_part(&self.header, output);
    }
}
