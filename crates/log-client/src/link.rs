//! The streams to one log node. Nothing here blocks, so a paused node delays no other.

use crate::{deferral::StreamLatency, timer::get_monotonic_time};
use bytes::{Buf, BytesMut};
use log_protocol::{Reply, Request};
use rpc::{
    log_stream::{StreamDecoder, StreamEncoder},
    traffic::PeerZone,
};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};
use tokio::io::AsyncWrite;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// Larger batches of deferred requests would save nothing.
const DEFERRED_BYTES_MAX: usize = 64 << 10;
/// An output buffer that grew past this size is freed once it is empty.
const IDLE_OUTPUT_BYTES_MAX: usize = 4 << 20;
/// A stream that owes a reply and makes no progress for this long is closed. That frees its buffers,
/// and a new stream does not inherit the retransmission backoff of a partition.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Link {
    pub address: String,
    /// Whether a task is serving or reconnecting this link.
    pub has_task: bool,
    /// Whether the last connection stayed on this machine.
    pub is_local: bool,
    pub connection: Option<Connection>,
    /// Whether a task is serving or opening `lease_connection`, or waits after a failure.
    pub has_lease_task: bool,
    /// Carries the renewals for which a client waits. Without it, they use `connection`.
    pub lease_connection: Option<Connection>,
}

impl Link {
    pub fn iter_connections(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.connection.iter_mut().chain(&mut self.lease_connection)
    }
}

pub(crate) struct Connection {
    stream: rpc::Stream,
    encoder: StreamEncoder,
    decoder: StreamDecoder,
    pub latency: StreamLatency,
    input: BytesMut,
    /// Bounded by the windows of the sessions.
    output: BytesMut,
    /// False while `output` holds only deferred requests.
    needs_flush: bool,
    /// Wakes the link's task, which continues a partial write and reports `failure`.
    waker: Waker,
    failure: Option<io::Error>,
    is_reply_expected: bool,
    /// Whether the socket's send buffer was full at the last write.
    is_write_blocked: bool,
    /// Set by a health check, and cleared by a reply or when a blocked write continues. Any other write
    /// only fills the send buffer, as lease renewals do throughout a partition.
    unresponsive_since: Option<Duration>,
}

impl Connection {
    pub fn new(stream: rpc::Stream, zone: PeerZone) -> Self {
        Self {
            stream,
            encoder: StreamEncoder::new(zone),
            decoder: StreamDecoder::default(),
            latency: StreamLatency::default(),
            input: BytesMut::new(),
            output: BytesMut::new(),
            needs_flush: false,
            waker: Waker::noop().clone(),
            failure: None,
            is_reply_expected: false,
            is_write_blocked: false,
            unresponsive_since: None,
        }
    }

    /// A deferred request is written with the next other one, or after `release_deferred`.
    pub fn queue_request(&mut self, channel_id: u64, request: Request, is_deferred: bool) {
        self.encoder
            .encode_request(channel_id, request, &mut self.output);
        self.latency.record_request();
        if !is_deferred || self.output.len() >= DEFERRED_BYTES_MAX {
            self.release_deferred();
        }
    }

    /// Makes the next `flush_output` write all queued requests.
    pub fn release_deferred(&mut self) {
        if !self.output.is_empty() {
            (self.needs_flush, self.is_reply_expected) = (true, true);
            self.latency.record_write(get_monotonic_time());
        }
    }

    /// Writes as much as the socket accepts.
    pub fn flush_output(&mut self) {
        if self.needs_flush
            && let Poll::Ready(Err(error)) = self.poll_write()
        {
            self.record_failure(error);
        }
    }

    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let context = &mut Context::from_waker(&self.waker);
        while !self.output.is_empty() {
            let result = Pin::new(&mut self.stream).poll_write(context, &self.output);
            let was_blocked = std::mem::replace(&mut self.is_write_blocked, result.is_pending());
            match ready!(result)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.output.advance(byte_count),
            }
            if was_blocked {
                self.unresponsive_since = None;
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.output.try_reclaim(IDLE_OUTPUT_BYTES_MAX) {
            self.output = BytesMut::new();
        }
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }

    /// Adds at least one reply to `replies`, which must be empty.
    pub fn poll_replies(
        &mut self,
        context: &mut Context<'_>,
        replies: &mut Vec<(u64, Reply)>,
    ) -> Poll<io::Result<()>> {
        self.waker.clone_from(context.waker());
        self.flush_output();
        if let Some(error) = self.failure.take() {
            return Poll::Ready(Err(error));
        }
        while replies.is_empty() {
            self.input.reserve(READ_BUFFER_BYTES / 2);
            let stream = Pin::new(&mut self.stream);
            if ready!(tokio_util::io::poll_read_buf(
                stream,
                context,
                &mut self.input
            ))? == 0
            {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            while let Some(reply) = self.decoder.decode_reply(&mut self.input)? {
                replies.push(reply);
            }
        }
        self.latency
            .record_replies(replies.len(), get_monotonic_time());
        self.is_reply_expected = self.needs_flush;
        self.unresponsive_since = None;
        Poll::Ready(Ok(()))
    }

    /// Fails the connection if it is unresponsive. Returns whether it needs another check.
    pub fn check_health(&mut self, now: Duration) -> bool {
        if self.is_reply_expected
            && now >= *self.unresponsive_since.get_or_insert(now) + RESPONSE_TIMEOUT
        {
            self.record_failure(io::ErrorKind::TimedOut.into());
        }
        self.is_reply_expected
    }

    fn record_failure(&mut self, error: io::Error) {
        self.failure = Some(error);
        self.waker.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{
        io::AsyncReadExt,
        net::{TcpListener, TcpStream},
    };

    async fn open_connection() -> (Connection, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        let connection = Connection::new(rpc::Stream::Left(socket.unwrap()), PeerZone::Same);
        (connection, listener.accept().await.unwrap().0)
    }

    fn send_bytes(connection: &mut Connection, byte_count: usize) {
        connection.output.extend_from_slice(&vec![0; byte_count]);
        (connection.needs_flush, connection.is_reply_expected) = (true, true);
        connection.flush_output();
    }

    #[tokio::test]
    async fn writes_to_the_send_buffer_do_not_extend_the_response_timeout() {
        let (mut connection, _peer) = open_connection().await;
        for now in [Duration::ZERO, RESPONSE_TIMEOUT / 2, RESPONSE_TIMEOUT] {
            assert!(connection.failure.is_none());
            send_bytes(&mut connection, 64);
            assert!(connection.output.is_empty());
            connection.check_health(now);
        }
        assert!(connection.failure.is_some());
    }

    #[tokio::test]
    async fn a_peer_that_reads_a_large_request_extends_the_response_timeout() {
        let (mut connection, mut peer) = open_connection().await;
        send_bytes(&mut connection, 64 << 20);
        connection.check_health(Duration::ZERO);
        let unsent_byte_count = connection.output.len();
        assert!(unsent_byte_count > 0);
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        while connection.output.len() == unsent_byte_count {
            tokio::select! {
                result = peer.read(&mut buffer) => assert!(result.unwrap() > 0),
                () = tokio::task::yield_now() => {}
            }
            connection.flush_output();
        }
        connection.check_health(RESPONSE_TIMEOUT);
        assert!(connection.failure.is_none());
    }
}
