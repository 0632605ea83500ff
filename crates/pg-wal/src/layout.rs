//! Arithmetic on WAL pages and segments, and their headers.

use bytes::BufMut;
use pg_abi::{MajorVersion, with_version};
use types::Lsn;

pub const WAL_PAGE_BYTES: u64 = pg_abi::XLOG_BLCKSZ as u64;
pub const SEGMENT_BYTES: u64 = pg_abi::DEFAULT_XLOG_SEG_SIZE as u64;
pub const SHORT_PAGE_HEADER_BYTES: usize = size_of::<pg_abi::XLogPageHeaderData>();
/// The first page of a segment has the long header.
pub const LONG_PAGE_HEADER_BYTES: usize = size_of::<pg_abi::XLogLongPageHeaderData>();
/// Branches never switch timelines.
pub const TIMELINE: u32 = 1;

const FLAG_CONTINUES_RECORD: u16 = pg_abi::XLP_FIRST_IS_CONTRECORD as u16;
const FLAG_LONG_HEADER: u16 = pg_abi::XLP_LONG_HEADER as u16;

pub fn get_page_start(lsn: Lsn) -> Lsn {
    Lsn(lsn.0 - lsn.0 % WAL_PAGE_BYTES)
}

pub fn get_segment_start(lsn: Lsn) -> Lsn {
    Lsn(lsn.0 - lsn.0 % SEGMENT_BYTES)
}

/// Returns the header length of the page that contains `lsn`.
pub fn get_page_header_length(lsn: Lsn) -> usize {
    if lsn.0 % SEGMENT_BYTES < WAL_PAGE_BYTES {
        LONG_PAGE_HEADER_BYTES
    } else {
        SHORT_PAGE_HEADER_BYTES
    }
}

/// Returns the distance from `lsn` to the end of the page that contains it.
pub fn get_page_remainder(lsn: Lsn) -> usize {
    (WAL_PAGE_BYTES - lsn.0 % WAL_PAGE_BYTES) as usize
}

/// Returns the start of the record that follows `boundary`.
pub fn get_record_start(boundary: Lsn) -> Lsn {
    if boundary.0.is_multiple_of(WAL_PAGE_BYTES) {
        boundary + get_page_header_length(boundary) as u64
    } else {
        boundary
    }
}

/// The inverse of [`get_record_start`]: converts a record's start, or PostgreSQL's insert
/// position, to the boundary before it. Any other position is returned unchanged.
pub fn get_boundary_before(record_start: Lsn) -> Lsn {
    if record_start.0 % WAL_PAGE_BYTES == get_page_header_length(record_start) as u64 {
        get_page_start(record_start)
    } else {
        record_start
    }
}

/// Returns the aligned end of a record of `record_length` bytes that starts at `record_start`.
pub fn get_record_end(record_start: Lsn, record_length: u32) -> Lsn {
    let mut remaining = u64::from(record_length).next_multiple_of(8);
    let mut position = record_start;
    loop {
        let available = get_page_remainder(position) as u64;
        if remaining <= available {
            return position + remaining;
        }
        remaining -= available;
        position = get_record_start(position + available);
    }
}

/// Returns the name of the file in `pg_wal` that contains the byte at `lsn`.
pub fn format_segment_name(lsn: Lsn) -> String {
    let low = (lsn.0 & u64::from(u32::MAX)) / SEGMENT_BYTES;
    format!("{TIMELINE:08X}{:08X}{low:08X}", lsn.0 >> 32)
}

/// Returns the start of the segment with the file name `name`, whatever its timeline.
pub fn parse_segment_name(name: &str) -> Option<Lsn> {
    if name.len() != 24 || !name.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return None;
    }
    let high = u32::from_str_radix(&name[8..16], 16).ok()?;
    let low = u32::from_str_radix(&name[16..], 16).ok()?;
    let offset = low.checked_mul(SEGMENT_BYTES as u32)?;
    Some(Lsn(u64::from(high) << 32 | u64::from(offset)))
}

fn get_page_magic(version: MajorVersion) -> [u8; 2] {
    with_version!(version, abi => abi::XLOG_PAGE_MAGIC as u16).to_le_bytes()
}

fn get_page_flags(page_start: Lsn, continuation_length: u32) -> u16 {
    let is_long = get_page_header_length(page_start) == LONG_PAGE_HEADER_BYTES;
    (u16::from(is_long) * FLAG_LONG_HEADER)
        | (u16::from(continuation_length > 0) * FLAG_CONTINUES_RECORD)
}

/// Appends the header of the page at `page_start`. `continuation_length` counts the bytes that
/// remain of a record begun on an earlier page, without alignment padding.
pub fn encode_page_header(
    version: MajorVersion,
    page_start: Lsn,
    continuation_length: u32,
    system_identifier: u64,
    output: &mut impl BufMut,
) {
    let flags = get_page_flags(page_start, continuation_length);
    output.put_slice(&get_page_magic(version));
    output.put_u16_le(flags);
    output.put_u32_le(TIMELINE);
    output.put_u64_le(page_start.0);
    output.put_u32_le(continuation_length);
    output.put_u32_le(0);
    if flags & FLAG_LONG_HEADER != 0 {
        output.put_u64_le(system_identifier);
        output.put_u32_le(SEGMENT_BYTES as u32);
        output.put_u32_le(WAL_PAGE_BYTES as u32);
    }
}

/// Checks the header at the front of `page`, apart from its timeline and system identifier.
pub(crate) fn is_valid_page_header(page: &[u8], page_start: Lsn, continuation_length: u32) -> bool {
    let Some(header) = page.first_chunk::<SHORT_PAGE_HEADER_BYTES>() else {
        return false;
    };
    let flags = u16::from_le_bytes([header[2], header[3]]);
    MajorVersion::ALL
        .map(get_page_magic)
        .contains(&[header[0], header[1]])
        && flags & (FLAG_LONG_HEADER | FLAG_CONTINUES_RECORD)
            == get_page_flags(page_start, continuation_length)
        && header[8..16] == page_start.0.to_le_bytes()
        && header[16..20] == continuation_length.to_le_bytes()
}
