//! Decides which shards need each record. It can start at any record boundary,
//! and does not depend on the major version of the log.

use crate::batch::{BatchEncoder, RecordBatch};
use crate::transaction_end::shorten_transaction_end;
use anyhow::{Context, Result};
use pg_abi::{MajorVersion, with_version};
use pg_wal::{Decoder, FieldReader, GLOBAL_TABLESPACE, Record, ResourceManager};
use rustc_hash::FxHashMap;
use types::changes::Change;
use types::{FileId, Fork, Lsn, RelationId, ShardId, is_earlier_id};

/// Bounds the memory and the time of one translation.
const BATCH_WAL_BYTES: u64 = 3 << 19;
/// A batch that leaves the sizes of more forks passes none of them on.
const KNOWN_FORK_COUNT_MAX: usize = 1024;
/// Every shard gets at least this many of a batch's aborts. One of them is almost always newer than
/// each transaction with deferred effects from an earlier batch. Otherwise the shard reads the
/// unfiltered log, as does a page node of release 5a2e65e after any omission.
const BROADCAST_ABORTS_MIN: usize = 64;

type ForkId = (RelationId, Fork);

/// Block counts that forks have at least, at one LSN of one log. Every shard that has ingested the
/// log up to that LSN knows them, from whichever batches or WAL. The default is right at any LSN.
#[derive(Default)]
pub struct KnownForkSizes(FxHashMap<ForkId, u32>);

/// Returns the consecutive batches of each shard. `wal` starts at the record boundary `start_lsn`
/// and ends on one. Fails if any record is invalid.
pub fn split_wal(start_lsn: Lsn, wal: &[u8], shard_count: u8) -> Result<Vec<Vec<RecordBatch>>> {
    let sizes = KnownForkSizes::default();
    Ok(continue_split(start_lsn, wal, shard_count, sizes)?.0)
}

/// Like [`split_wal`], with the `sizes` at `start_lsn`. Also returns those at the end of `wal`.
pub fn continue_split(
    start_lsn: Lsn,
    wal: &[u8],
    shard_count: u8,
    mut sizes: KnownForkSizes,
) -> Result<(Vec<Vec<RecordBatch>>, KnownForkSizes)> {
    anyhow::ensure!(
        shard_count.is_power_of_two(),
        "shard_count {shard_count} is not a power of two"
    );
    let mut batches = vec![Vec::new(); shard_count.into()];
    let mut decoder = Decoder::new(start_lsn, wal);
    let capacity = wal.len().min(BATCH_WAL_BYTES as usize) / usize::from(shard_count);
    let mut splitter = None::<Splitter>;
    while decoder.get_boundary() < start_lsn + wal.len() as u64 {
        let boundary = decoder.get_boundary();
        let add_record = |record: &Record, bytes: &[u8]| {
            // A database copy reads the results of all earlier records, so it is translated alone.
            let is_alone = record.resource_manager == ResourceManager::Database;
            if is_alone {
                finish_batches(&mut splitter, &mut batches, &mut sizes)?;
            }
            let open = splitter.get_or_insert_with(|| Splitter {
                encoders: (0..shard_count)
                    .map(|_| BatchEncoder::new(boundary, capacity))
                    .collect(),
                start_lsn: boundary,
                previous_record_lsn: record.previous_lsn,
                known_block_counts: std::mem::take(&mut sizes.0),
                ..Splitter::default()
            });
            open.add_record(record, bytes)?;
            if is_alone || record.end_lsn.bytes_since(open.start_lsn) >= BATCH_WAL_BYTES {
                finish_batches(&mut splitter, &mut batches, &mut sizes)?;
            }
            anyhow::Ok(())
        };
        decoder
            .visit_next_with_bytes(add_record)?
            .context("the log ends inside a record")??;
    }
    finish_batches(&mut splitter, &mut batches, &mut sizes)?;
    Ok((batches, sizes))
}

fn finish_batches(
    splitter: &mut Option<Splitter>,
    batches: &mut [Vec<RecordBatch>],
    sizes: &mut KnownForkSizes,
) -> Result<()> {
    if let Some(Splitter {
        encoders,
        previous_record_lsn,
        last_record_lsn,
        end_lsn,
        known_block_counts,
        ..
    }) = splitter.take()
    {
        if known_block_counts.capacity() <= KNOWN_FORK_COUNT_MAX {
            sizes.0 = known_block_counts;
        }
        for (encoder, batches) in encoders.into_iter().zip(batches) {
            batches.push(encoder.finish_batch(previous_record_lsn, last_record_lsn, end_lsn)?);
        }
    }
    Ok(())
}

/// The open batch of every shard.
#[derive(Default)]
struct Splitter {
    encoders: Vec<BatchEncoder>,
    start_lsn: Lsn,
    end_lsn: Lsn,
    previous_record_lsn: Lsn,
    last_record_lsn: Lsn,
    /// Every shard knows that a fork has at least this many blocks.
    known_block_counts: FxHashMap<ForkId, u32>,
    broadcast_abort_count: usize,
    /// The newest transaction of which every shard has got a record.
    newest_broadcast_xid: Option<u32>,
    has_omitted_aborts: bool,
    /// Those of the current record.
    extensions: Vec<(ForkId, u32)>,
    changes: Vec<Change>,
}

