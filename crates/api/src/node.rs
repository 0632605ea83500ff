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
    /// The version of the node's program at its last answer. Programs of format version 2 report none.
    pub program_version: Option<String>,
    /// The highest format version that this program supports.
    pub format_version: Option<u16>,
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
    /// The cluster's format version. It rises for good once every node supports a higher one.
    pub format_version: Option<u16>,
    /// The nodes that keep it from rising: those with an earlier program, and those that are down.
    #[serde(default)]
    pub outdated_nodes: Vec<String>,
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

#[derive(Clone, Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RemoveNode {
    /// States that the node is off for good. Required where a log has no quorum without it.
    #[serde(default)]
    pub confirm: bool,
}
