//! Serves one pooled client from its authentication until it disconnects.

use super::{
    attachment::{Attachment, check_client_message},
    pool::{Lease, Pool},
    scheduler::Client,
    session::Session,
    wire::{self, ErrorBody, read_bytes, read_short_message, write_bytes, write_message},
};
use bytes::{Bytes, BytesMut};
use pool_protocol::{
    CONTROL_TYPE, Command, Disposition, Header, Item, MessageReader, put_control_message,
    put_message,
};
use rpc::Stream;
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::{Mutex, Notify},
};

/// An idle client keeps a buffer of this size.
const IDLE_READ_BYTES: usize = 1 << 10;
const READ_BYTES: usize = 16 << 10;
const BACKEND_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// A client that has disconnected by then loses its place in the queue. A shorter wait changes nothing: like a
/// direct session, the pool runs a request whose client does not wait for the reply.
const DISCONNECT_CHECK_DELAY: Duration = Duration::from_secs(1);
/// For reading the input that a client has already sent.
const PIPELINE_READ_TIMEOUT: Duration = Duration::from_millis(10);

/// What a client's cancel request acts on.
#[derive(Default)]
pub struct CancelTarget {
    /// That of the attached backend. A request holds the lock until the backend has its signal, which
    /// therefore cannot reach another client's statement.
    pub backend_key: Mutex<Option<Bytes>>,
    pub waiting_request: Notify,
}

/// Why a session ends.
enum End {
    Closed,
    Error(ErrorBody),
}

impl From<ErrorBody> for End {
    fn from(error: ErrorBody) -> Self {
        Self::Error(error)
    }
}

impl From<io::Error> for End {
    fn from(_: io::Error) -> Self {
        Self::Closed
    }
}

pub struct Relay<'a> {
    pub pool: &'a Arc<Pool>,
    pub client: Client,
    pub address: SocketAddr,
    pub stream: &'a mut Stream,
    pub reader: MessageReader,
    pub session: Session,
    pub cancel_target: &'a CancelTarget,
}

impl Drop for Relay<'_> {
    fn drop(&mut self) {
        self.pool.remove_client(&self.client);
    }
}

