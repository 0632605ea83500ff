//! Accepts connections, and runs each request with its injected latency and fault.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bandwidth::{get_transfer_time, reserve_links};
use crate::error::S3Error;
use crate::faults::{ActiveRule, Fault, Injection, draw_injection};
use crate::operation::Operation;
use crate::storage::{Precondition, Storage};
use crate::{Method, Options, Statistics, admin, listing, response, signature};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A store that has opened its directory and bound its port.
pub struct Server {
    listener: TcpListener,
    state: Arc<State>,
}

pub(crate) struct State {
    pub options: Options,
    pub fault_rules: RwLock<Vec<ActiveRule>>,
    pub statistics: Mutex<Statistics>,
    storage: Storage,
}

impl Server {
    pub fn bind(options: Options) -> anyhow::Result<Self> {
        let listener = node::bind_listener(options.listen)?;
        let directory = &options.data_directory;
        let storage = Storage::open(directory)
            .with_context(|| format!("cannot use data directory {}", directory.display()))?;
        let state = Arc::new(State {
            options,
            storage,
            fault_rules: RwLock::default(),
            statistics: Mutex::default(),
        });
        Ok(Self { listener, state })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Dropping the future closes every connection.
    pub async fn serve_requests(self) -> anyhow::Result<()> {
        tracing::info!(address = %self.get_address()?, "serving");
        let mut connections = JoinSet::new();
        loop {
            let socket = match self.listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let _ = socket.set_nodelay(true);
            let state = self.state.clone();
            let service = service_fn(move |request: Request<_>| {
                handle_request(state.clone(), request.map(Body::new))
            });
            connections
                .spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
            while connections.try_join_next().is_some() {}
        }
    }
}

/// An `Err` closes the connection without a response.
async fn handle_request(state: Arc<State>, request: Request<Body>) -> io::Result<Response> {
    let arrived_at = Instant::now();
    let (request, body) = request.into_parts();
    if admin::is_admin_request(&request) {
        return Ok(admin::handle_admin_request(&state, &request, body)
            .await
            .into_response());
    }
    let operation = async {
        signature::verify_signature(&request, &state.options)?;
        Operation::parse(&request, body, &state.options.bucket).await
    };
    match operation.await {
        // As on S3, a request that has arrived takes effect even if its client disconnects.
        Ok(operation) => tokio::spawn(run_operation(state, operation, arrived_at)).await?,
        Err(error) => Ok(error.into_response()),
    }
}

async fn run_operation(
    state: Arc<State>,
    operation: Operation,
    arrived_at: Instant,
) -> io::Result<Response> {
    let (method, keys) = (operation.get_method(), operation.get_keys());
    let is_conditional = operation.is_conditional();
    let injection = draw_injection(&state.fault_rules.read(), method, keys, is_conditional);
    let upload_size = match &operation {
        Operation::Put { chunks, .. } => chunks.iter().map(|chunk| chunk.len() as u64).sum(),
        _ => 0,
    };
    {
        let mut statistics = state.statistics.lock();
        let counter = statistics.get_counter(method, &keys[0]);
        counter.request_count += 1;
        counter.byte_count += upload_size;
        counter.fault_count += u64::from(injection.fault.is_some());
    }
    // The real disk time overlaps the injected time, so it adds nothing unless it is longer.
    let mut uploaded_at = arrived_at + get_transfer_time(upload_size);
    if upload_size > 0 && !injection.links.is_empty() {
        uploaded_at = uploaded_at.max(reserve_links(&injection.links, upload_size));
    }
    let (respond_at, fault) = (uploaded_at + injection.latency, injection.fault);
    let mut execution = Execution {
        state,
        apply_at: respond_at - injection.latency / 2,
        injection,
        respond_at,
    };
    let refuse = |status, code| Some(Err(S3Error::new(status, code, "injected fault")));
    let result = match fault {
        None => Some(execution.execute_operation(operation).await),
        Some(Fault::Outage) => refuse(503, "ServiceUnavailable"),
        Some(Fault::Throttle) => refuse(503, "SlowDown"),
        Some(Fault::Denial) => refuse(403, "AccessDenied"),
        Some(Fault::Misroute) => refuse(404, "UnknownRoute"),
        Some(Fault::Error) => refuse(500, "InternalError"),
        Some(Fault::Conflict) => refuse(409, "ConditionalRequestConflict"),
        Some(Fault::LostResponse) => {
            let _ = execution.execute_operation(operation).await;
            None
        }
        Some(Fault::DelayedWrite(delay)) => {
            execution.apply_at = respond_at + delay;
            tokio::spawn(execution.execute_operation(operation));
            None
        }
    };
    sleep_until(respond_at).await;
    let response = result.map(IntoResponse::into_response);
    response.ok_or_else(|| io::Error::other("injected loss of the response"))
}

/// One operation, which takes effect atomically at `apply_at`.
struct Execution {
    state: Arc<State>,
    injection: Injection,
    apply_at: Instant,
    respond_at: Instant,
}

impl Execution {
    async fn execute_operation(self, operation: Operation) -> Result<Response, S3Error> {
        match operation {
            Operation::Put {
                key,
                chunks,
                precondition,
            } => self.put_object(key, chunks, precondition).await,
            Operation::Get {
                key,
                range,
                is_head,
            } => self.get_object(key, range, is_head).await,
            Operation::List(mut query) => {
                query.key_count_max = query.key_count_max.min(self.injection.list_page_size);
                self.apply_to_storage(move |storage| {
                    let listing = listing::list_objects(storage, &query)?;
                    Ok(response::build_list_response(&query, &listing))
                })
                .await
            }
            Operation::Delete { keys, is_batch } => {
                self.apply_to_storage(move |storage| {
                    storage.delete_objects(&keys)?;
                    Ok(if is_batch {
                        response::build_delete_response(&keys)
                    } else {
                        StatusCode::NO_CONTENT.into_response()
                    })
                })
                .await
            }
        }
    }

