//! The requests that scenarios send to the REST API.

use api_client::{Method, Service};
use jiff::Timestamp;

use super::Database;

impl From<api::Branch> for Database {
    fn from(branch: api::Branch) -> Self {
        Self {
            source: branch.tenant,
            name: branch.branch,
            url: branch.url,
        }
    }
}

/// Returns the branch `main` of the tenant `name`, which is created unless an earlier run has left it.
pub(super) async fn open_tenant(
    service: &Service,
    name: &str,
    postgres_version: Option<u32>,
) -> anyhow::Result<Database> {
    let body = api::CreateTenant {
        name: name.to_owned(),
        postgres_version,
    };
    let branch: api::Branch = match service
        .call_endpoint(Method::POST, &["tenants"], &body)
        .await
    {
        Err(error)
            if error.downcast_ref().is_some_and(|error: &api::ApiError| {
                error.code == api::ErrorCode::AlreadyExists
            }) =>
        {
            service
                .get_resource(&["tenants", name, "branches", "main"])
                .await?
        }
        result => result?,
    };
    Ok(branch.into())
}

pub(super) async fn restore_database(
    service: &Service,
    source: &Database,
    name: &str,
    time: Timestamp,
) -> anyhow::Result<Database> {
    let body = api::Restore {
        at: format!("{time:.6}"),
        name: Some(name.to_owned()),
        ..Default::default()
    };
    let path = ["tenants", &source.source, "restores"];
    let branch: api::Branch = service.call_endpoint(Method::POST, &path, &body).await?;
    Ok(branch.into())
}
