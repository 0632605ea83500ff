//! Bounds the log that one compute has in streams and journals which other tenants use too.
//!
//! A rate limit builds an unbounded queue on any link or disk that is slower than the rate. A window
//! does not, and needs no estimate of their speed (journal/tenant-isolation.md).

use super::rate_limit::RateLimiter;
use commit_channel::pacing::SHARED_WINDOW_BYTES;
use std::time::Instant;

/// The log that each small commit may add beyond the window. A tenant with many connections thus
/// reaches its rate at any round-trip time.
const CREDIT_BYTES_PER_COMMIT: u64 = 16 << 10;
const CREDIT_BYTES_MAX: u64 = 1 << 20;
/// With less space than this, frames would be too small for their cost.
const READ_BYTES_MIN: u64 = 16 << 10;
/// One in this many bytes of the shared rate passes whatever the latency of the log nodes.
const GUARANTEED_RATE_DIVISOR: u64 = 4;

pub struct SharedWindow {
    guarantee: RateLimiter,
    credit_bytes: u64,
    commit_count: u64,
}

impl SharedWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            guarantee: RateLimiter::new(now),
            credit_bytes: 0,
            commit_count: 0,
        }
    }

    /// `commit_count` is the total of the compute's small commits.
    pub fn add_credit(&mut self, commit_count: u64) {
        let new_count =
            commit_count.saturating_sub(std::mem::replace(&mut self.commit_count, commit_count));
        let new_bytes = new_count.saturating_mul(CREDIT_BYTES_PER_COMMIT);
        self.credit_bytes = self
            .credit_bytes
            .saturating_add(new_bytes)
            .min(CREDIT_BYTES_MAX);
    }

    /// Returns how many bytes may pass now, or else when to ask again unless a commit comes first.
    pub fn get_allowance(
        &mut self,
        shared_rate: u64,
        uncommitted_bytes: u64,
        now: Instant,
    ) -> Result<usize, Instant> {
        self.guarantee
            .set_rate(Some(shared_rate / GUARANTEED_RATE_DIVISOR));
        let free_bytes = SHARED_WINDOW_BYTES
            .saturating_sub(uncommitted_bytes)
            .max(self.credit_bytes);
        if free_bytes >= READ_BYTES_MIN {
            return Ok(free_bytes as usize);
        }
        self.guarantee.get_allowance(now)
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Instant) {
        self.credit_bytes = self.credit_bytes.saturating_sub(byte_count as u64);
        // Log above the guaranteed rate leaves no debt.
        if let Ok(allowance) = self.guarantee.get_allowance(now) {
            self.guarantee.record_bytes(byte_count.min(allowance), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{collections::VecDeque, time::Duration};

    /// Returns the megabytes per second, and the longest queue in bytes before a link of `link_rate`.
    /// The compute offers 100 MB/s, and makes a small commit for each `commit_bytes`.
    fn simulate_link(link_rate: f64, round_trip: Duration, commit_bytes: u64) -> (u64, u64) {
        let (start, step_duration) = (Instant::now(), Duration::from_micros(100));
        let (mut window, mut frames, mut link_time) =
            (SharedWindow::new(start), VecDeque::new(), start);
        let (mut sent_bytes, mut committed_bytes, mut queue_bytes_max) = (0, 0, 0);
        for step in 1..=10_000 {
            let now = start + step_duration * step;
            while let Some((_, end)) = frames.pop_front_if(|(time, _)| *time <= now) {
                committed_bytes = end;
            }
            window.add_credit(committed_bytes / commit_bytes);
            if let Ok(allowance) =
                window.get_allowance(130_000_000, sent_bytes - committed_bytes, now)
            {
                let byte_count = (u64::from(step) * 10_000 - sent_bytes).min(allowance as u64);
                window.record_bytes(byte_count as usize, now);
                sent_bytes += byte_count;
                link_time =
                    link_time.max(now) + Duration::from_secs_f64(byte_count as f64 / link_rate);
                frames.push_back((link_time + round_trip, sent_bytes));
                queue_bytes_max =
                    queue_bytes_max.max(((link_time - now).as_secs_f64() * link_rate) as u64);
            }
        }
        (committed_bytes / 1_000_000, queue_bytes_max)
    }

    #[test]
    fn a_bulk_writer_fills_a_slow_link_with_a_short_queue_and_small_commits_are_not_limited() {
        for (link_rate, round_trip_microseconds, commit_bytes, expected_rates) in [
            (50e6, 500, u64::MAX, 48..=50),
            (1e9, 500, u64::MAX, 98..=100),
            (1e9, 20_000, u64::MAX, 30..=40),
            (1e9, 5000, 2700, 97..=100),
        ] {
            let round_trip = Duration::from_micros(round_trip_microseconds);
            let (rate, queue_bytes) = simulate_link(link_rate, round_trip, commit_bytes);
            assert!(
                expected_rates.contains(&rate),
                "{rate} is not in {expected_rates:?}"
            );
            assert!(
                commit_bytes < u64::MAX || queue_bytes <= 2 * SHARED_WINDOW_BYTES,
                "{queue_bytes}"
            );
        }
    }
}
