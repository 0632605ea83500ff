//! Deletes the tenant that a failed import has created, and no data that anybody else has written.

use anyhow::ensure;
use api::{ApiError, ErrorCode};

use super::target::TargetDatabase;
use crate::client::Service;

const INSPECTION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);
/// Autovacuum commits too, so a refused purge is repeated after another inspection.
const PURGE_ATTEMPT_COUNT: u32 = 10;
const PURGE_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(500);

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
    let is_purged = async {
        if run_with_timeout(has_other_data(service, branch, target, copied_roles)).await? {
            return Ok(false);
        }
        // Ends the open transactions of the tenant's URL.
        run_with_timeout(target.exchange_names()).await?;
        is_renamed = true;
        run_with_timeout(target.drop_staging_database()).await?;
        for _ in 0..PURGE_ATTEMPT_COUNT {
            let time = run_with_timeout(target.read_idle_time()).await?;
            if run_with_timeout(has_other_data(service, branch, target, copied_roles)).await? {
                break;
            }
            if time.is_some() && purge_unchanged_tenant(service, branch, time).await? {
                return Ok(true);
            }
            tokio::time::sleep(PURGE_RETRY_DELAY).await;
        }
        anyhow::Ok(false)
    }
    .await;
    if matches!(is_purged, Ok(true)) {
        return format!("tenant {name} was deleted again");
    }
    let mut remark = String::new();
    if is_renamed && let Err(cause) = run_with_timeout(target.exchange_names()).await {
        remark = format!("; its database app is named replaced_* ({cause})");
    }
    if is_purged.is_ok() {
        return format!(
            "tenant {name} remains, with any database import_*, because another client has used it{remark}"
        );
    }
    // Without proof that the tenant is unused, its deletion is recoverable.
    match delete_tenant(service, branch, false, Default::default()).await {
        Ok(()) => format!(
            "tenant {name} was deleted again; `bunting tenant delete {name} --purge` frees its name{remark}"
        ),
        Err(cause) => format!("its tenant {name} was not purged ({cause}){remark}"),
    }
}

async fn delete_tenant(
    service: &Service,
    branch: &api::Branch,
    purge: bool,
    mut preconditions: api::Preconditions,
) -> anyhow::Result<()> {
    preconditions.tenant_id = Some(branch.tenant_id.clone());
    let parameters = api::DeleteTenant { purge };
    let deletion = service.delete_tenant(&branch.tenant, Some(preconditions), parameters);
    deletion.await.map(drop)
}

/// Returns false, and leaves the tenant in service, if it has another branch or a commit after
/// `commit_time_max`. The recoverable deletion comes first, because it ends all commits.
async fn purge_unchanged_tenant(
    service: &Service,
    branch: &api::Branch,
    commit_time_max: Option<String>,
) -> anyhow::Result<bool> {
    delete_tenant(service, branch, false, Default::default()).await?;
    let preconditions = api::Preconditions {
        branch_id: Some(branch.branch_id.clone()),
        commit_time_max,
        ..Default::default()
    };
    let is_refusal = |error: &ApiError| error.code == ErrorCode::PreconditionFailed;
    match delete_tenant(service, branch, true, preconditions).await {
        Err(error) if error.downcast_ref().is_some_and(is_refusal) => {
            let path = ["tenants", &branch.tenant, "undelete"];
            let _: api::Tenant = service
                .call_without_body(reqwest::Method::POST, &path)
                .await?;
            Ok(false)
        }
        result => result.map(|()| true),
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
