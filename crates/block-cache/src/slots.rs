//! The hash table from block to slot, slot allocation, and the slots' contents.

use crate::{
    Barrier, BlockCache, FetchCause, FileHandle, LockTimeout, Page, Pin,
    lock::{LockGuard, wake_waiters},
    memory::{Bucket, NO_INDEX, Slot, hash_to_index},
    name::BLOCK_BITS,
    page::get_logged_version,
    page_kind::is_btree_inner_page,
    replacement::add_frequencies,
};
use std::{
    cell::Cell, io, os::unix::fs::FileExt, sync::atomic::AtomicU32, sync::atomic::Ordering::*,
};
use types::PAGE_BYTES;

/// A slot's state. A free slot has no flag, and any other has exactly one of these four.
pub(crate) const REQUESTED: u32 = 1 << 0;
pub(crate) const FETCHING: u32 = 1 << 1;
pub(crate) const FAILED: u32 = 1 << 2;
pub(crate) const VALID: u32 = 1 << 3;
/// PostgreSQL wrote the page since the host supplied it.
pub(crate) const WRITTEN: u32 = 1 << 4;
pub(crate) const REFERENCED: u32 = 1 << 5;
pub(crate) const HAS_WAITER: u32 = 1 << 6;
/// The page is all zeros, and is not stored. Extending a relation therefore costs no I/O.
pub(crate) const ZEROS: u32 = 1 << 7;
const PIN_VIRTUAL: u32 = 1 << 8;
pub(crate) const PIN_PERMANENT: u32 = 1 << 9;
/// The cache file refused the page, so it is in memory.
pub(crate) const IN_MEMORY: u32 = 1 << 10;
/// A hint has found the page cached, and the read that it predicts has not come yet.
pub(crate) const EXPECTED: u32 = 1 << 11;
/// The host has not been told about this `REQUESTED` slot, which is requested on a page channel.
pub(crate) const UNATTENDED: u32 = 1 << 15;
pub(crate) const BTREE_INNER: u32 = 1 << 16;

/// This many consecutive blocks get adjacent buckets, so that a scan touches little memory.
pub(crate) const CLUSTER_BLOCK_COUNT: u64 = 64;
/// On a full disk, only the slots that were never written lack space. The limit on growth leaves
/// about a quarter of this number.
pub(crate) const FALLBACK_PAGE_COUNT_MAX: u32 = 4096;
const RESERVE_SLOTS_MAX: u32 = 16_384;
const HALVED_RESERVE_SLOTS_MIN: u32 = 256;
const RESERVE_HALVING_COUNT_MAX: u32 = 3;

/// A block of a segment file. Keys order by file, then block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockKey(pub(crate) u64);

impl BlockKey {
    pub const BLOCK_COUNT_MAX: u32 = 1 << BLOCK_BITS;

    pub fn new(file: FileHandle, block: u32) -> Self {
        assert!(block >> BLOCK_BITS == 0, "block {block} exceeds a segment");
        Self(file.0 << BLOCK_BITS | u64::from(block))
    }

    /// Returns the next key in order, as the end of a range.
    pub fn get_successor(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn get_file(self) -> FileHandle {
        FileHandle(self.0 >> BLOCK_BITS)
    }

    pub fn get_block(self) -> u32 {
        self.0 as u32 % Self::BLOCK_COUNT_MAX
    }
}

impl Slot {
    pub fn has_flag(&self, flags: u32) -> bool {
        self.flags.load(Relaxed) & flags != 0
    }

    pub fn get_pin(&self) -> Pin {
        let barrier = if self.has_flag(PIN_VIRTUAL) {
            Barrier::VirtualTransactions
        } else {
            Barrier::Transactions
        };
        let period = self.period.load(Relaxed);
        if self.has_flag(PIN_PERMANENT) {
            Pin::Permanent
        } else {
            Pin::Until { barrier, period }
        }
    }

    pub fn record_reads(&self, read_count: u8) {
        let total = add_frequencies(self.read_count.load(Relaxed), read_count);
        self.read_count.store(total, Relaxed);
        self.has_been_read.store(1, Relaxed);
        self.flags
            .update(Relaxed, Relaxed, |flags| flags & !EXPECTED | REFERENCED);
    }

    /// Replaces the flags, which invalidates snapshots of the slot, and wakes its waiters.
    pub fn change_state(&self, flags: u32) {
        drop(self.replace_flags(flags));
    }

    fn replace_flags(&self, flags: u32) -> Option<WakeOnDrop<'_>> {
        self.sequence.fetch_add(1, SeqCst);
        let has_waiter = self.flags.swap(flags, Relaxed) & HAS_WAITER != 0;
        has_waiter.then(|| WakeOnDrop(&self.sequence))
    }
}

struct WakeOnDrop<'a>(&'a AtomicU32);

impl Drop for WakeOnDrop<'_> {
    fn drop(&mut self) {
        wake_waiters(self.0);
    }
}

