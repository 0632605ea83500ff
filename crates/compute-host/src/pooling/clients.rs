//! Copies a pooled client's bytes between its proxy and its PgBouncer.

use super::{CancelKey, Poolers, pooler::Pooler};
use bytes::BufMut;
use rpc::Stream;
use std::{io, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
};

/// For each direction of each client. PgBouncer's own buffer has this size.
const BUFFER_BYTES: usize = 4096;
/// PgBouncer's limit on a message before the login.
const LOGIN_MESSAGE_BYTES_MAX: usize = 1 << 16;
/// The type and the length.
const HEADER_BYTES: usize = 5;

struct Registration<'a>(&'a Poolers, CancelKey);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.by_cancel_key.lock().remove(&self.1);
    }
}

pub async fn relay_client(
    poolers: &Poolers,
    pooler: &Arc<Pooler>,
    mut client: Stream,
    startup: &[u8],
) -> io::Result<()> {
    let mut server = pooler.connect_client().await?;
    server.write_all(startup).await?;
    let (key, message) = relay_login(&mut client, &mut server).await?;
    poolers.by_cancel_key.lock().insert(key, pooler.clone());
    let _registration = Registration(poolers, key);
    client.write_all(&message).await?;
    client.flush().await?;
    tokio::io::copy_bidirectional_with_sizes(&mut client, &mut server, BUFFER_BYTES, BUFFER_BYTES)
        .await
        .map(drop)
}

/// Returns the client's key for cancel requests, with its `BackendKeyData` message, which is not sent yet.
async fn relay_login(
    client: &mut Stream,
    server: &mut UnixStream,
) -> io::Result<(CancelKey, Vec<u8>)> {
    let (mut client_reader, mut client_writer) = tokio::io::split(client);
    let (mut server_reader, mut server_writer) = server.split();
    let forward_responses = async {
        loop {
            let mut message = vec![0; HEADER_BYTES];
            server_reader.read_exact(&mut message).await?;
            let length = u32::from_be_bytes([message[1], message[2], message[3], message[4]]);
            message.resize(
                (length as usize + 1).clamp(HEADER_BYTES, LOGIN_MESSAGE_BYTES_MAX),
                0,
            );
            server_reader
                .read_exact(&mut message[HEADER_BYTES..])
                .await?;
            if let (b'K', Ok(key)) = (message[0], message[HEADER_BYTES..].try_into()) {
                return Ok((key, message));
            }
            client_writer.write_all(&message).await?;
            client_writer.flush().await?;
        }
    };
    // A request that the client sends before it is ready must not be lost when this loop is dropped, and
    // the small messages of a login never wait for room in the socket.
    let forward_requests = async {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let byte_count @ 1.. = client_reader.read(&mut buffer).await? {
            server_writer.writable().await?;
            if server_writer.try_write(&buffer[..byte_count])? < byte_count {
                break;
            }
        }
        server_writer.shutdown().await?;
        Err(io::ErrorKind::ConnectionAborted.into())
    };
    tokio::select! {
        result = forward_responses => result,
        result = forward_requests => result,
    }
}

/// Sends an `ErrorResponse` of severity FATAL.
pub async fn refuse_client(mut client: Stream, sqlstate: &str, message: &str) -> io::Result<()> {
    let fields = format!(
        "SFATAL\0VFATAL\0C{sqlstate}\0M{}\0\0",
        message.replace('\0', " ")
    );
    let mut output = vec![b'E'];
    output.put_u32(fields.len() as u32 + 4);
    output.put_slice(fields.as_bytes());
    client.write_all(&output).await?;
    client.shutdown().await
}
