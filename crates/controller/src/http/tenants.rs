//! `/v1/tenants`.

use super::{
    Routes, State,
    access::Caller,
    error::{HttpError, HttpResult},
    extract::{Body, Idempotency, Operator, Parameters, TenantPath, check_name},
};
use crate::{
    branches::{self, get_page_node_names},
    late_placement, tenant_deletion, tenants,
    tokens::{self, RequestedScope},
    verify,
};
use api::ErrorCode;
use axum::{Extension, Json};
use catalog::{Authority, BranchState, Refusal, TenantRecord};
use control_protocol::{Storage, error::Error};
use utoipa_axum::routes;

const REPORTED_PROBLEMS_MAX: usize = 100;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(create_tenant, list_tenants))
        .routes(routes!(show_tenant, delete_tenant))
        .routes(routes!(undelete_tenant))
        .routes(routes!(update_settings))
        .routes(routes!(split_shards))
        .routes(routes!(create_token, revoke_tokens))
        .routes(routes!(rotate_password))
        .routes(routes!(verify_tenant))
}

fn describe_tenant(tenant: &TenantRecord) -> Json<api::Tenant> {
    let settings = &tenant.settings;
    let default_branch = tenant.find_live_branch(api::DEFAULT_BRANCH);
    let version = default_branch.map(|branch| tenant.get_postgres_version(branch));
    Json(api::Tenant {
        tenant: tenant.name.clone(),
        tenant_id: tenant.id.to_string(),
        created_at: tenant.created_at.to_string(),
        postgres_major_version: version.unwrap_or(tenant.postgres_major_version).into(),
        branch_count: tenant
            .iter_branches()
            .filter(|branch| branch.state == BranchState::Live)
            .count(),
        page_nodes: get_page_node_names(tenant),
        is_cleanup_held: tenant.cleanup_hold.is_some(),
        settings: api::TenantSettings {
            shared_buffers_bytes: settings.shared_buffers_bytes,
            disk_budget_bytes: settings.disk_budget_bytes,
            memory_limit_bytes: settings.memory_limit_bytes,
            cpu_limit_millicores: settings.cpu_limit_millicores,
            max_connections: settings.max_connections,
            log_bytes_per_second: settings.log_bytes_per_second,
            page_reads_per_second: settings.page_reads_per_second,
            idle_timeout_seconds: settings.idle_timeout.map(|timeout| timeout.as_secs()),
            early_lock_release: settings.early_lock_release,
            logical_replication: Some(settings.logical_replication),
            replica_count: settings.replica_count,
            allowed_addresses: Some(settings.allowed_addresses.format_networks()),
            unlogged_tables: Some(match settings.unlogged_tables {
                types::UnloggedTables::Logged => api::UnloggedTables::Logged,
                types::UnloggedTables::Ephemeral => api::UnloggedTables::Ephemeral,
            }),
            read_verification: Some(
                match settings
                    .read_verification
                    .unwrap_or(types::ReadVerification::DEFAULT)
                {
                    types::ReadVerification::Auto => api::ReadVerification::Auto,
                    types::ReadVerification::Quorum => api::ReadVerification::Quorum,
                },
            ),
        },
    })
}

/// Create a tenant with the branch `main`
#[utoipa::path(post, path = "/v1/tenants", params(Idempotency), request_body = api::CreateTenant,
    responses((status = OK, body = api::Branch)))]
async fn create_tenant(
    controller: State,
    _: Operator,
    idempotency: Idempotency,
    Body(body): Body<api::CreateTenant>,
) -> HttpResult<Json<api::Branch>> {
    let operation = idempotency.derive_operation(&body);
    let placement = late_placement::Placement::start(&controller);
    let tenant = tenants::create_tenant(
        &controller,
        &check_name(&body.name)?,
        body.postgres_version,
        operation,
    )
    .await?;
    let branch = tenant
        .find_created_branch(operation)
        .ok_or(Refusal::Outdated)?;
    placement
        .confirm_branch(&controller, &tenant, branch)
        .await?;
    branches::describe_branch(&controller, &tenant, branch, Authority::Tenant)
        .map(Json)
        .map_err(HttpError)
}

/// List the tenants that the token reaches
#[utoipa::path(get, path = "/v1/tenants", responses((status = OK, body = api::TenantList)))]
async fn list_tenants(
    controller: State,
    Extension(caller): Extension<Caller>,
) -> HttpResult<Json<api::TenantList>> {
    let names = match caller {
        Caller::Operator => controller.catalog.list_tenants().await?,
        Caller::Tenant { name, .. } => vec![name],
    };
    let tenants = names
        .into_iter()
        .map(|tenant| api::TenantName { tenant })
        .collect();
    Ok(Json(api::TenantList { tenants }))
}

/// Show a tenant and its settings
#[utoipa::path(get, path = "/v1/tenants/{tenant}", params(TenantPath), responses((status = OK, body = api::Tenant)))]
async fn show_tenant(controller: State, path: TenantPath) -> HttpResult<Json<api::Tenant>> {
    Ok(describe_tenant(
        &*controller.get_current_tenant(&path.tenant).await?,
    ))
}

/// Delete a tenant with all its branches and history
#[utoipa::path(delete, path = "/v1/tenants/{tenant}", params(TenantPath, api::DeleteTenant, Idempotency, api::Preconditions),
    responses((status = OK, body = api::TenantName)))]
