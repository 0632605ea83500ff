//! The scrubber's status, holds of cleanup and reingests, for the operator.

use super::{
    Routes, State,
    error::HttpResult,
    extract::{Body, Idempotency, Operator, TenantPath},
};
use crate::{reingest, scrub};
use api::time::parse_time;
use axum::Json;
use control_protocol::error::Error;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(show_scrub))
        .routes(routes!(hold_cleanup, release_cleanup))
        .routes(routes!(reingest_tenant))
}

/// Show the progress of the periodic check of all stored objects, and what it could not repair
#[utoipa::path(get, path = "/v1/scrub", responses((status = OK, body = api::ScrubStatus)))]
async fn show_scrub(controller: State, _: Operator) -> HttpResult<Json<api::ScrubStatus>> {
    Ok(Json(scrub::get_status(&controller).await?))
}

/// Keep all of a tenant's history from being deleted
#[utoipa::path(put, path = "/v1/tenants/{tenant}/hold", params(TenantPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::Hold)))]
async fn hold_cleanup(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Hold>> {
    set_hold(controller, path, true, idempotency).await
}

/// Let a tenant's cleanup continue
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/hold", params(TenantPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::Hold)))]
async fn release_cleanup(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Hold>> {
    set_hold(controller, path, false, idempotency).await
}

async fn set_hold(
    controller: State,
    TenantPath { tenant }: TenantPath,
    is_held: bool,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Hold>> {
    let request = idempotency.build_request(&is_held);
    let record = reingest::set_hold(&controller, &tenant, is_held, request).await?;
    let is_cleanup_held = record.cleanup_hold.is_some();
    Ok(Json(api::Hold {
        tenant,
        is_cleanup_held,
    }))
}

/// Rebuild a tenant's layers from its log. This ends its sessions, and it serves none until ingest has caught up
#[utoipa::path(post, path = "/v1/tenants/{tenant}/reingest", params(TenantPath, Idempotency, api::Preconditions),
    request_body = api::Reingest, responses((status = OK, body = api::Reingested)))]
async fn reingest_tenant(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::Reingest>,
) -> HttpResult<Json<api::Reingested>> {
    let received_at = controller.start_request_clock().await.received_at;
    let now = idempotency.preconditions.get_request_time(received_at);
    let since = body
        .since
        .as_deref()
        .map(|text| parse_time(text, now))
        .transpose()?;
    if let Some(since) = since.filter(|since| *since > received_at) {
        return Err(
            Error::new_invalid_value(format!("since is {since}, which is in the future")).into(),
        );
    }
    let request = idempotency.build_request(&body);
    let tenant = controller
        .read_expected_tenant(&path.tenant, &request)
        .await?;
    if tenant.is_applied(request.operation) {
        return Ok(Json(api::Reingested {
            tenant: path.tenant,
            branches: Vec::new(),
            kept_layer_count: None,
            is_cleanup_held: tenant.cleanup_hold.is_some(),
        }));
    }
    let reingest = reingest::reingest_tenant(&controller, tenant.clone(), since);
    let result = Box::pin(reingest).await?;
    // Only now, because a repetition must complete a reingest that was interrupted.
    let update = controller.update_once(&tenant, request, None, |_| Ok(()));
    update.await?;
    Ok(Json(result))
}
