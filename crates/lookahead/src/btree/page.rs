//! The layout of B-tree pages and their tuples.

use crate::{
    Column, Field, Page, Tid,
    tuple::{count_items, iter_fields, read_item, read_tid, read_u16, read_u32},
};
use pg_abi::{
    BT_IS_POSTING, BT_OFFSET_MASK, BT_PIVOT_HEAP_TID_ATTR, BTP_DELETED, BTP_HALF_DEAD, BTP_META,
    INDEX_ALT_TID_MASK, INDEX_NULL_MASK, IndexTupleData, ItemPointerData, LP_DEAD, P_NONE,
    metapage_offset_of, special_offset_of,
};
use std::{mem::offset_of, ops::Range};

pub const METAPAGE_BLOCK: u32 = 0;
const HEADER_BYTES: usize = size_of::<IndexTupleData>();
const NULL_BITMAP_BYTES: usize = (pg_abi::INDEX_MAX_KEYS as usize / 8).next_multiple_of(8);
const TID_BYTES: usize = size_of::<ItemPointerData>();

/// Returns `None` for an empty index, and for any other page than the metapage of a B-tree.
pub fn read_root_block(metapage: &Page) -> Option<u32> {
    read_u32(metapage, metapage_offset_of!(BTMetaPageData, btm_magic))
        .filter(|magic| *magic == pg_abi::BTREE_MAGIC)?;
    read_u32(metapage, metapage_offset_of!(BTMetaPageData, btm_fastroot))
        .filter(|block| *block != P_NONE)
}

pub fn has_right_sibling(page: &Page) -> Option<bool> {
    Some(read_u32(page, special_offset_of!(BTPageOpaqueData, btpo_next))? != P_NONE)
}

/// Returns a live page's level, and the numbers of its items without the high key.
pub fn read_node(page: &Page) -> Option<(u32, Range<u16>)> {
    let flags = read_u16(page, special_offset_of!(BTPageOpaqueData, btpo_flags))?;
    let level = read_u32(page, special_offset_of!(BTPageOpaqueData, btpo_level))?;
    let has_high_key = has_right_sibling(page)?;
    let items = 1 + u16::from(has_high_key)..count_items(page)? + 1;
    (u32::from(flags) & (BTP_DELETED | BTP_HALF_DEAD | BTP_META) == 0).then_some((level, items))
}

#[derive(Clone, Copy)]
pub struct IndexTuple<'a> {
    bytes: &'a [u8],
    /// A heap TID or, with `INDEX_ALT_TID_MASK`, a downlink or offset and then flags and a count.
    pub pointer: Tid,
    info: u32,
    pub is_dead: bool,
}

impl<'a> IndexTuple<'a> {
    pub fn read(page: &'a Page, number: u16) -> Option<Self> {
        let item = read_item(page, number)?;
        Some(Self {
            bytes: item.bytes,
            pointer: read_tid(item.bytes, 0)?,
            info: read_u16(item.bytes, offset_of!(IndexTupleData, t_info))?.into(),
            is_dead: item.state == LP_DEAD,
        })
    }

    fn has_flag(self, flag: u32) -> bool {
        self.info & INDEX_ALT_TID_MASK != 0 && u32::from(self.pointer.item) & flag != 0
    }

    fn get_count(self) -> usize {
        (u32::from(self.pointer.item) & BT_OFFSET_MASK) as usize
    }

    fn is_pivot(self) -> bool {
        self.info & INDEX_ALT_TID_MASK != 0 && !self.has_flag(BT_IS_POSTING)
    }

    /// A pivot tuple lacks the columns that are not needed to separate its neighbours.
    pub fn iter_fields(self, columns: &[Column]) -> impl Iterator<Item = Field<'a>> {
        let has_nulls = self.info & INDEX_NULL_MASK != 0;
        let null_bitmap = self.bytes.get(HEADER_BYTES..).filter(|_| has_nulls);
        let start = HEADER_BYTES + usize::from(has_nulls) * NULL_BITMAP_BYTES;
        let data = self.bytes.get(start..).unwrap_or_default();
        let column_count = if self.is_pivot() {
            self.get_count()
        } else {
            columns.len()
        };
        iter_fields(data, null_bitmap, columns).take(column_count)
    }

    pub fn iter_heap_tids(self) -> impl DoubleEndedIterator<Item = Tid> {
        let (start, count) = if self.has_flag(BT_IS_POSTING) {
            (self.pointer.block as usize, self.get_count())
        } else if self.is_pivot() {
            (
                self.bytes.len() - TID_BYTES,
                self.has_flag(BT_PIVOT_HEAP_TID_ATTR).into(),
            )
        } else {
            (0, 1)
        };
        (0..count).filter_map(move |index| read_tid(self.bytes, start + index * TID_BYTES))
    }
}
