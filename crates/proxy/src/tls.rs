//! Accepts a client's TLS session so that a backend can take it over.

use client_handoff::{CipherSuite, TlsSecrets, TrafficSecret};
use std::{
    fmt, io,
    sync::{Arc, OnceLock},
};
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ConnectionTrafficSecrets, KeyLog, ProtocolVersion, ServerConfig},
    server::TlsStream,
};

/// PostgreSQL's protocol has this ALPN name, which libpq offers from version 17 on.
const PROTOCOL_NAME: &[u8] = b"postgresql";

/// Holds one session's first application traffic secrets. rustls exports only the keys derived from
/// them, which do not suffice for a key update.
#[derive(Default)]
struct SecretRecorder {
    client: OnceLock<Vec<u8>>,
    server: OnceLock<Vec<u8>>,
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

pub struct TlsClient {
    pub stream: TlsStream<TcpStream>,
    secrets: Arc<SecretRecorder>,
}

impl TlsClient {
    pub async fn accept(config: &ServerConfig, socket: TcpStream) -> io::Result<Self> {
        let secrets = Arc::new(SecretRecorder::default());
        let mut config = config.clone();
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        let stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
        Ok(Self { stream, secrets })
    }

    /// A TLS 1.2 session must be relayed.
    pub fn is_exportable(&self) -> bool {
        self.stream.get_ref().1.protocol_version() == Some(ProtocolVersion::TLSv1_3)
    }

    /// The stream must be flushed, and the client must be waiting for a reply.
    pub fn export_session(self) -> io::Result<(TcpStream, TlsSecrets)> {
        let (socket, connection) = self.stream.into_inner();
        let keys = (connection.dangerous_extract_secrets()).map_err(io::Error::other)?;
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
    match !state.secret.is_empty() && state.derive_initialization_vector() == vector.as_ref() {
        true => Ok(state),
        false => Err(io::Error::other("the TLS key changed during start-up")),
    }
}

#[cfg(test)]
mod tests;
