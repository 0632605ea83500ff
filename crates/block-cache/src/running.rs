//! Whether redo reproduces a page exactly although transactions that may have written it still run.

use crate::page::{Page, get_special_bytes, read_u16, read_u32};
use serde::{Deserialize, Serialize};
use types::{EndedTransactions, FIRST_NORMAL_XID, PAGE_BYTES};

const LISTED_XID_COUNT_MAX: usize = 32;
const LONG_TRANSACTION_AGE_MIN: u32 = 1024;

const LOWER_OFFSET: usize = pg_abi::offsets::PAGE_LOWER;
const LINE_POINTERS_OFFSET: usize = pg_abi::offsets::PAGE_LINE_POINTERS;
const LINE_POINTER_NORMAL: u32 = pg_abi::LP_NORMAL;
const GIST_PAGE_ID: u16 = pg_abi::GIST_PAGE_ID as u16;
const BRIN_REGULAR_PAGE_TYPE: u16 = pg_abi::BRIN_PAGETYPE_REGULAR as u16;

const TUPLE_XMAX_OFFSET: usize = pg_abi::offsets::TUPLE_XMAX;
const TUPLE_COMMAND_ID_OFFSET: usize = pg_abi::offsets::TUPLE_COMMAND_ID;
const TUPLE_NEXT_ITEM_OFFSET: usize = pg_abi::offsets::TUPLE_SUCCESSOR_ITEM;
const TUPLE_INFOMASK_OFFSET: usize = pg_abi::offsets::TUPLE_INFOMASK;
const TUPLE_HEADER_BYTES: usize = pg_abi::offsets::TUPLE_NULL_BITMAP;
const SPECULATIVE_TOKEN_ITEM: u16 = pg_abi::SpecTokenOffsetNumber as u16;
const HAS_COMBO_COMMAND_ID: u16 = pg_abi::HEAP_COMBOCID as u16;
const XMAX_IS_MULTIXACT: u16 = pg_abi::HEAP_XMAX_IS_MULTI as u16;

/// A superset of the transactions and subtransactions that were running at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningTransactions {
    /// Padded with zeros.
    oldest_xids: [u32; LISTED_XID_COUNT_MAX],
    /// This ID, which includes its epoch, and every later one counts as running.
    first_unlisted_full_xid: u64,
}

impl RunningTransactions {
    /// `xids` must hold every running ID that precedes `first_unlisted_full_xid`.
    pub fn new(xids: &[u32], first_unlisted_full_xid: u64) -> Self {
        let first_unlisted_xid = first_unlisted_full_xid as u32;
        let mut xids = xids.to_vec();
        xids.push(first_unlisted_xid);
        xids.retain(|xid| xid.wrapping_sub(first_unlisted_xid) as i32 <= 0);
        xids.sort_unstable_by_key(|xid| xid.wrapping_sub(first_unlisted_xid) as i32);
        let listed_count = (xids.len() - 1).min(LISTED_XID_COUNT_MAX);
        let mut oldest_xids = [0; LISTED_XID_COUNT_MAX];
        oldest_xids[..listed_count].copy_from_slice(&xids[..listed_count]);
        let unlisted_count = first_unlisted_xid.wrapping_sub(xids[listed_count]);
        Self {
            oldest_xids,
            first_unlisted_full_xid: first_unlisted_full_xid - u64::from(unlisted_count),
        }
    }

    /// Every page request carries the result, so it lists only long transactions, and ends before
    /// the oldest of the others.
    pub fn list_ended(&self) -> EndedTransactions {
        let get_age = |xid: &u32| (self.first_unlisted_full_xid as u32).wrapping_sub(*xid);
        let listed_xids = self.oldest_xids.into_iter().filter(|xid| *xid != 0);
        let (mut running_xids, recent_xids): (Vec<u32>, Vec<u32>) =
            listed_xids.partition(|xid| get_age(xid) >= LONG_TRANSACTION_AGE_MIN);
        running_xids.sort_unstable();
        let omitted_count = recent_xids.iter().map(get_age).max().unwrap_or(0);
        EndedTransactions {
            limit_full_xid: self.first_unlisted_full_xid - u64::from(omitted_count),
            running_xids,
        }
    }

