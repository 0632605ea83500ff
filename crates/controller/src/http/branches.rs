//! A tenant's branches, restores and computes.

use super::{
    Routes, State,
    access::Caller,
    error::{HttpError, HttpResult},
    extract::{
        Body, BranchPath, Idempotency, Operator, Parameters, TenantPath, check_branch_name,
        check_name, require_operator,
    },
};
use crate::branches;
use api::time::{parse_expiry, parse_time};
use axum::{Extension, Json};
use catalog::{ClientRequest, Refusal};
use control_protocol::{
    Storage, computes,
    error::{Error, Result},
    fork::{ForkRequest, Target},
    records,
};
use rpc::compute::StopMode;
use types::Timestamp;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(create_branch, list_branches))
        .routes(routes!(restore_branch))
        .routes(routes!(show_branch, delete_branch))
        .routes(routes!(get_url))
        .routes(routes!(undelete_branch))
        .routes(routes!(promote_branch))
        .routes(routes!(set_expiry))
        .routes(routes!(restart_compute))
        .routes(routes!(suspend_compute))
        .routes(routes!(move_compute))
}

/// The expiry time of a repeated request may have passed. Such a request does not use it again.
async fn parse_optional_expiry(
    controller: &State,
    tenant_name: &str,
    request: &ClientRequest,
    text: Option<&str>,
    now: Timestamp,
) -> Result<Option<Timestamp>> {
    let result = text.map(|text| parse_expiry(text, now)).transpose();
    if result.is_err()
        && let Ok(tenant) = controller.get_current_tenant(tenant_name).await
        && tenant.is_applied(request.operation)
    {
        return Ok(None);
    }
    Ok(result?)
}

async fn run_fork(
    controller: State,
    path: TenantPath,
    request: ForkRequest,
) -> Result<Json<api::Branch>> {
    let tenant = branches::create_copy(&controller, &path.tenant, &request).await?;
    let branch = tenant
        .find_created_branch(request.operation)
        .ok_or(Refusal::Outdated)?;
    branches::describe_branch(&controller, &tenant, branch, request.authority).map(Json)
}

/// Create a branch that holds every commit acknowledged on its parent
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches", params(TenantPath, Idempotency, api::Preconditions),
    request_body = api::CreateBranch, responses((status = OK, body = api::Branch)))]
async fn create_branch(
    controller: State,
    path: TenantPath,
    Extension(caller): Extension<Caller>,
    idempotency: Idempotency,
    Body(body): Body<api::CreateBranch>,
) -> HttpResult<Json<api::Branch>> {
    let expiry = body.expires_at.as_deref();
    let clock = controller.start_clock_for(expiry.as_slice()).await?;
    let target = match &body.lsn {
        Some(lsn) => require_operator(&caller).and(
            lsn.parse()
                .map(Target::Lsn)
                .map_err(Error::new_invalid_value),
        )?,
        None => Target::Head,
    };
    let now = idempotency
        .preconditions
        .get_request_time(clock.received_at);
    let request = idempotency.build_request(&body);
    let request = ForkRequest {
        operation: request.operation,
        source: check_branch_name(body.from.as_deref())?,
        name: Some(check_name(&body.name)?),
        target,
        expires_at: parse_optional_expiry(&controller, &path.tenant, &request, expiry, now).await?,
        clock,
        authority: request.authority,
        expected: request.expected,
    };
    Ok(run_fork(controller, path, request).await?)
}

/// Create a branch that holds exactly what was committed by a past instant
#[utoipa::path(post, path = "/v1/tenants/{tenant}/restores", params(TenantPath, Idempotency, api::Preconditions),
    request_body = api::Restore, responses((status = OK, body = api::Branch)))]
