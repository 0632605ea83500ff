//! The cells in which processes pass their misses to the host's relay threads, and get the pages.
//!
//! A process allocates a cell, writes its block there, and sets the cell's bit for one relay thread.
//! That thread answers exactly once. The process then copies the answer and frees the cell. No step
//! takes a lock, so a paused process holds up only its own cell.

use crate::{
    BlockCache, BlockKey,
    lock::{wait_for_change, wake_waiters},
};
use page_channel::ENTRY_BYTES_MAX;
use std::{
    sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::*},
    time::Duration,
};
use types::{FileId, ShardId};

pub const CELL_COUNT: usize = 2048;
/// Environment variables that hold the numbers of the eventfds that wake the relay threads.
pub const RELAY_WAKEUP_VARIABLES: [&str; 4] = [
    "BUNTING_RELAY_WAKEUP_0_FD",
    "BUNTING_RELAY_WAKEUP_1_FD",
    "BUNTING_RELAY_WAKEUP_2_FD",
    "BUNTING_RELAY_WAKEUP_3_FD",
];
const WORD_BYTES: usize = size_of::<u64>();

/// A cell's `state` only increases, and its remainder modulo `PHASE_COUNT` is one of these. So a
/// value identifies one request, and a process that returns late cannot take another's answer.
const REQUESTED: u64 = 1;
const ANSWERED: u64 = 2;
const PHASE_COUNT: u64 = 4;

type Bitmap = [AtomicU64; CELL_COUNT / 64];

#[repr(C, align(64))]
struct Cell {
    state: AtomicU64,
    key: AtomicU64,
    /// Zero if the block is declined.
    entry_length: AtomicU32,
    /// A futex.
    has_waiter: AtomicU32,
}

#[repr(C, align(64))]
struct RelayQueue {
    is_sleeping: AtomicU32,
    cells: Bitmap,
}

#[repr(C, align(64))]
pub(crate) struct CellTable {
    /// Zero while no relay thread runs.
    shard_count: AtomicU8,
    /// For each shard, a bit for each relay thread to which its misses may go.
    relay_masks: [AtomicU8; 1 << u8::BITS],
    queues: [RelayQueue; RELAY_WAKEUP_VARIABLES.len()],
    allocated_cells: Bitmap,
    cells: [Cell; CELL_COUNT],
    /// The lowest free cell is used first, so that a compute touches few of these.
    entries: [[AtomicU64; ENTRY_BYTES_MAX.div_ceil(WORD_BYTES)]; CELL_COUNT],
}

/// One use of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellRequest {
    index: usize,
    /// The cell's `state` in the phase `REQUESTED`.
    state: u64,
}

impl CellRequest {
    fn get_answered_state(self) -> u64 {
        self.state.wrapping_add(ANSWERED - REQUESTED)
    }
}

fn iter_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        bit
    })
}

impl CellTable {
    /// Returns the relay thread for a block. Where several serve its shard, `process_id` selects one.
    pub fn select_relay(&self, (file, block): (FileId, u32), process_id: u32) -> Option<usize> {
        let shard_count = std::num::NonZero::new(self.shard_count.load(Relaxed))?;
        let shard = ShardId::for_block(file, block, shard_count.get());
        let mask = self.relay_masks[usize::from(shard.index)].load(Relaxed);
        iter_bits(mask.into()).nth(process_id.checked_rem(mask.count_ones())? as usize)
    }

    /// Returns `None` if no cell is free.
    pub fn submit_request(&self, key: BlockKey, relay_index: usize) -> Option<CellRequest> {
        let allocate = |(word_index, word): (usize, &AtomicU64)| {
            let set_lowest_zero = |bits: u64| Some(bits | bits.checked_add(1)?);
            let bits = word.fetch_update(SeqCst, SeqCst, set_lowest_zero).ok()?;
            Some(word_index * 64 + bits.trailing_ones() as usize)
        };
        let index = self.allocated_cells.iter().enumerate().find_map(allocate)?;
        let cell = &self.cells[index];
        cell.key.store(key.0, Relaxed);
        let state = cell.state.fetch_add(REQUESTED, SeqCst) + REQUESTED;
        self.queues[relay_index].cells[index / 64].fetch_or(1 << (index % 64), SeqCst);
        Some(CellRequest { index, state })
    }

    /// The thread itself clears the flag, so no wake-up depends on another process.
    pub fn is_relay_sleeping(&self, relay_index: usize) -> bool {
        self.queues[relay_index].is_sleeping.load(SeqCst) != 0
    }

    pub fn is_pending(&self, request: CellRequest) -> bool {
        self.cells[request.index].state.load(SeqCst) == request.state
    }

    /// Returns early at a signal.
    pub fn wait_for_answer(&self, request: CellRequest, timeout: Duration) {
        let has_waiter = &self.cells[request.index].has_waiter;
        loop {
            has_waiter.store(1, SeqCst);
            if !self.is_pending(request)
                || !wait_for_change(has_waiter, 1, timeout)
                || !self.is_pending(request)
            {
                return;
            }
        }
    }

