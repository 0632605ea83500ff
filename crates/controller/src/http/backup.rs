//! `/v1/backup`, for the operator.

use super::{Routes, State, error::HttpResult, extract::Operator};
use axum::Json;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(show_backup))
}

/// Show how far the backup is behind
#[utoipa::path(get, path = "/v1/backup", responses((status = OK, body = api::BackupStatus)))]
async fn show_backup(controller: State, _: Operator) -> HttpResult<Json<api::BackupStatus>> {
    let status = crate::backup_status::read_status(&controller.node).await;
    let message = "this cluster has no backup node; start one, as `bunting up --backup` does";
    let refusal = || control_protocol::error::Error::new_invalid_value(message);
    Ok(Json(status.ok_or_else(refusal)?))
}
