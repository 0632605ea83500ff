//! The records of format version 1, and their conversion to the current ones. No I/O.
//!
//! The encoding is positional, so these definitions must not change. Before changing a type that
//! they import, copy it here; the fixture test fails otherwise.

use crate::{Authority, BranchState, Horizon, OperationId, TokenHash, TokenScope, stored};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use types::{
    BranchId, DiskId, Incarnation, LogConfiguration, LogPoint, MajorVersion, NodeAddress, Password,
    TemplateId, TemplateInfo, TenantId, Timestamp,
};

#[derive(Deserialize)]
pub struct Write {
    id: u64,
    entry: Entry,
}

#[derive(Deserialize)]
enum Entry {
    Tombstone {
        version: u64,
        deletion: Option<OperationId>,
    },
    Tenant(Box<TenantRecord>),
}

#[derive(Deserialize)]
pub struct DeletedTenant {
    record: TenantRecord,
    deleted_at: Timestamp,
}

#[derive(Deserialize)]
struct TenantRecord {
    id: TenantId,
    name: String,
    version: u64,
    created_at: Timestamp,
    is_deleted: bool,
    template: TemplateId,
    postgres_major_version: MajorVersion,
    owner: OwnerCredentials,
    token_hashes: Vec<TokenHash>,
    token_generation: u32,
    settings: ComputeSettings,
    page_shards: Vec<PageShard>,
    horizon_time: Timestamp,
    branches: BTreeMap<BranchId, BranchRecord>,
    recent_operations: Vec<(OperationId, Option<BranchId>)>,
}

#[derive(Deserialize)]
struct OwnerCredentials {
    password: String,
    _scram_verifier: String,
}

#[derive(Deserialize)]
struct ComputeSettings {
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

#[derive(Deserialize)]
struct PageShard {
    node: NodeAddress,
    assignment_generation: u32,
}

#[derive(Deserialize)]
struct BranchRecord {
    id: BranchId,
    name: String,
    state: BranchState,
    creation: OperationId,
    promotion: Option<(OperationId, BranchId)>,
    created_at: Timestamp,
    expires_at: Option<Timestamp>,
    source: Option<BranchId>,
    parent: Option<BranchId>,
    start: LogPoint,
    horizon: Horizon,
    log_configuration: LogConfiguration,
    compute_host: NodeAddress,
    writer_generation: u32,
    fenced_generation: u32,
    previous_names: Vec<String>,
}

#[derive(Deserialize)]
pub struct ClusterRecord {
    version: u64,
    template: Option<TemplateInfo>,
    draining_nodes: BTreeSet<String>,
    repaired_topology: u64,
    confirmed_incarnations: BTreeSet<Incarnation>,
    destroyed_disks: BTreeSet<DiskId>,
    lost_log_nodes: BTreeMap<String, Timestamp>,
}

impl From<Write> for stored::Write {
    fn from(Write { id, entry }: Write) -> Self {
        let entry = match entry {
            Entry::Tombstone { version, deletion } => {
                stored::Entry::Tombstone { version, deletion }
            }
            Entry::Tenant(record) => stored::Entry::Tenant(Arc::new((*record).into())),
        };
        Self { id, entry }
    }
}

impl From<DeletedTenant> for crate::DeletedTenant {
    fn from(old: DeletedTenant) -> Self {
        Self {
            record: Arc::new(old.record.into()),
            deleted_at: old.deleted_at,
        }
    }
}

impl From<TenantRecord> for crate::TenantRecord {
    fn from(old: TenantRecord) -> Self {
        let branches = old.branches.into_iter();
        let token_hashes = old.token_hashes.into_iter();
        Self {
            id: old.id,
            name: old.name,
            version: old.version,
            created_at: old.created_at,
            is_deleted: old.is_deleted,
            recoverable_since: None,
            template: old.template,
            postgres_major_version: old.postgres_major_version,
            password_key: Password(old.owner.password),
            tokens: token_hashes
                .map(|hash| (hash, TokenScope::Tenant))
                .collect(),
            token_generation: old.token_generation,
            settings: old.settings.into(),
            page_shards: old.page_shards.into_iter().map(Into::into).collect(),
            horizon_time: old.horizon_time,
            branches: branches
                .map(|(id, branch)| (id, Arc::new(branch.into())))
                .collect(),
            recent_operations: old.recent_operations,
        }
    }
}

impl From<ComputeSettings> for types::ComputeSettings {
    fn from(old: ComputeSettings) -> Self {
        Self {
            shared_buffers_bytes: old.shared_buffers_bytes,
            disk_budget_bytes: old.disk_budget_bytes,
            memory_limit_bytes: old.memory_limit_bytes,
            cpu_limit_millicores: old.cpu_limit_millicores,
            max_connections: old.max_connections,
            log_bytes_per_second: old.log_bytes_per_second,
            page_reads_per_second: old.page_reads_per_second,
            idle_timeout: old.idle_timeout,
            early_lock_release: old.early_lock_release,
        }
    }
}

impl From<PageShard> for types::PageShard {
    fn from(old: PageShard) -> Self {
        Self {
            node: old.node,
            assignment_generation: old.assignment_generation,
            standby: None,
        }
    }
}

impl From<BranchRecord> for crate::BranchRecord {
    fn from(old: BranchRecord) -> Self {
        Self {
            id: old.id,
            name: old.name,
            state: old.state,
            creation: old.creation,
            promotion: old.promotion,
            is_promotion_pending: false,
            restored_instant: None,
            created_at: old.created_at,
            expires_at: old.expires_at,
            source: old.source,
            parent: old.parent,
            start: old.start,
            horizon: old.horizon,
            log_configuration: old.log_configuration,
            compute_host: old.compute_host,
            writer_generation: old.writer_generation,
            fenced_generation: old.fenced_generation,
            previous_names: old.previous_names,
            password_seed: None,
            manager: Authority::Tenant,
            successors: Vec::new(),
        }
    }
}

impl From<ClusterRecord> for crate::ClusterRecord {
    fn from(old: ClusterRecord) -> Self {
        Self {
            version: old.version,
            templates: BTreeMap::from_iter(
                old.template.map(|info| (info.postgres_major_version, info)),
            ),
            draining_nodes: old.draining_nodes,
            repaired_topology: old.repaired_topology,
            confirmed_incarnations: old.confirmed_incarnations,
            destroyed_disks: old.destroyed_disks,
            lost_log_nodes: old.lost_log_nodes,
            retention: crate::RetentionRecord::UNKNOWN,
        }
    }
}
