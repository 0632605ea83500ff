//! The headers that tie a request to the state and the instant that its sender meant.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Each field is an optional request header. A request whose header no longer holds changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Preconditions {
    /// The `tenant_id` of the tenant in the path.
    #[serde(rename = "bunting-tenant-id")]
    pub tenant_id: Option<String>,
    /// The `branch_id` of the branch in the path, or else of the body's `from`, `branch` or `old_branch`.
    #[serde(rename = "bunting-branch-id")]
    pub branch_id: Option<String>,
    /// The `branch_id` of the branch that a promotion replaces, or of a comparison's `new_branch`.
    #[serde(rename = "bunting-replaced-branch-id")]
    pub replaced_branch_id: Option<String>,
    /// What `now` means in the body, and the origin of its relative times.
    #[serde(rename = "bunting-request-time")]
    pub request_time: Option<String>,
    /// The tenant's last change. Once the tenant has forgotten it, the request is not applied.
    #[serde(rename = "bunting-last-operation")]
    pub last_operation: Option<String>,
    /// A restart or suspension stops no compute of a higher term.
    #[serde(rename = "bunting-compute-term")]
    pub compute_term: Option<String>,
    /// Each move of a compute changes it.
    #[serde(rename = "bunting-writer-generation")]
    pub writer_generation: Option<String>,
    /// Each change of the retention window or of a node's membership changes it.
    #[serde(rename = "bunting-cluster-version")]
    pub cluster_version: Option<String>,
    /// A purge needs a deleted tenant with no commit after this time, and no branch but `branch_id`.
    #[serde(rename = "bunting-commit-time-max")]
    pub commit_time_max: Option<String>,
    /// Set in a response if the catalog was slow, so that the other values may be outdated.
    #[serde(rename = "bunting-is-cached")]
    pub is_cached: Option<String>,
}

/// What a request to change a tenant will act on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct RequestTarget {
    #[param(inline, required = false)]
    pub kind: RequestKind,
    pub branch: Option<String>,
    pub replaced_branch: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// Only the time is read.
    Time,
    /// A restore or a branch's creation.
    Copy,
    /// Like `copy`, but from the controller's cache if it has the branch. The values may be outdated.
    CachedCopy,
    Undelete,
    Restart,
    Suspend,
    #[default]
    Other,
}
