//! The handlers of `ResolveChanges`, `ListChangedBlocks` and `FindUnchangedPages`.

use crate::branch::Branch;
use crate::history::open_first_shard;
use crate::ingest::open_log;
use crate::registry::BranchRegistry;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use pg_ingest::LogSource;
use rpc::lineage::{ListChangedBlocks, ResolveChanges};
use rpc::page::FindUnchangedPages;
use std::{ops::Range, sync::Arc};
use types::changes::ChangeSet;
use types::{LogPoint, Lsn};

pub(crate) async fn resolve_changes(
    registry: Arc<BranchRegistry>,
    request: ResolveChanges,
) -> rpc::Result<ChangeSet> {
    let (query, lsn) = (&request.query, request.through_lsn);
    let branch = open_first_shard(&registry, &request.spec, lsn).await?;
    let log = LineageLog(&branch);
    branch
        .run_with_rebuild(|| branch.reader.resolve_changes(query, lsn, &log))
        .await
}

pub(crate) async fn list_changed_blocks(
    registry: Arc<BranchRegistry>,
    request: ListChangedBlocks,
) -> rpc::Result<Vec<Range<u32>>> {
    let (relation, after, lsn) = (request.relation, request.after, request.through_lsn);
    let branch = registry.open_branch(&request.spec, request.shard).await?;
    branch.wait_until_readable(lsn).await?;
    let (reader, log) = (&branch.reader, LineageLog(&branch));
    branch
        .run_with_rebuild(|| reader.list_changed_blocks(relation, after, lsn, &log))
        .await
}

pub(crate) async fn find_unchanged_pages(
    registry: Arc<BranchRegistry>,
    request: FindUnchangedPages,
) -> rpc::Result<Vec<bool>> {
    let (ranges, after, lsn) = (&request.ranges, request.after, request.lsn);
    let branch = registry.get_branch(request.key, request.shard)?;
    branch.wait_until_readable(lsn).await?;
    branch
        .run_with_rebuild(|| branch.reader.find_unchanged_pages(ranges, after, lsn))
        .await
}

/// Reads each range from the log of the ancestor that wrote it.
pub(crate) struct LineageLog<'a>(pub &'a Arc<Branch>);

impl LogSource for LineageLog<'_> {
    fn list_branch_starts(&self) -> Vec<LogPoint> {
        let lineage = self.0.iter_lineage();
        lineage.map(|branch| branch.identity.start).collect()
    }

    fn read_log(&self, range: Range<Lsn>) -> BoxFuture<'_, pg_ingest::Result<Bytes>> {
        let mut lineage = self.0.iter_lineage();
        let owner = lineage.find(|branch| branch.identity.start.lsn <= range.start);
        let mut log = open_log(owner.unwrap_or(self.0), range.start);
        log.get_control().request_lsn(range.end);
        let byte_count = range.end.bytes_since(range.start) as usize;
        let read = async move {
            let mut wal = Vec::with_capacity(byte_count);
            while wal.len() < byte_count {
                let chunk = log.read_chunk().await;
                let chunk = chunk.map_err(|error| layers::Error::Unavailable(error.to_string()))?;
                wal.extend_from_slice(&chunk.wal[..chunk.wal.len().min(byte_count - wal.len())]);
            }
            Ok(wal.into())
        };
        read.boxed()
    }
}
