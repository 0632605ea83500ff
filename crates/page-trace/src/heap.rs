//! The tuples that heap pages have held, each with the transactions that added and removed it.

use crate::datum::{Layout, Storage, split_values};
use crate::page::{count_items, find_tuple, read_u16, read_u32};
use bytes::Bytes;
use pg_abi::offsets::{
    TUPLE_DATA_POSITION, TUPLE_INFOMASK, TUPLE_INFOMASK2, TUPLE_NULL_BITMAP, TUPLE_XMAX, TUPLE_XMIN,
};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use types::{FIRST_NORMAL_XID, Lsn, changes::Position};

/// A bit of `t_infomask`.
const HEAP_UPDATED: u32 = 0x2000;

/// Returns the values of the first columns of `tuple`. They are fewer than `layouts` if columns were added
/// after it was written.
pub fn read_values<'a>(tuple: &'a [u8], layouts: &[Layout]) -> Option<Vec<Option<&'a [u8]>>> {
    let column_count = u32::from(read_u16(tuple, TUPLE_INFOMASK2)?) & pg_abi::HEAP_NATTS_MASK;
    let has_nulls = read_flags(tuple) & pg_abi::HEAP_HASNULL != 0;
    split_values(
        tuple.get(usize::from(*tuple.get(TUPLE_DATA_POSITION)?)..)?,
        tuple.get(TUPLE_NULL_BITMAP..).filter(|_| has_nulls),
        &layouts[..layouts.len().min(column_count as usize)],
    )
}

/// Returns whether an update has written `tuple`.
pub fn is_update(tuple: &[u8]) -> bool {
    read_flags(tuple) & HEAP_UPDATED != 0
}

fn read_flags(tuple: &[u8]) -> u32 {
    read_u16(tuple, TUPLE_INFOMASK).unwrap_or(0).into()
}

/// Selects the tuples in which the last of the columns `layouts` may have the bytes `value`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValueFilter {
    pub layouts: Vec<Layout>,
    pub value: Bytes,
}

impl ValueFilter {
    fn may_match(&self, tuple: &[u8]) -> bool {
        let values = read_values(tuple, &self.layouts).unwrap_or_default();
        match (self.layouts.last(), values.last()) {
            (Some(layout), Some(datum)) if values.len() == self.layouts.len() => datum.is_some_and(
                |datum| !matches!(layout.read_storage(datum), Some(Storage::Plain(it)) if it != self.value),
            ),
            _ => true,
        }
    }
}

/// A transaction, or a multixact that has an updating member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub id: u32,
    pub is_multixact: bool,
    /// Where the trace first saw `id` in the tuple. IDs wrap around, so it is valid only near there.
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedTuple {
    pub position: Position,
    pub bytes: Bytes,
    /// `None` if the tuple was frozen when the trace began.
    pub creator: Option<Writer>,
    /// The last one, which alone can have committed.
    pub remover: Option<Writer>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeapTrace {
    pub tuples: Vec<TracedTuple>,
    /// The tuples exceed the limit, and some are missing.
    pub is_truncated: bool,
    pub page_version_count: usize,
}

#[derive(Clone, Copy)]
struct Item {
    xmin: u32,
    /// `None` if the filter has rejected the tuple.
    tuple_index: Option<usize>,
}

pub struct HeapTracer<'a> {
    start_lsn: Lsn,
    filter: Option<&'a ValueFilter>,
    remaining_bytes: usize,
    items: HashMap<u32, Vec<Option<Item>>>,
    trace: HeapTrace,
}

impl<'a> HeapTracer<'a> {
    pub fn new(start_lsn: Lsn, filter: Option<&'a ValueFilter>, tuple_bytes_max: usize) -> Self {
        Self {
            start_lsn,
            filter,
            remaining_bytes: tuple_bytes_max,
            items: HashMap::new(),
            trace: HeapTrace::default(),
        }
    }