    async fn put_object(
        &self,
        key: String,
        chunks: Vec<Bytes>,
        mut precondition: Precondition,
    ) -> Result<Response, S3Error> {
        if self.injection.ignores_preconditions {
            precondition = Precondition::None;
        }
        let staged = self.run_blocking(move |storage| Ok(storage.stage_object(&chunks)?));
        let staged = staged.await?;
        let etag = self
            .apply_to_storage(move |storage| storage.publish_object(&key, &staged, &precondition));
        Ok([("etag", etag.await?)].into_response())
    }

    async fn get_object(
        &self,
        key: String,
        range: Option<String>,
        is_head: bool,
    ) -> Result<Response, S3Error> {
        let opened_key = key.clone();
        let object = self.apply_to_storage(move |storage| Ok(storage.open_object(&opened_key)?));
        let object = object.await?.ok_or_else(S3Error::no_such_key)?;
        let size = object.metadata.len();
        let range = range.map(|header| response::resolve_range(&header, size));
        let range = range.transpose()?;
        if !is_head {
            let mut statistics = self.state.statistics.lock();
            statistics.get_counter(Method::Get, &key).byte_count +=
                range.as_ref().map_or(size, |range| range.end - range.start);
        }
        Ok(response::build_object_response(
            object,
            range,
            self.respond_at,
            self.injection.links.clone(),
        ))
    }

    async fn apply_to_storage<T: Send + 'static>(
        &self,
        action: impl FnOnce(&Storage) -> Result<T, S3Error> + Send + 'static,
    ) -> Result<T, S3Error> {
        sleep_until(self.apply_at).await;
        self.run_blocking(action).await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        action: impl FnOnce(&Storage) -> Result<T, S3Error> + Send + 'static,
    ) -> Result<T, S3Error> {
        let state = self.state.clone();
        let result = tokio::task::spawn_blocking(move || action(&state.storage)).await;
        result.map_err(io::Error::from)?
    }
}
