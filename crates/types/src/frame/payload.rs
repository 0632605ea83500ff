//! A frame's WAL in the form in which it is sent and stored (journal/log-compression.md).

use super::{FRAME_PAYLOAD_BYTES_MAX, FrameError, record_headers};
use crate::Lsn;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{cell::RefCell, io::Cursor};
use zstd::zstd_safe::{self, CCtx, DCtx};

const CHECKSUM_BYTES: usize = 4;
/// Shorter WAL cannot save the length of the checksum and of zstd's headers.
const COMPRESSED_WAL_BYTES_MIN: usize = 48;
/// A small frame has few matches, so it gets the level that finds more of them.
const SMALL_WAL_BYTES_MAX: usize = 4 << 10;
const SMALL_WAL_LEVEL: i32 = 3;
const LARGE_WAL_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

/// Either the WAL itself, or its checksum and one zstd frame of the WAL with
/// masked record headers. A payload depends on no other, so a log can start at any frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(bool, Bytes)", into = "(bool, Bytes)")]
pub struct Payload {
    /// At most `FRAME_PAYLOAD_BYTES_MAX`. Exceeds the length of `bytes` exactly if they are compressed.
    wal_length: u32,
    bytes: Bytes,
}

impl Payload {
    pub fn from_uncompressed(wal: impl Into<Bytes>) -> Self {
        Self::try_from((false, wal.into())).expect("wal must fit in a frame")
    }

    /// The result is valid only in a frame that starts at `start_lsn`.
    pub fn compress_wal(start_lsn: Lsn, wal: Bytes) -> Self {
        let uncompressed = Self::from_uncompressed(wal);
        let wal = &uncompressed.bytes;
        let level = match wal.len() {
            0..COMPRESSED_WAL_BYTES_MIN => return uncompressed,
            COMPRESSED_WAL_BYTES_MIN..=SMALL_WAL_BYTES_MAX => SMALL_WAL_LEVEL,
            _ => LARGE_WAL_LEVEL,
        };
        let mut masked = wal.to_vec();
        record_headers::mask_headers(start_lsn, &mut masked);
        let mut output = Vec::with_capacity(CHECKSUM_BYTES + zstd_safe::compress_bound(wal.len()));
        output.extend(compute_wal_checksum(wal));
        COMPRESSOR
            .with_borrow_mut(|context| {
                context.compress(&mut seek_to_end(&mut output), &masked, level)
            })
            .expect("the output must have room for any input");
        if output.len() >= wal.len() {
            return uncompressed;
        }
        Self {
            wal_length: uncompressed.wal_length,
            bytes: output.into(),
        }
    }

    pub fn get_wal_length(&self) -> usize {
        self.wal_length as usize
    }

    pub(super) fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub(super) fn is_compressed(&self) -> bool {
        self.bytes.len() < self.get_wal_length()
    }

    /// Appends the WAL to `output`, and returns whether it is intact.
    pub(super) fn append_wal(&self, start_lsn: Lsn, output: &mut Vec<u8>) -> bool {
        if !self.is_compressed() {
            output.extend_from_slice(&self.bytes);
            return true;
        }
        let (checksum, compressed) = self.bytes.split_at(CHECKSUM_BYTES);
        let start = output.len();
        // zstd writes only into the spare capacity, and allocates no window of its own.
        output.reserve(self.get_wal_length());
        let result = DECOMPRESSOR
            .with_borrow_mut(|context| context.decompress(&mut seek_to_end(output), compressed));
        if result != Ok(self.get_wal_length()) {
            return false;
        }
        record_headers::unmask_headers(start_lsn, &mut output[start..]);
        compute_wal_checksum(&output[start..]) == checksum
    }
}

/// Not CRC-32C: unmasking recomputes a damaged record's own CRC-32C, and both changes would cancel.
fn compute_wal_checksum(wal: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc_fast::crc32_iso_hdlc(wal).to_le_bytes()
}

fn seek_to_end(buffer: &mut Vec<u8>) -> Cursor<&mut Vec<u8>> {
    let mut cursor = Cursor::new(buffer);
    cursor.set_position(cursor.get_ref().len() as u64);
    cursor
}

impl TryFrom<(bool, Bytes)> for Payload {
    type Error = FrameError;

    fn try_from((is_compressed, bytes): (bool, Bytes)) -> Result<Self, FrameError> {
        let stored_length = bytes.len() as u64;
        let wal_length = if is_compressed {
            bytes
                .get(CHECKSUM_BYTES..)
                .and_then(|compressed| zstd_safe::get_frame_content_size(compressed).ok()?)
                .filter(|length| *length > stored_length)
        } else {
            Some(stored_length)
        };
        let wal_length = wal_length
            .filter(|length| *length <= FRAME_PAYLOAD_BYTES_MAX as u64)
            .ok_or(FrameError::InvalidWalLength { stored_length })?;
        Ok(Self {
            wal_length: wal_length as u32,
            bytes,
        })
    }
}

impl From<Payload> for (bool, Bytes) {
    fn from(payload: Payload) -> Self {
        (payload.is_compressed(), payload.bytes)
    }
}
