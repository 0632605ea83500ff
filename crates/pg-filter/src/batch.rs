//! The encoding of one shard's share of a range of WAL: postcard entries in one zstd frame.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use pg_wal::{Record, layout};
use serde::{Deserialize, Serialize};
use std::{cell::RefCell, mem::offset_of};
use types::changes::{Change, Operation};
use types::{Fork, Lsn, RelationId, encoding::append_value};
use zstd::bulk::{Compressor, Decompressor};

const WORD_BYTES: u64 = 8;
const INSERT_SLOT_COUNT: usize = 64;
const COMPRESSION_LEVEL: i32 = 1;

// Creating a context executes CPUID, which in a virtual machine takes longer than a small batch.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(COMPRESSION_LEVEL).expect("zstd must allocate a context").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBatch {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// The start of the record before the range.
    pub previous_record_lsn: Lsn,
    /// The start of the range's last record, which may belong to another shard.
    pub last_record_lsn: Lsn,
    pub uncompressed_length: u32,
    /// CRC-32C of `entries`, which replaces the checksums of the records.
    checksum: u32,
    pub entries: Bytes,
}

/// Lengths are in 8-byte words of the log. A gap holds records that the shard does not need.
#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Record {
        gap: u32,
        extent: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    Header {
        extent: u32,
        xid_difference: i32,
    },
    Change(Change),
    /// A header and a change that inserts the item after the last insert in `slot`.
    NextInsert {
        extent: u32,
        slot: u8,
    },
    Extension {
        gap: u32,
        fork: (RelationId, Fork),
        block: u32,
    },
    OmittedAborts {
        newest_xid: u32,
    },
}

pub enum Item<'a, 'b> {
    Record(&'a Record<'b>),
    /// For shard 0: a record that changes only other shards' blocks.
    Header {
        end_lsn: Lsn,
        xid: u32,
    },
    /// Rows that the record of the preceding header changes.
    Change {
        xid: u32,
        change: Change,
    },
    /// The record that ends at `lsn` writes another shard's block, which may extend `fork`.
    Extension {
        lsn: Lsn,
        fork: (RelationId, Fork),
        block: u32,
    },
    /// The rest of the batch can lack the abort of a transaction that is newer than `newest_xid`,
    /// unless it has a record about that transaction's deferred effects.
    OmittedAborts {
        newest_xid: u32,
    },
}

/// The state that the encoder and the decoder of a batch both keep.
struct CodecState {
    lsn: Lsn,
    /// That of the last `Entry::Header`.
    xid: u32,
    /// The expected next insert of recent transactions, indexed by their IDs.
    next_inserts: [Option<(u32, Change)>; INSERT_SLOT_COUNT],
}

impl CodecState {
    fn new(lsn: Lsn) -> Self {
        Self {
            lsn,
            xid: 0,
            next_inserts: [None; INSERT_SLOT_COUNT],
        }
    }

    #[inline]
    fn predict_insert(&mut self, xid: u32, mut change: Change) {
        if change.operation == Operation::Insert {
            change.first = change.first.add_items(change.row_count);
            self.next_inserts[xid as usize % INSERT_SLOT_COUNT] = Some((xid, change));
        }
    }

    /// Returns the distance in words.
    #[inline]
    fn advance_to(&mut self, lsn: Lsn) -> u32 {
        (lsn.bytes_since(std::mem::replace(&mut self.lsn, lsn)) / WORD_BYTES) as u32
    }

    #[inline]
    fn advance_by(&mut self, word_count: u32) -> Lsn {
        self.lsn = self.lsn + u64::from(word_count) * WORD_BYTES;
        self.lsn
    }
}

pub(crate) struct BatchEncoder {
    start_lsn: Lsn,
    state: CodecState,
    entries: Vec<u8>,
}

impl BatchEncoder {
    pub fn new(start_lsn: Lsn, capacity: usize) -> Self {
        Self {
            start_lsn,
            state: CodecState::new(start_lsn),
            entries: Vec::with_capacity(capacity),
        }
    }

    /// `bytes` are those of `record`.
    #[inline]
    pub fn push_record(&mut self, record: &Record, bytes: &[u8]) {
        let gap = self
            .state
            .advance_to(layout::get_boundary_before(record.start_lsn));
        let extent = self.state.advance_to(record.end_lsn);
        append_value(&mut self.entries, &Entry::Record { gap, extent, bytes });
        // The splitter has verified both fields, and they would not compress.
        let start = self.entries.len() - bytes.len();
        self.entries[start + offset_of!(pg_abi::XLogRecord, xl_prev)..][..8].fill(0);
        self.entries[start + offset_of!(pg_abi::XLogRecord, xl_crc)..][..4].fill(0);
    }

