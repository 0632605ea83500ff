//! A process's page channels, on which it fetches blocks without the host.
//!
//! A slot that is requested on a channel is `UNATTENDED`: nobody is obliged to fill it. Whoever reads
//! its block fetches it again, and the sweep may free it, so no process waits for another's channel.
//! A reply fills only a slot that is unchanged since before its request.

#[cfg(test)]
mod tests;

use crate::{
    Backend, BlockKey, ChannelOffer, MESSAGE_BYTES_MAX, Page, Pin, Priority, SlotSnapshot, ToHost,
    Wait, create_socket_pair, encode_message,
    slots::{HAS_WAITER, REFERENCED, REQUESTED, UNATTENDED},
};
use page_channel::{BLOCK_COUNT_MAX, ClientEnd, Request, find_shard};
use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    os::fd::{AsFd, OwnedFd},
    sync::{Mutex, MutexGuard, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use types::{FileId, PAGE_BYTES, ShardId};

/// A process asks for a channel after this many misses without one in `MISS_INTERVAL`. Opening one
/// takes about as much CPU time as they would have saved.
const OPENING_MISS_COUNT: u32 = 16;
const MISS_INTERVAL: Duration = Duration::from_secs(4);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// Bounds the descriptors and buffers of one process.
const CHANNEL_COUNT_MAX: usize = 32;
/// One in this many pages of a bypassing file is cached, so that those that are only read get in.
const BYPASS_SAMPLE_INTERVAL: u32 = 8;

type BlockAddress = (FileId, u32);

struct Channel {
    end: ClientEnd,
    shards: Vec<ShardId>,
    /// The host closes its copy of the connection when this socket closes.
    _control: OwnedFd,
    /// The slots whose entries are due, each with whether it is the last of its reply.
    pending: VecDeque<(SlotSnapshot, bool)>,
    /// Set at a timeout. The channel gets no request until its replies have arrived.
    is_late: bool,
    /// Prefetched pages that bypass the cache. Each is valid while its slot is unchanged.
    held_pages: VecDeque<(SlotSnapshot, Box<Page>)>,
    fetch_count: u32,
    timeout: Duration,
}

#[derive(Default)]
struct ChannelSet {
    channels: Vec<Channel>,
    /// The socket on which the host will send a `ChannelOffer`.
    opening: Option<OwnedFd>,
    miss_count: u32,
    /// When `miss_count` started, which is in the future after a refusal.
    count_start: Option<Instant>,
    request: Request,
    /// The miss of the last batch, until its read waits.
    batched_miss: Option<BlockKey>,
}

/// Private to one process, whose only thread never holds the lock across a call into PostgreSQL.
#[derive(Default)]
pub struct Channels(Mutex<ChannelSet>);

fn is_retryable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

impl Channel {
    fn is_awaiting(&self, claim: SlotSnapshot) -> bool {
        self.pending.iter().any(|(pending, _)| *pending == claim)
    }

    fn hold_page(&mut self, claim: SlotSnapshot, page: Box<Page>) {
        if self.held_pages.len() == BLOCK_COUNT_MAX {
            self.held_pages.pop_front();
        }
        self.held_pages.push_back((claim, page));
    }

    fn find_held_page(&self, claim: SlotSnapshot) -> Option<usize> {
        self.held_pages.iter().position(|(held, _)| *held == claim)
    }

    fn accept_offer(control: OwnedFd, bytes: &[u8], socket: Option<OwnedFd>) -> Option<Self> {
        let ChannelOffer { shards, key } = postcard::from_bytes(bytes).ok()?;
        Some(Self {
            end: ClientEnd::new(socket?, key.as_ref()).ok()?,
            shards,
            _control: control,
            pending: VecDeque::new(),
            is_late: false,
            held_pages: VecDeque::new(),
            fetch_count: 0,
            timeout: Duration::ZERO,
        })
    }
}

impl ChannelSet {
    fn find_channel(&self, address: BlockAddress) -> Option<usize> {
        let serves_block = |channel: &Channel| find_shard(&channel.shards, address).is_some();
        self.channels.iter().position(serves_block)
    }

    fn receive_offer(&mut self) {
        let Some(control) = self.opening.take() else {
            return;
        };
        let channel = match client_handoff::receive_message(control.as_fd()) {
            Err(error) if is_retryable(&error) => return self.opening = Some(control),
            Ok((bytes, mut sockets)) => Channel::accept_offer(control, &bytes, sockets.pop()),
            Err(_) => None,
        };
        let delay = REFUSAL_DELAY * u32::from(channel.is_none());
        (self.miss_count, self.count_start) = (0, Some(Instant::now() + delay));
        self.channels.extend(channel);
    }

    /// Counts a miss for which there is no channel, and returns whether to ask for one.
    fn count_miss(&mut self, miss_count_min: u32) -> bool {
        let now = Instant::now();
        match self.count_start {
            Some(start) if now < start => return false,
            Some(start) if now < start + MISS_INTERVAL => self.miss_count += 1,
            _ => (self.miss_count, self.count_start) = (1, Some(now)),
        }
        self.miss_count >= miss_count_min
            && self.opening.is_none()
            && self.channels.len() < CHANNEL_COUNT_MAX
    }
}

impl Backend {
    fn lock_channels(&self) -> MutexGuard<'_, ChannelSet> {
        self.channels.0.lock().expect("a panic ends the process")
    }

    /// Returns where the page service has the latest version of `key`, whose slot must be reserved.
    fn find_block_address(&self, key: BlockKey) -> Option<BlockAddress> {
        let name = self.cache.get_file_name(key.get_file())?;
        let is_logged = matches!(name.file, FileId::Relation(..))
            && name.transient_id.is_none()
            && self.cache.is_unlogged(name) == Ok(false);
        (is_logged && !self.cache.is_block_marked(key))
            .then(|| (name.file, name.get_first_block() + key.get_block()))
    }

    fn request_channel(&self, (file, block): BlockAddress) -> io::Result<OwnedFd> {
        let (control, host_control) = create_socket_pair()?;
        let mut buffer = [0; MESSAGE_BYTES_MAX];
        let bytes = encode_message(&ToHost::OpenChannel { file, block }, &mut buffer);
        client_handoff::send_message(self.socket.as_fd(), bytes, &[host_control.as_fd()])?;
        Ok(control)
    }

    /// Returns the index of the channel that serves `address`, or else counts a miss.
    fn select_channel(&self, set: &mut ChannelSet, address: BlockAddress) -> Option<usize> {
        set.find_channel(address).or_else(|| {
            set.receive_offer();
            let index = set.find_channel(address);
            let is_forced = self.cache.is_prefetch_forced();
            if index.is_none() && set.count_miss(if is_forced { 1 } else { OPENING_MISS_COUNT }) {
                set.opening = self.request_channel(address).ok();
            }
            index
        })
    }

    /// Requests `blocks`, which must come from `find_block_address`. Returns false if the channel is
    /// busy, or has failed and is removed.
    fn send_request(
        &self,
        set: &mut ChannelSet,
        index: usize,
        blocks: &[(SlotSnapshot, BlockAddress)],
    ) -> bool {
        let (channel, request) = (&mut set.channels[index], &mut set.request);
        let state = &self.cache.get_header().channels;
        let mut send = || {
            while channel.is_late || channel.pending.len() + blocks.len() > BLOCK_COUNT_MAX {
                match self.receive_reply(channel, None, false) {
                    Err(error) if is_retryable(&error) => return Ok(false),
                    result => result?,
                };
            }
            let timeout = state.get_timeout();
            if std::mem::replace(&mut channel.timeout, timeout) != timeout {
                channel.end.set_timeout(timeout)?;
            }
            request.lsn = state.get_read_lsn();
            if let Some(follower) = self.cache.get_follower() {
                let addresses = blocks.iter().map(|(_, address)| *address);
                request.lsn = request.lsn.max(follower.get_change_lsn(addresses));
            }
            state.load_ended_transactions(&mut request.ended);
            request.blocks.clear();
            for (position, (claim, address)) in blocks.iter().enumerate() {
                request.blocks.push(*address);
                let is_last = position + 1 == blocks.len();
                channel.pending.push_back((*claim, is_last));
            }
            channel.end.send_request(request).map(|()| true)
        };
        let result: io::Result<bool> = send();
        result.unwrap_or_else(|_| {
            set.channels.remove(index);
            false
        })
    }

    /// Fills the slots of the next reply. Returns whether it had the page of `demand`'s claim, which it
    /// then also copies to `demand`'s buffer.
    fn receive_reply(
        &self,
        channel: &mut Channel,
        mut demand: Option<(SlotSnapshot, &mut Page)>,
        may_wait: bool,
    ) -> io::Result<bool> {
        let mut reply = channel.end.receive_reply(may_wait)?;
        let state = &self.cache.get_header().channels;
        let (mut held_pages, mut is_served) = (Vec::new(), false);
        while let Some((claim, is_last)) = channel.pending.pop_front() {
            let mut other_page = None;
            let (page, is_demand) = match &mut demand {
                Some((expected, page)) if *expected == claim => (&mut **page, true),
                _ => (&mut **other_page.insert(Box::new([0; PAGE_BYTES])), false),
            };
            if reply.take_page(page)? {
                state.counters.page_count.fetch_add(1, Relaxed);
                channel.fetch_count = (channel.fetch_count + 1) % BYPASS_SAMPLE_INTERVAL;
                if !state.bypass.record_fetch(claim.key.get_file()) || channel.fetch_count == 0 {
                    is_served |= self.fill_slot(claim, page, is_demand) && is_demand;
                } else if let Some(page) = other_page {
                    held_pages.push((claim, page));
                } else {
                    is_served = self.release_slot(claim);
                }
            } else if !is_demand {
                self.pass_to_host(claim);
            }
            if is_last {
                break;
            }
        }
        for (claim, page) in held_pages {
            channel.hold_page(claim, page);
        }
        channel.is_late &= !channel.pending.is_empty();
        Ok(is_served)
    }

    /// Returns false if the slot has changed, or the cache file has refused the page.
    fn fill_slot(&self, claim: SlotSnapshot, page: &Page, is_read: bool) -> bool {
        let locked = self.retry_on_timeout(|| self.cache.lock_unchanged(claim));
        locked.is_some_and(|(block, slot)| {
            let is_stored = block.store_page(slot, page, Pin::NONE, 0).is_ok();
            if is_stored && is_read {
                slot.record_reads(1);
            }
            is_stored
        })
    }

    /// Frees the slot of a page that bypasses the cache. Returns false if the slot has changed.
    fn release_slot(&self, claim: SlotSnapshot) -> bool {
        self.retry_on_timeout(|| self.cache.evict_slot(claim, || {}))
    }

    /// Makes the host prefetch the block, unless its slot has changed.
    fn pass_to_host(&self, claim: SlotSnapshot) {
        let locked = self.retry_on_timeout(|| self.cache.lock_unchanged(claim));
        let flags = locked.map(|(_block, slot)| slot.flags.fetch_and(!UNATTENDED, Relaxed));
        if flags.is_some_and(|flags| flags & UNATTENDED != 0) {
            let (file, block) = (claim.key.get_file(), claim.key.get_block());
            self.send_fetch(file, block..block + 1, Priority::Prefetch);
        }
    }

    /// Requests the block of an `UNATTENDED` slot, unless this process already has. Returns whether a
    /// reply is due.
    pub(crate) fn request_on_channel(&self, claim: SlotSnapshot) -> bool {
        let set = &mut *self.lock_channels();
        if (set.channels.iter()).any(|channel| channel.find_held_page(claim).is_some()) {
            return true;
        }
        let is_awaiting = |channel: &&Channel| channel.is_awaiting(claim);
        if let Some(channel) = set.channels.iter().find(is_awaiting) {
            return !channel.is_late;
        }
        self.find_block_address(claim.key).is_some_and(|address| {
            let index = self.select_channel(set, address);
            index.is_some_and(|index| self.send_request(set, index, &[(claim, address)]))
        })
    }

    /// Waits for the reply to `claim`, and returns whether `page` has the block. Returns early at a
    /// signal. `start` is when the read began to wait, and `is_miss` whether it reserved the slot.
    pub(crate) fn wait_on_channel(
        &self,
        claim: SlotSnapshot,
        page: &mut Page,
        start: Instant,
        is_miss: bool,
    ) -> bool {
        let (set, mut is_served) = (&mut *self.lock_channels(), false);
        let is_awaiting = |channel: &Channel| channel.is_awaiting(claim);
        let is_miss = set.batched_miss.take() == Some(claim.key) || is_miss;
        for channel in &mut set.channels {
            let index = channel.find_held_page(claim);
            if let Some((_, held_page)) = index.and_then(|index| channel.held_pages.remove(index)) {
                *page = *held_page;
                return self.release_slot(claim);
            }
        }
        // The reply to a prefetch may have arrived, and the read then does not count as waiting.
        let mut may_wait = is_miss;
        while let Some(index) = set.channels.iter().position(is_awaiting) {
            match self.receive_reply(&mut set.channels[index], Some((claim, page)), may_wait) {
                Ok(has_page) => is_served = has_page,
                Err(error) if is_retryable(&error) && !may_wait => may_wait = true,
                Err(error) if is_retryable(&error) => {
                    set.channels[index].is_late = true;
                    break;
                }
                Err(_) => drop(set.channels.remove(index)),
            }
        }
        let header = self.cache.get_header();
        if may_wait {
            header.misses.count_waiting_read();
        }
        let latency = header.misses.record_wait(Wait::Page, start);
        if !is_served {
            header
                .channels
                .counters
                .fallback_count
                .fetch_add(1, Relaxed);
        } else if is_miss {
            header.channels.counters.record_miss(latency);
        }
        is_served
    }

    /// Requests `keys`, whose slots this process has reserved and not yet told the host about, with
    /// one request for each page node. Leaves those in `keys` that the host must fetch.
    pub(crate) fn prefetch_on_channels(&self, keys: &mut Vec<BlockKey>, miss: BlockKey) {
        let (set, mut routed) = (&mut *self.lock_channels(), Vec::new());
        keys.retain(|&key| {
            let route = || {
                let block = self.lock_block(key);
                let slot = block.get_slot()?;
                let claim = block.take_snapshot(key, slot);
                drop(block);
                let address = self.find_block_address(key)?;
                let index = self.select_channel(set, address)?;
                let (_block, slot) = self.retry_on_timeout(|| self.cache.lock_unchanged(claim))?;
                (slot.has_flag(REQUESTED) && !slot.has_flag(HAS_WAITER)).then(|| {
                    slot.flags.fetch_or(UNATTENDED | REFERENCED, Relaxed);
                    (index, (claim, address))
                })
            };
            let entry = (routed.len() < BLOCK_COUNT_MAX).then(route).flatten();
            entry.map(|entry| routed.push(entry)).is_none()
        });
        set.batched_miss = Some(miss);
        let others = routed.iter().filter(|(_, (claim, _))| claim.key != miss);
        let counters = &self.cache.get_header().channels.counters;
        counters
            .batched_miss_count
            .fetch_add(others.count() as u32, Relaxed);
        // Descending, because a failed channel is removed.
        routed.sort_by_key(|(index, _)| std::cmp::Reverse(*index));
        for group in routed.chunk_by(|left, right| left.0 == right.0) {
            let blocks = Vec::from_iter(group.iter().map(|(_, block)| *block));
            if !self.send_request(set, group[0].0, &blocks) {
                blocks
                    .iter()
                    .for_each(|(claim, _)| self.pass_to_host(*claim));
            }
        }
        self.request_reclaim_if_low();
    }
}
