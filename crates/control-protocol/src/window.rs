//! The retention window and the intervals derived from it. No I/O.

use crate::error::Error;
use catalog::TenantRecord;
use outcomes::ErrorCode;
use std::time::Duration;
use types::Timestamp;

const RETENTION_MIN: Duration = Duration::from_secs(5);
const RETENTION_MAX: Duration = Duration::from_secs(365_250 * 86_400);
const MARGIN_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Retention(pub Duration);

pub fn parse_retention(text: &str) -> Result<Retention, String> {
    // `M` means months and `m` minutes, so only a text that fails as typed is folded.
    let duration = humantime::parse_duration(text).or_else(|_| {
        types::check_duration_units(text)?;
        humantime::parse_duration(&text.to_lowercase())
            .map_err(|error| format!("{error}; expected a duration such as 7d or \"36 hours\""))
    })?;
    if !(RETENTION_MIN..=RETENTION_MAX).contains(&duration) {
        return Err(format!(
            "the minimum is {RETENTION_MIN:?}, and the maximum 1000 years"
        ));
    }
    Ok(Retention(duration))
}

impl std::fmt::Display for Retention {
    /// Uses the largest unit that divides the duration, because humantime's months have 30.44 days.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let seconds = self.0.as_secs();
        let mut units = [(86_400, "d"), (3600, "h"), (60, "m"), (1, "s")].into_iter();
        match units.find(|(size, _)| Duration::from_secs(seconds / size * size) == self.0) {
            Some((size, unit)) => write!(formatter, "{}{unit}", seconds / size),
            None => humantime::format_duration(self.0).fmt(formatter),
        }
    }
}

impl Retention {
    /// How far inside the window a suggested time lies, and how far behind it cleanup stays.
    pub fn get_margin(self) -> Duration {
        (self.0 / 10).min(MARGIN_MAX)
    }

    /// How long history is kept: a restore that was accepted must still find its cut.
    pub fn get_cleanup_age(self) -> Duration {
        self.0.saturating_add(self.get_margin())
    }

    /// The interval between cleanups of a tenant that writes continuously.
    pub fn get_cleanup_interval(self) -> Duration {
        (self.0 / 12).clamp(Duration::from_secs(1), Duration::from_secs(3600))
    }

    /// How long a layer's verification allows a horizon to pass it. Each cleanup verifies again.
    pub fn get_verification_age_max(self) -> Duration {
        self.get_cleanup_interval() / 2
    }

    /// The earliest instant that is restorable at `now`.
    pub fn get_start(self, tenant: &TenantRecord, now: Timestamp) -> Timestamp {
        (now - self.0)
            .max(tenant.created_at)
            .max(tenant.horizon_time)
    }

    /// The earliest instant that is still restorable when a user passes it back.
    pub fn get_suggested_start(self, tenant: &TenantRecord, now: Timestamp) -> Timestamp {
        self.get_start(tenant, now + self.get_margin())
    }

    pub fn refuse_early_time(
        self,
        tenant: &TenantRecord,
        time: Timestamp,
        now: Timestamp,
    ) -> Error {
        let reason = if time < tenant.created_at {
            format!("is before tenant {:?} was created", tenant.name)
        } else if time >= now - self.0 {
            "is in history that a shorter retention window has deleted".to_owned()
        } else {
            format!("is outside the retention window of {self}")
        };
        refuse_time(time, &reason, self.get_suggested_start(tenant, now))
    }
}

pub fn refuse_time(time: Timestamp, reason: &str, nearest: Timestamp) -> Error {
    let message = format!("{time} {reason}; the nearest reachable instant is {nearest}");
    let mut error = Error::new(ErrorCode::TimeOutOfRange, message);
    error.0.nearest_reachable = Some(nearest.to_string());
    error
}
