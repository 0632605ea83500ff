//! The file operations of a PostgreSQL process.

use crate::{
    Barrier, BlockCache, BlockKey, Channels, FetchCause, FileDirectory, FileHandle, FileName,
    LockTimeout, MESSAGE_BYTES_MAX, Page, Pin, Priority, Readahead, ToHost, Wait, WriteKind,
    encode_message,
    lock::wait_for_change,
    memory::Slot,
    page::{can_hold_sequence, get_logged_version, get_lsn},
    slots::{
        FAILED, HAS_WAITER, IN_MEMORY, LockedBlock, REFERENCED, UNATTENDED, VALID, WRITTEN, ZEROS,
    },
};
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    io::{Errno, Result, retry_on_intr},
    net::SendFlags,
};
use std::{
    mem::take,
    ops::Range,
    os::fd::OwnedFd,
    sync::atomic::{AtomicU32, Ordering::*},
    time::{Duration, Instant},
};
use types::{FileId, Fork, PAGE_BYTES};

/// How often a waiting process checks for cancellation and for the host's exit.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A miss on block 0 starts a scan or a descent from an index's metapage, so it fetches this many.
const FIRST_FETCH_BLOCK_COUNT: u32 = 4;

/// A method that waits fails with `ECANCELED` once its `is_cancelled` argument returns true.
pub struct Backend {
    pub cache: BlockCache,
    pub socket: OwnedFd,
    pub channels: Channels,
    /// Ends the process when the compute cannot continue. Its successor starts from the log.
    pub terminate: fn(reason: &str) -> !,
}