    /// Frees an answered cell, and returns its entry. Returns `None` if the block was declined, or the
    /// host has freed the cell first.
    pub fn take_entry<'a>(
        &self,
        request: CellRequest,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let cell = &self.cells[request.index];
        if cell.state.load(SeqCst) != request.get_answered_state() {
            return None;
        }
        let length = cell.entry_length.load(Relaxed) as usize;
        buffer.resize(ENTRY_BYTES_MAX.next_multiple_of(WORD_BYTES), 0);
        let words = self.entries[request.index].iter();
        let words = words.take(length.div_ceil(WORD_BYTES));
        for (bytes, word) in buffer.as_chunks_mut().0.iter_mut().zip(words) {
            *bytes = word.load(Relaxed).to_ne_bytes();
        }
        (self.free_cell(request) && length > 0).then(|| &buffer[..length])
    }

    /// Returns false if the cell does not hold the answer to `request`.
    fn free_cell(&self, request: CellRequest) -> bool {
        let (state, index) = (request.get_answered_state(), request.index);
        let next_state = state.wrapping_add(PHASE_COUNT - ANSWERED);
        let result = (self.cells[index].state).compare_exchange(state, next_state, SeqCst, SeqCst);
        if result.is_ok() {
            self.allocated_cells[index / 64].fetch_and(!(1 << (index % 64)), SeqCst);
        }
        result.is_ok()
    }
}

impl BlockCache {
    pub(crate) fn get_cells(&self) -> &CellTable {
        &self.get_header().channels.cells
    }

    /// `relay_masks` has, for each shard, a bit for each relay thread to which its misses may go. It
    /// only spreads the load, so a process may see any mixture of the old and the new values.
    pub fn publish_relays(&self, relay_masks: &[u8]) {
        let table = self.get_cells();
        for (shared_mask, mask) in table.relay_masks.iter().zip(relay_masks) {
            shared_mask.store(*mask, Relaxed);
        }
        table.shard_count.store(relay_masks.len() as u8, Relaxed);
    }

    /// Returns whether the thread may sleep until its eventfd is written.
    pub fn prepare_relay_sleep(&self, relay_index: usize) -> bool {
        let queue = &self.get_cells().queues[relay_index];
        queue.is_sleeping.store(1, SeqCst);
        queue.cells.iter().all(|word| word.load(SeqCst) == 0)
    }

    pub fn end_relay_sleep(&self, relay_index: usize) {
        let queue = &self.get_cells().queues[relay_index];
        queue.is_sleeping.store(0, SeqCst);
    }

    /// Yields the new requests, each with its block unless the file is removed. The caller must pass
    /// each to [`Self::answer_request`], and choose the read LSN only after this call.
    pub fn take_requests(
        &self,
        relay_index: usize,
    ) -> impl Iterator<Item = (CellRequest, Option<(FileId, u32)>)> {
        let table = self.get_cells();
        let words = table.queues[relay_index].cells.iter().enumerate();
        let indexes =
            words
                .filter(|(_, word)| word.load(SeqCst) != 0)
                .flat_map(|(word_index, word)| {
                    iter_bits(word.swap(0, SeqCst)).map(move |bit| word_index * 64 + bit)
                });
        indexes.map(|index| {
            let cell = &table.cells[index];
            let (state, key) = (cell.state.load(SeqCst), BlockKey(cell.key.load(Relaxed)));
            let address = self.get_file_name(key.get_file()).map(|name| {
                let block = name.get_first_block().wrapping_add(key.get_block());
                (name.file, block)
            });
            (CellRequest { index, state }, address)
        })
    }

    /// `entry` is one of a `page_channel::Reply`. If it is empty, the process asks the host instead.
    pub fn answer_request(&self, request: CellRequest, entry: &[u8]) {
        let table = self.get_cells();
        let (cell, words) = (&table.cells[request.index], &table.entries[request.index]);
        let (chunks, rest) = entry.as_chunks();
        for (bytes, word) in chunks.iter().zip(words) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        if !rest.is_empty() {
            let mut bytes = [0; WORD_BYTES];
            bytes[..rest.len()].copy_from_slice(rest);
            words[chunks.len()].store(u64::from_ne_bytes(bytes), Relaxed);
        }
        cell.entry_length.store(entry.len() as u32, Relaxed);
        cell.state.store(request.get_answered_state(), SeqCst);
        if cell.has_waiter.swap(0, SeqCst) != 0 {
            wake_waiters(&cell.has_waiter);
        }
    }

    /// Frees the cells of `answered` whose processes have not taken the answer, as after an unused
    /// prefetch. Returns the argument for the next call.
    pub fn free_abandoned_cells(&self, answered: &[CellRequest]) -> Vec<CellRequest> {
        let table = self.get_cells();
        for request in answered {
            table.free_cell(*request);
        }
        let words = table.allocated_cells.iter().enumerate();
        let indexes = words.flat_map(|(word_index, word)| {
            iter_bits(word.load(SeqCst)).map(move |bit| word_index * 64 + bit)
        });
        let find_answer = |index: usize| {
            let state = table.cells[index].state.load(SeqCst);
            let request_state = state.wrapping_sub(ANSWERED - REQUESTED);
            (state % PHASE_COUNT == ANSWERED).then_some(CellRequest {
                index,
                state: request_state,
            })
        };
        indexes.filter_map(find_answer).collect()
    }
}
