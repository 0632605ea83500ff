//! The serving side: accepts connections and dispatches each request to its handler.

use crate::{
    Credentials, ErrorKind, IncomingStream, Request, Result, Stream, encoding,
    handshake::ConnectionKind,
    response_memory::ResponseMemory,
    traffic::PeerZone,
    wire::{self, IncomingMessage, OutgoingMessage},
};
use bytes::Bytes;
use futures::future::BoxFuture;
use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::BufReader,
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc},
};

/// Long polls of thousands of branches share a connection. Past this limit, reading pauses.
const CALLS_PER_CONNECTION_MAX: usize = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Takes a call ID and a request body, and returns the encoded response.
type Handler = Box<dyn Fn(u64, Bytes) -> BoxFuture<'static, Result<OutgoingMessage>> + Send + Sync>;

#[derive(Default)]
pub struct Router {
    handlers: HashMap<&'static str, Handler>,
    stream_handler: Option<Box<dyn Fn(IncomingStream) + Send + Sync>>,
    response_memory: ResponseMemory,
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Each call runs in a task of its own, to completion, even if the caller has gone away.
    pub fn add_route<S, R, F>(
        mut self,
        state: S,
        handler: impl Fn(S, R) -> F + Send + Sync + 'static,
    ) -> Self
    where
        S: Clone + Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let duration = metrics::histogram!("bunting_rpc_duration_seconds", "method" => R::METHOD);
        let errors = metrics::counter!("bunting_rpc_errors_total", "method" => R::METHOD);
        let shared = Arc::new((state, handler, duration, errors));
        let handler: Handler = Box::new(move |call_id, body| {
            let shared = shared.clone();
            Box::pin(async move {
                let (state, handler, duration, errors) = &*shared;
                let start = Instant::now();
                let request = encoding::decode_value(&body)?;
                let response = handler(state.clone(), request).await;
                duration.record(start.elapsed());
                errors.increment(response.is_err().into());
                let message = OutgoingMessage::new(call_id, "", R::encode_response(response?)?)?;
                Ok(message.attribute_to(R::METHOD))
            })
        });
        let previous = self.handlers.insert(R::METHOD, handler);
        assert!(previous.is_none(), "{} has two handlers", R::METHOD);
        self
    }

    /// Hands over each connection made by `Client::open_stream`. `handler` must not block.
    pub fn route_streams(
        mut self,
        handler: impl Fn(IncomingStream) + Send + Sync + 'static,
    ) -> Self {
        self.stream_handler = Some(Box::new(handler));
        self
    }

    /// Bounds the sum of the handlers' `reserve_response_memory`, over all connections.
    pub fn limit_response_memory(mut self, byte_count: u32) -> Self {
        self.response_memory = ResponseMemory::new(byte_count);
        self
    }

    /// Serves until the future is dropped, which also closes the connections that carry calls.
    pub async fn serve_connections(self, listener: TcpListener, credentials: Credentials) {
        let router = Arc::new(self);
        let mut connections = tokio::task::JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let connection = router.clone().serve_connection(socket, credentials.clone());
            connections.spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%peer, %error, "connection ended");
                }
            });
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        credentials: Credentials,
    ) -> io::Result<()> {
        let (kind, incoming) = IncomingStream::read_preamble(socket, credentials).await?;
        match (kind, &self.stream_handler) {
            (ConnectionKind::Calls, _) => {
                let (stream, zone) = incoming.complete_handshake().await?;
                self.serve_calls(stream, zone).await
            }
            (_, Some(handler)) => {
                handler(incoming);
                Ok(())
            }
            (_, None) => Err(io::Error::other("this node serves no streams")),
        }
    }

    async fn serve_calls(&self, stream: Stream, zone: PeerZone) -> io::Result<()> {
        // Only a connection within one machine is not encrypted.
        let is_remote = matches!(stream, Stream::Right(_));
        let (input, output) = tokio::io::split(stream);
        let mut input = BufReader::with_capacity(wire::BUFFER_BYTES, input);
        let (responses, queue) = mpsc::channel(wire::SEND_QUEUE_MESSAGES_MAX);
        let permits = Arc::new(Semaphore::new(CALLS_PER_CONNECTION_MAX));
        let memory = self.response_memory.add_connection();
        let read_requests = async {
            loop {
                let permit = permits.clone().acquire_owned().await;
                let request = wire::read_message(&mut input).await?;
                let call_id = request.call_id;
                let call = self.dispatch_call(request);
                let (responses, memory) = (responses.clone(), memory.clone());
                tokio::spawn(async move {
                    let encode_error = |error| OutgoingMessage::from_error(call_id, &error);
                    let call = async {
                        let mut result = run_call(call).await;
                        if is_remote {
                            result = result.and_then(|message| message.compress_pages(call_id));
                        }
                        result.or_else(encode_error).ok()
                    };
                    if let Some(response) = memory.run_call(call).await {
                        // The connection may have closed since.
                        let _ = responses.send(response).await;
                    }
                    drop(permit);
                });
            }
        };
        tokio::select! {
            result = read_requests => result,
            result = wire::write_messages(output, queue, zone) => result,
        }
    }

    fn dispatch_call(
        &self,
        request: IncomingMessage,
    ) -> Result<BoxFuture<'static, Result<OutgoingMessage>>> {
        let method = &*String::from_utf8_lossy(&request.label);
        let handler = self.handlers.get(method).ok_or_else(|| {
            ErrorKind::InvalidRequest.with_message(format!("this node does not serve {method}"))
        })?;
        Ok(handler(request.call_id, request.body))
    }
}

/// Turns a handler's panic into an error, so that the caller does not wait for its timeout.
async fn run_call(
    call: Result<BoxFuture<'static, Result<OutgoingMessage>>>,
) -> Result<OutgoingMessage> {
    let outcome = tasks::catch_panic("the handler", call?).await;
    outcome.unwrap_or_else(|panic| Err(ErrorKind::Internal.with_message(panic)))
}
