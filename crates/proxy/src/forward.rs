//! The two data paths between an admitted client and its compute.
//!
//! Once either has begun, the proxy must not send the client a message of its own.

use crate::tls::TlsClient;
use client_handoff::Handoff;
use rpc::ingress::RELAY_MARKER;
use std::{io, os::fd::AsFd};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UnixStream},
};

const RELAY_BUFFER_BYTES: usize = 32 << 10;

pub enum Client {
    Cleartext(TcpStream),
    Tls(Box<TlsClient>),
}

impl Client {
    /// Sends `message` and closes the connection.
    pub async fn send_last_message(self, message: &[u8]) -> io::Result<()> {
        async fn send(mut stream: impl AsyncWrite + Unpin, message: &[u8]) -> io::Result<()> {
            stream.write_all(message).await?;
            stream.shutdown().await
        }
        match self {
            Self::Cleartext(socket) => send(socket, message).await,
            Self::Tls(client) => send(client.stream, message).await,
        }
    }

    pub fn is_passable(&self) -> bool {
        match self {
            Self::Cleartext(_) => true,
            Self::Tls(client) => client.is_exportable(),
        }
    }

    /// Makes the client's socket the connection of a new backend. Returns once the backend has it.
    pub async fn pass_socket(self, startup: &[u8], mut postmaster: UnixStream) -> io::Result<()> {
        metrics::counter!("bunting_proxy_sessions_total", "path" => "passed").increment(1);
        let (socket, tls) = match self {
            Self::Cleartext(socket) => (socket, None),
            Self::Tls(mut client) => {
                client.stream.flush().await?;
                let (socket, secrets) = client.export_session()?;
                (socket, Some(secrets))
            }
        };
        // Leaves the runtime's epoll set, so that the session's requests do not wake the proxy.
        let socket = socket.into_std()?;
        let initial_bytes = startup.to_vec();
        Handoff { initial_bytes, tls }.send(postmaster.as_fd(), socket.as_fd())?;
        postmaster.read(&mut [0]).await.map(drop)
    }

    pub async fn relay_to_host(self, startup: &[u8], host: rpc::Stream) -> io::Result<()> {
        self.relay(&[&[RELAY_MARKER], startup].concat(), host).await
    }

    /// Sends `initial_bytes` to `server`, and then copies in both directions until both have ended.
    pub async fn relay(
        self,
        initial_bytes: &[u8],
        mut server: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        use tokio::io::copy_bidirectional_with_sizes as copy;
        metrics::counter!("bunting_proxy_sessions_total", "path" => "relayed").increment(1);
        server.write_all(initial_bytes).await?;
        server.flush().await?;
        let size = RELAY_BUFFER_BYTES;
        match self {
            Self::Cleartext(mut socket) => copy(&mut socket, &mut server, size, size).await?,
            Self::Tls(mut client) => copy(&mut client.stream, &mut server, size, size).await?,
        };
        Ok(())
    }
}
