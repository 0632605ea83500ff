//! Deletes the tenant that a failed import has created, and no data that anybody else has written.

use anyhow::ensure;

use super::target::TargetDatabase;
use crate::client::Service;

const INSPECTION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

/// Each step connects by URL, which a promotion gives to another branch.
pub async fn check_same_branch(service: &Service, branch: &api::Branch) -> anyhow::Result<()> {
    let path = ["tenants", &branch.tenant, "branches", &branch.branch, "url"];
    let current: api::Branch = service.get_resource(&path).await?;
    ensure!(
        current.created_at == branch.created_at,
        "the name {:?} has passed to another branch during the import",
        branch.branch
    );
    Ok(())
}

/// Returns what has become of the tenant, for the error message.
pub async fn delete_new_tenant(
    service: &Service,
    branch: &api::Branch,
    target: &TargetDatabase,
) -> String {
    let name = &branch.tenant;
    let is_used =
        tokio::time::timeout(INSPECTION_TIMEOUT, has_other_data(service, name, target)).await;
    if matches!(is_used, Ok(Ok(true))) {
        return format!(
            "tenant {name} remains, with any database import_*, because another client has used it"
        );
    }
    // Without proof that the tenant is unused, its deletion is recoverable.
    let purge = matches!(is_used, Ok(Ok(false)));
    let tenant_id = Some(branch.tenant_id.clone());
    match service
        .delete_tenant(name, tenant_id, api::DeleteTenant { purge })
        .await
    {
        Ok(_) if purge => format!("tenant {name} was deleted again"),
        Ok(_) => format!(
            "tenant {name} was deleted again; `bunting tenant delete {name} --purge` frees its name"
        ),
        Err(cause) => format!("its tenant {name} was not deleted ({cause})"),
    }
}

async fn has_other_data(
    service: &Service,
    name: &str,
    target: &TargetDatabase,
) -> anyhow::Result<bool> {
    let tenant: api::Tenant = service.get_resource(&["tenants", name]).await?;
    Ok(target.has_other_data().await? || tenant.branch_count > 1)
}
