//! Message framing: a little-endian length (4), a call ID (8), then a postcard body.
//!
//! A request's body is its method name and the request; a response's is a `Result`.

use crate::{ErrorKind, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    sync::mpsc,
};

const HEADER_BYTES: usize = 12;
const BODY_BYTES_MAX: usize = 512 << 20;
pub(crate) const BUFFER_BYTES: usize = 64 << 10;
pub(crate) const SEND_QUEUE_MESSAGES_MAX: usize = 256;

pub(crate) fn encode_message(call_id: u64, body: &impl Serialize) -> Result<Vec<u8>> {
    let mut message = Vec::with_capacity(256);
    message.resize(HEADER_BYTES, 0);
    let mut message = postcard::to_extend(body, message)
        .map_err(|error| ErrorKind::Internal.with_message(error))?;
    let length = message.len() - HEADER_BYTES;
    if length > BODY_BYTES_MAX {
        return Err(ErrorKind::LimitExceeded.with_message(format!(
            "message of {length} bytes exceeds the limit of {BODY_BYTES_MAX}"
        )));
    }
    message[..4].copy_from_slice(&(length as u32).to_le_bytes());
    message[4..HEADER_BYTES].copy_from_slice(&call_id.to_le_bytes());
    Ok(message)
}

/// Decodes a value from the front of `body` and returns it with the remaining bytes.
pub(crate) fn decode_value<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(body).map_err(|error| {
        ErrorKind::InvalidRequest.with_message(format!("undecodable message: {error}"))
    })
}

/// Returns the next message's call ID and body.
pub(crate) async fn read_message(input: &mut (impl AsyncRead + Unpin)) -> io::Result<(u64, Bytes)> {
    let length = input.read_u32_le().await? as usize;
    let call_id = input.read_u64_le().await?;
    if length > BODY_BYTES_MAX {
        return Err(io::Error::other(format!(
            "message of {length} bytes exceeds the limit of {BODY_BYTES_MAX}"
        )));
    }
    let mut body = Vec::with_capacity(length);
    let mut input = input.take(length as u64);
    while body.len() < length {
        if input.read_buf(&mut body).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok((call_id, body.into()))
}

/// Writes queued messages, flushing whenever the queue is empty, until all senders are dropped.
pub(crate) async fn write_messages(
    output: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<impl AsRef<[u8]>>,
) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    while let Some(message) = queue.recv().await {
        output.write_all(message.as_ref()).await?;
        if queue.is_empty() {
            output.flush().await?;
        }
    }
    Ok(())
}