impl Relay<'_> {
    /// `cancel_key` is the body of the client's `BackendKeyData`.
    pub async fn serve_session(mut self, cancel_key: &[u8]) -> Result<(), ErrorBody> {
        let mut output = BytesMut::new();
        put_message(&mut output, b'R', &[&wire::AUTHENTICATION_OK]);
        put_message(&mut output, b'K', &[cancel_key]);
        // The reply to this `Sync` completes the login.
        let early_input = self.reader.buffer.split();
        put_message(&mut self.reader.buffer, b'S', &[]);
        self.reader.buffer.unsplit(early_input);
        let Err(end) = self.serve_requests(&mut output).await;
        let _ = write_bytes(self.stream, &mut output).await;
        match end {
            End::Closed => Ok(()),
            End::Error(error) => Err(error),
        }
    }

    async fn serve_requests(
        &mut self,
        output: &mut BytesMut,
    ) -> Result<std::convert::Infallible, End> {
        let mut attachment_count = 0;
        loop {
            wait_for_request(self.stream, &mut self.reader).await?;
            if let Some(mut lease) = self.wait_for_backend().await? {
                let (backend, mut attachment) = (lease.get_backend(), Attachment::default());
                let previous = backend
                    .attachment
                    .replace((self.client.id, attachment_count + 1));
                if previous != Some((self.client.id, attachment_count)) {
                    let command = Command {
                        client_address: self.address,
                        session: self.session.build_state(),
                    };
                    put_control_message(&mut attachment.backend_output, &command);
                }
                attachment_count += 1;
                *self.cancel_target.backend_key.lock().await = Some(backend.cancel_key.clone());
                let disposition = self.relay_messages(&mut lease, attachment, output).await?;
                *self.cancel_target.backend_key.lock().await = None;
                if disposition == Disposition::Reusable {
                    lease.release_backend(&self.client);
                }
            } else {
                discard_cancelled_request(self.stream, &mut self.reader).await?;
            }
            write_bytes(self.stream, output).await?;
            *output = BytesMut::new();
        }
    }

    /// Returns `None` if the client cancels its request.
    async fn wait_for_backend(&mut self) -> Result<Option<Lease>, End> {
        let is_login = !self.session.has_started();
        let wait_for_disconnect = async {
            tokio::time::sleep(DISCONNECT_CHECK_DELAY).await;
            while self.reader.buffer.len() < READ_BYTES {
                read_bytes(self.stream, &mut self.reader, IDLE_READ_BYTES).await?;
            }
            std::future::pending::<io::Result<()>>().await
        };
        tokio::select! {
            biased;
            lease = self.pool.acquire_backend(&self.client, is_login) => Ok(Some(lease?)),
            () = self.cancel_target.waiting_request.notified() => Ok(None),
            result = tokio::time::timeout(BACKEND_WAIT_TIMEOUT, wait_for_disconnect) => {
                if result.is_ok() {
                    return Err(End::Closed);
                }
                let message = format!("no backend of the pool became free in {BACKEND_WAIT_TIMEOUT:?}");
                Err(ErrorBody::new_fatal("53300", &message).into())
            }
        }
    }

    /// Returns once the session no longer needs the backend. The last replies remain in `output`.
    async fn relay_messages(
        &mut self,
        lease: &mut Lease,
        mut attachment: Attachment,
        output: &mut BytesMut,
    ) -> Result<Disposition, End> {
        let (mut client_reader, mut client_writer) = tokio::io::split(&mut *self.stream);
        let mut name_reader = MessageReader::default();
        // TLS can hold bytes that have left `output`.
        let mut needs_flush = false;
        // Each is false after an error or the end of that stream. The backend's replies are still due.
        let (mut is_client_sending, mut is_backend_reading, mut may_request) = (true, true, true);
        loop {
            let backend = lease.get_backend();
            let state = &mut backend.protocol;
            attachment
                .forward_replies(state, &mut self.session, output)
                .map_err(ErrorBody::from)?;
            match attachment.get_disposition(&self.reader, state) {
                Some(Disposition::Pinned) => lease.pin_backend(),
                Some(disposition) if is_client_sending => return Ok(disposition),
                Some(_) => return Err(End::Closed),
                None => {}
            }
            let backend = lease.get_backend();
            if let Err(error) = attachment.forward_requests(&mut self.reader, &mut backend.protocol)
            {
                // No error can start inside another message.
                return Err(if backend.protocol.reader.is_passing() {
                    End::Closed
                } else {
                    error.into()
                });
            }
            needs_flush |= !output.is_empty();
            let (mut backend_reader, mut backend_writer) = backend.socket.split();
            let has_requests = !attachment.backend_output.is_empty();
            tokio::select! {
                biased;
                result = write_bytes(&mut backend_writer, &mut attachment.backend_output), if has_requests && is_backend_reading => {
                    is_backend_reading = result.is_ok();
                }
                result = write_bytes(&mut client_writer, output), if needs_flush => {
                    result?;
                    needs_flush = false;
                }
                result = read_bytes(&mut backend_reader, &mut backend.protocol.reader, READ_BYTES), if !needs_flush => result?,
                result = read_bytes(&mut client_reader, &mut self.reader, READ_BYTES), if !has_requests && is_client_sending => {
                    is_client_sending = result.is_ok();
                    if !is_client_sending {
                        rustix::net::shutdown(&backend.socket, rustix::net::Shutdown::Write).map_err(io::Error::from)?;
                    }
                }
                request = read_short_message(&mut backend.handoff_socket, &mut name_reader), if may_request => {
                    let Ok((_, name)) = request else {
                        may_request = false;
                        continue;
                    };
                    let definition = self.session.find_definition(&name).ok_or(End::Closed)?;
                    write_message(&mut backend.handoff_socket, CONTROL_TYPE, &[definition]).await?;
                }
            }
        }
    }
}

