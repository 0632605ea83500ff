//! The process that gives a connection away.

use crate::{CipherSuite, Handoff, TimestampSource, TlsSecrets, TrafficSecret};
use std::{
    fmt, io,
    net::SocketAddr,
    os::fd::AsFd,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UnixStream},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ConnectionTrafficSecrets, KeyLog, ProtocolVersion, ServerConfig},
    server::TlsStream,
};

/// Waits while the postmaster's backlog is full, as a blocking `connect` does.
pub async fn connect_postmaster(path: &Path) -> io::Result<UnixStream> {
    const RETRY_DELAY: Duration = Duration::from_millis(10);
    loop {
        match UnixStream::connect(path).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

pub enum Connection {
    Cleartext(TcpStream),
    Tls(Box<TlsConnection>),
}

impl Connection {
    /// Returns false for TLS 1.2, whose record layer a backend lacks.
    pub fn is_passable(&self) -> bool {
        match self {
            Self::Cleartext(_) => true,
            Self::Tls(tls) => {
                tls.stream.get_ref().1.protocol_version() == Some(ProtocolVersion::TLSv1_3)
            }
        }
    }

    pub fn get_socket(&self) -> &TcpStream {
        match self {
            Self::Cleartext(socket) => socket,
            Self::Tls(tls) => tls.stream.get_ref().0,
        }
    }

    /// Sends this connection to a new backend. The peer
    /// must have sent nothing after `startup`, which holds for a client that awaits authentication.
    pub async fn pass_socket(
        self,
        startup: &[u8],
        client_address: SocketAddr,
        timestamps: TimestampSource,
        postmaster: UnixStream,
    ) -> io::Result<PassedSession> {
        let (socket, tls) = match self {
            Self::Cleartext(socket) => (socket, None),
            Self::Tls(mut tls) => {
                tls.stream.flush().await?;
                let (socket, secrets) = tls.export_session()?;
                (socket, Some(secrets))
            }
        };
        // Leaves the runtime's epoll set, so that the session's requests do not wake this process.
        let socket = socket.into_std()?;
        let handoff = Handoff {
            initial_bytes: startup.to_vec(),
            client_address: Some(client_address),
            tls,
            timestamps,
            is_pooled: false,
        };
        handoff.send_socket(postmaster.as_fd(), socket.as_fd())?;
        Ok(PassedSession {
            socket,
            backend: postmaster,
        })
    }
}

/// A copy of a passed socket. The session continues if this is dropped.
pub struct PassedSession {
    pub(crate) socket: std::net::TcpStream,
    pub(crate) backend: UnixStream,
}

impl PassedSession {
    pub fn into_socket(self) -> std::net::TcpStream {
        self.socket
    }

    /// Returns once the backend has the socket. Must precede `wait_for_exit`.
    pub async fn wait_for_acknowledgement(&mut self) -> io::Result<()> {
        self.backend.read(&mut [0]).await.map(drop)
    }

    /// Returns once the backend has exited, and at once for a backend of an earlier release.
    pub async fn wait_for_exit(&self) {
        while self.backend.readable().await.is_ok()
            && matches!(self.backend.try_read(&mut [0]), Err(error) if error.kind() == io::ErrorKind::WouldBlock)
        {
        }
    }

    /// The client reads the end of the stream after the backend's last output.
    pub fn end_output(&self) -> io::Result<()> {
        self.socket.shutdown(std::net::Shutdown::Write)
    }

    /// Ends the connection for the client and the backend.
    pub fn disconnect_client(self) -> io::Result<()> {
        self.socket.shutdown(std::net::Shutdown::Both)
    }
}

/// Holds one session's first application traffic secrets. rustls exports only the keys derived from
/// them, which do not suffice for a key update.
#[derive(Default)]
pub struct SecretRecorder {
    client: OnceLock<Vec<u8>>,
    server: OnceLock<Vec<u8>>,
}

impl SecretRecorder {
    /// Returns an acceptor for one connection, and the recorder of that connection's secrets.
    pub fn create_acceptor(config: &ServerConfig) -> (TlsAcceptor, Arc<Self>) {
        let secrets = Arc::new(Self::default());
        let mut config = config.clone();
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        (Arc::new(config).into(), secrets)
    }
}

impl fmt::Debug for SecretRecorder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretRecorder")
    }
}

impl KeyLog for SecretRecorder {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let slot = match label {
            "CLIENT_TRAFFIC_SECRET_0" => &self.client,
            "SERVER_TRAFFIC_SECRET_0" => &self.server,
            _ => return,
        };
        slot.get_or_init(|| secret.to_vec());
    }
}

pub struct TlsConnection {
    pub stream: TlsStream<TcpStream>,
    pub secrets: Arc<SecretRecorder>,
}

impl TlsConnection {
    pub async fn accept(config: &ServerConfig, socket: TcpStream) -> io::Result<Self> {
        let (acceptor, secrets) = SecretRecorder::create_acceptor(config);
        let stream = acceptor.accept(socket).await?;
        Ok(Self { stream, secrets })
    }

    pub(crate) fn export_session(self) -> io::Result<(TcpStream, TlsSecrets)> {
        let (socket, connection) = self.stream.into_inner();
        let keys = connection
            .dangerous_extract_secrets()
            .map_err(io::Error::other)?;
        let secrets = TlsSecrets {
            client: combine_state(&self.secrets.client, keys.rx)?,
            server: combine_state(&self.secrets.server, keys.tx)?,
        };
        Ok((socket, secrets))
    }
}

fn combine_state(
    secret: &OnceLock<Vec<u8>>,
    (sequence_number, keys): (u64, ConnectionTrafficSecrets),
) -> io::Result<TrafficSecret> {
    let (suite, vector) = match keys {
        ConnectionTrafficSecrets::Aes128Gcm { iv, .. } => (CipherSuite::Aes128Gcm, iv),
        ConnectionTrafficSecrets::Aes256Gcm { iv, .. } => (CipherSuite::Aes256Gcm, iv),
        ConnectionTrafficSecrets::Chacha20Poly1305 { iv, .. } => {
            (CipherSuite::Chacha20Poly1305, iv)
        }
        _ => return Err(io::Error::other("the TLS cipher suite is unsupported")),
    };
    let state = TrafficSecret {
        suite,
        secret: secret.get().cloned().unwrap_or_default(),
        sequence_number,
    };
    // An outdated secret with a newer key's sequence number would repeat a nonce.
    if !state.secret.is_empty() && state.derive_initialization_vector() == vector.as_ref() {
        Ok(state)
    } else {
        Err(io::Error::other("the TLS key changed during start-up"))
    }
}
