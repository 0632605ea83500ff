//! The stored form of a column's value, a *datum*, on a little-endian machine.

use crate::page::read_u32;
use serde::{Deserialize, Serialize};

const VARIABLE_LENGTH: i16 = -1;
const LONG_HEADER_BYTES: usize = 4;
/// The first byte of a pointer to a TOAST table. A tag and four words follow.
const EXTERNAL_HEADER: u8 = 1;
const EXTERNAL_POINTER_BYTES: usize = 18;
const COMPRESSED_FLAG: u32 = 2;
/// The upper two bits of a stored size are the compression method.
const SIZE_MASK: u32 = (1 << 30) - 1;
/// The length, the number of dimensions, the data's offset, the element type, a size and a lower bound.
const ARRAY_HEADER_BYTES: usize = 24;

/// `attlen`, and `attalign` in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub length: i16,
    pub alignment: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage<'a> {
    /// The value without its header.
    Plain(&'a [u8]),
    Compressed {
        raw_bytes: usize,
    },
    External(ToastPointer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ToastPointer {
    pub value_id: u32,
    pub raw_bytes: usize,
    /// The total length of the chunks.
    pub stored_bytes: usize,
}

impl Layout {
    pub const INTEGER: Self = Self {
        length: 4,
        alignment: 4,
    };
    pub const BYTES: Self = Self {
        length: VARIABLE_LENGTH,
        alignment: 4,
    };

    fn align_offset(self, offset: usize) -> usize {
        offset.next_multiple_of(self.alignment.max(1).into())
    }

    /// Returns the datum that starts at `offset` of `data` or after padding, and advances `offset`.
    pub fn read_datum<'a>(self, data: &'a [u8], offset: &mut usize) -> Option<&'a [u8]> {
        // A value with a one-byte header is not aligned, and padding is zeros.
        if self.length != VARIABLE_LENGTH || *data.get(*offset)? == 0 {
            *offset = self.align_offset(*offset);
        }
        let length = match (self.length, *data.get(*offset)?) {
            (VARIABLE_LENGTH, EXTERNAL_HEADER) => EXTERNAL_POINTER_BYTES,
            (VARIABLE_LENGTH, header) if header & 1 == 1 => usize::from(header >> 1),
            (VARIABLE_LENGTH, _) => (read_u32(data, *offset)? >> 2) as usize,
            (length, _) => usize::try_from(length).ok()?,
        };
        let datum = data.get(*offset..*offset + length)?;
        *offset += length;
        Some(datum)
    }

    pub fn read_storage(self, datum: &[u8]) -> Option<Storage<'_>> {
        Some(match (self.length, *datum.first()?) {
            (0.., _) => Storage::Plain(datum),
            (_, EXTERNAL_HEADER) => Storage::External(ToastPointer {
                raw_bytes: (read_u32(datum, 2)? as usize).checked_sub(LONG_HEADER_BYTES)?,
                stored_bytes: (read_u32(datum, 6)? & SIZE_MASK) as usize,
                value_id: read_u32(datum, 10)?,
            }),
            (_, header) if header & 1 == 1 => Storage::Plain(&datum[1..]),
            (_, header) if u32::from(header) & COMPRESSED_FLAG != 0 => Storage::Compressed {
                raw_bytes: (read_u32(datum, LONG_HEADER_BYTES)? & SIZE_MASK) as usize,
            },
            _ => Storage::Plain(datum.get(LONG_HEADER_BYTES..)?),
        })
    }

    /// Returns a one-dimensional array of `datums` as the content of a `bytea`, which has the same header.
    pub fn encode_array(self, element_type: u32, datums: &[Option<&[u8]>]) -> Vec<u8> {
        let data_offset = (ARRAY_HEADER_BYTES + datums.len().div_ceil(8)).next_multiple_of(8);
        let header = [
            0,
            1,
            data_offset as u32,
            element_type,
            datums.len() as u32,
            1,
        ];
        let mut array = header.map(u32::to_le_bytes).as_flattened().to_vec();
        array.resize(data_offset, 0);
        for (index, datum) in datums.iter().enumerate() {
            let Some(datum) = datum else { continue };
            array[ARRAY_HEADER_BYTES + index / 8] |= 1 << (index % 8);
            array.extend_from_slice(datum);
            array.resize(self.align_offset(array.len()), 0);
        }
        array.split_off(LONG_HEADER_BYTES)
    }

    /// Returns the first datum of an array without NULLs, given as the content of a `bytea`.
    pub fn decode_first_element(self, array: &[u8]) -> Option<&[u8]> {
        self.read_datum(array.get(ARRAY_HEADER_BYTES - LONG_HEADER_BYTES..)?, &mut 0)
    }
}

impl ToastPointer {
    /// Returns the datum whose chunks, concatenated, are `content`. It stays compressed.
    pub fn build_datum(self, content: &[u8]) -> Option<Vec<u8>> {
        let flag = u32::from(self.stored_bytes < self.raw_bytes) * COMPRESSED_FLAG;
        let header = ((self.stored_bytes + LONG_HEADER_BYTES) as u32) << 2 | flag;
        (content.len() == self.stored_bytes).then(|| [&header.to_le_bytes(), content].concat())
    }
}

/// Splits `data` into one value for each of `layouts`. A clear bit of `null_bitmap` is a NULL.
pub(crate) fn split_values<'a>(
    data: &'a [u8],
    null_bitmap: Option<&[u8]>,
    layouts: &[Layout],
) -> Option<Vec<Option<&'a [u8]>>> {
    let mut offset = 0;
    let read_value = |(index, layout): (usize, &Layout)| match null_bitmap {
        Some(bitmap) if bitmap.get(index / 8)? >> (index % 8) & 1 == 0 => Some(None),
        _ => layout.read_datum(data, &mut offset).map(Some),
    };
    layouts.iter().enumerate().map(read_value).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_short_padded_and_null_values() {
        let data = [5, b'a', 0, 0, 7, 0, 0, 0, 5, b'b', 0, 0, 20, 0, 0, 0, b'c'];
        let (text, integer) = (Layout::BYTES, Layout::INTEGER);
        let layouts = [text, integer, integer, text, text];
        let values = split_values(&data, Some(&[0b11011]), &layouts).unwrap();
        let read = |(value, layout): (Option<_>, Layout)| layout.read_storage(value?);
        let plain = |bytes| Some(Storage::Plain(bytes));
        assert_eq!(
            Vec::from_iter(values.into_iter().zip(layouts).map(read)),
            [
                plain(b"a"),
                plain(&[7, 0, 0, 0]),
                None,
                plain(b"b"),
                plain(b"c")
            ]
        );
        assert_eq!(split_values(&data[..16], Some(&[0b11011]), &layouts), None);
    }
}
