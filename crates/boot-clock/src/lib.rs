//! The clock of every deadline on which safety rests.
//!
//! `std::time::Instant` and Tokio's timers use `CLOCK_MONOTONIC`, which stops while the machine is
//! suspended. They suit a wait of *at least* some duration. Whatever stays valid for *at most* some
//! duration, such as a lease or a cached record, needs [`BootInstant`].

use rustix::time::{ClockId, clock_gettime};
use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A reading of `CLOCK_BOOTTIME`, which cannot be set and keeps running through a suspend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BootInstant(Duration);

impl BootInstant {
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Boottime);
        Self(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    /// Returns the time since the boot, which all processes of the machine share.
    pub fn get_uptime(self) -> Duration {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        Self::now() - self
    }
}

impl Add<Duration> for BootInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl Sub for BootInstant {
    type Output = Duration;

    /// Returns zero if `earlier` is later than `self`.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
