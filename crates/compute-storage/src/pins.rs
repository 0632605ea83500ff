//! Which written pages the page service can supply.

use crate::{
    barrier::{BarrierSnapshot, PinStatus},
    compute::ComputeFiles,
};
use block_cache::{BlockKey, FileDirectory, FileHandle, LockTimeout, Pin};
use std::collections::HashMap;

/// Answers as of the moment of its creation. Requests the barriers' progress when it meets a pin that
/// they have not released, which is rare in a large cache, whose victims were written long ago.
pub struct PinChecker<'a> {
    pub compute: &'a ComputeFiles,
    pub barriers: BarrierSnapshot,
    has_requested_progress: bool,
    is_unlogged_by_file: HashMap<FileHandle, bool>,
}

impl<'a> PinChecker<'a> {
    pub fn new(compute: &'a ComputeFiles) -> Self {
        Self {
            compute,
            barriers: compute.barriers.take_snapshot(),
            has_requested_progress: false,
            is_unlogged_by_file: HashMap::new(),
        }
    }

    pub fn get_status(&mut self, key: BlockKey, pin: Pin) -> Result<PinStatus, LockTimeout> {
        let (cache, file) = (&self.compute.cache, key.get_file());
        let Some(name) = cache.get_file_name(file) else {
            return Ok(PinStatus::Released);
        };
        let status = self.barriers.get_pin_status(pin);
        if status != PinStatus::Released
            && pin != Pin::Permanent
            && !std::mem::replace(&mut self.has_requested_progress, true)
        {
            self.compute.barriers.request_progress();
        }
        if matches!(status, PinStatus::ReleasedSoon | PinStatus::Held) {
            return Ok(status);
        }
        // Page nodes apply DROP DATABASE's mark in `pg_database` only when its transaction ends.
        if status != PinStatus::Released && name.get_directory() == FileDirectory::Database(0) {
            return Ok(PinStatus::Held);
        }
        let is_unlogged = match self.is_unlogged_by_file.get(&file) {
            Some(is_unlogged) => *is_unlogged,
            None => cache.is_unlogged(name)?,
        };
        self.is_unlogged_by_file.insert(file, is_unlogged);
        Ok(if is_unlogged { PinStatus::Held } else { status })
    }
}
