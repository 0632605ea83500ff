//! The nodes of a cluster, as one controller sees them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: String,
    pub address: String,
    pub state: NodeState,
    /// True from a drain until it is reversed, also while the state is `down`.
    #[serde(default)]
    pub is_draining: bool,
    /// Whether the node is draining and holds no work.
    #[serde(default)]
    pub is_drained: bool,
    /// The number of active branches.
    pub load: u64,
    /// On a compute host, the share of its cores that PostgreSQL has used in the last seconds.
    pub compute_cpu_percent: Option<u32>,
    /// On a compute host that has answered, its major versions of PostgreSQL.
    pub postgres_versions: Option<Vec<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Down,
    /// Gets no new work, and its work is being moved.
    Draining,
    /// Holds no work, and can be stopped.
    Drained,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeList {
    pub nodes: Vec<Node>,
    /// False only if each log has three confirmed members that are up, in as many zones as possible.
    /// Take a log node out of service only then.
    pub is_repair_pending: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeMetrics {
    /// In the Prometheus text format.
    pub text: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Rebalancing {
    pub tenant_count: u64,
    pub changed_tenant_count: u64,
    pub failed_tenant_count: u64,
}
