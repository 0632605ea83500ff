//! Runs each tenant's background work when the catalog's schedule says that it is due.

use crate::{
    Controller, archived_positions::PositionSchedule, maintenance_job, purge::record_purge_failure,
    tenant_deletion,
};
use api::ErrorCode;
use boot_clock::BootInstant;
use catalog::{MaintenanceJob, Refusal};
use control_protocol::{
    Clock, ClusterView, Storage, computes,
    error::{Error, Result},
    fences::{FENCE_MAINTENANCE_DELAY, needs_fence},
    placement::compute_hash,
};
use futures::StreamExt;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::Semaphore;
use types::{CLOCK_SKEW_MAX, Timestamp};

const POLL_INTERVAL_MAX: Duration = Duration::from_secs(2);
const ACTIVITY_POLL_INTERVAL_MAX: Duration = Duration::from_secs(30);
const CONCURRENT_JOBS_MAX: usize = 32;
const CONCURRENT_URGENT_JOBS_MAX: usize = 128;
const CHANGE_ATTEMPT_COUNT_MAX: u32 = 3;
/// Until a failed fence is repeated, a revoked writer can commit.
const FENCE_RETRY_DELAY: Duration = Duration::from_secs(3);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);

/// Expiries, fences, promotions and deletions are urgent, and wait for no cleanup.
struct JobQueue {
    started_jobs: Mutex<HashSet<MaintenanceJob>>,
    /// The tenants whose cleanup runs or waits for a permit.
    cleaned_tenants: Mutex<BTreeSet<String>>,
    urgent_permits: Semaphore,
    cleanup_permits: Semaphore,
}

pub async fn run_maintenance(controller: Arc<Controller>) {
    tasks::spawn_critical_loop(
        "cleanup scheduling",
        schedule_active_tenants(controller.clone()),
    );
    tasks::spawn_critical_loop(
        "the purge loop",
        crate::purge::purge_deleted_tenants(controller.clone()),
    );
    tasks::spawn_critical_loop(
        "the erasure of journals",
        crate::journal_erasures::deliver_erasures(controller.clone()),
    );
    let queue = Arc::new(JobQueue {
        started_jobs: Mutex::default(),
        cleaned_tenants: Mutex::default(),
        urgent_permits: Semaphore::new(CONCURRENT_URGENT_JOBS_MAX),
        cleanup_permits: Semaphore::new(CONCURRENT_JOBS_MAX),
    });
    loop {
        let interval = controller.get_retention().get_cleanup_interval();
        tokio::time::sleep(interval.min(POLL_INTERVAL_MAX)).await;
        for (name, mut jobs) in find_due_jobs(&controller).await {
            jobs.retain(|job| queue.started_jobs.lock().insert(job.clone()));
            if jobs.is_empty() {
                continue;
            }
            let (controller, queue) = (controller.clone(), queue.clone());
            tokio::spawn(async move {
                // After a panic, too, the jobs must leave `started_jobs`.
                let job = complete_jobs(&controller, &queue, &name, &jobs);
                if let Ok(Err(error)) = tasks::catch_panic("a maintenance job", job).await {
                    tracing::warn!(tenant = name, %error, "cannot reschedule maintenance");
                }
                for job in &jobs {
                    queue.started_jobs.lock().remove(job);
                }
            });
        }
    }
}

/// A running compute can write at any time, so its tenant always has a maintenance job scheduled.
async fn schedule_active_tenants(controller: Arc<Controller>) {
    let positions = Arc::new(PositionSchedule::default());
    loop {
        let interval = controller.get_retention().get_cleanup_interval();
        tokio::time::sleep(interval.min(ACTIVITY_POLL_INTERVAL_MAX)).await;
        let topology = controller.get_topology();
        let mut computes = computes::list_running_computes(controller.as_ref()).await;
        computes.retain(|compute| {
            let hash = compute_hash(0, &compute.tenant_name);
            topology.is_responsible(&controller.node.address.name, hash)
        });
        let names = BTreeSet::from_iter(computes.iter().map(|it| it.tenant_name.clone()));
        tokio::spawn(positions.clone().store_due(controller.clone(), computes));
        let schedule = async |name: String| schedule_cleanup(&controller, &name).await;
        futures::stream::iter(names)
            .for_each_concurrent(CONCURRENT_JOBS_MAX, schedule)
            .await;
    }
}

