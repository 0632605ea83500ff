//! The little that ingest needs to know about heap records and heap pages.

use pg_wal::FieldReader;

pub(crate) const OPERATION_MASK: u8 = 0x70;
pub(crate) const DELETE: u8 = 0x10;
pub(crate) const IN_PLACE_UPDATE: u8 = 0x70;

const PAGE_HEADER_BYTES: usize = 24;
const LINE_POINTER_IN_USE: u32 = 1;
const TUPLE_DATA_OFFSET_FIELD: usize = 22;

fn read_fields_at(bytes: &[u8], offset: usize) -> Option<FieldReader<'_>> {
    bytes.get(offset..).map(FieldReader::new)
}

/// Returns the tuple, header included, at the one-based `item_number` of a heap page.
pub(crate) fn find_tuple(page: &[u8], item_number: u16) -> Option<&[u8]> {
    let offset = PAGE_HEADER_BYTES + usize::from(item_number.checked_sub(1)?) * 4;
    let line_pointer = read_fields_at(page, offset)?.read_u32().ok()?;
    let (start, length) = (line_pointer as usize & 0x7fff, line_pointer as usize >> 17);
    page.get(start..start + length)
        .filter(|_| line_pointer >> 15 & 3 == LINE_POINTER_IN_USE)
}

/// Returns the column values of `tuple`.
pub(crate) fn get_tuple_data(tuple: &[u8]) -> Option<&[u8]> {
    tuple.get(usize::from(*tuple.get(TUPLE_DATA_OFFSET_FIELD)?)..)
}
