//! Reads one archive object's worth of committed frames from a log node.

use crate::{ReadCommitted, ReadOutcome};
use log_archive::OBJECT_WAL_BYTES_MAX;
use std::ops::Range;
use types::{BranchKey, Frame, Lsn};

/// Returns the frames from the start of `range`, as far as the node behind `send_request` knows them
/// to be committed and they fit into one object, or `None` if it has none.
pub async fn read_object_frames<F: Future<Output = rpc::Result<ReadOutcome>>>(
    key: BranchKey,
    range: Range<Lsn>,
    send_request: impl Fn(ReadCommitted) -> F,
) -> Option<Vec<Frame>> {
    let (mut frames, mut start_lsn) = (Vec::<Frame>::new(), range.start);
    loop {
        let request = ReadCommitted {
            key,
            start_lsn,
            shard: None,
        };
        let Ok(ReadOutcome::Frames {
            frames: encoded,
            has_more,
        }) = send_request(request).await
        else {
            return None;
        };
        let received = encoded.decode_frames(start_lsn).ok()?.into_iter();
        for frame in received.filter(|frame| frame.get_end_lsn() > frame.start_lsn) {
            let first_lsn = frames.first().unwrap_or(&frame).start_lsn;
            if frame.get_end_lsn().bytes_since(first_lsn) > OBJECT_WAL_BYTES_MAX {
                return Some(frames);
            }
            start_lsn = frame.get_end_lsn();
            frames.push(frame);
            if start_lsn >= range.end {
                return Some(frames);
            }
        }
        if !has_more {
            return Some(frames);
        }
    }
}
