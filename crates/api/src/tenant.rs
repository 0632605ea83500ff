//! Tenants, their settings and their credentials.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTenant {
    pub name: String,
    /// The major version, 15 or 18. Defaults to the newest that a compute host has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub postgres_version: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DeleteTenant {
    /// Erases the tenant and frees its name now. Otherwise it is recoverable for the retention window.
    #[serde(default)]
    pub purge: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantName {
    pub tenant: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantList {
    pub tenants: Vec<TenantName>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    pub tenant: String,
    pub tenant_id: String,
    pub created_at: String,
    pub postgres_major_version: u32,
    pub branch_count: usize,
    /// The page node of each shard.
    pub page_nodes: Vec<String>,
    /// No history is deleted until the hold is released.
    #[serde(default)]
    pub is_cleanup_held: bool,
    pub settings: TenantSettings,
}

/// In a request, an absent field is left unchanged and 0 restores the compute host's default.
/// A running compute takes new settings at its next start.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TenantSettings {
    pub shared_buffers_bytes: Option<u64>,
    pub disk_budget_bytes: Option<u64>,
    pub memory_limit_bytes: Option<u64>,
    pub cpu_limit_millicores: Option<u32>,
    pub max_connections: Option<u32>,
    pub log_bytes_per_second: Option<u64>,
    pub page_reads_per_second: Option<u64>,
    pub idle_timeout_seconds: Option<u64>,
    pub early_lock_release: Option<bool>,
    /// The addresses and CIDR networks from which clients and the tenant's tokens are accepted. An empty
    /// list allows all. Applies at once to new connections.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowed_addresses: Option<Vec<String>>,
    /// Applies at once to new tables and sequences, and to existing ones at the next start.
    pub unlogged_tables: Option<UnloggedTables>,
    /// Applies at once.
    pub read_verification: Option<ReadVerification>,
    /// Whether the owner can create logical replication slots and stream changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logical_replication: Option<bool>,
    /// The read replicas over which each branch's replica URL spreads its sessions. The default is 1. Applies at once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_count: Option<u32>,
}

/// What keeps a compute host that was frozen together with its clock from answering a stale read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum ReadVerification {
    /// The client's TCP timestamps, which is faster, and can be stale if the client's clock stops too.
    Auto,
    /// The default. Every request waits for the log quorum, and nothing is assumed about any clock.
    Quorum,
}

/// What `UNLOGGED` means for tables and sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum UnloggedTables {
    /// They are logged, so they survive every failure and are in copies. The default.
    Logged,
    /// They stay out of the log, and every stop of a compute empties them.
    Ephemeral,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SplitShards {
    /// A power of two, at least the current count.
    pub shard_count: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateToken {
    #[serde(default)]
    pub scope: TokenScope,
    /// With the scope `branches`: the only branch that the token may copy, besides its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// With `from`: the earliest instant that the token and its copies can read. Defaults to now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum TokenScope {
    /// Manages all of the tenant's branches, tokens and passwords.
    #[default]
    Tenant,
    /// Creates branches, and manages only those.
    Branches,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantToken {
    pub tenant: String,
    pub scope: TokenScope,
    /// Identifies the token in audit records.
    pub token_id: String,
    /// Shown only once.
    pub token: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Verify {
    /// Checks this branch and its ancestors. Defaults to every branch.
    pub branch: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub branch_count: u64,
    pub object_count: u64,
    pub byte_count: u64,
    /// Each entry names a gap, or a missing or damaged object.
    pub problems: Vec<String>,
}
