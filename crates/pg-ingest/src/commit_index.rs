//! Finds the cut for a time: the end of the commit before the first commit stamped later.
//!
//! Commit timestamps are not in log order, but their running maximum is, and it first exceeds a
//! time at the first commit stamped later. Each chunk of the record index over which the maximum
//! rises has one entry. The entry is stored in the smallest aligned time bucket that contains both
//! the old and the new maximum, so the entry for a time is in one of the six buckets that contain
//! that time, however long the branch was idle. One parallel read therefore finds the chunk.
//!
//! The entries only shorten the search. The answer comes from the record index.

use crate::key::{self, Kind};
use crate::record_index::{CHUNK_WAL_BYTES, ChunkReader};
use crate::{BranchReader, Error, Result};
use layers::{Batch, VersionKind};
use types::{Key, LogPoint, Lsn, Timestamp};

pub(crate) use types::changes::COMMIT_REORDERING_MAX;

/// Bucket widths as powers of two of microseconds: 1 s, 4.5 min, 19 h, 204 days, 143 years, all.
const BUCKET_SHIFTS: [u32; 6] = [20, 28, 36, 44, 52, 63];

/// The new maximum commit time (8) and the end of the chunk's last commit (8), little-endian.
const ENTRY_BYTES: usize = 16;

/// Without an entry, because it expired, the search would read the whole record index. It ends once
/// it has passed both limits: an entry leads to within one chunk's length of the cut, but a rebuild
/// may have split that chunk into any number of smaller ones.
const CHUNK_READS_MAX: usize = 64;
const SEARCHED_WAL_BYTES_MAX: u64 = 2 * CHUNK_WAL_BYTES;

fn build_bucket_key(shift: u32, time: Timestamp) -> Key {
    Kind::CommitIndex.build_key(u128::from(shift) << 64 | (time.0.max(0) >> shift) as u128)
}

pub(crate) fn push_entry(old_maximum: Timestamp, last_commit: LogPoint, batch: &mut Batch) {
    let new_maximum = last_commit.max_commit_time;
    let common_bucket = BUCKET_SHIFTS.into_iter().find_map(|shift| {
        let key = build_bucket_key(shift, new_maximum);
        (key == build_bucket_key(shift, old_maximum)).then_some(key)
    });
    if let Some(key) = common_bucket
        && new_maximum > old_maximum
    {
        let entry = [new_maximum.0.to_le_bytes(), last_commit.lsn.0.to_le_bytes()];
        batch.push_version(
            key,
            last_commit.lsn,
            VersionKind::Delta,
            entry.as_flattened(),
        );
    }
}

/// Deletes the buckets that end before `time`.
pub(crate) fn expire_entries(time: Timestamp, lsn: Lsn, batch: &mut Batch) {
    for shift in BUCKET_SHIFTS {
        let first_key = build_bucket_key(shift, Timestamp::ZERO);
        let retained_key = build_bucket_key(shift, time);
        if first_key < retained_key {
            batch.delete_range(first_key..=Key(retained_key.0 - 1), lsn);
        }
    }
}

impl BranchReader {
    /// Returns the cut for `time` in the branch's own log up to the ingested position
    /// `through_lsn`, or the branch point if no own commit precedes the cut.
    pub async fn find_cut(&self, time: Timestamp, through_lsn: Lsn) -> Result<LogPoint> {
        let lsn = self.estimate_cut(time, through_lsn).await?;
        self.refine_cut(time, lsn).await
    }

    /// Returns a position at most one chunk past the first commit stamped after `time`.
    pub async fn estimate_cut(&self, time: Timestamp, through_lsn: Lsn) -> Result<Lsn> {
        if through_lsn <= self.start.lsn || time < self.start.max_commit_time {
            return Ok(self.start.lsn);
        }
        self.read_commit_index(time, through_lsn).await
    }

    /// Returns a record boundary at or after the lineage's first commit stamped after `time`.
    pub(crate) async fn read_commit_index(&self, time: Timestamp, through_lsn: Lsn) -> Result<Lsn> {
        let keys = BUCKET_SHIFTS.map(|shift| build_bucket_key(shift, time));
        let buckets = self.read_values(&keys, through_lsn).await?;
        let entries = buckets
            .iter()
            .flat_map(|bucket| bucket.as_chunks::<ENTRY_BYTES>().0);
        let later_lsns = entries.filter_map(|entry| {
            let entry = u128::from_le_bytes(*entry);
            (entry as i64 > time.0).then_some(Lsn((entry >> 64) as u64))
        });
        Ok(later_lsns.fold(through_lsn, Lsn::min))
    }

    /// Returns the cut for `time`, given the result `lsn` of [`Self::estimate_cut`].
    pub async fn refine_cut(&self, time: Timestamp, mut lsn: Lsn) -> Result<LogPoint> {
        let (mut read_count, mut searched_bytes) = (0, 0);
        while read_count < CHUNK_READS_MAX || searched_bytes <= SEARCHED_WAL_BYTES_MAX {
            if lsn <= self.start.lsn {
                return Ok(self.start);
            }
            let value = self.read_value(key::RECORD_INDEX, lsn).await?;
            let chunk = ChunkReader::new(&value)?;
            if chunk.cursor.point.max_commit_time > time {
                read_count += 1;
                // A chunk's last record can have any length.
                searched_bytes += lsn
                    .bytes_since(chunk.cursor.point.lsn)
                    .clamp(1, CHUNK_WAL_BYTES);
                lsn = chunk.cursor.point.lsn;
                continue;
            }
            let cursor = chunk.replay_through(lsn, time)?;
            let is_own_commit = cursor.last_commit.lsn > self.start.lsn;
            return Ok(if is_own_commit {
                cursor.last_commit
            } else {
                self.start
            });
        }
        Err(Error::TimeExpired(time))
    }
}
