//! The layout that all relation pages share: header, line pointers, free space, items and special
//! space, in that order.
//!
//! Item placement is part of the result: it matches the primary's byte for byte. Space that an
//! operation frees is zeroed, so reconstructed pages compress well.

use crate::Page;
use crate::error::{Problem, Result, check_condition};
use std::ops::Range;
use types::{Lsn, PAGE_BYTES};

// Positions of the header's fields.
pub const FLAGS: u16 = pg_abi::offsets::PAGE_FLAGS as u16;
pub const LOWER: u16 = pg_abi::offsets::PAGE_LOWER as u16;
const UPPER: u16 = pg_abi::offsets::PAGE_UPPER as u16;
const SPECIAL: u16 = pg_abi::offsets::PAGE_SPECIAL as u16;
const SIZE_AND_VERSION: u16 = pg_abi::offsets::PAGE_SIZE_AND_VERSION as u16;
pub const PRUNE_XID: u16 = pg_abi::offsets::PAGE_PRUNE_XID as u16;
pub const HEADER_BYTES: u16 = pg_abi::offsets::PAGE_LINE_POINTERS as u16;

const LAYOUT_VERSION: u16 = pg_abi::PG_PAGE_LAYOUT_VERSION as u16;
const POINTER_BYTES: usize = size_of::<pg_abi::ItemIdData>();

const OUT_OF_BOUNDS: Problem = Problem("a field lies outside its page or item");

#[inline]
pub fn get_range(bytes: &mut [u8], position: u16, length: usize) -> Result<&mut [u8]> {
    let start = usize::from(position);
    bytes.get_mut(start..start + length).ok_or(OUT_OF_BOUNDS)
}

#[inline]
pub fn get_field<const LENGTH: usize>(
    bytes: &mut [u8],
    position: u16,
) -> Result<&mut [u8; LENGTH]> {
    let tail = bytes.get_mut(position.into()..);
    tail.and_then(<[u8]>::first_chunk_mut).ok_or(OUT_OF_BOUNDS)
}

#[inline]
pub fn read_array<const LENGTH: usize>(bytes: &[u8], position: u16) -> Result<[u8; LENGTH]> {
    let tail = bytes.get(position.into()..);
    tail.and_then(<[u8]>::first_chunk)
        .copied()
        .ok_or(OUT_OF_BOUNDS)
}

#[inline]
pub fn read_u8(bytes: &[u8], position: u16) -> Result<u8> {
    read_array(bytes, position).map(u8::from_le_bytes)
}

#[inline]
pub fn read_u16(bytes: &[u8], position: u16) -> Result<u16> {
    read_array(bytes, position).map(u16::from_le_bytes)
}

#[inline]
pub fn read_u32(bytes: &[u8], position: u16) -> Result<u32> {
    read_array(bytes, position).map(u32::from_le_bytes)
}

#[inline]
pub fn write_bytes(bytes: &mut [u8], position: u16, value: &[u8]) -> Result {
    get_range(bytes, position, value.len()).map(|range| range.copy_from_slice(value))
}

#[inline]
pub fn write_u16(bytes: &mut [u8], position: u16, value: u16) -> Result {
    write_bytes(bytes, position, &value.to_le_bytes())
}

#[inline]
pub fn write_u32(bytes: &mut [u8], position: u16, value: u32) -> Result {
    write_bytes(bytes, position, &value.to_le_bytes())
}

pub fn add_to_u16(bytes: &mut [u8], position: u16, amount: isize) -> Result {
    let sum = u16::try_from(read_u16(bytes, position)? as isize + amount);
    let sum = sum.map_err(|_| Problem("a counter leaves its range"))?;
    write_u16(bytes, position, sum)
}

/// Pages store an LSN as two 32-bit halves, the upper one first.
pub fn encode_lsn(lsn: Lsn) -> [u8; 8] {
    lsn.0.rotate_left(32).to_le_bytes()
}

/// Builds a struct of `LENGTH` bytes from its leading fields. The rest is zero.
pub fn join_fields<const LENGTH: usize>(fields: &[&[u8]]) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    for (target, source) in bytes.iter_mut().zip(fields.iter().copied().flatten()) {
        *target = *source;
    }
    bytes
}

