//! A process's misses on page channels: on its own, or else through the host's relay threads.
//!
//! A slot that is requested on a channel is `UNATTENDED`: nobody is obliged to fill it. Whoever reads
//! its block fetches it again, and the sweep may free it, so no process waits for another's request.
//! An answer fills only a slot that is unchanged since before its request.

#[cfg(test)]
mod tests;

use crate::{
    Backend, BlockKey, CellRequest, Page, Pin, Priority, SlotSnapshot, Wait,
    direct_channel::DirectChannel,
    slots::{HAS_WAITER, REFERENCED, REQUESTED, UNATTENDED},
};
use page_channel::{BLOCK_COUNT_MAX, Reply};
use std::{
    collections::VecDeque,
    os::fd::OwnedFd,
    sync::{Mutex, MutexGuard, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use types::{FileId, PAGE_BYTES};

/// A relay thread declines a late block sooner, so this passes only if that thread has stopped.
pub const ANSWER_TIMEOUT: Duration = Duration::from_millis(if cfg!(test) { 60_000 } else { 500 });
/// One in this many pages of a bypassing file is cached, so that those that are only read get in.
const BYPASS_SAMPLE_INTERVAL: u32 = 8;

/// A reserved slot, whose block the page service has in its latest version.
#[derive(Clone, Copy)]
struct RoutedBlock {
    claim: SlotSnapshot,
    address: (FileId, u32),
    relay_index: usize,
}

#[derive(Default)]
struct Requests {
    direct: DirectChannel,
    /// The requests to relay threads.
    pending: Vec<(SlotSnapshot, CellRequest)>,
    /// Prefetched pages that bypass the cache. Each is valid while its slot is unchanged.
    held_pages: VecDeque<(SlotSnapshot, Box<Page>)>,
    fetch_count: u32,
    /// The miss of the last batch, until its read waits.
    batched_miss: Option<BlockKey>,
    entry_buffer: Vec<u8>,
    /// Read at the first request, which the postmaster never makes.
    process_id: Option<u32>,
}

pub struct Channels {
    /// The descriptors of `RELAY_WAKEUP_VARIABLES`.
    wakeups: Vec<OwnedFd>,
    /// Private to one process, whose only thread never holds the lock across a call into PostgreSQL.
    requests: Mutex<Requests>,
}

impl Channels {
    pub fn new(wakeups: Vec<OwnedFd>) -> Self {
        let requests = Mutex::default();
        Self { wakeups, requests }
    }
}

impl Requests {
    fn find_pending(&self, claim: SlotSnapshot) -> Option<usize> {
        self.pending.iter().position(|(other, _)| *other == claim)
    }

    fn find_held_page(&self, claim: SlotSnapshot) -> Option<usize> {
        self.held_pages.iter().position(|(held, _)| *held == claim)
    }

    fn hold_page(&mut self, claim: SlotSnapshot, page: Box<Page>) {
        if self.held_pages.len() == BLOCK_COUNT_MAX {
            self.held_pages.pop_front();
        }
        self.held_pages.push_back((claim, page));
    }
}

impl Backend {
    fn lock_requests(&self) -> MutexGuard<'_, Requests> {
        let requests = self.channels.requests.lock();
        requests.expect("a panic ends the process")
    }

    /// Returns `None` if only the host's calls can serve the block.
    fn route_block(&self, requests: &mut Requests, claim: SlotSnapshot) -> Option<RoutedBlock> {
        let name = self.cache.get_file_name(claim.key.get_file())?;
        let address = (name.file, name.get_first_block() + claim.key.get_block());
        let process_id = *requests.process_id.get_or_insert_with(std::process::id);
        let relay_index = self.cache.get_cells().select_relay(address, process_id)?;
        let is_logged = matches!(name.file, FileId::Relation(..))
            && name.transient_id.is_none()
            && self.cache.is_unlogged(name) == Ok(false);
        (is_logged && !self.cache.is_block_marked(claim.key)).then_some(RoutedBlock {
            claim,
            address,
            relay_index,
        })
    }

    /// Returns the slots of those of `blocks` for which no cell is free.
    fn send_requests(&self, requests: &mut Requests, blocks: &[RoutedBlock]) -> Vec<SlotSnapshot> {
        let (cells, mut refused) = (self.cache.get_cells(), Vec::new());
        let addresses = blocks.iter().map(|block| (block.claim, block.address));
        if blocks.is_empty() || requests.direct.send_request(self, addresses) {
            return refused;
        }
        self.store_direct_replies(requests);
        for group in blocks.chunk_by(|left, right| left.relay_index == right.relay_index) {
            let relay_index = group[0].relay_index;
            for RoutedBlock { claim, .. } in group {
                if requests.pending.len() == BLOCK_COUNT_MAX {
                    // The host frees its cell.
                    requests.pending.remove(0);
                }
                match cells.submit_request(claim.key, relay_index) {
                    Some(request) => requests.pending.push((*claim, request)),
                    None => refused.push(*claim),
                }
            }
            if cells.is_relay_sleeping(relay_index) {
                // After a failure the wait for the answer times out, and the host serves the block.
                let wakeup = &self.channels.wakeups[relay_index];
                let _ = rustix::io::write(wakeup, &1_u64.to_ne_bytes());
            }
        }
        refused
    }

    /// Ends the request with this index in `pending`, and returns its page if that has arrived.
    fn take_relayed_page(&self, requests: &mut Requests, index: usize) -> Option<Box<Page>> {
        let (_, request) = requests.pending.remove(index);
        let entry = (self.cache.get_cells()).take_entry(request, &mut requests.entry_buffer)?;
        let mut page = Box::new([0; PAGE_BYTES]);
        Reply(entry).take_page(&mut page).ok()?.then_some(page)
    }

    /// Returns whether the fetched page bypasses the cache.
    fn record_fetch(&self, requests: &mut Requests, claim: SlotSnapshot, page: &Page) -> bool {
        requests.fetch_count = (requests.fetch_count + 1) % BYPASS_SAMPLE_INTERVAL;
        let scores = &self.cache.get_header().channels.bypass;
        let is_bypassing = scores.record_fetch(claim.key.get_file()) && requests.fetch_count != 0;
        // An insertion writes the leaf, and only reads the pages above it.
        is_bypassing && !crate::page_kind::is_btree_inner_page(page)
    }

    /// Stores a page for which no read waits, or passes a declined block to the host.
    fn store_answer(&self, requests: &mut Requests, claim: SlotSnapshot, page: Option<Box<Page>>) {
        match page {
            Some(page) if self.record_fetch(requests, claim, &page) => {
                requests.hold_page(claim, page)
            }
            Some(page) => drop(self.fill_slot(claim, &page, false)),
            None => self.pass_to_host(claim),
        }
    }

    fn store_direct_replies(&self, requests: &mut Requests) {
        while let Some(answers) = requests.direct.receive_reply(self, false) {
            for (claim, page) in answers {
                self.store_answer(requests, claim, page);
            }
        }
    }

    fn store_answers(&self, requests: &mut Requests) {
        let is_answered = |(_, request): &(_, _)| !self.cache.get_cells().is_pending(*request);
        while let Some(index) = requests.pending.iter().position(is_answered) {
            let claim = requests.pending[index].0;
            let page = self.take_relayed_page(requests, index);
            self.store_answer(requests, claim, page);
        }
    }

    /// Returns the page of `claim`, unless that has failed, and whether this process had to wait for it.
    /// With `is_miss`, the request is too recent to have an answer.
    fn wait_for_page(
        &self,
        requests: &mut Requests,
        claim: SlotSnapshot,
        is_miss: bool,
    ) -> (Option<Box<Page>>, bool) {
        if let Some(index) = requests.find_pending(claim) {
            let (cells, request) = (self.cache.get_cells(), requests.pending[index].1);
            let must_wait = is_miss || cells.is_pending(request);
            if must_wait {
                cells.wait_for_answer(request, ANSWER_TIMEOUT);
            }
            return (self.take_relayed_page(requests, index), must_wait);
        }
        let (mut expected_page, mut must_wait) = (None, is_miss);
        while requests.direct.is_awaiting(claim) {
            let answers = requests.direct.receive_reply(self, must_wait);
            must_wait |= answers.is_none();
            for (other, page) in answers.into_iter().flatten() {
                if other == claim {
                    expected_page = page;
                } else {
                    self.store_answer(requests, other, page);
                }
            }
        }
        (expected_page, must_wait)
    }

    /// Lets a prediction use the pages of earlier ones.
    pub(crate) fn store_prefetched_pages(&self) {
        self.store_answers(&mut self.lock_requests());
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

    /// Requests the block of an `UNATTENDED` slot, unless this process already has. Returns whether an
    /// answer is due.
    pub(crate) fn request_on_channel(&self, claim: SlotSnapshot) -> bool {
        let requests = &mut *self.lock_requests();
        requests.find_pending(claim).is_some()
            || requests.find_held_page(claim).is_some()
            || requests.direct.is_awaiting(claim)
            || (self.route_block(requests, claim))
                .is_some_and(|block| self.send_requests(requests, &[block]).is_empty())
    }

    /// Whether this process has the answer to `claim`, as after a prefetch.
    pub(crate) fn has_answer(&self, claim: SlotSnapshot) -> bool {
        let requests = self.lock_requests();
        let is_answered =
            |index: usize| !self.cache.get_cells().is_pending(requests.pending[index].1);
        requests.find_held_page(claim).is_some()
            || requests.find_pending(claim).is_some_and(is_answered)
    }

    /// Waits for the answer to `claim`, and returns whether `page` has the block. Returns early at a
    /// signal. `start` is when the read began to wait, and `is_miss` whether it reserved the slot.
    pub(crate) fn wait_on_channel(
        &self,
        claim: SlotSnapshot,
        page: &mut Page,
        start: Instant,
        is_miss: bool,
    ) -> bool {
        let (requests, header) = (&mut *self.lock_requests(), self.cache.get_header());
        let is_miss = requests.batched_miss.take() == Some(claim.key) || is_miss;
        let held_index = requests.find_held_page(claim);
        if let Some((_, held_page)) = held_index.and_then(|it| requests.held_pages.remove(it)) {
            *page = *held_page;
            return self.release_slot(claim);
        }
        let (fetched_page, has_waited) = self.wait_for_page(requests, claim, is_miss);
        if has_waited {
            header.misses.count_waiting_read();
        }
        let is_served = fetched_page.is_some_and(|fetched_page| {
            *page = *fetched_page;
            if self.record_fetch(requests, claim, page) {
                self.release_slot(claim)
            } else {
                self.fill_slot(claim, page, true)
            }
        });
        self.store_answers(requests);
        let (latency, counters) = (
            header.misses.record_wait(Wait::Page, start),
            &header.channels.counters,
        );
        if !is_served {
            counters.fallback_count.fetch_add(1, Relaxed);
        } else if is_miss {
            counters.record_miss(latency);
        }
        is_served
    }

    /// Requests `keys`, whose slots this process has reserved and not yet told the host about. Leaves
    /// those in `keys` that the host must fetch.
    pub(crate) fn prefetch_on_channels(&self, keys: &mut Vec<BlockKey>, miss: BlockKey) {
        let (requests, mut routed) = (&mut *self.lock_requests(), Vec::new());
        keys.retain(|&key| {
            let route = || {
                let block = self.lock_block(key);
                let slot = block.get_slot()?;
                let claim = block.take_snapshot(key, slot);
                drop(block);
                let routed_block = self.route_block(requests, claim)?;
                let (_block, slot) = self.retry_on_timeout(|| self.cache.lock_unchanged(claim))?;
                (slot.has_flag(REQUESTED) && !slot.has_flag(HAS_WAITER)).then(|| {
                    slot.flags.fetch_or(UNATTENDED | REFERENCED, Relaxed);
                    routed_block
                })
            };
            let entry = (routed.len() < BLOCK_COUNT_MAX).then(route).flatten();
            entry.map(|entry| routed.push(entry)).is_none()
        });
        requests.batched_miss = Some(miss);
        let others = routed.iter().filter(|block| block.claim.key != miss);
        let counters = &self.cache.get_header().channels.counters;
        counters
            .batched_miss_count
            .fetch_add(others.count() as u32, Relaxed);
        routed.sort_by_key(|block| block.relay_index);
        for claim in self.send_requests(requests, &routed) {
            self.pass_to_host(claim);
        }
        self.request_reclaim_if_low();
    }
}
