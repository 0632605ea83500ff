//! Reads of one shard of one branch, at ingested positions.

use crate::cursor::Cursor;
use crate::directory::{self, BUCKET_COUNT, ForkId};
use crate::record_index::ChunkReader;
use crate::{Error, Result, TemplateState, key};
use bytes::Bytes;
use layers::{Branch, LocalValue, MissPolicy};
use std::sync::Arc;
use types::{
    BlockRange, ClusterFormat, FileId, Fork, Key, LogPoint, Lsn, PAGE_BYTES, RelationId, ShardId,
    Timestamp,
};

/// The caller must wait until the branch and its ancestors have ingested the position of a read.
pub struct BranchReader {
    pub(crate) layers: Branch,
    pub(crate) template: Arc<TemplateState>,
    pub(crate) shard: ShardId,
    pub(crate) start: LogPoint,
    /// Decides what an ingester may store.
    pub(crate) format: ClusterFormat,
}

impl BranchReader {
    pub fn new(
        layers: Branch,
        template: Arc<TemplateState>,
        shard: ShardId,
        start: LogPoint,
        format: ClusterFormat,
    ) -> Self {
        Self {
            layers,
            template,
            shard,
            start,
            format,
        }
    }

    /// Returns the pages of `ranges`, concatenated. A block that the log never wrote is zeros.
    pub async fn read_pages(&self, ranges: &[BlockRange], lsn: Lsn) -> Result<Bytes> {
        self.read_pages_with_policy(ranges, lsn, MissPolicy::Download)
            .await
    }

    pub async fn read_pages_with_policy(
        &self,
        ranges: &[BlockRange],
        lsn: Lsn,
        policy: MissPolicy,
    ) -> Result<Bytes> {
        let keys = self.list_page_keys(ranges)?;
        let values = self.layers.read_with_policy(&keys, lsn, policy).await?;
        let mut pages: Vec<Bytes> = values.into_iter().map(Option::unwrap_or_default).collect();
        for page in &mut pages {
            match page.len() {
                0 => *page = Bytes::from_static(&[0; PAGE_BYTES]),
                PAGE_BYTES => {}
                length => return Err(Error::for_value("page", format!("{length} bytes"))),
            }
        }
        Ok(match &pages[..] {
            [page] => page.clone(),
            _ => pages.concat().into(),
        })
    }

    /// Like [`layers::Branch::read_local_value`]. The value is a whole page, or `None` for zeros.
    pub fn read_local_page(
        &self,
        file: FileId,
        block: u32,
        lsn: Lsn,
        may_block: bool,
    ) -> Option<LocalValue> {
        if ShardId::for_block(file, block, self.shard.count) != self.shard {
            return None;
        }
        let local =
            self.layers
                .read_local_value(key::build_page_key(file, block), lsn, may_block)?;
        match local.value.as_ref().map_or(0, Bytes::len) {
            0 => Some(LocalValue::default()),
            PAGE_BYTES => Some(local),
            _ => None,
        }
    }

    /// Returns, for each block of `ranges`, whether it has no version and no tombstone above `after`
    /// and at or below `lsn`.
    pub async fn find_unchanged_pages(
        &self,
        ranges: &[BlockRange],
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<bool>> {
        let keys = self.list_page_keys(ranges)?;
        Ok(self.layers.find_unchanged_keys(&keys, after, lsn).await?)
    }

    fn list_page_keys(&self, ranges: &[BlockRange]) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        for range in ranges {
            let shard = self.shard;
            let is_owned = |block| ShardId::for_block(range.file, block, shard.count) == shard;
            let blocks = range
                .first_block
                .checked_add(range.block_count)
                .map(|end| range.first_block..end)
                .filter(|blocks| blocks.clone().all(is_owned))
                .ok_or_else(|| {
                    Error::InvalidRequest(format!("{range:?} is outside shard {shard}"))
                })?;
            keys.extend(blocks.map(|block| key::build_page_key(range.file, block)));
        }
        Ok(keys)
    }

    pub(crate) async fn read_directory_buckets(&self, lsn: Lsn) -> Result<Vec<Bytes>> {
        let keys: Vec<Key> = (0..BUCKET_COUNT).map(directory::build_bucket_key).collect();
        self.read_values(&keys, lsn).await
    }

    /// Returns every fork and its size, in no particular order.
    pub(crate) async fn read_directory(&self, lsn: Lsn) -> Result<Vec<(ForkId, u32)>> {
        let mut forks = Vec::new();
        for bucket in self.read_directory_buckets(lsn).await? {
            forks.extend(directory::decode_bucket(&bucket)?);
        }
        Ok(forks)
    }

    /// Returns the size of the main fork of `file`, or 0 if it does not exist at `lsn`.
    pub(crate) async fn read_block_count(&self, file: RelationId, lsn: Lsn) -> Result<u32> {
        let key = directory::build_bucket_key(directory::get_bucket_index(file));
        let forks = directory::decode_bucket(&self.read_value(key, lsn).await?)?;
        let size = forks.iter().find(|(fork, _)| *fork == (file, Fork::Main));
        Ok(size.map_or(0, |(_, block_count)| *block_count))
    }

    /// Returns the end of the last record that ends at or before `lsn`. Only shard 0 can answer.
    pub async fn find_boundary(&self, lsn: Lsn) -> Result<LogPoint> {
        Ok(self.read_cursor(lsn).await?.point)
    }

    /// Returns the start of the last shutdown checkpoint before `lsn`. Only shard 0 can answer.
    pub async fn find_shutdown_checkpoint(&self, lsn: Lsn) -> Result<Lsn> {
        Ok(self.read_cursor(lsn).await?.counters.shutdown_lsn)
    }

    pub(crate) async fn read_cursor(&self, lsn: Lsn) -> Result<Cursor> {
        let chunk = self.layers.read_append_image(key::RECORD_INDEX, lsn);
        ChunkReader::new(&chunk.await?.unwrap_or_default())?.replay_through(lsn, Timestamp::MAX)
    }

    /// A key without a value yields no bytes.
    pub(crate) async fn read_values(&self, keys: &[Key], lsn: Lsn) -> Result<Vec<Bytes>> {
        let values = self.layers.read_values(keys, lsn).await?;
        Ok(values.into_iter().map(Option::unwrap_or_default).collect())
    }

    pub(crate) async fn read_value(&self, key: Key, lsn: Lsn) -> Result<Bytes> {
        Ok(self.read_values(&[key], lsn).await?.swap_remove(0))
    }
}
