//! The schedule behind every rate limit that delays work.
//!
//! Limits that refuse work use `governor`. It cannot reserve a future start, charge an amount
//! that is known only afterwards, or change its rate.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub struct RateSchedule {
    end_time: Instant,
}

impl RateSchedule {
    pub fn new(now: Instant) -> Self {
        Self { end_time: now }
    }

    /// Returns when the last reservation ends.
    pub fn get_end_time(&self) -> Instant {
        self.end_time
    }

    /// Reserves the time that `unit_count` takes at `units_per_second`, after all earlier
    /// reservations and not before `start_time_min`. Returns its start.
    pub fn reserve_units(
        &mut self,
        unit_count: u64,
        units_per_second: u64,
        start_time_min: Instant,
    ) -> Instant {
        let start_time = self.end_time.max(start_time_min);
        let seconds = unit_count as f64 / units_per_second.max(1) as f64;
        self.end_time = start_time + Duration::from_secs_f64(seconds);
        start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_reservations_at_each_one_s_rate_and_allows_no_burst_after_a_pause() {
        let origin = Instant::now();
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        let mut schedule = RateSchedule::new(origin);
        let start_times = [(0, 100), (0, 50), (1, 100), (60, 100), (60, 0)]
            .map(|(now, rate)| schedule.reserve_units(200, rate, get_time(now)));
        assert_eq!(start_times, [0, 2, 6, 60, 62].map(get_time));
        assert_eq!(schedule.get_end_time(), get_time(262));
    }
}
