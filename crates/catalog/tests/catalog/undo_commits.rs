//! A revocation finds every commit that its tokens have begun.

use crate::records::build_tenant;
use catalog::{Refusal, TokenScope};
use types::{BranchId, FormatVersion};

const TOKEN: [u8; 32] = [7; 32];
const ID: BranchId = BranchId(1);

#[test]
fn commit_precedes_the_revocation_or_is_refused() {
    let mut tenant = build_tenant("shop", false);
    tenant.tokens.insert(TOKEN, TokenScope::Tenant);
    for job_id in [1, 2, 2] {
        tenant.begin_undo_commit(ID, job_id, &TOKEN).unwrap();
    }
    tenant.revoke_tokens(FormatVersion::V4);
    let revoked = tenant.branches[&ID].clone();
    let refusal = tenant.begin_undo_commit(ID, 3, &TOKEN);
    assert!(matches!(refusal, Err(Refusal::RevokedToken)));
    tenant.end_undo_commit(ID, 1);
    let commits = tenant.branches[&ID].list_remaining_undo_commits(&revoked);
    assert_eq!(
        Vec::from_iter(commits.iter().map(|it| it.job_id)),
        [Some(2)]
    );
    for _ in 0..2 {
        tenant.revoke_undo_writers(ID, &commits);
        let expected = revoked.get_reserved_generation() + 1;
        assert_eq!(tenant.branches[&ID].writer_generation, expected);
    }
}

#[test]
fn displaced_commit_still_delays_a_revocation() {
    let mut tenant = build_tenant("shop", false);
    tenant.tokens.insert(TOKEN, TokenScope::Tenant);
    tenant.begin_undo_commit(ID, 0, &TOKEN).unwrap();
    let revoked = tenant.branches[&ID].clone();
    for job_id in 1..100 {
        tenant.begin_undo_commit(ID, job_id, &TOKEN).unwrap();
    }
    assert_eq!(tenant.branches[&ID].undo_commits.len(), 64);
    (1..100).for_each(|job_id| tenant.end_undo_commit(ID, job_id));
    let commits = tenant.branches[&ID].list_remaining_undo_commits(&revoked);
    assert_eq!(commits.len(), 1);
}
