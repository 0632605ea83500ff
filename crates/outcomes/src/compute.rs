//! A running compute.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Compute {
    pub host: String,
    /// The postmaster's process ID.
    pub pid: u32,
    pub term: u64,
    /// The compute host that is ready to take over without a controller.
    pub successor_host: Option<String>,
}
