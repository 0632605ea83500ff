//! The calling side: a small pool of multiplexed connections to each address.

use crate::{
    Credentials, Error, ErrorKind, Request, Result, Stream, encoding,
    handshake::{self, ConnectionKind},
    ingress::get_socket,
    receive_window::ReceiveWindow,
    traffic::PeerZone,
    wire::{self, IncomingMessage, OutgoingMessage},
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    io::BufReader,
    sync::{mpsc, oneshot},
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Several connections keep a small response from waiting behind a large one.
pub(crate) const CONNECTIONS_PER_ADDRESS: usize = 4;
/// Without it, every node would in time have connections to every other.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Cheap to clone. A connection's task runs on the runtime of the call that opened it.
#[derive(Clone)]
pub struct Client {
    inner: Arc<ClientState>,
}

/// Opens connections, and remembers the zone of each address.
struct Connector {
    credentials: Credentials,
    peer_zones: Mutex<HashMap<String, PeerZone>>,
}

impl Connector {
    async fn connect_stream(
        &self,
        address: &str,
        kind: ConnectionKind,
    ) -> io::Result<(Stream, PeerZone)> {
        let (stream, zone) = handshake::connect_stream(address, kind, &self.credentials).await?;
        self.peer_zones.lock().insert(address.to_owned(), zone);
        Ok((stream, zone))
    }
}

struct ClientState {
    connector: Arc<Connector>,
    receive_window_bytes: Option<usize>,
    next_call_id: AtomicU64,
    pools: Mutex<HashMap<String, Vec<Arc<Connection>>>>,
}

/// Dropping it closes `queue`, which ends the connection's task.
struct Connection {
    queue: mpsc::Sender<OutgoingMessage>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    pending: HashMap<u64, oneshot::Sender<IncomingMessage>>,
    response_count: u64,
    /// Why the connection ended. Once set, `pending` stays empty.
    failure: Option<String>,
    /// Set when the connection is idle, or a call timed out with no response on it. It gets no new calls.
    is_retired: bool,
}

/// Removes a call from `Calls::pending` when its future completes or is dropped.
struct PendingCall<'a> {
    calls: &'a Mutex<Calls>,
    call_id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.calls.lock().pending.remove(&self.call_id);
    }
}

impl Client {
    pub fn new(credentials: Credentials) -> Self {
        let peer_zones = Mutex::default();
        Self::create_pool(
            Arc::new(Connector {
                credentials,
                peer_zones,
            }),
            None,
        )
    }

    fn create_pool(connector: Arc<Connector>, receive_window_bytes: Option<usize>) -> Self {
        Self {
            inner: Arc::new(ClientState {
                connector,
                receive_window_bytes,
                next_call_id: AtomicU64::new(0),
                pools: Mutex::default(),
            }),
        }
    }

    /// Returns a client with the same credentials that shares no connection with this one.
    /// With `receive_window_bytes`, no address has more than about that in the network toward it,
    /// and less if that fills the link.
    pub fn create_separate_pool(&self, receive_window_bytes: Option<usize>) -> Self {
        Self::create_pool(self.inner.connector.clone(), receive_window_bytes)
    }

    /// An address to which none of the pools has connected yet counts as `PeerZone::Other`.
    pub fn get_peer_zone(&self, address: &str) -> PeerZone {
        let zones = self.inner.connector.peer_zones.lock();
        zones.get(address).copied().unwrap_or(PeerZone::Other)
    }

    /// Returns whether a process answers at `address`, and proves other credentials than this client's.
    pub async fn has_other_credentials(&self, address: &str) -> bool {
        let connection = (self.inner.connector).connect_stream(address, ConnectionKind::Calls);
        (connection.await).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
    }

    /// Sends `request` once and waits up to 10 s. Dropping the future is safe.
    pub async fn send_request<R: Request>(
        &self,
        address: &str,
        request: &R,
    ) -> Result<R::Response> {
        self.call_with_timeout(address, request, DEFAULT_TIMEOUT)
            .await
    }

