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
/// Also returns the dropped changes.
fn recover_lineage(
    ranges: &[(u64, u64)],
    complete_until: Option<Timestamp>,
    change: impl FnOnce(&mut TenantRecord),
) -> (TenantRecord, Vec<String>) {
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
            promotion: None,
            password_seed: Some(PasswordSeed(number.into())),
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
    change(&mut tenant);
    let dropped = tenant.drop_unsupported_changes(&mut ends, |_, _| true, RECOVERY.started_at);
    tenant.continue_branches(RECOVERY, &ends);
    assert!(tenant.is_recovered_by(RECOVERY) && !tenant.has_active_log());
    assert!(!tenant.iter_branches().any(BranchRecord::is_recoverable));
    (tenant, dropped)
}

fn get_origin(tenant: &TenantRecord, name: &str) -> (Option<BranchId>, Lsn) {
    let branch = tenant.find_live_branch(name).unwrap();
    (branch.parent, branch.start.lsn)
}

#[test]
fn each_branch_continues_under_a_new_id_with_its_source_and_its_creation() {
    let (tenant, _) = recover_lineage(&[(800, 2000), (1600, 1600)], None, |_| {});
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
fn descendants_of_a_missing_branch_point_are_dropped_with_their_tokens() {
    let ranges = [(800, 2000), (2400, 3200), (2800, 4000)];
    let (tenant, dropped) = recover_lineage(&ranges, Some(Timestamp(500)), |tenant| {
        tenant.tokens.clear();
        for (number, source, lsn) in [(1, 1, 2000), (2, 1, 2008), (3, 2, 2400)] {
            let (time, lsn) = (Timestamp(10), Lsn(lsn));
            let (source, start) = (BranchId(source), HistoryStart { time, lsn });
            (tenant.tokens).insert(
                [number; 32],
                TokenScope::CopiesOf {
                    source,
                    start,
                    is_checked: false,
                },
            );
        }
    });
    assert_eq!(dropped.len(), 4, "{dropped:?}");
    assert_eq!(Vec::from_iter(tenant.tokens.keys()), [&[1; 32]]);
    for name in ["branch-2", "branch-3"] {
        assert!(tenant.find_live_branch(name).is_err());
    }
    let branch = tenant.find_live_branch("branch-1").unwrap();
    let is_lost = |time| branch.find_lost_interval(Timestamp(time)).is_some();
    assert_eq!(
        [500, 501, 900, 901].map(is_lost),
        [false, true, true, false]
    );
    assert_eq!(tenant.get_pins(BranchId(1)), [Lsn(2000)]);
    assert!(tenant.get_pins(BranchId(2)).is_empty());
}

#[test]
fn promotion_stays_only_with_its_branch_point_and_its_log() {
    // The start of the copy, the log that its promotion relies on, and where the name continues.
    for (start, promotion_lsn, expected) in [
        (1600, 3200, (Some(BranchId(2)), Lsn(3200))),
        (1600, 3208, (Some(BranchId(1)), Lsn(2000))),
        (2400, 3200, (Some(BranchId(1)), Lsn(2000))),
    ] {
        let (tenant, dropped) = recover_lineage(&[(800, 2000), (start, 3200)], None, |tenant| {
            let (name, [replaced, promoted]) =
                ("branch-1-before-20270106T142355Z", [1, 2].map(BranchId));
            let promotion =
                tenant.promote_branch(OperationId(9), promoted, replaced, name, PasswordSeed(9));
            promotion.unwrap();
            (tenant.raise_promotion_lsn(promoted, Some(Lsn(promotion_lsn)))).unwrap();
        });
        assert_eq!(get_origin(&tenant, "branch-1"), expected);
        let holder = tenant.find_live_branch("branch-1").unwrap();
        let is_kept = expected.0 == Some(BranchId(2));
        assert_eq!(
            [dropped.is_empty(), holder.lost_intervals.is_empty()],
            [is_kept; 2]
        );
        let live = tenant
            .iter_branches()
            .filter(|it| it.state == BranchState::Live);
        let password_holders = live.filter(|it| it.password_seed == Some(PasswordSeed(1)));
        assert_eq!(Vec::from_iter(password_holders), [holder]);
        assert!(tenant.iter_branches().all(|it| it.promotion_lsn.is_none()));
    }
}

#[test]
fn dropped_promotion_returns_a_name_that_has_the_infix_of_replaced_names() {
    let name = "staging-before-release";
    let (tenant, dropped) = recover_lineage(&[(800, 2000), (1600, 3200)], None, |tenant| {
        let [replaced, promoted] = [1, 2].map(BranchId);
        Arc::make_mut(tenant.branches.get_mut(&replaced).unwrap()).name = name.to_owned();
        let replaced_name = format!("{name}-before-20270106T142355Z-2");
        let seed = PasswordSeed(9);
        (tenant.promote_branch(OperationId(9), promoted, replaced, &replaced_name, seed)).unwrap();
        (tenant.raise_promotion_lsn(promoted, Some(Lsn(3208)))).unwrap();
    });
    assert_eq!(get_origin(&tenant, name), (Some(BranchId(1)), Lsn(2000)));
    let holder = tenant.find_live_branch(name).unwrap();
    assert_eq!(holder.password_seed, Some(PasswordSeed(1)));
    assert_eq!(dropped.len(), 2, "{dropped:?}");
}
