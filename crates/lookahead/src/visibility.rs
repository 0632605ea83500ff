//! Tells which heap pages an index-only scan skips.

use crate::{File, Page, Pages, Presence};
use pg_abi::offsets::PAGE_LINE_POINTERS;
use std::cell::RefCell;
use types::{Fork, PAGE_BYTES};

const HEAP_BLOCKS_PER_BYTE: usize = 4;
const HEAP_BLOCKS_PER_PAGE: usize = (PAGE_BYTES - PAGE_LINE_POINTERS) * HEAP_BLOCKS_PER_BYTE;
/// 8 MiB of copies cover 255 GiB of a table.
const COPY_COUNT_MAX: usize = 1024;

struct MapPage {
    block: usize,
    content: Page,
}

#[derive(Default)]
pub struct VisibilityMap {
    /// Indexed by block number modulo `COPY_COUNT_MAX`.
    copies: RefCell<Vec<Option<Box<MapPage>>>>,
}

impl VisibilityMap {
    /// Returns `None` while the map's page is being fetched.
    pub(crate) fn is_all_visible(
        &self,
        table: File,
        heap_block: u32,
        pages: &mut impl Pages,
    ) -> Option<bool> {
        let block = heap_block as usize / HEAP_BLOCKS_PER_PAGE;
        let mut copies = self.copies.borrow_mut();
        copies.resize_with(COPY_COUNT_MAX, || None);
        let page = match &mut copies[block % COPY_COUNT_MAX] {
            Some(page) if page.block == block => page,
            entry => entry.insert(copy_map_page(table, block, pages)?),
        };
        let index = heap_block as usize % HEAP_BLOCKS_PER_PAGE;
        let byte = page.content[PAGE_LINE_POINTERS + index / HEAP_BLOCKS_PER_BYTE];
        let bits = u32::from(byte >> (index % HEAP_BLOCKS_PER_BYTE * 2));
        Some(bits & pg_abi::VISIBILITYMAP_ALL_VISIBLE != 0)
    }
}

#[cold]
fn copy_map_page(table: File, block: usize, pages: &mut impl Pages) -> Option<Box<MapPage>> {
    let file = File {
        fork: Fork::VisibilityMap,
        ..table
    };
    let id = file.locate_page(block as u32);
    matches!(
        pages.request_page(id),
        Presence::Cached | Presence::Unavailable
    )
    .then(|| {
        let mut content = [0; PAGE_BYTES];
        pages.copy_page(id, &mut content);
        Box::new(MapPage { block, content })
    })
}
