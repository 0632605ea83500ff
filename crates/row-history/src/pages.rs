//! Sends each request to the shards that have its pages.

use crate::Result;
use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use page_trace::{
    Outcome, StableRange, WatchedRelations,
    btree::LeafTrace,
    heap::{HeapTrace, ValueFilter, Writer},
};
use pg_session::Session;
use rpc::lineage::ResolveChanges;
use rpc::traces::{FindOutcomes, FindStableRange, ReadPastPages, TraceHeap, TraceLeaf, TraceScope};
use std::{collections::BTreeMap, ops::Range};
use types::changes::{ChangeQuery, Commit, CommitSelection};
use types::{BranchSpec, FileId, Fork, LogPoint, Lsn, NodeAddress, RelationId, ShardId};

pub trait Services: Sync {
    fn call_page_node<'a, R: rpc::Request>(
        &'a self,
        node: &'a NodeAddress,
        request: R,
    ) -> BoxFuture<'a, Result<R::Response>>;

    /// Returns a service session on a snapshot at `lsn`, in which [`crate::SETUP_STATEMENTS`] have run.
    fn open_snapshot(&self, lsn: Lsn) -> BoxFuture<'_, Result<Session>>;
}

/// A lineage's pages up to the committed position `head_lsn`.
pub struct Pages<'a, S> {
    pub services: &'a S,
    pub spec: BranchSpec,
    pub head_lsn: Lsn,
}

impl<S: Services> Pages<'_, S> {
    fn count_shards(&self) -> u8 {
        self.spec.page_shards.len() as u8
    }

    fn find_shard(&self, file: RelationId, block: u32) -> u8 {
        ShardId::for_block(
            FileId::Relation(file, Fork::Main),
            block,
            self.count_shards(),
        )
        .index
    }

    fn group_blocks(&self, file: RelationId, blocks: &[u32]) -> BTreeMap<u8, Vec<u32>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &block in blocks {
            groups
                .entry(self.find_shard(file, block))
                .or_default()
                .push(block);
        }
        groups
    }

    fn call_shard<R: rpc::Request>(
        &self,
        index: u8,
        build_request: impl FnOnce(TraceScope) -> R,
    ) -> BoxFuture<'_, Result<R::Response>> {
        let count = self.count_shards();
        let request = build_request(TraceScope {
            spec: self.spec.clone(),
            shard: ShardId { index, count },
            head_lsn: self.head_lsn,
        });
        let node = &self.spec.page_shards[usize::from(index)].node;
        self.services.call_page_node(node, request)
    }

    pub(crate) async fn read_pages(
        &self,
        file: RelationId,
        blocks: &[u32],
        lsn: Lsn,
    ) -> Result<BTreeMap<u32, Bytes>> {
        let groups = self.group_blocks(file, blocks);
        let calls = Vec::from_iter(groups.clone().into_iter().map(|(shard, blocks)| {
            self.call_shard(shard, |scope| ReadPastPages {
                scope,
                file,
                blocks,
                lsn,
            })
        }));
        let pages = try_join_all(calls).await?.concat();
        Ok(groups.into_values().flatten().zip(pages).collect())
    }

    pub(crate) async fn read_page(&self, file: RelationId, block: u32, lsn: Lsn) -> Result<Bytes> {
        let mut pages = self.read_pages(file, &[block], lsn).await?;
        Ok(pages.remove(&block).unwrap_or_default())
    }

    /// Returns the changes of `files` by the commit that ends at `lsn`. The first shard has the change index.
    pub(crate) async fn read_commit(&self, lsn: Lsn, files: Vec<RelationId>) -> Result<Commit> {
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![lsn]),
            relations: Some(files),
        };
        let build_request = |scope: TraceScope| ResolveChanges {
            spec: scope.spec,
            through_lsn: scope.head_lsn,
            query,
        };
        let commit = self.call_shard(0, build_request).await?.commits.pop();
        Ok(commit.unwrap_or_default())
    }

    pub(crate) async fn trace_leaf(
        &self,
        file: RelationId,
        block: u32,
        lsns: Range<Lsn>,
    ) -> Result<LeafTrace> {
        let build_request = |scope| TraceLeaf {
            scope,
            file,
            block,
            lsns,
        };
        self.call_shard(self.find_shard(file, block), build_request)
            .await
    }

    /// Without `blocks`, traces the whole file.
    pub(crate) async fn trace_heap(
        &self,
        file: RelationId,
        blocks: Option<&[u32]>,
        lsns: Range<Lsn>,
        filter: Option<&ValueFilter>,
        tuple_bytes_max: usize,
    ) -> Result<Vec<HeapTrace>> {
        let groups: Vec<_> = match blocks {
            Some(blocks) => {
                let groups = self.group_blocks(file, blocks).into_iter();
                groups
                    .map(|(shard, blocks)| (shard, Some(blocks)))
                    .collect()
            }
            None => (0..self.count_shards())
                .map(|shard| (shard, None))
                .collect(),
        };
        let calls = Vec::from_iter(groups.into_iter().map(|(shard, blocks)| {
            self.call_shard(shard, |scope| TraceHeap {
                scope,
                file,
                blocks,
                lsns: lsns.clone(),
                filter: filter.cloned(),
                tuple_bytes_max,
            })
        }));
        try_join_all(calls).await
    }

    pub(crate) async fn find_outcomes(
        &self,
        writers: Vec<Writer>,
        lsns: Range<Lsn>,
    ) -> Result<Vec<Outcome>> {
        if writers.is_empty() {
            return Ok(Vec::new());
        }
        self.call_shard(0, |scope| FindOutcomes {
            scope,
            writers,
            lsns,
        })
        .await
    }

    pub(crate) async fn find_stable_range(
        &self,
        relations: WatchedRelations,
        lsns: Range<Lsn>,
        floor: LogPoint,
    ) -> Result<StableRange> {
        let build_request = |scope| FindStableRange {
            scope,
            relations,
            lsns,
            floor,
        };
        self.call_shard(0, build_request).await
    }
}
