//! The objects in which compute hosts store server logs and usage for controllers to read.

use crate::{BranchId, BranchKey, TenantId, Timestamp, envelope::Format};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

pub const SERVER_LOG_FORMAT: Format = Format {
    name: "server log",
    magic: *b"BSLG",
    version: 1,
};
pub const USAGE_FORMAT: Format = Format {
    name: "usage",
    magic: *b"BUSG",
    version: 1,
};
const HOUR_MICROSECONDS: i64 = 3_600_000_000;

/// Lines with strictly ascending times. The object's key ends with the last one's.
pub type ServerLogBatch = Vec<(Timestamp, String)>;

/// What one run of a compute used in one hour. Only that run writes the object, as a total.
#[derive(Clone, Serialize, Deserialize)]
pub struct HourlyUsage {
    pub branch: BranchId,
    /// When the compute ran, by its host's clock. Each interval lies within the hour.
    pub intervals: Vec<Range<Timestamp>>,
    pub log_bytes: u64,
}

impl HourlyUsage {
    pub fn add_interval(&mut self, interval: Range<Timestamp>) {
        match self.intervals.last_mut() {
            _ if interval.is_empty() => {}
            Some(last) if last.end == interval.start => last.end = interval.end,
            _ => self.intervals.push(interval),
        }
    }
}

/// Counts an instant once for each branch, even if a superseded compute ran beside its successor.
pub fn sum_compute_time<'a>(hours: impl Iterator<Item = &'a HourlyUsage>) -> Duration {
    let mut intervals = Vec::from_iter(hours.flat_map(|hour| {
        let intervals = hour.intervals.iter();
        intervals.map(|interval| (hour.branch, interval.start, interval.end))
    }));
    intervals.sort_unstable();
    let mut total = Duration::ZERO;
    for branch_intervals in intervals.chunk_by(|left, right| left.0 == right.0) {
        let mut counted_until = Timestamp::ZERO;
        for &(_, start, end) in branch_intervals {
            if end > counted_until {
                total += end.duration_since(start.max(counted_until));
                counted_until = end;
            }
        }
    }
    total
}

pub fn format_server_log_prefix(key: BranchKey) -> String {
    format!("server-log/{}/{}/", key.tenant, key.branch)
}

pub fn format_usage_prefix(tenant: TenantId) -> String {
    format!("usage/{tenant}/")
}

/// Such keys sort by `time`.
pub fn format_time_key(prefix: &str, time: Timestamp) -> String {
    format!("{prefix}{:019}", time.0.max(0))
}

pub fn truncate_to_hour(time: Timestamp) -> Timestamp {
    Timestamp(time.0 - time.0.rem_euclid(HOUR_MICROSECONDS))
}
