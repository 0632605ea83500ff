//! Starts downloads that later requests will need. They hold no lease, and their errors are ignored.

use crate::branch::Branch;
use types::{BlockRange, FileId, Lsn};

impl Branch {
    /// `lsn` must be readable.
    pub fn start_boot_prefetch(&self, lsn: Lsn) {
        let reader = self.reader.clone();
        tokio::spawn(async move { reader.prefetch_boot_keys(lsn).await });
    }

    /// Also prepares for the first query, which on a restored copy reads pages of a past state.
    pub fn start_restore_prefetch(&self, lsn: Lsn) {
        self.start_boot_prefetch(lsn);
        let reader = self.reader.clone();
        tokio::spawn(async move { reader.prefetch_index_roots(lsn).await });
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
