//! Many tenants at once: on a temporary cluster, or on a running one that spans machines.

mod costs;
pub(crate) mod idle;
mod layout;
pub(crate) mod neighbours;
mod population;
pub(crate) mod traffic;

use std::time::{Duration, Instant};

use api_client::{Method, Service};
use jiff::Timestamp;

use crate::ledger::{Depth, Ledger};

/// Lets a client leave a proxy whose machine is gone, for another address of the same name.
const REMOTE_PARAMETERS: &str =
    "&connect_timeout=1&tcp_user_timeout=3&keepalives_idle=2&keepalives_interval=1";

/// The REST calls that the scenarios use.
struct Fleet {
    service: Service,
}

struct Branch {
    tenant: String,
    name: String,
    url: String,
}

impl From<api::Branch> for Branch {
    fn from(branch: api::Branch) -> Self {
        Self {
            tenant: branch.tenant,
            name: branch.branch,
            url: if branch.url.contains("sslmode=require") {
                branch.url + REMOTE_PARAMETERS
            } else {
                branch.url
            },
        }
    }
}

impl Branch {
    /// Without the timeouts, which a load that waits for backpressure would exceed.
    fn get_bulk_url(&self) -> &str {
        self.url.trim_end_matches(REMOTE_PARAMETERS)
    }
}

async fn measure_time<T>(
    operation: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<(T, Duration)> {
    let started_at = Instant::now();
    Ok((operation.await?, started_at.elapsed()))
}

fn has_code(error: &anyhow::Error, code: api::ErrorCode) -> bool {
    error
        .downcast_ref::<api::ApiError>()
        .is_some_and(|error| error.code == code)
}

impl Fleet {
    fn connect_local(system: &crate::systems::System) -> anyhow::Result<Self> {
        let cluster = system.get_bunting()?.get_cluster();
        let service = Service::new(&cluster.get_api_urls(), cluster.get_api_token(), None)?;
        Ok(Self { service })
    }

    async fn create_tenant(&self, name: &str) -> anyhow::Result<Branch> {
        let body = api::CreateTenant {
            name: name.to_owned(),
            postgres_version: None,
        };
        Ok(self
            .service
            .call_endpoint::<api::Branch>(Method::POST, &["tenants"], &body)
            .await?
            .into())
    }

    async fn delete_tenant(&self, name: &str) -> anyhow::Result<()> {
        self.service
            .delete_tenant(name, None, api::DeleteTenant { purge: true })
            .await
            .map(drop)
    }

    async fn get_branch(&self, tenant: &str, name: &str) -> anyhow::Result<Branch> {
        Ok(self
            .service
            .get_resource::<api::Branch>(&["tenants", tenant, "branches", name, "url"])
            .await?
            .into())
    }

    async fn create_branch(&self, tenant: &str, name: String) -> anyhow::Result<Branch> {
        let (path, body) = (
            ["tenants", tenant, "branches"],
            api::CreateBranch {
                name,
                ..Default::default()
            },
        );
        Ok(self
            .service
            .call_endpoint::<api::Branch>(Method::POST, &path, &body)
            .await?
            .into())
    }

    async fn restore_branch(&self, source: &Branch, time: Timestamp) -> anyhow::Result<Branch> {
        let body = api::Restore {
            at: time.to_string(),
            from: Some(source.name.clone()),
            ..Default::default()
        };
        let path = ["tenants", &source.tenant, "restores"];
        Ok(self
            .service
            .call_endpoint::<api::Branch>(Method::POST, &path, &body)
            .await?
            .into())
    }

    async fn control_compute(
        &self,
        branch: &Branch,
        action: &str,
        kill: bool,
    ) -> anyhow::Result<()> {
        let path = [
            "tenants",
            &branch.tenant,
            "branches",
            &branch.name,
            "compute",
            action,
        ];
        let body = api::RestartCompute { kill };
        self.service
            .call_endpoint::<api::ComputeState>(Method::POST, &path, &body)
            .await
            .map(drop)
    }

    async fn suspend_compute(&self, branch: &Branch) -> anyhow::Result<()> {
        self.control_compute(branch, "suspend", false).await
    }

    async fn change_settings(
        &self,
        tenant: &str,
        settings: &api::TenantSettings,
    ) -> anyhow::Result<()> {
        self.service
            .call_endpoint::<api::Tenant>(Method::PATCH, &["tenants", tenant, "settings"], settings)
            .await
            .map(drop)
    }

    /// Restores and checks a copy, and returns the time from the request to the first result.
    async fn check_restore(
        &self,
        source: &Branch,
        ledger: &Ledger,
        time: Timestamp,
    ) -> anyhow::Result<Duration> {
        let open = async {
            let copy = self.restore_branch(source, time).await?;
            let client = crate::connect_client(&copy.url).await?;
            ledger.check_first_query(&client, time).await?;
            Ok((copy, client))
        };
        let ((copy, client), duration) = measure_time(open).await?;
        ledger.check_copy(&client, time, Depth::Sample).await?;
        drop(client);
        self.suspend_compute(&copy).await?;
        Ok(duration)
    }
}
