//! Cutting the WAL byte stream into frames that end on record boundaries.

use anyhow::ensure;
use bytes::{Bytes, BytesMut};
use types::{FRAME_PAYLOAD_BYTES_MAX, Lsn, Timestamp};

/// Frames share allocations of at least this size.
const BUFFER_BYTES_MIN: usize = 32 << 10;

pub struct Framer {
    /// The record boundary at which `buffer` starts.
    start_lsn: Lsn,
    max_commit_time: Timestamp,
    buffer: BytesMut,
}

impl Framer {
    pub fn new(start_lsn: Lsn, max_commit_time: Timestamp) -> Self {
        Self {
            start_lsn,
            max_commit_time,
            buffer: BytesMut::new(),
        }
    }

    /// Returns the end of the last frame.
    pub fn get_framed_lsn(&self) -> Lsn {
        self.start_lsn
    }

    /// Returns how many bytes `add_bytes` accepts before the next `take_frame`.
    pub fn get_free_byte_count(&self) -> usize {
        FRAME_PAYLOAD_BYTES_MAX - self.buffer.len()
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        if self.buffer.capacity() - self.buffer.len() < bytes.len() {
            self.buffer.reserve(bytes.len().max(BUFFER_BYTES_MIN));
        }
        self.buffer.extend_from_slice(bytes);
    }

    /// Removes all complete records, if there are any. Also returns the latest commit time so far.
    pub fn take_frame(&mut self) -> anyhow::Result<Option<(Bytes, Timestamp)>> {
        let scan = pg_wal::scan_records(self.start_lsn, &self.buffer)?;
        if scan.end_lsn == self.start_lsn {
            ensure!(
                self.get_free_byte_count() > 0,
                "the WAL record at {} is longer than {FRAME_PAYLOAD_BYTES_MAX} bytes",
                self.start_lsn
            );
            return Ok(None);
        }
        let start_lsn = std::mem::replace(&mut self.start_lsn, scan.end_lsn);
        self.max_commit_time = self.max_commit_time.max(scan.max_commit_time);
        let payload = self
            .buffer
            .split_to(scan.end_lsn.bytes_since(start_lsn) as usize);
        Ok(Some((payload.freeze(), self.max_commit_time)))
    }
}
