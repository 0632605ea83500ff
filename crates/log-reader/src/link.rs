//! Tells a slow link of this node from a slow source. No I/O.
//!
//! A second request helps against a slow source. On a slow link it only downloads the log again, so
//! the time that one has taken in vain is how long the reader waits before it sends the next.

use std::time::Duration;

/// A smaller chunk says nothing about the link's rate.
const CHUNK_BYTES_MIN: usize = 64 << 10;
/// A member that fails silently delays one read by at most this.
const HEDGE_DELAY_MAX: Duration = Duration::from_secs(5);
const SLOW_HEDGE_DELAY_MIN: Duration = Duration::from_secs(1);
/// Repeats a hedged read about every 35 chunks, in case the preferred member has become the cause.
const DECAY_FACTOR: f64 = 0.95;
/// The delay is at most this many times the duration of the last read, so it ends with its cause.
const READ_DURATION_FACTOR_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct LinkEstimate {
    hedge_delay_min: Duration,
}

impl LinkEstimate {
    pub fn get_hedge_delay_min(&self) -> Duration {
        self.hedge_delay_min
    }

    pub fn is_slow(&self) -> bool {
        self.hedge_delay_min >= SLOW_HEDGE_DELAY_MIN
    }

    /// Records a chunk that arrived `duration` after the first request, and `hedged_duration` after
    /// the second, if there was one.
    pub fn record_chunk(
        &mut self,
        byte_count: usize,
        duration: Duration,
        hedged_duration: Option<Duration>,
    ) {
        let delay = match hedged_duration.filter(|_| byte_count >= CHUNK_BYTES_MIN) {
            Some(hedged_duration) => 2 * hedged_duration,
            None => self.hedge_delay_min.mul_f64(DECAY_FACTOR),
        };
        self.hedge_delay_min = delay
            .min(duration * READ_DURATION_FACTOR_MAX)
            .min(HEDGE_DELAY_MAX);
    }

    /// Records that the archive has delivered nothing for `duration`.
    pub fn record_stall(&mut self, duration: Duration) {
        self.hedge_delay_min = self.hedge_delay_min.max(duration.min(HEDGE_DELAY_MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 2 << 20;
    const HEDGE_DELAY: Duration = Duration::from_millis(100);

    /// Returns how many of 1,000 reads are hedged, if the preferred member alone needs `preferred_ms`
    /// and a hedged read ends `hedged_ms` after its second request.
    fn count_hedged_reads(link: &mut LinkEstimate, preferred_ms: u64, hedged_ms: u64) -> usize {
        let [preferred, hedged] = [preferred_ms, hedged_ms].map(Duration::from_millis);
        let is_hedged = |_: &u32| {
            let delay = link.get_hedge_delay_min().max(HEDGE_DELAY);
            let is_hedged = preferred > delay;
            let duration = if is_hedged { delay + hedged } else { preferred };
            link.record_chunk(CHUNK_BYTES, duration, is_hedged.then_some(hedged));
            is_hedged
        };
        (0..1000).filter(is_hedged).count()
    }

    #[test]
    fn hedges_rarely_on_a_slow_link_and_always_against_a_slow_member() {
        let mut link = LinkEstimate::default();
        assert!(count_hedged_reads(&mut link, 800, 2300) < 40);
        assert!(count_hedged_reads(&mut link, 800, 5) > 960);
    }

    #[test]
    fn one_fast_read_ends_the_delay_after_a_stall() {
        let mut link = LinkEstimate::default();
        link.record_stall(Duration::from_secs(60));
        assert!(link.is_slow());
        link.record_chunk(100, Duration::from_millis(1), None);
        assert!(link.get_hedge_delay_min() < HEDGE_DELAY);
    }
}