/// Exclusive access to one block: to its slot if it has one, else to its absence.
pub(crate) struct LockedBlock<'a> {
    cache: &'a BlockCache,
    key: BlockKey,
    /// Points to the block's slot, or ends the chain.
    link: &'a AtomicU32,
    _guard: LockGuard<'a>,
    /// Dropped after `_guard`. A woken process often preempts this thread, and needs the lock.
    wake_up: Cell<Option<WakeOnDrop<'a>>>,
}

impl<'a> LockedBlock<'a> {
    pub fn get_index(&self) -> u32 {
        self.link.load(Relaxed)
    }

    pub fn get_slot(&self) -> Option<&'a Slot> {
        (self.get_index() != NO_INDEX).then(|| self.cache.get_slot(self.get_index()))
    }

    fn get_file_slot_count(&self) -> &AtomicU32 {
        let file_index = self.key.get_file().get_index();
        &self.cache.get_file_entry(file_index).slot_count
    }

    /// Gives an absent block a slot in state `REQUESTED`, if more than `reserve` slots are free.
    pub fn insert_slot(&self, reserve: u32) -> Option<&'a Slot> {
        let index = self.cache.allocate_slot(reserve)?;
        let slot = self.cache.get_slot(index);
        slot.key.store(self.key.0, Relaxed);
        slot.next.store(NO_INDEX, Relaxed);
        slot.read_count.store(0, Relaxed);
        slot.has_been_read.store(0, Relaxed);
        slot.change_state(REQUESTED);
        self.link.store(index, Relaxed);
        self.get_file_slot_count().fetch_add(1, SeqCst);
        Some(slot)
    }

    /// Like `insert_slot`, for a block that will be fetched.
    pub fn request_slot(&self, reserve: u32, cause: FetchCause) -> Option<&'a Slot> {
        self.insert_slot(reserve)
            .inspect(|slot| self.cache.count_request(slot, cause))
    }

    pub fn remove_slot(self) {
        if let Some(slot) = self.get_slot() {
            self.cache.get_fetch_counters().count_eviction(slot);
            let index = self.link.swap(slot.next.load(Relaxed), Relaxed);
            slot.change_state(0);
            self.get_file_slot_count().fetch_sub(1, SeqCst);
            self.cache.free_slot(index);
        }
    }

    /// Reads a `VALID` slot. The cache file is never synced, so the kernel may lose a write
    /// without reporting it; the checksum turns that into an error.
    pub fn load_page(&self, slot: &Slot, page: &mut Page) -> io::Result<()> {
        if slot.has_flag(ZEROS) {
            page.fill(0);
            return Ok(());
        }
        if slot.has_flag(IN_MEMORY) {
            let (memory, offset) = self.cache.locate_memory_page(self.get_index());
            memory.read_exact_at(page, offset)?;
        } else {
            self.cache.files.read_page(self.get_index(), page)?;
        }
        if crc_fast::crc32_iscsi(page) == slot.checksum.load(Relaxed) {
            Ok(())
        } else {
            Err(io::Error::other("checksum mismatch in the cache file"))
        }
    }

    /// Makes the slot `VALID`, with `flags` added. On error the slot's state is unchanged.
    pub fn store_page(&self, slot: &'a Slot, page: &Page, pin: Pin, flags: u32) -> io::Result<()> {
        let is_zeros = *page == [0; PAGE_BYTES];
        if !is_zeros && let Err(error) = self.cache.files.write_pages(self.get_index(), page) {
            if !self.reserve_fallback_page(slot, flags) {
                return Err(error);
            }
            return self.store_page_in_memory(slot, page, pin, flags);
        }
        self.mark_valid(slot, page, pin, flags | (u32::from(is_zeros) * ZEROS));
        Ok(())
    }

    /// Only a fetched page takes more memory, so that writes which fail leave it to the reads.
    fn reserve_fallback_page(&self, slot: &Slot, flags: u32) -> bool {
        let page_count = &self.cache.get_header().fallback_page_count;
        let increment = |count| (count < FALLBACK_PAGE_COUNT_MAX).then_some(count + 1);
        let is_reserved = slot.has_fallback_page.load(Relaxed) != 0
            || flags & WRITTEN == 0 && page_count.fetch_update(SeqCst, SeqCst, increment).is_ok();
        slot.has_fallback_page.store(is_reserved.into(), Relaxed);
        is_reserved
    }

    /// Like `store_page`, without the cache file.
    pub fn store_page_in_memory(
        &self,
        slot: &'a Slot,
        page: &Page,
        pin: Pin,
        flags: u32,
    ) -> io::Result<()> {
        let (memory, offset) = self.cache.locate_memory_page(self.get_index());
        memory.write_all_at(page, offset)?;
        self.mark_valid(slot, page, pin, flags | IN_MEMORY);
        Ok(())
    }

    /// The cache file must hold `page` at the slot's offset, unless `flags` has `ZEROS` or `IN_MEMORY`.
    pub fn mark_valid(&self, slot: &'a Slot, page: &Page, pin: Pin, flags: u32) {
        if flags & ZEROS == 0 {
            slot.checksum.store(crc_fast::crc32_iscsi(page), Relaxed);
        }
        let (pin_flag, period) = match pin {
            Pin::Permanent => (PIN_PERMANENT, 0),
            Pin::Until { barrier, period } => (barrier as u32 * PIN_VIRTUAL, period),
        };
        slot.period.store(period, Relaxed);
        slot.logged_version.store(get_logged_version(page), Relaxed);
        let kind_flag = u32::from(is_btree_inner_page(page)) * BTREE_INNER;
        let wake_up = slot.replace_flags(VALID | REFERENCED | pin_flag | kind_flag | flags);
        self.wake_up.set(wake_up);
    }
}

