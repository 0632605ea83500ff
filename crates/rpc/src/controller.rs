//! Requests that a controller serves to other nodes.

use serde::{Deserialize, Serialize};
use types::{BranchId, BranchKey, ComputeSpec, LogSpec, NodeAddress, Successor};

crate::define_requests! {
    GetComputeSpec => ComputeSpec,
    RereadTenant => (),
    RevokeOtherHosts => (),
    ResolveHostName => (String, String),
    FindTenantName => Option<String>,
    ReadCurrentLog => (LogSpec, u32, Vec<Successor>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BranchSelector {
    Name(String),
    Id(BranchId),
    /// The branch whose pages a snapshot compute reads. It may be a deleted ancestor.
    Snapshot(BranchId),
}

/// Returns a branch's spec, after reassigning its compute or page shards if their nodes are down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetComputeSpec {
    pub tenant_name: String,
    pub branch: BranchSelector,
    /// The catalog version of a spec that did not work. The controller then rereads the catalog.
    pub failed_version: Option<u64>,
    /// Present if the request is for a client, whom the tenant's allowed addresses may refuse.
    #[serde(default)]
    pub client_address: Option<std::net::IpAddr>,
}

/// Returns a live branch's log, writer generation and successors from the object store, never from
/// a cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCurrentLog {
    pub tenant_name: String,
    pub branch: BranchId,
}

/// Returns the names of the tenant and the branch whose URL has `host_name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveHostName {
    pub host_name: String,
}

/// Returns the name with this hash from a host label, if the controller has it in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTenantName {
    pub tenant_hash: [u8; 8],
}

/// Replaces the controller's cached record of the tenant with the stored one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RereadTenant {
    pub tenant_name: String,
}

/// Served only by the previous release. Returns once each compute host other than `assigned_host` has
/// stopped the generations below `writer_generation`, or has been down for 10 s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeOtherHosts {
    pub key: BranchKey,
    pub writer_generation: u32,
    pub assigned_host: NodeAddress,
    pub tenant_name: Option<String>,
}
