//! Records each request that may change a tenant, before it does.
//!
//! Authentication reaches a handler only through [`run_audited`], so a new route is recorded unless
//! it is a GET or is listed here as read-only.

use super::{
    access::{Caller, check_scope},
    error::{HttpError, HttpResult},
    extract::{Body, TenantPath, check_name},
};
use crate::{Controller, tokens::format_token_id};
use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, MatchedPath, Request},
    middleware::Next,
    response::{IntoResponse, Response},
};
use control_protocol::error::Error;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all, select_ok},
};
use std::time::Duration;
use types::{Timestamp, envelope::Format, reports::format_time_key};

pub const AUDIT_FORMAT: Format = Format {
    name: "audit record",
    magic: *b"BAUD",
    version: 1,
};
pub const STORE_TIMEOUT: Duration = Duration::from_secs(8);

const READ_ONLY_ROUTES: [&str; 3] = [
    "/{tenant}/diff",
    "/{tenant}/verify",
    "/{tenant}/branches/{branch}/row-history",
];
/// These run beside the upload of their record. Their only change is a catalog update, which calls
/// [`wait_for_audit_record`].
const OVERLAPPED_ROUTES: [&str; 2] = ["/{tenant}/restores", "/{tenant}/branches"];
/// Their catalog update waits for the fastest of this many identical uploads (journal/restore-latency.md).
const OVERLAPPED_UPLOAD_COUNT: usize = 3;
/// These must work during an outage of the object store, so they wait only briefly for their
/// record, which then stays on this disk until the outage ends.
const UNBLOCKED_ROUTES: [&str; 2] = [
    "/{tenant}/branches/{branch}/compute/restart",
    "/{tenant}/branches/{branch}/compute/suspend",
];
const UNBLOCKED_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const OUTCOME_RETRY_DELAY: Duration = Duration::from_secs(2);

type UploadResult = std::result::Result<(), catalog::Error>;

tokio::task_local! {
    static UPLOAD: Shared<BoxFuture<'static, UploadResult>>;
}

/// Returns once the record of the request that this task serves, if any, is durable.
pub async fn wait_for_audit_record() -> UploadResult {
    match UPLOAD.try_with(Shared::clone) {
        Ok(upload) => upload.await,
        Err(_) => Ok(()),
    }
}

pub fn format_audit_prefix(tenant: &str) -> String {
    format!("audit/{tenant}/")
}

/// The latest record sorts first.
pub fn format_audit_key(tenant: &str, time: Timestamp) -> String {
    format_time_key(
        &format_audit_prefix(tenant),
        Timestamp(i64::MAX - time.0.max(0)),
    )
}

async fn run_within_scope(caller: &Caller, request: Request, next: Next) -> Response {
    match check_scope(caller, &request) {
        Ok(()) => next.run(request).await,
        Err(error) => HttpError(error).into_response(),
    }
}

pub async fn run_audited(
    controller: &Controller,
    caller: &Caller,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let path = request
        .extensions()
        .get()
        .map_or("", MatchedPath::as_str)
        .to_owned();
    let route = path.strip_prefix("/v1/tenants");
    let Some(route) =
        route.filter(|route| !request.method().is_safe() && !READ_ONLY_ROUTES.contains(route))
    else {
        return Ok(run_within_scope(caller, request, next).await);
    };
    let (mut parts, body) = request.into_parts();
    let body = Bytes::from_request(Request::new(body), &())
        .await
        .map_err(Error::new_invalid_value)?;
    let tenant = if route.is_empty() {
        super::extract::require_operator(caller)?;
        let request = Request::new(body.clone().into());
        check_name(
            &Body::<api::CreateTenant>::from_request(request, &())
                .await?
                .0
                .name,
        )?
    } else {
        TenantPath::from_request_parts(&mut parts, &())
            .await?
            .tenant
    };
    let time = Timestamp::now();
    let mut record = api::AuditRecord {
        time: time.to_string(),
        token_id: match caller {
            Caller::Operator => "operator".to_owned(),
            Caller::Tenant { token_hash, .. } => format_token_id(*token_hash),
        },
        request: format!("{} {}", parts.method, parts.uri),
        body: String::from_utf8_lossy(&body).chars().take(4096).collect(),
        status: None,
    };
    let key = format!(
        "{}-{:016x}",
        format_audit_key(&tenant, time),
        rand::random::<u64>()
    );
    let objects = controller.node.objects.with_slow_writes(STORE_TIMEOUT);
    let (node, pending_key) = (controller.node.clone(), key.clone());
    let store_record = move |record: &api::AuditRecord| {
        let (objects, key, bytes) = (objects.clone(), key.clone(), AUDIT_FORMAT.encode(record));
        async move {
            objects
                .put_object(&key, bytes.into())
                .await
                .map_err(catalog::Error::from)
        }
    };
    let copy_count = if OVERLAPPED_ROUTES.contains(&route) {
        OVERLAPPED_UPLOAD_COUNT
    } else {
        1
    };
    let copies = Vec::from_iter((0..copy_count).map(|_| store_record(&record).boxed().shared()));
    let upload = select_ok(copies.clone()).map(|result| result.map(drop));
    let upload = upload.boxed().shared();
    let all_copies = tokio::spawn(join_all(copies));
    let is_unblocked = UNBLOCKED_ROUTES.contains(&route);
    let mut is_pending = false;
    if is_unblocked {
        let result = tokio::time::timeout(UNBLOCKED_WAIT_TIMEOUT, upload.clone()).await;
        is_pending = !matches!(result, Ok(Ok(())));
        if is_pending {
            let bytes = AUDIT_FORMAT.encode(&record);
            if node
                .save_pending_upload(&pending_key, &bytes)
                .await
                .is_err()
            {
                upload.clone().await?;
            }
        }
    } else if !OVERLAPPED_ROUTES.contains(&route) {
        upload.clone().await?;
    }
    let response = UPLOAD
        .scope(
            upload.clone(),
            run_within_scope(caller, Request::from_parts(parts, body.into()), next),
        )
        .await;
    record.status = Some(response.status().as_u16());
    let is_retried = is_unblocked && !response.status().is_client_error();
    tokio::spawn(async move {
        // A slower copy would replace the outcome.
        let _ = all_copies.await;
        let is_missing = upload.await.is_err();
        while let Err(error) = store_record(&record).await {
            tracing::info!(record.request, record.token_id, record.status, %error, "cannot store a request's outcome");
            if !(is_missing && is_retried) {
                break;
            }
            tokio::time::sleep(OUTCOME_RETRY_DELAY).await;
        }
        if is_pending {
            node.remove_pending_upload(&pending_key).await;
        }
    });
    Ok(response)
}