impl Backend {
    pub fn send_message(&self, message: &ToHost) {
        let mut buffer = [0; MESSAGE_BYTES_MAX];
        let bytes = encode_message(message, &mut buffer);
        if retry_on_intr(|| rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL)).is_err() {
            (self.terminate)("the compute host closed the page socket");
        }
    }

    fn check_host(&self) {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::empty())];
        if rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1) {
            (self.terminate)("the compute host closed the page socket");
        }
    }

    pub(crate) fn retry_on_timeout<T>(
        &self,
        operation: impl Fn() -> std::result::Result<T, LockTimeout>,
    ) -> T {
        loop {
            match operation() {
                Ok(value) => return value,
                Err(LockTimeout) => self.check_host(),
            }
        }
    }

    pub(crate) fn lock_block(&self, key: BlockKey) -> LockedBlock<'_> {
        self.retry_on_timeout(|| self.cache.lock_block(key))
    }

    fn wait_for_host(
        &self,
        word: &AtomicU32,
        value: u32,
        timeout: Duration,
        is_cancelled: fn() -> bool,
    ) -> Result<()> {
        if !wait_for_change(word, value, timeout) {
            self.check_host();
        }
        if word.load(SeqCst) == value && is_cancelled() {
            Err(Errno::CANCELED)
        } else {
            Ok(())
        }
    }

    pub(crate) fn request_reclaim_if_low(&self) {
        let is_requested = &self.cache.get_header().is_reclaim_requested;
        if self.cache.get_free_slot_count() < self.cache.get_reserve_slot_count()
            && is_requested.swap(1, SeqCst) == 0
        {
            self.send_message(&ToHost::Reclaim);
        }
    }

    /// Returns the block's slot, and whether this call allocated it.
    fn lock_or_insert(
        &self,
        key: BlockKey,
        is_cancelled: fn() -> bool,
    ) -> Result<(LockedBlock<'_>, &Slot, bool)> {
        let reclaim_count = &self.cache.get_header().reclaim_count;
        loop {
            let block = self.lock_block(key);
            if let Some(slot) = block.get_slot() {
                return Ok((block, slot, false));
            }
            let observed_count = reclaim_count.load(SeqCst);
            if let Some(slot) = block.insert_slot(0) {
                return Ok((block, slot, true));
            }
            drop(block);
            let start = Instant::now();
            self.request_reclaim_if_low();
            self.wait_for_host(reclaim_count, observed_count, POLL_INTERVAL, is_cancelled)?;
            self.cache
                .get_header()
                .misses
                .record_wait(Wait::FreeSlot, start);
        }
    }

    pub fn find_file(&self, name: FileName) -> Result<FileHandle> {
        let file = self.retry_on_timeout(|| self.cache.find_file(name));
        file.ok_or(Errno::NOENT)
    }

    pub fn create_file(&self, name: FileName) -> Result<FileHandle> {
        let file = self.retry_on_timeout(|| self.cache.add_file(name, 0));
        file.ok_or(Errno::NOSPC)
    }

    pub fn remove_file(&self, file: FileHandle) -> Result<()> {
        self.truncate_file(file, 0)?;
        self.retry_on_timeout(|| self.cache.remove_file_entry(file));
        Ok(())
    }

    /// Shortens a file. PostgreSQL never extends one this way.
    pub fn truncate_file(&self, file: FileHandle, block_count: u32) -> Result<()> {
        let entry = self.cache.get_live_entry(file).ok_or(Errno::NOENT)?;
        let _guard = self.retry_on_timeout(|| entry.size_lock.acquire_guard());
        let old_block_count = self.cache.get_block_count(file);
        if block_count >= old_block_count {
            return (block_count == old_block_count)
                .then_some(())
                .ok_or(Errno::INVAL);
        }
        entry.block_count.store(block_count, SeqCst);
        (block_count..old_block_count)
            .take_while(|_| entry.slot_count.load(SeqCst) > 0)
            .for_each(|block| self.lock_block(BlockKey::new(file, block)).remove_slot());
        Ok(())
    }

    /// Starts fetching those of `blocks` that are absent, while slots are free. Never waits. Returns
    /// the first block for which no slot was free.
    pub fn prefetch_blocks(
        &self,
        file: FileHandle,
        blocks: Range<u32>,
        cause: FetchCause,
    ) -> Option<u32> {
        let blocks = blocks.start..blocks.end.min(self.cache.get_block_count(file));
        let (has_request, refused_block) = self.request_absent_blocks(file, blocks.clone(), cause);
        if has_request {
            let end = refused_block.unwrap_or(blocks.end);
            self.send_fetch(file, blocks.start..end, Priority::Prefetch);
        }
        refused_block.inspect(|_| self.request_reclaim_if_low())
    }

    /// Returns whether any of `blocks` got a slot, which the host must then be told to fill, and the
    /// first block for which no slot was free.
    fn request_absent_blocks(
        &self,
        file: FileHandle,
        mut blocks: Range<u32>,
        cause: FetchCause,
    ) -> (bool, Option<u32>) {
        let reserve = self.cache.get_reserve_slot_count() / 4;
        let mut has_request = false;
        let refused_block = blocks.find(|block| {
            let block = self.lock_block(BlockKey::new(file, *block));
            let is_absent = block.get_slot().is_none();
            let is_requested = is_absent && block.request_slot(reserve, cause).is_some();
            has_request |= is_requested;
            is_absent && !is_requested
        });
        (has_request, refused_block)
    }

    pub(crate) fn send_fetch(&self, file: FileHandle, blocks: Range<u32>, priority: Priority) {
        let misses = &self.cache.get_header().misses;
        let is_single_miss = priority == Priority::Demand && blocks.len() == 1;
        let key = is_single_miss.then(|| BlockKey::new(file, blocks.start));
        match key.and_then(|key| misses.insert_key(key)) {
            Some(true) => self.send_message(&ToHost::Misses),
            Some(false) => {}
            None => self.send_message(&ToHost::Fetch {
                file,
                blocks,
                priority,
            }),
        }
        self.request_reclaim_if_low();
    }

    /// Prefetches the blocks after `key`, if its read continues a sequential run. `is_hinted` says
    /// that a hint has predicted this read.
    pub fn read_ahead(&self, key: BlockKey, readahead: &mut Readahead, is_hinted: bool) {
        let window_max = self.cache.get_full_reserve_slot_count() / 2;
        let window = readahead.record_read(key.get_block(), window_max, is_hinted);
        if !window.is_empty()
            && let Some(refused_block) =
                self.prefetch_blocks(key.get_file(), window, FetchCause::Readahead)
        {
            readahead.window_end = refused_block;
        }
    }

    /// Reads a block below the file's size. Calls `on_wait` before each wait for the page, with true
    /// if this call had to request it. `on_wait` may return an interval after which to call it again.
    pub fn read_block(
        &self,
        key: BlockKey,
        page: &mut Page,
        is_cancelled: fn() -> bool,
        mut on_wait: impl FnMut(bool) -> Option<Duration>,
    ) -> Result<()> {
        let (file, number) = (key.get_file(), key.get_block());
        let (mut has_requested, mut is_absent, mut may_use_channel) = (false, false, number > 0);
        let mut has_waited = false;
        loop {
            let (block, slot, is_new) = self.lock_or_insert(key, is_cancelled)?;
            is_absent |= is_new;
            if is_new {
                self.cache.count_request(slot, FetchCause::Demand);
            }
            self.cache.get_fetch_counters().count_read(slot);
            if slot.has_flag(VALID) {
                slot.record_reads(1);
                self.load_page(&block, slot, page);
                return Ok(());
            }
            if slot.has_flag(FAILED) {
                block.remove_slot();
                // The failure of an earlier prefetch is no reason to fail this read.
                if has_requested {
                    return Err(Errno::IO);
                } else {
                    continue;
                }
            }
            let needs_request = is_new || slot.has_flag(UNATTENDED);
            if needs_request && take(&mut may_use_channel) {
                slot.flags.fetch_or(UNATTENDED | REFERENCED, Relaxed);
                let (claim, start) = (block.take_snapshot(key, slot), Instant::now());
                drop(block);
                if self.request_on_channel(claim) {
                    self.request_reclaim_if_low();
                    // A wait that nothing has predicted starts further prefetch.
                    if is_absent || !self.has_answer(claim) {
                        on_wait(take(&mut is_absent));
                    }
                    if self.wait_on_channel(claim, page, start, is_new) {
                        return Ok(());
                    } else if is_cancelled() {
                        return Err(Errno::CANCELED);
                    }
                }
                continue;
            }
            slot.flags.fetch_and(!UNATTENDED, Relaxed);
            slot.flags.fetch_or(HAS_WAITER, Relaxed);
            let sequence = slot.sequence.load(SeqCst);
            drop(block);
            let start = Instant::now();
            if needs_request {
                has_requested = true;
                let is_start = number == 0 && self.cache.admit_prefetch(FetchCause::FileStart);
                let end = self
                    .cache
                    .get_block_count(file)
                    .min(u32::from(is_start) * FIRST_FETCH_BLOCK_COUNT)
                    .max(number + 1);
                self.request_absent_blocks(file, number + 1..end, FetchCause::FileStart);
                self.send_fetch(file, number..end, Priority::Demand);
            }
            if !std::mem::replace(&mut has_waited, true) {
                self.cache.get_header().misses.count_waiting_read();
            }
            let timeout = on_wait(take(&mut is_absent));
            let timeout = timeout.unwrap_or(POLL_INTERVAL).min(POLL_INTERVAL);
            self.wait_for_host(&slot.sequence, sequence, timeout, is_cancelled)?;
            self.cache
                .get_header()
                .misses
                .record_wait(Wait::Page, start);
        }
    }

    /// Writes a block, extending the file if necessary. A write to a removed file is discarded.
    pub fn write_block(
        &self,
        key: BlockKey,
        page: &Page,
        kind: WriteKind,
        is_cancelled: fn() -> bool,
    ) -> Result<()> {
        let (file, number) = (key.get_file(), key.get_block());
        let Some(name) = self.cache.get_file_name(file) else {
            return Ok(());
        };
        if number < self.cache.get_block_count(file) {
            // Only the saved state outlives the cache. Whether it can hold a block does not depend on
            // the page's content, so it never gets a version that a discarded write has replaced.
            if kind == WriteKind::Shutdown
                && !can_hold_sequence(name, number)
                && Pin::for_write(name, number, page, kind, 0) != Pin::Permanent
            {
                return Ok(());
            }
            return self.store_block(name, key, page, kind, is_cancelled);
        }
        let entry = self.cache.get_file_entry(file.get_index());
        let _guard = self.retry_on_timeout(|| entry.size_lock.acquire_guard());
        if self.cache.get_live_entry(file).is_none() {
            return Ok(());
        }
        // A hole is written too, because the page service may hold a version from before a truncation.
        for hole in entry.block_count.load(SeqCst)..number {
            let hole = BlockKey::new(file, hole);
            self.store_block(name, hole, &[0; PAGE_BYTES], kind, is_cancelled)?;
        }
        self.store_block(name, key, page, kind, is_cancelled)?;
        entry.block_count.fetch_max(number + 1, SeqCst);
        Ok(())
    }

    fn store_block(
        &self,
        name: FileName,
        key: BlockKey,
        page: &Page,
        kind: WriteKind,
        is_cancelled: fn() -> bool,
    ) -> Result<()> {
        let (block, slot, is_new) = self.lock_or_insert(key, is_cancelled)?;
        let header = self.cache.get_header();
        // The page was changed before the period is read, so that period's barrier covers the change.
        let period = header.period.load(SeqCst);
        let mut pin = Pin::for_write(name, key.get_block(), page, kind, period);
        // Keeping the pin when only hints changed lets a long scan of old data evict as it goes.
        if matches!(pin, Pin::Until { barrier, .. } if barrier == Barrier::Transactions)
            && slot.has_flag(VALID)
            && slot.logged_version.load(Relaxed) == get_logged_version(page)
            && get_lsn(page) <= header.settled_lsn.load(SeqCst)
        {
            pin = slot.get_pin();
        }
        if !slot.has_flag(WRITTEN)
            && key.get_block() < self.cache.get_block_count(key.get_file())
            && header.channels.bypass.record_first_write(key.get_file())
            && is_new
        {
            // The replacement policy has not seen the read that bypassed the cache.
            slot.record_reads(1);
        }
        let mut result = block.store_page(slot, page, pin, WRITTEN);
        // A failed shutdown loses the saved state. This takes no more memory than the buffers do.
        if result.is_err() && kind == WriteKind::Shutdown {
            result = block.store_page_in_memory(slot, page, pin, WRITTEN);
        }
        if result.is_err() && is_new {
            block.remove_slot()
        } else {
            drop(block)
        }
        if is_new {
            self.request_reclaim_if_low();
        }
        result.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))
    }

    /// Passes each written page of a logged relation's free-space map to `log_page`, once. From then
    /// on the page can be evicted like any logged page.
    pub fn log_free_space_pages(&self, log_page: impl Fn(FileName, u32, &Page)) {
        for (file, name) in self.cache.iter_files() {
            if matches!(name.file, FileId::Relation(_, Fork::FreeSpaceMap))
                && name.transient_id.is_none()
                && !self.retry_on_timeout(|| self.cache.is_unlogged(name))
            {
                for block in 0..self.cache.get_block_count(file) {
                    let key = BlockKey::new(file, block);
                    self.log_pinned_page(key, |page| log_page(name, block, page));
                }
            }
        }
    }

    /// Yields each segment of `database`'s logged relations, with its block count.
    pub fn iter_logged_segments(&self, database: u32) -> impl Iterator<Item = (FileName, u32)> {
        self.cache.iter_files().filter_map(move |(file, name)| {
            let is_selected = name.get_directory() == FileDirectory::Database(database)
                && name.transient_id.is_none()
                && !self.retry_on_timeout(|| self.cache.is_unlogged(name));
            is_selected.then(|| (name, self.cache.get_block_count(file)))
        })
    }

    fn log_pinned_page(&self, key: BlockKey, log_page: impl Fn(&Page)) {
        let block = self.lock_block(key);
        let is_pinned = |slot: &&Slot| slot.has_flag(WRITTEN) && slot.get_pin() == Pin::Permanent;
        let Some(slot) = block.get_slot().filter(is_pinned) else {
            return;
        };
        let (mut page, snapshot) = ([0; PAGE_BYTES], block.take_snapshot(key, slot));
        self.load_page(&block, slot, &mut page);
        // Writing WAL can wait for the log nodes.
        drop(block);
        log_page(&page);
        if let Some((block, slot)) = self.retry_on_timeout(|| self.cache.lock_unchanged(snapshot)) {
            let period = self.cache.get_header().period.load(SeqCst);
            let barrier = Barrier::Transactions;
            let flags = slot.flags.load(Relaxed) & (WRITTEN | ZEROS | IN_MEMORY);
            block.mark_valid(slot, &page, Pin::Until { barrier, period }, flags);
        }
    }

    pub(crate) fn load_page(&self, block: &LockedBlock, slot: &Slot, page: &mut Page) {
        if let Err(error) = block.load_page(slot, page) {
            (self.terminate)(&format!("cannot read the block cache: {error}"));
        }
    }

    /// Accounts for the growth of a temporary file. Fails if the total would exceed its limit.
    pub fn reserve_temporary_bytes(&self, byte_count: u64) -> Result<()> {
        let header = self.cache.get_header();
        let limit = self.get_temporary_bytes_max();
        let add = |total: u64| {
            total
                .checked_add(byte_count)
                .filter(|total| *total <= limit)
        };
        let result = header.temporary_bytes.fetch_update(SeqCst, SeqCst, add);
        result.map(drop).map_err(|_| Errno::NOSPC)
    }

    pub fn get_temporary_bytes_max(&self) -> u64 {
        self.cache.get_header().temporary_bytes_max.load(SeqCst)
    }

    pub fn release_temporary_bytes(&self, byte_count: u64) {
        let total = &self.cache.get_header().temporary_bytes;
        total.update(SeqCst, SeqCst, |total| total.saturating_sub(byte_count));
    }
}