    pub async fn call_with_timeout<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let call_id = self.inner.next_call_id.fetch_add(1, Ordering::Relaxed);
        let message = OutgoingMessage::new(call_id, R::METHOD, encoding::encode_value(request)?)?;
        let response = self
            .get_connection(address)
            .exchange_messages(call_id, message.attribute_to(R::METHOD), timeout)
            .await
            .map_err(|reason| build_unavailable_error(R::METHOD, address, &reason))?;
        R::decode_response(response.into_response_body()?)
    }

    /// Opens a connection of its own, on the current runtime, to the node's stream handler.
    pub async fn open_stream(&self, address: &str) -> Result<Stream> {
        self.connect_handler(address, ConnectionKind::Stream).await
    }

    /// Like [`Self::open_stream`], for small messages that must not wait behind those of other streams.
    pub async fn open_urgent_stream(&self, address: &str) -> Result<Stream> {
        self.connect_handler(address, ConnectionKind::UrgentStream)
            .await
    }

    async fn connect_handler(&self, address: &str, kind: ConnectionKind) -> Result<Stream> {
        self.inner
            .connector
            .connect_stream(address, kind)
            .await
            .map(|(stream, _)| stream)
            .map_err(|error| build_unavailable_error("stream", address, &error.to_string()))
    }

    fn get_connection(&self, address: &str) -> Arc<Connection> {
        let mut pools = self.inner.pools.lock();
        let pool = pools.entry(address.to_owned()).or_default();
        pool.retain(|connection| connection.is_usable());
        let least_busy = pool
            .iter()
            .map(|connection| (connection.calls.lock().pending.len(), connection))
            .min_by_key(|(call_count, _)| *call_count);
        let window_bytes = self.inner.receive_window_bytes;
        let is_full = window_bytes.is_some() || pool.len() == CONNECTIONS_PER_ADDRESS;
        match least_busy {
            Some((call_count, connection)) if call_count == 0 || is_full => connection.clone(),
            _ => {
                let connection =
                    Connection::open(address, self.inner.connector.clone(), window_bytes);
                pool.push(connection.clone());
                connection
            }
        }
    }
}

fn build_unavailable_error(method: &str, address: &str, reason: &str) -> Error {
    ErrorKind::Unavailable.with_message(format!("{method} to {address} failed: {reason}"))
}

impl Connection {
    fn open(address: &str, connector: Arc<Connector>, window_bytes: Option<usize>) -> Arc<Self> {
        let (queue, receiver) = mpsc::channel(wire::SEND_QUEUE_MESSAGES_MAX);
        let calls = Arc::new(Mutex::new(Calls::default()));
        let (address, task_calls) = (address.to_owned(), calls.clone());
        tokio::spawn(async move {
            let result =
                run_connection(&address, &connector, window_bytes, receiver, &task_calls).await;
            let mut calls = task_calls.lock();
            calls.failure = Some(result.map_or_else(|error| error.to_string(), |()| String::new()));
            calls.pending.clear();
        });
        Arc::new(Self { queue, calls })
    }

    fn is_usable(&self) -> bool {
        let calls = self.calls.lock();
        calls.failure.is_none() && !calls.is_retired && !self.queue.is_closed()
    }

    async fn exchange_messages(
        &self,
        call_id: u64,
        message: OutgoingMessage,
        timeout: Duration,
    ) -> std::result::Result<IncomingMessage, String> {
        let (sender, receiver) = oneshot::channel();
        let response_count = {
            let mut calls = self.calls.lock();
            if let Some(failure) = &calls.failure {
                return Err(failure.clone());
            }
            calls.pending.insert(call_id, sender);
            calls.response_count
        };
        let calls = &*self.calls;
        let _pending_call = PendingCall { calls, call_id };
        let response = async {
            self.queue.send(message).await.ok()?;
            receiver.await.ok()
        };
        let outcome = tokio::time::timeout(timeout, response).await;
        match outcome {
            Ok(Some(body)) => Ok(body),
            Ok(None) => Err(calls
                .lock()
                .failure
                .clone()
                .unwrap_or("connection closed".into())),
            Err(_) => {
                let mut calls = calls.lock();
                calls.is_retired |= calls.response_count == response_count;
                Err(format!("no response within {timeout:?}"))
            }
        }
    }
}

async fn run_connection(
    address: &str,
    connector: &Connector,
    window_bytes: Option<usize>,
    queue: mpsc::Receiver<OutgoingMessage>,
    calls: &Mutex<Calls>,
) -> io::Result<()> {
    let (stream, zone) = connector
        .connect_stream(address, ConnectionKind::Calls)
        .await?;
    let window = window_bytes.map(|byte_count| ReceiveWindow::new(get_socket(&stream), byte_count));
    let mut window = window.transpose()?;
    let (input, output) = tokio::io::split(stream);
    let mut input = BufReader::with_capacity(wire::BUFFER_BYTES, input);
    let read_responses = async {
        loop {
            let response = wire::read_message(&mut input).await?;
            if let Some(window) = &mut window {
                window.record_bytes(response.body.len())?;
            }
            let mut calls = calls.lock();
            calls.response_count += 1;
            if let Some(sender) = calls.pending.remove(&response.call_id) {
                // The caller may have been dropped since.
                let _ = sender.send(response);
            }
        }
    };
    tokio::select! {
        result = read_responses => result,
        result = wire::write_messages(output, queue, zone) => result,
        () = wait_until_idle(calls) => Err(io::Error::other("the connection was idle")),
    }
}

/// Returns an interval after it has retired the connection, because a call may have just chosen it.
async fn wait_until_idle(calls: &Mutex<Calls>) {
    let mut response_count = 0;
    loop {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        let mut calls = calls.lock();
        let is_idle = calls.pending.is_empty() && calls.response_count == response_count;
        if is_idle && std::mem::replace(&mut calls.is_retired, true) {
            return;
        }
        response_count = calls.response_count;
    }
}
