//! The scrubber's status, holds of cleanup, and reingests.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ScrubStatus {
    /// The start of the last complete pass. Each needed object was checked or written after it,
    /// except in the tenants of `problems`.
    pub checked_since: Option<String>,
    /// The start of the pass that is running.
    pub pass_started_at: Option<String>,
    /// The counts are those since the start of the latest pass.
    pub object_count: u64,
    pub byte_count: u64,
    pub repair_count: u64,
    /// The first one of each tenant, for up to 1,000 tenants.
    pub problems: Vec<ScrubProblem>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ScrubProblem {
    pub tenant: String,
    pub problem: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub tenant: String,
    pub is_cleanup_held: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reingest {
    /// Keeps the layers that were stored before this time. Without it, all that the log covers is rebuilt.
    pub since: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reingested {
    pub tenant: String,
    pub branches: Vec<ReingestedBranch>,
    /// With `since`, the layers stored after it that remain, because their log has expired.
    pub kept_layer_count: Option<u64>,
    /// An operator's hold outlasts the reingest.
    pub is_cleanup_held: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReingestedBranch {
    pub branch: String,
    /// The layers up to this position were kept.
    pub start_lsn: String,
    /// The archived log that was ingested again.
    pub log_bytes: u64,
}
