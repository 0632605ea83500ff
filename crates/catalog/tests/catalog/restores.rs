//! One instant has one cut.

use crate::records::{build_point, build_tenant};
use catalog::{Authority, NewBranch, OperationId, PasswordSeed, Refusal};
use types::{BranchId, Lsn, Timestamp};

#[test]
fn refuses_another_cut_for_a_restored_instant() {
    let mut tenant = build_tenant("shop", false);
    let source = tenant.branches[&BranchId(1)].clone();
    let mut restore = |id, time, lsn| {
        tenant.add_branch(NewBranch {
            id: BranchId(id),
            operation: OperationId(id),
            name: format!("copy-{id}"),
            created_at: Timestamp(time),
            expires_at: None,
            source: Some(source.id),
            parent: Some(source.id),
            start: build_point(lsn),
            restored_time: Some(Timestamp(time)),
            log_configuration: source.log_configuration.clone(),
            compute_host: source.compute_host.clone(),
            password_seed: PasswordSeed(0),
            manager: Authority::Tenant,
        })
    };
    restore(101, 50, 2400).unwrap();
    assert!(matches!(restore(102, 50, 3200), Err(Refusal::Outdated)));
    restore(103, 50, 2400).unwrap();
    restore(104, 51, 3200).unwrap();
    assert_eq!(
        tenant.find_restored_cut(source.id, Timestamp(50)),
        Some(Lsn(2400))
    );
}
