//! Pages that were written to the cache files before their compute started.
//!
//! **Invariant:** such a page may be outdated, so its slot starts as `FAILED`, which no process reads.
//! Only the host's confirmation makes it `VALID`, and any other use of the block voids that.

use crate::{
    BlockCache, BlockKey, CacheFiles, LockTimeout, Page, SlotSnapshot,
    page::get_logged_version,
    slots::{FAILED, VALID},
};
use std::{io, sync::atomic::Ordering::Relaxed};

/// What a `VALID` slot records about its page.
#[derive(Clone, Copy, Debug)]
pub struct PageDigest {
    checksum: u32,
    logged_version: u64,
}

impl CacheFiles {
    /// `page_index` counts from 0, as the argument of [`BlockCache::reserve_preloaded_slots`] does.
    pub fn preload_page(&self, page_index: u32, page: &Page) -> io::Result<PageDigest> {
        self.write_pages(page_index + 1, page)?;
        Ok(PageDigest {
            checksum: crc_fast::crc32_iscsi(page),
            logged_version: get_logged_version(page),
        })
    }
}

impl BlockCache {
    /// Gives each preloaded page, in order, to its element of `keys`, and frees the pages without one.
    /// No slot may be in use, and no other thread may use the cache.
    pub fn reserve_preloaded_slots(&self, keys: &[Option<BlockKey>]) -> Vec<Option<SlotSnapshot>> {
        assert_eq!(self.get_last_slot_index(), 0, "the cache must be unused");
        let mut unused_indexes = Vec::new();
        let reserve_slot = |key: &Option<BlockKey>| {
            let reservation = key.and_then(|key| {
                let block = self.lock_block(key).ok()?;
                let slot = block.get_slot().is_none().then(|| block.insert_slot(0))??;
                slot.change_state(FAILED);
                Some(block.take_snapshot(key, slot))
            });
            if reservation.is_none() {
                unused_indexes.extend(self.allocate_slot(0));
            }
            reservation
        };
        let reservations = keys.iter().map(reserve_slot).collect();
        for index in unused_indexes {
            self.free_slot(index);
        }
        reservations
    }

    /// Makes a preloaded page readable. The caller must know that it was current when the slot was
    /// reserved. Returns false if the block has been used since.
    pub fn confirm_preloaded_slot(
        &self,
        reservation: SlotSnapshot,
        digest: PageDigest,
        frequency: u8,
    ) -> Result<bool, LockTimeout> {
        let Some((_block, slot)) = self.lock_unchanged(reservation)? else {
            return Ok(false);
        };
        slot.checksum.store(digest.checksum, Relaxed);
        slot.logged_version.store(digest.logged_version, Relaxed);
        slot.period.store(0, Relaxed);
        slot.change_state(VALID);
        slot.record_reads(frequency);
        Ok(true)
    }
}
