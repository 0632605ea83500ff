//! A process's own page channel, which saves it the two wake-ups of a relay thread. The host grants one
//! only while a single page node serves all shards, so that connections grow only with the processes.

use crate::{
    Backend, MESSAGE_BYTES_MAX, Page, SlotSnapshot, ToHost, create_socket_pair, encode_message,
};
use page_channel::{BLOCK_COUNT_MAX, ChannelKey, ClientEnd, Request};
use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    os::fd::{AsFd, OwnedFd},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use types::{FileId, PAGE_BYTES};

/// A process asks for a channel after this many misses without one in `MISS_INTERVAL`. Opening one
/// takes about as much CPU time as they would have saved.
const OPENING_MISS_COUNT: u32 = 64;
/// Lets tests under continuous eviction use both kinds of channel.
const FORCED_OPENING_MISS_COUNT: u32 = 4;
const MISS_INTERVAL: Duration = Duration::from_secs(4);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

/// The slots of one reply, each with its page unless the page node has declined it.
type Answers = Vec<(SlotSnapshot, Option<Box<Page>>)>;

struct Connection {
    end: ClientEnd,
    /// The host closes its copy of the connection when this socket closes.
    _control: OwnedFd,
    /// The slots of each reply that is due.
    pending: VecDeque<Vec<SlotSnapshot>>,
    /// Set at a timeout. The channel gets no request until its replies have arrived.
    is_late: bool,
    timeout: Duration,
}

#[derive(Default)]
pub(crate) struct DirectChannel {
    connection: Option<Connection>,
    /// The socket on which the host will send the connection and its key.
    opening: Option<OwnedFd>,
    miss_count: u32,
    /// When `miss_count` started, which is in the future after a refusal.
    count_start: Option<Instant>,
    request: Request,
}

fn is_retryable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

fn request_channel(backend: &Backend) -> io::Result<OwnedFd> {
    let (control, host_control) = create_socket_pair()?;
    let mut buffer = [0; MESSAGE_BYTES_MAX];
    let bytes = encode_message(&ToHost::OpenChannel, &mut buffer);
    client_handoff::send_message(backend.socket.as_fd(), bytes, &[host_control.as_fd()])?;
    Ok(control)
}

impl Connection {
    fn accept_offer(control: OwnedFd, bytes: &[u8], socket: Option<OwnedFd>) -> Option<Self> {
        let key: Option<ChannelKey> = postcard::from_bytes(bytes).ok()?;
        Some(Self {
            end: ClientEnd::new(socket?, key.as_ref()).ok()?,
            _control: control,
            pending: VecDeque::new(),
            is_late: false,
            timeout: Duration::ZERO,
        })
    }

    fn receive_reply(&mut self, may_wait: bool) -> io::Result<Answers> {
        let mut reply = self.end.receive_reply(may_wait)?;
        let claims = self.pending.pop_front().unwrap_or_default();
        self.is_late &= !self.pending.is_empty();
        let take_answer = |claim| {
            let mut page = Box::new([0; PAGE_BYTES]);
            Ok((claim, reply.take_page(&mut page)?.then_some(page)))
        };
        claims.into_iter().map(take_answer).collect()
    }
}

impl DirectChannel {
    pub fn is_awaiting(&self, claim: SlotSnapshot) -> bool {
        let has_claim = |it: &Connection| it.pending.iter().flatten().any(|other| *other == claim);
        (self.connection.as_ref()).is_some_and(|it| !it.is_late && has_claim(it))
    }

    /// Counts a miss for which there is no connection, and asks for one or receives it.
    fn count_miss(&mut self, backend: &Backend) {
        let now = Instant::now();
        if let Some(control) = self.opening.take() {
            self.connection = match client_handoff::receive_message(control.as_fd()) {
                Err(error) if is_retryable(&error) => return self.opening = Some(control),
                Ok((bytes, mut sockets)) => {
                    Connection::accept_offer(control, &bytes, sockets.pop())
                }
                Err(_) => None,
            };
            let delay = REFUSAL_DELAY * u32::from(self.connection.is_none());
            return (self.miss_count, self.count_start) = (0, Some(now + delay));
        }
        match self.count_start {
            Some(start) if now < start => return,
            Some(start) if now < start + MISS_INTERVAL => self.miss_count += 1,
            _ => (self.miss_count, self.count_start) = (1, Some(now)),
        }
        let is_forced = backend.cache.is_prefetch_forced();
        if self.miss_count
            >= if is_forced {
                FORCED_OPENING_MISS_COUNT
            } else {
                OPENING_MISS_COUNT
            }
        {
            self.opening = request_channel(backend).ok();
        }
    }

    /// Returns false if there is no channel, or it is busy. The marks of `blocks` must have been read.
    pub fn send_request(
        &mut self,
        backend: &Backend,
        blocks: impl Iterator<Item = (SlotSnapshot, (FileId, u32))> + Clone,
    ) -> bool {
        let state = &backend.cache.get_header().channels;
        let Some(timeout) = state.get_direct_timeout() else {
            (self.connection, self.opening) = (None, None);
            return false;
        };
        if self.connection.is_none() {
            self.count_miss(backend);
        }
        let has_room = |it: &&mut Connection| {
            !it.is_late
                && it.pending.iter().flatten().count() + blocks.clone().count() <= BLOCK_COUNT_MAX
        };
        let Some(connection) = self.connection.as_mut().filter(has_room) else {
            return false;
        };
        let request = &mut self.request;
        request.blocks.clear();
        request
            .blocks
            .extend(blocks.clone().map(|(_, address)| address));
        request.lsn = state.get_read_lsn();
        if let Some(follower) = backend.cache.get_follower() {
            let change_lsn = follower.get_change_lsn(request.blocks.iter().copied());
            request.lsn = request.lsn.max(change_lsn);
        }
        state.load_ended_transactions(&mut request.ended);
        connection
            .pending
            .push_back(blocks.map(|(claim, _)| claim).collect());
        let has_timeout = std::mem::replace(&mut connection.timeout, timeout) == timeout
            || connection.end.set_timeout(timeout).is_ok();
        if !has_timeout || connection.end.send_request(request).is_err() {
            self.connection = None;
        }
        self.connection.is_some()
    }

    /// Returns `None` if no reply is due or has arrived, at a timeout or a signal, and after an error.
    pub fn receive_reply(&mut self, backend: &Backend, may_wait: bool) -> Option<Answers> {
        let connection = self
            .connection
            .as_mut()
            .filter(|it| !it.pending.is_empty())?;
        let result = connection.receive_reply(may_wait);
        match &result {
            Ok(answers) => {
                let pages = answers.iter().filter(|(_, page)| page.is_some());
                let counters = &backend.cache.get_header().channels.counters;
                counters
                    .direct_page_count
                    .fetch_add(pages.count() as u32, Relaxed);
            }
            Err(error) if is_retryable(error) => connection.is_late |= may_wait,
            Err(_) => self.connection = None,
        }
        result.ok()
    }
}