    fn contains_xid(&self, xid: u32) -> bool {
        xid >= FIRST_NORMAL_XID
            && (xid.wrapping_sub(self.first_unlisted_full_xid as u32) as i32 >= 0
                || self.oldest_xids.contains(&xid))
    }

    /// Returns whether `page`, which is pinned by `Barrier::Transactions` and was written before
    /// this moment, may hold something that WAL omits and that one of the transactions needs.
    pub fn depend_on_page(&self, page: &Page) -> bool {
        if get_special_bytes(page) > 0 {
            // Unlogged GiST pages have LSNs that look logged, and their init fork may not exist yet.
            // So do some unlogged BRIN pages before PostgreSQL 15.16.
            let page_type = read_u16(page, PAGE_BYTES - 2);
            return matches!(page_type, GIST_PAGE_ID | BRIN_REGULAR_PAGE_TYPE);
        }
        let lower = usize::from(read_u16(page, LOWER_OFFSET));
        let Some(pointers) = page.get(LINE_POINTERS_OFFSET..lower) else {
            return true;
        };
        let pointers = pointers.as_chunks().0.iter();
        pointers
            .map(|bytes| u32::from_le_bytes(*bytes))
            .any(|pointer| {
                let (offset, state) = ((pointer & 0x7FFF) as usize, pointer >> 15 & 3);
                let header = page.get(offset..offset + TUPLE_HEADER_BYTES);
                state == LINE_POINTER_NORMAL
                    && header.is_none_or(|header| self.depend_on_tuple(header))
            })
    }

    /// Redo writes command ID 0, so the tuples of a transaction's first command are exact.
    fn depend_on_tuple(&self, header: &[u8]) -> bool {
        let infomask = read_u16(header, TUPLE_INFOMASK_OFFSET);
        let has_unlogged_field = read_u32(header, TUPLE_COMMAND_ID_OFFSET) != 0
            || infomask & HAS_COMBO_COMMAND_ID != 0
            || read_u16(header, TUPLE_NEXT_ITEM_OFFSET) == SPECULATIVE_TOKEN_ITEM;
        has_unlogged_field
            && (infomask & XMAX_IS_MULTIXACT != 0
                || self.contains_xid(read_u32(header, 0))
                || self.contains_xid(read_u32(header, TUPLE_XMAX_OFFSET)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_pages_that_may_be_unlogged_stay_pinned() {
        let is_pinned = |page_type: u16| {
            let mut page = [0; PAGE_BYTES];
            let special_offset = PAGE_BYTES as u16 - 16;
            page[16..18].copy_from_slice(&special_offset.to_le_bytes());
            page[PAGE_BYTES - 2..].copy_from_slice(&page_type.to_le_bytes());
            RunningTransactions::new(&[], 1000).depend_on_page(&page)
        };
        let page_types = [GIST_PAGE_ID, BRIN_REGULAR_PAGE_TYPE, 0];
        assert_eq!(page_types.map(is_pinned), [true, true, false]);
    }

    #[test]
    fn a_long_list_across_wraparound_stays_a_superset() {
        let first_xid = u32::MAX - 100;
        let xids = (0..60).rev().map(|index| first_xid.wrapping_add(index * 7));
        let xids: Vec<u32> = xids.collect();
        let running = RunningTransactions::new(&xids, 1 << 32 | 1000);
        let ended = running.list_ended();
        assert!(xids.iter().all(|xid| ended.find_full_xid(*xid).is_none()));
        assert_eq!(
            ended.find_full_xid(first_xid + 1),
            Some(u64::from(first_xid) + 1)
        );
        assert!(xids.iter().all(|xid| running.contains_xid(*xid)));
        for finished_xid in [0, first_xid - 1, first_xid + 1, 5] {
            assert!(!running.contains_xid(finished_xid), "{finished_xid}");
        }
        assert!(RunningTransactions::new(&[], 1000).contains_xid(1000));
        assert!(!RunningTransactions::new(&[], 1000).contains_xid(999));
    }
}