pub fn is_uninitialized(page: &Page) -> bool {
    matches!(read_u16(page, UPPER), Ok(0))
}

pub fn initialize_page(page: &mut Page, special_space: &[u8]) -> Result {
    let length = special_space.len().next_multiple_of(8);
    check_condition(length <= PAGE_BYTES / 2, "the special space is too large")?;
    let special = (PAGE_BYTES - length) as u16;
    page.fill(0);
    write_u16(page, LOWER, HEADER_BYTES)?;
    write_u16(page, UPPER, special)?;
    write_u16(page, SPECIAL, special)?;
    write_u16(page, SIZE_AND_VERSION, PAGE_BYTES as u16 | LAYOUT_VERSION)?;
    write_bytes(page, special, special_space)
}

/// 15 bits of position, 2 bits of state and 15 bits of length, from the least significant bit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LinePointer(u32);

impl LinePointer {
    pub const UNUSED: Self = Self(0);
    pub const DEAD: Self = Self(3 << 15);
    const POSITION_MASK: u32 = 0x7FFF;

    pub fn redirect_to(offset: u16) -> Self {
        Self(u32::from(offset) & Self::POSITION_MASK | 2 << 15)
    }

    fn new_normal(position: usize, length: usize) -> Self {
        Self((position | 1 << 15 | length << 17) as u32)
    }

    pub fn is_used(self) -> bool {
        self.0 >> 15 & 3 != 0
    }

    pub fn is_normal(self) -> bool {
        self.0 >> 15 & 3 == 1
    }

    fn get_position(self) -> usize {
        (self.0 & Self::POSITION_MASK) as usize
    }

    fn get_length(self) -> usize {
        (self.0 >> 17) as usize
    }

    fn with_position(self, position: usize) -> Self {
        Self(self.0 & !Self::POSITION_MASK | position as u32 & Self::POSITION_MASK)
    }

    fn with_length(self, length: usize) -> Self {
        Self(self.0 & 0x1FFFF | (length as u32) << 17)
    }
}

/// Invariant: `HEADER_BYTES <= lower <= upper <= special <= PAGE_BYTES`.
pub struct SlottedPage<'a> {
    pub bytes: &'a mut Page,
    lower: usize,
    upper: usize,
    special: usize,
}

impl<'a> SlottedPage<'a> {
    #[inline]
    pub fn open(bytes: &'a mut Page) -> Result<Self> {
        let lower = read_u16(bytes, LOWER)?.into();
        let upper = read_u16(bytes, UPPER)?.into();
        let special = read_u16(bytes, SPECIAL)?.into();
        check_condition(upper != 0, "the page has no earlier version")?;
        let bounds = [HEADER_BYTES.into(), lower, upper, special, PAGE_BYTES];
        check_condition(bounds.is_sorted(), "the page header is corrupt")?;
        Ok(Self {
            bytes,
            lower,
            upper,
            special,
        })
    }

    pub fn get_lower(&self) -> usize {
        self.lower
    }

    /// Moves the bounds of the free space.
    #[inline]
    fn set_bounds(&mut self, lower: usize, upper: usize) -> Result {
        let bounds = [HEADER_BYTES.into(), lower, upper, self.special];
        check_condition(bounds.is_sorted(), "the page has too little free space")?;
        if lower < self.lower {
            self.bytes[lower..self.lower].fill(0);
        }
        if upper > self.upper {
            self.bytes[self.upper..upper].fill(0);
        }
        (self.lower, self.upper) = (lower, upper);
        write_u16(self.bytes, LOWER, lower as u16)?;
        write_u16(self.bytes, UPPER, upper as u16)
    }

    pub fn set_lower(&mut self, lower: usize) -> Result {
        self.set_bounds(lower, self.upper)
    }

    pub fn zero_free_space(&mut self) {
        self.bytes[self.lower..self.upper].fill(0);
    }

    /// Returns the number of line pointers, which is also the highest valid offset.
    #[inline]
    pub fn get_item_count(&self) -> u16 {
        ((self.lower - usize::from(HEADER_BYTES)) / POINTER_BYTES) as u16
    }

    pub fn truncate_pointers(&mut self, item_count: u16) -> Result {
        self.set_lower(usize::from(HEADER_BYTES) + usize::from(item_count) * POINTER_BYTES)
    }

