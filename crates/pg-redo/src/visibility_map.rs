//! Visibility-map pages: two bits for each heap block, after the page header.

use crate::Page;
use crate::error::{Result, check_condition};
use crate::operation::{self, DeltaWriter};
use crate::page;
use serde::{Deserialize, Serialize};
use types::PAGE_BYTES;

pub const ALL_FROZEN: u8 = pg_abi::VISIBILITYMAP_ALL_FROZEN as u8;
pub const BOTH_BITS: u8 = pg_abi::VISIBILITYMAP_VALID_BITS as u8;

const ENTRIES_PER_BYTE: u16 = 4;
const ENTRIES_PER_PAGE: u32 =
    (PAGE_BYTES as u32 - page::HEADER_BYTES as u32) * ENTRIES_PER_BYTE as u32;

/// An `entry` is the index of a heap block within its map page.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    Set { entry: u16, bits: u8 },
    Clear { entry: u16, bits: u8 },
    ClearFrom { entry: u16 },
}

/// The effect on a visibility map of truncating its heap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VisibilityMapTruncation {
    /// The map shrinks to this size. A map that is already smaller does not change at all.
    pub block_count: u32,
    /// A non-initializing delta for block `block_count - 1`, which clears the removed blocks' bits.
    pub last_block_delta: Option<Vec<u8>>,
}

pub fn plan_visibility_map_truncation(heap_block_count: u32) -> VisibilityMapTruncation {
    let (_, entry) = locate_entry(heap_block_count);
    let last_block_delta = (entry > 0).then(|| {
        let mut bytes = Vec::new();
        Operation::ClearFrom { entry }.push_to(&mut DeltaWriter::new(&mut bytes));
        bytes
    });
    VisibilityMapTruncation {
        block_count: heap_block_count.div_ceil(ENTRIES_PER_PAGE),
        last_block_delta,
    }
}

/// Returns the map's block number and the entry within it.
pub(crate) fn locate_entry(heap_block: u32) -> (u32, u16) {
    let entry = heap_block % ENTRIES_PER_PAGE;
    (heap_block / ENTRIES_PER_PAGE, entry as u16)
}

impl Operation {
    pub fn push_to(self, delta: &mut DeltaWriter) {
        delta.push_operation(operation::Operation::VisibilityMap(self));
    }

    pub fn advances_lsn(&self) -> bool {
        matches!(self, Self::Set { .. })
    }

    /// No record creates a map page, so any operation may find zeros.
    pub fn apply_to_page(self, page: &mut Page) -> Result {
        if page::is_uninitialized(page) {
            page::initialize_page(page, &[])?;
        }
        let (Self::Set { entry, .. } | Self::Clear { entry, .. } | Self::ClearFrom { entry }) =
            self;
        check_condition(
            u32::from(entry) < ENTRIES_PER_PAGE,
            "a map entry is out of range",
        )?;
        let position = usize::from(page::HEADER_BYTES + entry / ENTRIES_PER_BYTE);
        let shift = entry % ENTRIES_PER_BYTE * 2;
        match self {
            Self::Set { bits, .. } => page[position] |= (bits & BOTH_BITS) << shift,
            Self::Clear { bits, .. } => page[position] &= !((bits & BOTH_BITS) << shift),
            Self::ClearFrom { .. } => {
                page[position] &= !(u8::MAX << shift);
                page[position + 1..].fill(0);
            }
        }
        Ok(())
    }
}
