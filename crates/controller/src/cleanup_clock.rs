//! The clock that decides what has expired. It does not follow a forward step of the wall clocks.

use boot_clock::BootInstant;
use types::Timestamp;

/// Twice the rate at which NTP slews a clock: one part in this many.
const DRIFT_DIVISOR: u32 = 1000;

#[derive(Default)]
pub struct CleanupClock {
    /// The latest plausible wall-clock time at some instant of the monotonic clock.
    anchor: Option<(Timestamp, BootInstant)>,
    /// The first reading of the object store's clock. A later one may follow a step of every clock.
    store_anchor: Option<(Timestamp, BootInstant)>,
}

impl CleanupClock {
    /// Returns a time that both the log nodes' and the store's clocks have reached. Fences fall due by
    /// the cleanup clock too, so a controller's clock that is behind, or once was, must not delay it.
    pub fn confirm_time(
        &mut self,
        log_time: Timestamp,
        store_time: Timestamp,
        instant: BootInstant,
    ) -> Timestamp {
        let (time, anchor_instant) = *self.store_anchor.get_or_insert((store_time, instant));
        log_time.min(time + (instant - anchor_instant))
    }

    /// Returns `wall_time`, or an earlier time if the monotonic clock has advanced less since the
    /// previous calls. A backward step is followed at once, and so is its correction.
    pub fn limit_time(&mut self, wall_time: Timestamp, instant: BootInstant) -> Timestamp {
        let (anchor_time, anchor_instant) = self.anchor.unwrap_or((wall_time, instant));
        let elapsed = instant - anchor_instant;
        let (expected, drift) = (anchor_time + elapsed, elapsed / DRIFT_DIVISOR);
        let plausible = wall_time.clamp(expected - drift, expected + drift);
        // Calls in quick succession would each round their drift down to zero.
        if self.anchor.is_none() || elapsed.as_secs() > 0 {
            self.anchor = Some((plausible, instant));
        }
        wall_time.min(plausible)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const START: Timestamp = Timestamp(1_800_000_000_000_000);
    const HOUR: Duration = Duration::from_secs(3600);
    const EIGHT_DAYS: Duration = Duration::from_secs(8 * 24 * 3600);

    #[test]
    fn forward_step_gains_under_a_minute_in_sixteen_hours() {
        let (mut clock, origin) = (CleanupClock::default(), BootInstant::now());
        assert_eq!(clock.limit_time(START, origin), START);
        for elapsed in (1..=16 * 3600).map(Duration::from_secs) {
            let time = clock.limit_time(START + elapsed + EIGHT_DAYS, origin + elapsed);
            assert!(time.duration_since(START + elapsed) < Duration::from_secs(60));
        }
    }

    #[test]
    fn backward_step_and_its_correction_are_followed() {
        let (mut clock, origin) = (CleanupClock::default(), BootInstant::now());
        clock.limit_time(START, origin);
        assert_eq!(
            clock.limit_time(START - EIGHT_DAYS, origin + HOUR),
            START - EIGHT_DAYS
        );
        let corrected = START + HOUR * 2;
        assert_eq!(clock.limit_time(corrected, origin + HOUR * 2), corrected);
    }
}
