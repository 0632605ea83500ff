//! Erases the fields that the primary changes without WAL. Each is also masked by PostgreSQL's own
//! consistency check, which masks more: every tuple's lock bits, and whole deleted pages. The exception
//! is one GiST flag that depends on the minor version.

use pg_redo::Page;
use pg_wal::ResourceManager;

const HEADER_BYTES: usize = 24;
const POINTER_STATE_BITS: u32 = 3 << 15;
const POINTER_NORMAL: u32 = 1 << 15;
const POINTER_DEAD: u32 = 3 << 15;

/// The position of the flags in the 16-byte special space of B-tree, hash and GiST pages.
const INDEX_FLAGS: usize = 8188;

pub fn read_u16(page: &Page, position: usize) -> u16 {
    u16::from_le_bytes([page[position], page[position + 1]])
}

fn clear_bits(page: &mut Page, position: usize, bits: u16) {
    let value = read_u16(page, position) & !bits;
    page[position..][..2].copy_from_slice(&value.to_le_bytes());
}

fn get_line_pointers(page: &mut Page) -> &mut [[u8; 4]] {
    let end = usize::from(read_u16(page, 12)).max(HEADER_BYTES);
    page[HEADER_BYTES..end].as_chunks_mut().0
}

pub fn mask_page(page: &mut Page, resource_manager: ResourceManager, block_number: u32) {
    // The LSN and the checksum; the hints in `pd_flags`; the pruning hint.
    page[..12].fill(0);
    page[20..24].fill(0);
    let free_space = usize::from(read_u16(page, 12))..usize::from(read_u16(page, 14));
    // A BRIN range map has no line pointers: its entries lie in what looks like free space.
    let is_range_map = resource_manager == ResourceManager::Brin && read_u16(page, 8190) == 0xF092;
    if !is_range_map {
        page[free_space].fill(0);
    }
    match resource_manager {
        ResourceManager::Heap | ResourceManager::Heap2 => mask_heap_tuples(page, block_number),
        ResourceManager::Btree => {
            if read_u16(page, INDEX_FLAGS) & 0x05 == 0x01 {
                mask_dead_item_hints(page);
            }
            // The end of a split group, the dead-item hint, and the vacuum cycle.
            clear_bits(page, INDEX_FLAGS, 0x60);
            page[8190..].fill(0);
        }
        ResourceManager::Hash => {
            if read_u16(page, INDEX_FLAGS) & 0x03 != 0 {
                mask_dead_item_hints(page);
            }
            clear_bits(page, INDEX_FLAGS, 0x80);
        }
        ResourceManager::Gist => {
            if read_u16(page, INDEX_FLAGS) & 0x03 == 0x01 {
                mask_dead_item_hints(page);
            }
            // The primary sets the split LSN and the follow-right flag after it takes the image.
            page[8176..8184].fill(0);
            clear_bits(page, INDEX_FLAGS, 0x18);
            stock_postgres::mask_obsolete_gist_flag(page);
        }
        // A deleted GIN page keeps stale contents on the primary.
        ResourceManager::Gin if read_u16(page, 8190) & 0x04 != 0 => page[12..8190].fill(0),
        // The flag that marks a BRIN page as being evacuated.
        ResourceManager::Brin => clear_bits(page, 8188, 0x01),
        _ => {}
    }
}

fn mask_dead_item_hints(page: &mut Page) {
    for bytes in get_line_pointers(page) {
        let pointer = u32::from_le_bytes(*bytes);
        if pointer & POINTER_STATE_BITS == POINTER_DEAD {
            *bytes = (pointer & !POINTER_STATE_BITS | POINTER_NORMAL).to_le_bytes();
        }
    }
}

fn mask_heap_tuples(page: &mut Page, block_number: u32) {
    for index in 0..get_line_pointers(page).len() {
        let pointer = u32::from_le_bytes(get_line_pointers(page)[index]);
        if pointer & POINTER_STATE_BITS != POINTER_NORMAL {
            continue;
        }
        let start = (pointer & 0x7FFF) as usize;
        let end = start + (pointer >> 17) as usize;
        page[end..end.next_multiple_of(8)].fill(0);
        // The command ID, with the bit that marks a combined one, and the hints about `xmax`.
        page[start + 8..start + 12].fill(0);
        clear_bits(page, start + 20, 0x0C20);
        // Either hint about `xmin` alone. Together they mean that the tuple is frozen.
        if read_u16(page, start + 20) & 0x0300 != 0x0300 {
            clear_bits(page, start + 20, 0x0300);
        }
        // A speculative insertion holds a token in place of its own TID.
        if read_u16(page, start + 16) == 0xFFFE {
            let own_tid = [block_number >> 16, block_number, index as u32 + 1];
            let own_tid = own_tid.map(|field| (field as u16).to_le_bytes());
            page[start + 12..start + 18].copy_from_slice(own_tid.as_flattened());
        }
    }
}
