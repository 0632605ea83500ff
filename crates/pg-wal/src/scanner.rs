//! Finding record boundaries from record headers alone.

use crate::layout::{self, SEGMENT_BYTES, WAL_PAGE_BYTES};
use crate::record::{is_commit, is_switch, skip_to_main_data};
use crate::{DecodeError, FieldReader, RECORD_HEADER_BYTES, WalError};
use types::{Lsn, Timestamp};

/// PostgreSQL cannot allocate a longer record.
const RECORD_BYTES_MAX: u32 = 1 << 30;

/// Keeps position arithmetic far from overflow.
const LSN_MAX: Lsn = Lsn(1 << 63);

/// Covers a commit record through its timestamp, with every optional header present.
const COMMIT_PREFIX_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scan {
    /// The boundary after the last complete record; the scan's start if there is none.
    pub end_lsn: Lsn,
    /// The start of the last complete record.
    pub last_record_lsn: Option<Lsn>,
    /// The latest timestamp of the complete commit records, or `Timestamp::ZERO`.
    pub max_commit_time: Timestamp,
    /// The timestamp of the first complete commit record.
    pub first_commit_time: Option<Timestamp>,
    /// If a partial record follows and its length is present, a lower bound of its end.
    pub partial_record_end: Option<Lsn>,
}

/// Scans `bytes`, the WAL from the record boundary `start_lsn` on. Verifies no checksum.
/// `bytes` may end anywhere, but must not extend past the WAL that PostgreSQL has written.
pub fn scan_records(start_lsn: Lsn, bytes: &[u8]) -> Result<Scan, WalError> {
    let range = WalRange { start_lsn, bytes };
    let mut scan = Scan {
        end_lsn: start_lsn,
        last_record_lsn: None,
        max_commit_time: Timestamp::ZERO,
        first_commit_time: None,
        partial_record_end: None,
    };
    while let Some(extent) = range.locate_record(scan.end_lsn)? {
        if extent.end_lsn > range.get_end_lsn() {
            scan.partial_record_end = Some(extent.end_lsn);
            break;
        }
        if extent.is_commit {
            let commit_time = range
                .read_commit_time(&extent)
                .map_err(|cause| extent.create_error(cause))?;
            scan.max_commit_time = scan.max_commit_time.max(commit_time);
            scan.first_commit_time.get_or_insert(commit_time);
        }
        scan.end_lsn = extent.end_lsn;
        scan.last_record_lsn = Some(extent.start_lsn);
    }
    Ok(scan)
}

/// Raw WAL that starts at a record boundary.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WalRange<'a> {
    pub start_lsn: Lsn,
    pub bytes: &'a [u8],
}

pub(crate) struct RecordExtent {
    pub start_lsn: Lsn,
    /// Can lie past the end of the range.
    pub end_lsn: Lsn,
    pub length: usize,
    is_commit: bool,
}

impl RecordExtent {
    pub fn create_error(&self, cause: DecodeError) -> WalError {
        let lsn = self.start_lsn;
        WalError { lsn, cause }
    }
}

impl<'a> WalRange<'a> {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }

    /// Returns the bytes from `lsn` on, which are empty past the end of the range.
    #[inline]
    pub fn get_bytes_from(&self, lsn: Lsn) -> &'a [u8] {
        let offset = lsn.bytes_since(self.start_lsn) as usize;
        self.bytes.get(offset..).unwrap_or_default()
    }

    /// Locates the record after `boundary`. Returns `None` if the range ends before its length.
    #[inline]
    pub fn locate_record(&self, boundary: Lsn) -> Result<Option<RecordExtent>, WalError> {
        let reject = |lsn, cause| Err(WalError { lsn, cause });
        let page_offset = (boundary.0 % WAL_PAGE_BYTES) as usize;
        let is_in_header = (1..layout::get_page_header_length(boundary)).contains(&page_offset);
        if !boundary.0.is_multiple_of(8) || is_in_header || boundary > LSN_MAX {
            return reject(boundary, DecodeError::InvalidBoundary);
        }
        let start_lsn = layout::get_record_start(boundary);
        // Alignment guarantees that the length is on the record's first page.
        let Ok(length) = FieldReader::new(self.get_bytes_from(start_lsn)).read_u32() else {
            return Ok(None);
        };
        if page_offset == 0
            && !layout::is_valid_page_header(self.get_bytes_from(boundary), boundary, 0)
        {
            return reject(start_lsn, DecodeError::InvalidPageHeader(boundary));
        }
        if !(RECORD_HEADER_BYTES as u32..=RECORD_BYTES_MAX).contains(&length) {
            return reject(start_lsn, DecodeError::InvalidLength(length));
        }
        let mut extent = RecordExtent {
            start_lsn,
            end_lsn: layout::get_record_end(start_lsn, length),
            length: length as usize,
            is_commit: false,
        };
        if extent.end_lsn <= self.get_end_lsn() {
            // The 8-byte word at offset 16 starts with `xl_info` and `xl_rmid`.
            let type_lsn = layout::get_record_start(layout::get_record_end(start_lsn, 16));
            let type_bytes = self.get_bytes_from(type_lsn);
            let (info, manager_id) = (type_bytes[0], type_bytes[1]);
            extent.is_commit = is_commit(manager_id, info);
            if is_switch(manager_id, info) {
                extent.end_lsn = Lsn(extent.end_lsn.0.next_multiple_of(SEGMENT_BYTES));
            }
        }
        Ok(Some(extent))
    }

    /// Fills `output` from the front of a complete record, and checks the page headers in between.
    pub fn copy_record_prefix(
        &self,
        extent: &RecordExtent,
        mut output: &mut [u8],
    ) -> Result<(), DecodeError> {
        let mut position = extent.start_lsn;
        let mut remaining = extent.length;
        loop {
            let length = output.len().min(layout::get_page_remainder(position));
            let (filled, unfilled) = output.split_at_mut(length);
            filled.copy_from_slice(&self.get_bytes_from(position)[..length]);
            if unfilled.is_empty() {
                return Ok(());
            }
            output = unfilled;
            remaining -= length;
            let page_start = position + length as u64;
            let page = self.get_bytes_from(page_start);
            if !layout::is_valid_page_header(page, page_start, remaining as u32) {
                return Err(DecodeError::InvalidPageHeader(page_start));
            }
            position = layout::get_record_start(page_start);
        }
    }

    fn read_commit_time(&self, extent: &RecordExtent) -> Result<Timestamp, DecodeError> {
        let mut buffer = [0; COMMIT_PREFIX_BYTES];
        let prefix = &mut buffer[..extent.length.min(COMMIT_PREFIX_BYTES)];
        self.copy_record_prefix(extent, prefix)?;
        let mut fields = FieldReader::new(&prefix[RECORD_HEADER_BYTES..]);
        skip_to_main_data(&mut fields)?;
        Ok(Timestamp::from_postgres(fields.read_i64()?))
    }
}
