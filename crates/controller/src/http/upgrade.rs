//! The upgrade of a branch to a later major version.

use super::{
    Routes, State,
    diff::Permit,
    error::HttpResult,
    extract::{Body, BranchPath, Idempotency},
};
use crate::{Controller, branches::describe_branch, format_version::require_format, promotion};
use axum::Json;
use catalog::{Authority, BranchRecord, Refusal, TenantRecord};
use control_protocol::{
    ClusterView,
    error::{Error, Result},
    fences,
    upgrade::{self, UpgradeEnvironment},
};
use std::sync::Arc;
use types::{BranchId, FormatVersion, Lsn, MajorVersion, upgrade::Upgrade};
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(upgrade_branch))
}

/// Take a branch to a later major version of PostgreSQL, at the same URL
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/upgrade", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::UpgradeBranch, responses((status = OK, body = api::Upgrade)))]
async fn upgrade_branch(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::UpgradeBranch>,
) -> HttpResult<Json<api::Upgrade>> {
    require_format(&controller, FormatVersion::V3, "an upgrade of a branch")?;
    let version = MajorVersion::try_from(body.postgres_version);
    let version = version.map_err(Error::new_invalid_value)?;
    let request = idempotency.build_request(&body);
    let tenant = controller
        .read_expected_tenant(&path.tenant, &request)
        .await?;
    let id = tenant.resolve_live_branch(&path.branch, &request)?;
    let version = crate::templates::choose_version(&controller.get_topology(), Some(version))?;
    let permit = Permit::acquire(tenant.id)?;
    // A task of its own, so that a client's disconnection leaves no branch closed.
    let task = tokio::spawn(async move {
        let (controller, _permit) = (controller.0.as_ref(), permit);
        let tenant = promotion::complete_promotion(controller, &tenant, id).await?;
        let upgrade = upgrade::upgrade_branch(controller, tenant, &path.branch, version, request);
        let tenant = Box::pin(upgrade).await?;
        let ids = tenant.find_promotion(request.operation);
        let ids = ids.or_else(|| tenant.find_recent_promotion(request.operation));
        let (copy, replaced) = ids.ok_or(Refusal::Outdated)?;
        // The writers were fenced before the promotion, so this only frees their names.
        for id in [replaced, copy] {
            let _ = fences::revoke_writer(controller, &tenant, id).await;
        }
        let describe = |id| {
            describe_branch(
                controller,
                &tenant,
                tenant.get_branch(id)?,
                request.authority,
            )
        };
        Result::Ok(api::Upgrade {
            branch: describe(copy)?,
            previous: describe(replaced)?,
        })
    });
    Ok(Json(task.await.map_err(Error::new_unavailable)??))
}

impl UpgradeEnvironment for Controller {
    async fn check_compute(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        lsn: Option<Lsn>,
    ) -> Result<()> {
        let setup = promotion::build_setup();
        let database = match lsn {
            Some(lsn) => self.open_snapshot_database(tenant, id, lsn, &setup).await,
            None => {
                self.open_live_database(tenant, id, Authority::Tenant, &setup)
                    .await
            }
        };
        database.map(drop)
    }
}

/// Refuses `subject` if `is_earlier` holds for the upgrade in the lineage of `branch`.
pub fn check_upgrade_boundary(
    tenant: &TenantRecord,
    branch: &BranchRecord,
    subject: &str,
    is_earlier: impl FnOnce(&Upgrade) -> bool,
) -> Result<()> {
    match tenant.find_upgrade_source(branch) {
        Some((upgrade, source)) if is_earlier(&upgrade) => Err(Error::new_invalid_value(format!(
            "{subject} cannot cross the upgrade of {:?} to PostgreSQL {} at {}; \
             use the branch {:?}, or a copy from `bunting restore`",
            branch.name, upgrade.postgres_version, upgrade.commit_time, source.name
        ))),
        _ => Ok(()),
    }
}
