//! Server logs, usage and audit records.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TailQuery {
    /// Only entries after this time
    #[arg(long, value_name = "TIME")]
    pub since: Option<String>,
    /// Only entries before this time
    #[arg(long, value_name = "TIME")]
    pub until: Option<String>,
    /// The number of latest entries [default: 200]
    #[arg(long, short = 'n', value_name = "N")]
    pub tail: Option<usize>,
}

/// The highest `tail` of a server log.
pub const LOG_LINE_COUNT_MAX: usize = 100_000;

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct UsageQuery {
    /// The start of the period, rounded down to an hour of UTC [default: the tenant's creation]
    #[arg(long, value_name = "TIME")]
    pub since: Option<String>,
    /// The end of the period, rounded down to an hour of UTC [default: none]
    #[arg(long, value_name = "TIME")]
    pub until: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerLog {
    /// Oldest first.
    pub lines: Vec<LogLine>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    pub time: String,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    pub since: String,
    pub until: Option<String>,
    pub compute_seconds: f64,
    pub log_bytes: u64,
    /// The present size of the tenant's objects, history included.
    pub stored_bytes: u64,
    /// The sum over `branches`, or null if the size of one is unavailable.
    pub logical_bytes: Option<u64>,
    /// The live branches, sorted by name. A deleted tenant has none.
    pub branches: Vec<BranchSize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchSize {
    pub branch: String,
    /// The present size of its relations, or null if its log nodes or page node cannot report it.
    pub logical_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditLog {
    /// Oldest first.
    pub records: Vec<AuditRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditRecord {
    pub time: String,
    /// `operator`, or the first 16 hexadecimal digits of the token's BLAKE3 hash.
    pub token_id: String,
    /// The method, path and query.
    pub request: String,
    /// The first 4,096 characters.
    pub body: String,
    /// The HTTP status, or null if the outcome is unknown.
    pub status: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchStatistics {
    /// As in a tenant's usage.
    pub logical_bytes: Option<u64>,
    /// Null while the branch is suspended.
    pub compute: Option<outcomes::ComputeStatistics>,
}
