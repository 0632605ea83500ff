//! Moves a connection into a PostgreSQL backend on the same machine: a client's own from the proxy,
//! or a relaying proxy's from the compute host.
//!
//! The sender connects to the postmaster's Unix socket and sends one message: a [`Handoff`] with the
//! connection's descriptor attached. The backend continues on that descriptor, and on its TLS
//! session if there is one. It gets the traffic secrets of that one session, never the private key.

#[cfg(feature = "sender")]
mod copies;
#[cfg(feature = "sender")]
mod sender;
#[cfg(test)]
mod tests;
mod timestamps;
mod tls;

#[cfg(feature = "sender")]
pub use sender::{Connection, PassedSession, SecretRecorder, TlsConnection, connect_postmaster};
pub use timestamps::{TimestampReader, attach_timestamp_filter, is_address_remote, is_peer_remote};
#[cfg(feature = "fuzzing")]
pub use tls::fuzzing;
pub use tls::{CipherSuite, TlsSecrets, TlsSession, TrafficSecret};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};
use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

/// Exceeds PostgreSQL's limit on a startup packet, 10,000 bytes, plus the secrets.
const MESSAGE_BYTES_MAX: usize = 12 << 10;
/// In place of a relay's flag, which is 0 or 1.
const POOLED_FLAG: u8 = 2;

#[derive(Serialize, Deserialize)]
pub struct Handoff {
    /// What the proxy has already read from the client, in cleartext.
    pub initial_bytes: Vec<u8>,
    pub client_address: Option<SocketAddr>,
    pub tls: Option<TlsSecrets>,
    /// Follows the other fields, where a process of an earlier release ignores or omits it.
    #[serde(skip)]
    pub timestamps: TimestampSource,
    /// Whether the stream is a compute host's own, and speaks `pool_protocol`. It has no timestamps.
    #[serde(skip)]
    pub is_pooled: bool,
}

/// Where the backend finds the client's TCP timestamps.
#[derive(Default)]
pub enum TimestampSource {
    #[default]
    Missing,
    /// The result of [`attach_timestamp_filter`] for the client's own socket.
    Filter(OwnedFd),
    /// The stream after `initial_bytes` consists of a relay's frames.
    Relay { is_client_remote: bool },
}

impl Handoff {
    /// Sends the message as the first data on `postmaster`. Its send buffer is then empty and
    /// larger than the message, so the write is whole.
    pub fn send_socket(&self, postmaster: BorrowedFd, client: BorrowedFd) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let mut descriptors = vec![client];
        match &self.timestamps {
            TimestampSource::Missing if self.is_pooled => bytes.push(POOLED_FLAG),
            TimestampSource::Missing => {}
            TimestampSource::Filter(map) => descriptors.insert(0, map.as_fd()),
            TimestampSource::Relay { is_client_remote } => bytes.push((*is_client_remote).into()),
        }
        send_message(postmaster, &bytes, &descriptors)
    }

    /// Reads the first data on `socket` without blocking, and returns the client's descriptor if
    /// one is attached. Data without a descriptor is a client's own and becomes `initial_bytes`.
    pub fn receive_socket(socket: BorrowedFd) -> io::Result<(Self, Option<OwnedFd>)> {
        let (bytes, mut descriptors) = receive_message(socket)?;
        let Some(client) = descriptors.pop() else {
            let handoff = Self {
                initial_bytes: bytes,
                client_address: None,
                tls: None,
                timestamps: TimestampSource::Missing,
                is_pooled: false,
            };
            return Ok((handoff, None));
        };
        let (mut handoff, rest) =
            postcard::take_from_bytes::<Self>(&bytes).map_err(io::Error::other)?;
        handoff.is_pooled = rest == [POOLED_FLAG];
        handoff.timestamps = match (descriptors.pop(), rest) {
            (Some(map), _) => TimestampSource::Filter(map),
            (None, [flag @ (0 | 1)]) => TimestampSource::Relay {
                is_client_remote: *flag == 1,
            },
            (None, _) => TimestampSource::Missing,
        };
        Ok((handoff, Some(client)))
    }
}

/// Does not block.
pub fn send_message(
    socket: BorrowedFd,
    bytes: &[u8],
    descriptors: &[BorrowedFd],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
    let buffers = [IoSlice::new(bytes)];
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    rustix::net::sendmsg(socket, &buffers, &mut ancillary, flags)?;
    Ok(())
}

/// Does not block. The kernel ends a read after a message that has descriptors.
pub fn receive_message(socket: BorrowedFd) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let mut bytes = vec![0; MESSAGE_BYTES_MAX];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut bytes)];
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let message = rustix::net::recvmsg(socket, buffers, &mut ancillary, flags)?;
    let descriptors = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors.collect()),
        _ => None,
    });
    Ok((
        bytes[..message.bytes].to_vec(),
        descriptors.unwrap_or_default(),
    ))
}
