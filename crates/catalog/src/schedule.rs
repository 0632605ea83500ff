//! When each tenant next needs maintenance: empty objects whose keys sort by due time. One listing
//! finds all due work, so an idle tenant costs no request.

use crate::{Catalog, Error};
use types::Timestamp;

const PREFIX: &str = "catalog/due/";
const LISTED_JOBS_MAX: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MaintenanceJob {
    pub due_at: Timestamp,
    pub tenant_name: String,
}

impl MaintenanceJob {
    fn get_key(&self) -> String {
        format!("{PREFIX}{:019}-{}", self.due_at.0, self.tenant_name)
    }

    fn parse_key(key: &str) -> Option<Self> {
        let (due_at, tenant_name) = key.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Self {
            due_at: Timestamp(due_at.parse().ok()?),
            tenant_name: tenant_name.to_owned(),
        })
    }
}

impl Catalog {
    /// `job.due_at` must be in the future. Only past jobs are removed, so no key is reused.
    pub async fn schedule_maintenance(&self, job: &MaintenanceJob) -> Result<(), Error> {
        Ok(self
            .objects
            .put_object(&job.get_key(), Default::default())
            .await?)
    }

    /// Returns the jobs that are due at `now`, earliest first.
    pub async fn list_due_jobs(&self, now: Timestamp) -> Result<Vec<MaintenanceJob>, Error> {
        let mut due_jobs = Vec::<MaintenanceJob>::new();
        loop {
            let (last_key, known_count) =
                (due_jobs.last().map(MaintenanceJob::get_key), due_jobs.len());
            let objects = self
                .objects
                .list_page(PREFIX, last_key.as_deref(), LISTED_JOBS_MAX)
                .await?;
            let jobs = objects
                .iter()
                .filter_map(|object| MaintenanceJob::parse_key(&object.key));
            due_jobs.extend(jobs.take_while(|job| job.due_at <= now));
            if due_jobs.len() - known_count < LISTED_JOBS_MAX {
                return Ok(due_jobs);
            }
        }
    }

    pub async fn remove_job(&self, job: &MaintenanceJob) -> Result<(), Error> {
        Ok(self.objects.delete_object(&job.get_key()).await?)
    }
}
