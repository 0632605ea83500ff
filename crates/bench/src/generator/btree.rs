//! The pages of a B-tree whose entries can be listed from any position, without a sort of all rows.
//!
//! Block 0 is the metapage. The levels follow it from the leaves up, so the root is the last block.
//! Every page of a level but the last covers the same number of entries.

use std::ops::Range;

use bytes::BufMut;

use super::heap::Heap;
use super::page::{self, ITEM_ALIGNMENT, PAGE_CONTENT_BYTES};
use crate::ledger::{Ledger, Permutation, Value};

const BTREE_VERSION: u32 = 4;
const SPECIAL_BYTES: usize = 16;
const TUPLE_HEADER_BYTES: usize = 8;
const INDEX_HAS_VARIABLE_WIDTH: u32 = 0x4000;
/// How full `CREATE INDEX` makes leaves and inner pages, and how full random inserts make leaves.
const LEAF_FILL_PERCENT: usize = 90;
const INNER_FILL_PERCENT: usize = 70;
const SHUFFLED_LEAF_FILL_PERCENT: usize = 65;

/// A key and the number of its row.
pub type Entry = (Vec<Value>, i64);
/// Returns the entries of one group, in any order. Groups have equal sizes, and ascend by key.
pub type GroupGenerator = fn(&Ledger, i64) -> Vec<Entry>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LeafOrder {
    /// As after `CREATE INDEX`.
    Ascending,
    /// As after inserts in random order.
    Shuffled,
}

struct Level {
    first_block: u32,
    page_count: i64,
    /// The entries in and below one page.
    entries_per_page: i64,
    /// From the order of the keys to that of the blocks.
    order: Option<Permutation>,
}

pub struct Btree {
    heap: Heap,
    generate_group: GroupGenerator,
    group_size: i64,
    /// The leaves come first.
    levels: Vec<Level>,
}

impl Level {
    /// Returns 0, which means no sibling, for an index outside the level.
    fn get_block(&self, page_index: i64) -> u32 {
        if !(0..self.page_count).contains(&page_index) {
            return 0;
        }
        self.first_block
            + self
                .order
                .map_or(page_index, |order| order.map_forward(page_index)) as u32
    }
}

/// `pointer` is a heap tuple's address, or in a pivot the child's block and the pivot's flags.
fn encode_tuple(
    pointer: (u32, u16),
    flags: u32,
    key: &[Value],
    heap_pointer: Option<(u32, u16)>,
) -> Vec<u8> {
    let mut tuple = Vec::with_capacity(48);
    page::put_item_pointer(&mut tuple, pointer);
    tuple.resize(TUPLE_HEADER_BYTES, 0);
    page::put_values(&mut tuple, key);
    page::align_output(&mut tuple, ITEM_ALIGNMENT);
    if let Some(pointer) = heap_pointer {
        tuple.put_u16_le(0);
        page::put_item_pointer(&mut tuple, pointer);
    }
    let flags = flags | (INDEX_HAS_VARIABLE_WIDTH * u32::from(page::has_variable_length(key)));
    let info = tuple.len() as u16 | flags as u16;
    tuple[TUPLE_HEADER_BYTES - 2..TUPLE_HEADER_BYTES].copy_from_slice(&info.to_le_bytes());
    tuple
}

fn encode_special([previous, next]: [u32; 2], height: usize, flags: u32) -> Vec<u8> {
    [previous, next, height as u32, flags]
        .map(u32::to_le_bytes)
        .concat()
}

impl Btree {
    /// All keys must have the same length.
    pub fn new(heap: &Heap, generate_group: GroupGenerator, leaf_order: LeafOrder) -> Self {
        let group = generate_group(&heap.ledger, 0);
        let count_tuples = |fill_percent: usize, heap_pointer| {
            let tuple_bytes =
                page::measure_item(&encode_tuple((0, 0), 0, &group[0].0, heap_pointer));
            ((PAGE_CONTENT_BYTES - SPECIAL_BYTES) * fill_percent / 100 / tuple_bytes) as i64
        };
        let mut entries_per_page = match leaf_order {
            LeafOrder::Ascending => count_tuples(LEAF_FILL_PERCENT, None),
            LeafOrder::Shuffled => count_tuples(SHUFFLED_LEAF_FILL_PERCENT, None),
        };
        let (mut levels, mut first_block) = (Vec::<Level>::new(), 1);
        while levels.last().is_none_or(|level| level.page_count > 1) {
            let page_count = (heap.row_count - 1) / entries_per_page + 1;
            let is_shuffled = levels.is_empty() && leaf_order == LeafOrder::Shuffled;
            levels.push(Level {
                first_block,
                page_count,
                entries_per_page,
                order: is_shuffled.then_some(Permutation {
                    key: 1,
                    length: page_count,
                }),
            });
            first_block += page_count as u32;
            entries_per_page *=
                count_tuples(INNER_FILL_PERCENT, (group.len() > 1).then_some((0, 0)));
        }
        Self {
            heap: heap.clone(),
            generate_group,
            group_size: group.len() as i64,
            levels,
        }
    }