async fn restore_branch(
    controller: State,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::Restore>,
) -> HttpResult<Json<api::Branch>> {
    let expiry = body.expires_at.as_deref();
    let clock = controller
        .start_clock_for(&[&body.at, expiry.unwrap_or_default()])
        .await?;
    let now = idempotency
        .preconditions
        .get_request_time(clock.received_at);
    let request = idempotency.build_request(&body);
    let request = ForkRequest {
        operation: request.operation,
        source: check_branch_name(body.from.as_deref())?,
        name: body.name.as_deref().map(check_name).transpose()?,
        target: Target::Time(parse_time(&body.at, now)?),
        expires_at: parse_optional_expiry(&controller, &path.tenant, &request, expiry, now).await?,
        clock,
        authority: request.authority,
        expected: request.expected,
    };
    Ok(run_fork(controller, path, request).await?)
}

/// List a tenant's branches, oldest first
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches", params(TenantPath, api::ListBranches),
    responses((status = OK, body = api::BranchList)))]
async fn list_branches(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: TenantPath,
    Parameters(parameters): Parameters<api::ListBranches>,
) -> HttpResult<Json<api::BranchList>> {
    let tenant = controller.get_current_tenant(&path.tenant).await?;
    computes::refresh_passwords(
        controller.as_ref(),
        &tenant,
        Vec::from_iter(tenant.iter_branches()),
    )
    .await;
    Ok(Json(branches::describe_branches(
        &controller,
        &tenant,
        parameters.deleted,
        caller.get_authority(),
    )))
}

/// Show a branch, its restorable instants and its nodes
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}", params(BranchPath),
    responses((status = OK, body = api::BranchDetails)))]
async fn show_branch(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
) -> HttpResult<Json<api::BranchDetails>> {
    branches::show_branch(
        &controller,
        &path.tenant,
        &path.branch,
        caller.get_authority(),
    )
    .await
    .map(Json)
    .map_err(HttpError)
}

/// Get a branch and its URL from the catalog alone
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/url", params(BranchPath),
    responses((status = OK, body = api::Branch)))]
async fn get_url(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
) -> HttpResult<Json<api::Branch>> {
    let tenant =
        records::get_tenant_with_branch(controller.as_ref(), &path.tenant, &path.branch).await?;
    let branch = tenant.find_live_branch(&path.branch)?;
    computes::refresh_passwords(controller.as_ref(), &tenant, vec![branch]).await;
    branches::describe_branch(&controller, &tenant, branch, caller.get_authority())
        .map(Json)
        .map_err(HttpError)
}

/// Delete a branch; it stays recoverable for the retention window
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/branches/{branch}", params(BranchPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::Branch)))]
async fn delete_branch(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Branch>> {
    branches::delete_branch(
        &controller,
        &path.tenant,
        &path.branch,
        idempotency.build_request(&()),
    )
    .await
    .map(Json)
    .map_err(HttpError)
}

/// Recover the most recently deleted branch of this name
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/undelete", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::Undelete, responses((status = OK, body = api::Branch)))]
async fn undelete_branch(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::Undelete>,
) -> HttpResult<Json<api::Branch>> {
    let name = check_name(body.name.as_ref().unwrap_or(&path.branch))?;
    branches::undelete_branch(
        &controller,
        &path.tenant,
        &path.branch,
        name,
        idempotency.build_request(&body),
    )
    .await
    .map(Json)
    .map_err(HttpError)
}

/// Give this branch the name and URL of another, which stays under a new name
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/promote", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::Promote, responses((status = OK, body = api::Promotion)))]
async fn promote_branch(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::Promote>,
) -> HttpResult<Json<api::Promotion>> {
    let (replaced, request) = (
        check_branch_name(body.replace.as_deref())?,
        idempotency.build_request(&body),
    );
    branches::promote_branch(
        &controller,
        &path.tenant,
        path.branch,
        replaced,
        body.skip_sequences,
        request,
    )
    .await
    .map(Json)
    .map_err(HttpError)
}

/// Set or remove the time at which a branch is deleted
#[utoipa::path(put, path = "/v1/tenants/{tenant}/branches/{branch}/expiry", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::SetExpiry, responses((status = OK, body = api::Branch)))]
async fn set_expiry(
    controller: State,
    path: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::SetExpiry>,
) -> HttpResult<Json<api::Branch>> {
    let text = body.expires_at.as_deref();
    let received_at = controller
        .start_clock_for(text.as_slice())
        .await?
        .received_at;
    let now = idempotency.preconditions.get_request_time(received_at);
    let request = idempotency.build_request(&body);
    let time = parse_optional_expiry(&controller, &path.tenant, &request, text, now).await?;
    branches::set_expiry(&controller, &path.tenant, &path.branch, time, request)
        .await
        .map(Json)
        .map_err(HttpError)
}

fn build_stop_request<'a>(
    idempotency: &Idempotency,
    body: &impl super::request_encoding::RequestBody,
    branch_name: &'a str,
    mode: StopMode,
) -> computes::StopRequest<'a> {
    computes::StopRequest {
        request: idempotency.build_request(body),
        branch_name,
        mode,
        term_max: idempotency.preconditions.compute_term,
        is_repeatable: idempotency.has_key(),
    }
}

