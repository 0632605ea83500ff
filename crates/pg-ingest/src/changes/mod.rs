//! The change index: every commit, with the row versions that it removed and added.
//!
//! Shard 0 divides the log into segments and stores three parts for each. One lists the segment's
//! commits with their changes in that segment. Another, much smaller, has the changes of the
//! transactions that are still open at its end. The third has its provenance records. The writer keeps
//! no state between segments, so a segment that is not stored is computed from the log.
//! `docs/internals/history.md` has the design.

mod blocks;
mod collector;
mod format;
mod outcomes;
mod provenance;
mod resolve;
mod runs;
mod scanner;
mod writer;

pub(crate) use collector::{RowCounts, STATISTICS_FILE_NUMBERS};
pub(crate) use resolve::{ChangeIndex, CountedSlice};
pub use scanner::LogSource;
pub(crate) use writer::SegmentWriter;

use crate::key::Kind;
use layers::Batch;
use types::{Key, Lsn};

/// One key holds the segments whose records end in the same aligned range of this length.
const WAL_BYTES_PER_KEY: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Commits,
    OpenTransactions,
    /// Missing where release c1fd502 or an earlier one has ingested.
    Provenance,
}

impl Part {
    const ALL: [Self; 3] = [Self::Commits, Self::OpenTransactions, Self::Provenance];

    fn build_key(self, key_index: u64) -> Key {
        Kind::ChangeIndex.build_key((self as u128) << 64 | u128::from(key_index))
    }
}

#[inline]
fn get_key_index(end_lsn: Lsn) -> u64 {
    end_lsn.0 / WAL_BYTES_PER_KEY
}

/// Deletes the keys whose segments all end before `horizon`.
pub(crate) fn expire_segments(horizon: Lsn, lsn: Lsn, batch: &mut Batch) {
    if let Some(last_index) = get_key_index(horizon).checked_sub(1) {
        for part in Part::ALL {
            batch.delete_range(part.build_key(0)..=part.build_key(last_index), lsn);
        }
    }
}
