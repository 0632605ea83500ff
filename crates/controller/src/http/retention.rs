//! `/v1/retention`, for the operator.

use super::{
    Routes, State,
    error::HttpResult,
    extract::{Body, Idempotency, Operator},
};
use axum::Json;
use catalog::RetentionRecord;
use control_protocol::{
    Storage,
    error::{Error, Result},
    window::{Retention, parse_retention},
};
use types::Timestamp;
use utoipa_axum::routes;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(show_retention, set_retention))
}

fn describe_retention(record: RetentionRecord, now: Timestamp) -> Json<api::Retention> {
    Json(api::Retention {
        retention: Retention(record.window).to_string(),
        grace_ends_at: record.find_grace_end(now).map(|time| time.to_string()),
        is_cleanup_paused: !record.is_known(),
    })
}

/// Show how far back a restore reaches
#[utoipa::path(get, path = "/v1/retention", responses((status = OK, body = api::Retention)))]
async fn show_retention(controller: State, _: Operator) -> HttpResult<Json<api::Retention>> {
    let record = controller.read_retention().await?;
    Ok(describe_retention(record, Timestamp::now()))
}

/// Set how far back a restore reaches; a shortening needs `confirm`
#[utoipa::path(put, path = "/v1/retention", params(Idempotency, api::Preconditions), request_body = api::SetRetention,
    responses((status = OK, body = api::Retention)))]
async fn set_retention(
    controller: State,
    _: Operator,
    idempotency: Idempotency,
    Body(body): Body<api::SetRetention>,
) -> HttpResult<Json<api::Retention>> {
    let cluster_version = idempotency.preconditions.cluster_version;
    if !idempotency.has_key() {
        return Ok(store_window(&controller, &body, cluster_version).await?);
    }
    let operation = idempotency.derive_operation(&body);
    while let Some(version) = controller.catalog.read_version_before(operation).await? {
        let expected_version = cluster_version.unwrap_or(version);
        let response = match store_window(&controller, &body, Some(expected_version)).await {
            Err(error)
                if error.0.code == api::ErrorCode::PreconditionFailed
                    && expected_version == version =>
            {
                continue;
            }
            result => result?,
        };
        controller.catalog.record_cluster_request(operation).await?;
        return Ok(response);
    }
    show_retention(controller, Operator).await
}

async fn store_window(
    controller: &State,
    body: &api::SetRetention,
    cluster_version: Option<u64>,
) -> Result<Json<api::Retention>> {
    let requested = parse_retention(&body.retention)
        .map_err(|reason| Error::new_invalid_value(format!("invalid retention: {reason}")))?;
    let clock = controller.start_request_clock().await;
    let update = controller.update_expected_cluster(cluster_version, true, |cluster| {
        let now = clock.get_current_time(controller.as_ref());
        cluster.retention.set_window(requested.0, body.confirm, now);
    });
    let record = update.await?.retention;
    if record.window != requested.0 {
        return Err(Error::new_invalid_value(format!(
            "shortening the retention from {} to {requested} deletes every tenant's older history; repeat with --confirm",
            Retention(record.window)
        )));
    }
    tracing::info!(retention = %requested, "set the retention window");
    Ok(describe_retention(
        record,
        clock.get_current_time(controller.as_ref()),
    ))
}
