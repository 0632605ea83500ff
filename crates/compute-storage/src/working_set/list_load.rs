//! Loads a list's blocks, for as long as they prevent misses.

use super::{
    BATCH_BLOCK_COUNT, consume_misses, find_key, list::ListedBlock, loader::Loader,
    split_into_batches,
};
use crate::compute::{ComputeFiles, retry_on_timeout};
use block_cache::FetchCause;
use std::sync::Arc;

/// These need no miss.
const FREE_BATCH_COUNT: usize = 16;
/// A block that was read once may be hot and have stayed in PostgreSQL's buffers, or be one of very
/// many that are read by chance. The reads of this many batches of such blocks decide about the others.
const SAMPLE_BATCH_COUNT: usize = 64;
/// The others are loaded if they prevent at least this fraction of the misses.
const MISS_SHARE_DIVISOR: usize = 4;
/// The sample is observed until it would have this many reads at that fraction.
const SAMPLE_READ_COUNT_MIN: usize = 16;

/// Returns false once the cache is full.
async fn load_batches(
    compute: &ComputeFiles,
    loader: &mut Loader<'_>,
    batches: &[Vec<ListedBlock>],
) -> bool {
    for batch in batches {
        if compute.replacement.lock().get_eviction_count() > 0 {
            return false;
        }
        let page_count = loader.start_batch(batch).await;
        if page_count > 0 {
            metrics::counter!("bunting_compute_working_set_loaded_pages_total")
                .increment(page_count as u64);
            consume_misses(compute, 1).await;
        }
    }
    true
}

async fn count_unread_blocks(compute: &ComputeFiles, batches: &[Vec<ListedBlock>]) -> usize {
    let mut block_count = 0;
    for listed in batches.iter().flatten() {
        if let Some(key) = find_key(compute, listed).await {
            let is_unread = retry_on_timeout(|| compute.cache.is_prefetched_unread(key));
            block_count += usize::from(is_unread.await);
        }
    }
    block_count
}

/// Returns whether `remaining_count` batches like those of the loaded `sample` are worth loading.
async fn evaluate_sample(
    compute: &ComputeFiles,
    sample: &[Vec<ListedBlock>],
    remaining_count: usize,
) -> bool {
    let miss_count = SAMPLE_READ_COUNT_MIN * MISS_SHARE_DIVISOR * remaining_count / sample.len();
    let earlier_credits = compute.miss_credits.forget_permits(usize::MAX);
    let unread_count = count_unread_blocks(compute, sample).await;
    consume_misses(compute, miss_count as u32).await;
    let read_count = unread_count.saturating_sub(count_unread_blocks(compute, sample).await);
    // Misses are reported in groups, so more may have passed.
    let passed_count = miss_count + compute.miss_credits.available_permits();
    compute
        .miss_credits
        .add_permits(earlier_credits + miss_count);
    prevents_enough_misses((read_count, sample.len()), remaining_count, passed_count)
}

/// `sample_count` batches had `read_count` reads during `miss_count` misses.
fn prevents_enough_misses(
    (read_count, sample_count): (usize, usize),
    remaining_count: usize,
    miss_count: usize,
) -> bool {
    read_count * remaining_count * MISS_SHARE_DIVISOR >= miss_count * sample_count
}

/// Fetches those of `blocks` that are absent, until the cache is full. They descend by frequency. The
/// first `unconditional_count` need no evidence from a sample.
pub async fn load_listed_blocks(
    compute: &Arc<ComputeFiles>,
    blocks: Vec<ListedBlock>,
    unconditional_count: usize,
) {
    compute.miss_credits.add_permits(FREE_BATCH_COUNT);
    let batches = split_into_batches(compute, blocks).await;
    let sample_start = batches
        .partition_point(|batch| batch[0].frequency > 1)
        .max(unconditional_count / BATCH_BLOCK_COUNT);
    let sample_end = batches.len().min(sample_start + SAMPLE_BATCH_COUNT);
    let (first, remaining) = batches.split_at(sample_end);
    let loader = &mut Loader::new(compute, FetchCause::WorkingSet);
    if load_batches(compute, loader, first).await
        && (remaining.len() <= SAMPLE_BATCH_COUNT
            || evaluate_sample(compute, &first[sample_start..], remaining.len()).await)
    {
        load_batches(compute, loader, remaining).await;
    }
    metrics::counter!("bunting_compute_working_set_loads_total").increment(1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_set_is_worth_loading_and_the_tail_of_a_large_table_is_not() {
        // Every miss is in the other batches, which are 100 times the sample.
        assert!(prevents_enough_misses((64, 64), 6400, 6400));
        // A tenth is.
        assert!(!prevents_enough_misses((6, 64), 6400, 6400));
    }
}
