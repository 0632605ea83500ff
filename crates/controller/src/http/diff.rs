//! The comparison of two branches of one tenant.
//!
//! The controller logs in as the tenant's owner role, with its password, through the same ingress
//! as a proxy. A request can therefore reach no other host, and no more than the branch's URL does.

use super::{
    Routes, State,
    extract::{Body, TenantPath, check_name},
};
use crate::{
    Controller,
    error::{Error, Result},
};
use api::ErrorCode;
use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use catalog::TenantRecord;
use parking_lot::Mutex;
use pg_diff::{Comparison, Output, Session};
use rpc::{
    compute::{DEFAULT_DATABASE, OWNER_ROLE},
    ingress::{self, Admission, ConnectClient},
};
use std::{convert::Infallible, sync::Arc, time::Duration};
use types::TenantId;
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

impl Controller {
    async fn open_owner_session(
        &self,
        tenant: &Arc<TenantRecord>,
        branch_name: &str,
        database: &str,
    ) -> Result<Session> {
        let id = tenant.find_live_branch(branch_name)?.id;
        let tenant = self.fail_over(tenant.clone(), Some(id)).await?;
        let spec = tenant.build_compute_spec(tenant.get_live_branch(id)?);
        let password = spec.owner_password.clone();
        let mut stream = self.node.client.open_stream(&spec.host.address).await?;
        ingress::write_value(
            &mut stream,
            &ConnectClient {
                spec,
                may_start: true,
                service: None,
            },
        )
        .await?;
        ingress::read_value::<rpc::Result<Admission>>(&mut stream).await??;
        let address = ingress::get_socket(&stream).local_addr();
        ingress::start_relay(&mut stream, address.map_err(Error::new_unavailable)?).await?;
        let mut config = pg_diff::Config::new();
        config
            .user(OWNER_ROLE)
            .password(password.0)
            .dbname(database)
            .application_name("bunting diff");
        Ok(Session::connect(branch_name, &config, stream).await?)
    }
}

/// Stream the differences between two branches, or a script that puts the old rows back
#[utoipa::path(post, path = "/v1/tenants/{tenant}/diff", params(TenantPath), request_body = api::Diff,
    responses((status = OK, body = api::DiffEntry, content_type = "application/x-ndjson")))]
async fn compare_branches(
    controller: State,
    path: TenantPath,
    Body(body): Body<api::Diff>,
) -> Result<Response> {
    let (old_branch, new_branch) = (check_name(&body.old_branch)?, check_name(&body.new_branch)?);
    let database = body.database.as_deref().unwrap_or(DEFAULT_DATABASE);
    check_sql_names(database, &body.tables)?;
    let tenant = controller.get_current_tenant(&path.tenant).await?;
    let permit = Permit::acquire(tenant.id)?;
    let prepare = async {
        let (old, new) = tokio::try_join!(
            controller.open_owner_session(&tenant, &old_branch, database),
            controller.open_owner_session(&tenant, &new_branch, database),
        )?;
        Result::Ok(Comparison::prepare(old, new, &body.tables, body.sql).await?)
    };
    let comparison =
        (tokio::time::timeout(PREPARATION_TIMEOUT, prepare).await).map_err(|_| {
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