    #[inline]
    fn get_pointers_mut(&mut self) -> &mut [[u8; POINTER_BYTES]] {
        self.bytes[HEADER_BYTES.into()..self.lower]
            .as_chunks_mut()
            .0
    }

    #[inline]
    pub fn iter_pointers(
        &self,
    ) -> impl DoubleEndedIterator<Item = LinePointer> + ExactSizeIterator {
        let (pointers, _) = self.bytes[HEADER_BYTES.into()..self.lower].as_chunks();
        pointers
            .iter()
            .map(|&bytes| LinePointer(u32::from_le_bytes(bytes)))
    }

    #[inline]
    fn get_pointer_position(&self, offset: u16) -> Result<u16> {
        let exists = (1..=self.get_item_count()).contains(&offset);
        check_condition(exists, "an offset names no line pointer")?;
        Ok(HEADER_BYTES + (offset - 1) * POINTER_BYTES as u16)
    }

    #[inline]
    pub fn get_pointer(&self, offset: u16) -> Result<LinePointer> {
        read_u32(self.bytes, self.get_pointer_position(offset)?).map(LinePointer)
    }

    #[inline]
    pub fn set_pointer(&mut self, offset: u16, pointer: LinePointer) -> Result {
        let position = self.get_pointer_position(offset)?;
        write_u32(self.bytes, position, pointer.0)
    }

    /// Returns the item's position in `bytes`. Its padded extent also lies within the item area.
    #[inline]
    pub fn get_item_range(&self, offset: u16) -> Result<Range<usize>> {
        let pointer = self.get_pointer(offset)?;
        let (start, length) = (pointer.get_position(), pointer.get_length());
        let is_valid =
            length > 0 && start >= self.upper && start + length.next_multiple_of(8) <= self.special;
        check_condition(is_valid, "a line pointer has no valid item")?;
        Ok(start..start + length)
    }

    #[inline]
    pub fn get_item(&self, offset: u16) -> Result<&[u8]> {
        Ok(&self.bytes[self.get_item_range(offset)?])
    }

    #[inline]
    pub fn get_item_mut(&mut self, offset: u16) -> Result<&mut [u8]> {
        let range = self.get_item_range(offset)?;
        Ok(&mut self.bytes[range])
    }

    /// Points `offset`, which is unused or one past the last, at `length` new bytes.
    #[inline]
    pub fn allocate_item(&mut self, offset: u16, length: usize) -> Result<&mut [u8]> {
        let mut lower = self.lower;
        if offset == self.get_item_count() + 1 {
            lower += POINTER_BYTES;
        } else {
            let is_unused = !self.get_pointer(offset)?.is_used();
            check_condition(is_unused, "a new item's line pointer is in use")?;
        }
        check_condition(length > 0, "a new item is empty")?;
        let end = self.upper;
        let start = end.saturating_sub(length.next_multiple_of(8));
        self.set_bounds(lower, start)?;
        self.set_pointer(offset, LinePointer::new_normal(start, length))?;
        self.bytes[end - 8..end].fill(0);
        Ok(&mut self.bytes[start..start + length])
    }

    #[inline]
    pub fn append_item(&mut self, item: &[u8]) -> Result {
        let storage = self.allocate_item(self.get_item_count() + 1, item.len())?;
        storage.copy_from_slice(item);
        Ok(())
    }

    pub fn insert_item(&mut self, offset: u16, item: &[u8]) -> Result {
        self.append_item(item)?;
        let position = usize::from(self.get_pointer_position(offset)?);
        let item_count = self.get_item_count();
        let pointer = self.get_pointer(item_count)?;
        let following = position..self.lower - POINTER_BYTES;
        self.bytes.copy_within(following, position + POINTER_BYTES);
        self.set_pointer(offset, pointer)
    }

