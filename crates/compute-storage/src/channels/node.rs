//! One relay thread's channels to one page node, and the misses that wait for them.

use super::schedule::{Action, Schedule};
use crate::compute::ComputeFiles;
use block_cache::{CELL_COUNT, CellRequest};
use metrics::{Counter, counter};
use page_channel::{ClientEnd, ENTRY_BYTES_MAX, Request, Route, append_entry, find_zstd_frame};
use page_encoding::PageEncoding;
use std::{
    borrow::Cow,
    collections::VecDeque,
    io,
    os::fd::{AsFd, AsRawFd, RawFd},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};
use tokio::sync::OwnedSemaphorePermit;
use types::{FileId, PAGE_BYTES};

/// A channel is opened once misses have lacked one this often in `OPENING_INTERVAL`. Opening it takes
/// about as much CPU time as they would have saved.
const OPENING_MISS_COUNT: u32 = 8;
const OPENING_INTERVAL: Duration = Duration::from_secs(4);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

struct Counters {
    requests: Counter,
    pages: [Counter; 2],
    /// Indexed by `DeclineReason`.
    declines: [Counter; 4],
}

static COUNTERS: LazyLock<Counters> = LazyLock::new(|| Counters {
    requests: counter!("bunting_compute_channel_requests_total"),
    pages: [
        counter!("bunting_compute_channel_pages_total"),
        counter!("bunting_compute_pages_fetched_total"),
    ],
    declines: ["no_channel", "page_node", "timeout", "closed"]
        .map(|reason| counter!("bunting_compute_channel_declines_total", "reason" => reason)),
});

#[derive(Clone, Copy)]
pub enum DeclineReason {
    NoChannel,
    PageNode,
    Timeout,
    Closed,
}

pub fn count_pages(page_count: u64) {
    COUNTERS
        .pages
        .iter()
        .for_each(|it| it.increment(page_count));
}

/// Makes the processes of `cells` ask the host.
pub fn decline_cells(
    compute: &ComputeFiles,
    cells: impl IntoIterator<Item = CellRequest>,
    reason: DeclineReason,
) {
    for cell in cells {
        COUNTERS.declines[reason as usize].increment(1);
        compute.cache.answer_request(cell, &[]);
    }
}

/// Returns an entry that a process can decode.
fn decode_zstd_entry(entry: &[u8]) -> io::Result<Cow<'_, [u8]>> {
    let Some(frame) = find_zstd_frame(entry) else {
        return Ok(entry.into());
    };
    let page = rpc::compression::decompress_body(frame, PAGE_BYTES).map_err(io::Error::other)?;
    let mut plain_entry = Vec::with_capacity(ENTRY_BYTES_MAX);
    append_entry(&mut plain_entry, |body| {
        body.extend_from_slice(&page);
        Some(PageEncoding::Plain)
    });
    Ok(plain_entry.into())
}

pub struct Channel {
    end: ClientEnd,
    /// Of the unanswered request.
    send_time: Option<Instant>,
    /// Those of that request, until it times out.
    cells: VecDeque<CellRequest>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Channel {
    pub fn new(end: ClientEnd, permits: [OwnedSemaphorePermit; 2]) -> Self {
        Self {
            end,
            send_time: None,
            cells: VecDeque::new(),
            _permits: permits,
        }
    }

    pub fn get_end(&self) -> &ClientEnd {
        &self.end
    }

    /// Returns the time of the request that the reply answers.
    fn receive_reply(&mut self, compute: &ComputeFiles) -> io::Result<Instant> {
        let mut reply = self.end.receive_reply(false)?;
        let send_time = self.send_time.take();
        let send_time = send_time.ok_or_else(|| io::Error::other("a reply has no request"))?;
        while let Some(&cell) = self.cells.front() {
            match reply.take_entry()? {
                Some(entry) => {
                    count_pages(1);
                    compute
                        .cache
                        .answer_request(cell, &decode_zstd_entry(entry)?);
                }
                None => decline_cells(compute, [cell], DeclineReason::PageNode),
            }
            self.cells.pop_front();
        }
        Ok(send_time)
    }
}

/// Dropping it declines all of its misses.
pub struct Node {
    compute: Arc<ComputeFiles>,
    pub route: Route,
    pub schedule: Schedule,
    misses: VecDeque<(CellRequest, (FileId, u32))>,
    channels: Vec<Channel>,
    request: Request,
    is_opening: bool,
    /// How often a channel was lacking since `count_start`, which is in the future after a refusal.
    shortage_count: u32,
    count_start: Instant,
}

impl Drop for Node {
    fn drop(&mut self) {
        self.decline_misses(DeclineReason::Closed);
        while !self.channels.is_empty() {
            self.close_channel(0);
        }
    }
}

impl Node {
    pub fn new(compute: Arc<ComputeFiles>, route: Route) -> Self {
        Self {
            compute,
            route,
            schedule: Schedule::default(),
            misses: VecDeque::new(),
            channels: Vec::new(),
            request: Request::default(),
            is_opening: false,
            shortage_count: 0,
            count_start: Instant::now(),
        }
    }

