//! The line pointers of a page.

use std::ops::Range;
use types::PAGE_BYTES;

const PAGE_HEADER_BYTES: usize = pg_abi::offsets::PAGE_LINE_POINTERS;
const LINE_POINTER_BYTES: usize = 4;

#[inline]
pub fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

#[inline]
pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Returns the number of line pointers, which end at `pd_lower`.
#[inline]
pub fn count_items(page: &[u8]) -> u16 {
    let lower = usize::from(read_u16(page, pg_abi::offsets::PAGE_LOWER).unwrap_or(0));
    (lower.min(PAGE_BYTES).saturating_sub(PAGE_HEADER_BYTES) / LINE_POINTER_BYTES) as u16
}

/// Returns the state of the line pointer at the one-based `item_number`, and its byte range.
#[inline]
pub(crate) fn locate_item(page: &[u8], item_number: u16) -> Option<(u32, Range<usize>)> {
    let index = usize::from(item_number.checked_sub(1)?);
    let line_pointer = read_u32(page, PAGE_HEADER_BYTES + index * LINE_POINTER_BYTES)?;
    let (start, length) = (line_pointer as usize & 0x7fff, line_pointer as usize >> 17);
    Some((line_pointer >> 15 & 3, start..start + length))
}

/// Returns the byte range of the tuple at the one-based `item_number` of a heap page.
#[inline]
pub fn locate_tuple(page: &[u8], item_number: u16) -> Option<Range<usize>> {
    let (state, range) = locate_item(page, item_number)?;
    (state == pg_abi::LP_NORMAL).then_some(range)
}

/// Returns the tuple, header included, at the one-based `item_number` of a heap page.
#[inline]
pub fn find_tuple(page: &[u8], item_number: u16) -> Option<&[u8]> {
    page.get(locate_tuple(page, item_number)?)
}
