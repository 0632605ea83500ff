//! The stored form of a segment of the change index. No I/O.

use crate::{Error, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::changes::{Change, Commit, Operation, Position};
use types::{Lsn, RelationId, Timestamp, encoding::append_value};

/// Record boundaries are multiples of this.
pub(super) const WORD_BYTES: u64 = 8;

/// An effect starts with its type in three bits, a flag, and the index of its relation.
const TYPE_MASK: u32 = 7;
const HAS_ROW_COUNT: u32 = 1 << 3;
const RELATION_INDEX_SHIFT: u32 = 4;

const INSERT: u32 = 0;
const DELETE: u32 = 1;
const UPDATE: u32 = 2;
const UPDATE_IN_BLOCK: u32 = 3;
const MOVE_OUT: u32 = 4;
const CANCEL_INSERT: u32 = 5;
const CREATE_FILE: u32 = 6;
const DROP_FILE: u32 = 7;

/// What a transaction did to one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Rows(Change),
    CreateFile(RelationId),
    DropFile(RelationId),
}

impl Effect {
    #[inline]
    pub fn get_relation(&self) -> RelationId {
        match *self {
            Self::Rows(change) => change.relation,
            Self::CreateFile(relation) | Self::DropFile(relation) => relation,
        }
    }

    #[inline]
    pub(super) fn encode(&self, relation_index: u32, output: &mut Vec<u8>) {
        let tag = relation_index << RELATION_INDEX_SHIFT;
        let change = match self {
            Self::Rows(change) => change,
            Self::CreateFile(_) => return append_value(output, &(tag | CREATE_FILE)),
            Self::DropFile(_) => return append_value(output, &(tag | DROP_FILE)),
        };
        let has_row_count = change.row_count != 1;
        let (tag, first) = (
            tag | (u32::from(has_row_count) * HAS_ROW_COUNT),
            change.first,
        );
        match change.operation {
            Operation::Insert => append_value(output, &(tag | INSERT, first)),
            Operation::Delete => append_value(output, &(tag | DELETE, first)),
            Operation::Update(new) if new.block == first.block => {
                append_value(output, &(tag | UPDATE_IN_BLOCK, first, new.item));
            }
            Operation::Update(new) => append_value(output, &(tag | UPDATE, first, new)),
            Operation::MoveOut => append_value(output, &(tag | MOVE_OUT, first)),
            Operation::CancelInsert => append_value(output, &(tag | CANCEL_INSERT, first)),
        }
        if has_row_count {
            append_value(output, &change.row_count);
        }
    }
}

/// All parts of a segment have the same header.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    pub start_lsn: Lsn,
    pub wal_bytes: u64,
    /// From the end of the last commit before the segment to its start.
    pub commit_distance: u64,
    /// No transaction with this or a later ID has a record before the segment.
    pub next_full_xid: u64,
    /// The latest stamp of the commits before the segment.
    pub max_commit_time: Timestamp,
    /// The lowest [`CommitEntry::time_offset`] in the segment, or 0 if that is lower.
    pub min_time_offset: i64,
}

impl Header {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.wal_bytes
    }

    pub fn get_time(&self, time_offset: i64) -> Timestamp {
        Timestamp(self.max_commit_time.0.wrapping_add(time_offset))
    }

    /// Open transactions are within 2^31 of the next ID, so the offset is exact across a wraparound.
    pub fn get_xid_offset(&self, xid: u32) -> i32 {
        xid.wrapping_sub(self.next_full_xid as u32) as i32
    }

    pub fn get_full_xid(&self, xid_offset: i32) -> u64 {
        self.next_full_xid.wrapping_add_signed(xid_offset.into())
    }
}

/// Followed by an entry for the transaction and one for each subtransaction. Such an entry is the
/// offset of its ID, and its effects.
#[derive(Serialize, Deserialize)]
pub(super) struct CommitEntry {
    /// From the end of the previous commit to the boundary before this one.
    pub gap_word_count: u64,
    pub record_word_count: u64,
    pub time_offset: i64,
    pub subtransaction_count: usize,
    /// Present if the commit has invalidation messages.
    pub database: Option<u32>,
}

/// One part of a segment.
#[derive(Clone)]
pub(super) struct Segment {
    pub header: Header,
    relations: Vec<RelationId>,
    entries: Bytes,
}

/// The effects of a transaction or subtransaction in one segment, decoded on demand.
#[derive(Clone)]
pub(crate) struct Effects<'a> {
    pub full_xid: u64,
    relations: &'a [RelationId],
    bytes: &'a [u8],
}

