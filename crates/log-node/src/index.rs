//! Where one log's frames are in the journal.

use crate::journal::Location;
use std::{collections::VecDeque, ops::Range};
use types::Lsn;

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

/// Sorted, disjoint extents. Except during recovery they are contiguous and reach the log's end.
#[derive(Debug, Default)]
pub struct FrameIndex {
    extents: VecDeque<Extent>,
    /// The journal bytes of all extents.
    stored_bytes: u64,
}

impl FrameIndex {
    pub fn get_extent_count(&self) -> usize {
        self.extents.len()
    }

    /// Estimates the journal bytes that hold the frames above `lsn`.
    pub fn estimate_bytes_above(&self, lsn: Lsn) -> u64 {
        let (Some(first), Some(last)) = (self.extents.front(), self.extents.back()) else {
            return 0;
        };
        let fraction =
            last.end_lsn.bytes_since(lsn) as f64 / last.end_lsn.bytes_since(first.start_lsn) as f64;
        (self.stored_bytes as f64 * fraction.min(1.0)) as u64
    }

    /// Adds `extent`, in place of the extents that it covers.
    pub fn insert_extent(&mut self, extent: Extent) {
        if extent.start_lsn == extent.end_lsn {
            return;
        }
        self.stored_bytes += u64::from(extent.location.length);
        if (self.extents.back()).is_none_or(|last| last.end_lsn <= extent.start_lsn) {
            return self.extents.push_back(extent);
        }
        let start = self.find_index(extent.start_lsn);
        let end = (self.extents).partition_point(|other| other.start_lsn < extent.end_lsn);
        self.remove_extents(start..end);
        self.extents.insert(start, extent);
    }

    /// Discards the frames above `range`, and the extents that lie wholly below it.
    pub fn retain_range(&mut self, range: Range<Lsn>) {
        let end = (self.extents).partition_point(|extent| extent.start_lsn < range.end);
        self.remove_extents(end..self.extents.len());
        if let Some(last) = self.extents.back_mut() {
            last.end_lsn = last.end_lsn.min(range.end);
        }
        self.remove_extents(0..self.find_index(range.start));
        if self.extents.len() < self.extents.capacity() / 8 {
            self.extents.shrink_to(self.extents.len() * 2);
        }
    }

    /// Keeps the contiguous extents that end at `end_lsn`, and returns where they start.
    pub fn retain_contiguous(&mut self, end_lsn: Lsn) -> Lsn {
        let mut start_lsn = end_lsn;
        for extent in self.extents.iter().rev() {
            if extent.end_lsn != start_lsn {
                break;
            }
            start_lsn = extent.start_lsn;
        }
        self.retain_range(start_lsn..end_lsn);
        start_lsn
    }

    /// Iterates over the extents that end above `lsn`.
    pub fn iter_from(&self, lsn: Lsn) -> impl Iterator<Item = &Extent> {
        self.extents.range(self.find_index(lsn)..)
    }

    /// Returns a frame boundary above `start_lsn`: the last extent boundary within `length` bytes,
    /// or else the first one.
    pub fn find_boundary(&self, start_lsn: Lsn, length: u64) -> Option<Lsn> {
        let first_index = self.find_index(start_lsn);
        let last_index = self.find_index(start_lsn + length).saturating_sub(1);
        Some(self.extents.get(last_index.max(first_index))?.end_lsn)
    }

    /// Returns the index of the first extent that ends above `lsn`.
    fn find_index(&self, lsn: Lsn) -> usize {
        self.extents.partition_point(|extent| extent.end_lsn <= lsn)
    }

    fn remove_extents(&mut self, indexes: Range<usize>) {
        let removed = self.extents.drain(indexes);
        self.stored_bytes -= removed
            .map(|extent| u64::from(extent.location.length))
            .sum::<u64>();
    }
}
