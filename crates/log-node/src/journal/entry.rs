//! The entries of a batch: a postcard header, then a body whose length the header gives.

use super::{Error, Result, sector::SECTOR_PAYLOAD_BYTES};
use log_protocol::LogPosition;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use types::{BranchKey, Lsn};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// Encodes as a zero byte, and ends the batch.
    Padding,
    /// The body is an `AcceptorState`, as `stored_state` encodes it.
    State {
        key: BranchKey,
        length: u32,
    },
    /// The body is encoded frames that extend the log from `start_lsn` to `end`.
    Frames {
        key: BranchKey,
        start_lsn: Lsn,
        end: LogPosition,
        length: u32,
    },
    /// The body is a copy of earlier frames, whose segment is about to be recycled.
    RelocatedFrames {
        key: BranchKey,
        start_lsn: Lsn,
        end_lsn: Lsn,
        length: u32,
    },
    Commit {
        key: BranchKey,
        commit: LogPosition,
    },
}

impl Entry {
    pub fn get_body_length(&self) -> usize {
        match *self {
            Self::Padding | Self::Commit { .. } => 0,
            Self::State { length, .. }
            | Self::Frames { length, .. }
            | Self::RelocatedFrames { length, .. } => length as usize,
        }
    }
}

/// Where an entry's body is. `position` counts the payload bytes of all preceding sectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub position: u64,
    pub length: u32,
}

impl Location {
    pub(super) fn new(batch_first_sector: u64, offset: usize, length: usize) -> Self {
        Self {
            position: batch_first_sector * SECTOR_PAYLOAD_BYTES as u64 + offset as u64,
            length: length as u32,
        }
    }

    pub fn get_sectors(self) -> Range<u64> {
        let end = self.position + u64::from(self.length);
        self.position / SECTOR_PAYLOAD_BYTES as u64..end.div_ceil(SECTOR_PAYLOAD_BYTES as u64)
    }

    /// Returns the body's range in a payload that starts at `first_sector`.
    pub(super) fn get_range_from(self, first_sector: u64) -> Range<usize> {
        let offset = (self.position - first_sector * SECTOR_PAYLOAD_BYTES as u64) as usize;
        offset..offset + self.length as usize
    }
}

/// Calls `visit` with each entry of the batch that starts at `first_sector`, and with its body.
pub fn decode_entries(
    first_sector: u64,
    payload: &[u8],
    mut visit: impl FnMut(Entry, Location, &[u8]) -> Result<()>,
) -> Result<()> {
    let invalid = || {
        Error::Damaged(format!(
            "invalid entry in the batch at sector {first_sector}"
        ))
    };
    let mut input = payload;
    while !input.is_empty() {
        let (entry, rest): (Entry, _) = postcard::take_from_bytes(input).map_err(|_| invalid())?;
        if entry == Entry::Padding {
            break;
        }
        let length = entry.get_body_length();
        let location = Location::new(first_sector, payload.len() - rest.len(), length);
        let (body, rest) = rest.split_at_checked(length).ok_or_else(invalid)?;
        visit(entry, location, body)?;
        input = rest;
    }
    Ok(())
}
