//! What a node says about itself in reply to a ping.

pub use rpc::peer::PingPeer;
pub use types::{NodeRecord, Role};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{DiskId, FormatVersion, Incarnation, TenantId, Timestamp};

rpc::define_requests! { Ping => NodeStatus, EchoBytes => Bytes, ReadMetrics => String }

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;

/// Returns `bytes`. Served from format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EchoBytes {
    pub bytes: Bytes,
}

/// Returns the text of the node's `/metrics`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMetrics;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub record: NodeRecord,
    /// Random, and different after each restart of the process.
    pub start_id: u64,
    /// `None` until the node has verified its object store.
    pub store_id: Option<crate::StoreId>,
    pub clock: Timestamp,
    /// The number of active branches.
    pub load: u64,
    pub is_stopping: bool,
    pub condition: Condition,
}

/// What a role reports about itself, such as faults that do not keep it from answering pings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// What `bunting --version` prints. Programs of format version 2 report none.
    #[serde(default)]
    pub program_version: Option<String>,
    /// The highest format version that the node's program supports.
    #[serde(default)]
    pub format_version_max: FormatVersion,
    /// The value of `--machine`.
    #[serde(default)]
    pub machine: String,
    /// The IP addresses at which clients reach this proxy.
    #[serde(default)]
    pub public_addresses: Vec<String>,
    /// Set by a log node.
    pub incarnation: Option<Incarnation>,
    /// Set by a log node whose journal accepts no write.
    pub is_disk_stalled: bool,
    /// What a log node has written to its journal in the last seconds.
    #[serde(default)]
    pub log_bytes_per_second: u64,
    /// Set by a compute host on whose disk no compute can start.
    #[serde(default)]
    pub is_disk_unusable: bool,
    /// For how long a write to the disk of a compute host or page node has been blocked.
    #[serde(default)]
    pub disk_stall_seconds: u64,
    /// Its latest consecutive checks that did not block.
    #[serde(default)]
    pub unblocked_disk_check_count: u32,
    /// Whether a compute host has another's saved state, which is not uploaded yet.
    #[serde(default)]
    pub has_state_replicas: bool,
    /// How many checks of the object store in a row, up to the latest, have failed on this node.
    #[serde(default)]
    pub failed_store_check_count: u32,
    /// How many have succeeded instead.
    #[serde(default)]
    pub successful_store_check_count: u32,
    /// The names of the storage nodes in whose ring of probers this node is. `None` means all.
    #[serde(default)]
    pub assigned_nodes: Option<std::collections::BTreeSet<String>>,
    /// Those of them, and of the storage nodes in use, that do not answer this compute host or page node.
    pub unreachable_nodes: Vec<String>,
    /// The log disks that answered the last ping of this compute host, page node or controller, without a fault.
    #[serde(default)]
    pub reachable_disks: Vec<DiskId>,
    /// Set by a controller: whether a partition may keep it from a log quorum.
    pub is_cut_off_from_logs: Option<bool>,
    /// Set by every controller. One of format version 2 accepts no cached token beside a peer without it.
    #[serde(default)]
    pub marks_revocations: bool,
    /// The share of this compute host's cores that PostgreSQL has used in the last seconds.
    pub compute_cpu_percent: u32,
    /// This compute host's major versions, as numbers, because a later release may have others.
    #[serde(default)]
    pub postgres_versions: Vec<u32>,
    /// Up to two tenants that have written to this log node, or made small reads from this page node.
    #[serde(default)]
    pub recent_tenants: Vec<TenantId>,
    /// Set by a page node.
    #[serde(default)]
    pub cache_summary: Option<types::coverage::CacheSummary>,
}
