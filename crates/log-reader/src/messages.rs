//! The requests that a log node serves to readers.

use bytes::Bytes;
use pg_filter::RecordBatch;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::{BranchKey, Lsn, ShardId};

rpc::define_requests! {
    ReadCommitted => ReadOutcome,
    ReadArchivedRecords => Vec<RecordBatch>,
}

/// How long a log node holds a read for which it has no committed WAL.
pub const READ_WAIT_MAX: Duration = Duration::from_secs(5);

/// Any node may answer, member or not, because committed WAL never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommitted {
    pub key: BranchKey,
    /// A record boundary, which may lie inside a frame.
    pub start_lsn: Lsn,
    /// Allows [`ReadOutcome::Records`] for this shard.
    pub shard: Option<ShardId>,
}

/// Returns consecutive batches of `shard` from the record boundary `start_lsn`, which lies in the
/// named object of the archive. They usually end with the object. Any node may answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadArchivedRecords {
    pub key: BranchKey,
    pub shard: ShardId,
    pub start_lsn: Lsn,
    pub object_start_lsn: Lsn,
    pub object_end_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOutcome {
    /// A few megabytes at most, unless one frame is larger. Ends on a frame boundary.
    Wal {
        wal: Bytes,
        /// Whether the node holds committed WAL past the end of `wal`.
        has_more: bool,
    },
    /// Like `Wal`, without the records that the shard does not need. `has_more` may be false
    /// although the node holds a little more.
    Records {
        batches: Vec<RecordBatch>,
        has_more: bool,
    },
    /// The node no longer holds `start_lsn`, so the archive does.
    Trimmed,
    /// Nothing past `start_lsn` was known to be committed within [`READ_WAIT_MAX`].
    Timeout,
}
