//! The WAL format of PostgreSQL on little-endian 64-bit machines. No I/O. The supported major
//! versions frame records alike, so only writing needs a version.
//!
//! A *record boundary* is the 8-byte-aligned end of a record or, after `XLOG_SWITCH`, the end of
//! its segment. A boundary can lie on a page boundary; the next record then starts after that
//! page's header. Byte ranges always include page headers, so a byte's offset in a range equals
//! its distance from the range's start LSN.

mod checkpoint;
mod decoder;
mod encoder;
mod error;
mod fields;
pub mod layout;
mod record;
mod scanner;

pub use checkpoint::{CHECKPOINT_BYTES, CheckPoint};
pub use decoder::Decoder;
pub use encoder::{Encoder, NewRecord};
pub use error::{DecodeError, WalError};
pub use fields::{FieldReader, Truncated};
pub use pg_abi::MajorVersion;
pub use record::{
    BlockReference, DEFAULT_TABLESPACE, GLOBAL_TABLESPACE, PageImage, RECORD_HEADER_BYTES, Record,
    ResourceManager, xlog_info,
};
pub use scanner::{Scan, scan_records};

/// The first byte of a slot's `XLOG_NOOP` record. No provenance record starts with it.
pub const SLOT_RECORD_MARKER: u8 = 0xF0;
