//! The units of the disk cache. A sector is the unit of download and storage, and a chunk of 64
//! sectors is the unit of eviction.

use std::ops::Range;

use crate::run::split_range;

pub(super) const SECTOR_BYTES: u64 = 4096;
pub(super) const CHUNK_BYTES: u64 = 64 * SECTOR_BYTES;

/// Yields the index of each chunk that `range` overlaps, and a mask of the overlapped sectors.
pub(super) fn iter_sector_masks(range: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
    let parts = split_range(range, CHUNK_BYTES).filter(|(_, within)| !within.is_empty());
    parts.map(|(index, within)| {
        let (first, last) = (within.start / SECTOR_BYTES, (within.end - 1) / SECTOR_BYTES);
        (index, (u64::MAX << first) & (u64::MAX >> (63 - last)))
    })
}

pub(super) fn count_sector_bytes(mask: u64) -> u64 {
    u64::from(mask.count_ones()) * SECTOR_BYTES
}

/// Returns the range from the first to the last sector of `mask`, which must not be zero.
pub(super) fn get_sector_span(chunk_index: u64, mask: u64) -> Range<u64> {
    let get_offset = |sector: u32| chunk_index * CHUNK_BYTES + u64::from(sector) * SECTOR_BYTES;
    get_offset(mask.trailing_zeros())..get_offset(64 - mask.leading_zeros())
}

/// Extends `range` to multiples of `unit_bytes`.
pub(super) fn align_range(range: &Range<u64>, unit_bytes: u64) -> Range<u64> {
    range.start / unit_bytes * unit_bytes..range.end.next_multiple_of(unit_bytes)
}

/// Sorts `ranges`, and joins those that are at most `gap_bytes` apart.
pub(super) fn merge_ranges(ranges: &mut Vec<Range<u64>>, gap_bytes: u64) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end + gap_bytes;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
}
