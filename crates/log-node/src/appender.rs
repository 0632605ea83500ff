//! Turns a log's records into journal entries, and remembers which logs each segment holds.

use crate::{
    index::{Extent, FrameIndex},
    journal::{Entry, SECTOR_BYTES, Tail},
};
use bytes::{BufMut, BytesMut};
use log_protocol::LogPosition;
use std::collections::{BTreeSet, HashMap, VecDeque};
use types::{BranchKey, Frame, Lsn};

/// An entry ends once it holds this much WAL, which bounds what a read fetches in vain.
pub const ENTRY_WAL_BYTES_TARGET: u64 = 256 << 10;

/// Each time the segments' contents grow by this much, later ones span four times as many segments.
const USAGE_STEP_BYTES: u64 = 8 << 20;
const USAGE_STEP_COUNT_MAX: u64 = 4;

/// The batches that start in one segment, in a part of it, or in several during a long outage. They are reclaimed together.
pub struct SegmentContents {
    pub first_sector: u64,
    /// The logs with a state or frames in these batches, each with the highest LSN of its frames.
    pub end_lsns: HashMap<BranchKey, Lsn>,
}

impl SegmentContents {
    fn get_memory_bytes(&self) -> u64 {
        (self.end_lsns.capacity() * size_of::<(BranchKey, Lsn)>()) as u64
    }
}

/// The contents of the journal's segments, oldest first.
pub struct SegmentUsage {
    segment_sectors: u64,
    segments: VecDeque<SegmentContents>,
    /// The end of the last contents that `pop_oldest` has returned.
    popped_end_sector: u64,
    /// The first sector of the last batch with a recorded entry.
    last_batch_sector: u64,
    memory_bytes: u64,
}

impl SegmentUsage {
    pub fn new(segment_sectors: u64) -> Self {
        Self {
            segment_sectors,
            segments: VecDeque::new(),
            popped_end_sector: 0,
            last_batch_sector: 0,
            memory_bytes: 0,
        }
    }

    pub fn record_entry(&mut self, batch_first_sector: u64, key: BranchKey, end_lsn: Lsn) {
        let get_segment = |sector| sector / self.segment_sectors;
        let last_segment = self
            .segments
            .back()
            .map(|last| get_segment(last.first_sector));
        let span = 1 << (2 * (self.memory_bytes / USAGE_STEP_BYTES).min(USAGE_STEP_COUNT_MAX));
        // The span can shrink at any time, and one batch must not be divided.
        if last_segment.is_none_or(|last| {
            last + span <= get_segment(batch_first_sector)
                && self.last_batch_sector < batch_first_sector
        }) {
            self.segments.push_back(SegmentContents {
                first_sector: batch_first_sector,
                end_lsns: HashMap::new(),
            });
        }
        self.last_batch_sector = batch_first_sector;
        let last_index = self.segments.len() - 1;
        let contents = &mut self.segments[last_index];
        let previous_bytes = contents.get_memory_bytes();
        let highest = contents.end_lsns.entry(key).or_default();
        *highest = end_lsn.max(*highest);
        self.memory_bytes += contents.get_memory_bytes() - previous_bytes;
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Removes the oldest segment unless it is the only one, and returns it with its end sector.
    pub fn pop_oldest(&mut self) -> Option<(SegmentContents, u64)> {
        self.popped_end_sector = self.segments.get(1)?.first_sector;
        let contents = self.segments.pop_front()?;
        self.memory_bytes -= contents.get_memory_bytes();
        Some((contents, self.popped_end_sector))
    }

    /// Returns a sector above all frames of `keys`, up to which `pop_oldest` can go. Returns `None` if
    /// that would split the open batch from its recorded entries.
    pub fn close_segments(&mut self, keys: &BTreeSet<BranchKey>, open_sector: u64) -> Option<u64> {
        let has_frames = |contents: &SegmentContents| {
            keys.iter()
                .any(|key| contents.end_lsns.get(key) > Some(&Lsn::ZERO))
        };
        let Some(index) = self.segments.iter().rposition(has_frames) else {
            return Some(self.popped_end_sector);
        };
        if index + 1 == self.segments.len() && self.last_batch_sector < open_sector {
            self.segments.push_back(SegmentContents {
                first_sector: open_sector,
                end_lsns: HashMap::new(),
            });
        }
        Some(self.segments.get(index + 1)?.first_sector)
    }
}

pub struct Appender {
    pub tail: Tail,
    pub usage: SegmentUsage,
    /// The start that the control file has durably. Sectors below it may be overwritten.
    pub start_sector: u64,
}

impl Appender {
    pub fn get_journal_bytes(&self) -> u64 {
        (self.tail.get_open_sector() - self.start_sector) * SECTOR_BYTES as u64
            + self.tail.get_open_length() as u64
    }

