//! The derivation of owner passwords.

use catalog::*;
use types::BranchId;

use crate::records::build_tenant;

/// Issued URLs contain the results, so they must never change.
#[test]
fn derivation_is_stable() {
    let tenant = build_tenant("shop", false);
    let mut branch = tenant.get_branch(BranchId(1)).unwrap().clone();
    assert_eq!(tenant.derive_password(&branch).0, "password");
    branch.password_seed = Some(PasswordSeed(1));
    assert_eq!(
        tenant.derive_password(&branch).0,
        "37e967c5d5c6ceef69b3a1c7a91de70f"
    );
}
