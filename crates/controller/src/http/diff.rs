//! The comparison of two branches of one tenant.

use super::{
    Routes, State,
    error::HttpResult,
    extract::{Body, Idempotency, TenantPath, check_name},
};
use crate::changes::{find_divergence, find_divergence_point};
use crate::jobs::JobContext;
use api::ErrorCode;
use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use control_protocol::error::{Error, Result};
use futures::StreamExt;
use parking_lot::Mutex;
use std::convert::Infallible;
use types::names::DEFAULT_DATABASE;
use types::{BranchId, TenantId};
use undo_worker::messages::{DiffTask, Task};
use utoipa_axum::routes;

const COMPARISON_COUNT_MAX: usize = 32;
const TENANT_COMPARISON_COUNT_MAX: usize = 4;

/// The tenant of each comparison and undo that this process runs.
static RUNNING: Mutex<Vec<TenantId>> = Mutex::new(Vec::new());

pub struct Permit(TenantId);

impl Permit {
    pub fn acquire(tenant: TenantId) -> Result<Self> {
        let mut running = RUNNING.lock();
        let tenant_count = running.iter().filter(|other| **other == tenant).count();
        if running.len() >= COMPARISON_COUNT_MAX || tenant_count >= TENANT_COMPARISON_COUNT_MAX {
            let message = format!(
                "a controller runs {TENANT_COMPARISON_COUNT_MAX} comparisons and undos per tenant and \
                 {COMPARISON_COUNT_MAX} in all; retry when one has ended"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        running.push(tenant);
        Ok(Self(tenant))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut running = RUNNING.lock();
        if let Some(index) = running.iter().position(|tenant| *tenant == self.0) {
            running.swap_remove(index);
        }
    }
}

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(compare_branches))
}

/// Stream the differences between two branches, or a script that puts the old rows back
#[utoipa::path(post, path = "/v1/tenants/{tenant}/diff", params(TenantPath, api::Preconditions), request_body = api::Diff,
    responses((status = OK, body = api::DiffEntry, content_type = "application/x-ndjson")))]
async fn compare_branches(
    controller: State,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::Diff>,
) -> HttpResult<Response> {
    let (old_branch, new_branch) = (check_name(&body.old_branch)?, check_name(&body.new_branch)?);
    let database = body.database.as_deref().unwrap_or(DEFAULT_DATABASE);
    let names = [&body.tables, &body.columns, &body.ignore_columns];
    check_sql_names(database, names.into_iter().flatten().chain(&body.condition))?;
    let request = idempotency.build_request(&());
    let tenant = controller
        .read_expected_tenant(&path.tenant, &request)
        .await?;
    let authority = request.authority;
    let branches = [
        tenant.find_expected_branch(&old_branch, request.expected.branch, authority)?,
        tenant.find_expected_branch(&new_branch, request.expected.replaced_branch, authority)?,
    ];
    for branch in branches {
        let is_crossed = |_: &_| branches[0].upgrade != branches[1].upgrade;
        super::upgrade::check_upgrade_boundary(&tenant, branch, "a comparison", is_crossed)?;
    }
    let task = DiffTask {
        branches: branches.map(|it| it.id),
        database: database.to_owned(),
        divergence_lsn: find_divergence(&tenant, branches),
        divergence_point: find_divergence_point(&tenant, branches),
        request: body,
    };
    let context = JobContext::new(controller.0, tenant, &request, None);
    Ok(stream_job(context, task.branches[1], Task::Diff(task.into())).await?)
}

pub fn check_sql_names<'a>(
    database: &str,
    texts: impl IntoIterator<Item = &'a String>,
) -> Result<()> {
    if database.contains('\0') || texts.into_iter().any(|text| text.contains('\0')) {
        return Err(Error::new_invalid_value(
            "a name or a condition contains a NUL character",
        ));
    }
    Ok(())
}

/// Responds with the JSON lines of `task`, which is cancelled if the client disconnects.
pub async fn stream_job(context: JobContext, branch: BranchId, task: Task) -> Result<Response> {
    let permit = Permit::acquire(context.tenant.id)?;
    let chunks = context.start_job(branch, task, permit).await?;
    let chunks = chunks.map(Ok::<_, Infallible>);
    Ok((
        [(CONTENT_TYPE, "application/x-ndjson")],
        axum::body::Body::from_stream(chunks),
    )
        .into_response())
}
