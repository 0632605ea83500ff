//! The instruction set of deltas. A delta is a sequence of operations in postcard encoding.
//!
//! Deltas are stored in layers, so the order of variants and fields in every operation type is a
//! persistent format: only append variants.

use crate::error::{Problem, Result, check_condition};
use crate::page::{self, SlottedPage};
use crate::tuple::{IndexTuples, OffsetList};
use crate::{Page, PageDelta, btree, gin, hash, heap, spgist, visibility_map};
use pg_wal::PageImage;
use serde::{Deserialize, Serialize};
use types::{Fork, Lsn, PAGE_BYTES, RelationId};

/// A `position` counts bytes. An `offset` is a line pointer's number, counted from 1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Operation<'a> {
    RestoreImage {
        #[serde(with = "serde_bytes")]
        before_hole: &'a [u8],
        #[serde(with = "serde_bytes")]
        after_hole: &'a [u8],
    },
    /// Creates an empty page that ends with `special_space`.
    Initialize {
        #[serde(with = "serde_bytes")]
        special_space: &'a [u8],
    },
    WriteBytes {
        position: u16,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Like `WriteBytes`, but accepts a header that a preceding patch has changed only in part.
    PatchBytes {
        position: u16,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    FillBytes {
        position: u16,
        length: u16,
        value: u8,
    },
    UpdateBits {
        position: u16,
        clear: u8,
        set: u8,
    },
    /// Increments a 16-bit field.
    IncrementCounter {
        position: u16,
    },
    ZeroFreeSpace,
    /// Renumbers the items from `offset` on.
    InsertItem {
        offset: u16,
        #[serde(with = "serde_bytes")]
        item: &'a [u8],
    },
    /// Fills an unused line pointer, or appends one.
    PutItem {
        offset: u16,
        #[serde(with = "serde_bytes")]
        item: &'a [u8],
    },
    AppendIndexTuples(#[serde(borrow)] IndexTuples<'a>),
    ReplaceItem {
        offset: u16,
        #[serde(with = "serde_bytes")]
        item: &'a [u8],
    },
    WriteItemBytes {
        offset: u16,
        position: u16,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Renumbers the following items.
    DeleteItem {
        offset: u16,
    },
    DeleteItems(#[serde(borrow)] OffsetList<'a>),
    /// Deletes an item without renumbering any other.
    ReleaseItem {
        offset: u16,
    },
    Heap(#[serde(borrow)] heap::Operation<'a>),
    VisibilityMap(visibility_map::Operation),
    Btree(#[serde(borrow)] btree::Operation<'a>),
    Hash(hash::Operation),
    Gin(#[serde(borrow)] gin::Operation<'a>),
    SpGist(#[serde(borrow)] spgist::Operation<'a>),
}

pub(crate) fn apply_operations(
    page: &mut Page,
    block_number: u32,
    end_lsn: Lsn,
    mut delta: &[u8],
) -> Result {
    let mut advances_lsn = false;
    while !delta.is_empty() {
        let operation: Operation;
        (operation, delta) = postcard::take_from_bytes(delta)
            .map_err(|_| Problem("an operation is unknown or truncated"))?;
        operation.apply_to_page(page, block_number)?;
        advances_lsn |= operation.advances_lsn();
    }
    // An image can restore a page of zeros, which is valid only while it stays all zeros.
    if advances_lsn && !page::is_uninitialized(page) {
        page[..8].copy_from_slice(&page::encode_lsn(end_lsn));
    }
    Ok(())
}

impl Operation<'_> {
    /// PostgreSQL makes some visibility changes without updating `pd_lsn`.
    fn advances_lsn(&self) -> bool {
        match self {
            Self::Heap(heap::Operation::MarkAllVisible) => false,
            Self::VisibilityMap(operation) => operation.advances_lsn(),
            _ => true,
        }
    }

    /// Every operation that needs an earlier version opens the page, which rejects a page of zeros.
    #[inline]
    fn apply_to_page(self, page: &mut Page, block_number: u32) -> Result {
        let open = SlottedPage::open;
        match self {
            Self::RestoreImage {
                before_hole,
                after_hole,
            } => restore_image(page, before_hole, after_hole)?,
            Self::Initialize { special_space } => page::initialize_page(page, special_space)?,
            Self::WriteBytes { position, bytes } => {
                page::write_bytes(open(page)?.bytes, position, bytes)?
            }
            Self::PatchBytes { position, bytes } => page::write_bytes(page, position, bytes)?,
            Self::FillBytes {
                position,
                length,
                value,
            } => page::get_range(open(page)?.bytes, position, length.into())?.fill(value),
            Self::UpdateBits {
                position,
                clear,
                set,
            } => {
                let [byte] = page::get_field(open(page)?.bytes, position)?;
                *byte = *byte & !clear | set;
            }
            Self::IncrementCounter { position } => {
                page::add_to_u16(open(page)?.bytes, position, 1)?
            }
            Self::ZeroFreeSpace => open(page)?.zero_free_space(),
            Self::InsertItem { offset, item } => open(page)?.insert_item(offset, item)?,
            Self::PutItem { offset, item } => open(page)?
                .allocate_item(offset, item.len())?
                .copy_from_slice(item),
            Self::AppendIndexTuples(tuples) => {
                let mut page = open(page)?;
                tuples
                    .iter()
                    .try_for_each(|tuple| page.append_item(tuple?))?;
            }
            Self::ReplaceItem { offset, item } => open(page)?.replace_item(offset, item)?,
            Self::WriteItemBytes {
                offset,
                position,
                bytes,
            } => page::write_bytes(open(page)?.get_item_mut(offset)?, position, bytes)?,
            Self::DeleteItem { offset } => open(page)?.delete_item(offset)?,
            Self::DeleteItems(offsets) => open(page)?.delete_items(offsets.iter())?,
            Self::ReleaseItem { offset } => open(page)?.release_item(offset)?,
            Self::Heap(operation) => operation.apply_to_page(&mut open(page)?, block_number)?,
            Self::VisibilityMap(operation) => operation.apply_to_page(page)?,
            Self::Btree(operation) => operation.apply_to_page(&mut open(page)?)?,
            Self::Hash(operation) => operation.apply_to_page(open(page)?.bytes)?,
            Self::Gin(operation) => operation.apply_to_page(&mut open(page)?)?,
            Self::SpGist(operation) => operation.apply_to_page(&mut open(page)?)?,
        }
        Ok(())
    }
}

fn restore_image(page: &mut Page, before_hole: &[u8], after_hole: &[u8]) -> Result {
    let length = before_hole.len() + after_hole.len();
    check_condition(length <= PAGE_BYTES, "an image is larger than a page")?;
    let image = PageImage {
        before_hole,
        after_hole,
        replaces_redo: true,
    };
    image.copy_to_page(page);
    Ok(())
}

/// Collects the operations of one delta.
pub(crate) struct DeltaWriter<'a> {
    buffer: &'a mut Vec<u8>,
    initializes: bool,
}

impl<'a> DeltaWriter<'a> {
    pub fn new(buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        Self {
            buffer,
            initializes: false,
        }
    }

    pub fn initializes_page(&self) -> bool {
        self.initializes
    }

    #[inline]
    pub fn push_operation(&mut self, operation: Operation) {
        self.initializes |= matches!(
            operation,
            Operation::RestoreImage { .. } | Operation::Initialize { .. }
        );
        types::encoding::append_value(self.buffer, &operation);
    }

    pub fn initialize_page(&mut self, special_space: &[u8]) {
        self.push_operation(Operation::Initialize { special_space });
    }

    pub fn write_bytes(&mut self, position: u16, bytes: &[u8]) {
        self.push_operation(Operation::WriteBytes { position, bytes });
    }

    /// Makes the delta set `pd_lsn`, even if its other operations do not.
    pub fn advance_page_lsn(&mut self) {
        self.write_bytes(0, &[]);
    }

    pub fn write_u16(&mut self, position: u16, value: u16) {
        self.write_bytes(position, &value.to_le_bytes());
    }

    pub fn write_u32(&mut self, position: u16, value: u32) {
        self.write_bytes(position, &value.to_le_bytes());
    }

    /// Writes a struct that follows the page header, and moves `pd_lower` to its end.
    pub fn write_contents(&mut self, contents: &[u8]) {
        self.write_bytes(page::HEADER_BYTES, contents);
        self.write_u16(page::LOWER, page::HEADER_BYTES + contents.len() as u16);
    }

    pub fn set_bits(&mut self, position: u16, set: u8) {
        let clear = 0;
        self.push_operation(Operation::UpdateBits {
            position,
            clear,
            set,
        });
    }

    pub fn clear_bits(&mut self, position: u16, clear: u8) {
        let set = 0;
        self.push_operation(Operation::UpdateBits {
            position,
            clear,
            set,
        });
    }

    pub fn insert_item(&mut self, offset: u16, item: &[u8]) {
        self.push_operation(Operation::InsertItem { offset, item });
    }

    pub fn delete_items(&mut self, offsets: OffsetList) {
        if !offsets.is_empty() {
            self.push_operation(Operation::DeleteItems(offsets));
        }
    }

    /// Passes the delta to `emit`, unless it has no operation.
    pub fn emit_delta(
        self,
        relation: RelationId,
        fork: Fork,
        block_number: u32,
        emit: &mut dyn FnMut(PageDelta),
    ) {
        if !self.buffer.is_empty() {
            emit(PageDelta {
                relation,
                fork,
                block_number,
                initializes: self.initializes,
                bytes: self.buffer,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each line of the fixture is one stored operation in hexadecimal, and what it decodes to.
    #[test]
    fn decodes_stored_operations_of_version_1() {
        for line in include_str!("../tests/fixtures/operations-v1.txt").lines() {
            let (digits, expected) = line.split_once(' ').unwrap();
            let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
            let stored = Vec::from_iter((0..digits.len()).step_by(2).map(parse_byte));
            let operation: Operation = postcard::from_bytes(&stored).unwrap();
            assert_eq!(format!("{operation:?}"), expected);
        }
    }
}
