//! Checks a run in the object store against its digest, within limits that all branches share.
//!
//! A batch takes a verification permit, then the background budget, then a compaction thread.
//! It holds no thread while it waits for the object store.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::batches::{check_digest, plan_batches};
use crate::Result;
use crate::chain::Position;
use crate::run::{Access, Extent, RunReader, Selection, group_by_block};
use crate::store::{StoreCore, VERIFICATION_BATCHES_MAX};

/// How far a run is verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VerifiedPrefix {
    end: Position,
    digest: u64,
}

/// Reads all of a run from the object store, and compares its chains with its digest.
pub(crate) async fn verify_run(store: &Arc<StoreCore>, reader: RunReader) -> Result<()> {
    verify_part(store, reader, None, u64::MAX).await.map(drop)
}

/// Continues after `prefix` for about `byte_count` stored bytes. Returns the bytes that it has read,
/// and the longer prefix unless the run is complete.
pub(crate) async fn verify_part(
    store: &Arc<StoreCore>,
    reader: RunReader,
    prefix: Option<VerifiedPrefix>,
    byte_count: u64,
) -> Result<(u64, Option<VerifiedPrefix>)> {
    let permit = store.verification_permits.acquire().await;
    let batch_bytes = store.options.geometry.batch_bytes;
    let mut starts =
        plan_batches(std::slice::from_ref(&reader), batch_bytes, Access::Uncached).await?;
    reader.load_tombstones(Access::Uncached).await?;
    drop(permit);
    let stored_batch_bytes = reader
        .run
        .layout
        .byte_count
        .div_ceil(starts.len() as u64)
        .max(1);
    let mut digest = 0u64;
    if let Some(prefix) = prefix {
        // Another node may have divided the run into other batches.
        starts.retain(|start| *start > prefix.end);
        starts.insert(0, prefix.end);
        digest = prefix.digest;
    }
    let batch_count = byte_count
        .div_ceil(stored_batch_bytes)
        .clamp(1, starts.len() as u64);
    let spawn_batch = |index: usize| {
        let end = starts.get(index + 1).copied();
        let task = compute_stored_digest(store.clone(), reader.clone(), starts[index], end);
        AbortOnDropHandle::new(store.runtime.spawn(task))
    };
    let mut results = stream::iter(0..batch_count as usize)
        .map(spawn_batch)
        .buffer_unordered(VERIFICATION_BATCHES_MAX);
    while let Some(result) = results.try_next().await? {
        digest = digest.wrapping_add(result?);
    }
    let prefix = starts
        .get(batch_count as usize)
        .map(|&end| VerifiedPrefix { end, digest });
    if prefix.is_none() {
        check_digest(&reader, digest)?;
    }
    Ok((batch_count * stored_batch_bytes, prefix))
}

/// Returns the sum of the digests of the chains from `start` to `end`.
async fn compute_stored_digest(
    store: Arc<StoreCore>,
    reader: RunReader,
    start: Position,
    end: Option<Position>,
) -> Result<u64> {
    let _permit = store.verification_permits.acquire().await;
    let selection = Selection::Between(start, end);
    let locations = reader.locate_chains(&selection, Access::Uncached).await?;
    let extents: Vec<Extent> = group_by_block(&locations).map(|it| it[0].block).collect();
    let ranges = extents.iter().map(Extent::get_range);
    let byte_count = ranges.map(|range| range.end - range.start).sum();
    let budget_permit = store.cache.acquire_verification_budget(byte_count).await;
    let blocks = reader
        .read_extents(&extents, false, Access::Uncached)
        .await?;
    metrics::counter!("bunting_page_verified_bytes_total").increment(byte_count);
    let tenant = reader.branch.tenant;
    let compute_digest = async move {
        let _budget_permit = budget_permit;
        let mut digest = 0u64;
        for (group, stored) in group_by_block(&locations).zip(blocks) {
            let block = group[0].block.decompress_content(&stored);
            let block = block.map_err(|error| reader.report_damage(error))?.into();
            let digests = group
                .iter()
                .map(|it| it.slice_chain(&block).compute_digest());
            digest = digests.fold(digest, u64::wrapping_add);
        }
        Ok(digest)
    };
    let workers = store.compaction_workers.with_pacing(true);
    workers.run_task(tenant, compute_digest).await
}