/// Returns the header of the next request, which stays in `reader`. Cancel safe.
async fn wait_for_request(
    stream: &mut (impl AsyncRead + Unpin),
    reader: &mut MessageReader,
) -> Result<Header, End> {
    loop {
        match reader.read_item(0).map_err(ErrorBody::from)? {
            Item::Header(header) if header.message_type == b'X' => return Err(End::Closed),
            Item::Header(header) if header.is_request() => {
                check_client_message(header)?;
                return Ok(header);
            }
            Item::Header(header) => reader.skip_message(header),
            _ => {
                if reader.buffer.capacity() > IDLE_READ_BYTES && reader.buffer.is_empty() {
                    reader.buffer = BytesMut::new();
                }
                read_bytes(stream, reader, IDLE_READ_BYTES).await?;
            }
        }
    }
}

/// Answers as PostgreSQL does for an error in the request's first message.
///
/// Ends the session if the client has pipelined a further request, which would run outside its transaction if
/// the cancelled one is a `BEGIN`. pgJDBC sends its `BEGIN` and the transaction's first statement in that way.
async fn discard_cancelled_request(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    reader: &mut MessageReader,
) -> Result<(), End> {
    let error = ErrorBody::new("ERROR", "57014", "canceling statement due to user request");
    write_message(stream, b'E', &[&error.0]).await?;
    let mut last_types = &b"QFS"[..];
    loop {
        let header = wait_for_request(stream, reader).await?;
        reader.skip_message(header);
        if last_types.contains(&header.message_type) {
            break;
        }
        last_types = b"S";
    }
    loop {
        match tokio::time::timeout(PIPELINE_READ_TIMEOUT, wait_for_request(stream, reader)).await {
            Ok(header) => {
                header?;
                let message = "terminating connection because a pipeline was canceled while it waited for a backend of the pool";
                return Err(ErrorBody::new_fatal("57014", message).into());
            }
            Err(_) if reader.is_inside_message() => {}
            Err(_) => return Ok(write_message(stream, b'Z', &[b"I"]).await?),
        }
    }
}

/// Sends `error`, if any, and ends the stream.
pub async fn close_client(client: &mut Stream, error: Option<ErrorBody>) -> io::Result<()> {
    if let Some(error) = error {
        write_message(client, b'E', &[&error.0]).await?;
    }
    client.shutdown().await?;
    rpc::ingress::wait_for_delivery(rpc::ingress::get_socket(client)).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    /// The client sends the elements of `writes` 1 s apart. Returns the types of the replies, and whether the session ends.
    async fn cancel_requests(writes: &[&[u8]]) -> (Vec<u8>, bool) {
        let (mut client, mut stream) = tokio::io::duplex(READ_BYTES);
        let mut reader = MessageReader::default();
        let (result, ()) =
            tokio::join!(discard_cancelled_request(&mut stream, &mut reader), async {
                for bytes in writes {
                    client.write_all(bytes).await.unwrap();
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            });
        drop(stream);
        let (mut replies, mut types) = (MessageReader::default(), Vec::new());
        while client.read_buf(&mut replies.buffer).await.unwrap() > 0 {}
        while let Item::Header(header) = replies.read_item(0).unwrap() {
            types.push(header.message_type);
            replies.skip_message(header);
        }
        (
            types,
            matches!(result, Err(End::Error(error)) if error.has_sqlstate("57014")),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn cancellation_ends_the_session_only_if_a_request_is_pipelined() {
        const BEGIN: &[u8] = b"Q\0\0\0\x0aBEGIN\0";
        const PARSE: &[u8] = b"P\0\0\0\x08\0\0\0\0";
        const SYNC: &[u8] = b"S\0\0\0\x04";
        const FLUSH: &[u8] = b"H\0\0\0\x04";
        let cases: [(&[&[u8]], bool); 6] = [
            (&[BEGIN, BEGIN], false),
            (&[&[PARSE, PARSE, SYNC, FLUSH].concat()], false),
            (&[&[PARSE, FLUSH].concat(), SYNC], false),
            (&[&[BEGIN, PARSE, SYNC].concat()], true),
            (&[&[PARSE, SYNC, PARSE, SYNC].concat()], true),
            (&[&BEGIN[..7], &[&BEGIN[7..], BEGIN].concat()], true),
        ];
        for (writes, is_ended) in cases {
            let types = if is_ended { &b"E"[..] } else { b"EZ" };
            assert_eq!(
                cancel_requests(writes).await,
                (types.to_vec(), is_ended),
                "{writes:?}"
            );
        }
    }
}