impl Splitter {
    #[inline]
    fn add_record(&mut self, record: &Record, bytes: &[u8]) -> Result<()> {
        (self.last_record_lsn, self.end_lsn) = (record.start_lsn, record.end_lsn);
        if is_needed_by_all_shards(record) {
            self.broadcast_record(record, bytes);
            return Ok(());
        }
        let shard_count = self.encoders.len() as u8;
        let mut recipient_mask =
            u128::from(record.blocks.is_empty() || may_insert_into_pg_class(record));
        self.extensions.clear();
        let mut add_block = |relation, fork, block| {
            let shard = ShardId::for_block(FileId::Relation(relation, fork), block, shard_count);
            recipient_mask |= 1 << shard.index;
            let block_count = self.known_block_counts.entry((relation, fork)).or_default();
            // Ingest ignores some pages of free-space maps, so they prove no size.
            if block >= *block_count || fork == Fork::FreeSpaceMap {
                *block_count = block + 1;
                self.extensions.push(((relation, fork), block));
            }
        };
        for block in &record.blocks {
            add_block(block.relation, block.fork, block.block_number);
        }
        // Finds the visibility-map pages that the record changes without naming them.
        pg_redo::for_each_implied_delta(record, &mut Vec::new(), |delta| {
            add_block(delta.relation, delta.fork, delta.block_number);
        })?;
        if recipient_mask & 1 == 0 {
            self.changes.clear();
            pg_redo::visit_row_changes(record, |change| self.changes.push(change));
            self.encoders[0].push_header(record, &self.changes);
        }
        for &(fork, block) in &self.extensions {
            for (index, encoder) in self.encoders.iter_mut().enumerate() {
                if recipient_mask >> index & 1 == 0 {
                    encoder.push_extension(record.end_lsn, fork, block);
                }
            }
        }
        while recipient_mask != 0 {
            self.encoders[recipient_mask.trailing_zeros() as usize].push_record(record, bytes);
            recipient_mask &= recipient_mask - 1;
        }
        Ok(())
    }

    /// An abort that removes no files matters to other shards than shard 0 only if its transaction
    /// has deferred effects. Every shard gets the records that defer them, so a newer transaction's
    /// abort is omitted. Each shard checks that for the effects from before the batch.
    fn broadcast_record(&mut self, record: &Record, bytes: &[u8]) {
        let is_newest = record.xid != 0
            && self
                .newest_broadcast_xid
                .is_none_or(|xid| is_earlier_id(xid, record.xid));
        if is_end_without_catalog_changes(record, pg_abi::XLOG_XACT_ABORT) {
            if let Some(newest_xid) = self.newest_broadcast_xid
                && is_newest
                && self.broadcast_abort_count >= BROADCAST_ABORTS_MIN
            {
                if !std::mem::replace(&mut self.has_omitted_aborts, true) {
                    for encoder in &mut self.encoders[1..] {
                        encoder.push_omitted_aborts(newest_xid);
                    }
                }
                return self.encoders[0].push_record(record, bytes);
            }
            self.broadcast_abort_count += 1;
        }
        if is_newest {
            self.newest_broadcast_xid = Some(record.xid);
        }
        // It may truncate or remove forks.
        self.known_block_counts.clear();
        self.encoders[0].push_record(record, bytes);
        let shortened = shorten_transaction_end(record, bytes);
        for encoder in &mut self.encoders[1..] {
            encoder.push_record(record, shortened.as_deref().unwrap_or(bytes));
        }
    }
}

/// Every shard keeps the list of databases and forks. Unknown kinds of records go to all shards.
#[inline]
fn is_needed_by_all_shards(record: &Record) -> bool {
    use ResourceManager::{Clog, Heap, LogicalMessage, Multixact, Standby, Transaction};
    match (record.resource_manager, record.blocks.first()) {
        // DROP DATABASE marks its row of `pg_database`.
        (Heap, Some(block)) => block.tablespace == GLOBAL_TABLESPACE,
        (_, Some(_)) | (Clog | Multixact | Standby | LogicalMessage, None) => false,
        // Only history reads the assignments of subtransactions.
        (Transaction, None)
            if u32::from(record.info) & pg_abi::XLOG_XACT_OPMASK
                == pg_abi::XLOG_XACT_ASSIGNMENT =>
        {
            false
        }
        (Transaction, None) => !is_end_without_catalog_changes(record, pg_abi::XLOG_XACT_COMMIT),
        (_, None) => !record.is_provenance(),
    }
}

/// A commit that creates or drops a database, or changes a relation map, has invalidations.
fn is_end_without_catalog_changes(record: &Record, operation: u32) -> bool {
    const CATALOG_FLAGS: u32 =
        pg_abi::XACT_XINFO_HAS_INVALS | pg_abi::v18::XACT_XINFO_HAS_RELFILELOCATORS;
    let (info, mut fields) = (u32::from(record.info), FieldReader::new(record.main_data));
    let flags = fields.read_i64().and_then(|_| fields.read_u32());
    record.resource_manager == ResourceManager::Transaction
        && info & pg_abi::XLOG_XACT_OPMASK == operation
        && (info & pg_abi::XLOG_XACT_HAS_INFO == 0
            || flags.is_ok_and(|flags| flags & CATALOG_FLAGS == 0))
}

/// History reads the new rows of `pg_class`. Its file number can change, but not its column count.
#[inline]
fn may_insert_into_pg_class(record: &Record) -> bool {
    let column_counts =
        MajorVersion::ALL.map(|version| with_version!(version, abi => abi::Natts_pg_class as u8));
    let operation = u32::from(record.info) & pg_abi::XLOG_HEAP_OPMASK;
    (record.resource_manager, operation) == (ResourceManager::Heap, pg_abi::XLOG_HEAP_INSERT)
        && record
            .blocks
            .first()
            .and_then(|block| block.data.first())
            .is_some_and(|count| column_counts.contains(count))
}
