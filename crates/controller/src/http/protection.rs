//! The protection and the reset of a branch.

use super::{
    Routes, State,
    error::HttpResult,
    extract::{Body, BranchPath, Idempotency, check_name},
};
use crate::protection::{self, Reset};
use api::time::parse_time;
use axum::Json;
use catalog::Protection;
use control_protocol::fork::Target;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(protect_branch, unprotect_branch))
        .routes(routes!(reset_branch))
}

/// Keep a branch from being deleted, replaced, reset or expired
#[utoipa::path(put, path = "/v1/tenants/{tenant}/branches/{branch}/protection", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::Protect, responses((status = OK, body = api::Branch)))]
async fn protect_branch(
    controller: State,
    BranchPath { tenant, branch }: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::Protect>,
) -> HttpResult<Json<api::Branch>> {
    let level = if body.read_only {
        Protection::ReadOnly
    } else {
        Protection::Protected
    };
    let request = idempotency.build_request(&body);
    let change = protection::set_protection(&controller, &tenant, &branch, level, request);
    Ok(Json(change.await?))
}

/// Remove a branch's protection, and allow writes
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/branches/{branch}/protection", params(BranchPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::Branch)))]
async fn unprotect_branch(
    controller: State,
    BranchPath { tenant, branch }: BranchPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Branch>> {
    let (level, request) = (Protection::None, idempotency.build_request(&()));
    let change = protection::set_protection(&controller, &tenant, &branch, level, request);
    Ok(Json(change.await?))
}

/// Replace a branch with a copy of its parent, at the same URL
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/reset", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::ResetBranch, responses((status = OK, body = api::Reset)))]
async fn reset_branch(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::ResetBranch>,
) -> HttpResult<Json<api::Reset>> {
    let time = body.at.as_deref();
    let clock = controller.start_clock_for(time.as_slice()).await?;
    let now = idempotency
        .preconditions
        .get_request_time(clock.received_at);
    let time = time.map(|text| parse_time(text, now)).transpose()?;
    let reset = Reset {
        branch_name: path.branch,
        source_name: body.from.as_deref().map(check_name).transpose()?,
        target: time.map_or(Target::Head, Target::Time),
        clock,
        request: idempotency.build_request(&body),
    };
    let reset = Box::pin(protection::reset_branch(&controller, &path.tenant, reset));
    Ok(Json(reset.await?))
}
