//! Connection set-up: a cleartext preamble, TLS unless on loopback, then a mutual challenge.

use crate::{Credentials, credentials::SecretKeys, traffic::PeerZone};
use std::{io, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use types::FormatVersion;

/// An authenticated byte stream: `Left` is cleartext on loopback, `Right` is TLS.
/// TLS buffers its output, so call `flush` after writing.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

const MAGIC: [u8; 5] = *b"BNTRP";
/// Covers the handshake and the framing. Messages change without it.
const PROTOCOL_VERSION: u8 = b'2';
/// Precedes the format version in a nonce. Programs of version 2 have random bytes there.
const FORMAT_MARKER: [u8; 6] = *b"FORMAT";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The kernel closes a connection whose peer acknowledges nothing for this long.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionKind {
    Calls = 0,
    Stream = 1,
    /// Releases before format version 3 refuse it.
    UrgentStream = 2,
}

/// An accepted connection that is not yet authenticated and belongs to no runtime, so its handler
/// can move it to another thread before it calls [`IncomingStream::authenticate_peer`].
pub struct IncomingStream {
    socket: std::net::TcpStream,
    uses_tls: bool,
    is_urgent: bool,
    credentials: Credentials,
}

impl IncomingStream {
    pub(crate) async fn read_preamble(
        mut socket: TcpStream,
        credentials: Credentials,
    ) -> io::Result<(ConnectionKind, Self)> {
        configure_socket(&socket)?;
        let mut preamble = [0; 8];
        timeout(HANDSHAKE_TIMEOUT, socket.read_exact(&mut preamble)).await??;
        let Some(&[PROTOCOL_VERSION, kind @ 0..=2, tls @ (0 | 1)]) = preamble.strip_prefix(&MAGIC)
        else {
            return Err(io::Error::other("unknown protocol or protocol version"));
        };
        let kind = [
            ConnectionKind::Calls,
            ConnectionKind::Stream,
            ConnectionKind::UrgentStream,
        ][usize::from(kind)];
        let uses_tls = tls == 1;
        if !uses_tls && !is_loopback(&socket)? {
            return Err(io::Error::other("TLS is required outside loopback"));
        }
        let incoming = Self {
            socket: socket.into_std()?,
            uses_tls,
            is_urgent: kind == ConnectionKind::UrgentStream,
            credentials,
        };
        Ok((kind, incoming))
    }

    /// Returns whether it comes from `Client::open_urgent_stream`.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Lets the handler change the TLS configuration of this one connection.
    pub fn get_tls_acceptor(&mut self) -> &mut tokio_rustls::TlsAcceptor {
        &mut self.credentials.acceptor
    }

    /// Completes the handshake on the current runtime.
    pub async fn authenticate_peer(self) -> io::Result<Stream> {
        Ok(self.complete_handshake().await?.0)
    }

    /// Like [`Self::authenticate_peer`], and also returns the peer's zone.
    pub async fn complete_handshake(self) -> io::Result<(Stream, PeerZone)> {
        let handshake = async {
            let socket = TcpStream::from_std(self.socket)?;
            let mut stream = if self.uses_tls {
                let tls = self.credentials.acceptor.accept(socket).await?;
                Either::Right(Box::new(tls.into()))
            } else {
                Either::Left(socket)
            };
            let zone =
                exchange_proofs(&mut stream, &self.credentials, b"server", b"client").await?;
            Ok((stream, zone))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}

pub(crate) async fn connect_stream(
    address: &str,
    kind: ConnectionKind,
    credentials: &Credentials,
) -> io::Result<(Stream, PeerZone)> {
    let handshake = async {
        let mut socket = TcpStream::connect(address).await?;
        configure_socket(&socket)?;
        let uses_tls = credentials.encrypts_loopback || !is_loopback(&socket)?;
        let preamble = [&MAGIC[..], &[PROTOCOL_VERSION, kind as u8, uses_tls.into()]].concat();
        socket.write_all(&preamble).await?;
        let mut stream = if uses_tls {
            let server_name = Credentials::get_server_name();
            let tls = credentials.connector.connect(server_name, socket).await?;
            Either::Right(Box::new(tls.into()))
        } else {
            Either::Left(socket)
        };
        let zone = exchange_proofs(&mut stream, credentials, b"client", b"server").await?;
        Ok((stream, zone))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Each side sends a nonce and then a MAC of its role and both nonces. The MAC also covers the
/// TLS session's exported key material, so a proof cannot be relayed to another session. A nonce
/// starts with its sender's zone ID, `FORMAT_MARKER` and highest format version.
async fn exchange_proofs(
    stream: &mut Stream,
    credentials: &Credentials,
    own_role: &[u8; 6],
    peer_role: &[u8; 6],
) -> io::Result<PeerZone> {
    let mut binding = Vec::from(export_channel_binding(stream).map_err(io::Error::other)?);
    let epoch = std::num::NonZero::new(credentials.get_recovery_epoch());
    binding.extend(epoch.iter().flat_map(|epoch| epoch.get().to_le_bytes()));
    let compute_proof =
        |secret: &SecretKeys, role: &[u8], prover_nonce: &[u8], verifier_nonce: &[u8]| {
            let input = [role, prover_nonce, verifier_nonce, &binding].concat();
            blake3::keyed_hash(&secret.challenge_key, &input)
        };
    let mut own_nonce: [u8; 32] = rand::random();
    let own_version = FormatVersion::NEWEST.0.to_le_bytes();
    let prefix = [&credentials.zone_id[..], &FORMAT_MARKER, &own_version].concat();
    own_nonce[..prefix.len()].copy_from_slice(&prefix);
    let peer_nonce = exchange_values(stream, &own_nonce).await?;
    let own_proof = compute_proof(&credentials.secrets[0], own_role, &own_nonce, &peer_nonce);
    let peer_proof = exchange_values(stream, own_proof.as_bytes()).await?;
    // `blake3::Hash` compares in constant time.
    let is_proven =
        |secret| compute_proof(secret, peer_role, &peer_nonce, &own_nonce) == peer_proof;
    if !credentials.secrets.iter().any(is_proven) {
        // A TLS certificate of another secret gives the same kind.
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "the peer has a different cluster secret, or a recovery from a backup separates it from this node",
        ));
    }
    let peer_version = peer_nonce[credentials.zone_id.len()..]
        .strip_prefix(&FORMAT_MARKER)
        .and_then(<[u8]>::first_chunk)
        .map_or(FormatVersion::V2, |bytes| {
            FormatVersion(u16::from_le_bytes(*bytes))
        });
    let cluster_version = credentials.format.get_version();
    if peer_version < cluster_version {
        Err(io::Error::other(format!(
            "the peer supports only format version {peer_version}, and the cluster has {cluster_version}; start it with the new binary"
        )))
    } else if peer_nonce.starts_with(&credentials.zone_id) {
        Ok(PeerZone::Same)
    } else {
        Ok(PeerZone::Other)
    }
}

fn export_channel_binding(stream: &Stream) -> Result<[u8; 32], rustls::Error> {
    const LABEL: &[u8] = b"EXPORTER-Channel-Binding";
    let Either::Right(tls) = stream else {
        return Ok([0; 32]);
    };
    match &**tls {
        TlsStream::Client(tls) => tls.get_ref().1.export_keying_material([0; 32], LABEL, None),
        TlsStream::Server(tls) => tls.get_ref().1.export_keying_material([0; 32], LABEL, None),
    }
}

async fn exchange_values(stream: &mut Stream, output: &[u8; 32]) -> io::Result<[u8; 32]> {
    stream.write_all(output).await?;
    stream.flush().await?;
    let mut input = [0; 32];
    stream.read_exact(&mut input).await?;
    Ok(input)
}

fn is_loopback(socket: &TcpStream) -> io::Result<bool> {
    Ok(socket.peer_addr()?.ip().to_canonical().is_loopback())
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = socket2::SockRef::from(socket);
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(PEER_TIMEOUT / 3)
        .with_interval(PEER_TIMEOUT / 3);
    socket.set_tcp_keepalive(&keepalive)?;
    crate::tcp_options::limit_retransmission_timeout(&*socket)?;
    socket.set_tcp_user_timeout(Some(PEER_TIMEOUT))
}