    /// `record` must directly follow the previous header or record.
    #[inline]
    pub fn push_header(&mut self, record: &Record, changes: &[Change]) {
        let (xid, extent) = (record.xid, self.state.advance_to(record.end_lsn));
        let slot = xid as usize % INSERT_SLOT_COUNT;
        if let [change] = *changes
            && self.state.next_inserts[slot] == Some((xid, change))
        {
            let slot = slot as u8;
            append_value(&mut self.entries, &Entry::NextInsert { extent, slot });
            return self.state.predict_insert(xid, change);
        }
        let xid_difference = xid.wrapping_sub(std::mem::replace(&mut self.state.xid, xid)) as i32;
        append_value(
            &mut self.entries,
            &Entry::Header {
                extent,
                xid_difference,
            },
        );
        for &change in changes {
            append_value(&mut self.entries, &Entry::Change(change));
            self.state.predict_insert(xid, change);
        }
    }

    pub fn push_extension(&mut self, lsn: Lsn, fork: (RelationId, Fork), block: u32) {
        let gap = self.state.advance_to(lsn);
        append_value(&mut self.entries, &Entry::Extension { gap, fork, block });
    }

    pub fn push_omitted_aborts(&mut self, newest_xid: u32) {
        append_value(&mut self.entries, &Entry::OmittedAborts { newest_xid });
    }

    pub fn finish_batch(
        self,
        previous_record_lsn: Lsn,
        last_record_lsn: Lsn,
        end_lsn: Lsn,
    ) -> Result<RecordBatch> {
        let entries = COMPRESSOR.with_borrow_mut(|it| it.compress(&self.entries))?;
        Ok(RecordBatch {
            start_lsn: self.start_lsn,
            end_lsn,
            previous_record_lsn,
            last_record_lsn,
            uncompressed_length: self.entries.len() as u32,
            checksum: crc_fast::crc32_iscsi(&entries),
            entries: Bytes::copy_from_slice(&entries),
        })
    }
}

impl RecordBatch {
    /// Calls `visit` for each item, in log order.
    #[inline]
    pub fn visit_items(&self, mut visit: impl FnMut(Item) -> Result<()>) -> Result<()> {
        let checksum = crc_fast::crc32_iscsi(&self.entries);
        ensure!(
            checksum == self.checksum,
            "the batch has checksum {checksum:#x}, expected {:#x}",
            self.checksum
        );
        let length = self.uncompressed_length as usize;
        let entries = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&self.entries, length))?;
        let (mut remaining, mut state) = (&entries[..], CodecState::new(self.start_lsn));
        while !remaining.is_empty() {
            let entry;
            (entry, remaining) = postcard::take_from_bytes(remaining)?;
            let (xid, change) = match entry {
                Entry::Record { gap, extent, bytes } => {
                    let start_lsn = layout::get_record_start(state.advance_by(gap));
                    let end_lsn = state.advance_by(extent);
                    Record::parse_with(bytes, start_lsn, end_lsn, |record| {
                        visit(Item::Record(record))
                    })??;
                    continue;
                }
                Entry::Header {
                    extent,
                    xid_difference,
                } => {
                    state.xid = state.xid.wrapping_add_signed(xid_difference);
                    let (xid, end_lsn) = (state.xid, state.advance_by(extent));
                    visit(Item::Header { end_lsn, xid })?;
                    continue;
                }
                Entry::Extension { gap, fork, block } => {
                    let lsn = state.advance_by(gap);
                    visit(Item::Extension { lsn, fork, block })?;
                    continue;
                }
                Entry::OmittedAborts { newest_xid } => {
                    visit(Item::OmittedAborts { newest_xid })?;
                    continue;
                }
                Entry::Change(change) => (state.xid, change),
                Entry::NextInsert { extent, slot } => {
                    let insert = state.next_inserts.get(usize::from(slot)).copied().flatten();
                    let (xid, change) = insert.context("an entry names an empty insert slot")?;
                    let end_lsn = state.advance_by(extent);
                    visit(Item::Header { end_lsn, xid })?;
                    (xid, change)
                }
            };
            state.predict_insert(xid, change);
            visit(Item::Change { xid, change })?;
        }
        Ok(())
    }
}
