//! Turns WAL records into versions. No I/O.

mod database_records;
mod filtered_records;
mod transaction_records;
mod upgrade_records;

use crate::changes::SegmentWriter;
use crate::cursor::Cursor;
use crate::databases::Databases;
use crate::directory::{ForkId, RelationDirectory};
use crate::history::{Recorder, RecorderState, push_action_entry};
use crate::record_index::ChunkWriter;
use crate::records::{STORAGE_CREATE, check_consumed, check_tablespace, read_relation};
use crate::slru::SlruWriter;
use crate::transaction_buckets::BucketWriter;
use crate::{BranchReader, Error, key, slot_table};
use anyhow::{Context, Result, bail};
use layers::{Batch, VersionKind};
use pg_abi::MajorVersion;
use pg_redo::PageDelta;
use pg_wal::{BlockReference, Decoder, FieldReader, Record, ResourceManager};
use types::{FileId, Fork, Lsn, RelationId, ShardId};

const STORAGE_TRUNCATE: u8 = pg_abi::XLOG_SMGR_TRUNCATE as u8;
const TRUNCATES_HEAP: u32 = pg_abi::SMGR_TRUNCATE_HEAP;
const TRUNCATES_VISIBILITY_MAP: u32 = pg_abi::SMGR_TRUNCATE_VM;

/// The state of one shard at its ingest position. After an error it must be discarded, together
/// with the batch.
pub(crate) struct Translator {
    version: MajorVersion,
    shard: ShardId,
    /// On other shards than shard 0, only the log position is meaningful.
    pub cursor: Cursor,
    directory: RelationDirectory,
    databases: Databases,
    /// Present on shard 0.
    record_index: Option<ChunkWriter>,
    /// Present on shard 0.
    pub history: Option<Recorder>,
    /// Present on shard 0.
    change_index: Option<SegmentWriter>,
    transaction_buckets: BucketWriter,
    format: types::ClusterFormat,
    buffer: Vec<u8>,
}

impl Translator {
    pub fn new(
        reader: &BranchReader,
        cursor: Cursor,
        directory: RelationDirectory,
        databases: Databases,
        history: RecorderState,
    ) -> Self {
        let (version, shard, format) =
            (reader.template.version, reader.shard, reader.format.clone());
        Self {
            history: (shard.index == 0)
                .then(|| Recorder::new(version, format, history, &databases)),
            version,
            shard,
            cursor,
            directory,
            databases,
            record_index: (shard.index == 0).then(|| ChunkWriter::new(cursor)),
            change_index: (shard.index == 0).then(|| SegmentWriter::new(version, &cursor)),
            transaction_buckets: BucketWriter::new(),
            format: reader.format.clone(),
            buffer: Vec::new(),
        }
    }

    /// Translates the records at the front of `wal`, which starts at the cursor, until they cover
    /// `byte_limit` bytes. A database copy reads the results of all earlier records, so it is
    /// translated alone.
    pub fn translate_records(
        &mut self,
        wal: &[u8],
        byte_limit: u64,
        batch: &mut Batch,
    ) -> crate::Result<()> {
        let start = self.cursor.point;
        let mut decoder = Decoder::new(start.lsn, wal).with_previous_record(start.last_record_lsn);
        let mut is_copy = false;
        let byte_limit = byte_limit.min(wal.len() as u64);
        while !is_copy && self.cursor.point.lsn.bytes_since(start.lsn) < byte_limit {
            let boundary = self.cursor.point.lsn;
            let reject = |reason| Error::InvalidRecord { boundary, reason };
            let translate = |record: &Record| {
                is_copy = database_records::is_file_copy(record);
                if is_copy && boundary != start.lsn {
                    return Ok(false);
                }
                self.translate_record(record, batch)
                    .map_err(|error| describe_failure(record, error))?;
                Ok(true)
            };
            let is_translated = decoder
                .visit_next(translate)
                .map_err(|error| reject(error.cause.to_string()))?
                .ok_or_else(|| reject("the log ends inside the record".into()))?
                .map_err(reject)?;
            if !is_translated {
                break;
            }
        }
        self.finish_batch(batch);
        Ok(())
    }

    fn finish_batch(&mut self, batch: &mut Batch) {
        if let Some(record_index) = &mut self.record_index {
            record_index.finish_chunk(batch);
        }
        if let Some(history) = &mut self.history {
            history.finish_batch(batch);
        }
        if let Some(change_index) = &mut self.change_index {
            change_index.finish_segment(&self.cursor, batch);
        }
    }

    #[inline]
    fn translate_record(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        if let Some(change_index) = &mut self.change_index {
            change_index.finish_segment_before(record.end_lsn, &self.cursor, batch);
            change_index.add_record(record)?;
        }
        self.cursor
            .advance_past_record(record.start_lsn, record.end_lsn, record.xid);
        if !self.intercept_invalid_mark(record, batch)? {
            self.translate_pages(record, batch)?;
        }
        if record.blocks.is_empty()
            && self.shard.index == 0
            && self.format.supports(types::FormatVersion::V3)
        {
            let (counters, buckets) = (&self.cursor.counters, &mut self.transaction_buckets);
            crate::running_state::push_change(record, counters, &self.format, buckets, batch)?;
        }
        match record.resource_manager {
            _ if slot_table::is_slot_change(record) && self.shard.index == 0 => {
                slot_table::push_change(record, batch)?;
            }
            ResourceManager::Heap | ResourceManager::Heap2 => {
                if let Some(history) = &mut self.history {
                    pg_redo::visit_row_changes(record, |change| {
                        history.add_row_change(record.xid, change, Some(record))
                    });
                }
            }
            ResourceManager::Xlog if record.is_provenance() && self.history.is_some() => {
                push_action_entry(record, &self.format, batch);
            }
            ResourceManager::Xlog => self.translate_checkpoint(record, batch)?,
            ResourceManager::Transaction => self.translate_transaction(record, batch)?,
            ResourceManager::Clog => self.translate_status_record(record, batch)?,
            ResourceManager::Multixact => self.translate_multixact(record, batch)?,
            ResourceManager::Storage => self.translate_storage(record, batch)?,
            ResourceManager::RelationMap => self.translate_relation_map(record, batch)?,
            ResourceManager::Database => self.translate_database(record, batch)?,
            ResourceManager::Tablespace => bail!("tablespaces are not supported"),
            _ => {}
        }
        if let Some(record_index) = &mut self.record_index {
            record_index.add_record(&self.cursor, batch);
        }
        Ok(())
    }