    /// Returns the first sector of the entry's batch.
    pub fn append_state(&mut self, key: BranchKey, encoded_state: &[u8]) -> u64 {
        let length = encoded_state.len() as u32;
        self.tail
            .append_entry(Entry::State { key, length }, |output| {
                output.put_slice(encoded_state)
            });
        let sector = self.tail.get_open_sector();
        self.usage.record_entry(sector, key, Lsn::ZERO);
        sector
    }

    pub fn append_commit(&mut self, key: BranchKey, commit: LogPosition) {
        self.tail
            .append_entry(Entry::Commit { key, commit }, |_| {});
    }

    pub fn append_frames(&mut self, key: BranchKey, mut frames: &[Frame], index: &mut FrameIndex) {
        while let Some(start_lsn) = frames.first().map(|frame| frame.start_lsn) {
            let is_included = |frame: &Frame| {
                frame.get_end_lsn().bytes_since(start_lsn) <= ENTRY_WAL_BYTES_TARGET
            };
            let mut count = frames.partition_point(is_included);
            if count == 0 || frames[count - 1].get_end_lsn() == start_lsn {
                count = frames.len().min(count + 1);
            }
            let (included, rest) = frames.split_at(count);
            let entry = Entry::Frames {
                key,
                start_lsn,
                end: LogPosition::from_frame_end(&included[count - 1]),
                length: get_encoded_length(included),
            };
            index.push_extent(self.append_extent(key, entry, included));
            frames = rest;
        }
    }

    /// `frames` must be exactly the frames of some consecutive extents of `index`.
    pub fn relocate_frames(&mut self, key: BranchKey, frames: &[Frame], index: &mut FrameIndex) {
        let entry = Entry::RelocatedFrames {
            key,
            start_lsn: frames[0].start_lsn,
            end_lsn: frames[frames.len() - 1].get_end_lsn(),
            length: get_encoded_length(frames),
        };
        index.insert_extent(self.append_extent(key, entry, frames));
    }

    fn append_extent(&mut self, key: BranchKey, entry: Entry, frames: &[Frame]) -> Extent {
        let write_body =
            |output: &mut BytesMut| frames.iter().for_each(|frame| frame.encode(output));
        let extent = Extent {
            start_lsn: frames[0].start_lsn,
            end_lsn: frames[frames.len() - 1].get_end_lsn(),
            location: self.tail.append_entry(entry, write_body),
        };
        self.usage
            .record_entry(self.tail.get_open_sector(), key, extent.end_lsn);
        extent
    }
}

fn get_encoded_length(frames: &[Frame]) -> u32 {
    frames.iter().map(Frame::get_encoded_length).sum::<usize>() as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{BranchId, TenantId};

    #[test]
    fn usage_of_a_terabyte_with_many_logs_stays_small_and_complete() {
        const SEGMENT_COUNT: u64 = 1 << 16;
        const LOG_COUNT: u64 = 100;
        let mut usage = SegmentUsage::new(8);
        for (segment, id) in
            (0..SEGMENT_COUNT).flat_map(|it| (0..LOG_COUNT).map(move |id| (it, id)))
        {
            let (tenant, branch) = (TenantId(id), BranchId(id));
            usage.record_entry(8 * segment, BranchKey { tenant, branch }, Lsn(segment));
        }
        assert!(usage.get_memory_bytes() < 3 * USAGE_STEP_BYTES);
        while let Some((contents, end_sector)) = usage.pop_oldest() {
            let expected = [Lsn(end_sector / 8 - 1); LOG_COUNT as usize];
            assert!(contents.end_lsns.into_values().eq(expected));
        }
        assert_eq!(
            usage.get_memory_bytes(),
            usage.segments[0].get_memory_bytes()
        );
    }
}
