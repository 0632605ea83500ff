//! The keys that PostgreSQL is about to read one at a time, so that they are downloaded together.

use crate::databases::GLOBAL_DATABASE;
use crate::directory::{self, BUCKET_COUNT};
use crate::{BranchReader, Result, key};
use futures::future::join_all;
use std::cmp::Reverse;
use types::{FileId, Fork, Key, Lsn, Slru};

/// `template1` and `template0`, to which no client connects, have lower OIDs.
const FIRST_CONNECTABLE_DATABASE: u32 = pg_abi::PostgresDbOid;
/// A start reads the catalogs' oldest rows and their newest. This covers both in most databases.
const CATALOG_GROWTH_BLOCK_COUNT: u32 = 128;
/// In `pg_xact`, the status of 4 million transactions.
const SLRU_GROUP_PAGE_COUNT: u32 = 128;
const FIRST_USER_FILE_NUMBER: u32 = pg_abi::FirstNormalObjectId;
const PREFETCHED_RELATIONS_MAX: usize = 32;
/// The inner pages below a root, up to an index of about 4 million integer keys.
const PREFETCHED_CHILDREN_MAX: usize = 32;

const PAGE_LOWER_OFFSET: usize = pg_abi::offsets::PAGE_LOWER;
const PAGE_HEADER_BYTES: usize = pg_abi::offsets::PAGE_LINE_POINTERS;
const ITEM_OFFSET_MASK: u32 = 0x7fff;
const BTREE_MAGIC: u32 = pg_abi::BTREE_MAGIC;
const BTREE_FAST_ROOT_OFFSET: usize = pg_abi::metapage_offset_of!(BTMetaPageData, btm_fastroot);

fn read_u32(page: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*page.get(offset..)?.first_chunk()?))
}

/// Returns the block at which searches start, and its level, if `page` is a B-tree's metapage.
fn find_btree_root(page: &[u8]) -> Option<(u32, u32)> {
    let root = read_u32(page, BTREE_FAST_ROOT_OFFSET)?;
    let level = read_u32(page, BTREE_FAST_ROOT_OFFSET + 4)?;
    (read_u32(page, PAGE_HEADER_BYTES)? == BTREE_MAGIC).then_some((root, level))
}

/// Each tuple of an inner page starts with its child's block number, the high half first.
fn list_btree_children(page: &[u8]) -> Option<Vec<u32>> {
    let lower = usize::from(read_u32(page, PAGE_LOWER_OFFSET)? as u16);
    let read_child = |item_offset| {
        let tuple_offset = read_u32(page, item_offset)? & ITEM_OFFSET_MASK;
        Some(read_u32(page, tuple_offset as usize)?.rotate_left(16))
    };
    (PAGE_HEADER_BYTES..lower)
        .step_by(4)
        .map(read_child)
        .collect()
}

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
            let (page, _) = Slru::TransactionStatus.locate_entry(next_xid);
            self.prefetch_slru_pages(Slru::TransactionStatus, page, lsn)
                .await;
            Ok(())
        };
        tokio::join!(self.layers.prefetch_ranges(&ranges, lsn), prefetch_statuses).1
    }

    /// Downloads the upper levels of the largest B-trees, through which a first query descends.
    pub async fn prefetch_index_roots(&self, lsn: Lsn) -> Result<()> {
        let mut forks = self.read_directory(lsn).await?;
        forks.retain(|((relation, fork), _)| {
            *fork == Fork::Main && relation.file_number >= FIRST_USER_FILE_NUMBER
        });
        forks.sort_unstable_by_key(|(_, block_count)| Reverse(*block_count));
        let largest = forks.iter().take(PREFETCHED_RELATIONS_MAX);
        let files = largest.map(|((relation, fork), _)| FileId::Relation(*relation, *fork));
        let results = join_all(files.map(|file| self.prefetch_index_root(file, lsn))).await;
        results.into_iter().collect()
    }

    /// Does nothing but read the first page unless `file` is a B-tree. Another shard's pages are
    /// absent or outdated here, which only makes the prefetch useless.
    async fn prefetch_index_root(&self, file: FileId, lsn: Lsn) -> Result<()> {
        let read_page = |block| self.read_value(key::build_page_key(file, block), lsn);
        if let Some((root, level)) = find_btree_root(&read_page(0).await?) {
            let page = read_page(root).await?;
            let children = list_btree_children(&page).filter(|_| level > 1);
            if let Some(children) = children.filter(|it| it.len() <= PREFETCHED_CHILDREN_MAX) {
                let keys = children
                    .iter()
                    .map(|block| key::build_page_key(file, *block));
                let ranges: Vec<_> = keys.map(|key| key..=key).collect();
                self.layers.prefetch_ranges(&ranges, lsn).await;
            }
        }
        Ok(())
    }

    /// Downloads the pages around `page`. A page's tuples name transactions from a wide range.
    pub async fn prefetch_slru_pages(&self, slru: Slru, page: u32, lsn: Lsn) {
        let radius = SLRU_GROUP_PAGE_COUNT / 2;
        let pages = page.saturating_sub(radius)..page.saturating_add(radius);
        let range = key::build_page_range(FileId::Slru(slru), pages);
        self.layers.prefetch_ranges(&[range], lsn).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_children_and_rejects_offsets_outside_the_page() {
        let mut page = vec![0; 128];
        page[PAGE_LOWER_OFFSET] = 32;
        (page[24], page[28]) = (100, 108);
        page[100..104].copy_from_slice(&[1, 0, 2, 0]);
        page[108..112].copy_from_slice(&[0, 0, 7, 0]);
        assert_eq!(list_btree_children(&page), Some(vec![0x1_0002, 7]));
        assert_eq!(find_btree_root(&page), None);
        page[28] = 126;
        assert_eq!(list_btree_children(&page), None);
        assert_eq!(list_btree_children(&[]), None);
    }
}
