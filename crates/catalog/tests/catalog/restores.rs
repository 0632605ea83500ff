//! One instant has one cut.

use crate::records::{build_point, build_tenant};
use catalog::{Authority, CutBound, FoundCut, NewBranch, OperationId, PasswordSeed, Refusal};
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

fn build_cut(time: i64, lsn: u64, is_final: bool) -> FoundCut {
    let (time, lsn) = (Timestamp(time), Lsn(lsn));
    FoundCut {
        branch: BranchId(1),
        cut: CutBound {
            time,
            lsn,
            is_final,
            searched_lsn: lsn,
        },
        used_bound: None,
        used_last_bound: None,
        redundant_bound: None,
    }
}

#[test]
fn recorded_cut_bounds_its_instant_and_earlier_ones() {
    let mut tenant = build_tenant("shop", false);
    tenant.record_cut(&build_cut(50, 2400, false)).unwrap();
    tenant.record_cut(&build_cut(60, 4000, false)).unwrap();
    let branch = &tenant.branches[&BranchId(1)];
    let limits =
        [40, 50, 51, 61].map(|time| branch.find_cut_bound(Timestamp(time)).map(|lsn| lsn.0));
    assert_eq!(limits, [Some(2400), Some(2400), Some(4000), None]);
    // These searches ran beside those two, with a record that had no bound.
    for (cut, is_accepted) in [
        (build_cut(50, 2400, false), true),
        (build_cut(50, 3200, true), false),
        (build_cut(40, 3200, true), false),
        (build_cut(55, 3200, true), true),
        (build_cut(55, 3200, false), false),
        (build_cut(61, 3200, false), false),
    ] {
        let mut changed = tenant.clone();
        assert_eq!(changed.record_cut(&cut).is_ok(), is_accepted, "{cut:?}");
        assert_eq!(changed, tenant);
    }
}

#[test]
fn bound_stays_only_if_a_commit_may_have_come_late() {
    let mut tenant = build_tenant("shop", false);
    let checked = FoundCut {
        redundant_bound: Some(build_cut(53, 3200, false).cut),
        ..build_cut(54, 4000, false)
    };
    for (cut, expected_times) in [
        (build_cut(51, 2400, true), &[51][..]),
        (build_cut(52, 3200, false), &[52]),
        (build_cut(53, 3200, false), &[53]),
        (checked, &[54]),
        (build_cut(55, 4800, false), &[54, 55]),
    ] {
        tenant.record_cut(&cut).unwrap();
        let bounds = tenant.branches[&BranchId(1)].cut_bounds.iter();
        assert_eq!(Vec::from_iter(bounds.map(|it| it.time.0)), expected_times);
    }
}
