//! Reasons for rejecting WAL bytes.

use crate::Truncated;
use types::Lsn;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid WAL record at {lsn}: {cause}")]
pub struct WalError {
    /// The start of the rejected record.
    pub lsn: Lsn,
    pub cause: DecodeError,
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
