//! The two data paths between an admitted client and its compute.

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::fd::AsFd,
    path::Path,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UnixStream},
};

const RELAY_BUFFER_BYTES: usize = 32 << 10;

/// Sends `client` and its startup packet to the postmaster's socket, where the preload library
/// makes it the new backend's connection. Returns once the backend holds the descriptor.
pub async fn pass_socket(client: &TcpStream, startup: &[u8], socket_path: &Path) -> io::Result<()> {
    let mut postmaster = UnixStream::connect(socket_path).await?;
    {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let descriptors = [client.as_fd()];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        // The send buffer is empty and larger than any startup packet, so the write is whole.
        sendmsg(
            &postmaster,
            &[IoSlice::new(startup)],
            &mut ancillary,
            SendFlags::NOSIGNAL,
        )?;
    }
    match postmaster.read(&mut [0]).await? {
        0 => Ok(()),
        _ => Err(io::Error::other(
            "the compute did not take the client's socket",
        )),
    }
}

pub async fn relay(
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
    first_bytes: &[u8],
    mut server: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    server.write_all(first_bytes).await?;
    server.flush().await?;
    let size = RELAY_BUFFER_BYTES;
    if let Err(error) =
        tokio::io::copy_bidirectional_with_sizes(client, &mut server, size, size).await
    {
        // The session has begun, so the proxy must not add a message of its own.
        tracing::debug!(%error, "relay ended");
    }
    Ok(())
}