/// Makes sure that a maintenance job follows once what the tenant writes now has left the window.
pub async fn schedule_cleanup(controller: &Controller, name: &str) {
    let (retention, now) = (controller.get_retention(), get_schedule_time(controller));
    let delay = retention.get_cleanup_age();
    // The job for a distant expiry comes too late to serve for cleanup.
    let latest = now + delay + retention.get_cleanup_interval();
    let scheduled = controller.scheduled_jobs.get(name);
    if scheduled.is_some_and(|due_at| now < due_at && due_at <= latest) {
        return;
    }
    if let Err(error) = controller.schedule_maintenance_after(name, delay).await {
        tracing::debug!(tenant = name, %error, "cannot schedule cleanup yet");
    }
}

/// Maintenance jobs fall due by the cleanup clock, so a wall clock that is ahead must not schedule them.
pub fn get_schedule_time(controller: &Controller) -> Timestamp {
    controller.get_trusted_time().unwrap_or_else(Timestamp::now)
}

/// Rounds up to a grid that depends on the tenant, so that jobs for several reasons merge.
pub fn choose_maintenance_time(controller: &Controller, name: &str, delay: Duration) -> Timestamp {
    let step = controller
        .get_retention()
        .get_cleanup_interval()
        .min(delay)
        .as_micros()
        .max(1) as i64;
    let phase = (compute_hash(0, name) % step as u64) as i64;
    let earliest = (get_schedule_time(controller) + delay).0;
    Timestamp(earliest + (phase - earliest).rem_euclid(step))
}

/// The time from which a maintenance job may run.
#[derive(Clone, Copy)]
pub struct JobDeadline(BootInstant);

impl JobDeadline {
    /// Refuses an attempt to write once the job may have run, because nothing would complete the change.
    pub fn check_attempt(self) -> std::result::Result<(), Refusal> {
        (BootInstant::now() < self.0)
            .then_some(())
            .ok_or(Refusal::Overdue)
    }
}

/// Stores a maintenance job as `fences::schedule_fences` does, and runs `change`. If that is refused as
/// `Overdue`, repeats both with a later job.
pub async fn change_before_job<T, F>(
    controller: &Controller,
    name: &str,
    change: impl Fn(JobDeadline) -> F,
) -> Result<T>
where
    F: Future<Output = std::result::Result<T, catalog::Error>>,
{
    let (mut delay, mut attempt_count) = (FENCE_MAINTENANCE_DELAY, 0);
    loop {
        let start = BootInstant::now();
        controller.schedule_maintenance_after(name, delay).await?;
        // The change may wait for another write, which is as slow as this one.
        if start.elapsed() * 3 <= delay {
            attempt_count += 1;
            match change(JobDeadline(start + (delay - 2 * CLOCK_SKEW_MAX))).await {
                Err(catalog::Error::Refused(Refusal::Overdue))
                    if attempt_count < CHANGE_ATTEMPT_COUNT_MAX => {}
                result => return Ok(result?),
            }
            delay *= 2;
        } else {
            delay = start.elapsed() * 4;
        }
    }
}

/// Runs `change`, which gives a branch the expiry `expires_at`, and schedules a maintenance job for it.
pub async fn change_expiry<T>(
    controller: &Controller,
    name: &str,
    expires_at: Option<Timestamp>,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(expires_at) = expires_at else {
        return change.await;
    };
    schedule_maintenance(controller, name, expires_at).await?;
    let value = change.await?;
    // That job may already have read the record without the expiry.
    if expires_at <= get_schedule_time(controller) + POLL_INTERVAL_MAX {
        controller
            .schedule_maintenance_after(name, POLL_INTERVAL_MAX)
            .await?;
    }
    Ok(value)
}

pub async fn schedule_maintenance(
    controller: &Controller,
    name: &str,
    due_at: Timestamp,
) -> Result<()> {
    if controller.scheduled_jobs.get(name) != Some(due_at) {
        let tenant_name = name.to_owned();
        controller
            .catalog
            .schedule_maintenance(&MaintenanceJob {
                due_at,
                tenant_name,
            })
            .await?;
        controller.scheduled_jobs.insert(name.to_owned(), due_at);
    }
    Ok(())
}

