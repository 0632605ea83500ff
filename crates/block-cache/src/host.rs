//! The host's operations on slots: filling and eviction.

use crate::{
    BlockCache, BlockKey, FetchCause, LockTimeout, Page, Pin,
    lock::wake_waiters,
    memory::Slot,
    slots::{
        CLUSTER_BLOCK_COUNT, FAILED, FETCHING, LockedBlock, REQUESTED, UNATTENDED, VALID, WRITTEN,
    },
};
use std::{io, sync::atomic::Ordering::*};
use types::PAGE_BYTES;

/// A slot at one moment. An operation on a snapshot does nothing if the slot has changed since,
/// so a late response cannot replace a newer write, and an eviction cannot discard one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotSnapshot {
    pub key: BlockKey,
    index: u32,
    sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotStatus {
    /// The host can produce the slot's content again in the same way.
    Clean,
    Written(Pin),
}

impl SlotSnapshot {
    /// Returns whether `next` follows this slot in both its file and the cache file, and in the
    /// same cluster, whose blocks all have different locks.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        (self.key.0 + 1, self.index + 1) == (next.key.0, next.index)
            && !next.key.0.is_multiple_of(CLUSTER_BLOCK_COUNT)
    }
}

impl LockedBlock<'_> {
    pub fn take_snapshot(&self, key: BlockKey, slot: &Slot) -> SlotSnapshot {
        SlotSnapshot {
            key,
            index: self.get_index(),
            sequence: slot.sequence.load(Relaxed),
        }
    }
}

impl BlockCache {
    pub(crate) fn lock_unchanged(
        &self,
        snapshot: SlotSnapshot,
    ) -> Result<Option<(LockedBlock<'_>, &Slot)>, LockTimeout> {
        let block = self.lock_block(snapshot.key)?;
        let slot = self.get_slot(snapshot.index);
        let is_unchanged =
            block.get_index() == snapshot.index && slot.sequence.load(Relaxed) == snapshot.sequence;
        Ok(is_unchanged.then_some((block, slot)))
    }

    /// Takes responsibility for filling a requested block or, with `is_speculative`, an absent one.
    /// The caller must choose the page's source afterwards.
    pub fn claim_block(
        &self,
        key: BlockKey,
        is_speculative: bool,
    ) -> Result<Option<SlotSnapshot>, LockTimeout> {
        let block = self.lock_block(key)?;
        let slot = match block.get_slot() {
            None if is_speculative => block.insert_slot(self.get_reserve_slot_count()),
            Some(slot) if is_speculative && slot.has_flag(FAILED) => {
                slot.change_state(REQUESTED);
                Some(slot)
            }
            slot => slot.filter(|slot| slot.has_flag(REQUESTED)),
        };
        Ok(slot.map(|slot| {
            slot.flags.fetch_and(!UNATTENDED, Relaxed);
            slot.flags.fetch_xor(REQUESTED | FETCHING, Relaxed);
            block.take_snapshot(key, slot)
        }))
    }

    /// Gives an absent block a slot for a speculative claim, if necessary from the first half of the
    /// reserve. Returns false if the host must evict first.
    pub fn reserve_slot(&self, key: BlockKey) -> Result<bool, LockTimeout> {
        let (block, reserve) = (self.lock_block(key)?, self.get_reserve_slot_count() / 2);
        Ok(block.get_slot().is_some()
            || self.get_free_slot_count() > reserve && block.insert_slot(reserve).is_some())
    }

    /// Copies a cached block. Returns false if it is absent, or cannot be read.
    pub fn copy_block(&self, key: BlockKey, page: &mut Page) -> Result<bool, LockTimeout> {
        let block = self.lock_block(key)?;
        let slot = block.get_slot().filter(|slot| slot.has_flag(VALID));
        Ok(slot.is_some_and(|slot| block.load_page(slot, page).is_ok()))
    }

    /// Counts a speculative claim.
    pub fn record_cause(&self, claim: SlotSnapshot, cause: FetchCause) {
        if let Ok(Some((_block, slot))) = self.lock_unchanged(claim) {
            self.count_request(slot, cause);
        }
    }

    /// Credits a claimed block with the reads that an earlier compute counted.
    pub fn seed_frequency(&self, claim: SlotSnapshot, frequency: u8) {
        if let Ok(Some((_block, slot))) = self.lock_unchanged(claim) {
            slot.record_reads(frequency);
        }
    }

