//! The REST API under `/v1`. Handlers check their input, call one operation and describe its result.

mod access;
mod audit;
mod backup;
mod branches;
mod console;
mod diff;
mod error;
mod extract;
mod history;
mod instants;
mod integrity;
mod nodes;
mod preconditions;
mod protection;
mod reports;
mod request_encoding;
mod retention;
mod row_history;
mod tenants;
mod undo;
mod upgrade;

use crate::Controller;
use api::{ErrorBody, ErrorCode};
use axum::{
    Json,
    extract::{MatchedPath, Request},
    http::{Method, StatusCode, Uri},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use control_protocol::error::Error;
use error::{HttpError, HttpResult};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    time::{Instant, timeout},
};
use utoipa::{
    OpenApi,
    openapi::{
        Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub use access::RateLimits;
pub use audit::wait_for_audit_record;

const HEADER_BYTES_MAX: usize = 32 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers several comparisons with the nodes that have started together with this controller.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

type State = axum::extract::State<Arc<Controller>>;
type Routes = OpenApiRouter<Arc<Controller>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Bunting", description = "PostgreSQL with branches and restores to any second."),
    security(("token" = [])),
    components(schemas(ErrorBody))
)]
struct Document;

pub async fn serve_api(
    controller: Arc<Controller>,
    listener: TcpListener,
    tls: Option<Arc<rustls::ServerConfig>>,
) -> anyhow::Result<()> {
    let handle = axum_server::Handle::new();
    let (shutdown, shutdown_handle) = (controller.node.shutdown.clone(), handle.clone());
    tokio::spawn(async move {
        shutdown.cancelled().await;
        shutdown_handle.graceful_shutdown(Some(SHUTDOWN_TIMEOUT));
    });
    let service = build_router(controller).into_make_service_with_connect_info::<SocketAddr>();
    let mut server = axum_server::from_tcp(listener.into_std()?)?
        .handle(handle)
        .http1_only();
    server
        .http_builder()
        .http1()
        .timer(hyper_util::rt::TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(HEADER_BYTES_MAX);
    let acceptor = axum_server::accept::NoDelayAcceptor::new();
    match tls {
        Some(tls) => {
            let acceptor = RustlsAcceptor::new(RustlsConfig::from_config(tls)).acceptor(acceptor);
            server.acceptor(acceptor).serve(service).await?;
        }
        None => server.acceptor(acceptor).serve(service).await?,
    }
    Ok(())
}

fn build_router(controller: Arc<Controller>) -> axum::Router {
    let (router, document) = Routes::with_openapi(Document::openapi())
        .merge(tenants::build_routes())
        .merge(branches::build_routes())
        .merge(history::build_routes())
        .merge(instants::build_routes())
        .merge(row_history::build_routes())
        .merge(diff::build_routes())
        .merge(undo::build_routes())
        .merge(integrity::build_routes())
        .merge(nodes::build_routes())
        .merge(preconditions::build_routes())
        .merge(protection::build_routes())
        .merge(upgrade::build_routes())
        .merge(reports::build_routes())
        .merge(backup::build_routes())
        .merge(retention::build_routes())
        .route_layer(middleware::map_request_with_state(
            controller.clone(),
            load_cluster_record,
        ))
        .route_layer(middleware::map_request_with_state(
            controller.clone(),
            require_confirmed_store,
        ))
        .route_layer(middleware::from_fn_with_state(
            controller.clone(),
            access::authenticate_request,
        ))
        .routes(routes!(get_health))
        .split_for_parts();
    let document = Arc::new(complete_document(document));
    router
        .route(
            "/v1/openapi.json",
            get(async move || Json(document.clone())),
        )
        .merge(console::build_routes())
        .fallback(refuse_unknown_route)
        .method_not_allowed_fallback(refuse_unknown_route)
        .layer(middleware::from_fn(run_to_completion))
        .with_state(controller)
}

/// A controller that is still starting must not answer from the default record, whose window may differ.
async fn load_cluster_record(
    axum::extract::State(controller): State,
    request: axum::extract::Request,
) -> HttpResult<axum::extract::Request> {
    if controller.cluster.lock().version == 0 {
        controller.cache_cluster_record(controller.catalog.get_cluster().await?);
    }
    Ok(request)
}

/// The other nodes may be down and use the original of this store, which would lack the change.
async fn require_confirmed_store(
    axum::extract::State(controller): State,
    request: Request,
) -> HttpResult<Request> {
    let confirmation = controller.node.wait_for_confirmed_store();
    if !request.method().is_safe() && timeout(CONFIRMATION_TIMEOUT, confirmation).await.is_err() {
        let message = "no other node confirms that it uses this controller's bucket, which may be a copy; \
            start one with the same --s3-bucket and --s3-endpoint";
        return Err(Error::new_unavailable(message).into());
    }
    Ok(request)
}

/// Adds what all operations share: the token and the error body.
fn complete_document(mut document: utoipa::openapi::OpenApi) -> utoipa::openapi::OpenApi {
    document.info.license = None;
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let failure = ResponseBuilder::new()
        .description("A failure")
        .content("application/json", body)
        .build();
    for path in document.paths.paths.values_mut() {
        let operations = [
            &mut path.get,
            &mut path.put,
            &mut path.post,
            &mut path.patch,
            &mut path.delete,
        ];
        for operation in operations.into_iter().flatten() {
            operation
                .responses
                .responses
                .insert("default".to_owned(), failure.clone().into());
        }
    }
    document
}

/// Runs the handler in its own task, so that a client that disconnects cannot stop an operation
/// between its catalog write and its fence.
async fn run_to_completion(request: Request, next: Next) -> Response {
    let path = request
        .extensions()
        .get::<MatchedPath>()
        .map_or("unknown", MatchedPath::as_str)
        .to_owned();
    let (method, started_at) = (request.method().clone(), Instant::now());
    let response = tokio::spawn(next.run(request)).await;
    let response = response
        .unwrap_or_else(|error| HttpError(Error::new(ErrorCode::Internal, error)).into_response());
    let status = response.status();
    if status != StatusCode::NOT_FOUND {
        let route = format!("{method} {path}");
        metrics::histogram!("bunting_controller_request_seconds", "route" => route)
            .record(started_at.elapsed());
    }
    metrics::counter!("bunting_controller_responses_total", "status" => status.as_str().to_owned())
        .increment(1);
    response
}

async fn refuse_unknown_route(method: Method, uri: Uri) -> HttpError {
    let message = format!(
        "{method} {} is not an operation; see /v1/openapi.json",
        uri.path()
    );
    Error::new(ErrorCode::NotFound, message).into()
}

/// Check that tenants can be created
#[utoipa::path(get, path = "/v1/health", security(()), responses((status = OK)))]
async fn get_health(axum::extract::State(controller): State) -> HttpResult<&'static str> {
    controller.check_readiness()?;
    Ok("serving\n")
}
