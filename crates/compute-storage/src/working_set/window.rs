//! How many batches a background load may have in flight. No I/O.
//!
//! The window grows while probes find no queue on the way to the page nodes, and halves while they do,
//! whoever has caused it. So the load takes only the capacity that other traffic leaves.

use page_reader::RoundTrip;
use std::time::Duration;

const BATCH_COUNT_INITIAL: f32 = 2.0;
/// A batch takes about 10 ms on a busy machine.
const BATCH_COUNT_MAX: f32 = 16.0;
/// Added for each probe after the first queue. Before that, each probe adds a whole batch.
const BATCH_COUNT_INCREMENT: f32 = 0.25;
/// A round trip may exceed its minimum by this, or by a quarter if that is more.
const QUEUEING_DELAY_MIN: Duration = Duration::from_millis(1);
const QUEUEING_DELAY_DIVISOR: u32 = 4;
/// A closed window still allows one batch in this time, so that every load ends.
const BATCH_INTERVAL_MAX: Duration = Duration::from_millis(100);
const OPEN_PROBE_INTERVAL: Duration = Duration::from_millis(1);
const CLOSED_PROBE_INTERVAL: Duration = Duration::from_millis(10);

pub struct LoadWindow {
    batch_count: f32,
    increment: f32,
    /// One late probe may have met a single batch, so only the second halves the window.
    was_late: bool,
}

impl Default for LoadWindow {
    fn default() -> Self {
        Self {
            batch_count: BATCH_COUNT_INITIAL,
            increment: 1.0,
            was_late: false,
        }
    }
}

impl LoadWindow {
    /// `round_trip` is `None` if the probe has failed.
    pub fn record_probe(&mut self, round_trip: Option<RoundTrip>) {
        let is_late = round_trip.is_none_or(|RoundTrip { latest, minimum }| {
            latest > minimum + QUEUEING_DELAY_MIN.max(minimum / QUEUEING_DELAY_DIVISOR)
        });
        if !is_late {
            self.batch_count = BATCH_COUNT_MAX.min(self.batch_count + self.increment);
        } else if self.was_late {
            (self.batch_count, self.increment) = (self.batch_count / 2.0, BATCH_COUNT_INCREMENT);
        }
        self.was_late = is_late;
    }

    /// Whether another batch may start beside `running_count`, `idle_time` after the last one started.
    pub fn has_room(&self, running_count: usize, idle_time: Duration) -> bool {
        running_count < self.batch_count as usize
            || running_count == 0 && idle_time >= BATCH_INTERVAL_MAX
    }

    pub fn get_probe_interval(&self) -> Duration {
        if self.batch_count >= 1.0 {
            OPEN_PROBE_INTERVAL
        } else {
            CLOSED_PROBE_INTERVAL
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after probes with `latencies` in milliseconds, where the minimum is 2.
    fn probe_window(window: &mut LoadWindow, latencies: &[u64]) -> usize {
        for latency in latencies {
            window.record_probe(Some(RoundTrip {
                latest: Duration::from_millis(*latency),
                minimum: Duration::from_millis(2),
            }));
        }
        let has_room = |count: &usize| window.has_room(*count, Duration::ZERO);
        (0..).take_while(has_room).count()
    }

    #[test]
    fn opens_on_an_idle_link_and_closes_behind_a_standing_queue() {
        let window = &mut LoadWindow::default();
        assert_eq!(probe_window(window, &[3; 14]), 16);
        assert_eq!(probe_window(window, &[9, 2, 9, 2]), 16);
        assert_eq!(probe_window(window, &[4; 6]), 0);
        assert!(window.has_room(0, BATCH_INTERVAL_MAX));
        assert!(!window.has_room(1, BATCH_INTERVAL_MAX));
        assert_eq!(probe_window(window, &[2; 14]), 4);
    }
}
