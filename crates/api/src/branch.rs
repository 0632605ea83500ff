//! Branches, restores and computes. Times in responses are RFC 3339 in UTC with microseconds.

use outcomes::Compute;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    pub tenant: String,
    pub branch: String,
    /// Unlike a name, an ID is never reused. The keys of the branch's objects contain both IDs.
    #[serde(default)]
    pub tenant_id: String,
    #[serde(default)]
    pub branch_id: String,
    pub parent: Option<String>,
    pub parent_id: Option<String>,
    /// The log position at which the branch starts.
    pub lsn: String,
    pub url: String,
    /// Its clients share a few backends, one transaction at a time.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub pooled_url: String,
    /// Its read-only sessions see every commit that was acknowledged before each read began.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub replica_url: String,
    #[serde(default)]
    pub postgres_major_version: u32,
    /// The time of the last commit that the branch inherited.
    pub last_inherited_commit: Option<String>,
    pub created_at: String,
    pub expires_at: Option<String>,
    /// The branch cannot be deleted, replaced, reset or expired.
    #[serde(default)]
    pub is_protected: bool,
    #[serde(default)]
    pub is_read_only: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_at: Option<String>,
    /// What recoveries from a backup have lost of the branch's history, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_intervals: Vec<LostInterval>,
}

/// Commits that were acknowledged after `start` and up to `end` may be missing. No such instant is restorable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostInterval {
    pub start: String,
    pub end: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchDetails {
    #[serde(flatten)]
    pub branch: Branch,
    pub earliest_restorable: String,
    /// The word `unknown` while neither the log nodes nor the archive can be read.
    pub latest_restorable: String,
    pub log_nodes: Vec<String>,
    /// How many of the log's three members answer with an intact disk. Commits need two.
    pub available_log_node_count: usize,
    /// Whether the whole log is in the object store, and has no log nodes until the next connection.
    #[serde(default)]
    pub is_parked: bool,
    pub page_nodes: Vec<String>,
    /// The standby of each shard that has one. A small or idle tenant has none.
    #[serde(default)]
    pub standby_page_nodes: Vec<String>,
    pub compute: Option<Compute>,
    /// Whether only the compute's host has the unlogged rows that an earlier release saved at its stop.
    #[serde(default)]
    pub is_suspension_pending: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GetInstant {
    /// A time as for a restore.
    pub at: String,
}

/// A branch whose `url` opens a read-only session at a past instant.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchInstant {
    #[serde(flatten)]
    pub branch: Branch,
    pub at: String,
    /// The log position at which a restore to `at` starts.
    pub at_lsn: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchList {
    pub branches: Vec<Branch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListBranches {
    /// List the deleted branches that can still be recovered, instead of the live ones.
    #[serde(default)]
    pub deleted: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBranch {
    pub name: String,
    /// Defaults to `main`.
    pub from: Option<String>,
    /// When to delete the branch: a time, or a duration such as `2 hours`.
    pub expires_at: Option<String>,
    /// Operators only: start at the last record boundary at or before this LSN of `from`'s own log.
    pub lsn: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// A date and a time with an offset or a zone, or `10 minutes ago`.
    pub at: String,
    /// Defaults to `main`.
    pub from: Option<String>,
    /// Defaults to a name that contains the restored time.
    pub name: Option<String>,
    /// When to delete the branch: a time, or a duration such as `2 hours`.
    pub expires_at: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetExpiry {
    /// A time, a duration such as `2 hours`, or null for no expiry.
    pub expires_at: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Undelete {
    /// A new name, for when a live branch has taken the old one.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Promote {
    /// The branch whose name and URL the promoted branch takes. Defaults to `main`.
    pub replace: Option<String>,
    /// Leaves the sequences as they are, so they can repeat values of the replaced branch.
    #[serde(default)]
    pub skip_sequences: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Promotion {
    #[serde(flatten)]
    pub branch: Branch,
    /// The replaced branch, under its new name.
    pub previous: Branch,
    /// The sequences that the replaced branch has dropped or restarted, and whose past values no history has.
    /// They can repeat the values that it issued before that. Null if they were not read.
    pub reset_sequences: Option<Vec<ResetSequence>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Protect {
    /// Also refuse writes. A change of this ends the branch's sessions.
    #[serde(default)]
    pub read_only: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResetBranch {
    /// A time as for a restore. Defaults to the source's last commit.
    pub at: Option<String>,
    /// The branch to copy. Defaults to the parent.
    pub from: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reset {
    #[serde(flatten)]
    pub branch: Branch,
    /// The replaced branch, which is deleted, and recoverable under its new name.
    pub previous: Branch,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpgradeBranch {
    pub postgres_version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    #[serde(flatten)]
    pub branch: Branch,
    /// The branch as it was before the upgrade, under a new name and on its version.
    pub previous: Branch,
}

/// Both names are those from where the branches diverged, if the sequence existed there.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResetSequence {
    pub database: String,
    /// `schema.name`, with SQL quoting where needed.
    pub sequence: String,
    pub change: SequenceChange,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SequenceChange {
    Dropped,
    /// Also a sequence that was set back or altered, and every unlogged one, which may have been.
    Restarted,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestartCompute {
    /// Kill the compute instead of shutting it down cleanly.
    #[serde(default)]
    pub kill: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveCompute {
    /// The name of a compute host. By default, the service chooses another host.
    pub to: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ComputeState {
    pub tenant: String,
    pub branch: String,
    pub compute: Option<Compute>,
}
