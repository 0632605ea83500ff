//! Expires branches, advances horizons and removes the history below them.
//!
//! The order is fixed: flush and verify the layers through the cut, publish the horizon, verify what
//! the published pins add or what is no longer recent, and only then delete. Cleanup always acts on a
//! published record, never on the one that was proposed.

use crate::{
    Environment, assignments,
    calls::call_while_up,
    error::{Error, Result},
    fork, logs,
    records::{is_purging, iter_shards, map_branches},
    window::Retention,
};
use catalog::{BranchRecord, BranchState, Horizon, Refusal, TenantRecord};
use futures::future::try_join_all;
use rpc::page::{CollectGarbage, VerifyHorizon};
use std::{sync::Arc, time::Duration};
use types::{BranchId, Lsn, Timestamp};

const PAGE_NODE_TIMEOUT: Duration = Duration::from_secs(600);
/// A verification may read an epoch of the largest shard, and then rebuild it.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A tenant with less unexpired log than this is maintained only a few times per window.
const BUSY_LOG_BYTES_MIN: u64 = 64 << 20;
/// Less log than this after a branch's last commit does not justify a compute's start.
const TRAILING_LOG_BYTES_MIN: u64 = 8 << 20;

/// What one maintenance job found out about a branch.
pub struct Progress {
    branch: BranchId,
    horizon: Option<Horizon>,
    /// The size and the last commit time of the committed log above the horizon, if it has commits.
    unexpired: Option<(u64, Timestamp)>,
    /// Much log follows the last commit, which has expired. A horizon passes it only at another commit.
    needs_commit: bool,
    /// Damage keeps the horizon where it is.
    is_held: bool,
}

#[derive(Clone, Copy)]
pub struct CleanupTime {
    pub now: Timestamp,
    /// History before this instant may be removed.
    pub horizon_time: Timestamp,
}

pub struct HorizonAdvance {
    /// The published record.
    pub tenant: Arc<TenantRecord>,
    pub progress: Vec<Progress>,
    /// Why some branch's horizon did not advance.
    pub failure: Option<Error>,
}

pub fn iter_branches_needing_commit(progress: &[Progress]) -> impl Iterator<Item = BranchId> {
    let needing = progress.iter().filter(|each| each.needs_commit);
    needing.map(|each| each.branch)
}

pub fn iter_collectable_branches(tenant: &TenantRecord) -> impl Iterator<Item = &BranchRecord> {
    tenant
        .iter_branches()
        .filter(|branch| !is_purging(branch) && branch.horizon.cut.lsn > branch.start.lsn)
}

pub async fn read_cleanup_time(environment: &impl Environment) -> Result<CleanupTime> {
    let now = environment.get_trusted_time();
    let now = now.ok_or_else(|| Error::new_unavailable("no log node confirms the time"))?;
    // Read after `now`, so that a paused controller cannot apply an outdated window to a later time.
    let kept_window = Retention(environment.read_retention().await?.get_kept_window(now));
    let horizon_time = now - kept_window.get_cleanup_age();
    Ok(CleanupTime { now, horizon_time })
}

/// Publishes each branch's new horizon.
pub async fn advance_horizons(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    CleanupTime { now, horizon_time }: CleanupTime,
) -> Result<HorizonAdvance> {
    let tenant = assignments::fail_over(environment, tenant, None).await?;
    let kept = tenant.iter_branches().filter(|branch| !is_purging(branch));
    let results = map_branches(kept, |branch| {
        find_horizon(environment, &tenant, branch, horizon_time)
    })
    .await;
    // One failing branch must not stop the cleanup of the others.
    let failure = results
        .iter()
        .find_map(|result| result.as_ref().err().cloned());
    let progress: Vec<Progress> = results.into_iter().flatten().collect();
    let tenant = publish_horizons(environment, &tenant, &progress, horizon_time, now).await?;
    Ok(HorizonAdvance {
        tenant,
        progress,
        failure,
    })
}

/// Deletes the branches that have expired by `now`. The caller completes their fences.
pub async fn expire_branches(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    now: Timestamp,
) -> Result<Arc<TenantRecord>> {
    let list_expired = move |record: &TenantRecord| {
        let expired = record.iter_branches().filter(|branch| {
            branch.state == BranchState::Live && branch.expires_at.is_some_and(|time| time <= now)
        });
        Vec::from_iter(expired.map(|branch| branch.id))
    };
    if list_expired(&tenant).is_empty() {
        return Ok(tenant);
    }
    let deleted_at = environment.get_wall_time().max(now);
    let update = environment.update_tenant(&tenant, move |record| {
        // The user may have moved an expiry since the record was read.
        list_expired(record)
            .into_iter()
            .try_for_each(|id| record.delete_branch(id, deleted_at))
    });
    Ok(update.await?)
}

