//! The basis of timeouts that grow under load.

use std::time::Duration;

/// The largest recent sample. Each further sample reduces it by one part in `DECAY_DIVISOR`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PeakLatency<const DECAY_DIVISOR: u32>(Duration);

impl<const DECAY_DIVISOR: u32> PeakLatency<DECAY_DIVISOR> {
    pub fn record_sample(&mut self, latency: Duration) {
        self.0 = latency.max(self.0 - self.0 / DECAY_DIVISOR);
    }

    pub fn get_peak(self) -> Duration {
        self.0
    }
}
