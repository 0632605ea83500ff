//! Turning raw WAL into verified records.

use crate::record::{CHECKSUM_OFFSET, compute_checksum};
use crate::scanner::WalRange;
use crate::{DecodeError, FieldReader, Record, WalError, layout};
use types::Lsn;

/// Decodes one range of WAL, such as a frame's payload. Only records that span pages are copied.
///
/// The range may end inside a record. To continue a stream, create the next decoder at
/// [`Decoder::get_boundary`] with the unconsumed bytes and those that follow.
#[derive(Debug)]
pub struct Decoder<'a> {
    range: WalRange<'a>,
    boundary: Lsn,
    last_record_lsn: Option<Lsn>,
    /// Never longer than `range`.
    reassembly_buffer: Vec<u8>,
}

impl<'a> Decoder<'a> {
    /// `bytes` is the WAL from the record boundary `start_lsn` on.
    pub fn new(start_lsn: Lsn, bytes: &'a [u8]) -> Self {
        Self {
            range: WalRange { start_lsn, bytes },
            boundary: start_lsn,
            last_record_lsn: None,
            reassembly_buffer: Vec::new(),
        }
    }

    /// Also checks the first record's `xl_prev`. That of later records is always checked.
    pub fn with_previous_record(mut self, record_lsn: Lsn) -> Self {
        self.last_record_lsn = Some(record_lsn);
        self
    }

    /// Returns the end of the last decoded record, initially `start_lsn`.
    pub fn get_boundary(&self) -> Lsn {
        self.boundary
    }

    /// Returns `None` when no complete record remains. An error does not advance the decoder.
    pub fn decode_next(&mut self) -> Result<Option<Record<'_>>, WalError> {
        self.visit_next(Record::clone)
    }

    /// Like [`Self::decode_next`], but passes the record to `visit` instead of copying it out.
    #[inline]
    pub fn visit_next<'b, T>(
        &'b mut self,
        visit: impl FnOnce(&Record<'b>) -> T,
    ) -> Result<Option<T>, WalError> {
        self.visit_next_with_bytes(|record, _| visit(record))
    }

    /// Like [`Self::visit_next`], and also passes the record's bytes, without page headers.
    #[inline]
    pub fn visit_next_with_bytes<'b, T>(
        &'b mut self,
        visit: impl FnOnce(&Record<'b>, &'b [u8]) -> T,
    ) -> Result<Option<T>, WalError> {
        let extent = match self.range.locate_record(self.boundary)? {
            Some(extent) if extent.end_lsn <= self.range.get_end_lsn() => extent,
            _ => return Ok(None),
        };
        let reject = |cause| extent.create_error(cause);
        let bytes = if extent.length <= layout::get_page_remainder(extent.start_lsn) {
            &self.range.get_bytes_from(extent.start_lsn)[..extent.length]
        } else {
            if self.reassembly_buffer.len() < extent.length {
                self.reassembly_buffer.resize(extent.length, 0);
            }
            let buffer = &mut self.reassembly_buffer[..extent.length];
            let result = self.range.copy_record_prefix(&extent, buffer);
            result.map_err(reject)?;
            buffer
        };
        verify_checksum(bytes).map_err(reject)?;
        let expected_previous_lsn = self.last_record_lsn;
        let result = Record::parse_with(bytes, extent.start_lsn, extent.end_lsn, |record| {
            match (record.previous_lsn, expected_previous_lsn) {
                (actual, Some(expected)) if actual != expected => {
                    Err(DecodeError::PreviousRecordMismatch { actual, expected })
                }
                _ => Ok(visit(record, bytes)),
            }
        });
        let output = result.flatten().map_err(reject)?;
        self.boundary = extent.end_lsn;
        self.last_record_lsn = Some(extent.start_lsn);
        Ok(Some(output))
    }
}

#[inline]
fn verify_checksum(record: &[u8]) -> Result<(), DecodeError> {
    let expected = FieldReader::new(&record[CHECKSUM_OFFSET..]).read_u32()?;
    match compute_checksum(record) {
        actual if actual == expected => Ok(()),
        actual => Err(DecodeError::ChecksumMismatch { actual, expected }),
    }
}
