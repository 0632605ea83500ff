//! Requests about blocks, which are divided between the shards.

use crate::hedging::CallKind;
use crate::{PageReader, SMALL_READ_BLOCKS_MAX, get_address, list_shards};
use bytes::Bytes;
use futures::future::try_join_all;
use rpc::ErrorKind;
use rpc::page::{FindUnchangedPages, GetPages, HintRequest};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use types::{BlockRange, ComputeSpec, FileId, Lsn, PAGE_BYTES, ShardId};

pub enum CachedRead {
    /// The pages, concatenated.
    Hit(Bytes),
    /// A page node would have to wait for the object store for one of the pages.
    Miss,
}

/// Divides the tenant's read limit between its page nodes.
fn get_node_read_rate(spec: &ComputeSpec) -> Option<u64> {
    let rate = spec.settings.page_reads_per_second?;
    let nodes: BTreeSet<_> = list_shards(spec)
        .map(|shard| get_address(spec, shard))
        .collect();
    Some(rate / nodes.len() as u64)
}

impl PageReader {
    pub fn get_shard(&self, file: FileId, block: u32) -> ShardId {
        ShardId::for_block(
            file,
            block,
            self.spec.borrow().branch.page_shards.len() as u8,
        )
    }

    /// Returns the pages of `blocks`, concatenated.
    pub async fn read_pages(&self, blocks: &[(FileId, u32)]) -> rpc::Result<Bytes> {
        match self.request_pages(blocks, false).await? {
            CachedRead::Hit(pages) => Ok(pages),
            CachedRead::Miss => unreachable!("only a request with is_cache_only can miss"),
        }
    }

    /// Like `read_pages`, but lets a page node decline instead of waiting for the object store.
    pub async fn read_cached_pages(&self, blocks: &[(FileId, u32)]) -> rpc::Result<CachedRead> {
        self.request_pages(blocks, true).await
    }

    async fn request_pages(
        &self,
        blocks: &[(FileId, u32)],
        is_cache_only: bool,
    ) -> rpc::Result<CachedRead> {
        self.retry_call(|spec| async move {
            let indexes_by_shard = group_by_shard(&spec, blocks);
            let reads = indexes_by_shard.iter().map(|(shard, indexes)| {
                let ranges = merge_into_ranges(indexes.iter().map(|index| blocks[*index]));
                self.read_from_shard(&spec, *shard, ranges, is_cache_only)
            });
            let mut responses = try_join_all(reads).await?;
            if responses.len() == 1 {
                return Ok(responses.remove(0));
            }
            let mut pages = vec![&[][..]; blocks.len()];
            for (indexes, response) in indexes_by_shard.values().zip(&responses) {
                let CachedRead::Hit(response) = response else {
                    return Ok(CachedRead::Miss);
                };
                for (index, page) in indexes.iter().zip(response.chunks(PAGE_BYTES)) {
                    pages[*index] = page;
                }
            }
            Ok(CachedRead::Hit(pages.concat().into()))
        })
        .await
    }

    /// Returns the indexes of those of `blocks` that are the same at `after` and at `lsn`.
    pub async fn find_unchanged_pages(
        &self,
        blocks: &[(FileId, u32)],
        after: Lsn,
        lsn: Lsn,
    ) -> rpc::Result<Vec<usize>> {
        let search_shard = |spec: Arc<ComputeSpec>, shard, indexes: Vec<usize>| async move {
            let request = FindUnchangedPages {
                key: self.key,
                shard,
                after,
                lsn,
                ranges: merge_into_ranges(indexes.iter().map(|index| blocks[*index])),
            };
            let flags = self.call_shard(
                &self.clients.bulk,
                &spec,
                shard,
                CallKind::BulkRead,
                &request,
            );
            let flags = flags.await?.into_iter().zip(indexes);
            let unchanged = flags.filter_map(|(is_unchanged, index)| is_unchanged.then_some(index));
            rpc::Result::Ok(Vec::from_iter(unchanged))
        };
        self.retry_call(|spec| async move {
            let groups = group_by_shard(&spec, blocks).into_iter();
            let searches =
                groups.map(|(shard, indexes)| search_shard(spec.clone(), shard, indexes));
            Ok(try_join_all(searches).await?.concat())
        })
        .await
    }

    async fn read_from_shard(
        &self,
        spec: &ComputeSpec,
        shard: ShardId,
        ranges: Vec<BlockRange>,
        is_cache_only: bool,
    ) -> rpc::Result<CachedRead> {
        let block_count: u32 = ranges.iter().map(|range| range.block_count).sum();
        let first_shard = ShardId { index: 0, ..shard };
        let hints = HintRequest {
            ended: self.position.ended_transactions.lock().clone(),
            boot_lsn: self.position.boot_lsn,
            first_shard_address: (shard.index > 0).then(|| get_address(spec, first_shard).into()),
        };
        let blocks = ranges.iter().flat_map(|range| {
            (0..range.block_count).map(|offset| (range.file, range.first_block + offset))
        });
        let request = GetPages {
            key: self.key,
            shard,
            lsn: self.position.choose_request_lsn(blocks),
            ranges,
            pages_per_second_max: get_node_read_rate(spec),
            hints: Some(hints),
            // A declined read would count twice toward the limit.
            is_cache_only: is_cache_only && spec.settings.page_reads_per_second.is_none(),
        };
        let is_small = block_count as usize <= SMALL_READ_BLOCKS_MAX;
        let token = (!is_small).then(|| self.bulk_read_token.clone());
        let client = match &token {
            None => &self.clients.small,
            // A single read is no scan, and must not wait behind another tenant's.
            Some(token) if Arc::strong_count(token) > 2 && self.pacer.lock().has_rate() => {
                &self.clients.paced_bulk
            }
            Some(_) => &self.clients.bulk,
        };
        let kind = match request.pages_per_second_max {
            Some(_) => CallKind::ThrottledRead,
            None if is_small => CallKind::SmallRead,
            None => CallKind::BulkRead,
        };
        let response = self.call_shard(client, spec, shard, kind, &request).await?;
        if request.is_cache_only && response.is_empty() {
            return Ok(CachedRead::Miss);
        }
        if response.len() != block_count as usize * PAGE_BYTES {
            let message = format!("got {} bytes for {block_count} blocks", response.len());
            return Err(ErrorKind::Corrupt.with_message(message));
        }
        Ok(CachedRead::Hit(response))
    }
}

/// Returns the indexes of each shard's elements of `blocks`.
fn group_by_shard(spec: &ComputeSpec, blocks: &[(FileId, u32)]) -> BTreeMap<ShardId, Vec<usize>> {
    let shard_count = spec.branch.page_shards.len() as u8;
    let mut indexes_by_shard = BTreeMap::<_, Vec<_>>::new();
    for (index, (file, block)) in blocks.iter().enumerate() {
        let shard = ShardId::for_block(*file, *block, shard_count);
        indexes_by_shard.entry(shard).or_default().push(index);
    }
    indexes_by_shard
}

fn merge_into_ranges(blocks: impl Iterator<Item = (FileId, u32)>) -> Vec<BlockRange> {
    let mut ranges = Vec::<BlockRange>::new();
    for (file, block) in blocks {
        match ranges.last_mut() {
            Some(last) if last.file == file && last.first_block + last.block_count == block => {
                last.block_count += 1;
            }
            _ => ranges.push(BlockRange {
                file,
                first_block: block,
                block_count: 1,
            }),
        }
    }
    ranges
}
