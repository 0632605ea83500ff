//! The disk budget. As the journal fills it slows writers, then stops them; the log with the most
//! unarchived WAL goes first, so that it cannot take the last space from the others.

use crate::{
    index::FrameIndex,
    journal::SECTOR_BYTES,
    recovery::{JOURNAL_DIRECTORY, RETIRED_DIRECTORY},
};
use std::{fs, io, path::Path, time::Duration};
use types::Lsn;

pub const BUDGET_BYTES_MIN: u64 = 32 << 20;
/// The only segment is never reclaimed, so the usable half of the budget must hold two.
pub const BUDGET_SEGMENTS_MIN: u64 = 4;
/// Segments that are preallocated past the one being written.
pub const SPARE_SEGMENTS_MAX: u64 = 4;
/// The spares, two partly used segments, and room for state records and relocated frames.
const RESERVED_SEGMENTS: u64 = SPARE_SEGMENTS_MAX + 4;
const SEGMENT_BYTES_MAX: u64 = 16 << 20;
/// Archived frames stay readable within this much journal, for readers that lag slightly.
const RETAINED_BYTES_MAX: u64 = 128 << 20;
/// A slowed log may write at the rate that would use up its headroom in this time.
const SLOWDOWN_PERIOD: Duration = Duration::from_secs(2);
/// A log that fills the journal leaves a fifth of it to the others, but not much more than this.
const NEIGHBOUR_RESERVE_BYTES_MAX: u64 = 8 << 30;
/// Without a configured budget, the journal takes this share of the space that no other file uses.
/// The rest is for the index file and the node's log.
const DEFAULT_BUDGET_PERCENT: u64 = 90;
/// A log with fewer extents is admitted even when the indexes have used up their memory.
const GUARANTEED_EXTENTS: usize = 256;

fn get_available_bytes(data_directory: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(data_directory)?;
    Ok(status.f_bavail * status.f_frsize)
}

fn sum_file_sizes(directory: &Path) -> io::Result<u64> {
    if !directory.try_exists()? {
        return Ok(0);
    }
    let entries = fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.metadata()?.len())).sum()
}

/// Returns whether the retired journal fits into the share of the disk that the default budget leaves.
pub fn has_space_for_retired(data_directory: &Path) -> io::Result<bool> {
    let retired_bytes = sum_file_sizes(&data_directory.join(RETIRED_DIRECTORY))?;
    let usable_bytes = get_available_bytes(data_directory)? + retired_bytes;
    Ok(retired_bytes <= usable_bytes / 100 * (100 - DEFAULT_BUDGET_PERCENT))
}

pub fn compute_default_budget(data_directory: &Path) -> io::Result<u64> {
    let usable_bytes = get_available_bytes(data_directory)?
        + sum_file_sizes(&data_directory.join(JOURNAL_DIRECTORY))?;
    // A full disk must not refuse the start of a journal that has the largest segments.
    Ok((usable_bytes / 100 * DEFAULT_BUDGET_PERCENT).max(BUDGET_SEGMENTS_MIN * SEGMENT_BYTES_MAX))
}

pub fn select_segment_sectors(budget_bytes: u64) -> u64 {
    (1 << (budget_bytes / 64).min(SEGMENT_BYTES_MAX).ilog2()) / SECTOR_BYTES as u64
}

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    configured_bytes: u64,
    segment_bytes: u64,
    /// The size of the segment files, while the file system refuses another.
    pub device_limit_bytes: Option<u64>,
    /// The memory of all indexes, as last counted.
    pub index_bytes: u64,
    index_bytes_max: u64,
}

/// One log's use of the journal.
pub struct LogUsage<'a> {
    pub index: &'a FrameIndex,
    pub archived_lsn: Lsn,
}

impl Budget {
    pub fn new(configured_bytes: u64, index_bytes_max: u64, segment_sectors: u64) -> Self {
        Self {
            configured_bytes,
            segment_bytes: segment_sectors * SECTOR_BYTES as u64,
            device_limit_bytes: None,
            index_bytes: 0,
            index_bytes_max,
        }
    }

    pub fn get_segment_sectors(&self) -> u64 {
        self.segment_bytes / SECTOR_BYTES as u64
    }

    fn is_index_full(&self) -> bool {
        self.index_bytes > self.index_bytes_max
    }

    /// Returns whether the file system has too few segments for any of them to be reclaimed.
    pub fn is_device_too_small(&self) -> bool {
        self.device_limit_bytes
            .is_some_and(|bytes| bytes < BUDGET_SEGMENTS_MIN * self.segment_bytes)
    }

    /// Returns the journal size at which no log may append frames.
    pub fn get_usable_bytes(&self) -> u64 {
        let configured = self
            .configured_bytes
            .saturating_sub(RESERVED_SEGMENTS * self.segment_bytes)
            .max(self.configured_bytes / 2);
        let device = self
            .device_limit_bytes
            .map(|bytes| bytes.saturating_sub(self.segment_bytes * 5 / 2));
        configured.min(device.unwrap_or(u64::MAX))
    }

    /// Returns how long a log must pause after it appends `byte_count`, or `None` to refuse them.
    pub fn admit_frames(
        &self,
        journal_bytes: u64,
        log: &LogUsage,
        byte_count: u64,
    ) -> Option<Duration> {
        if self.is_index_full() && log.index.get_extent_count() > GUARANTEED_EXTENTS {
            return None;
        }
        let usable_bytes = self.get_usable_bytes();
        // Even a log that fills the journal alone is admitted then, so its index need not be read.
        if journal_bytes + byte_count < usable_bytes / 2 {
            return Some(Duration::ZERO);
        }
        let unarchived_bytes = log.index.estimate_bytes_above(log.archived_lsn);
        let reserve_bytes = unarchived_bytes / (usable_bytes / NEIGHBOUR_RESERVE_BYTES_MAX).max(4);
        let headroom = usable_bytes.checked_sub(journal_bytes + reserve_bytes)?;
        match headroom {
            _ if headroom <= byte_count => None,
            _ if headroom > usable_bytes / 8 => Some(Duration::ZERO),
            _ => Some(SLOWDOWN_PERIOD.mul_f64(byte_count as f64 / headroom as f64)),
        }
    }

    /// Returns whether frames that only the backup needs must go, well before any writer is slowed.
    pub fn is_low(&self, journal_bytes: u64) -> bool {
        journal_bytes > self.get_usable_bytes() / 2 || self.index_bytes > self.index_bytes_max / 2
    }

    /// Returns the journal size up to which nothing is reclaimed. It grows with the state records,
    /// which are rewritten once per cycle.
    pub fn get_retained_bytes(&self, state_bytes: u64) -> u64 {
        if self.index_bytes > self.index_bytes_max / 2 {
            return 0;
        }
        (RETAINED_BYTES_MAX + 8 * state_bytes).min(self.get_usable_bytes() / 8)
    }

    /// Returns whether copying unarchived frames out of the oldest segment frees enough space.
    pub fn is_relocation_due(&self, journal_bytes: u64, live_bytes: u64) -> bool {
        let usable_bytes = self.get_usable_bytes();
        let dead_bytes = journal_bytes.saturating_sub(live_bytes + live_bytes / 16);
        let is_mostly_dead = dead_bytes > 8 * RETAINED_BYTES_MAX + 2 * live_bytes;
        let is_filling = journal_bytes > usable_bytes / 2 && dead_bytes > usable_bytes / 16;
        is_mostly_dead || is_filling || (self.is_index_full() && dead_bytes > live_bytes)
    }
}
