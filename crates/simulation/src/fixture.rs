//! Small identifiers and configurations.

use types::{
    BranchId, BranchKey, DiskId, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, NodeAddress,
    TenantId, Timestamp,
};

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
    }
}

pub fn build_log_spec(configuration: LogConfiguration) -> LogSpec {
    LogSpec {
        key: LOG_KEY,
        start: LOG_START,
        configuration,
    }
}
