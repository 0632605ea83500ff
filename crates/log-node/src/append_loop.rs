//! The commit path. One thread reads all writers' streams, runs the acceptors, writes the journal
//! and sends the replies, so a commit crosses no thread boundary inside the node.
//!
//! A round costs four system calls: `epoll_wait`, `recv`, `pwrite` and `send`. Requests that arrive
//! during the write wait in their sockets and form the next group commit.

use crate::{
    journal::Writer,
    removal::admit_request,
    restart_record::RestartRecord,
    shared::{Failure, Shared},
    space::{Consumer, allocate_space},
    store::get_frame_bytes,
};
use boot_clock::BootInstant;
use bytes::BytesMut;
use log_protocol::{Answer, Command, Rejection, Reply, Request};
use metrics::{Counter, Histogram, counter, histogram};
use rpc::{
    log_stream::{StreamDecoder, StreamEncoder},
    traffic::PeerZone,
};
use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};
use tokio::{
    io::AsyncWrite,
    sync::{mpsc, oneshot},
};
use tokio_util::io::{poll_read_buf, poll_write_buf};

/// What one stream contributes to a round, unless a single message is larger.
const INPUT_BUFFER_BYTES: usize = 512 << 10;
/// An empty input buffer with a larger capacity is freed.
const RETAINED_INPUT_BYTES_MAX: usize = 4 * INPUT_BUFFER_BYTES;
/// A stream whose peer leaves this many reply bytes unread is not read from.
const OUTPUT_BYTES_MAX: usize = 64 << 10;
const TASKS_PER_ROUND_MAX: usize = 256;

pub enum Task {
    Call(Box<Request>, oneshot::Sender<Reply>),
    /// Writes the open batch even if no reply depends on it.
    Flush(oneshot::Sender<()>),
    AcceptStream(rpc::IncomingStream),
    AddStream(rpc::Stream, PeerZone),
    Stop,
}

enum Origin {
    Stream { index: usize, session_id: u64 },
    Call(oneshot::Sender<Reply>),
}

struct Connection {
    stream: rpc::Stream,
    encoder: StreamEncoder,
    decoder: StreamDecoder,
    input: BytesMut,
    output: BytesMut,
    is_closed: bool,
}

