//! Deleting and undeleting tenants.
//!
//! A recoverable tenant keeps its record under its name, so its logs are still repaired.

use crate::{Controller, maintenance, purge};
use api::ErrorCode;
use catalog::{ClientRequest, Refusal, TenantRecord};
use control_protocol::{
    ClusterView,
    error::{Error, Result},
    fences,
    records::{RECORD_AGE_MAX, try_for_each_branch},
};
use std::{sync::Arc, time::Duration};
use types::Timestamp;

/// Returns once the tenant is unreachable. If `is_final`, its objects are removed in the background.
pub async fn delete_tenant(
    controller: &Controller,
    name: &str,
    is_final: bool,
    request: ClientRequest,
) -> Result<()> {
    let is_repetition = || controller.catalog.is_deleted_by(name, request.operation);
    let refusals = [ErrorCode::NotFound, ErrorCode::PreconditionFailed];
    let result = match mark_deleted(controller, name, is_final, request).await {
        Err(error) if !refusals.contains(&error.0.code) => return Err(error),
        Err(_) if is_repetition().await? => Ok(()),
        Err(_) if is_final => {
            let update = controller.catalog.update_deletion(name, |record| {
                record.apply_once(&request, None, TenantRecord::end_recovery_period)
            });
            update.await.map(drop).map_err(Error::from)
        }
        result => result,
    };
    // A tenant that another request has marked is not absent while it has connections.
    finish_deletion(controller, name).await?;
    result
}

/// Makes a recoverable deletion final, unless a branch has a commit after `commit_time_max`.
pub async fn purge_unchanged_tenant(
    controller: &Controller,
    name: &str,
    commit_time_max: Timestamp,
    request: ClientRequest,
) -> Result<()> {
    let catalog = &controller.catalog;
    if catalog.is_deleted_by(name, request.operation).await? {
        return finish_deletion(controller, name).await;
    }
    let tenant = catalog.read_stored_tenant(name).await?;
    tenant.check_preconditions(request.operation, &request.expected)?;
    tenant.check_only_branch(request.expected.branch)?;
    let refuse_purge = |reason: &str| {
        let message = format!("tenant {name:?} {reason}");
        Err(Error::new(ErrorCode::PreconditionFailed, message))
    };
    if !tenant.is_deleted {
        return refuse_purge("is not deleted");
    }
    for branch in tenant.iter_branches() {
        fences::fence_if_needed(controller, &tenant, branch).await?;
        let head = control_protocol::logs::resolve_head(controller, &tenant, branch).await?;
        if head.position.max_commit_time > commit_time_max {
            return refuse_purge(&format!("has a commit after {commit_time_max}"));
        }
    }
    let update = catalog.update_deletion(name, |record| {
        record.apply_once(&request, None, |record| {
            // An undelete would have admitted further commits.
            if record.get_last_operation() != tenant.get_last_operation() {
                return Err(Refusal::Outdated);
            }
            record.end_recovery_period()
        })
    });
    update.await?;
    finish_deletion(controller, name).await
}

async fn mark_deleted(
    controller: &Controller,
    name: &str,
    is_final: bool,
    request: ClientRequest,
) -> Result<()> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    tenant.check_no_protected_branch()?;
    let now = controller.read_deletion_time().await;
    // The job finishes the deletion if this controller stops after the next step.
    tokio::try_join!(
        maintenance::schedule_maintenance(
            controller,
            name,
            maintenance::get_schedule_time(controller) + Duration::from_secs(30)
        ),
        async { Ok(controller.catalog.announce_deletion(&tenant).await?) }
    )?;
    let update = controller.update_once(&tenant, request, None, move |record| {
        record.check_no_protected_branch()?;
        record.delete_tenant((!is_final).then_some(now));
        Ok(())
    });
    update.await.map_err(|error| match error {
        // The caller reads which request has deleted the tenant.
        catalog::Error::Refused(Refusal::DeletedDuringWrite) => Refusal::UnknownTenant {
            tenant: name.to_owned(),
        }
        .into(),
        error => error,
    })?;
    tracing::info!(tenant = name, id = %tenant.id, "deleted a tenant");
    Ok(())
}

/// If tenant `name` is marked as deleted, fences it. Unless it is recoverable, also frees that name
/// once no cached route or token of the tenant works.
pub async fn finish_deletion(controller: &Controller, name: &str) -> Result<()> {
    let Some(tenant) = controller.catalog.read_unfinished_deletion(name).await? else {
        return Ok(());
    };
    let is_recoverable = tenant.recoverable_since.is_some();
    // A killed compute releases its lease, for whose end the fence would otherwise wait.
    if !is_recoverable && let Err(error) = purge::kill_running_computes(controller, tenant.id).await
    {
        tracing::info!(tenant = name, %error, "fencing computes that did not stop");
    }
    let fences = try_for_each_branch(tenant.iter_branches(), async |branch| {
        match fences::fence_if_needed(controller, &tenant, branch).await {
            // A log is deleted only after another attempt has completed every fence.
            Err(error) if error.0.code == ErrorCode::NotFound => Ok(()),
            result => result,
        }
    });
    if let Err(error) = fences.await {
        return Err(Error::new_unavailable(format!(
            "tenant {name:?} is deleted, but keeps its connections and its name until its log nodes answer: {error}"
        )));
    }
    if is_recoverable {
        return Ok(());
    }
    if !tenant.tokens.is_empty() {
        // Until then, another controller would accept these tokens for a new tenant of this name.
        tokio::time::sleep(RECORD_AGE_MAX).await;
    }
    controller.catalog.finish_deletion(name, tenant.id).await?;
    if let Err(error) = purge::stop_tenant(controller, &tenant).await {
        tracing::warn!(tenant = name, %error, "a deleted tenant will be stopped later");
    }
    Ok(())
}

/// Makes the deletion of tenant `name` final once it has left the retention window. Until then,
/// returns the delay until the next check.
pub async fn expire_deletion(controller: &Controller, name: &str) -> Result<Option<Duration>> {
    let tenant = controller.catalog.read_unfinished_deletion(name).await?;
    let Some(deleted_at) = tenant.and_then(|tenant| tenant.recoverable_since) else {
        return Ok(None);
    };
    let time = control_protocol::retention::read_cleanup_time(controller).await?;
    if deleted_at >= time.horizon_time {
        let remaining = deleted_at.duration_since(time.horizon_time);
        return Ok(Some(
            remaining.min(controller.get_retention().get_cleanup_age()),
        ));
    }
    let update = controller.catalog.update_deletion(name, |record| {
        // The tenant may have been undeleted, and deleted again, since the read.
        record
            .recoverable_since
            .take_if(|since| *since == deleted_at);
        Ok(())
    });
    update.await?;
    Ok(None)
}

pub async fn undelete_tenant(
    controller: &Controller,
    name: &str,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    // That job also resumes the tenant's cleanup.
    fences::schedule_fences(controller, name).await?;
    let update = controller.catalog.update_deletion(name, |record| {
        record.apply_once(&request, None, TenantRecord::undelete_tenant)
    });
    update.await.map_err(|error| match error {
        catalog::Error::Refused(Refusal::UnknownTenant { .. }) => Error::new(
            ErrorCode::NotFound,
            format!("there is no recoverable deleted tenant {name:?}"),
        ),
        _ => error.into(),
    })
}
