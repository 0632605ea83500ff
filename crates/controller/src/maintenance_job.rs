//! One maintenance job of a tenant: its unfinished work, and then its cleanup.

use crate::{Controller, history_leases, promotion, purge, trailing_log};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, Storage, computes,
    error::{Error, Result},
    fences,
    records::map_branches,
    retention,
};
use quick_cache::sync::Cache;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use types::{BranchKey, Lsn, Timestamp};

const PASSWORD_RETRY_DELAY_MIN: Duration = Duration::from_secs(10);
const WINDOWS_PER_IDLE_COLLECTION: u32 = 4;
const TRACKED_COLLECTIONS_MAX: usize = 200_000;

/// Each branch's last garbage collection by this controller. Losing one only repeats it.
pub struct Collections(Cache<BranchKey, Collection>);

#[derive(Clone, Copy)]
struct Collection {
    /// Below one horizon, pins are only ever removed, so their number identifies them.
    inputs: (Lsn, usize),
    /// A page node that crashed has left deletions undone, so each collection is repeated once.
    is_repeated: bool,
    finished_at: Instant,
}

impl Default for Collections {
    fn default() -> Self {
        Self(Cache::new(TRACKED_COLLECTIONS_MAX))
    }
}

/// Deletes the branches that have expired by `now`, and completes promotions and fences. After an
/// outer error, the job must stay due.
pub async fn complete_urgent_work(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    now: Timestamp,
) -> Result<Result<()>> {
    // A fence must not wait for a catalog write.
    let result = complete_recorded_work(controller, tenant.clone(), now).await;
    // The write for which this job was stored may not have arrived yet.
    let tenant = controller.catalog.wait_for_writes(&tenant).await?;
    if tenant.is_deleted {
        // The repeated job completes the deletion.
        return Err(catalog::Refusal::Outdated.into());
    }
    refresh_passwords(controller, &tenant).await?;
    Ok(match result {
        Ok(()) => complete_recorded_work(controller, tenant, now).await,
        failure => failure,
    })
}

/// Stores another job if a registered host is silent. The delay grows with the time that it has been down.
async fn refresh_passwords(controller: &Controller, tenant: &TenantRecord) -> Result<()> {
    let branches = Vec::from_iter(tenant.iter_branches());
    let silent_hosts = computes::refresh_passwords(controller, tenant, branches).await;
    let topology = controller.get_topology();
    let down_time = silent_hosts
        .iter()
        .filter_map(|host| Some(topology.find_node(&host.name)?.down_time))
        .min();
    match down_time {
        Some(time) => {
            controller
                .schedule_maintenance_after(&tenant.name, (time / 4).max(PASSWORD_RETRY_DELAY_MIN))
                .await
        }
        None => Ok(()),
    }
}

async fn complete_recorded_work(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    now: Timestamp,
) -> Result<()> {
    let tenant = retention::expire_branches(controller, tenant, now).await?;
    let fenced = fences::complete_fences(controller, &tenant).await;
    promotion::complete_promotions(controller, &tenant)
        .await
        .and(fenced)
}

/// Returns the delay until the next job, if one is needed.
pub async fn apply_retention(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
) -> Result<Option<Duration>> {
    if tenant.cleanup_hold.is_some() {
        metrics::counter!("bunting_controller_held_cleanups_total").increment(1);
        tracing::info!(tenant = tenant.name, "a hold stops the cleanup");
        return Ok(Some(controller.get_retention().get_cleanup_interval()));
    }
    let mut time = retention::read_cleanup_time(controller).await?;
    // A lease that is written after this listing keeps only later history than `time` removes.
    if let Some(kept) = history_leases::find_kept_time(controller, tenant.id, time.now).await? {
        time.horizon_time = time.horizon_time.min(kept);
    }
    let advance = retention::advance_horizons(controller, tenant, time).await?;
    let (tenant, mut failure) = (advance.tenant, advance.failure);
    let (_, purged) = tokio::join!(
        collect_branches(controller, &tenant, &mut failure),
        purge::purge_branches(controller, &tenant)
    );
    let purged = purged?;
    if purged.branches.len() < tenant.branches.len() {
        collect_branches(controller, &purged, &mut failure).await;
    }
    trailing_log::commit_empty_transactions(controller, &purged, &advance.progress).await;
    let delay = retention::choose_next_delay(controller, &purged, &advance.progress, time.now);
    failure.map_or(Ok(delay), Err)
}

async fn collect_branches(
    controller: &Controller,
    tenant: &TenantRecord,
    failure: &mut Option<Error>,
) {
    let cleaned = retention::iter_collectable_branches(tenant);
    let results = map_branches(cleaned, |branch| {
        collect_if_changed(controller, tenant, branch)
    })
    .await;
    if failure.is_none() {
        *failure = results.into_iter().find_map(Result::err);
    }
}

/// A collection opens the branch on its page nodes, which an idle branch should be spared.
async fn collect_if_changed(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let (key, pins, horizon) = (
        tenant.get_key(branch),
        tenant.get_pins(branch.id),
        branch.horizon.cut.lsn,
    );
    let inputs = (horizon, pins.partition_point(|pin| *pin < horizon));
    let previous = controller
        .collections
        .0
        .get(&key)
        .filter(|it| it.inputs == inputs);
    let window = controller.get_retention().0;
    if previous.is_some_and(|it| {
        it.is_repeated && it.finished_at.elapsed() < window * WINDOWS_PER_IDLE_COLLECTION
    }) {
        return Ok(());
    }
    retention::collect_garbage(controller, tenant, branch, pins).await?;
    let collection = Collection {
        inputs,
        is_repeated: previous.is_some(),
        finished_at: Instant::now(),
    };
    controller.collections.0.insert(key, collection);
    Ok(())
}
