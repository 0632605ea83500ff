//! Runs each requested copy in one task at a time, and repeats it until it succeeds.

use crate::Backup;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;
use types::{BranchKey, TenantId};

const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Job {
    /// With its object key.
    Record(String),
    Log(BranchKey),
    Layers(TenantId),
    /// With the tenant's name.
    Repair(TenantId, String),
}

/// The primary does not have all that the job needs yet. That is no failure.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotReady(pub String);

/// The requests for one job that no successful attempt has followed.
struct Requests {
    first_at: Instant,
    /// The first one since the current attempt began.
    repeated_at: Option<Instant>,
}

pub struct Jobs {
    pending: Mutex<HashMap<Job, Requests>>,
    record_permits: Semaphore,
    log_permits: Semaphore,
    layer_permits: Semaphore,
}

impl Default for Jobs {
    fn default() -> Self {
        Self {
            pending: Mutex::default(),
            record_permits: Semaphore::new(512),
            log_permits: Semaphore::new(512),
            layer_permits: Semaphore::new(64),
        }
    }
}

impl Jobs {
    pub fn find_oldest_record_request(&self) -> Option<Instant> {
        let pending = self.pending.lock();
        let records = (pending.iter()).filter(|(job, _)| matches!(job, Job::Record(_)));
        records.map(|(_, requests)| requests.first_at).min()
    }
}

impl Backup {
    pub fn request_job(self: &Arc<Self>, job: Job) {
        match self.jobs.pending.lock().entry(job.clone()) {
            Entry::Occupied(entry) => {
                (entry.into_mut().repeated_at).get_or_insert_with(Instant::now);
            }
            Entry::Vacant(entry) => {
                entry.insert(Requests {
                    first_at: Instant::now(),
                    repeated_at: None,
                });
                tasks::spawn_critical_task("a copy to the backup", self.clone().run_job(job));
            }
        }
    }

    async fn run_job(self: Arc<Self>, job: Job) {
        let (jobs, mut retry_delay) = (&self.jobs, RETRY_DELAY_MIN);
        let permits = match job {
            Job::Record(_) => &jobs.record_permits,
            Job::Log(_) => &jobs.log_permits,
            Job::Layers(_) | Job::Repair(..) => &jobs.layer_permits,
        };
        loop {
            let permit = permits.acquire().await;
            (jobs.pending.lock().entry(job.clone())).and_modify(|it| it.repeated_at = None);
            let result = match &job {
                Job::Record(key) => self.copy_record(key).await,
                Job::Log(key) => self.copy_pending_log(*key).await,
                Job::Layers(id) => self.copy_changed_layers(*id).await,
                Job::Repair(id, name) => self.repair_tenant(*id, name).await,
            };
            drop(permit);
            if let Err(error) = result {
                if !error.is::<NotReady>() || retry_delay == RETRY_DELAY_MAX {
                    crate::report_failure(format_args!("copy {job:?}"), &error);
                }
                tokio::time::sleep(retry_delay).await;
                retry_delay = RETRY_DELAY_MAX.min(retry_delay * 2);
                continue;
            }
            retry_delay = RETRY_DELAY_MIN;
            let mut pending = jobs.pending.lock();
            let Some(first_at) = pending.remove(&job).and_then(|it| it.repeated_at) else {
                return;
            };
            let repeated_at = None;
            pending.insert(
                job.clone(),
                Requests {
                    first_at,
                    repeated_at,
                },
            );
        }
    }
}
