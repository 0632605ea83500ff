//! The stream to one log node. Nothing here blocks, so a paused node delays no other.

use bytes::{Buf, BytesMut};
use log_protocol::{Reply, Request};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};
use tokio::io::AsyncWrite;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// An output buffer that grew past this size is freed once it is empty.
const IDLE_OUTPUT_BYTES_MAX: usize = 4 << 20;
/// A stream that owes a reply and moves no bytes for this long is closed, which frees its buffers.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Link {
    pub address: String,
    /// Whether a task is serving or reconnecting this link.
    pub has_task: bool,
    pub connection: Option<Connection>,
}

pub(crate) struct Connection {
    stream: rpc::Stream,
    input: BytesMut,
    /// Bounded by the windows of the sessions.
    output: BytesMut,
    needs_flush: bool,
    /// Wakes the link's task, which continues a partial write and reports `failure`.
    waker: Waker,
    failure: Option<io::Error>,
    is_reply_expected: bool,
    /// Set by a health check, and cleared by progress.
    unresponsive_since: Option<Duration>,
}

impl Connection {
    pub fn new(stream: rpc::Stream) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            needs_flush: false,
            waker: Waker::noop().clone(),
            failure: None,
            is_reply_expected: false,
            unresponsive_since: None,
        }
    }

    pub fn queue_request(&mut self, channel_id: u64, request: Request) {
        rpc::log::encode_request(channel_id, request, &mut self.output);
        self.needs_flush = true;
        self.is_reply_expected = true;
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
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.output.advance(byte_count),
            }
            self.unresponsive_since = None;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.output.try_reclaim(IDLE_OUTPUT_BYTES_MAX) {
            self.output = BytesMut::new();
        }
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }

    /// Adds at least one reply to `replies`.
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
            while let Some(reply) = rpc::log::decode_reply(&mut self.input)? {
                replies.push(reply);
            }
        }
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
