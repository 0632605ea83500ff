//! Read-only sessions at a past instant: what a proxy and a compute host ask a controller.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::{BranchKey, ComputeSpec, Lsn, Password, Timestamp};

crate::define_requests! {
    ResolveInstant => InstantSpec,
    RenewInstant => Duration,
    PrepareInstant => (),
}

/// Sent to a controller for each connection. Fails with `InvalidRequest` where a restore is refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveInstant {
    pub tenant_name: String,
    pub branch_name: String,
    pub time: Timestamp,
    /// From a URL: the hash of the cut that `time` had when the URL was issued. The name may since
    /// have passed to a branch with another history. Needs format version 4.
    #[serde(default)]
    pub cut_hash: Option<u32>,
    /// Present if the request is for a client, whom the tenant's allowed addresses may refuse.
    #[serde(default)]
    pub client_address: Option<std::net::IpAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstantSpec {
    /// That of the branch whose own log holds the instant, with the password of the named branch.
    pub spec: ComputeSpec,
    pub grant: InstantGrant,
}

/// A controller's permission to read the branch that the client has named, at `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstantGrant {
    pub key: BranchKey,
    pub branch_name: String,
    /// That of the branch. A rotation ends the grant, because no restart of a compute reaches its sessions.
    pub password: Password,
    /// That of the tenant. A reingest ends the grant, because the compute may have cached wrong pages.
    #[serde(default)]
    pub reingest_count: u32,
    /// Those of the tenant. The removal of one ends the grant, as a rotation does.
    #[serde(default)]
    pub allowed_addresses: types::AllowedAddresses,
    pub lsn: Lsn,
    pub time: Timestamp,
    /// Until `time` leaves the retention window.
    pub duration: Duration,
}

/// Sent to a controller. Returns the grant's duration from now, which is zero if the branch is deleted
/// or renamed, or has another password.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewInstant {
    pub tenant_name: String,
    pub grant: InstantGrant,
}

/// Sent to a compute host. Starts the compute for a client that is about to connect, unless the tenant is
/// at its limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareInstant(pub InstantSpec);
