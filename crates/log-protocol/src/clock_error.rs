//! The error of a writer's wall clock, which each commit waits out.

use std::{ops::RangeInclusive, time::Duration};
use types::{CLOCK_SKEW_MAX, Timestamp};

/// Synchronized clocks differ by up to this much, and a member's is then no better than the writer's.
const ERROR_MIN: Duration = Duration::from_millis(5);

/// Upper bounds on how far the writer's clock is ahead of a member's, and behind it. A commit that
/// waits for `lag` before it is stamped, and for `lead` afterwards, has a timestamp between its
/// request and its acknowledgement on both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClockError {
    pub lead: Duration,
    pub lag: Duration,
}

impl ClockError {
    /// The member read `member_time` while the writer's clock was within `writer_times`.
    pub(crate) fn record_sample(
        &mut self,
        writer_times: RangeInclusive<Timestamp>,
        member_time: Timestamp,
    ) {
        let (sent_at, received_at) = writer_times.into_inner();
        self.lead = update_bound(
            self.lead,
            [sent_at, received_at].map(|time| time.duration_since(member_time)),
        );
        self.lag = update_bound(
            self.lag,
            [received_at, sent_at].map(|time| member_time.duration_since(time)),
        );
    }

    /// Returns the second smallest of the members' errors, or the only one. So one member that shares
    /// the writer's wrong clock hides nothing, and one wrong member of three delays nothing.
    pub(crate) fn combine_errors(errors: impl Iterator<Item = Self> + Clone) -> Self {
        let select_bound = |get_bound: fn(Self) -> Duration| {
            let mut bounds = Vec::from_iter(errors.clone().map(get_bound));
            bounds.sort_unstable();
            bounds.into_iter().take(2).max().unwrap_or_default()
        };
        Self {
            lead: select_bound(|error| error.lead),
            lag: select_bound(|error| error.lag),
        }
    }
}

/// A slow round trip neither proves an error nor refutes the `previous` one.
fn update_bound(previous: Duration, [lower, upper]: [Duration; 2]) -> Duration {
    if lower >= ERROR_MIN {
        upper.min(CLOCK_SKEW_MAX)
    } else if upper >= ERROR_MIN {
        upper.min(previous)
    } else {
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_member_neither_hides_nor_causes_an_error() {
        for (lags, expected) in [
            (&[300, 0][..], 300),
            (&[300, 0, 302], 300),
            (&[0, 300, 0], 0),
        ] {
            let errors = lags.iter().map(|lag| ClockError {
                lead: Duration::ZERO,
                lag: Duration::from_millis(*lag),
            });
            assert_eq!(ClockError::combine_errors(errors).lag.as_millis(), expected);
        }
    }

    #[test]
    fn keeps_a_proven_error_until_a_sample_refutes_it() {
        let mut error = ClockError::default();
        for (round_trip, member_time, expected) in [
            (400, 399, (0, 0)),
            (2, -300, (302, 0)),
            (900, 100, (302, 0)),
            (2, -2, (0, 0)),
            (2, 300, (0, 300)),
            (900, 400, (0, 300)),
            (2, 1, (0, 0)),
        ] {
            let writer_times = Timestamp(0)..=Timestamp(round_trip * 1000);
            error.record_sample(writer_times, Timestamp(member_time * 1000));
            assert_eq!((error.lead.as_millis(), error.lag.as_millis()), expected);
        }
    }
}
