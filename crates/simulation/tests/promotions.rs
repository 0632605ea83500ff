//! An order of concurrent promotions that few seeds reach.

use catalog::{OperationId, PasswordSeed};
use control_protocol::closed_branches::has_stayed_closed;
use simulation::fixture::{
    LOG_KEY, LOG_START, build_configuration, build_new_branch, build_tenant,
};
use types::BranchId;

#[test]
fn branch_that_other_promotions_rename_and_close_has_not_stayed_closed() {
    let (mut record, main, copy) = (build_tenant(), LOG_KEY.branch, BranchId(77));
    let configuration = build_configuration(1, &[0, 1, 2], None);
    record
        .add_branch(build_new_branch(copy, Some(main), LOG_START, configuration))
        .unwrap();
    record.close_branch(main).unwrap();
    let fenced = record.clone();
    assert!(has_stayed_closed(&fenced, &record, main));

    // No fence is recorded, but a route can reach the branch under its new name.
    record
        .promote_branch(OperationId(9), copy, main, "replaced", PasswordSeed(0))
        .unwrap();
    assert!(record.get_branch(main).unwrap().admits_clients());
    record.close_branch(main).unwrap();
    assert!(!has_stayed_closed(&fenced, &record, main));
}
