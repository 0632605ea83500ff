//! The retention window and the intervals derived from it. No I/O.

use crate::error::Error;
use api::ErrorCode;
use catalog::TenantRecord;
use std::time::Duration;
use types::Timestamp;

const RETENTION_MIN: Duration = Duration::from_secs(5);
const MARGIN_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Retention(pub Duration);

pub fn parse_retention(text: &str) -> Result<Retention, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        duration if duration < RETENTION_MIN => Err(format!("the minimum is {RETENTION_MIN:?}")),
        duration => Ok(Retention(duration)),
    }
}

impl Retention {
    /// How far inside the window a suggested time lies, and how far behind it cleanup stays.
    pub fn get_margin(self) -> Duration {
        (self.0 / 10).min(MARGIN_MAX)
    }

    /// How long history is kept: a restore that was accepted must still find its cut.
    pub fn get_cleanup_age(self) -> Duration {
        self.0 + self.get_margin()
    }

    /// The interval between cleanups of a tenant that writes continuously.
    pub fn get_cleanup_interval(self) -> Duration {
        (self.0 / 12).clamp(Duration::from_secs(1), Duration::from_secs(3600))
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
        let reason = match time < tenant.created_at {
            true => format!("is before tenant {:?} was created", tenant.name),
            false => {
                let retention = humantime::format_duration(self.0);
                format!("is outside the retention window of {retention}")
            }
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
