//! Exchanges copies of passed sessions between a proxy and a compute host on one machine.
//!
//! A proxy connects to the host's Unix socket, and either sends one copy, or closes its half of the
//! connection to receive all of them.

use crate::{PassedSession, receive_message, send_message};
use std::{io, os::fd::AsFd};
use tokio::{io::Interest, net::UnixStream};

impl PassedSession {
    /// `description` must not be empty, and must fit in one message.
    pub async fn send_copy(&self, peer: &UnixStream, description: &[u8]) -> io::Result<()> {
        let descriptors = [self.socket.as_fd(), self.backend.as_fd()];
        peer.async_io(Interest::WRITABLE, || {
            send_message(peer.as_fd(), description, &descriptors)
        })
        .await
    }

    /// Returns a copy and its description, or `None` at the end of the stream.
    pub async fn receive_copy(peer: &UnixStream) -> io::Result<Option<(Self, Vec<u8>)>> {
        let receive = peer.async_io(Interest::READABLE, || receive_message(peer.as_fd()));
        let (description, descriptors) = receive.await?;
        if description.is_empty() {
            return Ok(None);
        }
        let [socket, backend] = descriptors
            .try_into()
            .map_err(|_| io::Error::other("the copy of a session lacks its descriptors"))?;
        let session = Self {
            socket: socket.into(),
            backend: UnixStream::from_std(backend.into())?,
        };
        Ok(Some((session, description)))
    }
}