    #[inline]
    fn translate_pages(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        let mut skipped_block_mask = 0;
        for block in &record.blocks {
            check_tablespace(block.tablespace, block.relation.database)?;
            skipped_block_mask |= u64::from(self.can_skip_block(block)) << block.id;
        }
        Ok(pg_redo::for_each_delta_except(
            self.version,
            record,
            skipped_block_mask,
            &mut self.buffer,
            |delta| {
                push_delta(
                    &mut self.directory,
                    self.shard,
                    delta,
                    record.end_lsn,
                    batch,
                );
            },
        )?)
    }

    /// Returns true for a block of another shard, unless it may extend its fork.
    #[inline]
    fn can_skip_block(&self, block: &BlockReference) -> bool {
        let (fork, block_number) = ((block.relation, block.fork), block.block_number);
        !owns_block(self.shard, fork, block_number)
            && Some(block_number) < self.directory.get_block_count(fork)
    }

    fn translate_storage(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        let mut fields = FieldReader::new(record.main_data);
        let lsn = record.end_lsn;
        match record.info {
            STORAGE_CREATE => {
                let relation = read_relation(&mut fields)?;
                let fork = key::decode_fork(fields.read_u32()?).context("unknown fork number")?;
                self.directory.create_fork((relation, fork), lsn, batch);
            }
            STORAGE_TRUNCATE => {
                let block_count = fields.read_u32()?;
                let relation = read_relation(&mut fields)?;
                let flags = fields.read_u32()?;
                if flags & TRUNCATES_HEAP != 0 {
                    self.directory
                        .truncate_fork((relation, Fork::Main), block_count, lsn, batch);
                }
                if flags & TRUNCATES_VISIBILITY_MAP != 0 {
                    self.truncate_visibility_map(relation, block_count, lsn, batch);
                }
            }
            _ => bail!("the record type is unknown"),
        }
        check_consumed(fields)
    }

    fn truncate_visibility_map(
        &mut self,
        relation: RelationId,
        heap_block_count: u32,
        lsn: Lsn,
        batch: &mut Batch,
    ) {
        let fork = (relation, Fork::VisibilityMap);
        let plan = pg_redo::plan_visibility_map_truncation(heap_block_count);
        if self.directory.get_block_count(fork).unwrap_or(0) < plan.block_count {
            return;
        }
        self.directory
            .truncate_fork(fork, plan.block_count, lsn, batch);
        let Some(bytes) = &plan.last_block_delta else {
            return;
        };
        let delta = PageDelta {
            relation,
            fork: Fork::VisibilityMap,
            block_number: plan.block_count - 1,
            initializes: false,
            bytes,
        };
        push_delta(&mut self.directory, self.shard, delta, lsn, batch);
    }

    /// Calls `write` on shard 0, which stores the SLRUs.
    #[inline]
    fn write_slru(&mut self, batch: &mut Batch, write: impl FnOnce(&mut SlruWriter)) {
        if self.shard.index == 0 {
            write(&mut SlruWriter {
                lsn: self.cursor.point.lsn,
                batch,
                buffer: &mut self.buffer,
            });
        }
    }
}

#[inline]
fn owns_block(shard: ShardId, (relation, fork): ForkId, block: u32) -> bool {
    shard.count == 1
        || ShardId::for_block(FileId::Relation(relation, fork), block, shard.count) == shard
}

fn describe_failure(record: &Record, error: anyhow::Error) -> String {
    let (manager, info) = (record.resource_manager, record.info);
    format!("{manager:?} record of type {info:#04x}: {error:#}")
}

/// Extends `fork` to include `block`. Returns false if the block must be ignored: a compute logs
/// free-space maps in the background, possibly just after the relation's removal.
#[inline]
fn include_block(
    directory: &mut RelationDirectory,
    fork: ForkId,
    block: u32,
    lsn: Lsn,
    batch: &mut Batch,
) -> bool {
    if fork.1 == Fork::FreeSpaceMap && directory.get_block_count((fork.0, Fork::Main)).is_none() {
        return false;
    }
    directory.include_block(fork, block, lsn, batch);
    true
}

#[inline]
fn push_delta(
    directory: &mut RelationDirectory,
    shard: ShardId,
    delta: PageDelta,
    lsn: Lsn,
    batch: &mut Batch,
) {
    let (fork, block) = ((delta.relation, delta.fork), delta.block_number);
    let file = FileId::Relation(delta.relation, delta.fork);
    if include_block(directory, fork, block, lsn, batch) && owns_block(shard, fork, block) {
        let kind = if delta.initializes {
            VersionKind::Initializer
        } else {
            VersionKind::Delta
        };
        batch.push_version(key::build_page_key(file, block), lsn, kind, delta.bytes);
    }
}
