//! The requests that a log node serves to readers.

use bytes::Bytes;
use pg_filter::RecordBatch;
use rpc::ErrorKind;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::{BranchKey, FRAME_PAYLOAD_BYTES_MAX, Frame, Lsn, ShardId, decompress_frames};

rpc::define_requests! {
    ReadCommitted => ReadOutcome,
    WaitForCommit => bool,
    ReadArchivedRecords => Vec<RecordBatch>,
}

/// How long a log node holds a read for which it has no committed WAL.
pub const READ_WAIT_MAX: Duration = Duration::from_secs(5);
const RESPONSE_WAL_BYTES_MAX: u64 = 2 * FRAME_PAYLOAD_BYTES_MAX as u64;

/// Any node may answer, member or not, because committed WAL never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommitted {
    pub key: BranchKey,
    /// A record boundary, which may lie inside a frame.
    pub start_lsn: Lsn,
    /// Allows [`ReadOutcome::Records`] for this shard.
    pub shard: Option<ShardId>,
}

/// Returns whether the node knows the log to be committed past `lsn` within [`READ_WAIT_MAX`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForCommit {
    pub key: BranchKey,
    pub lsn: Lsn,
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
    /// A few megabytes of WAL at most, unless one frame is larger. The first contains `start_lsn`.
    Frames {
        frames: EncodedFrames,
        /// Whether the node holds committed WAL past the end of `frames`.
        has_more: bool,
    },
    /// Like `Frames`, without the records that the shard does not need. `has_more` may be false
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

/// Consecutive frames, as their writer compressed them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedFrames(Bytes);

impl EncodedFrames {
    pub fn new(frames: &[Frame]) -> Self {
        let mut bytes = Vec::with_capacity(frames.iter().map(Frame::get_encoded_length).sum());
        frames.iter().for_each(|frame| frame.encode(&mut bytes));
        Self(bytes.into())
    }

    /// Returns the WAL from `start_lsn` on, which is never empty.
    pub fn decompress_from(self, start_lsn: Lsn) -> rpc::Result<Bytes> {
        decompress_from(&self.decode_frames(start_lsn)?, start_lsn)
    }

    /// Returns consecutive frames, of which one contains `start_lsn`.
    pub fn decode_frames(mut self, start_lsn: Lsn) -> rpc::Result<Vec<Frame>> {
        let convert_error = |error| ErrorKind::Corrupt.with_message(error);
        let mut frames = vec![Frame::decode(&mut self.0).map_err(convert_error)?];
        while !self.0.is_empty() {
            frames.push(Frame::decode(&mut self.0).map_err(convert_error)?);
        }
        let range = frames[0].start_lsn..frames[frames.len() - 1].get_end_lsn();
        if !range.contains(&start_lsn)
            || range.end.bytes_since(range.start) > RESPONSE_WAL_BYTES_MAX
            || !frames.is_sorted_by(|left, right| left.get_end_lsn() == right.start_lsn)
        {
            let message = format!("the frames in {range:?} do not continue the log at {start_lsn}");
            return Err(ErrorKind::Corrupt.with_message(message));
        }
        Ok(frames)
    }
}

pub(crate) fn decompress_from(frames: &[Frame], start_lsn: Lsn) -> rpc::Result<Bytes> {
    let wal = decompress_frames(frames).map_err(|error| ErrorKind::Corrupt.with_message(error))?;
    Ok(wal.slice(start_lsn.bytes_since(frames[0].start_lsn) as usize..))
}
