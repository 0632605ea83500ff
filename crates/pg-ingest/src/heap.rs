//! The little that ingest needs to know about heap records and heap pages.

pub(crate) use page_trace::page::{count_items, find_tuple, locate_tuple};

pub(crate) const OPERATION_MASK: u8 = pg_abi::XLOG_HEAP_OPMASK as u8;
pub(crate) const DELETE: u8 = pg_abi::XLOG_HEAP_DELETE as u8;
pub(crate) const IN_PLACE_UPDATE: u8 = pg_abi::XLOG_HEAP_INPLACE as u8;

const TUPLE_DATA_OFFSET_FIELD: usize = pg_abi::offsets::TUPLE_DATA_POSITION;

/// Returns the column values of `tuple`.
pub(crate) fn get_tuple_data(tuple: &[u8]) -> Option<&[u8]> {
    tuple.get(usize::from(*tuple.get(TUPLE_DATA_OFFSET_FIELD)?)..)
}
