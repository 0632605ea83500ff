//! Masks the fields of WAL record headers that are predictable but do not compress: each is XORed
//! with its prediction, which leaves zeros.
//!
//! Invariant: the records are found from their length fields alone, which stay unchanged. Masking is
//! therefore reversible for any bytes, valid WAL or not. The constants are part of the stored format.

use crate::Lsn;

const PAGE_BYTES: u64 = 8 << 10;
const SEGMENT_BYTES: u64 = 16 << 20;
const SHORT_PAGE_HEADER_BYTES: usize = 24;
const LONG_PAGE_HEADER_BYTES: usize = 40;
const RECORD_HEADER_BYTES: usize = 24;
const RECORD_ALIGNMENT: usize = 8;
/// Predicted to equal that of the previous record.
const TRANSACTION_ID_OFFSET: usize = 4;
const PREVIOUS_LSN_OFFSET: usize = 8;
/// Predicted only for a record that lies within one page.
const CHECKSUM_OFFSET: usize = 20;

pub(super) fn mask_headers(start_lsn: Lsn, wal: &mut [u8]) {
    let mut previous_id = [0; 4];
    visit_records(start_lsn, wal, |record, previous_lsn| {
        toggle_checksum(record);
        let prediction =
            std::mem::replace(&mut previous_id, read_word(record, TRANSACTION_ID_OFFSET));
        toggle_field(record, TRANSACTION_ID_OFFSET, prediction);
        toggle_field(record, PREVIOUS_LSN_OFFSET, previous_lsn.0.to_le_bytes());
    });
}

pub(super) fn unmask_headers(start_lsn: Lsn, wal: &mut [u8]) {
    let mut previous_id = [0; 4];
    visit_records(start_lsn, wal, |record, previous_lsn| {
        toggle_field(record, PREVIOUS_LSN_OFFSET, previous_lsn.0.to_le_bytes());
        toggle_field(record, TRANSACTION_ID_OFFSET, previous_id);
        previous_id = read_word(record, TRANSACTION_ID_OFFSET);
        toggle_checksum(record);
    });
}

fn read_word(bytes: &[u8], offset: usize) -> [u8; 4] {
    *bytes[offset..]
        .first_chunk()
        .expect("the header must be complete")
}

fn read_record_length(record: &[u8]) -> usize {
    u32::from_le_bytes(read_word(record, 0)) as usize
}

fn toggle_field<const LENGTH: usize>(record: &mut [u8], offset: usize, mask: [u8; LENGTH]) {
    for (byte, mask_byte) in record[offset..offset + LENGTH].iter_mut().zip(mask) {
        *byte ^= mask_byte;
    }
}

fn toggle_checksum(record: &mut [u8]) {
    if read_record_length(record) == record.len() {
        let checksum =
            super::compute_checksum(&record[RECORD_HEADER_BYTES..], &record[..CHECKSUM_OFFSET]);
        toggle_field(record, CHECKSUM_OFFSET, checksum.to_le_bytes());
    }
}

/// Calls `visit` with the part of each record that lies in its first page, if that includes the
/// header, and with the start of the previous record. Stops at the first impossible length.
fn visit_records(start_lsn: Lsn, wal: &mut [u8], mut visit: impl FnMut(&mut [u8], Lsn)) {
    let get_position = |offset: usize| start_lsn.0.wrapping_add(offset as u64);
    let get_page_remainder = |offset| (PAGE_BYTES - get_position(offset) % PAGE_BYTES) as usize;
    let skip_page_header = |offset| match get_position(offset) {
        position if position.is_multiple_of(SEGMENT_BYTES) => offset + LONG_PAGE_HEADER_BYTES,
        position if position.is_multiple_of(PAGE_BYTES) => offset + SHORT_PAGE_HEADER_BYTES,
        _ => offset,
    };
    let (mut offset, mut previous_lsn) = (skip_page_header(0), start_lsn);
    while offset + RECORD_HEADER_BYTES <= wal.len() {
        let rest = &mut wal[offset..];
        let length = read_record_length(rest);
        if !(RECORD_HEADER_BYTES..=rest.len()).contains(&length) {
            return;
        }
        let first_part = &mut rest[..length.min(get_page_remainder(offset))];
        if first_part.len() >= RECORD_HEADER_BYTES {
            visit(first_part, previous_lsn);
        }
        previous_lsn = Lsn(get_position(offset));
        let mut remaining = length.next_multiple_of(RECORD_ALIGNMENT);
        while remaining > 0 {
            let part_length = remaining.min(get_page_remainder(offset));
            remaining -= part_length;
            offset = skip_page_header(offset + part_length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        /// Every word is a possible record length, so the records cross pages in every way.
        #[test]
        fn masking_is_reversible(
            words in prop::collection::vec((24..400u32, any::<u32>()), 100..3000),
            distance in 0..20_000u64,
        ) {
            let words = words.into_iter().flat_map(|(length, other)| [length, other]);
            let wal: Vec<u8> = words.flat_map(u32::to_le_bytes).collect();
            for start_lsn in [SEGMENT_BYTES - distance, SEGMENT_BYTES - distance * 8].map(Lsn) {
                let mut actual = wal.clone();
                mask_headers(start_lsn, &mut actual);
                prop_assert!(actual != wal || start_lsn.0 % 8 != 0);
                unmask_headers(start_lsn, &mut actual);
                prop_assert!(actual == wal);
            }
        }
    }
}
