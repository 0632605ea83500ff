//! The comparison of two branches of one tenant.

use super::{
    Routes, State,
    error::HttpResult,
    extract::{Body, Idempotency, TenantPath, check_name},
};
use crate::diff::ComparedBranches;
use api::ErrorCode;
use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use control_protocol::error::{Error, Result};
use parking_lot::Mutex;
use pg_diff::Output;
use rpc::ingress::ServiceSetup;
use std::{convert::Infallible, time::Duration};
use types::TenantId;
use types::names::DEFAULT_DATABASE;
use utoipa_axum::routes;

const COMPARISON_COUNT_MAX: usize = 32;
const TENANT_COMPARISON_COUNT_MAX: usize = 4;
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(90);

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
    check_sql_names(database, &body.tables)?;
    let request = idempotency.build_request(&body);
    let tenant = controller
        .read_expected_tenant(&path.tenant, &request)
        .await?;
    let authority = request.authority;
    let permit = Permit::acquire(tenant.id)?;
    let branches = ComparedBranches {
        controller: controller.0,
        old: tenant
            .find_expected_branch(&old_branch, request.expected.branch, authority)?
            .clone(),
        new: tenant
            .find_expected_branch(&new_branch, request.expected.replaced_branch, authority)?
            .clone(),
        authority,
        tenant,
        database_oid: None,
        setup: ServiceSetup {
            database: database.to_owned(),
            statements: String::new(),
        },
    };
    let prepare = branches.prepare_comparison(body);
    let comparison = tokio::time::timeout(PREPARATION_TIMEOUT, prepare)
        .await
        .map_err(|_| {
            Error::new_unavailable(format!(
                "the branches did not answer within {PREPARATION_TIMEOUT:?}"
            ))
        })??;
    Ok(stream_entries(permit, |output| {
        comparison.write_differences(output)
    }))
}

pub fn check_sql_names(database: &str, tables: &[String]) -> Result<()> {
    if database.contains('\0') || tables.iter().any(|name| name.contains('\0')) {
        return Err(Error::new_invalid_value(
            "a table or database name contains a NUL character",
        ));
    }
    Ok(())
}

/// Responds with the JSON lines of `write_entries`, which is cancelled if the client disconnects.
pub fn stream_entries<F>(permit: Permit, write_entries: impl FnOnce(Output) -> F) -> Response
where
    F: Future<Output = ()> + Send + 'static,
{
    let (output, mut receiver) = Output::create_channel();
    let closed = output.wait_until_closed();
    let write = write_entries(output);
    tokio::spawn(async move {
        tokio::select! {
            () = write => {}
            () = closed => {}
        }
        drop(permit);
    });
    let chunks = futures::stream::poll_fn(move |context| {
        receiver
            .poll_recv(context)
            .map(|chunk| chunk.map(Ok::<_, Infallible>))
    });
    (
        [(CONTENT_TYPE, "application/x-ndjson")],
        axum::body::Body::from_stream(chunks),
    )
        .into_response()
}
