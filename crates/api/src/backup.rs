//! The state of the cluster's backup.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupStatus {
    /// The age of the oldest acknowledged commit that the backup may lack. Null until the first copy is complete.
    pub lag_seconds: Option<f64>,
    /// The backup has every commit and catalog change that was acknowledged before this time.
    pub complete_until: Option<String>,
    /// The backup nodes that have not answered.
    pub unreachable_nodes: Vec<String>,
}