/// Stop a branch's compute and start it again
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/restart", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::RestartCompute, responses((status = OK, body = api::ComputeState)))]
async fn restart_compute(
    controller: State,
    BranchPath { tenant, branch }: BranchPath,
    idempotency: Idempotency,
    Body(body): Body<api::RestartCompute>,
) -> HttpResult<Json<api::ComputeState>> {
    let mode = if body.kill {
        StopMode::Kill
    } else {
        StopMode::Suspend
    };
    let stop = build_stop_request(&idempotency, &body, &branch, mode);
    let compute = Some(computes::restart_compute(controller.as_ref(), &tenant, stop).await?);
    Ok(Json(api::ComputeState {
        tenant,
        branch,
        compute,
    }))
}

/// Move a branch's compute to another host, with its cache warm
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/move", params(BranchPath, Idempotency, api::Preconditions),
    request_body = api::MoveCompute, responses((status = OK, body = api::ComputeState)))]
async fn move_compute(
    controller: State,
    BranchPath { tenant, branch }: BranchPath,
    _: Operator,
    idempotency: Idempotency,
    Body(body): Body<api::MoveCompute>,
) -> HttpResult<Json<api::ComputeState>> {
    let request = idempotency.build_request(&body);
    let record = controller.read_expected_tenant(&tenant, &request).await?;
    let moved = record.get_branch(record.resolve_live_branch(&branch, &request)?)?;
    if record.is_applied(request.operation) {
        let compute = computes::get_compute(controller.as_ref(), &record, moved).await;
        return Ok(Json(api::ComputeState {
            tenant,
            branch,
            compute,
        }));
    }
    let generation = idempotency.preconditions.writer_generation;
    if generation.is_some_and(|expected| expected != moved.writer_generation)
        && body.to.as_ref() != Some(&moved.compute_host.name)
    {
        let message = format!("the compute of {branch:?} has moved since the request was made");
        return Err(Error::new(api::ErrorCode::PreconditionFailed, message).into());
    }
    let target = crate::nodes::choose_move_target(
        &controller,
        record.get_postgres_version(moved),
        moved,
        body.to.as_deref(),
    )
    .await?;
    let compute =
        computes::move_compute(controller.as_ref(), record.clone(), moved.id, target).await?;
    controller
        .update_once(&record, request, Some(moved.id), |_| Ok(()))
        .await?;
    Ok(Json(api::ComputeState {
        compute,
        tenant,
        branch,
    }))
}

/// Stop a branch's compute until the next connection
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/compute/suspend", params(BranchPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::ComputeState)))]
async fn suspend_compute(
    controller: State,
    BranchPath { tenant, branch }: BranchPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::ComputeState>> {
    let stop = build_stop_request(&idempotency, &(), &branch, StopMode::Suspend);
    computes::suspend_compute(controller.as_ref(), &tenant, stop).await?;
    Ok(Json(api::ComputeState {
        tenant,
        branch,
        compute: None,
    }))
}