    /// Completes a claim. `pin` applies if PostgreSQL later changes only the page's hint bits.
    pub fn fill_slot(
        &self,
        claim: SlotSnapshot,
        page: &Page,
        pin: Pin,
    ) -> Result<io::Result<()>, LockTimeout> {
        let locked = self.lock_unchanged(claim)?;
        Ok(locked.map_or(Ok(()), |(block, slot)| block.store_page(slot, page, pin, 0)))
    }

    /// Completes `claims`, each of which precedes the next, with the concatenated `pages` of the
    /// page service. The kernel serializes writes to one file, and one write of many pages holds
    /// that lock for far less time than many writes. Returns false, with no slot changed, if a
    /// claim is outdated or locked or the write fails; the caller then uses [`Self::fill_slot`].
    pub fn try_fill_adjacent_slots(&self, claims: &[SlotSnapshot], pages: &[u8]) -> bool {
        assert!(
            claims.is_sorted_by(SlotSnapshot::is_followed_by),
            "claims must be adjacent"
        );
        assert_eq!(pages.len(), claims.len() * PAGE_BYTES);
        let lock = |claim: &SlotSnapshot| self.lock_unchanged(*claim).ok().flatten();
        let Some(locked) = claims.iter().map(lock).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let first_index = claims.first().map_or(1, |claim| claim.index);
        if self.files.write_pages(first_index, pages).is_err() {
            return false;
        }
        for ((block, slot), page) in locked.into_iter().zip(pages.as_chunks().0) {
            block.mark_valid(slot, page, Pin::NONE, 0);
        }
        true
    }

    /// Adds an absent page that the host cannot produce again, as if PostgreSQL had written it.
    pub fn insert_only_copy(
        &self,
        key: BlockKey,
        page: &Page,
    ) -> Result<io::Result<()>, LockTimeout> {
        let block = self.lock_block(key)?;
        Ok(match block.get_slot().or_else(|| block.insert_slot(0)) {
            Some(slot) => block.store_page(slot, page, Pin::Permanent, WRITTEN),
            None => Err(io::ErrorKind::StorageFull.into()),
        })
    }

    /// Completes a claim, so that the process that waits for the block gets an I/O error.
    pub fn fail_slot(&self, claim: SlotSnapshot) -> Result<(), LockTimeout> {
        if let Some((_block, slot)) = self.lock_unchanged(claim)? {
            slot.change_state(FAILED);
        }
        Ok(())
    }

    /// The highest slot index in use. Indexes start at 1.
    pub fn get_last_slot_index(&self) -> u32 {
        self.get_header()
            .last_slot_index
            .load(SeqCst)
            .min(self.get_slot_count())
    }

    /// Returns `None` for a slot that is free or waits for the host.
    pub fn inspect_slot(
        &self,
        index: u32,
    ) -> Result<Option<(SlotSnapshot, SlotStatus)>, LockTimeout> {
        let slot = self.get_slot(index);
        let key = BlockKey(slot.key.load(Relaxed));
        let block = self.lock_block(key)?;
        if block.get_index() != index || !slot.has_flag(VALID | FAILED | UNATTENDED) {
            return Ok(None);
        }
        let status = if slot.has_flag(WRITTEN) {
            SlotStatus::Written(slot.get_pin())
        } else {
            SlotStatus::Clean
        };
        Ok(Some((block.take_snapshot(key, slot), status)))
    }

    /// Copies a written slot's page. Returns `None` if the slot has changed, or has no page.
    pub fn copy_slot(
        &self,
        snapshot: SlotSnapshot,
        page: &mut Page,
    ) -> Result<Option<io::Result<()>>, LockTimeout> {
        let locked = self.lock_unchanged(snapshot)?;
        let locked = locked.filter(|(_, slot)| slot.has_flag(VALID));
        Ok(locked.map(|(block, slot)| block.load_page(slot, page)))
    }

    /// Frees the slot unless it has changed. `on_eviction` runs before any process can miss.
    pub fn evict_slot(
        &self,
        snapshot: SlotSnapshot,
        on_eviction: impl FnOnce(),
    ) -> Result<bool, LockTimeout> {
        let Some((block, _)) = self.lock_unchanged(snapshot)? else {
            return Ok(false);
        };
        on_eviction();
        block.remove_slot();
        Ok(true)
    }

    /// Wakes the processes that wait for a free slot, and allows the next `Reclaim` message.
    pub fn announce_free_slots(&self) {
        let header = self.get_header();
        header.is_reclaim_requested.store(0, SeqCst);
        header.reclaim_count.fetch_add(1, SeqCst);
        wake_waiters(&header.reclaim_count);
    }

    /// Starts a new period, and returns the one that ended.
    pub fn advance_period(&self) -> u64 {
        self.get_header().period.fetch_add(1, SeqCst)
    }
}
