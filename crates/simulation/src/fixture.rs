//! Small identifiers and configurations.

use catalog::{Authority, NewBranch, OperationId, PasswordSeed, TenantRecord};
use types::{
    BranchId, BranchKey, DiskId, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, NodeAddress,
    PageShard, TemplateId, TenantId, Timestamp,
};

pub const TENANT_NAME: &str = "tenant";

pub const LOG_START: LogPoint = LogPoint {
    lsn: Lsn(16),
    last_record_lsn: Lsn(8),
    max_commit_time: Timestamp::ZERO,
};

pub const LOG_KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(1),
};

/// The disk alone identifies a member, and empty strings need no allocation.
pub fn build_address() -> NodeAddress {
    NodeAddress {
        name: String::new(),
        address: String::new(),
    }
}

pub fn build_members(disks: &[u64]) -> Vec<LogMember> {
    let build_member = |disk: &u64| LogMember {
        node: build_address(),
        disk: DiskId(*disk),
    };
    disks.iter().map(build_member).collect()
}

pub fn build_configuration(
    generation: u32,
    disks: &[u64],
    next_disks: Option<&[u64]>,
) -> LogConfiguration {
    LogConfiguration {
        generation,
        members: build_members(disks),
        next_members: next_disks.map(build_members),
        initial_incarnations: Vec::new(),
        credentials_version: None,
        is_sealed: false,
        base: None,
    }
}

pub fn build_log_spec(configuration: LogConfiguration) -> LogSpec {
    LogSpec {
        key: LOG_KEY,
        start: LOG_START,
        configuration,
    }
}

pub fn build_new_branch(
    id: BranchId,
    parent: Option<BranchId>,
    start: LogPoint,
    log_configuration: LogConfiguration,
) -> NewBranch {
    NewBranch {
        restored_time: None,
        password_seed: PasswordSeed(0),
        manager: Authority::Tenant,
        id,
        operation: OperationId(id.0),
        name: id.to_string(),
        created_at: Timestamp::ZERO,
        expires_at: None,
        source: parent,
        parent,
        start,
        log_configuration,
        compute_host: build_address(),
    }
}

/// Returns a tenant with the one branch of [`LOG_KEY`], whose log is on disks 0 to 2.
pub fn build_tenant() -> TenantRecord {
    let mut record = TenantRecord {
        id: LOG_KEY.tenant,
        name: TENANT_NAME.into(),
        version: 0,
        created_at: Timestamp::ZERO,
        is_deleted: false,
        recoverable_since: None,
        template: TemplateId(1),
        postgres_major_version: types::MajorVersion::V15,
        password_key: types::Password(String::new()),
        tokens: Default::default(),
        token_generation: 0,
        recent_operations: Vec::new(),
        cleanup_hold: None,
        reingest_count: 0,
        rewound_assignment: None,
        settings: Default::default(),
        page_shards: vec![PageShard {
            node: build_address(),
            assignment_generation: 0,
            standby: None,
            displaced_owner: None,
        }],
        horizon_time: Timestamp::ZERO,
        branches: Default::default(),
    };
    let configuration = build_configuration(1, &[0, 1, 2], None);
    let main = build_new_branch(LOG_KEY.branch, None, LOG_START, configuration);
    record.add_branch(main).expect("the tenant is empty");
    record
}
