//! The messages that the pool itself reads and writes.

use bytes::{Bytes, BytesMut};
use pool_protocol::{Item, MessageReader, put_message};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// PostgreSQL's limit on a message of a password exchange.
const SHORT_MESSAGE_BYTES_MAX: usize = 1 << 16;
const SHORT_READ_BYTES: usize = 512;

pub const PROTOCOL_VERSION: u32 = 3 << 16;
pub const AUTHENTICATION_OK: [u8; 4] = 0_u32.to_be_bytes();
pub const AUTHENTICATION_SASL: [u8; 4] = 10_u32.to_be_bytes();
pub const AUTHENTICATION_SASL_CONTINUE: [u8; 4] = 11_u32.to_be_bytes();
pub const AUTHENTICATION_SASL_FINAL: [u8; 4] = 12_u32.to_be_bytes();

/// The body of an `ErrorResponse`.
#[derive(Debug)]
pub struct ErrorBody(pub Bytes);

impl ErrorBody {
    pub fn new(severity: &str, sqlstate: &str, message: &str) -> Self {
        let message = message.replace('\0', " ");
        Self(format!("S{severity}\0V{severity}\0C{sqlstate}\0M{message}\0\0").into())
    }

    pub fn new_fatal(sqlstate: &str, message: &str) -> Self {
        Self::new("FATAL", sqlstate, message)
    }

    pub fn has_sqlstate(&self, sqlstate: &str) -> bool {
        let mut fields = self.0.split(|byte| *byte == 0);
        fields.any(|field| field.strip_prefix(b"C") == Some(sqlstate.as_bytes()))
    }
}

impl From<io::Error> for ErrorBody {
    fn from(error: io::Error) -> Self {
        Self::new_fatal("08P01", &error.to_string())
    }
}

/// Returns an error at the end of the stream. Cancel safe.
pub async fn read_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    reader: &mut MessageReader,
    byte_count_min: usize,
) -> io::Result<()> {
    reader.buffer.reserve(byte_count_min);
    match stream.read_buf(&mut reader.buffer).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

/// Returns the type and the body. Cancel safe.
pub async fn read_short_message(
    stream: &mut (impl AsyncRead + Unpin),
    reader: &mut MessageReader,
) -> io::Result<(u8, Bytes)> {
    loop {
        if let Item::Header(header) = reader.read_item(0)? {
            if header.body_length > SHORT_MESSAGE_BYTES_MAX {
                let message = format!("message length {} is too long", header.body_length);
                return Err(io::Error::other(message));
            } else if let Some(body) = reader.take_message(header) {
                return Ok((header.message_type, body));
            }
        }
        read_bytes(stream, reader, SHORT_READ_BYTES).await?;
    }
}

/// Cancel safe.
pub async fn write_bytes(
    stream: &mut (impl AsyncWrite + Unpin),
    output: &mut BytesMut,
) -> io::Result<()> {
    stream.write_all_buf(output).await?;
    stream.flush().await
}

pub async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message_type: u8,
    body_parts: &[&[u8]],
) -> io::Result<()> {
    let mut output = BytesMut::new();
    put_message(&mut output, message_type, body_parts);
    write_bytes(stream, &mut output).await
}