    pub fn count_blocks(&self) -> u32 {
        self.levels[self.levels.len() - 1].first_block + 1
    }

    pub fn generate_page(&self, block: u32) -> Vec<u8> {
        let Some(height) = self
            .levels
            .iter()
            .rposition(|level| level.first_block <= block)
        else {
            return self.generate_metapage();
        };
        let level = &self.levels[height];
        let offset = i64::from(block - level.first_block);
        let page_index = level
            .order
            .map_or(offset, |order| order.map_backward(offset));
        let start = page_index * level.entries_per_page;
        let end = self.heap.row_count.min(start + level.entries_per_page);
        let high_key = (end < self.heap.row_count).then(|| self.generate_pivot(end, 0));
        let mut items = Vec::from_iter(high_key);
        if let Some(children) = self.levels[..height].last() {
            let get_child = |position| children.get_block(position / children.entries_per_page);
            items.push(encode_tuple(
                (get_child(start), 0),
                pg_abi::INDEX_ALT_TID_MASK,
                &[],
                None,
            ));
            let positions = (start..end)
                .step_by(children.entries_per_page as usize)
                .skip(1);
            items.extend(
                positions.map(|position| self.generate_pivot(position, get_child(position))),
            );
        } else {
            let encode_entry =
                |(key, number): Entry| encode_tuple(self.heap.locate_row(number), 0, &key, None);
            items.extend(self.iter_entries(start..end).map(encode_entry));
        }
        let flags = (pg_abi::BTP_LEAF * u32::from(height == 0))
            | (pg_abi::BTP_ROOT * u32::from(level.page_count == 1));
        let siblings = [page_index - 1, page_index + 1].map(|index| level.get_block(index));
        page::build_slotted_page(0, &items, &encode_special(siblings, height, flags))
    }

    /// Rows ascend with their addresses, so the order of entries is that of the index.
    fn iter_entries(&self, positions: Range<i64>) -> impl Iterator<Item = Entry> {
        let groups = (positions.start / self.group_size..).flat_map(|index| {
            let mut entries = (self.generate_group)(&self.heap.ledger, index);
            entries.sort_unstable();
            entries
        });
        groups
            .skip((positions.start % self.group_size) as usize)
            .take((positions.end - positions.start) as usize)
    }

    /// Returns the pivot between the entry at `position` and the one before it.
    fn generate_pivot(&self, position: i64, child_block: u32) -> Vec<u8> {
        let entries = Vec::from_iter(self.iter_entries(position - 1..position + 1));
        let ((left_key, left_number), (key, _)) = (&entries[0], &entries[1]);
        let heap_pointer = (left_key == key).then(|| self.heap.locate_row(*left_number));
        let pivot_flags =
            key.len() as u16 | heap_pointer.map_or(0, |_| pg_abi::BT_PIVOT_HEAP_TID_ATTR as u16);
        encode_tuple(
            (child_block, pivot_flags),
            pg_abi::INDEX_ALT_TID_MASK,
            key,
            heap_pointer,
        )
    }

    fn generate_metapage(&self) -> Vec<u8> {
        let (root, height) = (self.count_blocks() - 1, self.levels.len() as u32 - 1);
        // The root is also the fast root. No page is deleted, and padding follows that count.
        let fields = [
            pg_abi::BTREE_MAGIC,
            BTREE_VERSION,
            root,
            height,
            root,
            height,
            0,
            0,
        ];
        let mut metadata = fields.map(u32::to_le_bytes).concat();
        let (cleanup_row_count, allows_deduplication) = (-1.0, 1);
        metadata.put_f64_le(cleanup_row_count);
        metadata.put_u64_le(allows_deduplication);
        page::build_page(
            0,
            &metadata,
            &encode_special([0, 0], 0, pg_abi::BTP_META),
            SPECIAL_BYTES,
        )
    }
}
