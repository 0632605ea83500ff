//! Ends the undos that had begun to commit before their token was revoked.

use crate::{
    Environment, assignments, computes,
    error::Result,
    fences, logs,
    records::{is_purging, map_branches},
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use rpc::compute::StopMode;
use std::{sync::Arc, time::Duration};

/// After this time, the branch's compute is restarted.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once each undo commit in `tenant`, which holds a revocation, is complete or can never complete.
pub async fn end_undo_commits(environment: &impl Environment, tenant: &TenantRecord) -> Result<()> {
    let branches = tenant.iter_branches();
    let branches = branches.filter(|it| !it.undo_commits.is_empty() && !is_purging(it));
    let deadline = environment.get_monotonic_time() + COMMIT_TIMEOUT;
    let results = map_branches(branches, |branch| {
        end_branch_commits(environment, &tenant.name, branch, deadline)
    });
    results.await.into_iter().collect()
}

async fn end_branch_commits(
    environment: &impl Environment,
    name: &str,
    branch: &BranchRecord,
    deadline: Duration,
) -> Result<()> {
    let id = branch.id;
    let (tenant, commits) = loop {
        let tenant = environment.get_current_tenant(name).await?;
        let current = tenant.branches.get(&id).filter(|it| !is_purging(it));
        let commits = current.map_or(Vec::new(), |it| it.list_remaining_undo_commits(branch));
        if commits.is_empty() {
            return Ok(());
        } else if environment.get_monotonic_time() >= deadline {
            break (tenant, commits);
        }
        environment.sleep_for(POLL_INTERVAL).await;
    };
    tracing::warn!(branch = %id, "ending the writer of a revoked token's undo, whose commit has no known outcome");
    fences::schedule_fences(environment, name).await?;
    let current = tenant.get_branch(id)?;
    if (commits.iter()).any(|it| it.writer_generation >= current.writer_generation) {
        // The fence does not need this, but its clean stop would wait for a paused backend.
        let _ = computes::stop_compute(environment, &tenant, current, StopMode::Kill).await;
    }
    let revoked_commits = commits.clone();
    let revocation = environment.update_tenant(&tenant, move |record| {
        record.revoke_undo_writers(id, &revoked_commits);
        Ok(())
    });
    let tenant = revocation.await?;
    fences::revoke_writer(environment, &tenant, id).await?;
    let branch = tenant.get_branch(id)?;
    if branch.state == BranchState::Live && !logs::is_quorum_destroyed(environment, branch) {
        // A commit record that only one log node has stays undecided until a later writer has started.
        let start = |tenant: Arc<TenantRecord>| async move {
            computes::start_compute(environment, &tenant, id).await
        };
        assignments::run_with_failover(environment, tenant.clone(), Some(id), start).await?;
    }
    let removal = environment.update_tenant(&tenant, move |record| {
        record.remove_undo_commits(id, |commit| commits.contains(commit));
        Ok(())
    });
    Ok(removal.await.map(drop)?)
}
