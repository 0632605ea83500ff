//! A token bucket for the log that one compute writes.

use std::time::{Duration, Instant};
use types::RateSchedule;

/// The bucket's size. Other computes' commits queue behind a burst, in streams and in journals.
const BURST_BYTES_MAX: u64 = 48 << 10;
/// Bounds the bucket at low rates, and so the debt that remains when the rate is raised.
const BURST_DURATION_MAX: Duration = Duration::from_millis(200);
/// Each read takes at most this much time's worth, which keeps the pauses short.
const READS_PER_SECOND: u64 = 200;
/// A writer with a backlog makes up for a timer that is this late, so that it reaches its rate.
const TIMER_DELAY_MAX: Duration = Duration::from_millis(2);

pub struct RateLimiter {
    bytes_per_second: Option<u64>,
    schedule: RateSchedule,
    /// Whether the last read took its whole allowance.
    has_backlog: bool,
}

fn get_read_size(bytes_per_second: u64) -> usize {
    bytes_per_second
        .div_ceil(READS_PER_SECOND)
        .min(BURST_BYTES_MAX) as usize
}

impl RateLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            schedule: RateSchedule::new(now),
            has_backlog: false,
        }
    }

    pub fn set_rate(&mut self, bytes_per_second: Option<u64>) {
        self.bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
    }

    /// Returns how many bytes may pass now, or else when to ask again.
    pub fn get_allowance(&self, now: Instant) -> Result<usize, Instant> {
        let Some(rate) = self.bytes_per_second else {
            return Ok(usize::MAX);
        };
        let burst_duration =
            Duration::from_secs_f64(BURST_BYTES_MAX as f64 / rate as f64).min(BURST_DURATION_MAX);
        if self.schedule.get_end_time() <= now + burst_duration {
            Ok(get_read_size(rate))
        } else {
            Err(self.schedule.get_end_time() - burst_duration)
        }
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Instant) {
        if let Some(rate) = self.bytes_per_second {
            let credit = TIMER_DELAY_MAX * u32::from(self.has_backlog);
            self.schedule
                .reserve_units(byte_count as u64, rate, now - credit);
            self.has_backlog = byte_count >= get_read_size(rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_the_rate_plus_one_burst() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(start);
        limiter.set_rate(Some(1_000_000));
        // Idle time earns no more than one burst.
        let mut now = start + Duration::from_secs(100);
        let mut byte_count = 0;
        while now < start + Duration::from_secs(110) {
            match limiter.get_allowance(now) {
                Ok(allowance) => {
                    limiter.record_bytes(allowance, now);
                    byte_count += allowance;
                }
                Err(retry_time) => now = retry_time,
            }
        }
        assert!(
            (10_040_000..=10_060_000).contains(&byte_count),
            "{byte_count}"
        );
    }

    #[test]
    fn low_rate_has_a_small_burst_and_does_not_delay_a_higher_rate() {
        let now = Instant::now();
        let (mut limiter, mut byte_count) = (RateLimiter::new(now), 0);
        limiter.set_rate(Some(1000));
        while let Ok(allowance) = limiter.get_allowance(now) {
            limiter.record_bytes(allowance, now);
            byte_count += allowance;
        }
        assert_eq!(byte_count, 205);
        limiter.set_rate(Some(100_000_000));
        assert!(
            limiter
                .get_allowance(now + Duration::from_millis(205))
                .is_ok()
        );
    }

    #[test]
    fn reaches_a_high_rate_with_late_timers() {
        let start = Instant::now();
        let (mut limiter, mut now, mut byte_count) = (RateLimiter::new(start), start, 0);
        limiter.set_rate(Some(100_000_000));
        while now < start + Duration::from_secs(1) {
            while let Ok(allowance) = limiter.get_allowance(now) {
                limiter.record_bytes(allowance, now);
                byte_count += allowance;
            }
            now += TIMER_DELAY_MAX;
        }
        assert!(byte_count.abs_diff(100_000_000) < 200_000, "{byte_count}");
    }
}
