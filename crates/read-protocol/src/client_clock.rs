//! Shows by the client's clock that a request was sent within the read lease.
//!
//! An *anchor* is a segment that arrived before the lease was requested. A request is within the lease if
//!
//! ```text
//! client time since the anchor − host time from the anchor's arrival to the lease request < lease duration
//! ```
//!
//! A freeze of the host only shortens the second term, so it can only make the test fail.

use crate::TcpTimestamp;
use std::time::Duration;

/// How much the rates of two clocks may differ.
const RATE_TOLERANCE_PERCENT: u64 = 5;
const TICK_NANOSECONDS: u64 = 1_000_000;
/// A 1 ms tick is the only one in use below this, and a few milliseconds of a session show that much.
const TICK_BOUND_NANOSECONDS_MAX: u64 = 2 * TICK_NANOSECONDS;
/// How far a timestamp may be behind its clock. Some systems advance it only every 16 ms.
const TIMESTAMP_LAG_MAX: Duration = Duration::from_millis(20);
/// The rate tolerances of an older anchor exceed the lease, so only a client that has lost time could pass.
const ANCHOR_AGE_MAX: Duration = Duration::from_secs(4);

/// The latest lease that a quorum has granted. All host times are on the clock of `requested_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    pub requested_at: Duration,
    /// At most the granted duration.
    pub duration: Duration,
    /// How far the log nodes' clocks were ahead of the host's at the grant. A freeze adds to it.
    pub clock_lag_nanoseconds: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sample {
    /// Since the origin.
    tick_count: u64,
    arrived_at: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    BeforeFirstReply,
    /// The client awaits that reply, so its next input, the *origin*, is stamped after `replied_at`.
    AfterFirstReply {
        replied_at: Duration,
        initial_lag_nanoseconds: i64,
    },
    Running {
        replied_at: Duration,
        initial_lag_nanoseconds: i64,
        ticks: u32,
        tick_count: u64,
    },
    /// A timestamp was missing, or lower than an earlier one.
    Invalid,
}

/// What one connection has shown about its client's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClientClock {
    phase: Phase,
    /// The oldest and the newest accepted segment that no lease request is known to follow.
    candidates: [Option<Sample>; 2],
    /// With the upper bound on the tick, in nanoseconds, from the origin to that segment.
    anchor: Option<(Sample, u64)>,
}

impl ClientClock {
    /// `now` and the lease's `clock_lag_nanoseconds` must be read before the reply leaves.
    pub fn record_reply(&mut self, now: Duration, clock_lag_nanoseconds: i64) {
        if self.phase == Phase::BeforeFirstReply {
            self.phase = Phase::AfterFirstReply {
                replied_at: now,
                initial_lag_nanoseconds: clock_lag_nanoseconds,
            };
        }
    }

    /// Returns whether all input so far was sent before the end of `lease`. `timestamp` must be read
    /// after the input, and `now` after `timestamp`.
    pub fn check_input(
        &mut self,
        timestamp: Option<TcpTimestamp>,
        now: Duration,
        lease: Lease,
    ) -> bool {
        let Some(tick_count) = self.advance_ticks(timestamp) else {
            return false;
        };
        self.advance_anchor(lease);
        if timestamp.is_some_and(|timestamp| timestamp.is_accepted) {
            let index = usize::from(self.candidates[0].is_some());
            self.candidates[index] = Some(Sample {
                tick_count,
                arrived_at: now,
            });
        }
        let Some((anchor, tick_bound)) = self.anchor else {
            return false;
        };
        let client_nanoseconds = (tick_count - anchor.tick_count + 1).saturating_mul(tick_bound);
        let client_time_max = Duration::from_nanos(client_nanoseconds) + TIMESTAMP_LAG_MAX;
        let get_host_time_min = |end: Duration| {
            let elapsed = end.checked_sub(anchor.arrived_at)?.as_nanos() as u64;
            Some(Duration::from_nanos(
                elapsed / 100 * (100 - RATE_TOLERANCE_PERCENT),
            ))
        };
        // A clock that has fallen behind the host's may have stopped.
        let is_plausible = get_host_time_min(now).is_some_and(|time| time <= client_time_max);
        is_plausible
            && now < anchor.arrived_at + ANCHOR_AGE_MAX
            && get_host_time_min(lease.requested_at)
                .is_some_and(|time| client_time_max < time + lease.duration)
    }

    /// Returns the ticks since the origin.
    fn advance_ticks(&mut self, timestamp: Option<TcpTimestamp>) -> Option<u64> {
        match (&mut self.phase, timestamp) {
            (Phase::BeforeFirstReply | Phase::Invalid, _) => None,
            (
                &mut Phase::AfterFirstReply {
                    replied_at,
                    initial_lag_nanoseconds,
                },
                Some(timestamp),
            ) => {
                self.phase = Phase::Running {
                    replied_at,
                    initial_lag_nanoseconds,
                    ticks: timestamp.ticks,
                    tick_count: 0,
                };
                None
            }
            (
                Phase::Running {
                    ticks, tick_count, ..
                },
                Some(timestamp),
            ) if timestamp.ticks.wrapping_sub(*ticks).cast_signed() >= 0 => {
                *tick_count += u64::from(timestamp.ticks.wrapping_sub(*ticks));
                *ticks = timestamp.ticks;
                Some(*tick_count)
            }
            _ => {
                self.phase = Phase::Invalid;
                None
            }
        }
    }

    /// A freeze would make a slow tick look short. So the bound uses only segments from before the
    /// lease request, whose grant tells how much time the host has lost.
    fn advance_anchor(&mut self, lease: Lease) {
        let Phase::Running {
            replied_at,
            initial_lag_nanoseconds,
            ..
        } = self.phase
        else {
            return;
        };
        while let Some(sample) = self.candidates[0].filter(|it| it.arrived_at < lease.requested_at)
        {
            self.candidates = [self.candidates[1], None];
            let lost_nanoseconds = (lease.clock_lag_nanoseconds - initial_lag_nanoseconds).max(0);
            let elapsed = sample.arrived_at.saturating_sub(replied_at).as_nanos() as u64;
            let tick_bound = (elapsed + lost_nanoseconds.cast_unsigned())
                .checked_div(sample.tick_count.saturating_sub(1))
                .map(|tick| tick.max(TICK_NANOSECONDS) / 100 * (100 + RATE_TOLERANCE_PERCENT))
                .filter(|bound| *bound <= TICK_BOUND_NANOSECONDS_MAX);
            self.anchor = tick_bound.map(|bound| (sample, bound));
        }
    }
}