impl BlockCache {
    fn get_bucket(&self, key: BlockKey) -> &Bucket {
        let buckets = self.get_buckets();
        let first_index = hash_to_index(key.0 / CLUSTER_BLOCK_COUNT, buckets.len());
        &buckets[(first_index + (key.0 % CLUSTER_BLOCK_COUNT) as usize) % buckets.len()]
    }

    pub(crate) fn lock_block(&self, key: BlockKey) -> Result<LockedBlock<'_>, LockTimeout> {
        let bucket = self.get_bucket(key);
        let guard = bucket.lock.acquire_guard()?;
        let mut link = &bucket.head;
        for _ in 0..=self.get_slot_count() {
            let index = link.load(Relaxed);
            if index == NO_INDEX || self.get_slot(index).key.load(Relaxed) == key.0 {
                return Ok(LockedBlock {
                    cache: self,
                    key,
                    link,
                    _guard: guard,
                    wake_up: Cell::new(None),
                });
            }
            link = &self.get_slot(index).next;
        }
        panic!("the slot table has a cycle");
    }

    pub fn get_free_slot_count(&self) -> u32 {
        let used_slot_count = self.get_header().used_slot_count.load(SeqCst);
        self.get_slot_limit().saturating_sub(used_slot_count)
    }

    /// The host starts to evict when fewer slots than this are free.
    pub fn get_reserve_slot_count(&self) -> u32 {
        let halving_count = self.get_header().reserve_halving_count.load(Relaxed);
        let full_count = self.get_full_reserve_slot_count();
        let halved_count = full_count >> halving_count.min(RESERVE_HALVING_COUNT_MAX);
        full_count.min(halved_count.max(HALVED_RESERVE_SLOTS_MIN))
    }

    /// Lets pages use half of the reserve, until an allocation fails.
    pub fn halve_reserve(&self) {
        self.get_header()
            .reserve_halving_count
            .fetch_add(1, Relaxed);
    }

    pub fn restore_reserve(&self) {
        self.get_header().reserve_halving_count.store(0, Relaxed);
    }

    pub(crate) fn get_full_reserve_slot_count(&self) -> u32 {
        (self.get_slot_limit() / 8).min(RESERVE_SLOTS_MAX)
    }

    pub(crate) fn allocate_slot(&self, reserve: u32) -> Option<u32> {
        let header = self.get_header();
        let increment_if_below_limit =
            |used: u32| (used + reserve < self.get_slot_limit()).then_some(used + 1);
        header
            .used_slot_count
            .fetch_update(SeqCst, SeqCst, increment_if_below_limit)
            .inspect_err(|_| self.restore_reserve())
            .ok()?;
        // A slot is freed before `used_slot_count` falls, so one of the two sources has a slot.
        let pop = |head: u64| {
            let next = self.get_slot(head as u32).next.load(SeqCst);
            (head as u32 != NO_INDEX).then(|| replace_head(head, next))
        };
        let grow = |last: u32| (last < self.get_slot_count()).then_some(last + 1);
        let index = (0..RESERVE_SLOTS_MAX).find_map(|_| {
            let popped = header.free_slot_head.fetch_update(SeqCst, SeqCst, pop);
            let grown = || header.last_slot_index.fetch_update(SeqCst, SeqCst, grow);
            popped
                .ok()
                .map(|head| head as u32)
                .or_else(|| grown().ok().map(|last| last + 1))
        });
        Some(index.expect("used_slot_count must match the free list"))
    }

    pub(crate) fn free_slot(&self, index: u32) {
        let header = self.get_header();
        header.free_slot_head.update(SeqCst, SeqCst, |head| {
            self.get_slot(index).next.store(head as u32, SeqCst);
            replace_head(head, index)
        });
        header.used_slot_count.fetch_sub(1, SeqCst);
    }
}

fn replace_head(head: u64, index: u32) -> u64 {
    (head >> 32).wrapping_add(1) << 32 | u64::from(index)
}