async fn find_due_jobs(controller: &Controller) -> BTreeMap<String, Vec<MaintenanceJob>> {
    let mut by_tenant = BTreeMap::<String, Vec<MaintenanceJob>>::new();
    let Some(now) = controller.get_trusted_time() else {
        return by_tenant;
    };
    let jobs = controller
        .catalog
        .list_due_jobs(now)
        .await
        .unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot list due maintenance");
            Vec::new()
        });
    let topology = controller.get_topology();
    for job in jobs {
        if topology.is_responsible(
            &controller.node.address.name,
            compute_hash(0, &job.tenant_name),
        ) {
            by_tenant
                .entry(job.tenant_name.clone())
                .or_default()
                .push(job);
        }
    }
    by_tenant
}

/// The next job is stored before the due ones are removed, so a crash loses none.
async fn complete_jobs(
    controller: &Controller,
    queue: &JobQueue,
    name: &str,
    jobs: &[MaintenanceJob],
) -> Result<()> {
    let permit = queue.urgent_permits.acquire().await;
    let result = match controller.get_current_tenant(name).await {
        Ok(tenant) => {
            // The clock may have stepped back since the jobs fell due.
            let due_times = jobs.iter().map(|job| job.due_at);
            let now = due_times.chain(controller.get_trusted_time()).max();
            let now = now.expect("jobs must not be empty");
            let result = maintenance_job::complete_urgent_work(controller, tenant, now).await?;
            if result.is_err() && has_pending_fence(controller, name) {
                tracing::info!(
                    tenant = name,
                    "a fence has failed, and is repeated after {FENCE_RETRY_DELAY:?}"
                );
                controller
                    .schedule_maintenance_after(name, FENCE_RETRY_DELAY)
                    .await?;
            }
            schedule_next_job(controller, name, result.map(|()| None)).await?;
            drop(permit);
            run_cleanup(controller, queue, name).await
        }
        Err(error) if error.0.code == ErrorCode::NotFound => {
            // The due jobs remain after a failure, so the next poll repeats the deletion.
            let delay = tenant_deletion::expire_deletion(controller, name).await?;
            tenant_deletion::finish_deletion(controller, name)
                .await
                .inspect_err(|error| record_purge_failure(name, error))?;
            Ok(delay)
        }
        Err(error) if error.0.code == ErrorCode::Unavailable => return Err(error),
        Err(error) => Err(error),
    };
    schedule_next_job(controller, name, result).await?;
    for job in jobs {
        controller.catalog.remove_job(job).await?;
    }
    Ok(())
}

fn has_pending_fence(controller: &Controller, name: &str) -> bool {
    let tenant = controller.get_cached_tenant(name);
    tenant.is_none_or(|tenant| tenant.iter_branches().any(needs_fence))
}

/// Returns the delay until the next job, if one is needed.
async fn run_cleanup(
    controller: &Controller,
    queue: &JobQueue,
    name: &str,
) -> Result<Option<Duration>> {
    if !queue.cleaned_tenants.lock().insert(name.to_owned()) {
        return Ok(Some(get_retry_delay(controller)));
    }
    let cleanup = async {
        let _permit = queue.cleanup_permits.acquire().await;
        match controller.get_current_tenant(name).await {
            // The deletion has a job of its own.
            Err(error) if error.0.code == ErrorCode::NotFound => Ok(None),
            tenant => maintenance_job::apply_retention(controller, tenant?).await,
        }
    };
    let result = tasks::catch_panic("a cleanup", cleanup).await;
    queue.cleaned_tenants.lock().remove(name);
    result.map_err(|panic| Error::new(ErrorCode::Internal, panic))?
}

fn get_retry_delay(controller: &Controller) -> Duration {
    let interval = controller.get_retention().get_cleanup_interval();
    interval.min(RETRY_DELAY_MAX)
}

async fn schedule_next_job(
    controller: &Controller,
    name: &str,
    result: Result<Option<Duration>>,
) -> Result<()> {
    let next_delay = result.unwrap_or_else(|error| {
        metrics::counter!("bunting_controller_maintenance_failures_total").increment(1);
        tracing::warn!(tenant = name, %error, "maintenance failed and will be retried");
        Some(get_retry_delay(controller))
    });
    match next_delay {
        Some(delay) => controller.schedule_maintenance_after(name, delay).await,
        None => Ok(()),
    }
}
