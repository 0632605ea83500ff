//! What a running compute is doing.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The rates and the latency cover the second that the request took.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ComputeStatistics {
    pub connection_count: u32,
    /// The limit with which the compute has started. Null on a host of an earlier release.
    #[serde(default)]
    pub connection_count_max: Option<u32>,
    pub commits_per_second: f64,
    /// The mean wait for the log quorum. Null if nothing committed.
    pub commit_latency_ms: Option<f64>,
    /// Reads of pages that the compute's host did not have.
    pub cache_misses_per_second: f64,
    /// The sessions with the oldest open transactions.
    pub running_queries: Vec<RunningQuery>,
    /// By total time, from the databases that have the extension pg_stat_statements.
    pub statements: Vec<StatementCost>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunningQuery {
    pub pid: i32,
    pub role: String,
    pub database: String,
    pub application_name: String,
    pub transaction_seconds: f64,
    /// As in `pg_stat_activity`, with the wait event.
    pub state: String,
    pub query: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatementCost {
    pub role: String,
    pub database: String,
    pub call_count: i64,
    pub total_ms: f64,
    pub query: String,
}