async fn delete_tenant(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
    Parameters(query): Parameters<api::DeleteTenant>,
) -> HttpResult<Json<api::TenantName>> {
    let request = idempotency.build_request(&query);
    let name = &path.tenant;
    match idempotency.preconditions.commit_time_max {
        Some(time) if query.purge => {
            tenant_deletion::purge_unchanged_tenant(&controller, name, time, request).await?
        }
        _ => tenant_deletion::delete_tenant(&controller, name, query.purge, request).await?,
    }
    tracing::info!(tenant = path.tenant, "deleted the tenant");
    Ok(Json(api::TenantName {
        tenant: path.tenant,
    }))
}

/// Recover a tenant that was deleted within the retention window
#[utoipa::path(post, path = "/v1/tenants/{tenant}/undelete", params(TenantPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::Tenant)))]
async fn undelete_tenant(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::Tenant>> {
    let request = idempotency.build_request(&());
    let tenant = tenant_deletion::undelete_tenant(&controller, &path.tenant, request).await?;
    late_placement::move_undeleted_tenant(&controller, &tenant).await?;
    Ok(describe_tenant(&tenant))
}

/// Change a tenant's compute size and limits
#[utoipa::path(patch, path = "/v1/tenants/{tenant}/settings", params(TenantPath, Idempotency, api::Preconditions),
    request_body = api::TenantSettings, responses((status = OK, body = api::Tenant)))]
async fn update_settings(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::TenantSettings>,
) -> HttpResult<Json<api::Tenant>> {
    let request = idempotency.resolve_request(&controller, &path.tenant, &body);
    let request = request.await?;
    Ok(describe_tenant(
        &*tenants::update_settings(&controller, &path.tenant, body, request).await?,
    ))
}

/// Split a tenant's pages over more page nodes
#[utoipa::path(put, path = "/v1/tenants/{tenant}/shards", params(TenantPath, Idempotency, api::Preconditions),
    request_body = api::SplitShards, responses((status = OK, body = api::Tenant)))]
async fn split_shards(
    controller: State,
    _: Operator,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::SplitShards>,
) -> HttpResult<Json<api::Tenant>> {
    let request = idempotency.build_request(&body);
    Ok(describe_tenant(
        &*tenants::split_shards(&controller, &path.tenant, body.shard_count, request).await?,
    ))
}

/// Create an API token that reaches only this tenant
#[utoipa::path(post, path = "/v1/tenants/{tenant}/tokens", params(TenantPath, Idempotency, api::Preconditions),
    request_body = Option<api::CreateToken>, responses((status = OK, body = api::TenantToken)))]
async fn create_token(
    controller: State,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::CreateToken>,
) -> HttpResult<Json<api::TenantToken>> {
    let scope = match (body.scope, &body.from, body.after.as_deref()) {
        (api::TokenScope::Tenant, None, None) => RequestedScope::Tenant,
        (api::TokenScope::Branches, None, None) => RequestedScope::Branches,
        (api::TokenScope::Branches, Some(source), after) => RequestedScope::CopiesOf {
            source_name: &check_name(source)?,
            after,
        },
        _ => {
            let message = "--from needs --scope branches, and --after needs --from";
            return Err(Error::new_invalid_value(message).into());
        }
    };
    let request = idempotency.resolve_request(&controller, &path.tenant, &body);
    let creation = tokens::create_token(&controller, &path.tenant, scope, request.await?);
    let token = Box::pin(creation).await?;
    Ok(Json(api::TenantToken {
        tenant: path.tenant,
        scope: body.scope,
        token_id: tokens::format_token_id(tokens::hash_token(&token).into()),
        token,
    }))
}

/// Revoke all of a tenant's API tokens
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/tokens", params(TenantPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::TenantName)))]
async fn revoke_tokens(
    controller: State,
    path: TenantPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::TenantName>> {
    tokens::revoke_tokens(&controller, &path.tenant, idempotency.build_request(&())).await?;
    Ok(Json(api::TenantName {
        tenant: path.tenant,
    }))
}

/// Replace the owner's password on every branch, and return the new URLs
#[utoipa::path(post, path = "/v1/tenants/{tenant}/rotate-password", params(TenantPath, Idempotency, api::Preconditions),
    responses((status = OK, body = api::BranchList)))]
async fn rotate_password(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: TenantPath,
    idempotency: Idempotency,
) -> HttpResult<Json<api::BranchList>> {
    let tenant =
        tenants::rotate_password(&controller, &path.tenant, idempotency.build_request(&())).await?;
    Ok(Json(branches::describe_branches(
        &controller,
        &tenant,
        false,
        caller.get_authority(),
    )))
}

/// Check that the archive has no gap, and that every needed object is intact
#[utoipa::path(post, path = "/v1/tenants/{tenant}/verify", params(TenantPath),
    request_body = api::Verify, responses((status = OK, body = api::Verification)))]
async fn verify_tenant(
    controller: State,
    path: TenantPath,
    Body(body): Body<api::Verify>,
) -> HttpResult<Json<api::Verification>> {
    let verification =
        verify::verify_by_name(&controller, &path.tenant, body.branch.as_deref()).await?;
    let problem_count = verification.problems.len();
    if problem_count == 0 {
        return Ok(Json(verification));
    }
    let problems = verification.problems[..problem_count.min(REPORTED_PROBLEMS_MAX)].join("\n");
    let message = format!("verification found {problem_count} problems:\n{problems}");
    Err(Error::new(ErrorCode::VerificationFailed, message).into())
}
