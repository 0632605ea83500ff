//! The objects in which compute hosts store server logs and usage for controllers to read.

use crate::{BranchKey, TenantId, Timestamp, envelope::Format};
use serde::{Deserialize, Serialize};
use std::time::Duration;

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
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct HourlyUsage {
    pub compute_time: Duration,
    pub log_bytes: u64,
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
