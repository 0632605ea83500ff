//! Decides from a writer's replies and its lease whether it has failed. No I/O.
//!
//! It needs two observations: the successor must see no healthy writer, and the log quorum no lease.
//! Time is counted in ticks, so that a pause of the successor itself does not count.

use rpc::succession::WriterState;
use std::time::Duration;
use types::PeakLatency;

pub const TICK_INTERVAL: Duration = Duration::from_millis(25);
const FAILURE_TIMEOUT_MIN: Duration = Duration::from_millis(375);
const FAILURE_TIMEOUT_MAX: Duration = Duration::from_millis(1200);
const ROUND_TRIPS_PER_TIMEOUT: u32 = 6;
/// Covers a restart of the compute on its host.
const STOPPED_TIMEOUT: Duration = Duration::from_secs(3);
/// After this time without a healthy writer or a takeover, the successor retires.
pub const UNHEALTHY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Detector {
    /// False until the writer serves, and after it stops: a takeover would discard its saved state.
    is_armed: bool,
    silent_duration: Duration,
    unhealthy_duration: Duration,
    /// The time that lease checks have added to `unhealthy_duration`.
    check_duration: Duration,
    expired_duration: Duration,
    round_trip: PeakLatency<256>,
}

impl Detector {
    pub fn record_reply(&mut self, state: WriterState, round_trip: Duration) {
        self.round_trip.record_sample(round_trip);
        self.silent_duration = Duration::ZERO;
        if state != WriterState::Stalled {
            self.is_armed = state == WriterState::Serving;
            self.expired_duration = Duration::ZERO;
        }
        if matches!(state, WriterState::Starting | WriterState::Serving) {
            self.unhealthy_duration = Duration::ZERO;
            self.check_duration = Duration::ZERO;
        }
    }

    /// `is_lease_expired` is false also if the log was not asked.
    pub fn record_tick(&mut self, is_lease_expired: bool) {
        self.silent_duration += TICK_INTERVAL;
        self.unhealthy_duration += TICK_INTERVAL;
        self.expired_duration = if is_lease_expired {
            self.expired_duration + TICK_INTERVAL
        } else {
            Duration::ZERO
        };
    }

    /// Counts the duration of a lease check toward retirement, which must precede the end of the
    /// writer's renewals. The limit excludes a pause of this process.
    pub fn record_lease_check(&mut self, duration: Duration) {
        self.check_duration += duration.min(FAILURE_TIMEOUT_MAX);
    }

    pub fn needs_lease_check(&self) -> bool {
        self.is_armed && self.unhealthy_duration >= FAILURE_TIMEOUT_MIN / 3
    }

    /// A writer that still answers gets the whole timeout to renew, because the fault may have been
    /// the log's.
    pub fn has_writer_failed(&self) -> bool {
        let timeout = (self.round_trip.get_peak() * ROUND_TRIPS_PER_TIMEOUT)
            .clamp(FAILURE_TIMEOUT_MIN, FAILURE_TIMEOUT_MAX);
        self.is_armed
            && !self.expired_duration.is_zero()
            && self.silent_duration.max(self.expired_duration) >= timeout
    }

    pub fn should_retire(&self) -> bool {
        self.unhealthy_duration + self.check_duration
            >= if self.is_armed {
                UNHEALTHY_TIMEOUT
            } else {
                STOPPED_TIMEOUT
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use WriterState::*;

    #[test]
    fn isolated_successor_retires_while_the_writer_still_renews_its_lease() {
        let (mut detector, check_duration) = (Detector::default(), Duration::from_millis(500));
        detector.record_reply(Serving, Duration::ZERO);
        let mut elapsed = Duration::ZERO;
        while !detector.should_retire() {
            detector.record_lease_check(check_duration);
            detector.record_tick(false);
            elapsed += check_duration + TICK_INTERVAL;
        }
        assert!(
            (UNHEALTHY_TIMEOUT..UNHEALTHY_TIMEOUT * 2).contains(&elapsed),
            "{elapsed:?}"
        );
    }

    #[test]
    fn needs_an_expired_lease_and_a_timeout_that_grows_with_the_round_trip() {
        // The last reply, its round trip, the reply at each later tick, the lease, and the result.
        for (state, round_trip_ms, later_state, is_lease_expired, expected_ms) in [
            (Serving, 1, None, true, Some(375)),
            (Serving, 100, None, true, Some(600)),
            (Serving, 900, None, true, Some(1200)),
            (Serving, 1, None, false, None),
            (Serving, 1, Some(Stalled), true, Some(375)),
            (Serving, 1, Some(Stalled), false, None),
            (Serving, 1, Some(Serving), true, None),
            (Stopped, 1, None, true, None),
            (Starting, 1, None, true, None),
        ] {
            let mut detector = Detector::default();
            detector.record_reply(Serving, Duration::ZERO);
            detector.record_reply(state, Duration::from_millis(round_trip_ms));
            let tick_count = (1..100).find(|_| {
                later_state.inspect(|state| detector.record_reply(*state, Duration::ZERO));
                detector.record_tick(is_lease_expired);
                detector.has_writer_failed()
            });
            let actual_ms = tick_count.map(|count| (TICK_INTERVAL * count).as_millis());
            assert_eq!(actual_ms, expected_ms, "{state:?}, then {later_state:?}");
        }
    }
}
