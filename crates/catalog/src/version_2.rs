//! The records of format version 2, which a cluster also writes until its format version rises.
//!
//! The encoding is positional, so these definitions must not change. They become the current types
//! by field name, so a field that they lack gets its `#[serde(default)]`. Before changing a type
//! that they import, copy it here; the fixture test fails otherwise.

use crate::{Authority, OperationId, PasswordSeed, RetentionRecord, TokenHash, TokenScope};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use types::{
    BranchId, DiskId, Incarnation, LogMember, LogPoint, MajorVersion, NodeAddress, Password,
    Successor, TemplateId, TemplateInfo, TenantId, Timestamp,
};

#[derive(Serialize, Deserialize)]
pub struct Write {
    pub id: u64,
    pub entry: Entry,
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Tombstone {
        version: u64,
        deletion: Option<OperationId>,
    },
    Tenant(Box<TenantRecord>),
}

#[derive(Serialize, Deserialize)]
pub struct DeletedTenant {
    pub record: TenantRecord,
    pub deleted_at: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct TenantRecord {
    pub id: TenantId,
    pub name: String,
    pub version: u64,
    pub created_at: Timestamp,
    pub is_deleted: bool,
    pub recoverable_since: Option<Timestamp>,
    pub template: TemplateId,
    pub postgres_major_version: MajorVersion,
    pub password_key: Password,
    /// Postcard encodes a map in the same way.
    pub tokens: Vec<(TokenHash, TokenScope)>,
    pub token_generation: u32,
    #[serde(with = "json_text")]
    pub settings: ComputeSettings,
    pub page_shards: Vec<PageShard>,
    pub horizon_time: Timestamp,
    pub branches: BTreeMap<BranchId, BranchRecord>,
    pub recent_operations: Vec<(OperationId, Option<BranchId>)>,
}

#[derive(Serialize, Deserialize)]
pub struct ComputeSettings {
    shared_buffers_bytes: Option<u64>,
    disk_budget_bytes: Option<u64>,
    memory_limit_bytes: Option<u64>,
    cpu_limit_millicores: Option<u32>,
    max_connections: Option<u32>,
    log_bytes_per_second: Option<u64>,
    page_reads_per_second: Option<u64>,
    idle_timeout: Option<Duration>,
    early_lock_release: Option<bool>,
}

#[derive(Serialize, Deserialize)]
pub struct PageShard {
    pub node: NodeAddress,
    pub assignment_generation: u32,
    pub standby: Option<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
pub struct BranchRecord {
    pub id: BranchId,
    pub name: String,
    pub state: BranchState,
    pub creation: OperationId,
    pub promotion: Option<(OperationId, BranchId)>,
    pub is_promotion_pending: bool,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    pub source: Option<BranchId>,
    pub parent: Option<BranchId>,
    pub start: LogPoint,
    pub restored_instant: Option<(BranchId, Timestamp)>,
    pub horizon: Horizon,
    pub log_configuration: LogConfiguration,
    pub compute_host: NodeAddress,
    pub writer_generation: u32,
    pub fenced_generation: u32,
    pub previous_names: Vec<String>,
    pub password_seed: Option<PasswordSeed>,
    pub manager: Authority,
    pub successors: Vec<Successor>,
}

#[derive(Serialize, Deserialize)]
pub enum BranchState {
    Live,
    Deleted { at: Timestamp },
    Purging { at: Timestamp },
}

#[derive(Serialize, Deserialize)]
pub struct Horizon {
    time: Timestamp,
    cut: LogPoint,
}

#[derive(Serialize, Deserialize)]
pub struct LogConfiguration {
    generation: u32,
    members: Vec<LogMember>,
    next_members: Option<Vec<LogMember>>,
    initial_incarnations: Vec<Incarnation>,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterRecord {
    pub version: u64,
    pub templates: BTreeMap<MajorVersion, TemplateInfo>,
    pub draining_nodes: BTreeSet<String>,
    pub repaired_topology: u64,
    pub confirmed_incarnations: BTreeSet<Incarnation>,
    pub destroyed_disks: BTreeSet<DiskId>,
    pub lost_log_nodes: BTreeMap<String, Timestamp>,
    pub retention: RetentionRecord,
}

/// The positional encoding holds the settings as JSON text. The conversion by name does not.
mod json_text {
    use super::ComputeSettings;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(
        settings: &ComputeSettings,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return settings.serialize(serializer);
        }
        serializer.serialize_str(&serde_json::to_string(settings).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(
        deserializer: D,
    ) -> Result<ComputeSettings, D::Error> {
        if deserializer.is_human_readable() {
            return ComputeSettings::deserialize(deserializer);
        }
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
