//! One client connection, from its first packet to its data path.

use crate::{
    forward::Client,
    refusal::Refusal,
    routing::Router,
    startup::{self, Packet},
    tls::TlsClient,
};
use bytes::Bytes;
use rpc::ingress::{Admission, CancelQuery};
use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpStream, UnixStream},
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::rustls::ServerConfig;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
const PENDING_CONNECTIONS_MAX: usize = 8192;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);

/// An admitted client's way to its compute, which does not suspend while `host` is open.
struct Session {
    startup: Bytes,
    host: rpc::Stream,
    admission: Admission,
}

pub struct Proxy {
    router: Router,
    tls: Option<Arc<ServerConfig>>,
    always_relay: bool,
    /// One permit per connection that has no data path yet.
    pending_permits: Semaphore,
}

impl Proxy {
    pub fn new(router: Router, tls: Option<Arc<ServerConfig>>, always_relay: bool) -> Self {
        Self {
            router,
            tls,
            always_relay,
            pending_permits: Semaphore::new(PENDING_CONNECTIONS_MAX),
        }
    }

    pub async fn serve_client(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) {
        metrics::counter!("bunting_proxy_connections_total").increment(1);
        if let Err(error) = self.route_client(socket, peer.ip().to_canonical()).await {
            tracing::debug!(%peer, %error, "connection failed");
        }
    }

    async fn route_client(&self, socket: TcpStream, peer: IpAddr) -> io::Result<()> {
        let (client, packet) = timeout(STARTUP_TIMEOUT, self.negotiate(socket)).await??;
        let admit = async { self.handle_packet(&client, packet?, peer).await };
        match admit.await {
            Ok(Some(session)) => self.forward_session(client, session).await,
            Ok(None) => client.send_last_message(&[]).await,
            Err(refusal) => {
                metrics::counter!("bunting_proxy_refusals_total").increment(1);
                tracing::debug!(%peer, reason = refusal.message, "connection refused");
                client.send_last_message(&refusal.encode()).await
            }
        }
    }

    /// Answers encryption requests, and returns the client with the first packet after them.
    async fn negotiate(
        &self,
        mut socket: TcpStream,
    ) -> io::Result<(Client, Result<Packet, Refusal>)> {
        socket.set_nodelay(true)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        loop {
            match (startup::read_packet(&mut socket).await, &self.tls) {
                (Ok(Packet::TlsRequest), Some(config)) => {
                    socket.write_all(b"S").await?;
                    let mut client = TlsClient::accept(config, socket).await?;
                    let packet = startup::read_packet(&mut client.stream).await;
                    return Ok((Client::Tls(Box::new(client)), packet));
                }
                (Ok(Packet::TlsRequest | Packet::GssRequest), _) => socket.write_all(b"N").await?,
                (packet, _) => return Ok((Client::Cleartext(socket), packet)),
            }
        }
    }

    /// Returns `None` for a cancel request, which starts no session.
    async fn handle_packet(
        &self,
        client: &Client,
        packet: Packet,
        peer: IpAddr,
    ) -> Result<Option<Session>, Refusal> {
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
        if matches!(client, Client::Cleartext(_)) && !peer.is_loopback() {
            return Err(Refusal::rejected(
                "TLS is required: connect with sslmode=require",
            ));
        }
        let route = startup::parse_route(&startup)?;
        let (host, admission) = self.router.admit(&route, peer).await?;
        Ok(Some(Session {
            startup,
            host,
            admission,
        }))
    }

    async fn forward_session(&self, client: Client, session: Session) -> io::Result<()> {
        let startup = &session.startup;
        // The path is out of reach if the compute host runs as another user or in another container.
        let postmaster = match &session.admission.socket_path {
            Some(path) => UnixStream::connect(path).await.ok(),
            None => None,
        };
        match postmaster {
            Some(postmaster) if client.is_passable() && !self.always_relay => {
                client.pass_socket(startup, postmaster).await
            }
            Some(postmaster) => client.relay(startup, postmaster).await,
            None => client.relay_to_host(startup, session.host).await,
        }
    }
}
