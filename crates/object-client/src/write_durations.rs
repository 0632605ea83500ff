//! How long recent writes took, so that a slow store does not cost each write its first attempts.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const SIZE_CLASS_COUNT: usize = 8;

/// The milliseconds of the last successful attempt, for sizes below 1 MiB, 2 MiB, 4 MiB and so on.
#[derive(Debug, Default)]
pub(crate) struct WriteDurations([AtomicU64; SIZE_CLASS_COUNT]);

impl WriteDurations {
    pub fn get_duration(&self, byte_count: u64) -> Duration {
        Duration::from_millis(self.get_class(byte_count).load(Ordering::Relaxed))
    }

    pub fn record_duration(&self, byte_count: u64, duration: Duration) {
        let milliseconds = duration.as_millis() as u64;
        self.get_class(byte_count)
            .store(milliseconds, Ordering::Relaxed);
    }

    fn get_class(&self, byte_count: u64) -> &AtomicU64 {
        let index = (byte_count >> 19).max(1).ilog2() as usize;
        &self.0[index.min(SIZE_CLASS_COUNT - 1)]
    }
}
