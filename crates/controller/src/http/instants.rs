//! The URL of a read-only session at a past instant.

use super::{
    Routes, State,
    access::Caller,
    error::HttpResult,
    extract::{BranchPath, Parameters},
};
use crate::branches::describe_branch;
use api::time::parse_time;
use axum::{Extension, Json};
use rpc::instants::ResolveInstant;
use types::{FormatVersion, names::format_instant_name};
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_instant))
}

/// Get the URL of a read-only session with exactly what a restore to an instant holds
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/instant", params(BranchPath, api::GetInstant),
    responses((status = OK, body = api::BranchInstant)))]
async fn get_instant(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
    Parameters(parameters): Parameters<api::GetInstant>,
) -> HttpResult<Json<api::BranchInstant>> {
    let clock = controller.start_clock_for(&[&parameters.at]).await?;
    let request = ResolveInstant {
        client_address: None,
        cut_hash: None,
        tenant_name: path.tenant,
        branch_name: path.branch,
        time: parse_time(&parameters.at, clock.received_at)?,
    };
    let (name, authority) = (&request.branch_name, caller.get_authority());
    let (tenant, instant, cut_hash) = controller.grant_instant(&request, clock, authority).await?;
    let record = tenant.find_live_branch(name)?;
    let mut branch = describe_branch(&controller, &tenant, record, authority)?;
    let cut_hash = (controller.node.format.supports(FormatVersion::V4)).then_some(cut_hash);
    // The user name ends at the colon before the password.
    let [live_end, instant_end] =
        [name, &format_instant_name(name, request.time, cut_hash)].map(|name| format!(".{name}:"));
    branch.pooled_url.clear();
    branch.replica_url.clear();
    branch.url = branch.url.replacen(&live_end, &instant_end, 1);
    Ok(Json(api::BranchInstant {
        branch,
        at: request.time.to_string(),
        at_lsn: instant.grant.lsn.to_string(),
    }))
}
