//! Which branch a reset copies, and how long the record remembers requests among resets.

use crate::{records::build_tenant, upgrades::plan_child};
use catalog::{
    Authority, ClientRequest, OperationId, PasswordSeed, Preconditions, Refusal, TenantRecord,
};
use types::{BranchId, Timestamp};

const MAIN: BranchId = BranchId(1);

fn apply_change(
    tenant: &mut TenantRecord,
    operation: u64,
    branch: BranchId,
    change: impl FnOnce(&mut TenantRecord) -> Result<(), Refusal>,
) {
    let request = ClientRequest {
        operation: OperationId(operation),
        authority: Authority::Tenant,
        expected: Preconditions::default(),
    };
    tenant.apply_once(&request, Some(branch), change).unwrap();
}

fn create_copy(tenant: &mut TenantRecord, id: u64, source: BranchId) -> BranchId {
    let new = plan_child(tenant, BranchId(id), source, 2400);
    apply_change(tenant, id, new.id, |it| it.add_branch(new));
    BranchId(id)
}

fn promote_copy(tenant: &mut TenantRecord, operation: u64, [copy, replaced]: [BranchId; 2]) {
    let (name, seed) = (format!("before-{operation}"), PasswordSeed(0));
    apply_change(tenant, operation, copy, |it| {
        it.promote_branch(OperationId(operation), copy, replaced, &name, seed)
    });
}

fn purge_branch(tenant: &mut TenantRecord, id: BranchId) {
    tenant.delete_branch(id, Timestamp(1)).unwrap();
    tenant.start_purges(Timestamp(2), Timestamp(2));
    tenant.finish_purge(id);
    assert!(tenant.get_branch(id).is_err());
}

fn find_source(tenant: &TenantRecord, id: BranchId) -> Result<BranchId, String> {
    match tenant.find_reset_source(&tenant.branches[&id]) {
        Err(Refusal::NoResetSource { reason, .. }) => Err(reason),
        source => Ok(source.unwrap().id),
    }
}

#[test]
fn a_purged_parent_is_not_replaced_by_the_grandparent() {
    let mut tenant = build_tenant("shop", false);
    let parent = create_copy(&mut tenant, 100, MAIN);
    let child = create_copy(&mut tenant, 101, parent);
    purge_branch(&mut tenant, parent);
    let expected = Err("has a parent that was deleted".to_owned());
    assert_eq!(find_source(&tenant, child), expected);
}

#[test]
fn a_parent_counts_as_replaced_only_by_a_later_promotion_that_stands() {
    let mut tenant = build_tenant("shop", false);
    let replaced = Err("has a parent that was replaced".to_owned());
    let [earlier, copy] = [100, 101].map(|id| create_copy(&mut tenant, id, MAIN));
    promote_copy(&mut tenant, 200, [copy, MAIN]);
    let later = create_copy(&mut tenant, 102, MAIN);
    assert_eq!(find_source(&tenant, earlier), replaced);
    assert_eq!(find_source(&tenant, later), Ok(MAIN));

    promote_copy(&mut tenant, 201, [MAIN, copy]);
    let latest = create_copy(&mut tenant, 103, MAIN);
    for id in [earlier, later, latest] {
        assert_eq!(find_source(&tenant, id), Ok(MAIN));
    }

    promote_copy(&mut tenant, 202, [copy, MAIN]);
    purge_branch(&mut tenant, copy);
    assert_eq!(find_source(&tenant, latest), replaced);
}

#[test]
fn a_request_is_remembered_after_999_resets() {
    let mut tenant = build_tenant("shop", false);
    let mut preview = create_copy(&mut tenant, 100, MAIN);
    apply_change(&mut tenant, 99, MAIN, |_| Ok(()));
    for index in 0..999 {
        let copy = create_copy(&mut tenant, 1000 + index, MAIN);
        promote_copy(&mut tenant, 2000 + index, [copy, preview]);
        purge_branch(&mut tenant, std::mem::replace(&mut preview, copy));
    }
    assert!(tenant.is_applied(OperationId(99)));
}
