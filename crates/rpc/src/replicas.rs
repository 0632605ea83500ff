//! Read replicas: what a proxy and a replica ask a controller, and what a replica tells its writer.

use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use types::{BranchKey, ComputeSpec, Lsn, NodeAddress};

crate::define_requests! {
    ResolveReplicas => ReplicaGrant,
    ListReplicas => Vec<BranchKey>,
    HoldHorizon => (),
    AwaitVisibility => Option<Lsn>,
}

/// Sent to a controller. Wakes a parked log. Fails with `InvalidRequest` if the tenant has no replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveReplicas {
    pub tenant_name: String,
    pub branch_name: String,
    /// Present if the request is for a client, whom the tenant's allowed addresses may refuse.
    pub client_address: Option<IpAddr>,
    /// The answer must come from a record that is read after the call.
    pub needs_current_record: bool,
}

/// From a record in which the branch has its name and admits clients. Before it stops doing either, its log
/// is fenced in a higher writer generation than that of `spec`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaGrant {
    pub spec: ComputeSpec,
    pub branch_name: String,
    /// That of the tenant. After a reingest, a replica may have cached wrong pages.
    pub reingest_count: u32,
    /// The host of each replica. Never empty.
    pub hosts: Vec<NodeAddress>,
    /// The names of the hosts that are being drained. Any other host keeps a running replica that `hosts` has moved.
    #[serde(default)]
    pub draining_hosts: Vec<String>,
}

impl ReplicaGrant {
    /// Whether a replica that started under one of the grants may serve under the other.
    pub fn has_same_replicas(&self, other: &Self) -> bool {
        let mut specs = [&self.spec, &other.spec];
        specs.sort_by_key(|spec| spec.branch.catalog_version);
        let [earlier, later] = specs.map(|spec| &spec.settings.allowed_addresses);
        // No restart of a compute would end the sessions from a removed address.
        later.covers_list(earlier)
            && self.spec.branch.log.key == other.spec.branch.log.key
            && self.spec.owner_password == other.spec.owner_password
            && (&self.branch_name, self.reingest_count)
                == (&other.branch_name, other.reingest_count)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaTarget {
    pub grant: ReplicaGrant,
    /// Below the length of `grant.hosts`.
    pub index: usize,
}

/// Sent to a compute host. Returns the branches of its replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas;

/// Sent to the writer's host. For two seconds, the writer keeps the rows that a snapshot from
/// `oldest_xid` on can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldHorizon {
    pub key: BranchKey,
    pub replica_id: u64,
    pub oldest_xid: u32,
}

/// Sent to the writer's host. Returns a committed position up to which the writer's sessions see every commit,
/// once that has reached `lsn` or after a short timeout. Returns `None` if no server there can have a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitVisibility {
    pub key: BranchKey,
    pub lsn: Lsn,
}
