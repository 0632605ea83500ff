//! The change that a recovery from a backup makes to a record.

use std::{collections::BTreeMap, sync::Arc};

use catalog::*;
use types::*;

use crate::records::{build_point, build_tenant};

const RECOVERY: Recovery = Recovery {
    epoch: 7,
    started_at: Timestamp(900),
};

/// Each entry has a branch's start and the end of its log. Each branch is a child of the previous one.
fn recover_lineage(ranges: &[(u64, u64)], complete_until: Option<Timestamp>) -> TenantRecord {
    let mut tenant = build_tenant("shop", false);
    let template = BranchRecord::clone(tenant.iter_branches().next().unwrap());
    tenant.branches.clear();
    let mut ends = BTreeMap::new();
    for (number, &(start, end)) in (1..).zip(ranges) {
        let parent = (number > 1).then(|| BranchId(number - 1));
        let mut branch = BranchRecord {
            id: BranchId(number),
            name: format!("branch-{number}"),
            state: BranchState::Live,
            creation: OperationId(number),
            source: parent,
            parent,
            start: build_point(start),
            ..template.clone()
        };
        branch.horizon.cut = branch.start;
        let point = build_point(end);
        let end = RecoveredEnd {
            point,
            complete_until,
        };
        ends.insert(branch.id, end);
        tenant.branches.insert(branch.id, Arc::new(branch));
    }
    tenant.continue_branches(RECOVERY, &ends);
    assert!(tenant.is_recovered_by(RECOVERY) && !tenant.has_active_log());
    assert!(!tenant.iter_branches().any(BranchRecord::is_recoverable));
    tenant
}

fn get_origin(tenant: &TenantRecord, name: &str) -> (Option<BranchId>, Lsn) {
    let branch = tenant.find_live_branch(name).unwrap();
    (branch.parent, branch.start.lsn)
}

#[test]
fn each_branch_continues_under_a_new_id_with_its_source_and_its_creation() {
    let tenant = recover_lineage(&[(800, 2000), (1600, 1600)], None);
    assert_eq!(
        get_origin(&tenant, "branch-1"),
        (Some(BranchId(1)), Lsn(2000))
    );
    assert_eq!(
        get_origin(&tenant, "branch-2"),
        (Some(BranchId(1)), Lsn(1600))
    );
    let [first, second] = ["branch-1", "branch-2"].map(|it| tenant.find_live_branch(it).unwrap());
    assert_eq!(second.source, Some(first.id));
    assert_eq!(tenant.find_created_branch(OperationId(2)), Some(second));
    assert!(first.lost_intervals.is_empty() && !first.is_fence_pending());
}

#[test]
fn descendants_of_a_missing_branch_point_continue_at_the_last_recovered_position() {
    let ranges = [(800, 2000), (2400, 3200), (2800, 4000)];
    let tenant = recover_lineage(&ranges, Some(Timestamp(500)));
    for name in ["branch-2", "branch-3"] {
        assert_eq!(get_origin(&tenant, name), (Some(BranchId(1)), Lsn(2000)));
        let branch = tenant.find_live_branch(name).unwrap();
        let is_lost = |time| branch.find_lost_interval(Timestamp(time)).is_some();
        assert_eq!(
            [500, 501, 900, 901].map(is_lost),
            [false, true, true, false]
        );
    }
    assert_eq!(tenant.get_pins(BranchId(1)), [Lsn(2000)]);
    assert!(tenant.get_pins(BranchId(2)).is_empty());
}
