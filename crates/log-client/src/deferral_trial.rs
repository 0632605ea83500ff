//! Measures what deferring the slowest member costs, and allows it only while that is little.
//!
//! A commit then waits for two given members instead of any two. That is free where one member is
//! always the slowest, and costly where latencies vary at random (journal/log-batching.md). One
//! time slice in each cycle therefore runs the other way, and the commit latencies are compared.

use std::time::Duration;

/// With fewer sessions there is little to batch, and every member competes for each quorum.
const SESSION_COUNT_MIN: usize = 16;
const SLICE_DURATION: Duration = Duration::from_millis(20);
const SLICES_PER_CYCLE: u128 = 8;
/// The weight that a sample keeps after each cycle. The means span about 5 s.
const RETAINED_WEIGHT: f64 = 31.0 / 32.0;

/// A geometric mean, on which one stall has little effect.
#[derive(Clone, Copy, Default)]
struct MeanLatency {
    logarithm_sum: f64,
    weight: f64,
}

#[derive(Default)]
pub(crate) struct DeferralTrial {
    /// How much longer the time to a quorum may become. At zero, no member is ever deferred.
    pub latency_percent_max: u16,
    /// Without and with deferral.
    means: [MeanLatency; 2],
    cycle_number: u128,
    is_enabled: bool,
}

impl DeferralTrial {
    /// Returns whether requests at `now` defer the slowest member, or `None` if that is not tried.
    pub fn choose_mode(&mut self, now: Duration, session_count: usize) -> Option<bool> {
        if session_count < SESSION_COUNT_MIN || self.latency_percent_max == 0 {
            return None;
        }
        let slice_number = now.as_millis() / SLICE_DURATION.as_millis();
        let cycle_number = slice_number / SLICES_PER_CYCLE;
        if std::mem::replace(&mut self.cycle_number, cycle_number) != cycle_number {
            self.finish_cycle();
        }
        Some(self.is_enabled != slice_number.is_multiple_of(SLICES_PER_CYCLE))
    }

    pub fn record_commit(&mut self, defers_member: bool, latency: Duration) {
        let mean = &mut self.means[usize::from(defers_member)];
        mean.logarithm_sum += (latency.as_micros().max(1) as f64).ln();
        mean.weight += 1.0;
    }

    fn finish_cycle(&mut self) {
        let [immediate, deferred] = self.means.map(|mean| mean.logarithm_sum / mean.weight);
        // Not a number, and so not enabled, until both modes have a sample.
        let ratio = (deferred - immediate).exp();
        self.is_enabled = ratio <= 1.0 + f64::from(self.latency_percent_max) / 100.0;
        metrics::gauge!("bunting_log_client_deferral_latency_ratio").set(ratio);
        for mean in &mut self.means {
            mean.logarithm_sum *= RETAINED_WEIGHT;
            mean.weight *= RETAINED_WEIGHT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn defers_only_while_that_costs_little_latency() {
        let (mut trial, mut now) = (DeferralTrial::default(), Duration::ZERO);
        assert_eq!(trial.choose_mode(now, SESSION_COUNT_MIN), None);
        trial.latency_percent_max = 7;
        assert_eq!(trial.choose_mode(now, SESSION_COUNT_MIN - 1), None);
        for (deferred_microseconds, expected_eighths) in [(1030, 7), (1200, 1), (900, 7)] {
            let modes = Vec::from_iter((0..32_000).map(|_| {
                now += Duration::from_millis(1);
                let defers_member = trial.choose_mode(now, SESSION_COUNT_MIN).unwrap();
                let microseconds = if defers_member {
                    deferred_microseconds
                } else {
                    1000
                };
                trial.record_commit(defers_member, Duration::from_micros(microseconds));
                defers_member
            }));
            let deferred_count = modes[24_000..].iter().filter(|mode| **mode).count();
            assert_eq!(deferred_count, expected_eighths * 1000);
        }
    }
}