    pub fn add_miss(&mut self, cell: CellRequest, block: (FileId, u32)) {
        // Only a process that misuses the shared memory causes more.
        if self.misses.len() == CELL_COUNT {
            self.decline_misses(DeclineReason::NoChannel);
        }
        self.misses.push_back((cell, block));
    }

    fn decline_misses(&mut self, reason: DeclineReason) {
        let cells = self.misses.drain(..).map(|(cell, _)| cell);
        decline_cells(&self.compute, cells, reason);
    }

    fn close_channel(&mut self, index: usize) {
        let channel = self.channels.remove(index);
        decline_cells(&self.compute, channel.cells, DeclineReason::Closed);
    }

    /// Returns whether the caller must open a channel, and then call `finish_opening`.
    pub fn start_opening(&mut self) -> bool {
        let is_forced = self.compute.host.options.continuous_eviction;
        let count_min = if is_forced { 1 } else { OPENING_MISS_COUNT };
        self.shortage_count >= count_min && !std::mem::replace(&mut self.is_opening, true)
    }

    pub fn finish_opening(&mut self, channel: Option<Channel>) {
        self.count_start = Instant::now() + REFUSAL_DELAY * u32::from(channel.is_none());
        (self.is_opening, self.shortage_count) = (false, 0);
        self.channels.extend(channel);
    }

    fn count_shortage(&mut self, now: Instant) {
        if now >= self.count_start + OPENING_INTERVAL {
            (self.shortage_count, self.count_start) = (0, now);
        }
        self.shortage_count += u32::from(now >= self.count_start);
    }

    /// Handles the readiness of `socket`.
    pub fn receive_reply(&mut self, socket: RawFd, now: Instant) {
        let has_socket = |channel: &Channel| channel.end.as_fd().as_raw_fd() == socket;
        let Some(index) = self.channels.iter().position(has_socket) else {
            return;
        };
        match self.channels[index].receive_reply(&self.compute) {
            Ok(send_time) => self.schedule.record_reply(send_time, now),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(_) => self.close_channel(index),
        }
    }

    fn send_request(&mut self, channel_index: usize, block_count: usize, now: Instant) {
        let channel = &mut self.channels[channel_index];
        self.request.blocks.clear();
        for (cell, block) in self.misses.drain(..block_count) {
            channel.cells.push_back(cell);
            self.request.blocks.push(block);
        }
        self.compute.pages.set_request_position(&mut self.request);
        channel.send_time = Some(now);
        COUNTERS.requests.increment(1);
        if channel.end.send_request(&self.request).is_err() {
            self.close_channel(channel_index);
        }
    }

    /// Sends or declines the misses that are due, and returns when to call it again at the latest.
    pub fn dispatch_misses(&mut self, now: Instant) -> Option<Instant> {
        let mut deadline = None;
        while !self.misses.is_empty() && deadline.is_none() {
            let send_times = self.channels.iter().map(|channel| channel.send_time);
            let (action, lacks_channel) =
                (self.schedule).choose_action(self.misses.len(), send_times, now);
            if lacks_channel {
                self.count_shortage(now);
            }
            match action {
                Action::Send {
                    channel_index,
                    block_count,
                } => self.send_request(channel_index, block_count, now),
                Action::WaitUntil(time) => deadline = Some(time),
                Action::Decline => self.decline_misses(DeclineReason::NoChannel),
            }
        }
        let timeout = self.schedule.get_timeout();
        let check_timeout = |channel: &mut Channel| {
            let time = channel.send_time.filter(|_| !channel.cells.is_empty())? + timeout;
            if now >= time {
                decline_cells(
                    &self.compute,
                    channel.cells.drain(..),
                    DeclineReason::Timeout,
                );
            }
            (now < time).then_some(time)
        };
        let times = self.channels.iter_mut().filter_map(check_timeout);
        times.chain(deadline).min()
    }
}
