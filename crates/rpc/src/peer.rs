//! The request that tells a failed node from a partition.

use serde::{Deserialize, Serialize};
use types::NodeAddress;

crate::define_requests! { PingPeer => bool }

/// Returns whether `peer` answers a ping of the called node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingPeer {
    pub peer: NodeAddress,
}
