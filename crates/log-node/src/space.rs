//! Keeps the journal within the segments that the file system has allocated.
//!
//! Invariant: requests and relocation append only what fits into those segments, and leave a reserve
//! for the state records with which reclaim frees the next one.

use crate::{
    journal::{get_batch_sector_count, is_device_full},
    shared::Shared,
    store::Store,
};
use log_protocol::{Command, Request};
use std::io;

/// Who appends. The value is the reserve that it must leave, in quarters of a segment.
#[derive(Clone, Copy)]
pub enum Consumer {
    Relocation = 1,
    /// Votes, new logs and other changes of a state.
    StateChange = 2,
    /// Leaves enough to relocate a full segment.
    Frames = 6,
}

impl Store {
    /// Returns the sector that the segments must reach before `consumer` appends `byte_count`.
    fn get_required_sector(&self, consumer: Consumer, byte_count: u64) -> u64 {
        let tail = &self.appender.tail;
        // A sixteenth covers the entries' headers and the batches' padding.
        let payload_length = tail.get_open_length() + (byte_count + byte_count / 16) as usize;
        let reserve = self.budget.get_segment_sectors() * consumer as u64 / 4;
        tail.get_open_sector() + get_batch_sector_count(payload_length) + reserve
    }

    pub fn has_space(&self, consumer: Consumer, byte_count: u64) -> bool {
        self.get_required_sector(consumer, byte_count) <= self.allocated_end_sector
    }

    /// Returns false if `request` may change a state, and only the reserve of reclaim is left.
    pub fn can_accept_request(&self, request: &Request) -> bool {
        if self.is_frozen {
            return false;
        }
        self.has_space(Consumer::StateChange, 0)
            || matches!(request.command, Command::Query | Command::RenewLease { .. })
                && self.get_state(request.key).is_some()
    }
}

/// Allocates the space for `byte_count` and the reserve of `consumer`, as far as the file system
/// has it. Blocks if preallocation has fallen behind.
pub fn allocate_space(shared: &Shared, consumer: Consumer, byte_count: u64) -> io::Result<()> {
    let store = shared.store.lock();
    let start_sector = store.appender.start_sector;
    let end_sector = store.get_required_sector(consumer, byte_count);
    if end_sector <= store.allocated_end_sector {
        return Ok(());
    }
    drop(store);
    let result = shared.segments.extend_segments(start_sector, end_sector);
    let mut store = shared.store.lock();
    store.allocated_end_sector = shared.segments.get_end_sector();
    match result {
        Err(error) if is_device_full(&error) => Ok(()),
        result => result,
    }
}
