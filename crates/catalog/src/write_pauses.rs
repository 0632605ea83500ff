//! Leaves other controllers time to change a tenant's record. No I/O.
//!
//! A compare-and-swap succeeds only if no write follows its read. A controller that writes without
//! interruption needs no read, so another one would lose every attempt until its timeout.

use std::time::Duration;
use tokio::time::Instant;

/// With the pause, another controller gets at least two chances within `STORE_TIMEOUT`.
const SERIES_DURATION_MAX: Duration = Duration::from_millis(1500);
/// A single request makes fewer consecutive writes, so a slow store does not make it pause.
const SERIES_WRITE_COUNT_MIN: u32 = 6;
/// An attempt is a read and a write, and the pause must hold the rest of one attempt and a whole one.
const WRITE_DURATIONS_PER_PAUSE: u32 = 4;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// The writes of one record that no pause has separated.
#[derive(Clone, Copy)]
pub(crate) struct WriteSeries {
    started_at: Instant,
    ended_at: Instant,
    write_count: u32,
    total_write_duration: Duration,
}

impl WriteSeries {
    /// Returns the series that ends with a write from `started_at` to `ended_at`.
    pub fn add_write(previous: Option<Self>, started_at: Instant, ended_at: Instant) -> Self {
        let series = previous.filter(|series| started_at < series.get_pause_end());
        Self {
            started_at: series.map_or(started_at, |it| it.started_at),
            ended_at,
            write_count: series.map_or(0, |it| it.write_count) + 1,
            total_write_duration: series.map_or(Duration::ZERO, |it| it.total_write_duration)
                + (ended_at - started_at),
        }
    }

    fn get_pause_end(&self) -> Instant {
        let pause = self.total_write_duration / self.write_count * WRITE_DURATIONS_PER_PAUSE;
        self.ended_at + pause.clamp(PAUSE_MIN, PAUSE_MAX)
    }

    /// Returns the time before which the next write must not start, if a pause is due.
    pub fn find_next_start(&self) -> Option<Instant> {
        let is_due = self.ended_at - self.started_at >= SERIES_DURATION_MAX
            && self.write_count >= SERIES_WRITE_COUNT_MIN;
        is_due.then(|| self.get_pause_end())
    }
}
