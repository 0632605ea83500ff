//! Spaces requests evenly. A scan requests its whole window at once, and every queue between the
//! compute and the page node would otherwise hold that window ahead of other tenants' reads.

use std::time::Instant;
use types::RateSchedule;

#[derive(Default)]
pub struct Pacer {
    bytes_per_second: Option<u64>,
    schedule: Option<RateSchedule>,
}

impl Pacer {
    pub fn set_rate(&mut self, bytes_per_second: Option<u64>) {
        self.bytes_per_second = bytes_per_second;
    }

    pub fn has_rate(&self) -> bool {
        self.bytes_per_second.is_some()
    }

    /// Returns when a request for `byte_count` bytes may start, or `None` if it may at `now`.
    pub fn schedule_request(&mut self, byte_count: usize, now: Instant) -> Option<Instant> {
        let rate = self.bytes_per_second?;
        let schedule = self.schedule.get_or_insert(RateSchedule::new(now));
        Some(schedule.reserve_units(byte_count as u64, rate, now)).filter(|time| *time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn spaces_requests_and_allows_no_burst_after_a_pause() {
        let (mut pacer, origin) = (Pacer::default(), Instant::now());
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        pacer.set_rate(Some(100));
        let start_times = [0, 0, 1, 60, 60].map(|now| pacer.schedule_request(200, get_time(now)));
        let expected = [None, Some(2), Some(4), None, Some(62)];
        assert_eq!(start_times, expected.map(|seconds| seconds.map(get_time)));
        pacer.set_rate(None);
        assert_eq!(pacer.schedule_request(200, get_time(60)), None);
    }
}