    /// Needs every version of `block`, oldest first. A line pointer is unused in a version between two
    /// of its tuples.
    pub fn add_version(&mut self, block: u32, lsn: Lsn, page: &[u8]) {
        self.trace.page_version_count += 1;
        if self.trace.is_truncated {
            return;
        }
        let items = self.items.entry(block).or_default();
        items.resize(count_items(page).into(), None);
        for (item_number, item) in (1..).zip(items) {
            let tuple = find_tuple(page, item_number).filter(|it| it.len() >= TUPLE_NULL_BITMAP);
            let Some((tuple, xmin)) = tuple.and_then(|it| Some((it, read_u32(it, TUPLE_XMIN)?)))
            else {
                *item = None;
                continue;
            };
            let tuples = &mut self.trace.tuples;
            // A speculative insertion that has lost its conflict gets the `xmin` 0.
            if item.is_none_or(|item| item.xmin != xmin && xmin != 0) {
                let is_selected = xmin != 0 && self.filter.is_none_or(|it| it.may_match(tuple));
                let tuple_index = is_selected.then_some(tuples.len());
                *item = Some(Item { xmin, tuple_index });
                if is_selected {
                    let Some(remaining_bytes) = self.remaining_bytes.checked_sub(tuple.len())
                    else {
                        self.trace.is_truncated = true;
                        return;
                    };
                    self.remaining_bytes = remaining_bytes;
                    let is_frozen = xmin < FIRST_NORMAL_XID
                        || !read_flags(tuple) & pg_abi::HEAP_XMIN_FROZEN == 0;
                    tuples.push(TracedTuple {
                        position: Position {
                            block,
                            item: item_number,
                        },
                        bytes: Bytes::copy_from_slice(tuple),
                        creator: (!is_frozen || lsn > self.start_lsn).then_some(Writer {
                            id: xmin,
                            is_multixact: false,
                            lsn,
                        }),
                        remover: None,
                    });
                }
            }
            let Some(index) = item.and_then(|item| item.tuple_index) else {
                continue;
            };
            let traced = &mut tuples[index];
            // Its own transaction has removed such an insertion.
            let remover = (xmin == 0).then_some(traced.creator);
            let remover = remover.unwrap_or_else(|| read_remover(tuple, lsn));
            let get_id = |writer: Option<Writer>| writer.map(|it| (it.id, it.is_multixact));
            if get_id(remover) != get_id(traced.remover) {
                traced.remover = remover;
            }
        }
    }

    pub fn into_trace(mut self) -> HeapTrace {
        if self.trace.is_truncated {
            self.trace.tuples.clear();
        }
        self.trace
    }
}

fn read_remover(tuple: &[u8], lsn: Lsn) -> Option<Writer> {
    let (id, flags) = (read_u32(tuple, TUPLE_XMAX)?, read_flags(tuple));
    let is_kept = id == 0 || flags & (pg_abi::HEAP_XMAX_INVALID | pg_abi::HEAP_XMAX_LOCK_ONLY) != 0;
    (!is_kept).then_some(Writer {
        id,
        is_multixact: flags & pg_abi::HEAP_XMAX_IS_MULTI != 0,
        lsn,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a page whose only tuple has one integer column.
    fn build_page(xmin: u32, xmax: u32, flags: u32, value: u32) -> Vec<u8> {
        let mut page = vec![0; 64];
        page[pg_abi::offsets::PAGE_LOWER] = 28;
        let words = [
            32 | 1 << 15 | 28 << 17,
            0,
            xmin,
            xmax,
            0,
            0,
            1 << 16,
            flags | 24 << 16,
            value,
        ];
        page[24..60].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        page
    }

    #[test]
    fn separates_the_tuples_of_one_line_pointer_and_keeps_the_last_remover() {
        let filter = ValueFilter {
            layouts: vec![Layout::INTEGER],
            value: Bytes::from_static(&[7, 0, 0, 0]),
        };
        let mut tracer = HeapTracer::new(Lsn(0), Some(&filter), usize::MAX);
        let versions = [
            build_page(10, 0, pg_abi::HEAP_XMIN_FROZEN, 7),
            build_page(10, 11, 0, 7),
            build_page(10, 12, pg_abi::HEAP_XMAX_LOCK_ONLY, 7),
            build_page(10, 13, 0, 7),
            Vec::new(),
            build_page(14, 0, 0, 8),
            Vec::new(),
            build_page(15, 0, 0, 7),
            build_page(0, 0, 0, 7),
        ];
        for (lsn, page) in (0..).zip(versions) {
            tracer.add_version(0, Lsn(lsn), &page);
        }
        let tuples = tracer.into_trace().tuples;
        let writers = tuples.iter().map(|it| [it.creator, it.remover]);
        let actual = writers.map(|writers| writers.map(|it| it.map(|it| (it.id, it.lsn.0))));
        let expected = [[None, Some((13, 3))], [Some((15, 7)); 2]];
        assert_eq!(Vec::from_iter(actual), expected);
    }
}
