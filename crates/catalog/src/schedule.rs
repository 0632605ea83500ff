//! When each tenant next needs maintenance: empty objects whose keys sort by due time. One listing
//! finds all due work, so an idle tenant costs no request.

use crate::{Catalog, Error};
use types::Timestamp;

const PREFIX: &str = "catalog/due/";
const LISTED_VISITS_MAX: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Visit {
    pub due_at: Timestamp,
    pub tenant_name: String,
}

impl Visit {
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
    /// `visit.due_at` must be in the future. Only past visits are removed, so no key is reused.
    pub async fn schedule_visit(&self, visit: &Visit) -> Result<(), Error> {
        Ok(self
            .objects
            .put_object(&visit.get_key(), Default::default())
            .await?)
    }

    /// Returns the earliest visits that are due at `now`.
    pub async fn list_due_visits(&self, now: Timestamp) -> Result<Vec<Visit>, Error> {
        let objects = self
            .objects
            .list_page(PREFIX, None, LISTED_VISITS_MAX)
            .await?;
        let visits = objects
            .iter()
            .filter_map(|object| Visit::parse_key(&object.key));
        Ok(visits.take_while(|visit| visit.due_at <= now).collect())
    }

    pub async fn remove_visit(&self, visit: &Visit) -> Result<(), Error> {
        Ok(self.objects.delete_object(&visit.get_key()).await?)
    }
}
