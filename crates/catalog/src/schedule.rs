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

    /// Returns the earliest jobs that are due at `now`.
    pub async fn list_due_jobs(&self, now: Timestamp) -> Result<Vec<MaintenanceJob>, Error> {
        let objects = self
            .objects
            .list_page(PREFIX, None, LISTED_JOBS_MAX)
            .await?;
        let jobs = objects
            .iter()
            .filter_map(|object| MaintenanceJob::parse_key(&object.key));
        Ok(jobs.take_while(|job| job.due_at <= now).collect())
    }

    pub async fn remove_job(&self, job: &MaintenanceJob) -> Result<(), Error> {
        Ok(self.objects.delete_object(&job.get_key()).await?)
    }
}
