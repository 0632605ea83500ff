//! Where one log's frames are in the journal.

use crate::{
    index_file::{CHUNK_EXTENTS_MAX, IndexFile, PagedChunk},
    journal::Location,
};
use log_protocol::AcceptorState;
use std::{borrow::Cow, collections::VecDeque, ops::Range, sync::Arc};
use types::{FRAME_HEADER_BYTES, Lsn};

/// The frames of one journal entry. After a truncation, the entry holds frames past `end_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub location: Location,
}

impl Extent {
    pub fn is_below_sector(&self, sector: u64) -> bool {
        self.location.get_sectors().start < sector
    }
}

/// Consecutive extents, at least one.
#[derive(Debug)]
enum Chunk {
    Resident(Vec<Extent>),
    Paged(Box<PagedChunk>),
}

impl Chunk {
    fn get_first(&self) -> Extent {
        match self {
            Self::Resident(extents) => extents[0],
            Self::Paged(chunk) => chunk.first,
        }
    }

    fn get_last(&self) -> Extent {
        match self {
            Self::Resident(extents) => extents[extents.len() - 1],
            Self::Paged(chunk) => chunk.last,
        }
    }

    fn read_extents(&self) -> Cow<'_, [Extent]> {
        match self {
            Self::Resident(extents) => extents.into(),
            Self::Paged(chunk) => chunk.read_extents().into(),
        }
    }

    fn make_resident(&mut self) -> &mut Vec<Extent> {
        if let Self::Paged(chunk) = self {
            *self = Self::Resident(chunk.read_extents());
        }
        match self {
            Self::Resident(extents) => extents,
            Self::Paged(_) => unreachable!("the chunk has just been read"),
        }
    }

    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Resident(extents) => extents.capacity() * size_of::<Extent>(),
            Self::Paged(_) => size_of::<PagedChunk>(),
        }
    }
}

/// Sorted, disjoint extents. Except during recovery they are contiguous and reach the log's end.
#[derive(Debug, Default)]
pub struct FrameIndex {
    /// One array would need up to three times its contents while it grows.
    chunks: VecDeque<Chunk>,
    extent_count: usize,
    /// The journal bytes of all extents.
    stored_bytes: u64,
}

/// The index of a chunk, and that of an extent in it.
type Position = (usize, usize);

impl FrameIndex {
    pub fn get_extent_count(&self) -> usize {
        self.extent_count
    }

    /// Panics unless the extents reach from the archived position of `state`, or below it, to its end.
    pub fn assert_coverage(&self, state: &AcceptorState) {
        let (required, first) = (state.get_required_lsns(), self.chunks.front());
        let stored = first.map_or(required.end..required.end, |first| {
            first.get_first().start_lsn..self.get_end_lsn()
        });
        assert!(
            stored.start <= required.start && stored.end == required.end,
            "log {} stores {stored:?}, and requires {required:?}",
            state.spec.key
        );
    }

    /// Adds `extent`, which must continue the log.
    pub fn push_extent(&mut self, extent: Extent) {
        let end_lsn = self.get_end_lsn();
        assert!(
            self.chunks.is_empty() || extent.start_lsn == end_lsn,
            "{extent:?} must start at {end_lsn}"
        );
        self.insert_extent(extent);
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let heap_bytes: usize = self.chunks.iter().map(Chunk::get_heap_bytes).sum();
        (heap_bytes + self.chunks.capacity() * size_of::<Chunk>()) as u64
    }

    /// Iterates over the chunks that are worth paging out, newest first. Appends change the last
    /// chunk, and trims the first.
    pub fn iter_pageable_chunks(&self) -> impl Iterator<Item = &[Extent]> {
        let inner_chunks = self.chunks.iter().skip(1).rev().skip(1);
        inner_chunks.filter_map(|chunk| match chunk {
            Chunk::Resident(extents) => Some(&extents[..]),
            Chunk::Paged(_) => None,
        })
    }

