//! The stored retention window, and the rules for changing it. No I/O.
//!
//! Invariant: only a confirmed request shortens the window, and cleanup then keeps the previous
//! window for a grace period.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::Timestamp;

const DEFAULT_WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
const GRACE_PERIOD_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionRecord {
    /// How far back a restore reaches.
    pub window: Duration,
    source: Source,
    grace: Option<Grace>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Source {
    /// No controller has started yet.
    None,
    /// The cluster predates this record, and its real window may exceed `window`.
    Unknown,
    Flag,
    Request,
}

/// Until `ends_at`, cleanup keeps `window`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Grace {
    window: Duration,
    ends_at: Timestamp,
}

impl Default for RetentionRecord {
    fn default() -> Self {
        Self {
            source: Source::None,
            ..Self::UNKNOWN
        }
    }
}

impl RetentionRecord {
    /// The record of a cluster whose window only its controllers' flags have held.
    pub const UNKNOWN: Self = Self {
        window: DEFAULT_WINDOW,
        source: Source::Unknown,
        grace: None,
    };

    /// Replaces a missing record. A request may have set the window, so no flag makes it known. The
    /// expired grace period tells it from `UNKNOWN` in the stored format.
    pub const LOST: Self = Self {
        grace: Some(Grace {
            window: Duration::ZERO,
            ends_at: Timestamp(0),
        }),
        ..Self::UNKNOWN
    };

    pub fn is_known(&self) -> bool {
        self.source != Source::Unknown
    }

    /// Applies the `--retention` of a starting controller. `is_unchanged` attests that the cluster
    /// has never run with another value.
    pub fn apply_flag(&mut self, flag: Option<Duration>, is_unchanged: bool) {
        let is_lost = self.grace == Self::LOST.grace;
        if self.source == Source::None || (!self.is_known() && is_unchanged && !is_lost) {
            self.window = flag.unwrap_or(DEFAULT_WINDOW);
            self.source = Source::Flag;
        } else if self.source != Source::Request {
            self.window = self.window.max(flag.unwrap_or_default());
        }
    }

    /// Sets the window, unless that shortens it and `is_confirmed` is false.
    pub fn set_window(&mut self, window: Duration, is_confirmed: bool, now: Timestamp) {
        if window < self.window && !is_confirmed {
            return;
        }
        let kept_window = self.get_kept_window(now);
        if window >= kept_window {
            self.grace = None;
        } else if window < self.window || !self.is_known() {
            self.grace = Some(Grace {
                window: kept_window,
                ends_at: now + kept_window.min(GRACE_PERIOD_MAX),
            });
        }
        self.window = window;
        self.source = Source::Request;
    }

    /// Returns how much history cleanup must keep at `now`.
    pub fn get_kept_window(&self, now: Timestamp) -> Duration {
        if !self.is_known() {
            return Duration::MAX;
        }
        self.find_grace(now)
            .map_or(self.window, |grace| grace.window)
    }

    pub fn find_grace_end(&self, now: Timestamp) -> Option<Timestamp> {
        self.find_grace(now).map(|grace| grace.ends_at)
    }

    fn find_grace(&self, now: Timestamp) -> Option<Grace> {
        self.grace
            .filter(|grace| now < grace.ends_at && grace.window > self.window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);
    const HOUR: Duration = Duration::from_secs(3600);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn flags_only_lengthen_the_window_and_only_before_a_request() {
        let mut record = RetentionRecord::default();
        for (flag, expected) in [
            (Some(DAY), DAY),
            (Some(HOUR), DAY),
            (None, DAY),
            (Some(DAY * 30), DAY * 30),
            (None, DAY * 30),
        ] {
            record.apply_flag(flag, true);
            assert_eq!(record.get_kept_window(NOW), expected);
        }
        record.set_window(DAY, true, NOW);
        record.apply_flag(Some(DAY * 30), true);
        assert_eq!(record.window, DAY);
    }

    #[test]
    fn upgraded_cluster_keeps_everything_until_a_day_after_the_first_request() {
        let mut record = RetentionRecord::UNKNOWN;
        for flag in [None, Some(HOUR), Some(DAY * 30)] {
            record.apply_flag(flag, false);
            assert!(record.window >= DEFAULT_WINDOW);
            assert_eq!(record.get_kept_window(NOW), Duration::MAX);
        }
        record.set_window(DAY * 30, false, NOW);
        assert_eq!(record.get_kept_window(NOW + HOUR * 23), Duration::MAX);
        assert_eq!(record.get_kept_window(NOW + DAY), DAY * 30);
    }

    #[test]
    fn later_requests_do_not_end_a_grace_period_early() {
        let mut record = RetentionRecord::default();
        record.set_window(HOUR, false, NOW);
        assert_eq!(record, RetentionRecord::default());
        record.set_window(DAY, true, NOW);
        record.set_window(HOUR, true, NOW + HOUR);
        record.set_window(DAY * 2, false, NOW + HOUR * 2);
        assert_eq!(record.get_kept_window(NOW + DAY), DEFAULT_WINDOW);
        assert_eq!(record.get_kept_window(NOW + DAY + HOUR), DAY * 2);
        record.set_window(DEFAULT_WINDOW, false, NOW + HOUR * 3);
        assert_eq!(record.find_grace_end(NOW + HOUR * 3), None);
    }
}