    /// Changes an item's length. Its end stays fixed, and the items below it move.
    /// Returns its new position.
    fn resize_item(&mut self, offset: u16, length: usize) -> Result<usize> {
        let old = self.get_item_range(offset)?;
        let end = old.start + old.len().next_multiple_of(8);
        let start = end.saturating_sub(length.next_multiple_of(8));
        if start != old.start {
            let upper = (self.upper + start).saturating_sub(old.start);
            check_condition(upper >= self.lower, "the page has too little free space")?;
            self.bytes.copy_within(self.upper..old.start, upper);
            self.set_bounds(self.lower, upper)?;
            for bytes in self.get_pointers_mut() {
                let pointer = LinePointer(u32::from_le_bytes(*bytes));
                let position = pointer.get_position();
                if pointer.get_length() > 0 && position <= old.start {
                    let position = (position + start).wrapping_sub(old.start);
                    *bytes = pointer.with_position(position).0.to_le_bytes();
                }
            }
        }
        self.bytes[start + length..end].fill(0);
        let pointer = self.get_pointer(offset)?;
        self.set_pointer(offset, pointer.with_length(length))?;
        Ok(start)
    }

    pub fn replace_item(&mut self, offset: u16, item: &[u8]) -> Result {
        check_condition(!item.is_empty(), "a new item is empty")?;
        let start = self.resize_item(offset, item.len())?;
        write_bytes(self.bytes, start as u16, item)
    }

    pub fn delete_item(&mut self, offset: u16) -> Result {
        self.resize_item(offset, 0)?;
        self.get_pointers_mut()[usize::from(offset) - 1..].rotate_left(1);
        self.truncate_pointers(self.get_item_count() - 1)
    }

    pub fn release_item(&mut self, offset: u16) -> Result {
        self.resize_item(offset, 0)?;
        if offset == self.get_item_count() {
            self.truncate_pointers(offset - 1)
        } else {
            self.set_pointer(offset, LinePointer::UNUSED)
        }
    }

    /// Deletes the items at ascending `offsets`. As on the primary, the remaining items keep their
    /// physical order after one or two deletions, and are sorted by offset after more.
    pub fn delete_items(
        &mut self,
        offsets: impl DoubleEndedIterator<Item = u16> + ExactSizeIterator,
    ) -> Result {
        if offsets.len() <= 2 {
            return offsets
                .rev()
                .try_for_each(|offset| self.delete_item(offset));
        }
        let mut offsets = offsets.peekable();
        let pointers = self.get_pointers_mut();
        let mut kept_count = 0;
        for index in 0..pointers.len() {
            if offsets.next_if_eq(&(index as u16 + 1)).is_none() {
                pointers[kept_count] = pointers[index];
                kept_count += 1;
            }
        }
        check_condition(offsets.len() == 0, "offsets are unsorted or out of range")?;
        self.truncate_pointers(kept_count as u16)?;
        self.compact_items()
    }

    /// Packs the items against the special space, the lowest offset last.
    pub fn compact_items(&mut self) -> Result {
        let original = *self.bytes;
        let (old_upper, special) = (self.upper, self.special);
        let (head, item_area) = self.bytes.split_at_mut(old_upper);
        let mut upper = special;
        // Items that were adjacent move in one copy, from `run` to `upper`.
        let mut run = special..special;
        let mut copy_run = |run: Range<usize>, target: usize| {
            if run.start != target {
                item_area[target - old_upper..][..run.len()].copy_from_slice(&original[run]);
            }
        };
        for bytes in head[HEADER_BYTES.into()..self.lower].as_chunks_mut().0 {
            let pointer = LinePointer(u32::from_le_bytes(*bytes));
            if pointer.get_length() == 0 {
                continue;
            }
            let start = pointer.get_position();
            let length = pointer.get_length().next_multiple_of(8);
            let is_valid = start + length <= special && old_upper + length <= upper;
            check_condition(is_valid, "a line pointer has no valid item")?;
            if start + length != run.start {
                copy_run(run.clone(), upper);
                run.end = start + length;
            }
            run.start = start;
            upper -= length;
            *bytes = pointer.with_position(upper).0.to_le_bytes();
        }
        copy_run(run, upper);
        self.set_bounds(self.lower, upper)
    }

    /// Resets everything but the special space, and returns the page's former contents.
    pub fn take_items(&mut self) -> Result<Page> {
        let original = *self.bytes;
        self.bytes[..usize::from(LOWER)].fill(0);
        write_u32(self.bytes, PRUNE_XID, 0)?;
        self.set_bounds(HEADER_BYTES.into(), self.special)?;
        Ok(original)
    }
}
