//! How a proxy hands a PostgreSQL client to a compute host.
//!
//! The proxy opens a stream, sends [`ConnectClient`] and receives a `Result<Admission>`. It then
//! either passes the client's socket to the postmaster and closes the stream, or calls
//! [`start_relay`] and relays the client's bytes, in which case the host passes the stream to the
//! postmaster. The compute does not suspend while the host holds the stream.

use crate::{ErrorKind, Result, Stream, encoding, handshake::PEER_TIMEOUT, tcp_options, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{io, net::SocketAddr, os::fd::AsRawFd, path::PathBuf, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_util::either::Either;
use types::{ComputeSpec, Lsn};

/// PostgreSQL's own limit.
pub const STARTUP_PACKET_BYTES_MAX: usize = 10_000;

/// The subcommand that runs one undo or comparison. Its standard input is a socket, which carries the host's
/// [`crate::CredentialKeys`] and then the controller's stream.
pub const WORKER_COMMAND: &str = "undo-worker";

crate::define_requests! { CancelQuery => (), GetSessionSocket => Option<PathBuf> }

/// Returns `Admission::session_socket_path`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSessionSocket;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectClient {
    pub spec: ComputeSpec,
    /// If false, a compute that does not run is not started and the reply is `NotOpen`.
    pub may_start: bool,
    /// For the pooled URL: the branch's name. A host of an earlier release gives the client a session of its own.
    #[serde(default)]
    pub pooled_branch: Option<String>,
    /// Present if the request is for a client, whom the tenant's allowed addresses may refuse.
    #[serde(default)]
    pub client_address: Option<std::net::IpAddr>,
    /// Present if the client is a controller that logs in as the service role.
    pub service: Option<ServiceLogin>,
    /// Present if the client reads a past instant. Needs format version 3, because a host of an earlier
    /// release would admit the client to the branch itself.
    #[serde(default)]
    pub instant: Option<crate::instants::InstantGrant>,
    /// Present if the client reads on a replica. Needs format version 3 too.
    #[serde(default)]
    pub replica: Option<Box<crate::replicas::ReplicaTarget>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServiceLogin {
    /// `None` selects the branch's own compute.
    pub snapshot: Option<SnapshotSpec>,
    /// Precedes the admission.
    pub setup: Option<ServiceSetup>,
    /// The host ends the session once the controller at this address stops answering pings.
    #[serde(default)]
    pub controller_address: Option<String>,
    /// The stream leads to a new [`WORKER_COMMAND`] process instead of a compute. Needs format version 3.
    #[serde(default)]
    pub starts_worker: bool,
}

/// A compute on the branch's pages at `lsn`, whose writes are discarded. The streams with one `id`
/// share it, and it stops when the last of them closes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotSpec {
    pub id: u64,
    pub lsn: Lsn,
}

/// Creates the service role and updates its memberships.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceSetup {
    pub database: String,
    /// The superuser runs these in `database` afterwards. They must be idempotent.
    pub statements: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    /// The postmaster's Unix socket, if the proxy is on the same machine.
    pub socket_path: Option<PathBuf>,
    /// The Unix socket at which the host keeps copies of passed sessions.
    pub session_socket_path: Option<PathBuf>,
    /// Whether a relay may set `RelaySession::timestamps`.
    #[serde(default)]
    pub accepts_timestamps: bool,
}

/// The client's startup packet follows, and nothing else until PostgreSQL has answered it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelaySession {
    pub client_address: SocketAddr,
    /// If present, the client's bytes after the startup packet come in frames with its TCP timestamps.
    #[serde(default)]
    pub timestamps: Option<RelayedTimestamps>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RelayedTimestamps {
    /// Whether the client is on another machine than the relay.
    pub is_client_remote: bool,
}

/// A cancel request names no branch, so it goes to every compute host. The host that runs the
/// process forwards the packet to its postmaster, which checks the secret key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelQuery {
    pub backend_pid: u32,
    pub packet: Bytes,
}

/// From here on, the stream carries PostgreSQL's protocol.
pub async fn start_relay(stream: &mut Stream, session: &RelaySession) -> Result<()> {
    allow_backpressure(stream).map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    write_value(stream, session).await
}

/// The host's side of [`start_relay`]. Also returns the client's startup packet.
pub async fn accept_relay(stream: &mut Stream) -> io::Result<(RelaySession, Vec<u8>)> {
    let session: RelaySession = read_value(stream).await.map_err(io::Error::other)?;
    allow_backpressure(stream)?;
    let length = stream.read_u32().await?;
    let mut packet = length.to_be_bytes().to_vec();
    packet.resize((length as usize).clamp(4, STARTUP_PACKET_BYTES_MAX), 0);
    stream.read_exact(&mut packet[4..]).await?;
    Ok((session, packet))
}

pub fn get_socket(stream: &Stream) -> &TcpStream {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_ref().0,
    }
}

pub fn is_peer_local(stream: &Stream) -> io::Result<bool> {
    let socket = get_socket(stream);
    let peer_address = socket.peer_addr()?.ip().to_canonical();
    Ok(peer_address.is_loopback() || peer_address == socket.local_addr()?.ip().to_canonical())
}

/// A client or a backend may stop reading for any time, and the kernel would count that against
/// the stream's timeout. Keepalive probes still find a dead peer.
pub fn allow_backpressure(stream: &Stream) -> io::Result<()> {
    let socket = socket2::SockRef::from(get_socket(stream));
    // The last probe leaves `PEER_TIMEOUT` after the first, so a shorter partition ends no session.
    let keepalive = socket2::TcpKeepalive::new()
        .with_interval(Duration::from_secs(1))
        .with_retries(PEER_TIMEOUT.as_secs() as u32 + 1);
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(None)
}

/// Returns once a stream whose output is shut down may be closed.
///
/// Linux discards a closed socket's output after ten probes of a full receive window, including those
/// before the close. That takes minutes by default, and 9 s with a stream's retransmission timeout.
pub async fn wait_for_delivery(socket: &impl AsRawFd) -> io::Result<()> {
    const POLL_INTERVAL: Duration = Duration::from_millis(250);
    const DELIVERY_TIMEOUT: Duration = Duration::from_secs(300);
    let start = tokio::time::Instant::now();
    // A peer that is blocked in a write needs the reset that a close with unread input sends.
    while tcp_options::is_output_end_pending(socket)?
        && !tcp_options::has_unread_input(socket)?
        && start.elapsed() < DELIVERY_TIMEOUT
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn write_value(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> Result<()> {
    let message = wire::OutgoingMessage::new(0, "", encoding::encode_value(value)?)?;
    let write = async {
        message.write_to(stream).await?;
        stream.flush().await
    };
    write
        .await
        .map_err(|error| ErrorKind::Unavailable.with_message(error))
}

/// Reads no byte past the value.
pub async fn read_value<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let message = wire::read_message(stream).await;
    let message = message.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    encoding::decode_value(&message.body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_relayed_session_ends_soon_after_the_peer_timeout() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        let stream = Either::Left(socket.unwrap());
        allow_backpressure(&stream).unwrap();
        let socket = socket2::SockRef::from(get_socket(&stream));
        let interval = socket.tcp_keepalive_interval().unwrap();
        assert_eq!(
            interval * (socket.tcp_keepalive_retries().unwrap() - 1),
            PEER_TIMEOUT
        );
    }
}