    /// Replaces the chunk that holds exactly `extents`, if there still is one, with its copy `paged`.
    pub fn replace_chunk(&mut self, extents: &[Extent], paged: PagedChunk) {
        let (chunk_index, _) = self.find_position(|it| it.end_lsn <= paged.first.start_lsn);
        if matches!(self.chunks.get(chunk_index), Some(Chunk::Resident(it)) if it == extents) {
            self.chunks[chunk_index] = Chunk::Paged(Box::new(paged));
        }
    }

    /// Pages out the chunk before the last. After a failure it stays in memory.
    pub fn page_out_previous_chunk(&mut self, file: &Arc<IndexFile>) {
        if let Some(chunk) = self.chunks.iter_mut().skip(1).nth_back(1)
            && let Chunk::Resident(extents) = chunk
            && let Ok(paged) = file.write_chunk(extents)
        {
            *chunk = Chunk::Paged(Box::new(paged));
        }
    }

    /// Estimates the journal bytes that hold the frames above `lsn`.
    pub fn estimate_bytes_above(&self, lsn: Lsn) -> u64 {
        self.estimate_stored_bytes(self.get_end_lsn().bytes_since(lsn))
    }

    /// Estimates the journal bytes that hold `wal_bytes` of this log.
    fn estimate_stored_bytes(&self, wal_bytes: u64) -> u64 {
        self.scale_total(self.stored_bytes, wal_bytes)
    }

    /// Estimates the number of frames in `wal_bytes` of this log. An extent has one frame, unless it
    /// was copied. Frames that are small enough to matter then show by their headers.
    pub fn estimate_frame_count(&self, wal_bytes: u64) -> u64 {
        let header_bytes = self
            .estimate_stored_bytes(wal_bytes)
            .saturating_sub(wal_bytes);
        let extent_count = self.scale_total(self.extent_count as u64, wal_bytes);
        extent_count.max(header_bytes / FRAME_HEADER_BYTES as u64)
    }

    /// Returns the share of `total` that falls on `wal_bytes` of the indexed WAL.
    fn scale_total(&self, total: u64, wal_bytes: u64) -> u64 {
        let Some(first) = self.chunks.front() else {
            return 0;
        };
        let fraction =
            wal_bytes as f64 / self.get_end_lsn().bytes_since(first.get_first().start_lsn) as f64;
        (total as f64 * fraction.min(1.0)) as u64
    }

    /// Returns the WAL length of the extents that overlap `range`.
    pub fn count_overlapping_wal_bytes(&self, range: &Range<Lsn>) -> u64 {
        let last = self.get_previous(self.find_position(|it| it.start_lsn < range.end));
        let bounds = self.iter_from(range.start).next().zip(last);
        bounds.map_or(0, |(first, last)| last.end_lsn.bytes_since(first.start_lsn))
    }

    /// Adds `extent`, in place of the extents that it covers.
    pub fn insert_extent(&mut self, extent: Extent) {
        if extent.start_lsn == extent.end_lsn {
            return;
        }
        self.stored_bytes += u64::from(extent.location.length);
        self.extent_count += 1;
        let is_before = |other: &Extent| other.end_lsn <= extent.start_lsn;
        if extent.start_lsn < self.get_end_lsn() {
            let end = self.find_position(|other| other.start_lsn < extent.end_lsn);
            self.remove_extents(self.find_position(is_before), end);
        }
        if extent.start_lsn >= self.get_end_lsn() {
            return match self.chunks.back_mut() {
                Some(Chunk::Resident(chunk)) if chunk.len() < CHUNK_EXTENTS_MAX => {
                    chunk.push(extent)
                }
                _ => self.chunks.push_back(Chunk::Resident(vec![extent])),
            };
        }
        let (chunk_index, index) = self.find_position(is_before);
        let chunk = self.chunks[chunk_index].make_resident();
        chunk.insert(index, extent);
        if chunk.len() > CHUNK_EXTENTS_MAX {
            let second_half = chunk.split_off(CHUNK_EXTENTS_MAX / 2);
            chunk.shrink_to_fit();
            self.chunks
                .insert(chunk_index + 1, Chunk::Resident(second_half));
        }
    }

