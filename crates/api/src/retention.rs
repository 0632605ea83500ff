//! The cluster's retention window.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Retention {
    /// How far back a restore reaches, such as `7d`.
    pub retention: String,
    /// After a shortening, the time until which cleanup keeps the previous window.
    pub grace_ends_at: Option<String>,
    /// True from an upgrade of version 0.1.0 until the window is set. No history is deleted meanwhile.
    pub is_cleanup_paused: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetRetention {
    /// A duration, such as `7d` or `36 hours`.
    pub retention: String,
    /// Required to shorten the window.
    #[serde(default)]
    pub confirm: bool,
}
