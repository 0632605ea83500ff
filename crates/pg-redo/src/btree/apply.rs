//! Operations on B-tree pages that depend on the items already there.

use super::{NO_SIBLING, RIGHT_SIBLING, TID_IS_REPURPOSED};
use crate::error::{Problem, Result, check_condition};
use crate::page::{self, SlottedPage};
use crate::tuple::{
    INDEX_TUPLE_HEADER_BYTES, INDEX_TUPLE_INFO, INDEX_TUPLE_LENGTH_MASK, IndexTuples, OffsetList,
    Tid, decode_tid, encode_tid,
};
use serde::{Deserialize, Serialize};

/// In the offset half of a repurposed TID, whose block half is then the posting list's position.
const IS_POSTING_LIST: u16 = pg_abi::BT_IS_POSTING as u16;
const POSTING_COUNT_MASK: u16 = pg_abi::BT_OFFSET_MASK as u16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation<'a> {
    /// Fills an empty page with tuples that are given from the last offset to the first.
    LoadReversed(#[serde(borrow)] IndexTuples<'a>),
    /// Inserts a tuple whose TID falls inside the preceding item's posting list.
    InsertSplittingPostingList(#[serde(borrow)] NewItem<'a>),
    /// Keeps the data items below `first_right_offset`, under a new high key.
    KeepLeftHalf {
        first_right_offset: u16,
        #[serde(with = "serde_bytes")]
        high_key: &'a [u8],
        #[serde(borrow)]
        new_item: Option<NewItem<'a>>,
        is_new_item_left: bool,
    },
    /// Merges runs of items into posting lists. Holds pairs of first offset and item count.
    Deduplicate(#[serde(borrow)] OffsetList<'a>),
    RemovePostings {
        offset: u16,
        /// Ascending positions in the posting list, counted from 0.
        #[serde(borrow)]
        indexes: OffsetList<'a>,
    },
    /// Gives the key space of the child at `offset` to its right sibling.
    MergeDownlinks { offset: u16 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewItem<'a> {
    pub offset: u16,
    /// Where the tuple's TID belongs in the preceding posting list; 0 if it belongs in none.
    pub posting_index: u16,
    #[serde(with = "serde_bytes")]
    pub tuple: &'a [u8],
}

impl Operation<'_> {
    pub fn apply_to_page(self, page: &mut SlottedPage) -> Result {
        match self {
            Self::LoadReversed(tuples) => {
                let tuples = tuples.iter().collect::<Result<Vec<_>>>()?;
                tuples
                    .iter()
                    .rev()
                    .try_for_each(|tuple| page.append_item(tuple))
            }
            Self::InsertSplittingPostingList(item) => {
                let tid = item.exchange_tid(page)?;
                page.insert_item(item.offset, item.tuple)?;
                page::write_bytes(page.get_item_mut(item.offset)?, 0, &tid)
            }
            Self::KeepLeftHalf {
                first_right_offset,
                high_key,
                new_item,
                is_new_item_left,
            } => keep_left_half(
                page,
                first_right_offset,
                high_key,
                new_item,
                is_new_item_left,
            ),
            Self::Deduplicate(runs) => deduplicate_items(page, runs),
            Self::RemovePostings { offset, indexes } => remove_postings(page, offset, indexes),
            Self::MergeDownlinks { offset } => {
                let next_offset = offset.wrapping_add(1);
                let downlink: [u8; 4] = page::read_array(page.get_item(next_offset)?, 0)?;
                page::write_bytes(page.get_item_mut(offset)?, 0, &downlink)?;
                page.delete_item(next_offset)
            }
        }
    }
}

impl NewItem<'_> {
    /// Returns the TID to store in the new tuple. If its own TID belongs in the preceding posting
    /// list, that list takes it and loses its greatest TID, so the list's length is unchanged.
    fn exchange_tid(&self, page: &mut SlottedPage) -> Result<Tid> {
        let mut tid = page::read_array(self.tuple, 0)?;
        if self.posting_index != 0 {
            let item = page.get_item_mut(self.offset.wrapping_sub(1))?;
            let LeafTuple { key, tids } = LeafTuple::parse(item)?;
            let (list_position, count) = (key.len(), tids.len());
            let index = usize::from(self.posting_index);
            check_condition(index < count, "a posting index is out of range")?;
            let tail = &mut item[list_position..].as_chunks_mut().0[index..count];
            tail.rotate_right(1);
            std::mem::swap(&mut tail[0], &mut tid);
        }
        Ok(tid)
    }
}

/// A leaf tuple's header and attributes, and the heap tuples that it points to.
struct LeafTuple<'a> {
    key: &'a [u8],
    tids: &'a [Tid],
}

