//! The `ACCESS EXCLUSIVE` locks and the subtransaction assignments, by transaction ID. No I/O.
//!
//! One key holds those of a few consecutive IDs, so no value grows with the rate of the log or with
//! the length of a transaction. A reader needs only the keys of the IDs that still run.

use crate::cursor::Counters;
use crate::key::Kind;
use anyhow::{Result, ensure};
use layers::{Batch, VersionKind};
use types::{Key, Lsn};

const XIDS_PER_BUCKET: u64 = 64;
/// The lower bits of a key. The others are the LSN of the writer's shutdown checkpoint, because a
/// writer assigns again the IDs that no record header of its predecessor had.
const INDEX_BITS: u32 = 56;

/// A transaction and either the database and relation that it locks, or its top-level transaction
/// and [`NO_RELATION`]. Stored as little-endian words.
pub(crate) type Entry = [u32; 3];
pub(crate) const NO_RELATION: u32 = 0;

fn build_key(shutdown_lsn: Lsn, index: u64) -> Key {
    let index = index & ((1 << INDEX_BITS) - 1);
    Kind::TransactionBucket.build_key(u128::from(shutdown_lsn.0) << INDEX_BITS | u128::from(index))
}

/// `xid` must be within 2^31 of the next transaction ID.
pub(crate) fn build_bucket_key(counters: &Counters, xid: u32) -> Key {
    let distance = xid.wrapping_sub(counters.next_full_xid as u32) as i32;
    let full_xid = (counters.next_full_xid).saturating_add_signed(distance.into());
    build_key(counters.shutdown_lsn, full_xid / XIDS_PER_BUCKET)
}

pub(crate) fn decode_entries(value: &[u8]) -> Result<impl Iterator<Item = Entry>> {
    let (entries, rest) = value.as_chunks::<{ size_of::<Entry>() }>();
    ensure!(rest.is_empty(), "a bucket has {} bytes", value.len());
    Ok(entries.iter().map(|entry| {
        let words = entry.as_chunks().0;
        std::array::from_fn(|index| u32::from_le_bytes(words[index]))
    }))
}

fn encode_entries(entries: &[Entry], output: &mut Vec<u8>) {
    output.extend(
        entries
            .as_flattened()
            .iter()
            .flat_map(|it| it.to_le_bytes()),
    );
}

/// Removes duplicates, because PostgreSQL logs every held lock again with each running-transactions record.
pub(crate) fn merge_buckets<'a>(values: impl Iterator<Item = &'a [u8]>) -> Result<Vec<u8>> {
    let (mut entries, mut output) = (Vec::new(), Vec::new());
    for value in values {
        entries.extend(decode_entries(value)?);
    }
    entries.sort_unstable();
    entries.dedup();
    encode_entries(&entries, &mut output);
    Ok(output)
}

/// Its state only saves tombstones, so it need not survive a restart of ingest.
pub(crate) struct BucketWriter {
    /// This writer has deleted every lower key.
    retained_start: Key,
    /// It has written no key from this one on.
    written_end: Key,
}

impl BucketWriter {
    pub fn new() -> Self {
        let first_key = build_key(Lsn::ZERO, 0);
        Self {
            retained_start: first_key,
            written_end: first_key,
        }
    }

    pub fn push_entries(
        &mut self,
        entries: &[Entry],
        counters: &Counters,
        lsn: Lsn,
        batch: &mut Batch,
    ) {
        let get_key = |entry: &Entry| build_bucket_key(counters, entry[0]);
        for group in entries.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let key = get_key(&group[0]);
            self.written_end = self.written_end.max(Key(key.0 + 1));
            batch.push_with(key, lsn, VersionKind::Delta, |output| {
                encode_entries(group, output)
            });
        }
    }

    /// Deletes the buckets below that of `oldest_xid`, or with `None` all of the current writer's.
    pub fn delete_ended(
        &mut self,
        oldest_xid: Option<u32>,
        counters: &Counters,
        lsn: Lsn,
        batch: &mut Batch,
    ) {
        let end = match oldest_xid {
            Some(xid) => build_bucket_key(counters, xid),
            None => build_key(counters.shutdown_lsn + 1, 0),
        };
        if self.retained_start < end.min(self.written_end) {
            batch.delete_range(self.retained_start..=Key(end.0 - 1), lsn);
            self.retained_start = end;
        }
    }
}
