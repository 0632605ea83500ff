//! One connection of a pool to PostgreSQL.

use super::{
    scram,
    session::Parameters,
    wire::{self, ErrorBody, PROTOCOL_VERSION, read_short_message, write_message},
};
use bytes::Bytes;
use client_handoff::{Handoff, TimestampSource, connect_postmaster};
use pool_protocol::MessageReader;
use std::{io, os::fd::AsFd, path::Path, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    sync::watch,
};

/// Counts a backend for which a clean stop waits, until it is dropped.
pub struct Registration(watch::Sender<usize>);

impl Registration {
    pub fn new(backend_count: &watch::Sender<usize>) -> Self {
        backend_count.send_modify(|count| *count += 1);
        Self(backend_count.clone())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

pub struct Backend {
    pub socket: UnixStream,
    /// Carries the requests for definitions, and ends with the process.
    pub handoff_socket: UnixStream,
    pub protocol: BackendState,
    /// The body of `BackendKeyData`.
    pub cancel_key: Bytes,
    /// The ID of the client whose session it has, and that session's number of attachments so far.
    pub attachment: Option<(u64, u64)>,
    pub registration: Option<Registration>,
}

#[derive(Default)]
pub struct BackendState {
    pub reader: MessageReader,
    pub parameters: Parameters,
    /// The requests that the host has sent since the login.
    pub request_count: u64,
}

impl BackendState {
    /// `body` is that of a `ParameterStatus`. Each stored part keeps its terminator.
    pub fn record_parameter(&mut self, body: &[u8]) {
        let name_length = body
            .iter()
            .position(|byte| *byte == 0)
            .map_or(0, |index| index + 1);
        let [name, value] = <[_; 2]>::from(body.split_at(name_length)).map(Bytes::copy_from_slice);
        Arc::make_mut(&mut self.parameters).insert(name, value);
    }
}

impl Backend {
    /// Returns once a backend has the socket and the startup message.
    pub async fn connect(socket_path: &Path, role: &str, database: &str) -> io::Result<Self> {
        let parameters = format!("user\0{role}\0database\0{database}\0\0");
        let header = [parameters.len() as u32 + 8, PROTOCOL_VERSION].map(u32::to_be_bytes);
        // Without timestamps, each request waits for a term verification.
        let handoff = Handoff {
            initial_bytes: [header.as_flattened(), parameters.as_bytes()].concat(),
            client_address: None,
            tls: None,
            timestamps: TimestampSource::Missing,
            is_pooled: true,
        };
        let (socket, passed_socket) = UnixStream::pair()?;
        let mut handoff_socket = connect_postmaster(socket_path).await?;
        handoff.send_socket(handoff_socket.as_fd(), passed_socket.into_std()?.as_fd())?;
        handoff_socket.read_u8().await?;
        Ok(Self {
            socket,
            handoff_socket,
            protocol: BackendState::default(),
            cancel_key: Bytes::new(),
            attachment: None,
            registration: None,
        })
    }

    /// The inner error is PostgreSQL's refusal.
    pub async fn log_in(&mut self, client_key: &scram::Key) -> io::Result<Result<(), ErrorBody>> {
        let (socket, first) = (&mut self.socket, scram::format_client_first());
        loop {
            let (message_type, body) =
                read_short_message(socket, &mut self.protocol.reader).await?;
            match (message_type, body.split_first_chunk()) {
                (b'R', Some((&wire::AUTHENTICATION_SASL, _))) => {
                    let length = (first.len() as u32).to_be_bytes();
                    let parts = [
                        scram::MECHANISM.as_bytes(),
                        b"\0",
                        &length,
                        first.as_bytes(),
                    ];
                    write_message(socket, b'p', &parts).await?;
                }
                (b'R', Some((&wire::AUTHENTICATION_SASL_CONTINUE, challenge))) => {
                    let challenge = String::from_utf8_lossy(challenge);
                    let proof = scram::format_client_final(client_key, &first, &challenge);
                    let proof = proof.ok_or(io::ErrorKind::InvalidData)?;
                    write_message(socket, b'p', &[proof.as_bytes()]).await?;
                }
                (b'S', _) => self.protocol.record_parameter(&body),
                (b'K', _) => self.cancel_key = body,
                (b'E', _) => return Ok(Err(ErrorBody(body))),
                (b'Z', _) => return Ok(Ok(())),
                _ => {}
            }
        }
    }

    /// An idle backend sends something only as it exits.
    pub fn is_usable(&self) -> bool {
        let has_no_input = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
        self.protocol.reader.buffer.is_empty()
            && self.socket.try_read(&mut [0]).is_err_and(has_no_input)
    }

    /// Returns once the process has exited, and so has freed its connection.
    pub async fn close(mut self) {
        drop(self.socket);
        // Ends a wait for a definition.
        let _ = self.handoff_socket.shutdown().await;
        while let Ok(1..) = self.handoff_socket.read(&mut [0]).await {}
    }
}