impl<'a> LeafTuple<'a> {
    fn parse(item: &'a [u8]) -> Result<Self> {
        if page::read_u16(item, INDEX_TUPLE_INFO)? & TID_IS_REPURPOSED == 0 {
            let tids = &item.as_chunks().0[..1];
            return Ok(Self { key: item, tids });
        }
        let (list_position, status) = decode_tid(page::read_array(item, 0)?);
        let count = usize::from(status & POSTING_COUNT_MASK);
        item.split_at_checked(list_position as usize)
            .filter(|(key, _)| {
                key.len() >= INDEX_TUPLE_HEADER_BYTES && status & IS_POSTING_LIST != 0
            })
            .and_then(|(key, list)| {
                Some(Self {
                    key,
                    tids: list.as_chunks().0.get(..count)?,
                })
            })
            .ok_or(Problem("an item is not a valid posting list"))
    }

    /// Replaces `output` with the stored form: a plain tuple for one TID, else a posting list.
    fn encode(&self, output: &mut Vec<u8>) -> Result {
        output.clear();
        output.extend_from_slice(self.key);
        let mut info = page::read_u16(self.key, INDEX_TUPLE_INFO)?;
        info &= !(INDEX_TUPLE_LENGTH_MASK | TID_IS_REPURPOSED);
        let tid = match self.tids {
            [] => return Err(Problem("a posting list becomes empty")),
            [tid] => *tid,
            tids => {
                output.extend_from_slice(tids.as_flattened());
                output.resize(output.len().next_multiple_of(8), 0);
                info |= TID_IS_REPURPOSED;
                encode_tid(self.key.len() as u32, tids.len() as u16 | IS_POSTING_LIST)
            }
        };
        let length = output.len();
        check_condition(
            length <= INDEX_TUPLE_LENGTH_MASK.into(),
            "a posting list is too long",
        )?;
        page::write_bytes(output, 0, &tid)?;
        page::write_u16(output, INDEX_TUPLE_INFO, info | length as u16)
    }
}

fn keep_left_half(
    page: &mut SlottedPage,
    first_right_offset: u16,
    high_key: &[u8],
    new_item: Option<NewItem>,
    is_new_item_left: bool,
) -> Result {
    let exchanged = new_item.map(|item| item.exchange_tid(page).map(|tid| (item, tid)));
    let mut pending = exchanged.transpose()?.filter(|_| is_new_item_left);
    let has_high_key = page::read_u32(page.bytes, RIGHT_SIBLING)? != NO_SIBLING;
    let mut original = page.take_items()?;
    let original = SlottedPage::open(&mut original)?;
    page.append_item(high_key)?;
    for offset in 1 + u16::from(has_high_key)..=first_right_offset {
        if let Some((item, tid)) = pending.take_if(|(item, _)| item.offset == offset) {
            page.append_item(item.tuple)?;
            page::write_bytes(page.get_item_mut(page.get_item_count())?, 0, &tid)?;
        }
        if offset < first_right_offset {
            page.append_item(original.get_item(offset)?)?;
        }
    }
    check_condition(pending.is_none(), "the new item is not in the left half")
}

fn deduplicate_items(page: &mut SlottedPage, runs: OffsetList) -> Result {
    let mut original = page.take_items()?;
    let original = SlottedPage::open(&mut original)?;
    let mut runs = runs.iter_pairs().peekable();
    let (mut tids, mut merged) = (Vec::new(), Vec::new());
    let mut offset = 1;
    while offset <= original.get_item_count() {
        let item = original.get_item(offset)?;
        let Some((_, count)) = runs.next_if(|&(first, _)| first == offset) else {
            page.append_item(item)?;
            offset += 1;
            continue;
        };
        tids.clear();
        for _ in 0..count {
            tids.extend_from_slice(LeafTuple::parse(original.get_item(offset)?)?.tids);
            check_condition(
                tids.len() <= POSTING_COUNT_MASK.into(),
                "a posting list is too long",
            )?;
            offset += 1;
        }
        let key = LeafTuple::parse(item)?.key;
        LeafTuple { key, tids: &tids }.encode(&mut merged)?;
        page.append_item(&merged)?;
    }
    check_condition(runs.next().is_none(), "runs overlap or are out of range")
}

fn remove_postings(page: &mut SlottedPage, offset: u16, indexes: OffsetList) -> Result {
    let LeafTuple { key, tids } = LeafTuple::parse(page.get_item(offset)?)?;
    let mut removed = indexes.iter().peekable();
    let kept = (0..)
        .zip(tids)
        .filter(|(index, _)| removed.next_if_eq(index).is_none());
    let tids: Vec<Tid> = kept.map(|(_, tid)| *tid).collect();
    check_condition(removed.len() == 0, "a posting index is out of range")?;
    let mut item = Vec::new();
    LeafTuple { key, tids: &tids }.encode(&mut item)?;
    page.replace_item(offset, &item)
}
