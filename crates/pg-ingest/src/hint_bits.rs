//! Sets the hint bits that PostgreSQL would set at its first visit of a heap page. No I/O.

use crate::heap;
use crate::slru::TransactionStatus;
use pg_abi::offsets::{
    PAGE_SPECIAL, TUPLE_INFOMASK, TUPLE_INFOMASK2, TUPLE_NULL_BITMAP, TUPLE_XMAX, TUPLE_XMIN,
};
use pg_redo::Page;
use types::PAGE_BYTES;

const XMIN_COMMITTED: u16 = pg_abi::HEAP_XMIN_COMMITTED as u16;
const XMIN_INVALID: u16 = pg_abi::HEAP_XMIN_INVALID as u16;
const XMAX_COMMITTED: u16 = pg_abi::HEAP_XMAX_COMMITTED as u16;
const XMAX_INVALID: u16 = pg_abi::HEAP_XMAX_INVALID as u16;
/// With one of these, `xmax` may be a multixact or a locker, whose commit does not end the version.
const XMAX_LOCK_BITS: u16 =
    (pg_abi::HEAP_XMAX_IS_MULTI | pg_abi::HEAP_XMAX_LOCK_ONLY | pg_abi::HEAP_XMAX_SHR_LOCK) as u16;
/// `chunk_id`, `chunk_seq` and `chunk_data`.
const TOAST_COLUMN_COUNT: u16 = 3;

type TupleHeader = [u8; TUPLE_NULL_BITMAP];

/// `page` belongs to a main fork. The pages of sequences and indexes have a special space.
pub fn is_heap_page(page: &Page) -> bool {
    page[PAGE_SPECIAL..].starts_with(&(PAGE_BYTES as u16).to_le_bytes())
}

/// `page` is a heap page. A transaction for which `find_status` returns `None` gets no hint.
#[inline]
pub fn set_hint_bits(
    page: &mut Page,
    mut find_status: impl FnMut(u32) -> Option<TransactionStatus>,
) {
    for item_number in 1..=heap::count_items(page) {
        let tuple = heap::locate_tuple(page, item_number).and_then(|range| page.get_mut(range));
        if let Some(header) = tuple.and_then(<[u8]>::first_chunk_mut) {
            set_tuple_hint_bits(header, &mut find_status);
        }
    }
}

#[inline]
fn set_tuple_hint_bits(
    header: &mut TupleHeader,
    find_status: &mut impl FnMut(u32) -> Option<TransactionStatus>,
) {
    let mut select_bit = |offset: usize, committed_bit, aborted_bit| {
        let xid = u32::from_le_bytes(std::array::from_fn(|index| header[offset + index]));
        match find_status(xid) {
            Some(TransactionStatus::Committed) => committed_bit,
            Some(TransactionStatus::Aborted) => aborted_bit,
            None => 0,
        }
    };
    let mut infomask = u16::from_le_bytes([header[TUPLE_INFOMASK], header[TUPLE_INFOMASK + 1]]);
    if infomask & (XMIN_COMMITTED | XMIN_INVALID) == 0 {
        // `HeapTupleSatisfiesToast` trusts this bit and never sets it, so a PL/pgSQL variable can
        // still read the chunks that a rolled-back block inserted.
        let infomask2 = u16::from_le_bytes([header[TUPLE_INFOMASK2], header[TUPLE_INFOMASK2 + 1]]);
        let may_be_chunk = infomask2 & pg_abi::HEAP_NATTS_MASK as u16 == TOAST_COLUMN_COUNT;
        let aborted_bit = if may_be_chunk { 0 } else { XMIN_INVALID };
        infomask |= select_bit(TUPLE_XMIN, XMIN_COMMITTED, aborted_bit);
    }
    if infomask & (XMIN_COMMITTED | XMAX_COMMITTED | XMAX_INVALID | XMAX_LOCK_BITS)
        == XMIN_COMMITTED
    {
        infomask |= select_bit(TUPLE_XMAX, XMAX_COMMITTED, XMAX_INVALID);
    }
    header[TUPLE_INFOMASK..][..2].copy_from_slice(&infomask.to_le_bytes());
}
