//! The journal's recent write rate, by which the controllers place logs.

use crate::journal::SECTOR_BYTES;
use std::{collections::VecDeque, time::Instant};

const SAMPLE_COUNT_MAX: usize = 10;

/// The journal's end sector at each of the last samples.
#[derive(Default)]
pub struct WriteRate(VecDeque<(Instant, u64)>);

impl WriteRate {
    /// Returns the bytes per second since the oldest sample.
    pub fn record_sample(&mut self, now: Instant, end_sector: u64) -> u64 {
        let (start_time, start_sector) = self.0.front().copied().unwrap_or((now, end_sector));
        if self.0.len() == SAMPLE_COUNT_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now, end_sector));
        let byte_count = (end_sector - start_sector) * SECTOR_BYTES as u64;
        (byte_count as f64 / (now - start_time).as_secs_f64().max(1.0)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_burst_counts_until_its_sample_is_dropped() {
        let (mut rate, origin) = (WriteRate::default(), Instant::now());
        let rates = Vec::from_iter((0..12).map(|second| {
            rate.record_sample(
                origin + Duration::from_secs(second),
                500 + 20 * second.min(1),
            )
        }));
        assert_eq!(
            [rates[0], rates[1], rates[10], rates[11]],
            [0, 10_240, 1024, 0]
        );
    }
}