    /// Discards the frames above `range`, and the extents that lie wholly below it.
    pub fn retain_range(&mut self, range: Range<Lsn>) {
        let end = self.find_position(|extent| extent.start_lsn < range.end);
        self.remove_extents(end, (self.chunks.len(), 0));
        if let Some(last) = self
            .chunks
            .back_mut()
            .and_then(|chunk| chunk.make_resident().last_mut())
        {
            last.end_lsn = last.end_lsn.min(range.end);
        }
        self.remove_extents((0, 0), self.find_position(|it| it.end_lsn <= range.start));
    }

    /// Keeps the contiguous extents that end at `end_lsn`, and returns where they start.
    pub fn retain_contiguous(&mut self, end_lsn: Lsn) -> Lsn {
        let mut start_lsn = end_lsn;
        'chunks: for chunk in self.chunks.iter().rev() {
            for extent in chunk.read_extents().iter().rev() {
                if extent.end_lsn != start_lsn {
                    break 'chunks;
                }
                start_lsn = extent.start_lsn;
            }
        }
        self.retain_range(start_lsn..end_lsn);
        start_lsn
    }

    /// Iterates over the extents that end above `lsn`.
    pub fn iter_from(&self, lsn: Lsn) -> impl Iterator<Item = Extent> {
        let (chunk_index, index) = self.find_position(|extent| extent.end_lsn <= lsn);
        if let Some(Chunk::Paged(next)) = self.chunks.get(chunk_index + 1) {
            next.prefetch_extents();
        }
        let chunks = self.chunks.range(chunk_index..).map(Chunk::read_extents);
        let extents =
            chunks.flat_map(|extents| (0..extents.len()).map(move |index| extents[index]));
        extents.skip(index)
    }

    /// Returns a frame boundary above `start_lsn`: the last extent boundary within `length` bytes,
    /// or else the first one.
    pub fn find_boundary(&self, start_lsn: Lsn, length: u64) -> Option<Lsn> {
        let first = self.iter_from(start_lsn).next()?;
        let last = self.get_previous(self.find_position(|it| it.end_lsn <= start_lsn + length));
        Some(first.end_lsn.max(last.unwrap_or(first).end_lsn))
    }

    pub fn get_start_lsn(&self) -> Option<Lsn> {
        Some(self.chunks.front()?.get_first().start_lsn)
    }

    fn get_end_lsn(&self) -> Lsn {
        self.get_previous((self.chunks.len(), 0))
            .map_or(Lsn::ZERO, |last| last.end_lsn)
    }

    fn get_previous(&self, (chunk_index, index): Position) -> Option<Extent> {
        Some(match index {
            0 => self.chunks[chunk_index.checked_sub(1)?].get_last(),
            _ => self.chunks[chunk_index].read_extents()[index - 1],
        })
    }

    /// Returns the position of the first extent for which `is_before` is false.
    fn find_position(&self, is_before: impl Fn(&Extent) -> bool) -> Position {
        let chunk_index = self
            .chunks
            .partition_point(|chunk| is_before(&chunk.get_last()));
        let chunk = self
            .chunks
            .get(chunk_index)
            .filter(|chunk| is_before(&chunk.get_first()));
        let index = chunk.map_or(0, |chunk| chunk.read_extents().partition_point(&is_before));
        (chunk_index, index)
    }

    fn remove_extents(&mut self, start: Position, end: Position) {
        for chunk_index in (start.0..end.0 + usize::from(end.1 > 0)).rev() {
            let start_index = if chunk_index == start.0 { start.1 } else { 0 };
            let end_index = (chunk_index == end.0).then_some(end.1);
            if let (Chunk::Paged(chunk), 0, None) =
                (&self.chunks[chunk_index], start_index, end_index)
            {
                self.stored_bytes -= chunk.stored_bytes;
                self.extent_count -= chunk.extent_count;
                self.chunks.remove(chunk_index);
                continue;
            }
            let chunk = self.chunks[chunk_index].make_resident();
            for extent in chunk.drain(start_index..end_index.unwrap_or(chunk.len())) {
                self.stored_bytes -= u64::from(extent.location.length);
                self.extent_count -= 1;
            }
            if chunk.is_empty() {
                self.chunks.remove(chunk_index);
            } else if chunk.len() < chunk.capacity() / 4 {
                chunk.shrink_to_fit();
            }
        }
        if self.chunks.len() < self.chunks.capacity() / 4 {
            self.chunks.shrink_to(2 * self.chunks.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const LSN_MAX: u64 = 8 * CHUNK_EXTENTS_MAX as u64;

    fn build_extent(start: u64, length: u64) -> Extent {
        Extent {
            start_lsn: Lsn(start),
            end_lsn: Lsn(start + length),
            location: Location {
                position: start,
                length: length as u32,
            },
        }
    }

    fn page_out_chunks(index: &mut FrameIndex, file: &Arc<IndexFile>) {
        for extents in Vec::from_iter(index.iter_pageable_chunks().map(<[_]>::to_vec)) {
            index.replace_chunk(&extents, file.write_chunk(&extents).unwrap());
        }
    }

    #[test]
    fn four_hours_at_15000_appends_a_second_fit_into_the_default_share() {
        const SECOND_COUNT: u64 = 60;
        let file = IndexFile::new(&std::env::temp_dir());
        let mut index = FrameIndex::default();
        for number in 0..SECOND_COUNT * 15_000 {
            index.push_extent(build_extent(number, 1));
            index.page_out_previous_chunk(&file);
        }
        let expected_bytes = index.get_memory_bytes() * 4 * 3600 / SECOND_COUNT;
        let share_bytes = crate::MemoryShares::divide_budget(1 << 30)
            .unwrap()
            .index_bytes;
        assert!(expected_bytes < share_bytes / 3, "{expected_bytes}");
        assert!(file.truncate_if_unused().unwrap() > 0);
        index.retain_range(Lsn::MAX..Lsn::MAX);
        assert_eq!(file.truncate_if_unused().unwrap(), 0);
    }

    proptest! {
        #[test]
        fn matches_a_sorted_vector(
            steps in prop::collection::vec((0..8, 0..LSN_MAX, prop_oneof![3 => 1..3u64, 1 => 1..LSN_MAX]), 1..24)
        ) {
            let mut expected: Vec<_> = (0..LSN_MAX / 2).map(|number| build_extent(2 * number, 1)).collect();
            let mut index = FrameIndex::default();
            expected.iter().for_each(|&extent| index.insert_extent(extent));
            let file = IndexFile::new(&std::env::temp_dir());
            for (kind, start, length) in steps {
                if start % 2 == 0 {
                    page_out_chunks(&mut index, &file);
                }
                let (start_lsn, end_lsn) = (Lsn(start), Lsn(start + length));
                let above: Vec<_> = expected.iter().filter(|it| it.end_lsn > start_lsn).collect();
                assert!(index.iter_from(start_lsn).eq(above.iter().map(|it| **it)));
                let boundary = above.iter().rfind(|it| it.end_lsn <= end_lsn).or(above.first());
                assert_eq!(index.find_boundary(start_lsn, length), boundary.map(|it| it.end_lsn));
                let overlaps = |it: &Extent| it.end_lsn > start_lsn && it.start_lsn < end_lsn;
                let last = above.iter().rfind(|it| overlaps(it));
                let wal_bytes = last.map_or(0, |last| last.end_lsn.0 - above[0].start_lsn.0);
                assert_eq!(index.count_overlapping_wal_bytes(&(start_lsn..end_lsn)), wal_bytes);
                if kind == 0 {
                    index.retain_range(start_lsn..end_lsn);
                    expected.retain(overlaps);
                    expected.iter_mut().for_each(|it| it.end_lsn = it.end_lsn.min(end_lsn));
                } else {
                    index.insert_extent(build_extent(start, length));
                    expected.retain(|it| !overlaps(it));
                    expected.push(build_extent(start, length));
                    expected.sort_by_key(|it| it.start_lsn);
                }
                assert!(index.iter_from(Lsn::ZERO).eq(expected.iter().copied()));
                let stored_bytes = expected.iter().map(|it| u64::from(it.location.length)).sum();
                assert_eq!((index.extent_count, index.stored_bytes), (expected.len(), stored_bytes));
            }
        }
    }
}
