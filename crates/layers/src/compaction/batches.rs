//! Cuts runs into batches by position, loads them on parallel threads, and checks their digests.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use tokio_util::task::AbortOnDropHandle;
use types::{Key, Lsn, TenantId};

use crate::Result;
use crate::branch::BranchCore;
use crate::chain::{Chain, LsnRange, Position};
use crate::run::{Access, RunReader, Selection};
use crate::workers::Workers;

const PARALLEL_BATCHES_MAX: usize = 8;
const FIRST_POSITION: Position = (Key(0), Lsn::ZERO);

/// Returns the first position of each batch. A batch starts at a new key or at a base, because a
/// read takes only one chain of a key from each run.
pub(super) async fn plan_batches(
    readers: &[RunReader],
    batch_bytes: u64,
    access: Access,
) -> Result<Vec<Position>> {
    let mut leaves = Vec::new();
    for reader in readers {
        let mut previous_key = None;
        for leaf in reader.list_leaves(access).await? {
            let (key, lsn) = leaf.first;
            let is_base = previous_key == Some(key) && reader.run.lsns.contains_lsn(lsn);
            leaves.push((
                (key, if is_base { lsn } else { Lsn::ZERO }),
                leaf.chain_bytes,
            ));
            previous_key = Some(leaf.last_key);
        }
    }
    leaves.sort();
    let (mut starts, mut byte_count) = (vec![FIRST_POSITION], 0);
    for (position, leaf_bytes) in leaves {
        if byte_count >= batch_bytes {
            starts.push(position);
            byte_count = 0;
        }
        byte_count += leaf_bytes;
    }
    starts.dedup();
    Ok(starts)
}

/// Returns the chains of one batch of one run, clipped to `lsns`, and the sum of their digests.
pub(super) async fn load_history_batch(
    reader: &RunReader,
    batch_starts: &[Position],
    lsns: LsnRange,
    access: Access,
) -> Result<(Vec<Chain>, u64)> {
    let selection = Selection::Between(batch_starts[0], batch_starts.get(1).copied());
    let locations = reader.locate_chains(&selection, access).await?;
    let mut chains = Vec::with_capacity(locations.len());
    let mut batch_digest = 0u64;
    for chain in reader.load_chains(&locations, access).await? {
        batch_digest = batch_digest.wrapping_add(chain.compute_digest());
        chains.extend(reader.clip_chain(chain, lsns)?);
    }
    Ok((chains, batch_digest))
}

pub(crate) fn check_digest(reader: &RunReader, digest: u64) -> Result<()> {
    match (digest, reader.run.layout.digest) {
        (actual, expected) if actual == expected => Ok(()),
        (actual, expected) => Err(reader.report_damage(format!(
            "the digest of its chains is {actual:016x}, expected {expected:016x}"
        ))),
    }
}

/// Runs `process(index)` for each batch on a thread of its own, off the threads that serve reads.
pub(crate) fn map_batches<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    indexes: Range<usize>,
    workers: Workers,
    tenant: TenantId,
    process: impl Fn(usize) -> F,
) -> impl Stream<Item = Result<T>> {
    let spawn_batch = move |index| {
        AbortOnDropHandle::new(tokio::spawn(
            workers.clone().run_task(tenant, process(index)),
        ))
    };
    let results = stream::iter(indexes)
        .map(spawn_batch)
        .buffered(PARALLEL_BATCHES_MAX);
    results.map(|result| result?)
}

/// Reads a run through its index, and yields the digest of each batch from `first_index` on.
pub(crate) async fn compute_batch_digests(
    branch: &BranchCore,
    reader: &RunReader,
    first_index: usize,
) -> Result<BoxStream<'static, Result<u64>>> {
    let access = Access::Background;
    let batch_bytes = branch.get_geometry().batch_bytes;
    let batch_starts = plan_batches(std::slice::from_ref(reader), batch_bytes, access).await?;
    reader.load_tombstones(access).await?;
    let indexes = first_index..batch_starts.len();
    let shared = Arc::new((reader.clone(), batch_starts));
    let compute_digest = move |index: usize| {
        let shared = shared.clone();
        async move {
            let (reader, starts) = &*shared;
            Ok(
                load_history_batch(reader, &starts[index..], LsnRange::ALL, access)
                    .await?
                    .1,
            )
        }
    };
    let workers = branch.get_compaction_workers();
    Ok(map_batches(indexes, workers, branch.key.tenant, compute_digest).boxed())
}
