//! The records of format version 1, and their conversion to those of version 2. No I/O.
//!
//! The encoding is positional, so these definitions must not change. Before changing a type that
//! they import, copy it here; the fixture test fails otherwise.

use crate::{
    Authority, OperationId, TokenHash, TokenScope,
    version_2::{self, BranchState, ComputeSettings, Horizon, LogConfiguration},
};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use types::{
    BranchId, DiskId, Incarnation, LogPoint, MajorVersion, NodeAddress, Password, TemplateId,
    TemplateInfo, TenantId, Timestamp,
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

impl From<Write> for version_2::Write {
    fn from(Write { id, entry }: Write) -> Self {
        let entry = match entry {
            Entry::Tombstone { version, deletion } => {
                version_2::Entry::Tombstone { version, deletion }
            }
            Entry::Tenant(record) => version_2::Entry::Tenant(Box::new((*record).into())),
        };
        Self { id, entry }
    }
}

impl From<DeletedTenant> for version_2::DeletedTenant {
    fn from(old: DeletedTenant) -> Self {
        Self {
            record: old.record.into(),
            deleted_at: old.deleted_at,
        }
    }
}

impl From<TenantRecord> for version_2::TenantRecord {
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
            settings: old.settings,
            page_shards: old.page_shards.into_iter().map(Into::into).collect(),
            horizon_time: old.horizon_time,
            branches: branches.map(|(id, branch)| (id, branch.into())).collect(),
            recent_operations: old.recent_operations,
        }
    }
}

impl From<PageShard> for version_2::PageShard {
    fn from(old: PageShard) -> Self {
        Self {
            node: old.node,
            assignment_generation: old.assignment_generation,
            standby: None,
        }
    }
}

impl From<BranchRecord> for version_2::BranchRecord {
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

impl From<ClusterRecord> for version_2::ClusterRecord {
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
