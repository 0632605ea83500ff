//! B-tree pages, and the entries and right links that a leaf has had.

use crate::datum::{Layout, split_values};
use crate::page::{count_items, locate_item, read_u16, read_u32};
use bytes::Bytes;
use pg_abi::{BTMetaPageData, BTPageOpaqueData, IndexTupleData};
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, mem::offset_of};
use types::{Lsn, changes::Position};

pub const META_BLOCK: u32 = 0;
const TID_BYTES: usize = 6;
const HEADER_BYTES: usize = size_of::<IndexTupleData>();
const HEADER_WITH_NULLS_BYTES: usize = 16;

/// Returns the root's block and level. Block 0 means that the index has never had an entry.
pub fn read_root(meta_page: &[u8]) -> Option<(u32, u32)> {
    let read_field = |offset| read_u32(meta_page, pg_abi::offsets::PAGE_LINE_POINTERS + offset);
    (read_field(offset_of!(BTMetaPageData, btm_magic))? == pg_abi::BTREE_MAGIC).then_some((
        read_field(offset_of!(BTMetaPageData, btm_root))?,
        read_field(offset_of!(BTMetaPageData, btm_level))?,
    ))
}

/// Where a page's keys end, and where the following ones are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Link {
    Rightmost,
    Bounded {
        high_key: Bytes,
        next_block: u32,
    },
    /// The page is being deleted, and its keys belong to the following page.
    Dead {
        next_block: u32,
    },
}

pub struct TreePage<'a> {
    pub link: Link,
    page: &'a [u8],
}

impl<'a> TreePage<'a> {
    /// Returns `None` for a page that is not initialized.
    pub fn parse(page: &'a [u8]) -> Option<Self> {
        let start = read_u16(page, pg_abi::offsets::PAGE_SPECIAL).filter(|it| *it != 0)?;
        let special = page.get(start.into()..)?;
        let next_block = read_u32(special, offset_of!(BTPageOpaqueData, btpo_next))?;
        let flags = u32::from(read_u16(special, offset_of!(BTPageOpaqueData, btpo_flags))?);
        let link = match next_block {
            0 => Link::Rightmost,
            _ if flags & (pg_abi::BTP_DELETED | pg_abi::BTP_HALF_DEAD) != 0 => {
                Link::Dead { next_block }
            }
            _ => Link::Bounded {
                high_key: Bytes::copy_from_slice(page.get(locate_item(page, 1)?.1)?),
                next_block,
            },
        };
        Some(Self { link, page })
    }

    /// Iterates over the tuples other than the high key.
    pub fn iter_tuples(&self) -> impl Iterator<Item = IndexTuple<'a>> + use<'a> {
        let (page, count) = (self.page, count_items(self.page));
        let item_numbers = match self.link {
            Link::Rightmost => 1..count + 1,
            Link::Bounded { .. } => 2..count + 1,
            Link::Dead { .. } => 0..0,
        };
        item_numbers.filter_map(move |it| page.get(locate_item(page, it)?.1).map(IndexTuple))
    }
}

#[derive(Clone, Copy)]
pub struct IndexTuple<'a>(pub &'a [u8]);

fn read_tid(bytes: &[u8]) -> Option<Position> {
    Some(Position {
        block: read_u32(bytes, 0)?.rotate_left(16),
        item: read_u16(bytes, 4)?,
    })
}

impl<'a> IndexTuple<'a> {
    fn has_flag(self, flag: u32) -> bool {
        read_u16(self.0, TID_BYTES).is_some_and(|info| u32::from(info) & flag != 0)
    }

    /// Returns the column count of a pivot, or the TID count of a posting list, and whether it is the latter.
    fn read_count(self) -> Option<(usize, bool)> {
        let field = u32::from(read_tid(self.0)?.item);
        let count = (field & pg_abi::BT_OFFSET_MASK) as usize;
        (self.has_flag(pg_abi::INDEX_ALT_TID_MASK))
            .then_some((count, field & pg_abi::BT_IS_POSTING != 0))
    }

    /// Returns the values of the first columns. A pivot can have fewer, and the rest are below every value.
    pub fn read_values(self, layouts: &[Layout]) -> Option<Vec<Option<&'a [u8]>>> {
        let layouts = match self.read_count() {
            Some((column_count, false)) => &layouts[..layouts.len().min(column_count)],
            _ => layouts,
        };
        if self.has_flag(pg_abi::INDEX_NULL_MASK) {
            let bitmap = self.0.get(HEADER_BYTES..);
            return split_values(self.0.get(HEADER_WITH_NULLS_BYTES..)?, bitmap, layouts);
        }
        split_values(self.0.get(HEADER_BYTES..)?, None, layouts)
    }

    /// Of a pivot in an internal page.
    pub fn get_child_block(self) -> Option<u32> {
        Some(read_tid(self.0)?.block)
    }

    /// Of an entry in a leaf.
    pub fn list_heap_positions(self) -> Option<Vec<Position>> {
        let tid = read_tid(self.0)?;
        let Some((count, true)) = self.read_count() else {
            return Some(vec![tid]);
        };
        let list = self.0.get(tid.block as usize..)?.get(..count * TID_BYTES)?;
        list.chunks(TID_BYTES).map(read_tid).collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeafTrace {
    /// Together they have each pair of a key and a heap position that the page has held.
    pub entries: HashSet<Bytes>,
    /// Each with the position from which it applies. The trace ends at a dead link.
    pub links: Vec<(Lsn, Link)>,
    pub page_version_count: usize,
}

#[derive(Default)]
pub struct LeafTracer {
    previous_page: Vec<u8>,
    trace: LeafTrace,
}

impl LeafTracer {
    /// Needs every version, oldest first.
    pub fn add_version(&mut self, lsn: Lsn, page: &[u8]) {
        self.trace.page_version_count += 1;
        let previous_link = self.trace.links.last().map(|(_, link)| link);
        // A deleted page is reused for other keys.
        if matches!(previous_link, Some(Link::Dead { .. })) {
            return;
        }
        let Some(TreePage { link, .. }) = TreePage::parse(page) else {
            return;
        };
        if previous_link != Some(&link) {
            self.trace.links.push((lsn, link));
            self.collect_entries();
        } else if count_items(page) != count_items(&self.previous_page) + 1 {
            // Only an insertion adds an item, and it removes no entry.
            self.collect_entries();
        }
        page.clone_into(&mut self.previous_page);
    }

    fn collect_entries(&mut self) {
        let page = TreePage::parse(&self.previous_page);
        for tuple in page.iter().flat_map(TreePage::iter_tuples) {
            if !self.trace.entries.contains(tuple.0) {
                self.trace.entries.insert(Bytes::copy_from_slice(tuple.0));
            }
        }
    }

    pub fn into_trace(mut self) -> LeafTrace {
        self.collect_entries();
        self.trace
    }
}
