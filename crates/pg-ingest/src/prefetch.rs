//! The keys that PostgreSQL is about to read one at a time, so that they are downloaded together.

use crate::databases::GLOBAL_DATABASE;
use crate::directory::{self, BUCKET_COUNT};
use crate::{BranchReader, Result, key, slru};
use types::{FileId, Fork, Key, Lsn, Slru};

/// `template1` and `template0`, to which no client connects, have lower OIDs.
const FIRST_CONNECTABLE_DATABASE: u32 = 5;
/// A start reads the catalogs' oldest rows and their newest. This covers both in most databases.
const CATALOG_GROWTH_BLOCK_COUNT: u32 = 128;
/// In `pg_xact`, the status of 4 million transactions.
const SLRU_GROUP_PAGE_COUNT: u32 = 128;

impl BranchReader {
    /// Downloads the boot state at `lsn`, the system catalogs, and the newest part of `pg_xact`.
    pub async fn prefetch_boot_keys(&self, lsn: Lsn) -> Result<()> {
        let mut ranges = vec![Key(0)..=key::RECORD_INDEX];
        for bucket_key in (0..BUCKET_COUNT).map(directory::build_bucket_key) {
            let bucket = self.template.get_value(bucket_key).cloned();
            for ((relation, fork), block_count) in
                directory::decode_bucket(&bucket.unwrap_or_default())?
            {
                let is_connectable = relation.database == GLOBAL_DATABASE
                    || relation.database >= FIRST_CONNECTABLE_DATABASE;
                if is_connectable && fork == Fork::Main {
                    let blocks = 0..block_count + CATALOG_GROWTH_BLOCK_COUNT;
                    ranges.push(key::build_page_range(
                        FileId::Relation(relation, fork),
                        blocks,
                    ));
                }
            }
        }
        let prefetch_statuses = async {
            let next_xid = self.read_cursor(lsn).await?.counters.next_full_xid as u32;
            let (page, _) = slru::locate_entry(Slru::TransactionStatus, next_xid);
            self.prefetch_slru_pages(Slru::TransactionStatus, page, lsn)
                .await;
            Ok(())
        };
        tokio::join!(self.layers.prefetch(&ranges, lsn), prefetch_statuses).1
    }

    /// Downloads the pages around `page`. Pages from the log have no hint bits, so a scan of a copy
    /// looks up the status of every row's transaction.
    pub async fn prefetch_slru_pages(&self, slru: Slru, page: u32, lsn: Lsn) {
        let radius = SLRU_GROUP_PAGE_COUNT / 2;
        let pages = page.saturating_sub(radius)..page.saturating_add(radius);
        let range = key::build_page_range(FileId::Slru(slru), pages);
        self.layers.prefetch(&[range], lsn).await;
    }
}