async fn find_horizon(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    time: Timestamp,
) -> Result<Progress> {
    let archived = logs::get_archived_position(environment, tenant, branch).await?;
    let (mut cut, mut horizon) = (branch.horizon.cut, None);
    let has_newer_commits = |cut: types::LogPoint| archived.max_commit_time > cut.max_commit_time;
    if has_newer_commits(cut) && time > branch.created_at.max(branch.horizon.time) {
        cut = fork::find_cut(
            environment,
            tenant,
            branch,
            time,
            archived.lsn,
            PAGE_NODE_TIMEOUT,
        )
        .await?;
    }
    let mut is_held = false;
    if cut.lsn > branch.horizon.cut.lsn {
        let pins = tenant.get_pins(branch.id);
        let problem = find_damage(environment, tenant, branch, cut.lsn, &pins).await?;
        is_held = problem.is_some();
        horizon = (!is_held).then_some(Horizon { time, cut });
    }
    Ok(Progress {
        branch: branch.id,
        horizon,
        is_held,
        unexpired: has_newer_commits(cut)
            .then_some((archived.lsn.bytes_since(cut.lsn), archived.max_commit_time)),
        needs_commit: !has_newer_commits(cut)
            && time > branch.created_at.max(cut.max_commit_time)
            && archived.lsn >= cut.lsn + TRAILING_LOG_BYTES_MIN
            && branch.state == BranchState::Live
            && !branch.is_promotion_pending
            && !logs::is_quorum_destroyed(environment, branch),
    })
}

/// Has every shard flush through `horizon` and verify the layers that replace the log below it.
/// Returns a problem that no shard could rebuild. Only `Ok(None)` allows cleanup to continue.
async fn find_damage(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    horizon: Lsn,
    pins: &[Lsn],
) -> Result<Option<String>> {
    let spec = tenant.build_branch_spec(branch);
    let verifications = iter_shards(tenant).map(|(shard, node)| {
        let request = VerifyHorizon {
            spec: spec.clone(),
            shard,
            horizon,
            pins: pins.to_vec(),
            age_max: environment.get_retention().get_verification_age_max(),
        };
        async move { call_while_up(environment, node, &request, VERIFICATION_TIMEOUT).await }
    });
    let reports = try_join_all(verifications).await?;
    let problem = reports.into_iter().flat_map(|it| it.problems).next();
    if let Some(problem) = &problem {
        metrics::counter!("bunting_controller_held_horizons_total").increment(1);
        let (tenant, branch) = (&tenant.name, &branch.name);
        tracing::error!(tenant, branch, problem, "damage holds the horizon");
    }
    Ok(problem)
}

async fn publish_horizons(
    environment: &impl Environment,
    tenant: &TenantRecord,
    progress: &[Progress],
    horizon_time: Timestamp,
    now: Timestamp,
) -> Result<Arc<TenantRecord>> {
    let horizons: Vec<_> = progress
        .iter()
        .filter_map(|each| Some((each.branch, each.horizon?)))
        .collect();
    let shard_count = tenant.page_shards.len();
    let update = environment.update_tenant(tenant, move |record| {
        // Shards that a split has added since were not verified.
        if record.page_shards.len() != shard_count {
            return Err(Refusal::Outdated);
        }
        if record.cleanup_hold.is_some() {
            return Ok(());
        }
        for (id, horizon) in &horizons {
            // A branch that another controller has purged needs no horizon.
            let _ = record.advance_horizon(*id, *horizon);
        }
        record.start_purges(horizon_time, now);
        Ok(())
    });
    Ok(update.await?)
}

/// `tenant` must be a published record, and `pins` its branch points in `branch`.
pub async fn collect_garbage(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    pins: Vec<Lsn>,
) -> Result<()> {
    // A child may have been added before the publication, and this call may come long after it.
    let horizon = branch.horizon.cut.lsn;
    if let Some(problem) = find_damage(environment, tenant, branch, horizon, &pins).await? {
        return Err(Error::new_unavailable(problem));
    }
    let spec = tenant.build_branch_spec(branch);
    let collections = iter_shards(tenant).map(|(shard, node)| {
        let request = CollectGarbage {
            spec: spec.clone(),
            shard,
            horizon: branch.horizon.cut,
            horizon_time: branch.horizon.time,
            pins: pins.clone(),
        };
        async move { call_while_up(environment, node, &request, PAGE_NODE_TIMEOUT).await }
    });
    let (collected, deleted) = futures::join!(
        try_join_all(collections),
        environment.delete_archive_below(tenant.get_key(branch), horizon)
    );
    collected?;
    metrics::counter!("bunting_controller_expired_log_objects_total").increment(deleted? as u64);
    Ok(())
}

pub fn choose_next_delay(
    environment: &impl Environment,
    tenant: &TenantRecord,
    progress: &[Progress],
    now: Timestamp,
) -> Option<Duration> {
    let retention = environment.get_retention();
    let (interval, age) = (
        retention.get_cleanup_interval(),
        retention.get_cleanup_age(),
    );
    let for_history = progress
        .iter()
        .filter_map(|each| match (each.unexpired, each.horizon) {
            _ if each.is_held => Some(interval),
            (Some((byte_count, _)), _) if byte_count >= BUSY_LOG_BYTES_MIN => Some(interval),
            (Some((_, last_commit)), _) => {
                Some((last_commit + age).duration_since(now).min(age / 4))
            }
            // The collection at the last horizon is repeated.
            (None, Some(_)) => Some(interval),
            (None, None) => each.needs_commit.then_some(interval),
        });
    let parents: std::collections::BTreeSet<_> = tenant
        .iter_branches()
        .filter_map(|branch| branch.parent)
        .collect();
    let for_deletions = tenant
        .iter_branches()
        .filter_map(|branch| match branch.state {
            BranchState::Deleted { at } if !parents.contains(&branch.id) => {
                Some((at + age).duration_since(now))
            }
            BranchState::Purging { .. } => Some(Duration::ZERO),
            _ => None,
        });
    for_history
        .chain(for_deletions)
        .min()
        .map(|delay| delay.max(interval))
}
