//! How a proxy hands a PostgreSQL client to a compute host.
//!
//! The proxy opens a stream, sends [`ConnectClient`] and receives a `Result<Admission>`. It then
//! either sends [`RELAY_MARKER`] and relays the client's bytes, or passes the client's socket to
//! the postmaster and closes the stream. The compute does not suspend while the stream is open.

use crate::{ErrorKind, Result, Stream, wire};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::path::PathBuf;
use tokio::io::AsyncWriteExt;
use types::ComputeSpec;

pub const RELAY_MARKER: u8 = b'R';

crate::define_requests! { CancelQuery => () }

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectClient {
    pub spec: ComputeSpec,
    /// If false, a compute that does not run is not started and the reply is `NotOpen`.
    pub may_start: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    /// The postmaster's Unix socket, if the proxy is on the same machine.
    pub socket_path: Option<PathBuf>,
}

/// A cancel request names no branch, so it goes to every compute host. The host that runs the
/// process forwards the packet to its postmaster, which checks the secret key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelQuery {
    pub backend_pid: u32,
    pub packet: Bytes,
}

pub async fn write_value(stream: &mut Stream, value: &impl Serialize) -> Result<()> {
    let message = wire::encode_message(0, value)?;
    let write = async {
        stream.write_all(&message).await?;
        stream.flush().await
    };
    write
        .await
        .map_err(|error| ErrorKind::Unavailable.with_message(error))
}

/// Reads no byte past the value.
pub async fn read_value<T: DeserializeOwned>(stream: &mut Stream) -> Result<T> {
    let message = wire::read_message(stream).await;
    let (_, body) = message.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    Ok(wire::decode_value(&body)?.0)
}
