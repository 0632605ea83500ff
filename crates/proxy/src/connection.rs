//! One client connection, from its first packet to its data path.

use crate::{
    forward,
    refusal::Refusal,
    routing::Router,
    startup::{self, Packet},
};
use rpc::ingress::{CancelQuery, RELAY_MARKER};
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
    time::{Instant, timeout_at},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::either::Either;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
const PENDING_CONNECTIONS_MAX: usize = 8192;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);

type ClientStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub struct Proxy {
    router: Router,
    tls: Option<TlsAcceptor>,
    always_relay: bool,
    /// One permit per connection that has no data path yet.
    pending_permits: Semaphore,
}

impl Proxy {
    pub fn new(router: Router, tls: Option<TlsAcceptor>, always_relay: bool) -> Self {
        Self {
            router,
            tls,
            always_relay,
            pending_permits: Semaphore::new(PENDING_CONNECTIONS_MAX),
        }
    }

    pub async fn serve_client(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) {
        metrics::counter!("bunting_proxy_connections_total").increment(1);
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let Ok(Ok((mut client, packet))) = timeout_at(deadline, self.negotiate(socket)).await
        else {
            return;
        };
        let served = async {
            self.forward(&mut client, packet?, peer.ip().to_canonical())
                .await
        };
        if let Err(refusal) = served.await {
            metrics::counter!("bunting_proxy_refusals_total").increment(1);
            tracing::debug!(%peer, reason = refusal.message, "connection refused");
            // The client may already be gone.
            let _ = client.write_all(&refusal.encode()).await;
            let _ = client.shutdown().await;
        }
    }

    /// Answers encryption requests, and returns the stream with the first packet after them.
    async fn negotiate(
        &self,
        mut socket: TcpStream,
    ) -> io::Result<(ClientStream, Result<Packet, Refusal>)> {
        socket.set_nodelay(true)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        loop {
            match (startup::read_packet(&mut socket).await, &self.tls) {
                (Ok(Packet::TlsRequest), Some(acceptor)) => {
                    socket.write_all(b"S").await?;
                    let mut stream = acceptor.accept(socket).await?;
                    let packet = startup::read_packet(&mut stream).await;
                    return Ok((Either::Right(Box::new(stream)), packet));
                }
                (Ok(Packet::TlsRequest | Packet::GssRequest), _) => socket.write_all(b"N").await?,
                (packet, _) => return Ok((Either::Left(socket), packet)),
            }
        }
    }

    async fn forward(
        &self,
        client: &mut ClientStream,
        packet: Packet,
        peer: IpAddr,
    ) -> Result<(), Refusal> {
        let permit = self.pending_permits.try_acquire().map_err(|_| {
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
                return self.router.cancel_query(request, peer).await;
            }
            Packet::TlsRequest | Packet::GssRequest => {
                return Err(Refusal::protocol_violation(
                    "the connection is already encrypted",
                ));
            }
        };
        if matches!(client, Either::Left(_)) && !peer.is_loopback() {
            return Err(Refusal::rejected(
                "TLS is required: connect with sslmode=require",
            ));
        }
        let route = startup::parse_route(&startup)?;
        let (host, admission) = self.router.admit(&route, peer).await?;
        drop(permit);
        match (admission.socket_path.filter(|_| !self.always_relay), client) {
            (Some(path), Either::Left(socket)) => {
                forward::pass_socket(socket, &startup, &path).await?
            }
            (Some(path), client) => {
                forward::relay(client, &startup, UnixStream::connect(path).await?).await?
            }
            (None, client) => {
                forward::relay(client, &[&[RELAY_MARKER], &startup[..]].concat(), host).await?
            }
        }
        Ok(())
    }
}
