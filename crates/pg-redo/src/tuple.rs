//! Encodings that several access methods share: tuple identifiers, index tuples and offset lists.

use crate::error::{Result, check_condition};
use crate::page;
use pg_wal::FieldReader;
use serde::{Deserialize, Serialize};

pub const INVALID_BLOCK: u32 = pg_abi::InvalidBlockNumber;

/// A block number as two 16-bit halves, the upper one first, and then an offset.
pub type Tid = [u8; 6];

pub const INVALID_TID: Tid = [0xFF, 0xFF, 0xFF, 0xFF, 0, 0];

/// An index tuple starts with a TID and a 16-bit field, whose low 13 bits are its length.
pub const INDEX_TUPLE_INFO: u16 = std::mem::offset_of!(pg_abi::IndexTupleData, t_info) as u16;
pub const INDEX_TUPLE_HEADER_BYTES: usize = size_of::<pg_abi::IndexTupleData>();
pub const INDEX_TUPLE_LENGTH_MASK: u16 = pg_abi::INDEX_SIZE_MASK as u16;

#[inline]
pub fn encode_tid(block_number: u32, offset: u16) -> Tid {
    let [byte_0, byte_1, byte_2, byte_3] = block_number.to_le_bytes();
    let [offset_0, offset_1] = offset.to_le_bytes();
    [byte_2, byte_3, byte_0, byte_1, offset_0, offset_1]
}

#[inline]
pub fn decode_tid(tid: Tid) -> (u32, u16) {
    let block_number = u32::from_le_bytes([tid[2], tid[3], tid[0], tid[1]]);
    (block_number, u16::from_le_bytes([tid[4], tid[5]]))
}

#[inline]
pub fn read_index_tuple<'a>(fields: &mut FieldReader<'a>) -> Result<&'a [u8]> {
    let info = page::read_u16(fields.get_remaining(), INDEX_TUPLE_INFO)?;
    let length = usize::from(info & INDEX_TUPLE_LENGTH_MASK);
    let is_valid = length >= INDEX_TUPLE_HEADER_BYTES && length.is_multiple_of(8);
    check_condition(is_valid, "an index tuple has an invalid length")?;
    Ok(fields.read_bytes(length)?)
}

/// Reads a tuple that must be all that remains of `fields`.
pub fn read_last_index_tuple<'a>(mut fields: FieldReader<'a>) -> Result<&'a [u8]> {
    let tuple = read_index_tuple(&mut fields)?;
    ensure_consumed(fields).map(|()| tuple)
}

pub fn ensure_consumed(fields: FieldReader) -> Result {
    check_condition(fields.is_empty(), "bytes follow the last field")
}

/// Calls `read` until `bytes` is consumed. Ends after the first error.
pub fn iter_entries<'a, T>(
    bytes: &'a [u8],
    mut read: impl FnMut(&mut FieldReader<'a>) -> Result<T>,
) -> impl Iterator<Item = Result<T>> {
    let mut fields = FieldReader::new(bytes);
    std::iter::from_fn(move || {
        (!fields.is_empty())
            .then(|| read(&mut fields).inspect_err(|_| fields = FieldReader::new(&[])))
    })
}

/// Concatenated index tuples.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexTuples<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl<'a> IndexTuples<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        Self(bytes).iter().try_for_each(|tuple| tuple.map(drop))?;
        Ok(Self(bytes))
    }

    pub fn parse_counted(bytes: &'a [u8], count: usize) -> Result<Self> {
        let tuples = Self::parse(bytes)?;
        check_condition(tuples.iter().count() == count, "a tuple count is wrong")?;
        Ok(tuples)
    }

    pub fn iter(self) -> impl Iterator<Item = Result<&'a [u8]>> {
        iter_entries(self.0, read_index_tuple)
    }
}

/// An array of 16-bit integers, usually line pointer numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OffsetList<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl<'a> OffsetList<'a> {
    pub fn read(fields: &mut FieldReader<'a>, count: impl Into<usize>) -> Result<Self> {
        Ok(Self(fields.read_bytes(2 * count.into())?))
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        check_condition(bytes.len().is_multiple_of(2), "an offset is truncated")?;
        Ok(Self(bytes))
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = u16> + ExactSizeIterator + use<'a> {
        self.0.as_chunks().0.iter().copied().map(u16::from_le_bytes)
    }

    /// Iterates over the entries two at a time.
    pub fn iter_pairs(self) -> impl Iterator<Item = (u16, u16)> + use<'a> {
        self.iter().step_by(2).zip(self.iter().skip(1).step_by(2))
    }
}
