//! Checks a run in the object store against its digest, within limits that all branches share.
//!
//! A batch takes a verification permit, then the background budget, then a compaction thread.
//! It holds no thread while it waits for the object store.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

use super::batches::{check_digest, plan_batches};
use crate::Result;
use crate::chain::Position;
use crate::run::{Access, Extent, RunReader, Selection, group_by_block};
use crate::store::{StoreCore, VERIFICATION_BATCHES_MAX};

/// Reads all of a run from the object store, and compares its chains with its digest.
pub(crate) async fn verify_run(store: &Arc<StoreCore>, reader: RunReader) -> Result<()> {
    let permit = store.verification_permits.acquire().await;
    let batch_bytes = store.options.geometry.batch_bytes;
    let starts = plan_batches(std::slice::from_ref(&reader), batch_bytes, Access::Uncached).await?;
    reader.load_tombstones(Access::Uncached).await?;
    drop(permit);
    let spawn_batch = |index: usize| {
        let end = starts.get(index + 1).copied();
        let task = compute_stored_digest(store.clone(), reader.clone(), starts[index], end);
        AbortOnDropHandle::new(store.runtime.spawn(task))
    };
    let mut results = stream::iter(0..starts.len())
        .map(spawn_batch)
        .buffer_unordered(VERIFICATION_BATCHES_MAX);
    let mut digest = 0u64;
    while let Some(result) = results.try_next().await? {
        digest = digest.wrapping_add(result?);
    }
    check_digest(&reader, digest)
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
    let workers = store.compaction_workers.clone();
    workers.run_task(compute_digest).await
}
