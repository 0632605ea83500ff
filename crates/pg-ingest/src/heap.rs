//! The little that ingest needs to know about heap records and heap pages.

use std::ops::Range;
use types::PAGE_BYTES;

pub(crate) const OPERATION_MASK: u8 = pg_abi::XLOG_HEAP_OPMASK as u8;
pub(crate) const DELETE: u8 = pg_abi::XLOG_HEAP_DELETE as u8;
pub(crate) const IN_PLACE_UPDATE: u8 = pg_abi::XLOG_HEAP_INPLACE as u8;

const PAGE_HEADER_BYTES: usize = pg_abi::offsets::PAGE_LINE_POINTERS;
const LINE_POINTER_IN_USE: u32 = pg_abi::LP_NORMAL;
const TUPLE_DATA_OFFSET_FIELD: usize = pg_abi::offsets::TUPLE_DATA_POSITION;

/// Returns the number of line pointers, which end at `pd_lower`.
#[inline]
pub(crate) fn count_items(page: &[u8]) -> u16 {
    let lower = page
        .get(12..14)
        .map_or(0, |bytes| u16::from_le_bytes([bytes[0], bytes[1]]));
    lower.min(PAGE_BYTES as u16).saturating_sub(24) / 4
}

/// Returns the byte range of the tuple at the one-based `item_number` of a heap page.
#[inline]
pub(crate) fn locate_tuple(page: &[u8], item_number: u16) -> Option<Range<usize>> {
    let offset = PAGE_HEADER_BYTES + usize::from(item_number.checked_sub(1)?) * 4;
    let line_pointer = u32::from_le_bytes(*page.get(offset..)?.first_chunk()?);
    let (start, length) = (line_pointer as usize & 0x7fff, line_pointer as usize >> 17);
    (line_pointer >> 15 & 3 == LINE_POINTER_IN_USE).then_some(start..start + length)
}

/// Returns the tuple, header included, at the one-based `item_number` of a heap page.
pub(crate) fn find_tuple(page: &[u8], item_number: u16) -> Option<&[u8]> {
    page.get(locate_tuple(page, item_number)?)
}

/// Returns the column values of `tuple`.
pub(crate) fn get_tuple_data(tuple: &[u8]) -> Option<&[u8]> {
    tuple.get(usize::from(*tuple.get(TUPLE_DATA_OFFSET_FIELD)?)..)
}
