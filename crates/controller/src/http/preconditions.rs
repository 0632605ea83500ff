//! The headers that tie a request to the state and the instant that its sender meant.

use super::{
    Routes, State,
    access::Caller,
    error::{HttpError, HttpResult},
    extract::{Operator, Parameters, TenantPath, check_name},
};
use api::{ErrorCode, RequestKind, time::parse_time};
use axum::{Extension, Json, extract::FromRequestParts, http::request::Parts};
use catalog::{BranchRecord, OperationId, Preconditions};
use control_protocol::{
    Storage, computes,
    error::{Error, Result},
    records,
};
use std::str::FromStr;
use types::{BranchId, TenantId, Term, Timestamp};
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(read_cluster_preconditions))
        .routes(routes!(read_tenant_preconditions))
}

/// The parsed form of [`api::Preconditions`].
#[derive(Clone, Copy, Default)]
pub struct PreconditionHeaders {
    pub record: Preconditions,
    request_time: Option<Timestamp>,
    pub compute_term: Option<Term>,
    pub writer_generation: Option<u32>,
    pub cluster_version: Option<u64>,
    pub commit_time_max: Option<Timestamp>,
}

impl PreconditionHeaders {
    /// Returns the origin of the request's relative times. The controller that supplied the header
    /// may be ahead of this one.
    pub fn get_request_time(&self, received_at: Timestamp) -> Timestamp {
        self.request_time
            .map_or(received_at, |time| time.min(received_at))
    }
}

fn parse_header<T: FromStr>(value: Option<String>) -> Result<Option<T>> {
    let parse_text = |text: String| {
        let message = format!("invalid ID or number {text:?} in a Bunting-* header");
        text.parse().map_err(|_| Error::new_invalid_value(message))
    };
    value.map(parse_text).transpose()
}

impl<S: Sync> FromRequestParts<S> for PreconditionHeaders {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let fields = parts.headers.iter();
        let fields =
            fields.map(|(name, value)| (name.as_str(), String::from_utf8_lossy(value.as_bytes())));
        let headers: api::Preconditions =
            serde_json::from_value(fields.collect()).map_err(Error::new_invalid_value)?;
        let parse_optional_time = |text: Option<String>| {
            text.map(|text| parse_time(&text, Timestamp::now()))
                .transpose()
        };
        Ok(Self {
            record: Preconditions {
                tenant: parse_header(headers.tenant_id)?,
                branch: parse_header(headers.branch_id)?,
                replaced_branch: parse_header(headers.replaced_branch_id)?,
                token: super::extract::get_caller(parts).get_token_hash(),
                last_operation: parse_header(headers.last_operation)?.map(OperationId),
            },
            request_time: parse_optional_time(headers.request_time)?,
            commit_time_max: parse_optional_time(headers.commit_time_max)?,
            compute_term: parse_header(headers.compute_term)?.map(Term),
            writer_generation: parse_header(headers.writer_generation)?,
            cluster_version: parse_header(headers.cluster_version)?,
        })
    }
}

/// Read the headers for every attempt to change the retention window or a node
#[utoipa::path(get, path = "/v1/preconditions", responses((status = OK, body = api::Preconditions)))]
async fn read_cluster_preconditions(
    controller: State,
    _: Operator,
) -> HttpResult<Json<api::Preconditions>> {
    let cluster = controller.catalog.get_cluster().await?;
    Ok(Json(api::Preconditions {
        cluster_version: Some(cluster.get_request_count().to_string()),
        ..Default::default()
    }))
}

/// Read the headers for every attempt to change a tenant or a branch
#[utoipa::path(get, path = "/v1/tenants/{tenant}/preconditions", params(TenantPath, api::RequestTarget),
    responses((status = OK, body = api::Preconditions)))]
async fn read_tenant_preconditions(
    controller: State,
    path: TenantPath,
    Extension(caller): Extension<Caller>,
    Parameters(target): Parameters<api::RequestTarget>,
) -> HttpResult<Json<api::Preconditions>> {
    let ((clock, is_disputed), state) = tokio::join!(
        controller.compare_clocks(),
        read_target_state(&controller, &caller, &path.tenant, &target)
    );
    Ok(Json(api::Preconditions {
        request_time: (!is_disputed).then(|| clock.received_at.to_string()),
        ..state?
    }))
}

async fn read_target_state(
    controller: &crate::Controller,
    caller: &Caller,
    name: &str,
    target: &api::RequestTarget,
) -> Result<api::Preconditions> {
    let mut state = api::Preconditions::default();
    let branch_name = target.branch.as_deref().map(check_name).transpose()?;
    let tenant = match (&branch_name, target.kind) {
        (_, RequestKind::Time) => return Ok(state),
        (Some(branch), RequestKind::CachedCopy)
            if let Some(tenant) = controller.get_cached_tenant(name)
                && tenant.find_live_branch(branch).is_ok() =>
        {
            Ok(tenant)
        }
        // These requests are served during an outage of the object store.
        (Some(branch), RequestKind::Copy | RequestKind::CachedCopy | RequestKind::Restart) => {
            let started_at = std::time::Instant::now();
            let tenant = records::get_tenant_with_branch(controller, name, branch).await;
            let is_cached = started_at.elapsed() >= records::READ_TIMEOUT;
            state.is_cached = is_cached.then(|| is_cached.to_string());
            tenant
        }
        _ => controller
            .catalog
            .read_stored_tenant(name)
            .await
            .map_err(Error::from),
    };
    let tenant = match tenant {
        Err(error) if error.0.code == ErrorCode::NotFound => {
            state.tenant_id = Some(TenantId(0).to_string());
            return Ok(state);
        }
        tenant => tenant?,
    };
    state.tenant_id = Some(tenant.id.to_string());
    state.last_operation = Some(tenant.get_last_operation().0.to_string());
    let find_branch = |name: &str| match target.kind {
        RequestKind::Undelete => tenant.find_deleted_branch(name).ok(),
        _ => tenant.find_live_branch(name).ok(),
    };
    let format_id =
        |branch: Option<&BranchRecord>| branch.map_or(BranchId(0), |it| it.id).to_string();
    let branch = branch_name.as_deref().map(find_branch);
    state.branch_id = branch.map(format_id);
    state.replaced_branch_id = target
        .replaced_branch
        .as_deref()
        .map(find_branch)
        .map(format_id);
    if let Some(branch) = branch.flatten()
        && caller.get_authority().check_branch(branch).is_ok()
    {
        state.writer_generation = Some(branch.writer_generation.to_string());
        if matches!(target.kind, RequestKind::Restart | RequestKind::Suspend) {
            let term = computes::read_compute_term(controller, &tenant, branch).await;
            state.compute_term = term.map(|term| term.0.to_string());
        }
    }
    Ok(state)
}