/// Appends `bytes` as postcard encodes a byte string.
#[inline]
pub(super) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_value(output, &bytes.len());
    output.extend_from_slice(bytes);
}

fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(reject_value)?;
    Ok(value)
}

fn reject_value(reason: impl std::fmt::Display) -> Error {
    Error::for_value("change index", reason)
}

impl Segment {
    /// Decodes the value of a key.
    pub fn decode_all(value: &Bytes, segments: &mut Vec<Self>) -> Result<()> {
        let mut input = &value[..];
        while !input.is_empty() {
            let (header, relations, entries) = take_value(&mut input)?;
            segments.push(Self {
                header,
                relations,
                entries: value.slice_ref(entries),
            });
        }
        Ok(())
    }

    /// Reads the part with the commits. The fields that follow from effects are not set yet.
    pub fn visit_commits(
        &self,
        mut visit: impl FnMut(Commit, &[Effects]) -> Result<()>,
    ) -> Result<()> {
        let (mut input, mut effects) = (&self.entries[..], Vec::new());
        let mut previous = Lsn(self.header.start_lsn.0 - self.header.commit_distance);
        while !input.is_empty() {
            let entry: CommitEntry = take_value(&mut input)?;
            effects.clear();
            for _ in 0..=entry.subtransaction_count {
                effects.push(self.take_effects(&mut input)?);
            }
            let before = previous + entry.gap_word_count * WORD_BYTES;
            let after = before + entry.record_word_count * WORD_BYTES;
            let commit = Commit {
                before,
                after,
                previous: std::mem::replace(&mut previous, after),
                time: self.header.get_time(entry.time_offset),
                full_xid: effects[0].full_xid,
                subtransactions: effects[1..].iter().map(|it| it.full_xid as u32).collect(),
                database: entry.database.unwrap_or(0),
                has_catalog_changes: entry.database.is_some(),
                ..Commit::default()
            };
            visit(commit, &effects)?;
        }
        Ok(())
    }

    /// Reads the part with the provenance records, and passes the transaction, the end and the main
    /// data of each.
    pub fn visit_provenance(&self, mut visit: impl FnMut(u64, Lsn, Bytes)) -> Result<()> {
        let mut input = &self.entries[..];
        while !input.is_empty() {
            let (word_count, xid_offset, bytes): (u64, i32, &[u8]) = take_value(&mut input)?;
            visit(
                self.header.get_full_xid(xid_offset),
                self.header.start_lsn + word_count * WORD_BYTES,
                self.entries.slice_ref(bytes),
            );
        }
        Ok(())
    }

    /// Reads the part with the open transactions.
    pub fn visit_open_transactions(
        &self,
        mut visit: impl FnMut(Effects) -> Result<()>,
    ) -> Result<()> {
        let mut input = &self.entries[..];
        while !input.is_empty() {
            visit(self.take_effects(&mut input)?)?;
        }
        Ok(())
    }

    fn take_effects<'a>(&'a self, input: &mut &'a [u8]) -> Result<Effects<'a>> {
        let (xid_offset, bytes) = take_value(input)?;
        Ok(Effects {
            full_xid: self.header.get_full_xid(xid_offset),
            relations: &self.relations,
            bytes,
        })
    }
}

impl Effects<'_> {
    fn decode_next(&mut self) -> Result<Effect> {
        let input = &mut self.bytes;
        let tag: u32 = take_value(input)?;
        let relation = self.relations.get((tag >> RELATION_INDEX_SHIFT) as usize);
        let relation = *relation.ok_or_else(|| reject_value("a relation index is out of range"))?;
        let first: Position = match tag & TYPE_MASK {
            CREATE_FILE => return Ok(Effect::CreateFile(relation)),
            DROP_FILE => return Ok(Effect::DropFile(relation)),
            _ => take_value(input)?,
        };
        let operation = match tag & TYPE_MASK {
            INSERT => Operation::Insert,
            DELETE => Operation::Delete,
            UPDATE => Operation::Update(take_value(input)?),
            UPDATE_IN_BLOCK => {
                let item = take_value(input)?;
                Operation::Update(Position { item, ..first })
            }
            MOVE_OUT => Operation::MoveOut,
            _ => Operation::CancelInsert,
        };
        let row_count = match tag & HAS_ROW_COUNT {
            0 => 1,
            _ => take_value(input)?,
        };
        Ok(Effect::Rows(Change {
            relation,
            operation,
            first,
            row_count,
        }))
    }
}

impl Iterator for Effects<'_> {
    type Item = Result<Effect>;

    fn next(&mut self) -> Option<Result<Effect>> {
        (!self.bytes.is_empty()).then(|| self.decode_next())
    }
}
