//! The handlers of `rpc::traces`.

use crate::branch::BranchLease;
use crate::changes::LineageLog;
use crate::registry::BranchRegistry;
use bytes::Bytes;
use page_trace::{
    Outcome, StableRange,
    btree::LeafTrace,
    heap::{HeapTrace, HeapTracer},
};
use rpc::traces::{FindOutcomes, FindStableRange, ReadPastPages, TraceHeap, TraceLeaf, TraceScope};
use rpc::{Result, Router};
use std::sync::Arc;
use types::{BlockRange, FileId, Fork, PAGE_BYTES};

pub(crate) fn create_router(registry: &Arc<BranchRegistry>) -> Router {
    Router::new()
        .add_route(registry.clone(), read_past_pages)
        .add_route(registry.clone(), trace_leaf)
        .add_route(registry.clone(), trace_heap)
        .add_route(registry.clone(), find_outcomes)
        .add_route(registry.clone(), find_stable_range)
}

async fn open_scope(registry: &Arc<BranchRegistry>, scope: &TraceScope) -> Result<BranchLease> {
    let branch = registry.open_branch(&scope.spec, scope.shard).await?;
    branch.wait_until_readable(scope.head_lsn).await?;
    Ok(branch)
}

async fn read_past_pages(
    registry: Arc<BranchRegistry>,
    request: ReadPastPages,
) -> Result<Vec<Bytes>> {
    let branch = open_scope(&registry, &request.scope).await?;
    let ranges = Vec::from_iter(request.blocks.iter().map(|&first_block| BlockRange {
        file: FileId::Relation(request.file, Fork::Main),
        first_block,
        block_count: 1,
    }));
    let read = || branch.reader.read_pages(&ranges, request.lsn);
    let pages = branch.run_with_rebuild(read).await?;
    Ok(pages
        .chunks(PAGE_BYTES)
        .map(|it| pages.slice_ref(it))
        .collect())
}

async fn trace_leaf(registry: Arc<BranchRegistry>, request: TraceLeaf) -> Result<LeafTrace> {
    let branch = open_scope(&registry, &request.scope).await?;
    let trace = || (branch.reader).trace_leaf(request.file, request.block, request.lsns.clone());
    branch.run_with_rebuild(trace).await
}

async fn trace_heap(registry: Arc<BranchRegistry>, request: TraceHeap) -> Result<HeapTrace> {
    let branch = open_scope(&registry, &request.scope).await?;
    let (blocks, lsns) = (request.blocks.as_deref(), &request.lsns);
    let mut _permits = None;
    if blocks.is_none() {
        let tenant = request.scope.spec.log.key.tenant;
        _permits = Some(registry.listing_queue.acquire_permits(tenant).await?);
    }
    let trace = || {
        let tracer = HeapTracer::new(lsns.start, request.filter.as_ref(), request.tuple_bytes_max);
        (branch.reader).trace_heap(request.file, blocks, lsns.clone(), tracer)
    };
    branch.run_with_rebuild(trace).await
}

async fn find_outcomes(
    registry: Arc<BranchRegistry>,
    request: FindOutcomes,
) -> Result<Vec<Outcome>> {
    let branch = open_scope(&registry, &request.scope).await?;
    let (log, head_lsn) = (LineageLog(&branch), request.scope.head_lsn);
    let find =
        || (branch.reader).find_outcomes(&request.writers, request.lsns.clone(), head_lsn, &log);
    branch.run_with_rebuild(find).await
}

async fn find_stable_range(
    registry: Arc<BranchRegistry>,
    request: FindStableRange,
) -> Result<StableRange> {
    let branch = open_scope(&registry, &request.scope).await?;
    let (log, head_lsn) = (LineageLog(&branch), request.scope.head_lsn);
    let (relations, lsns) = (&request.relations, &request.lsns);
    let find = || {
        (branch.reader).find_stable_range(relations, lsns.clone(), request.floor, head_lsn, &log)
    };
    branch.run_with_rebuild(find).await
}
