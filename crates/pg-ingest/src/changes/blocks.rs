//! Finds the blocks of a table whose visible rows can differ between two positions.

use super::collector::Collector;
use super::{ChangeIndex, LogSource};
use crate::slru::TransactionStatus;
use crate::{BranchReader, Error, Result, key};
use std::ops::Range;
use types::changes::{Operation, merge_block_ranges};
use types::{FileId, Fork, Lsn, RelationId, Slru};

const ALL_BLOCKS: Range<u32> = 0..u32::MAX;

impl BranchReader {
    /// Returns this shard's part of the blocks that the commits after the record boundary `after`
    /// and up to the ingested position `lsn` may have changed.
    pub async fn list_changed_blocks(
        &self,
        relation: RelationId,
        after: Lsn,
        lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<Vec<Range<u32>>> {
        let file = FileId::Relation(relation, Fork::Main);
        let mut ranges = self.list_written_blocks(file, after, lsn).await?;
        if self.shard.index != 0 || ranges == [ALL_BLOCKS] {
            return Ok(ranges);
        }
        // A commit changes no page, so a transaction that was open at `after` has earlier blocks.
        let index = ChangeIndex::new(self, log, lsn);
        let mut collector = Collector::new(Some(&[relation]));
        collector.add_open_transactions(after, self.list_spanning_xids(after, lsn).await?);
        match index.add_earlier_changes(&mut collector).await {
            Err(Error::TransactionExpired(_) | Error::LimitExceeded(_)) => ranges.push(ALL_BLOCKS),
            result => result?,
        }
        let commits = collector.build_change_set().commits;
        for change in commits.iter().flat_map(|commit| &commit.changes) {
            ranges.push(change.first.block..change.first.block + 1);
            if let Operation::Update(new) = change.operation {
                ranges.push(new.block..new.block + 1);
            }
        }
        Ok(merge_block_ranges(ranges))
    }

    async fn list_written_blocks(
        &self,
        file: FileId,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<Range<u32>>> {
        let keys = key::build_page_range(file, ALL_BLOCKS);
        let ranges = self.layers.list_changed_keys(keys, after, lsn).await?;
        let ranges = ranges.into_iter();
        Ok(ranges
            .map(|keys| keys.start().0 as u32..keys.end().0 as u32 + 1)
            .collect())
    }

    /// Returns the transactions and subtransactions that were open at `after`, and whose status
    /// at `lsn` is committed or no longer stored.
    async fn list_spanning_xids(&self, after: Lsn, lsn: Lsn) -> Result<Vec<u64>> {
        let slru = Slru::TransactionStatus;
        let (cursor, written_pages) = tokio::try_join!(
            self.read_cursor(after),
            self.list_written_blocks(FileId::Slru(slru), after, lsn)
        )?;
        let end_xid = cursor.counters.next_full_xid;
        let xid_count = (end_xid as u32).wrapping_sub(cursor.counters.oldest_xid);
        let first_xid = end_xid.saturating_sub(xid_count.into());
        let xids_per_page = u64::from(slru.locate_entry(u32::MAX).1) + 1;
        let mut xids = Vec::new();
        for page_index in first_xid / xids_per_page..=end_xid / xids_per_page {
            let page_xid = page_index * xids_per_page;
            let (page_number, _) = slru.locate_entry(page_xid as u32);
            if !written_pages
                .iter()
                .any(|pages| pages.contains(&page_number))
            {
                continue;
            }
            let key = key::build_slru_key(slru, page_number);
            let (old, new) =
                tokio::try_join!(self.read_value(key, after), self.read_value(key, lsn))?;
            let page_xids = page_xid.max(first_xid)..end_xid.min(page_xid + xids_per_page);
            xids.extend(page_xids.filter(|xid| {
                let read_status =
                    |page| TransactionStatus::read_entry(page, (xid - page_xid) as u32);
                read_status(&old).is_none()
                    && (new.is_empty() || read_status(&new) == Some(TransactionStatus::Committed))
            }));
        }
        Ok(xids)
    }
}
