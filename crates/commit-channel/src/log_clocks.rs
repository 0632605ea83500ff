//! A replica's readings of the log nodes' wall clocks, which keep running while its own machine is frozen.

use crate::{HostEnd, PostgresEnd, layout::TimeEvent};
use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

#[repr(C)]
pub(crate) struct LogClocks {
    /// The highest time that a backend needs `started_at` to exceed.
    awaited_time: AtomicU64,
    /// Nanoseconds on `CLOCK_BOOTTIME`. It is stored after the other fields of its reading.
    started_at: AtomicU64,
    highest_clock: AtomicI64,
    lag_nanoseconds: AtomicI64,
    event: TimeEvent,
}

#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// On `CLOCK_BOOTTIME`.
    pub started_at: Duration,
    /// In microseconds. A correct wall clock showed at most this at `started_at`.
    pub highest_clock: i64,
    /// How much time `CLOCK_BOOTTIME` has lost against those clocks since the replica's start.
    pub lag_nanoseconds: i64,
}

impl HostEnd {
    /// Returns whether a backend needs a reading that starts after `started_at`, in nanoseconds.
    pub fn is_clock_reading_awaited(&self, started_at: u64) -> bool {
        self.shared.log_clocks.awaited_time.load(SeqCst) >= started_at
    }

    pub fn set_clock_reading(&self, reading: ClockReading) {
        let (clocks, time) = (
            &self.shared.log_clocks,
            reading.started_at.as_nanos() as u64,
        );
        clocks.highest_clock.store(reading.highest_clock, SeqCst);
        clocks
            .lag_nanoseconds
            .store(reading.lag_nanoseconds, SeqCst);
        let previous_time = clocks.started_at.swap(time, SeqCst);
        clocks.event.notify_range(previous_time..time);
    }
}

impl PostgresEnd {
    /// The other fields may be from a later reading than `started_at`.
    pub fn get_clock_reading(&self) -> ClockReading {
        let clocks = &self.shared.log_clocks;
        ClockReading {
            started_at: Duration::from_nanos(clocks.started_at.load(SeqCst)),
            highest_clock: clocks.highest_clock.load(SeqCst),
            lag_nanoseconds: clocks.lag_nanoseconds.load(SeqCst),
        }
    }

    /// Returns true if the latest reading started after `time`. Otherwise asks the host for one.
    pub fn request_clock_reading(&self, time: Duration) -> bool {
        let (clocks, time) = (&self.shared.log_clocks, time.as_nanos() as u64);
        let is_read = clocks.started_at.load(SeqCst) > time;
        if !is_read && clocks.awaited_time.fetch_max(time, SeqCst) < time {
            self.wake_host();
        }
        is_read
    }

    /// Like `request_clock_reading`, but on failure sleeps until a reading, a signal or `timeout`.
    pub fn wait_for_clock_reading(&self, time: Duration, timeout: Duration) -> bool {
        let event = &self.shared.log_clocks.event;
        event.wait_once(time.as_nanos() as u64, timeout, || {
            self.request_clock_reading(time)
        })
    }
}
