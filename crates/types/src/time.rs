//! Wall-clock time.

use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};

/// The largest tolerated difference between the wall clocks of two nodes.
pub const CLOCK_SKEW_MAX: Duration = Duration::from_millis(500);

/// Microseconds since the Unix epoch. Displays as RFC 3339 in UTC with microseconds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// The commit time of a log that holds no commit.
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(i64::MAX);

    /// PostgreSQL counts microseconds from 2000-01-01.
    const POSTGRES_EPOCH_MICROSECONDS: i64 = 946_684_800_000_000;

    pub fn now() -> Self {
        Self(jiff::Timestamp::now().as_microsecond())
    }

    pub fn from_postgres(microseconds: i64) -> Self {
        Self(microseconds.saturating_add(Self::POSTGRES_EPOCH_MICROSECONDS))
    }

    pub fn to_postgres(self) -> i64 {
        self.0.saturating_sub(Self::POSTGRES_EPOCH_MICROSECONDS)
    }

    /// Returns zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

fn to_microseconds(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_microseconds(duration)))
    }
}

impl std::ops::Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_microseconds(duration)))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_microsecond(self.0) {
            Ok(timestamp) => write!(formatter, "{timestamp:.6}"),
            Err(_) => write!(formatter, "{} microseconds", self.0),
        }
    }
}

impl fmt::Debug for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Fails if lowercasing `text` could turn months into minutes. An ISO 8601 duration is unambiguous.
pub fn check_duration_units(text: &str) -> Result<(), &'static str> {
    let units = Vec::from_iter(text.split(|character: char| !character.is_ascii_alphabetic()));
    if units.contains(&"M") && !units.iter().any(|unit| ["P", "PT"].contains(unit)) {
        return Err("the unit M is ambiguous; write \"minutes\" or \"months\"");
    }
    Ok(())
}

/// A source of wall-clock time that tests can replace.
pub trait Clock: Send + Sync + 'static {
    fn now(&self) -> Timestamp;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        Timestamp::now()
    }
}
