//! The entries on a log node's disk. A position is the index of an entry.

use crate::{Violation, replica::Replica, require};
use log_protocol::{Record, StoredExtent};
use std::{collections::BTreeMap, ops::Range};
use types::{BranchId, Frame, Lsn};

#[derive(Clone)]
pub enum Entry {
    Record(Record),
    RelocatedFrame(Frame),
}

impl Entry {
    pub fn get_frames(&self) -> &[Frame] {
        match self {
            Self::Record(Record::Frames(frames)) => frames,
            Self::Record(_) => &[],
            Self::RelocatedFrame(frame) => std::slice::from_ref(frame),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    start_lsn: Lsn,
    end_lsn: Lsn,
    position: u64,
}

impl StoredExtent for Extent {
    fn get_lsns(&self) -> Range<Lsn> {
        self.start_lsn..self.end_lsn
    }

    fn get_position(&self) -> u64 {
        self.position
    }
}

/// Where one log's entries are.
#[derive(Default)]
pub struct LogIndex {
    /// By end LSN. Each has one frame.
    pub extents: BTreeMap<Lsn, (Extent, Frame)>,
    pub state_position: Option<u64>,
}

impl LogIndex {
    pub fn apply_entry(&mut self, position: u64, entry: &Entry) {
        if let Entry::Record(Record::State(state)) = entry {
            self.state_position = Some(position);
            self.extents
                .retain(|&end_lsn, _| state.first_lsn < end_lsn && end_lsn <= state.end.lsn);
        }
        for frame in entry.get_frames() {
            let (start_lsn, end_lsn) = (frame.start_lsn, frame.get_end_lsn());
            let extent = Extent {
                start_lsn,
                end_lsn,
                position,
            };
            self.extents.insert(end_lsn, (extent, frame.clone()));
        }
    }
}

/// Keeps the reclaimed entries too, so that any prefix is an old copy of the disk.
#[derive(Clone, Default)]
pub struct JournalFile {
    entries: Vec<(BranchId, Entry)>,
    /// Each start position, after the end position at which it was stored.
    starts: Vec<(u64, u64)>,
}

impl JournalFile {
    pub fn get_start_position(&self) -> u64 {
        self.starts.last().map_or(0, |(_, start)| *start)
    }

    pub fn get_end_position(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn append_entry(&mut self, branch: BranchId, entry: Entry) {
        self.entries.push((branch, entry));
    }

    pub fn store_start(&mut self, position: u64) {
        self.starts.push((self.get_end_position(), position));
    }

    /// Removes up to `record_count` of the latest records, with the relocated frames among them.
    pub fn roll_back(&mut self, mut record_count: usize) {
        while record_count > 0
            && let Some((_, entry)) = self.entries.pop()
        {
            record_count -= usize::from(matches!(entry, Entry::Record(_)));
        }
        let end_position = self.get_end_position();
        self.starts.retain(|(end, _)| *end <= end_position);
    }

    pub fn iter_records(&self) -> impl Iterator<Item = (BranchId, &Record)> {
        self.entries
            .iter()
            .filter_map(|(branch, entry)| match entry {
                Entry::Record(record) => Some((*branch, record)),
                Entry::RelocatedFrame(_) => None,
            })
    }

    /// Iterates over the entries from the start on, with their positions.
    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, &(BranchId, Entry))> {
        let start = self.get_start_position();
        (start..).zip(&self.entries[start as usize..])
    }

    pub fn build_indexes(&self) -> BTreeMap<BranchId, LogIndex> {
        let mut indexes = BTreeMap::<_, LogIndex>::new();
        for (position, (branch, entry)) in self.iter_entries() {
            let index = indexes.entry(*branch).or_default();
            index.apply_entry(position, entry);
        }
        indexes
    }

    /// A recovery from the start must find the state and the unarchived frames of each of `replicas`.
    pub fn check_recovery(&self, replicas: &BTreeMap<BranchId, Replica>) -> Result<(), Violation> {
        let mut indexes = self.build_indexes();
        for (branch, replica) in replicas {
            let index = indexes.remove(branch).unwrap_or_default();
            require!(
                index.state_position.is_some(),
                "the journal has lost the state of log {branch}"
            );
            for frame in &replica.frames {
                let stored = index.extents.get(&frame.get_end_lsn());
                require!(
                    stored.is_some_and(|(_, stored)| stored == frame),
                    "the journal has lost the unarchived frame of log {branch} at {}",
                    frame.start_lsn
                );
            }
        }
        Ok(())
    }
}
