//! A token bucket for the log that one compute writes.

use std::time::{Duration, Instant};

/// The bucket's size. Other computes' commits queue behind a burst, in streams and in journals.
const BURST_BYTES: f64 = 256e3;
/// The bucket covers a timer's delay, so that a high rate is reached.
const BURST_DURATION_MIN: Duration = Duration::from_millis(3);
const BURST_DURATION_MAX: Duration = Duration::from_millis(200);

/// Each read takes at most this much time's worth, which keeps the pauses short.
const READS_PER_SECOND: u64 = 200;

pub struct RateLimiter {
    bytes_per_second: Option<u64>,
    /// When the bytes recorded so far are paid for.
    paid_until: Instant,
}

impl RateLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            paid_until: now,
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
        let burst_duration = Duration::from_secs_f64(BURST_BYTES / rate as f64)
            .clamp(BURST_DURATION_MIN, BURST_DURATION_MAX);
        match self.paid_until <= now + burst_duration {
            true => Ok(rate.div_ceil(READS_PER_SECOND) as usize),
            false => Err(self.paid_until - burst_duration),
        }
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Instant) {
        if let Some(rate) = self.bytes_per_second {
            let cost = Duration::from_secs_f64(byte_count as f64 / rate as f64);
            self.paid_until = self.paid_until.max(now) + cost;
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
            (10_190_000..=10_210_000).contains(&byte_count),
            "{byte_count}"
        );
    }
}
