//! What a node registers.

use crate::{DiskId, NodeAddress};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    LogNode,
    PageNode,
    ComputeHost,
    Controller,
    Proxy,
    BackupNode,
}

impl Role {
    /// Returns the role's subcommand name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::LogNode => "log-node",
            Self::PageNode => "page-node",
            Self::ComputeHost => "compute-host",
            Self::Controller => "controller",
            Self::Proxy => "proxy",
            Self::BackupNode => "backup-node",
        }
    }
}

/// Stored at `nodes/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub node: NodeAddress,
    pub role: Role,
    pub zone: String,
    /// Present on log nodes.
    pub disk: Option<DiskId>,
}
