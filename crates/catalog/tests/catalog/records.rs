//! A tenant record with every variant and optional field. The stored fixture holds these values.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use catalog::*;
use types::*;

fn build_address(name: &str) -> NodeAddress {
    NodeAddress {
        name: name.to_owned(),
        address: format!("{name}.example:7000"),
    }
}

pub fn build_point(lsn: u64) -> LogPoint {
    LogPoint {
        lsn: Lsn(lsn),
        last_record_lsn: Lsn(lsn - 8),
        max_commit_time: Timestamp(10),
    }
}

fn build_branch(id: u64, state: BranchState) -> (BranchId, Arc<BranchRecord>) {
    let build_members = |name| {
        vec![LogMember {
            node: build_address(name),
            disk: DiskId(11),
        }]
    };
    let branch = BranchRecord {
        id: BranchId(id),
        name: format!("branch-{id}"),
        state,
        creation: OperationId(12),
        is_promotion_pending: false,
        restored_instant: None,
        cut_bounds: Vec::new(),
        undo_commits: Vec::new(),
        promotion: Some((OperationId(13), BranchId(14))),
        created_at: Timestamp(15),
        expires_at: Some(Timestamp(16)),
        source: Some(BranchId(17)),
        parent: (id > 1).then_some(BranchId(1)),
        start: build_point(800),
        horizon: Horizon {
            time: Timestamp(18),
            cut: build_point(1600),
        },
        log_configuration: LogConfiguration {
            generation: 19,
            members: build_members("log-1"),
            next_members: Some(build_members("log-2")),
            initial_incarnations: vec![Incarnation(20)],
            credentials_version: None,
            is_sealed: false,
            base: None,
        },
        compute_host: build_address("compute-1"),
        writer_generation: 21,
        fenced_generation: 9,
        lost_intervals: Vec::new(),
        continuation: None,
        promotion_lsn: None,
        upgrade: None,
        closure_renewal_count: 0,
        accepted_gap_end: None,
        successors: Vec::new(),
        protection: Default::default(),
        history_start: Default::default(),
        password_seed: None,
        lost_slots: Default::default(),
        manager: Authority::Tenant,
        previous_names: vec!["copy".to_owned()],
    };
    (branch.id, Arc::new(branch))
}

pub fn build_tenant(name: &str, is_deleted: bool) -> TenantRecord {
    TenantRecord {
        id: TenantId(22),
        name: name.to_owned(),
        version: 1,
        created_at: Timestamp(23),
        is_deleted,
        recoverable_since: None,
        template: TemplateId(24),
        postgres_major_version: types::MajorVersion::V15,
        password_key: Password("password".into()),
        tokens: [([25; 32], TokenScope::Tenant)].into(),
        token_generation: 26,
        cleanup_hold: None,
        reingest_count: 0,
        rewound_assignment: None,
        recent_operations: vec![
            (OperationId(41), None),
            (OperationId(42), Some(BranchId(2))),
        ],
        settings: ComputeSettings {
            allowed_addresses: Default::default(),
            read_verification: None,
            shared_buffers_bytes: Some(27),
            disk_budget_bytes: Some(28),
            memory_limit_bytes: Some(29),
            cpu_limit_millicores: Some(30),
            max_connections: Some(31),
            log_bytes_per_second: Some(32),
            page_reads_per_second: Some(33),
            idle_timeout: Some(Duration::from_secs(34)),
            early_lock_release: Some(false),
            logical_replication: false,
            replica_count: None,
            may_have_slots: false,
            unlogged_tables: Default::default(),
        },
        page_shards: vec![PageShard {
            node: build_address("page-1"),
            assignment_generation: 35,
            standby: None,
            displaced_owner: None,
        }],
        horizon_time: Timestamp(36),
        branches: BTreeMap::from([
            build_branch(1, BranchState::Live),
            build_branch(2, BranchState::Deleted { at: Timestamp(37) }),
            build_branch(3, BranchState::Purging { at: Timestamp(38) }),
        ]),
    }
}

/// Adds every field and variant that format version 3 introduced.
pub fn build_tenant_v3(name: &str, is_deleted: bool) -> TenantRecord {
    let mut tenant = build_tenant(name, is_deleted);
    let start = HistoryStart {
        time: Timestamp(50),
        lsn: Lsn(800),
    };
    let source = BranchId(1);
    let scopes = [
        TokenScope::Branches,
        TokenScope::CopiesOf {
            source,
            start,
            is_checked: false,
        },
    ];
    tenant
        .tokens
        .extend([[51; 32], [52; 32]].into_iter().zip(scopes));
    (tenant.cleanup_hold, tenant.reingest_count) = (Some(CleanupHold::Operator), 53);
    tenant.settings = ComputeSettings {
        allowed_addresses: AllowedAddresses::parse_list(&["10.0.0.0/8 2001:db8::/32".into()])
            .unwrap(),
        read_verification: Some(ReadVerification::Quorum),
        logical_replication: true,
        replica_count: Some(2),
        may_have_slots: true,
        unlogged_tables: UnloggedTables::Ephemeral,
        ..tenant.settings
    };
    let mut branches = tenant.branches.values_mut().map(Arc::make_mut);
    let [live, deleted, purging] = std::array::from_fn(|_| branches.next().unwrap());
    (live.protection, live.history_start) = (Protection::ReadOnly, start);
    (live.manager, live.password_seed) = (Authority::Token([52; 32]), Some(PasswordSeed(54 << 64)));
    live.closure_renewal_count = 55;
    live.lost_slots = LostSlots {
        continued: Some(Box::new((BranchId(2), LostSlots::new(56, None)))),
        ..LostSlots::new(57, Some(vec![("feed".into(), 58, "pgoutput".into())]))
    };
    live.lost_intervals = vec![LostInterval {
        start: Timestamp(59),
        end: Timestamp(60),
    }];
    live.upgrade = Some(upgrade::Upgrade {
        postgres_version: MajorVersion::V18,
        start_lsn: Lsn(800),
        end_lsn: Lsn(1600),
        commit_time: Timestamp(61),
    });
    live.successors = vec![Successor {
        host: build_address("compute-2"),
        designation: DesignationId {
            process_id: 62,
            number: 66,
        },
        writer_generation: 22,
    }];
    live.log_configuration.credentials_version = Some(63);
    live.log_configuration.is_sealed = true;
    (deleted.protection, deleted.continuation) = (Protection::Protected, Some(BranchId(1)));
    purging.log_configuration.base = Some(LogBase {
        lsn: Lsn(1600),
        term: Term(64),
        max_commit_time: Timestamp(65),
        writer_generation: 21,
    });
    tenant
}
