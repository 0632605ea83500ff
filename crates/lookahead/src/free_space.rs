//! The pages that a table's free-space map will offer to its next insertions.

use crate::{File, PageId, Pages, Presence};
use pg_abi::offsets::PAGE_LINE_POINTERS;
use types::{Fork, PAGE_BYTES};

/// A page has a search position and then a binary tree of bytes, whose leaves follow its inner nodes.
const LEAVES_OFFSET: usize = PAGE_LINE_POINTERS + size_of::<i32>() + PAGE_BYTES / 2 - 1;
const BLOCKS_PER_PAGE: u32 = (PAGE_BYTES - LEAVES_OFFSET) as u32;
/// They cover 500 MB of the table.
const MAP_PAGE_COUNT_MAX: usize = 16;

/// The map has three levels, and stores each page before its children.
fn locate_bottom_page(map: File, index: u32) -> PageId {
    let parent_index = index / BLOCKS_PER_PAGE;
    map.locate_page(index + parent_index + parent_index / BLOCKS_PER_PAGE + 2)
}

/// Returns the blocks after `page` that have at least its free space, in ascending order, which is that
/// of PostgreSQL's search. Stops at the first absent page of the map, which it requests.
pub fn list_following_free_blocks(page: PageId, pages: &mut impl Pages) -> Vec<u32> {
    let map = File {
        fork: Fork::FreeSpaceMap,
        ..page.file
    };
    let (mut blocks, mut content, mut category_min) = (Vec::new(), [0; PAGE_BYTES], None);
    for index in (page.block / BLOCKS_PER_PAGE..).take(MAP_PAGE_COUNT_MAX) {
        if pages.copy_page(locate_bottom_page(map, index), &mut content) != Presence::Cached {
            break;
        }
        let categories = &content[LEAVES_OFFSET..];
        let own_category = categories[(page.block % BLOCKS_PER_PAGE) as usize];
        let category_min @ 1.. = *category_min.get_or_insert(own_category) else {
            break;
        };
        let entries = (index.saturating_mul(BLOCKS_PER_PAGE)..=u32::MAX).zip(categories);
        blocks.extend(entries.filter_map(|(block, category)| {
            (block > page.block && *category >= category_min).then_some(block)
        }));
    }
    blocks
}
