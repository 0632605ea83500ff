//! The request for what a compute is doing.

use serde::{Deserialize, Serialize};
use types::BranchKey;

crate::define_requests! {
    GetComputeStatistics => Option<outcomes::ComputeStatistics>,
}

/// Takes a second. Returns nothing unless the compute runs on this host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetComputeStatistics {
    pub key: BranchKey,
}
