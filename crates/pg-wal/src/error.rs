//! Reasons for rejecting WAL bytes.

use crate::Truncated;
use crate::layout::{get_record_end, get_record_start};
use crate::record::CHECKSUM_OFFSET;
use types::Lsn;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid WAL record at {lsn}: {cause}")]
pub struct WalError {
    /// The start of the rejected record.
    pub lsn: Lsn,
    pub cause: DecodeError,
}

impl WalError {
    /// For tests: makes the decoder accept the rejected record's checksum in `wal`, which starts at
    /// `start_lsn`. Returns false if the error has another cause.
    pub fn repair_checksum(&self, start_lsn: Lsn, wal: &mut [u8]) -> bool {
        let DecodeError::ChecksumMismatch { actual, .. } = self.cause else {
            return false;
        };
        // A page header can precede the 8-byte word that holds the checksum.
        let word_lsn = get_record_start(get_record_end(self.lsn, CHECKSUM_OFFSET as u32 & !7));
        let offset = word_lsn.bytes_since(start_lsn) as usize + CHECKSUM_OFFSET % 8;
        wal[offset..][..4].copy_from_slice(&actual.to_le_bytes());
        true
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the position is not a possible record boundary")]
    InvalidBoundary,
    #[error("record length {0} is out of range")]
    InvalidLength(u32),
    #[error("the header of the WAL page at {0} has a wrong magic number, address or continuation")]
    InvalidPageHeader(Lsn),
    #[error("checksum is {actual:08x}, expected {expected:08x}")]
    ChecksumMismatch { actual: u32, expected: u32 },
    #[error("xl_prev is {actual}, expected {expected}")]
    PreviousRecordMismatch { actual: Lsn, expected: Lsn },
    #[error("resource manager {0} is not built in")]
    UnknownResourceManager(u8),
    #[error("block {0} has a compressed image; wal_compression must be off")]
    CompressedImage(u8),
    #[error("block {id} has {problem}")]
    InvalidBlock { id: u8, problem: &'static str },
    #[error("the headers describe {expected} payload bytes, but {actual} follow")]
    PayloadLengthMismatch { actual: usize, expected: usize },
    #[error(transparent)]
    Truncated(#[from] Truncated),
}
