//! Copies a session's bytes between two sockets, each with or without TLS.
//!
//! A message costs one read and one write, and an idle session holds no buffer. This module drives
//! rustls itself, because rustls reads a socket only 4 KiB at a time.

#[cfg(test)]
mod tests;

use crate::busy_poll::{BusyPoller, SessionActivity};
use client_handoff::TimestampReader;
use parking_lot::Mutex;
use std::{
    io::{self, BufRead, Write},
    time::Instant,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
};
use tokio_rustls::{TlsStream, rustls};

/// The most that one direction reads before the thread's other sessions run.
const CHUNK_BYTES: usize = 64 << 10;
/// PostgreSQL's send buffer. A read of this size is part of a bulk transfer, which polling slows.
const BULK_BYTES_MIN: usize = 8 << 10;

/// One side of a relayed session, after its handshake.
pub struct Endpoint {
    socket: TcpStream,
    codec: Codec,
    /// If present, what this side sends is forwarded in frames with its TCP timestamps.
    timestamps: Option<TimestampReader>,
}

impl From<rpc::Stream> for Endpoint {
    fn from(stream: rpc::Stream) -> Self {
        match stream {
            rpc::Stream::Left(socket) => Self::from_cleartext(socket),
            rpc::Stream::Right(tls) => match *tls {
                TlsStream::Client(stream) => Self::from_tls(stream.into_inner()),
                TlsStream::Server(stream) => Self::from_tls(stream.into_inner()),
            },
        }
    }
}

impl From<client_handoff::Connection> for Endpoint {
    fn from(connection: client_handoff::Connection) -> Self {
        match connection {
            client_handoff::Connection::Cleartext(socket) => Self::from_cleartext(socket),
            client_handoff::Connection::Tls(tls) => Self::from_tls(tls.stream.into_inner()),
        }
    }
}

impl Endpoint {
    pub fn with_timestamps(self, timestamps: Option<TimestampReader>) -> Self {
        Self { timestamps, ..self }
    }

    fn from_cleartext(socket: TcpStream) -> Self {
        let codec = Codec::Cleartext;
        Self {
            socket,
            codec,
            timestamps: None,
        }
    }

    fn from_tls((socket, tls): (TcpStream, impl Into<rustls::Connection>)) -> Self {
        let mut tls = tls.into();
        // `CHUNK_BYTES` bounds the output instead.
        tls.set_buffer_limit(None);
        let codec = Codec::Tls(Box::new(Mutex::new(tls)));
        Self {
            socket,
            codec,
            timestamps: None,
        }
    }
}

/// Copies in both directions until both have ended or one has failed. Calls `record_bytes` with the
/// length of each read.
pub async fn relay_session(
    mut client: Endpoint,
    mut host: Endpoint,
    poller: &BusyPoller,
    record_bytes: impl Fn(usize),
) -> io::Result<()> {
    let activity = SessionActivity::new(poller, Instant::now());
    let record_read = |byte_count| {
        record_bytes(byte_count);
        if byte_count < BULK_BYTES_MIN {
            activity.record_message(Instant::now());
        }
    };
    let (client_reader, client_writer) = client.socket.split();
    let (host_reader, host_writer) = host.socket.split();
    // Responses go first: a backend's last error message precedes the failure of a write to it.
    tokio::try_join!(
        biased;
        copy_direction(host_reader, host.timestamps, &host.codec, &client.codec, client_writer, record_read),
        copy_direction(client_reader, client.timestamps, &client.codec, &host.codec, host_writer, record_read),
    )?;
    Ok(())
}

async fn copy_direction(
    mut reader: ReadHalf<'_>,
    mut timestamps: Option<TimestampReader>,
    decoder: &Codec,
    encoder: &Codec,
    mut writer: WriteHalf<'_>,
    record_read: impl Fn(usize),
) -> io::Result<()> {
    // The first iteration has no input, and forwards what rustls has already buffered.
    let mut input = Chunk::default();
    loop {
        let is_full = input.bytes.len() >= CHUNK_BYTES;
        let mut plaintext = decoder.decode_chunk(input)?;
        if let (Some(timestamps), length @ 1..) = (&timestamps, plaintext.bytes.len() as u32) {
            let header = read_protocol::encode_relay_header(length, timestamps.get_timestamp());
            plaintext.bytes.splice(..0, header);
        }
        let output = encoder.encode_chunk(plaintext)?;
        writer.write_all(&output.bytes).await?;
        if output.is_last {
            return writer.shutdown().await;
        }
        drop(output);
        if is_full {
            tokio::task::yield_now().await;
        }
        reader.readable().await?;
        let mut bytes = Vec::with_capacity(CHUNK_BYTES);
        let filter_state = timestamps.as_ref().map(TimestampReader::read_state);
        // Unlike `try_read_buf`, this clears readiness after a short read, which saves a read.
        let is_last = reader.read_buf(&mut bytes).await? == 0;
        if let (Some(timestamps), Some(before)) = (&mut timestamps, filter_state) {
            timestamps.record_read(before, bytes.len(), bytes.capacity());
        }
        record_read(bytes.len());
        input = Chunk { bytes, is_last };
    }
}

#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    /// Whether the stream ends after `bytes`.
    is_last: bool,
}

enum Codec {
    Cleartext,
    /// Both directions run in one task, so the mutex is never contended.
    Tls(Box<Mutex<rustls::Connection>>),
}

impl Codec {
    fn decode_chunk(&self, input: Chunk) -> io::Result<Chunk> {
        let Self::Tls(tls) = self else {
            return Ok(input);
        };
        if input.is_last {
            let message = "the TLS peer closed its socket without close_notify";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let mut tls = tls.lock();
        let mut ciphertext = &input.bytes[..];
        let mut bytes = Vec::with_capacity(ciphertext.len());
        let is_last = loop {
            let mut reader = tls.reader();
            match reader.fill_buf() {
                Ok([]) => break true,
                Ok(plaintext) => {
                    let byte_count = plaintext.len();
                    bytes.extend_from_slice(plaintext);
                    reader.consume(byte_count);
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if ciphertext.is_empty() => break false,
                Err(_) => {
                    tls.read_tls(&mut ciphertext)?;
                    tls.process_new_packets().map_err(io::Error::other)?;
                }
            }
        };
        Ok(Chunk { bytes, is_last })
    }

    fn encode_chunk(&self, mut chunk: Chunk) -> io::Result<Chunk> {
        if let Self::Tls(tls) = self {
            let mut tls = tls.lock();
            tls.writer().write_all(&chunk.bytes)?;
            if chunk.is_last {
                tls.send_close_notify();
            }
            chunk.bytes.clear();
            while tls.wants_write() {
                tls.write_tls(&mut chunk.bytes)?;
            }
        }
        Ok(chunk)
    }
}
