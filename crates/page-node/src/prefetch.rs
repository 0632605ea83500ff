//! Starts downloads that later requests will need. They hold no lease, and their errors are ignored.

use crate::branch::Branch;
use types::{BlockRange, FileId, Lsn};

/// The restores of a burst share most blocks, and prefetching for all at once would occupy every core.
pub(crate) const RESTORE_PREFETCHES_MAX: usize = 4;

impl Branch {
    /// `lsn` must be readable.
    pub fn start_boot_prefetch(&self, lsn: Lsn) {
        let reader = self.reader.clone();
        tokio::spawn(async move { reader.prefetch_boot_keys(lsn).await });
    }

    /// Also prepares for the first query, which on a restored copy reads pages of a past state.
    pub fn start_restore_prefetch(&self, lsn: Lsn) {
        let Ok(permit) = self
            .registry
            .restore_prefetch_permits
            .clone()
            .try_acquire_owned()
        else {
            return;
        };
        let reader = self.reader.clone();
        tokio::spawn(async move {
            let _ = tokio::join!(
                reader.prefetch_boot_keys(lsn),
                reader.prefetch_index_roots(lsn)
            );
            drop(permit);
        });
    }

    /// Prefetches around the SLRU pages among `ranges`. `lsn` must be readable.
    pub fn start_slru_prefetch(&self, ranges: &[BlockRange], lsn: Lsn) {
        for range in ranges {
            if let FileId::Slru(slru) = range.file {
                let (reader, page) = (self.reader.clone(), range.first_block);
                tokio::spawn(async move { reader.prefetch_slru_pages(slru, page, lsn).await });
            }
        }
    }
}
