//! Fetches blocks that no process waits for, with the capacity that other reads leave.

use super::{BATCH_BLOCK_COUNT, find_key, list::ListedBlock, window::LoadWindow};
use crate::{
    compute::{ComputeFiles, retry_on_timeout},
    fetch::Claim,
};
use block_cache::{FetchCause, Priority};
use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;
use types::ShardId;

/// Probes that precede a pause of this length no longer describe the link.
const WINDOW_LIFETIME: Duration = Duration::from_millis(500);
const FREE_SLOT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Divides `blocks`, which descend by frequency, into batches in that order. A batch mostly has one
/// shard, and so needs one request. Those of one frequency are shuffled, so that all shards work at once.
pub fn plan_batches(
    blocks: &mut [ListedBlock],
    get_shard: impl Fn(&ListedBlock) -> ShardId,
) -> Vec<Vec<ListedBlock>> {
    let (mut batches, hasher) = (Vec::new(), RandomState::new());
    for blocks in blocks.chunk_by_mut(|left, right| left.frequency == right.frequency) {
        blocks.sort_by_cached_key(&get_shard);
        let start = batches.len();
        batches.extend(blocks.chunks(BATCH_BLOCK_COUNT).map(<[_]>::to_vec));
        batches[start..].sort_by_cached_key(|batch| hasher.hash_one(batch[0].get_location()));
    }
    batches
}

pub struct Loader<'a> {
    compute: &'a Arc<ComputeFiles>,
    cause: FetchCause,
    window: LoadWindow,
    /// Each batch in flight holds a clone.
    batch_token: Arc<()>,
    probe_count: usize,
    last_probe_at: Instant,
    last_batch_at: Instant,
}

impl<'a> Loader<'a> {
    /// Only a load for `FetchCause::WholeFile` makes the cache evict.
    pub fn new(compute: &'a Arc<ComputeFiles>, cause: FetchCause) -> Self {
        Self {
            compute,
            cause,
            window: LoadWindow::default(),
            batch_token: Arc::default(),
            probe_count: 0,
            last_probe_at: Instant::now(),
            last_batch_at: Instant::now(),
        }
    }

    fn count_running_batches(&self) -> usize {
        Arc::strong_count(&self.batch_token) - 1
    }

    async fn wait_for_room(&mut self) {
        if self.last_probe_at.elapsed() > WINDOW_LIFETIME {
            (self.window, self.last_probe_at) = (LoadWindow::default(), Instant::now());
        }
        loop {
            let interval = self.window.get_probe_interval();
            if self.last_probe_at.elapsed() >= interval {
                let probe = self.compute.pages.measure_round_trip(self.probe_count);
                self.window.record_probe(probe.await);
                (self.probe_count, self.last_probe_at) = (self.probe_count + 1, Instant::now());
            }
            let idle_time = self.last_batch_at.elapsed();
            if self
                .window
                .has_room(self.count_running_batches(), idle_time)
            {
                return;
            }
            // Batches that the object store delays need few probes.
            sleep(interval.max(idle_time / 4)).await;
        }
    }

    async fn claim_batch(&self, batch: &[ListedBlock]) -> Vec<Claim> {
        let (compute, mut claims) = (self.compute, Vec::new());
        for listed in batch {
            let Some(key) = find_key(compute, listed).await else {
                continue;
            };
            while self.cause == FetchCause::WholeFile
                && !retry_on_timeout(|| compute.cache.reserve_slot(key)).await
            {
                // Eviction may need the slots of these claims.
                compute.start_fetch(std::mem::take(&mut claims), Priority::Prefetch);
                compute.reclaim_request.notify_one();
                sleep(FREE_SLOT_POLL_INTERVAL).await;
            }
            let blocks = key.get_block()..key.get_block() + 1;
            for claim in compute.claim_blocks(key.get_file(), blocks, true).await {
                compute.cache.seed_frequency(claim.slot, listed.frequency);
                compute.cache.record_cause(claim.slot, self.cause);
                claims.push(claim);
            }
        }
        claims
    }

    /// Starts fetching those blocks of `batch` that are absent, and returns their number.
    pub async fn start_batch(&mut self, batch: &[ListedBlock]) -> usize {
        // A process that reads a claimed block waits for it, so the claims come last.
        self.wait_for_room().await;
        let claims = self.claim_batch(batch).await;
        let claim_count = claims.len();
        if claim_count > 0 {
            let token = self.batch_token.clone();
            self.compute.spawn_task(|compute| async move {
                compute.fetch_claims(claims, Priority::Prefetch).await;
                drop(token);
            });
            self.compute.fetch_notice.notify_one();
            self.last_batch_at = Instant::now();
        }
        tokio::task::yield_now().await;
        claim_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{FileId, Fork, RelationId};

    #[test]
    fn batches_of_scattered_blocks_descend_by_frequency_and_have_one_shard_each() {
        let relation = RelationId {
            database: 1,
            file_number: 1,
        };
        let list_block = |index: u32| ListedBlock {
            file: FileId::Relation(relation, Fork::Main),
            block: index * types::STRIPE_BLOCK_COUNT,
            frequency: if index < 4096 { 9 } else { 2 },
        };
        let get_shard = |listed: &ListedBlock| ShardId::for_block(listed.file, listed.block, 64);
        let batches = plan_batches(&mut Vec::from_iter((0..12_288).map(list_block)), get_shard);
        assert_eq!(batches.concat().len(), 12_288);
        assert!(batches.is_sorted_by_key(|batch| std::cmp::Reverse(batch[0].frequency)));
        for batch in batches {
            assert!(batch.iter().all(|it| get_shard(it) == get_shard(&batch[0])));
        }
    }
}
