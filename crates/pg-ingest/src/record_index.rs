//! The [`Cursor`] at every record boundary, at about two bytes per record.
//!
//! The log is divided into chunks, and each is one version of one key. A chunk's version has the
//! LSN just past the chunk's start, so a read at any position inside the chunk finds it. The value
//! is the cursor at the start and one entry per record, all in postcard's variable-length integers:
//!
//! - the record's extent in 8-byte words, shifted left by one, with bit 0 set if more follows;
//! - a mask: bit 0 for a commit, and bit `1 + i` if counter `i` changed;
//! - for a commit, the increase of the maximum commit time; then each changed counter's increase.

use crate::cursor::{COUNTER_COUNT, Counters, Cursor};
use crate::{Error, Result, commit_index, key};
use layers::{Batch, VersionKind};
use pg_wal::layout;
use types::{LogPoint, Lsn, Timestamp, encoding::append_value};

/// Bounds the entries that one lookup replays.
pub(crate) const CHUNK_WAL_BYTES: u64 = 256 << 10;
const COMMIT_BIT: u64 = 1;

fn take_value<T: serde::de::DeserializeOwned>(input: &mut &[u8]) -> Result<T> {
    let (value, remaining) = postcard::take_from_bytes(input)
        .map_err(|error| Error::for_value("record index", error))?;
    *input = remaining;
    Ok(value)
}

pub(crate) fn encode_empty_chunk(start: &Cursor) -> Vec<u8> {
    let mut value = Vec::new();
    append_value(&mut value, start);
    value
}

/// Builds chunks, and the commit-time index that points to them.
pub(crate) struct ChunkWriter {
    start: LogPoint,
    previous: Cursor,
    pub value: Vec<u8>,
}

impl ChunkWriter {
    pub fn new(start: Cursor) -> Self {
        Self {
            start: start.point,
            previous: start,
            value: encode_empty_chunk(&start),
        }
    }

    /// `cursor` is the state after the next record.
    #[inline]
    pub fn add_record(&mut self, cursor: &Cursor, batch: &mut Batch) {
        self.push_entry(cursor);
        if cursor.point.lsn.bytes_since(self.start.lsn) >= CHUNK_WAL_BYTES {
            self.finish_chunk(batch);
        }
    }

    /// Like [`Self::add_record`], but never finishes the chunk.
    #[inline(always)]
    pub fn push_entry(&mut self, cursor: &Cursor) {
        let word_count = cursor.point.lsn.bytes_since(self.previous.point.lsn) / 8;
        let is_commit = cursor.last_commit.lsn == cursor.point.lsn;
        let has_changes = is_commit || cursor.counters != self.previous.counters;
        append_value(&mut self.value, &(word_count << 1 | u64::from(has_changes)));
        if has_changes {
            self.push_changes(cursor, is_commit);
        }
        self.previous = *cursor;
    }

    fn push_changes(&mut self, cursor: &Cursor, is_commit: bool) {
        let (old, new) = (
            self.previous.counters.to_array(),
            cursor.counters.to_array(),
        );
        let changed_indexes = (0..COUNTER_COUNT).filter(|&index| old[index] != new[index]);
        let mask: u64 = changed_indexes.clone().map(|index| 2 << index).sum();
        append_value(&mut self.value, &(mask | u64::from(is_commit)));
        if is_commit {
            let increase = cursor.point.max_commit_time.0 - self.previous.point.max_commit_time.0;
            append_value(&mut self.value, &(increase as u64));
        }
        for index in changed_indexes {
            append_value(&mut self.value, &new[index].wrapping_sub(old[index]));
        }
    }

    pub fn finish_chunk(&mut self, batch: &mut Batch) {
        if self.previous.point.lsn == self.start.lsn {
            return;
        }
        let lsn = self.start.lsn + 1;
        batch.push_version(key::RECORD_INDEX, lsn, VersionKind::Image, &self.value);
        commit_index::push_entry(self.start.max_commit_time, self.previous.last_commit, batch);
        self.start = self.previous.point;
        self.value.clear();
        append_value(&mut self.value, &self.previous);
    }
}

/// Replays a stored chunk.
pub(crate) struct ChunkReader<'a> {
    pub cursor: Cursor,
    entries: &'a [u8],
}

impl<'a> ChunkReader<'a> {
    pub fn new(mut value: &'a [u8]) -> Result<Self> {
        Ok(Self {
            cursor: take_value(&mut value)?,
            entries: value,
        })
    }

    /// Returns the cursor before the first record that ends after `lsn` or commits after `time`.
    /// Fails if the chunk ends before either, since the answer would then be too early.
    pub fn replay_through(mut self, lsn: Lsn, time: Timestamp) -> Result<Cursor> {
        while !self.entries.is_empty() {
            let next = self.decode_entry()?;
            if next.point.lsn > lsn || next.point.max_commit_time > time {
                return Ok(self.cursor);
            }
            self.cursor = next;
        }
        let end_lsn = self.cursor.point.lsn;
        if end_lsn < lsn {
            let reason = format!("no chunk covers the log from {end_lsn} to {lsn}");
            return Err(Error::for_value("record index", reason));
        }
        Ok(self.cursor)
    }

    fn decode_entry(&mut self) -> Result<Cursor> {
        let mut cursor = self.cursor;
        let header: u64 = take_value(&mut self.entries)?;
        let point = &mut cursor.point;
        point.last_record_lsn = layout::get_record_start(point.lsn);
        point.lsn = Lsn(point.lsn.0.wrapping_add(header >> 1 << 3));
        if header & 1 == 0 {
            return Ok(cursor);
        }
        let mask: u64 = take_value(&mut self.entries)?;
        if mask & COMMIT_BIT != 0 {
            let increase = take_value(&mut self.entries)?;
            point.max_commit_time.0 = point.max_commit_time.0.wrapping_add_unsigned(increase);
            cursor.last_commit = *point;
        }
        let mut counters = cursor.counters.to_array();
        for (index, counter) in counters.iter_mut().enumerate() {
            if mask & 2 << index != 0 {
                *counter = counter.wrapping_add(take_value(&mut self.entries)?);
            }
        }
        cursor.counters = Counters::from_array(counters);
        Ok(cursor)
    }
}
