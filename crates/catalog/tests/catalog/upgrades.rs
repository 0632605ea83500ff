//! No branch starts within an upgrade.

use crate::records::{build_point, build_tenant};
use catalog::{
    Authority, NewBranch, OperationId, PasswordSeed, RecoveredEnd, Recovery, Refusal, TenantRecord,
};
use types::{BranchId, Lsn, MajorVersion, Timestamp, upgrade::Upgrade};

const COPY: BranchId = BranchId(100);
const START_LSN: u64 = 1 << 40;
const END_LSN: u64 = START_LSN + 800;

pub fn plan_child(tenant: &TenantRecord, id: BranchId, parent: BranchId, lsn: u64) -> NewBranch {
    let source = &tenant.branches[&parent];
    NewBranch {
        id,
        operation: OperationId(id.0),
        name: format!("copy-{id}"),
        created_at: Timestamp(1),
        expires_at: None,
        source: Some(parent),
        parent: Some(parent),
        start: build_point(lsn),
        restored_time: None,
        log_configuration: source.log_configuration.clone(),
        compute_host: source.compute_host.clone(),
        password_seed: PasswordSeed(0),
        manager: Authority::Tenant,
    }
}

/// Also returns the upgraded branch's name.
fn build_upgraded_tenant() -> (TenantRecord, String) {
    let (mut tenant, main) = (build_tenant("shop", false), BranchId(1));
    let name = tenant.branches[&main].name.clone();
    let upgrade = Upgrade {
        postgres_version: MajorVersion::V18,
        start_lsn: Lsn(START_LSN),
        end_lsn: Lsn::MAX,
        commit_time: Timestamp(1),
    };
    let new = plan_child(&tenant, COPY, main, START_LSN);
    tenant.add_upgrade_copy(new, upgrade, Timestamp(1)).unwrap();
    assert!(!tenant.branches[&COPY].is_recoverable());
    let (operation, seed) = (OperationId(7), PasswordSeed(1));
    let completion = tenant.complete_upgrade(operation, [COPY, main], Lsn(END_LSN), "before", seed);
    completion.unwrap();
    (tenant, name)
}

#[test]
fn a_copy_has_the_version_of_its_branch_point() {
    for (lsn, expected) in [
        (START_LSN, Ok(MajorVersion::V15)),
        (START_LSN + 8, Err(Refusal::UnfinishedUpgrade)),
        (END_LSN, Ok(MajorVersion::V18)),
    ] {
        let ((mut tenant, _), id) = (build_upgraded_tenant(), BranchId(101));
        let result = tenant.add_branch(plan_child(&tenant, id, COPY, lsn));
        let version = result.map(|()| tenant.get_postgres_version(&tenant.branches[&id]));
        assert_eq!(version, expected);
    }
}

#[test]
fn a_backup_with_part_of_an_upgrade_recovers_the_state_before_it() {
    for (lsn, expected) in [
        (START_LSN + 8, (Lsn(START_LSN), MajorVersion::V15)),
        (END_LSN, (Lsn(END_LSN), MajorVersion::V18)),
    ] {
        let (mut tenant, name) = build_upgraded_tenant();
        let branches = tenant.iter_branches().filter(|it| it.needs_continuation());
        let ends = branches.map(|branch| {
            let end = RecoveredEnd {
                point: build_point(if branch.id == COPY { lsn } else { START_LSN }),
                complete_until: None,
            };
            (branch.id, end)
        });
        let recovery = Recovery {
            epoch: 2,
            started_at: Timestamp(9),
        };
        let mut ends = ends.collect();
        tenant.drop_unsupported_changes(&mut ends, |_, _| true, recovery.started_at);
        tenant.continue_branches(recovery, &ends);
        let branch = tenant.find_live_branch(&name).unwrap();
        assert_eq!(
            (branch.start.lsn, tenant.get_postgres_version(branch)),
            expected
        );
    }
}