impl Connection {
    /// Reads what has arrived, up to the buffer's capacity, and decodes the complete requests.
    /// Adds the number of bytes read to `round_bytes`.
    fn poll_requests(
        &mut self,
        context: &mut Context<'_>,
        round_bytes: &mut usize,
        mut add_request: impl FnMut(u64, Request),
    ) -> Poll<io::Result<()>> {
        if self.output.len() >= OUTPUT_BYTES_MAX {
            return Poll::Pending;
        }
        // The last round's frames are dropped by now, so this reuses their memory.
        self.input
            .reserve(INPUT_BUFFER_BYTES.saturating_sub(self.input.len()));
        let mut poll = Poll::Pending;
        while self.input.len() < self.input.capacity() {
            match poll_read_buf(Pin::new(&mut self.stream), context, &mut self.input)? {
                Poll::Ready(0) => {
                    self.is_closed = true;
                    poll = Poll::Ready(Ok(()));
                    break;
                }
                Poll::Ready(byte_count) => {
                    *round_bytes += byte_count;
                    poll = Poll::Ready(Ok(()));
                }
                Poll::Pending => break,
            }
        }
        while let Some((session_id, request)) = self.decoder.decode_request(&mut self.input)? {
            add_request(session_id, request);
        }
        poll
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            if ready!(poll_write_buf(
                Pin::new(&mut self.stream),
                context,
                &mut self.output
            ))? == 0
            {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn close_on_error(&mut self, poll: &Poll<io::Result<()>>) {
        if let Poll::Ready(Err(error)) = poll {
            tracing::debug!(%error, "log stream failed");
            self.is_closed = true;
        }
    }
}

struct Metrics {
    requests: Counter,
    refused_appends: Counter,
    written_bytes: Counter,
    write_seconds: Histogram,
}

pub struct AppendLoop {
    shared: Arc<Shared>,
    tasks: mpsc::Receiver<Task>,
    restart_record: RestartRecord,
    connections: Vec<Connection>,
    /// The stream that the next round reads first.
    first_connection_index: usize,
    /// Serves the streams that keep no buffer, so that polling an idle one allocates nothing.
    spare_input: BytesMut,
    requests: Vec<(Origin, Request)>,
    replies: Vec<(Origin, Reply)>,
    flushes: Vec<oneshot::Sender<()>>,
    is_stopping: bool,
    metrics: Metrics,
}

impl AppendLoop {
    pub fn new(
        shared: Arc<Shared>,
        tasks: mpsc::Receiver<Task>,
        restart_record: RestartRecord,
    ) -> Self {
        Self {
            shared,
            tasks,
            restart_record,
            connections: Vec::new(),
            first_connection_index: 0,
            spare_input: BytesMut::new(),
            requests: Vec::new(),
            replies: Vec::new(),
            flushes: Vec::new(),
            is_stopping: false,
            metrics: Metrics {
                requests: counter!("bunting_log_node_requests_total"),
                refused_appends: counter!("bunting_log_node_refused_appends_total"),
                written_bytes: counter!("bunting_log_node_journal_written_bytes_total"),
                write_seconds: histogram!("bunting_log_node_journal_write_seconds"),
            },
        }
    }

    /// Blocks in journal writes, so it needs a thread and a single-threaded runtime of its own.
    pub async fn serve_requests(mut self) -> Result<(), Failure> {
        let mut writer = Writer::new(self.shared.segments.clone());
        let mut deadline = self.shared.serving_deadline.clone();
        while !self.is_stopping {
            poll_fn(|context| self.poll_input(context)).await;
            if deadline
                .wait_for(|end| BootInstant::now() < *end)
                .await
                .is_err()
            {
                // The service is stopping.
                self.requests.clear();
            }
            writer = self.run_round(writer).await?;
            // Refreshes the readiness of all sockets, so that a busy one starves no other.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut has_work = false;
        for _ in 0..TASKS_PER_ROUND_MAX {
            let Poll::Ready(task) = self.tasks.poll_recv(context) else {
                break;
            };
            self.add_task(task.unwrap_or(Task::Stop));
            has_work = true;
        }
        if self.read_connections(context) || has_work {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Half of the receive memory limits a round, and half the buffers kept between rounds. Returns
    /// whether any stream had an event.
    fn read_connections(&mut self, context: &mut Context<'_>) -> bool {
        let limit_bytes = self.shared.settings.memory.receive_bytes as usize / 2;
        let (mut has_work, mut round_bytes) = (false, 0);
        self.connections.retain(|connection| !connection.is_closed);
        let first_index = self.first_connection_index.min(self.connections.len());
        for index in (first_index..self.connections.len()).chain(0..first_index) {
            if round_bytes >= limit_bytes {
                self.first_connection_index = index;
                break;
            }
            let connection = &mut self.connections[index];
            let keeps_buffer = index < limit_bytes / RETAINED_INPUT_BYTES_MAX;
            if !keeps_buffer && connection.input.is_empty() {
                connection.input = std::mem::take(&mut self.spare_input);
            }
            let output_poll = connection.poll_output(context);
            connection.close_on_error(&output_poll);
            let input_poll =
                connection.poll_requests(context, &mut round_bytes, |session_id, request| {
                    self.requests
                        .push((Origin::Stream { index, session_id }, request));
                });
            connection.close_on_error(&input_poll);
            has_work |= input_poll.is_ready() || connection.is_closed;
            let input = &mut connection.input;
            if input.is_empty() && input.try_reclaim(RETAINED_INPUT_BYTES_MAX + 1) {
                *input = BytesMut::new();
            } else if input.is_empty() && !keeps_buffer {
                self.spare_input = std::mem::take(input);
            }
        }
        has_work
    }

    fn add_task(&mut self, task: Task) {
        match task {
            Task::Call(request, sender) => self.requests.push((Origin::Call(sender), *request)),
            Task::Flush(sender) => self.flushes.push(sender),
            Task::AcceptStream(incoming) => {
                let tasks = self.shared.tasks.clone();
                tokio::spawn(async move {
                    match incoming.complete_handshake().await {
                        Ok((stream, zone)) => drop(tasks.send(Task::AddStream(stream, zone)).await),
                        Err(error) => tracing::debug!(%error, "log stream handshake failed"),
                    }
                });
            }
            Task::AddStream(stream, zone) => self.connections.push(Connection {
                stream,
                encoder: StreamEncoder::new(zone),
                decoder: StreamDecoder::default(),
                input: BytesMut::new(),
                output: BytesMut::new(),
                is_closed: false,
            }),
            Task::Stop => self.is_stopping = true,
        }
    }

    /// Allocates the space for this round's frames, as far as the budget can admit them.
    fn allocate_round_space(&self) -> Result<(), Failure> {
        let requests = self.requests.iter();
        let frame_bytes: u64 = requests.map(|(_, request)| get_frame_bytes(request)).sum();
        let store = self.shared.store.lock();
        let journal_bytes = store.appender.get_journal_bytes();
        let headroom = store
            .budget
            .get_usable_bytes()
            .saturating_sub(journal_bytes);
        drop(store);
        let consumer = match frame_bytes {
            0 => Consumer::StateChange,
            _ => Consumer::Frames,
        };
        allocate_space(&self.shared, consumer, frame_bytes.min(headroom))
            .map_err(|error| Failure::Fatal(format!("cannot add a journal segment: {error}")))
    }

    async fn run_round(&mut self, mut writer: Writer) -> Result<Writer, Failure> {
        self.metrics.requests.increment(self.requests.len() as u64);
        self.allocate_round_space()?;
        let (batch, confirmations, notifications) = {
            let mut store = self.shared.store.lock();
            store.allocated_end_sector = self.shared.segments.get_end_sector();
            // A lease counts from a time after its request arrived.
            let now = self.shared.get_now();
            let (mut writers, round_time) = (self.shared.recent_writers.lock(), Instant::now());
            let mut removal_check = self.shared.removal_check.lock();
            for (origin, request) in self.requests.drain(..) {
                // The sender treats it as a lost message.
                if !store.can_accept_request(&request)
                    || !admit_request(&mut removal_check, &store, &request)
                {
                    continue;
                }
                if matches!(request.command, Command::Append { .. }) {
                    writers.record_request(request.key.tenant, round_time);
                }
                let reply = store.handle_request(request, now);
                self.replies.push((origin, reply));
            }
            let tail = &mut store.appender.tail;
            let is_flush = self.is_stopping || !self.flushes.is_empty();
            let batch = (is_flush || tail.is_write_required()).then(|| tail.seal_batch());
            (
                batch.flatten(),
                std::mem::take(&mut store.changed_confirmations),
                std::mem::take(&mut store.notifications),
            )
        };
        let write_start = Instant::now();
        if let Some(batch) = &batch {
            let durable_sector = *self.shared.durable_sector.borrow();
            assert_eq!(
                batch.first_sector, durable_sector,
                "a batch must start at durable_sector"
            );
            writer = writer
                .write_batch(batch)
                .map_err(|error| Failure::Fatal(format!("a journal write failed: {error}")))?;
        }
        let write_duration = write_start.elapsed();
        let end_sector = batch.as_ref().map(|batch| batch.get_sectors().end);
        self.restart_record
            .record_round(end_sector, confirmations)
            .map_err(|error| Failure::Fatal(format!("the restart record is outdated: {error}")))?;
        if let Some(failure) = &*self.shared.failure.borrow() {
            return Err(failure.clone());
        }
        self.send_replies().await;
        // Waking another thread is a system call, so it comes after the replies.
        self.shared.send_notifications(notifications);
        if let Some(batch) = batch {
            self.shared
                .durable_sector
                .send_replace(batch.get_sectors().end);
            self.metrics
                .written_bytes
                .increment(batch.payload.len() as u64);
            self.metrics.write_seconds.record(write_duration);
        }
        for flush in self.flushes.drain(..) {
            let _ = flush.send(());
        }
        Ok(writer)
    }

    async fn send_replies(&mut self) {
        for (origin, reply) in self.replies.drain(..) {
            if let Reply::Answered {
                answer: Answer::Rejected(Rejection::DiskFull),
                ..
            } = reply
            {
                self.metrics.refused_appends.increment(1);
            }
            match origin {
                Origin::Stream { index, session_id } => {
                    let Connection {
                        encoder, output, ..
                    } = &mut self.connections[index];
                    encoder.encode_reply(session_id, &reply, output);
                }
                // The caller may have been dropped since.
                Origin::Call(sender) => drop(sender.send(reply)),
            }
        }
        // What a socket does not take now is sent by `poll_input`.
        poll_fn(|context| {
            for connection in &mut self.connections {
                if !connection.output.is_empty() {
                    let poll = connection.poll_output(context);
                    connection.close_on_error(&poll);
                }
            }
            Poll::Ready(())
        })
        .await
    }
}
