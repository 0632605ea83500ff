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
    target: &mut TargetDatabase,
    copied_roles: &[String],
) -> String {
    let name = &branch.tenant;
    let mut is_renamed = false;
    let is_used = async {
        if run_with_timeout(has_other_data(service, branch, target, copied_roles)).await? {
            return Ok(true);
        }
        // A client can commit after that check, but not after the rename.
        run_with_timeout(target.exchange_names()).await?;
        is_renamed = true;
        run_with_timeout(has_other_data(service, branch, target, copied_roles)).await
    }
    .await;
    // Without proof that the tenant is unused, its deletion is recoverable.
    let purge = matches!(is_used, Ok(false));
    let mut restore_name = async || {
        if is_renamed && let Err(cause) = run_with_timeout(target.exchange_names()).await {
            return format!("; its database app is named replaced_* ({cause})");
        }
        String::new()
    };
    let mut remark = String::new();
    if !purge {
        remark = restore_name().await;
    }
    if matches!(is_used, Ok(true)) {
        return format!(
            "tenant {name} remains, with any database import_*, because another client has used it{remark}"
        );
    }
    let tenant_id = Some(branch.tenant_id.clone());
    match service
        .delete_tenant(name, tenant_id, api::DeleteTenant { purge })
        .await
    {
        Ok(_) if purge => format!("tenant {name} was deleted again"),
        Ok(_) => format!(
            "tenant {name} was deleted again; `bunting tenant delete {name} --purge` frees its name{remark}"
        ),
        Err(cause) => {
            if purge {
                remark = restore_name().await;
            }
            format!("its tenant {name} was not deleted ({cause}){remark}")
        }
    }
}

async fn run_with_timeout<T>(step: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::time::timeout(INSPECTION_TIMEOUT, step).await?
}

async fn has_other_data(
    service: &Service,
    branch: &api::Branch,
    target: &TargetDatabase,
    copied_roles: &[String],
) -> anyhow::Result<bool> {
    if target.has_other_data(copied_roles).await? {
        return Ok(true);
    }
    let tenant: api::Tenant = service.get_resource(&["tenants", &branch.tenant]).await?;
    if tenant.branch_count > 1 {
        return Ok(true);
    }
    check_same_branch(service, branch).await.map(|()| false)
}
