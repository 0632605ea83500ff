//! Lets a controller without the object store prove that the tokens of its cached record are not revoked.
//!
//! A revocation succeeds only once the log quorum of each branch has its mark or a later fence. So the
//! quorum of any branch that is live in an earlier record shows that the record is outdated.

use crate::{Environment, computes, error::Result, fences, logs, records::try_for_each_branch};
use catalog::{BranchRecord, BranchState, Refusal, TenantRecord};
use futures::{StreamExt, stream::FuturesUnordered};
use rpc::succession::AttestDesignation;
use std::time::Duration;
use types::Attestation;

/// One log suffices. The others cover those that have no quorum, or a new writer generation.
const QUERIED_LOG_COUNT: usize = 3;
const HOST_TIMEOUT: Duration = Duration::from_secs(1);

/// Must precede the success of the revocation that `tenant` holds.
pub async fn store_revocation(environment: &impl Environment, tenant: &TenantRecord) -> Result<()> {
    let fence = |branch| fences::fence_if_needed(environment, tenant, branch);
    try_for_each_branch(tenant.iter_branches(), fence).await?;
    let live_branches = tenant
        .iter_branches()
        .filter(|it| it.state == BranchState::Live);
    try_for_each_branch(live_branches, async |branch| {
        computes::store_rotation_mark(environment, tenant, branch).await
    })
    .await
}

/// Returns true only if no revocation that `tenant` lacks, and no deletion of it, has succeeded before the call.
pub async fn confirm_tokens(environment: &impl Environment, tenant: &TenantRecord) -> bool {
    let mut checks = FuturesUnordered::new();
    for branch in tenant.iter_branches() {
        if branch.state == BranchState::Live
            && !branch.log_configuration.is_sealed
            && checks.len() < QUERIED_LOG_COUNT
        {
            checks.push(check_log(environment, tenant, branch));
        }
    }
    while let Some(result) = checks.next().await {
        if result.is_ok() {
            return true;
        }
    }
    false
}

async fn check_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let head = logs::resolve_head(environment, tenant, branch).await?;
    if head.configuration_generation > branch.log_configuration.generation {
        return Err(Refusal::Outdated.into());
    }
    let generation = head.term.get_writer_generation();
    if generation <= branch.writer_generation {
        return Ok(());
    }
    // A deletion can reuse the generation of a successor, unless that one has campaigned.
    let mut successors = branch.successors.iter();
    let successor = successors.find(|it| it.writer_generation == generation);
    let successor = successor.ok_or(Refusal::Outdated)?;
    let request = AttestDesignation {
        key: head.key,
        designation: successor.designation,
        retires: false,
    };
    match environment
        .send_request(&successor.host, &request, HOST_TIMEOUT)
        .await?
    {
        Attestation::Used => Ok(()),
        _ => Err(Refusal::Outdated.into()),
    }
}
