//! The handlers of `ListEvents` and `GetActivity`.

pub(crate) mod traces;

use crate::branch::{Branch, BranchLease};
use crate::changes::LineageLog;
use crate::registry::BranchRegistry;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, try_join_all};
use pg_ingest::PageSource;
use rpc::lineage::{GetActivity, ListEvents};
use rpc::page::{GetPages, OpenBranch};
use std::sync::Arc;
use types::history::{Activity, EventPage};
use types::{BlockRange, BranchSpec, FileId, Lsn, PAGE_BYTES, ShardId};

pub(crate) async fn list_events(
    registry: Arc<BranchRegistry>,
    request: ListEvents,
) -> rpc::Result<EventPage> {
    let ListEvents {
        spec,
        through_lsn,
        filter,
    } = request;
    let branch = open_first_shard(&registry, &spec, through_lsn).await?;
    let pages = ShardedPages {
        branch: &branch,
        spec: &spec,
    };
    let shards = pages.iter_shards().skip(1).map(async |shard| {
        let request = OpenBranch {
            spec: spec.clone(),
            shard,
        };
        registry
            .node
            .client
            .send_request(pages.get_address(shard), &request)
            .await
    });
    try_join_all(shards.collect::<Vec<_>>()).await?;
    let _permits = registry
        .listing_queue
        .acquire_permits(spec.log.key.tenant)
        .await?;
    let log = LineageLog(&branch);
    branch
        .run_with_rebuild(|| {
            branch
                .reader
                .list_events(&filter, through_lsn, &pages, &log)
        })
        .await
}

pub(crate) async fn get_activity(
    registry: Arc<BranchRegistry>,
    request: GetActivity,
) -> rpc::Result<Activity> {
    let GetActivity {
        spec,
        through_lsn,
        since,
        until,
        interval_count_max,
    } = request;
    let branch = open_first_shard(&registry, &spec, through_lsn).await?;
    let log = LineageLog(&branch);
    branch
        .run_with_rebuild(|| {
            branch
                .reader
                .read_activity(since, until, interval_count_max, through_lsn, &log)
        })
        .await
}

pub(crate) async fn open_first_shard(
    registry: &Arc<BranchRegistry>,
    spec: &BranchSpec,
    lsn: Lsn,
) -> rpc::Result<BranchLease> {
    let shard = ShardId {
        index: 0,
        count: spec.page_shards.len() as u8,
    };
    let branch = registry.open_branch(spec, shard).await?;
    branch.wait_until_readable(lsn).await?;
    Ok(branch)
}

/// Reads shard 0's blocks from `branch`, and the others from their page nodes.
struct ShardedPages<'a> {
    branch: &'a Branch,
    spec: &'a BranchSpec,
}

impl ShardedPages<'_> {
    fn iter_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let count = self.branch.identity.shard.count;
        (0..count).map(move |index| ShardId { index, count })
    }

    fn get_address(&self, shard: ShardId) -> &str {
        &self.spec.page_shards[usize::from(shard.index)].node.address
    }

    async fn read_from_shard(
        &self,
        shard: ShardId,
        ranges: Vec<BlockRange>,
        lsn: Lsn,
    ) -> pg_ingest::Result<Bytes> {
        if shard.index == 0 {
            return self.branch.reader.read_pages(&ranges, lsn).await;
        }
        let request = GetPages {
            key: self.branch.identity.key,
            shard,
            lsn,
            ranges,
            pages_per_second_max: None,
            is_cache_only: false,
            hints: None,
        };
        let response = self
            .branch
            .registry
            .node
            .client
            .send_request(self.get_address(shard), &request)
            .await;
        response.map_err(|error| layers::Error::Unavailable(error.to_string()).into())
    }
}

impl PageSource for ShardedPages<'_> {
    fn read_blocks<'a>(
        &'a self,
        file: FileId,
        blocks: &'a [u32],
        lsn: Lsn,
    ) -> BoxFuture<'a, pg_ingest::Result<Vec<Bytes>>> {
        let get_shard =
            move |block: &u32| ShardId::for_block(file, *block, self.branch.identity.shard.count);
        let reads: Vec<_> = blocks
            .chunk_by(|left, right| get_shard(left) == get_shard(right))
            .map(|blocks| {
                let ranges = blocks.iter().map(|&first_block| BlockRange {
                    file,
                    first_block,
                    block_count: 1,
                });
                self.read_from_shard(get_shard(&blocks[0]), ranges.collect(), lsn)
            })
            .collect();
        let read = async move {
            let parts = try_join_all(reads).await?;
            let pages = parts
                .iter()
                .flat_map(|part| part.chunks(PAGE_BYTES).map(|page| part.slice_ref(page)));
            Ok(pages.collect())
        };
        read.boxed()
    }
}
