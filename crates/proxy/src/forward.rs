//! The two data paths between an admitted client and its compute.
//!
//! Once either has begun, the proxy must not send the client a message of its own.

use bytes::Bytes;
use client_handoff::Connection;
use rpc::ingress::{self, Admission};
use std::{io, net::SocketAddr};
use tokio::{
    io::{AsyncWriteExt, copy_bidirectional_with_sizes},
    net::UnixStream,
};

const RELAY_BUFFER_BYTES: usize = 32 << 10;

/// An admitted client's way to its compute, which does not suspend while `host` is open.
pub struct Session {
    pub startup: Bytes,
    pub client_address: SocketAddr,
    pub host: rpc::Stream,
    pub admission: Admission,
}

impl Session {
    pub async fn forward_client(self, client: Connection, always_relay: bool) -> io::Result<()> {
        // The path is out of reach if the compute host runs as another user or in another container.
        if !always_relay
            && client.is_passable()
            && let Some(path) = &self.admission.socket_path
            && let Ok(postmaster) = UnixStream::connect(path).await
        {
            metrics::counter!("bunting_proxy_passed_sessions_total").increment(1);
            return client
                .pass_socket(&self.startup, self.client_address, postmaster)
                .await;
        }
        metrics::counter!("bunting_proxy_relayed_sessions_total").increment(1);
        self.relay_client(client).await
    }

    /// Copies in both directions until both have ended.
    async fn relay_client(mut self, client: Connection) -> io::Result<()> {
        let (host, size) = (&mut self.host, RELAY_BUFFER_BYTES);
        (ingress::start_relay(host, self.client_address).await).map_err(io::Error::other)?;
        host.write_all(&self.startup).await?;
        host.flush().await?;
        match client {
            Connection::Cleartext(mut socket) => {
                copy_bidirectional_with_sizes(&mut socket, host, size, size).await?
            }
            Connection::Tls(mut tls) => {
                copy_bidirectional_with_sizes(&mut tls.stream, host, size, size).await?
            }
        };
        Ok(())
    }
}
