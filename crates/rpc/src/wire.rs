//! Message framing: the body's length (4), a call ID (8), the label's length (1), the label, and
//! the body. Integers are little-endian.
//!
//! A request's label is its method name. A response has none, `COMPRESSED_LABEL` with a zstd frame,
//! or `ERROR_LABEL` with an `Error`.

use crate::{
    Error, ErrorKind, Result, compression, encoding,
    traffic::{PeerZone, TrafficCounters, TrafficKind},
};
use bytes::{Buf, BufMut, Bytes};
use std::{borrow::Borrow, io};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    sync::mpsc,
};

const HEADER_BYTES: usize = 13;
const ERROR_LABEL: &str = "Error";
const COMPRESSED_LABEL: &str = "Zstd";
const BODY_BYTES_MAX: usize = 512 << 20;
pub(crate) const BUFFER_BYTES: usize = 64 << 10;
pub(crate) const SEND_QUEUE_MESSAGES_MAX: usize = 256;

/// The body stays in its own allocation, so that pages reach the socket without a copy.
pub(crate) struct OutgoingMessage {
    header: Vec<u8>,
    pub body: Bytes,
    kind: TrafficKind,
}

impl OutgoingMessage {
    pub fn new(call_id: u64, label: &str, body: Bytes) -> Result<Self> {
        let length = body.len();
        if length > BODY_BYTES_MAX {
            return Err(ErrorKind::LimitExceeded.with_message(format!(
                "message of {length} bytes exceeds the limit of {BODY_BYTES_MAX}"
            )));
        }
        let mut header = Vec::with_capacity(HEADER_BYTES + label.len());
        header.put_u32_le(length as u32);
        header.put_u64_le(call_id);
        header.put_u8(
            label
                .len()
                .try_into()
                .expect("label must be below 256 bytes"),
        );
        header.put_slice(label.as_bytes());
        Ok(Self {
            header,
            body,
            kind: TrafficKind::Control,
        })
    }

    /// Counts the message as traffic of `method`.
    pub fn attribute_to(self, method: &str) -> Self {
        let kind = TrafficKind::from_method(method);
        Self { kind, ..self }
    }

    pub fn from_error(call_id: u64, error: &Error) -> Result<Self> {
        Self::new(call_id, ERROR_LABEL, encoding::encode_value(error)?)
    }

    /// Compresses a successful response that holds pages. The log is compressed already.
    pub fn compress_pages(self, call_id: u64) -> Result<Self> {
        let kind = self.kind;
        if kind == TrafficKind::PageReads
            && let Some(body) = compression::compress_body(&self.body, compression::FAST_LEVEL)
        {
            return Self::new(call_id, COMPRESSED_LABEL, body)
                .map(|message| Self { kind, ..message });
        }
        Ok(self)
    }

    pub async fn write_to(&self, output: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut buffers = Buf::chain(&self.header[..], &self.body[..]);
        output.write_all_buf(&mut buffers).await
    }
}

pub(crate) struct IncomingMessage {
    pub call_id: u64,
    pub label: Bytes,
    pub body: Bytes,
}

impl IncomingMessage {
    pub fn into_response_body(self) -> Result<Bytes> {
        if self.label == ERROR_LABEL {
            Err(encoding::decode_value(&self.body)?)
        } else if self.label == COMPRESSED_LABEL {
            compression::decompress_body(&self.body, BODY_BYTES_MAX)
        } else {
            Ok(self.body)
        }
    }
}

pub(crate) async fn read_message(
    input: &mut (impl AsyncRead + Unpin),
) -> io::Result<IncomingMessage> {
    let mut header = [0; HEADER_BYTES];
    input.read_exact(&mut header).await?;
    let mut header = &header[..];
    let length = header.get_u32_le() as usize;
    let call_id = header.get_u64_le();
    let label_length = usize::from(header.get_u8());
    if length > BODY_BYTES_MAX {
        return Err(io::Error::other(format!(
            "message of {length} bytes exceeds the limit of {BODY_BYTES_MAX}"
        )));
    }
    let length = label_length + length;
    let mut body = Vec::with_capacity(length);
    let mut input = input.take(length as u64);
    while body.len() < length {
        if input.read_buf(&mut body).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut body = Bytes::from(body);
    let label = body.split_to(label_length);
    Ok(IncomingMessage {
        call_id,
        label,
        body,
    })
}

/// Writes queued messages, flushing whenever the queue is empty, until all senders are dropped.
pub(crate) async fn write_messages(
    output: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<impl Borrow<OutgoingMessage>>,
    zone: PeerZone,
) -> io::Result<()> {
    let traffic = TrafficCounters::new(zone);
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    while let Some(message) = queue.recv().await {
        let message: &OutgoingMessage = message.borrow();
        message.write_to(&mut output).await?;
        traffic.record_bytes(message.kind, message.header.len() + message.body.len());
        if queue.is_empty() {
            output.flush().await?;
        }
    }
    Ok(())
}
