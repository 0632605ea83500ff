//! What the controller derives from the catalog and hands to other nodes, which therefore serve an
//! open branch without reading the catalog.

use crate::{
    BranchId, LogPoint, LogSpec, MajorVersion, NodeAddress, Successor, TemplateId, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub branch: BranchId,
    /// Where this ancestor's own log starts. It is visible up to the start of its child.
    pub start: LogPoint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageShard {
    pub node: NodeAddress,
    /// Increases whenever the catalog reassigns the shard. A lower value never displaces a higher.
    pub assignment_generation: u32,
    /// Another node that serves the shard's pages, and writes nothing.
    pub standby: Option<NodeAddress>,
    /// The owner from which a node without the shard's data took over. Its disk has that data, so
    /// the shard returns to it. Needs format version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub displaced_owner: Option<NodeAddress>,
}

/// What a page node is for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Replica {
    Standby,
    Owner,
}

impl PageShard {
    pub fn get_node(&self, replica: Replica) -> Option<&NodeAddress> {
        match replica {
            Replica::Owner => Some(&self.node),
            Replica::Standby => self.standby.as_ref(),
        }
    }

    /// Iterates over the owner and then the standby.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeAddress> {
        std::iter::once(&self.node).chain(&self.standby)
    }

    /// Only a new owner raises the generation, and clears `displaced_owner`. A `standby` that equals
    /// `owner` is dropped.
    pub fn assign_nodes(&self, owner: &NodeAddress, standby: Option<&NodeAddress>) -> Self {
        Self {
            node: owner.clone(),
            assignment_generation: self.assignment_generation + u32::from(*owner != self.node),
            standby: standby.filter(|node| node.name != owner.name).cloned(),
            displaced_owner: self.displaced_owner.clone().filter(|_| *owner == self.node),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateInfo {
    pub id: TemplateId,
    pub postgres_major_version: MajorVersion,
    /// The end of the template's shutdown checkpoint record.
    pub end: LogPoint,
}

/// The storage of one branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchSpec {
    /// The version of the catalog record. Of two specs for one branch, the higher version wins.
    pub catalog_version: u64,
    pub log: LogSpec,
    /// Parent first. An ancestor's log is archived up to the point where its child starts.
    pub ancestors: Vec<Ancestor>,
    /// The state at the start of the oldest ancestor.
    pub template: TemplateId,
    #[serde(default)]
    pub upgrade: Option<crate::upgrade::Upgrade>,
    /// Indexed by shard index; the length is the shard count.
    pub page_shards: Vec<PageShard>,
}

/// A tenant's compute size and limits. `None` selects the compute host's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeSettings {
    pub shared_buffers_bytes: Option<u64>,
    pub disk_budget_bytes: Option<u64>,
    pub memory_limit_bytes: Option<u64>,
    pub cpu_limit_millicores: Option<u32>,
    pub max_connections: Option<u32>,
    pub log_bytes_per_second: Option<u64>,
    pub page_reads_per_second: Option<u64>,
    pub idle_timeout: Option<Duration>,
    pub early_lock_release: Option<bool>,
    #[serde(default)]
    pub allowed_addresses: crate::AllowedAddresses,
    #[serde(default)]
    pub unlogged_tables: UnloggedTables,
    #[serde(default)]
    pub read_verification: Option<ReadVerification>,
    #[serde(default)]
    pub logical_replication: bool,
    /// Whether `logical_replication` has ever been set. Branches keep their slots without it.
    #[serde(default)]
    pub may_have_slots: bool,
    #[serde(default)]
    pub replica_count: Option<u32>,
}

impl ComputeSettings {
    pub fn is_client_clock_trusted(&self) -> bool {
        self.read_verification.unwrap_or(ReadVerification::DEFAULT) == ReadVerification::Auto
    }
}

/// What shows that a request was sent before any later writer started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadVerification {
    /// The client's TCP timestamps, or else the log quorum.
    Auto,
    /// Always the log quorum.
    Quorum,
}

impl ReadVerification {
    /// No rule without a message is exact if clocks stop (journal/bugs/stale-read-by-default.md).
    pub const DEFAULT: Self = Self::Quorum;
}

/// What `UNLOGGED` means for a tenant's tables and sequences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnloggedTables {
    /// They are created logged, and a start converts the existing ones.
    #[default]
    Logged,
    /// They stay out of the log, and every stop empties them.
    Ephemeral,
}

/// The replication slots that cannot continue since a branch has taken another one's place. Their
/// consumers know positions that mean other changes in this branch's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostSlots {
    /// Differs for each such event, so that a start applies it once. Zero if there was none.
    pub event_id: u64,
    /// Each slot's name, database and plugin. `None` stands for all that the branch has or inherits.
    pub slots: Option<Vec<(String, u32, String)>>,
    /// For a recovery: the branch that is continued, and its own event, which its log may not show yet.
    #[serde(default)]
    pub continued: Option<Box<(crate::BranchId, LostSlots)>>,
}

impl LostSlots {
    pub fn new(event_id: u64, slots: Option<Vec<(String, u32, String)>>) -> Self {
        Self {
            event_id,
            slots,
            continued: None,
        }
    }
}

/// A secret that `Debug` does not print.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password(pub String);

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// Everything a compute host needs to run PostgreSQL on one branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeSpec {
    pub branch: BranchSpec,
    pub tenant_name: String,
    pub postgres_version: MajorVersion,
    pub host: NodeAddress,
    /// Increases when the branch moves to another host or its routes are revoked. See `Term`.
    pub writer_generation: u32,
    /// The owner role's password, which overrides the one stored in the branch.
    pub owner_password: Password,
    pub settings: ComputeSettings,
    /// Clients cannot write. A change increases `writer_generation`.
    #[serde(default)]
    pub is_read_only: bool,
    #[serde(default)]
    pub lost_slots: LostSlots,
    /// Cleanup may delete the log below this position.
    #[serde(default)]
    pub horizon_lsn: crate::Lsn,
    /// A writer waits until its clock has passed this time, unless it is far in the future.
    #[serde(default)]
    pub created_at: Timestamp,
    /// By ascending writer generation.
    #[serde(default)]
    pub successors: Vec<Successor>,
    /// A compute of an earlier writer generation may still run, on any host. Compute hosts read
    /// this only below format version 3.
    #[serde(default)]
    pub is_fence_pending: bool,
    /// The branch has just been promoted, and an application is about to connect.
    #[serde(default)]
    pub is_promotion_pending: bool,
}
