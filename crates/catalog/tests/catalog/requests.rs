//! The checks that a client's request repeats inside its write.

use catalog::{Authority, ClientRequest, OperationId, Preconditions, Refusal, TenantRecord};

use crate::records::build_tenant;

fn apply_request(
    tenant: &mut TenantRecord,
    id: u64,
    expected: Preconditions,
) -> Result<(), Refusal> {
    let request = ClientRequest {
        operation: OperationId(id),
        authority: Authority::Tenant,
        expected,
    };
    tenant.apply_once(&request, None, |_| Ok(()))
}

#[test]
fn forgotten_request_is_not_applied_again() {
    let mut tenant = build_tenant("live", false);
    let expected = Preconditions {
        last_operation: Some(tenant.get_last_operation()),
        ..Default::default()
    };
    apply_request(&mut tenant, 100, expected).unwrap();
    for id in 101..4000 {
        apply_request(&mut tenant, id, Preconditions::default()).unwrap();
    }
    assert_eq!(
        apply_request(&mut tenant, 100, expected),
        Err(Refusal::Outdated)
    );
}

#[test]
fn revoked_token_completes_only_the_requests_that_were_applied() {
    let mut tenant = build_tenant("live", false);
    let expected = Preconditions {
        token: tenant.tokens.keys().next().copied(),
        ..Default::default()
    };
    apply_request(&mut tenant, 100, expected).unwrap();
    tenant.revoke_tokens(types::FormatVersion::NEWEST);
    assert_eq!(apply_request(&mut tenant, 100, expected), Ok(()));
    assert_eq!(
        apply_request(&mut tenant, 101, expected),
        Err(Refusal::RevokedToken)
    );
}
