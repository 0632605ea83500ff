//! Line pointers and the fields of tuples. Content that is out of bounds yields `None`.

use crate::Page;
use pg_abi::{offsets, varatt_external};
use std::mem::offset_of;

const LINE_POINTER_BYTES: usize = 4;
/// The first byte of a TOAST pointer. A tag follows, and then a `varatt_external`.
const EXTERNAL_HEADER: u8 = 1;
const EXTERNAL_HEADER_BYTES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tid {
    pub block: u32,
    pub item: u16,
}

#[derive(Clone, Copy, Debug)]
pub struct Column {
    /// `None` for a type of variable length.
    pub length: Option<u16>,
    /// Must be positive.
    pub alignment: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'a> {
    Null,
    /// Without the header of a variable-length value.
    Bytes(&'a [u8]),
    Compressed,
    /// The value's `chunk_id` in its TOAST table.
    External(&'a [u8]),
}

pub(crate) struct Item<'a> {
    /// One of PostgreSQL's `LP_` constants.
    pub state: u32,
    /// The target of a redirection, or else the position of `bytes` in the page.
    pub offset: u16,
    pub bytes: &'a [u8],
}

pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub(crate) fn read_tid(bytes: &[u8], offset: usize) -> Option<Tid> {
    Some(Tid {
        block: u32::from(read_u16(bytes, offset)?) << 16 | u32::from(read_u16(bytes, offset + 2)?),
        item: read_u16(bytes, offset + 4)?,
    })
}

pub(crate) fn count_items(page: &Page) -> Option<u16> {
    let end = usize::from(read_u16(page, offsets::PAGE_LOWER)?);
    let line_pointers = page.get(offsets::PAGE_LINE_POINTERS..end)?;
    Some((line_pointers.len() / LINE_POINTER_BYTES) as u16)
}

/// Item numbers start at 1.
pub(crate) fn read_item(page: &Page, number: u16) -> Option<Item<'_>> {
    let index = usize::from(number.checked_sub(1)?);
    let pointer = read_u32(
        page,
        offsets::PAGE_LINE_POINTERS + index * LINE_POINTER_BYTES,
    )?;
    let offset = (pointer & 0x7fff) as u16;
    Some(Item {
        state: pointer >> 15 & 3,
        offset,
        bytes: page.get(offset.into()..)?.get(..(pointer >> 17) as usize)?,
    })
}

/// Returns the variable-length value of which `get_prefix` supplies the first bytes, and its length.
pub fn read_variable_field<'a>(
    get_prefix: impl Fn(usize) -> Option<&'a [u8]>,
) -> Option<(Field<'a>, usize)> {
    let header = *get_prefix(1)?.first()?;
    if header == EXTERNAL_HEADER {
        if u32::from(*get_prefix(EXTERNAL_HEADER_BYTES)?.last()?) != pg_abi::VARTAG_ONDISK {
            return None;
        }
        let length = EXTERNAL_HEADER_BYTES + size_of::<varatt_external>();
        let start = EXTERNAL_HEADER_BYTES + offset_of!(varatt_external, va_valueid);
        let chunk_id = get_prefix(length)?.get(start..start + size_of::<pg_abi::Oid>())?;
        return Some((Field::External(chunk_id), length));
    }
    if header & 1 == 1 {
        let length = usize::from(header >> 1);
        return Some((Field::Bytes(get_prefix(length)?.get(1..)?), length));
    }
    let length = (read_u32(get_prefix(4)?, 0)? >> 2) as usize;
    if header & 2 == 2 {
        return Some((Field::Compressed, length));
    }
    Some((Field::Bytes(get_prefix(length)?.get(4..)?), length))
}

/// Iterates over the fields in `data`. A clear bit of `null_bitmap` marks a NULL.
pub(crate) fn iter_fields<'a>(
    mut data: &'a [u8],
    null_bitmap: Option<&'a [u8]>,
    columns: &[Column],
) -> impl Iterator<Item = Field<'a>> {
    let data_length = data.len();
    columns
        .iter()
        .enumerate()
        .map_while(move |(index, column)| {
            if let Some(bitmap) = null_bitmap
                && bitmap.get(index / 8)? >> (index % 8) & 1 == 0
            {
                return Some(Field::Null);
            }
            // A value with a header of one byte is not aligned, and that byte is never zero.
            if column.length.is_some() || *data.first()? == 0 {
                let offset = data_length - data.len();
                data = data.get(offset.next_multiple_of(column.alignment.into()) - offset..)?;
            }
            let (field, length) = match column.length.map(usize::from) {
                Some(length) => (Field::Bytes(data.get(..length)?), length),
                None => read_variable_field(|length| data.get(..length))?,
            };
            data = data.get(length..)?;
            Some(field)
        })
}
