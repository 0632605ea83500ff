//! One client connection, from its first packet to its data path.

use crate::{
    busy_poll::BusyPoller,
    forward::Session,
    refusal::Refusal,
    routing::Router,
    startup::{self, Packet},
};
use client_handoff::{Connection, TlsConnection};
use rpc::ingress::CancelQuery;
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tasks::KeyedSemaphore;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::rustls::ServerConfig;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
const PENDING_CONNECTIONS_MAX: usize = 8192;
/// The rest stays for other tenants while one tenant's clients wait, as for an upgrade of its branch.
const TENANT_PENDING_CONNECTIONS_MAX: usize = 6144;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);
/// PostgreSQL's send buffer. libpq 15.18 reads with as little as this much space and then polls its
/// socket, so an asynchronous client would never see the rest of a longer record.
const TLS_PLAINTEXT_BYTES_MAX: usize = 8 << 10;
/// rustls counts this in `max_fragment_size`.
const TLS_HEADER_BYTES: usize = 5;

/// Returns `config` with what PostgreSQL's clients expect of their server.
pub fn adapt_tls_config(mut config: ServerConfig) -> ServerConfig {
    config.alpn_protocols = vec![startup::ALPN_PROTOCOL.into()];
    config.max_fragment_size = Some(TLS_HEADER_BYTES + TLS_PLAINTEXT_BYTES_MAX);
    config
}

pub struct Proxy {
    router: Arc<Router>,
    tls: Option<ServerConfig>,
    always_relay: bool,
    /// One permit per connection that has no data path yet.
    pending_permits: Semaphore,
    /// The same, by the tenant's name.
    tenant_permits: KeyedSemaphore<String>,
}

impl Proxy {
    pub fn new(router: Arc<Router>, tls: Option<Arc<ServerConfig>>, always_relay: bool) -> Self {
        Self {
            router,
            tls: tls.map(|config| adapt_tls_config(Arc::unwrap_or_clone(config))),
            always_relay,
            pending_permits: Semaphore::new(PENDING_CONNECTIONS_MAX),
            tenant_permits: KeyedSemaphore::new(TENANT_PENDING_CONNECTIONS_MAX),
        }
    }

    pub async fn serve_client(
        self: Arc<Self>,
        socket: TcpStream,
        peer: SocketAddr,
        poller: &BusyPoller,
    ) {
        metrics::counter!("bunting_proxy_connections_total").increment(1);
        if let Err(error) = self.route_client(socket, peer, poller).await {
            tracing::debug!(%peer, %error, "connection failed");
        }
    }

    async fn route_client(
        &self,
        socket: TcpStream,
        peer: SocketAddr,
        poller: &BusyPoller,
    ) -> io::Result<()> {
        let (client, packet) = timeout(STARTUP_TIMEOUT, self.negotiate_startup(socket)).await??;
        let admit = async { self.handle_packet(&client, packet?, peer).await };
        match admit.await {
            Ok(Some(session)) => {
                session
                    .forward_client(client, &self.router, self.always_relay, poller)
                    .await
            }
            Ok(None) => send_last_message(client, &[]).await,
            Err(refusal) => {
                metrics::counter!("bunting_proxy_refusals_total").increment(1);
                tracing::debug!(%peer, reason = refusal.message, "connection refused");
                send_last_message(client, &refusal.encode()).await
            }
        }
    }

    /// Answers encryption requests, and returns the client with the first packet after them.
    async fn negotiate_startup(
        &self,
        mut socket: TcpStream,
    ) -> io::Result<(Connection, Result<Packet, Refusal>)> {
        socket.set_nodelay(true)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        // With `sslnegotiation=direct`, a client starts the handshake without a request.
        let mut first_byte = [0];
        if let Some(config) = &self.tls
            && socket.peek(&mut first_byte).await? == 1
            && first_byte == [startup::TLS_HANDSHAKE_TYPE]
        {
            return accept_tls(config, socket).await;
        }
        loop {
            match (startup::read_packet(&mut socket).await, &self.tls) {
                (Ok(Packet::TlsRequest), Some(config)) => {
                    socket.write_all(b"S").await?;
                    return accept_tls(config, socket).await;
                }
                (Ok(Packet::TlsRequest | Packet::GssRequest), _) => socket.write_all(b"N").await?,
                (packet, _) => return Ok((Connection::Cleartext(socket), packet)),
            }
        }
    }

    /// Returns `None` for a cancel request, which starts no session.
    async fn handle_packet(
        &self,
        client: &Connection,
        packet: Packet,
        client_address: SocketAddr,
    ) -> Result<Option<Session>, Refusal> {
        let peer = client_address.ip().to_canonical();
        let _permit = self.pending_permits.try_acquire().map_err(|_| {
            Refusal::over_limit(format!(
                "{PENDING_CONNECTIONS_MAX} connections are already waiting; retry later"
            ))
        })?;
        let startup = match packet {
            Packet::Startup { bytes } => bytes,
            // libpq before version 17 sends cancel requests without TLS.
            Packet::Cancel { backend_pid, bytes } => {
                let request = CancelQuery {
                    backend_pid,
                    packet: bytes,
                };
                return self.router.cancel_query(request, peer).await.map(|()| None);
            }
            Packet::TlsRequest | Packet::GssRequest => {
                return Err(Refusal::protocol_violation(
                    "the connection is already encrypted",
                ));
            }
        };
        if matches!(client, Connection::Cleartext(_)) && !peer.is_loopback() {
            return Err(Refusal::new_rejection(
                "TLS is required: connect with sslmode=require",
            ));
        }
        let server_name = match client {
            Connection::Tls(tls) => tls.stream.get_ref().1.server_name(),
            Connection::Cleartext(_) => None,
        };
        let (route, startup) = self
            .router
            .resolve_route(&startup, server_name.unwrap_or_default(), peer)
            .await?;
        let tenant_permit = self.tenant_permits.try_acquire_permit(route.tenant.clone());
        let _tenant_permit = tenant_permit.ok_or_else(|| {
            Refusal::over_limit(format!(
                "{TENANT_PENDING_CONNECTIONS_MAX} connections of this tenant are already waiting; retry later"
            ))
        })?;
        let admitted = self.router.admit_client(&route, peer).await?;
        Ok(Some(Session {
            startup,
            client_address,
            route,
            admitted,
        }))
    }
}

async fn accept_tls(
    config: &ServerConfig,
    socket: TcpStream,
) -> io::Result<(Connection, Result<Packet, Refusal>)> {
    let mut client = TlsConnection::accept(config, socket).await?;
    let packet = startup::read_packet(&mut client.stream).await;
    Ok((Connection::Tls(Box::new(client)), packet))
}

/// Sends `message` and closes the connection.
async fn send_last_message(client: Connection, message: &[u8]) -> io::Result<()> {
    async fn write_message(mut stream: impl AsyncWrite + Unpin, message: &[u8]) -> io::Result<()> {
        stream.write_all(message).await?;
        stream.shutdown().await
    }
    match client {
        Connection::Cleartext(socket) => write_message(socket, message).await,
        Connection::Tls(tls) => write_message(tls.stream, message).await,
    }
}
