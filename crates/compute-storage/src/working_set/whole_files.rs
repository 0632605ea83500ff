//! Loads the files that processes wait for all over, such as an index on random keys that fits the cache.
//!
//! Misses alone fetch such a file slowly: as many of them as it has blocks leave a third absent
//! (journal/fewer-waits.md).

use super::{list::ListedBlock, loader::Loader, split_into_batches};
use crate::compute::ComputeFiles;
use block_cache::{FetchCause, FileHandle, FileName};
use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;
use types::{FileId, Fork};

/// A sixteenth of a full segment, so a load fetches at most 16 blocks for each wait.
const WAIT_COUNT_MIN: u32 = 8192;
/// Of `BlockCache::estimate_block_reads`. Such a block is read once in four turnovers of the cache.
const BLOCK_READS_MIN: f32 = 4.0;
/// All loads of one compute together take at most this fraction of its slots.
const SLOT_DIVISOR: u32 = 2;
/// The files are examined after this many misses.
const CHECK_MISS_COUNT: u64 = 1024;
const BUSY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the file with the most waits for each block, among those that are worth loading.
fn select_file(
    compute: &ComputeFiles,
    loaded_files: &HashSet<FileHandle>,
    block_count_max: u32,
) -> Option<(FileHandle, FileName)> {
    let cache = &compute.cache;
    let is_candidate = |(file, name): &(FileHandle, FileName)| {
        cache.get_file_wait_count(*file) >= WAIT_COUNT_MIN
            && cache.estimate_block_reads(*file) >= BLOCK_READS_MIN
            && cache.get_block_count(*file) <= block_count_max
            && matches!(name.file, FileId::Relation(_, Fork::Main))
            && name.transient_id.is_none()
            && !loaded_files.contains(file)
    };
    let candidates = cache.iter_files().filter(is_candidate);
    candidates.max_by_key(|(file, _)| cache.estimate_block_reads(*file) as u64)
}

pub async fn load_whole_files(compute: &Arc<ComputeFiles>) {
    let (cache, mut loader) = (&compute.cache, Loader::new(compute, FetchCause::WholeFile));
    let (mut loaded_files, mut loaded_count) = (HashSet::new(), 0);
    let (mut checked_miss_count, mut interval) = (0, BUSY_CHECK_INTERVAL);
    loop {
        sleep(interval).await;
        let miss_count = compute.miss_count.load(Relaxed);
        if miss_count < checked_miss_count + CHECK_MISS_COUNT {
            interval = IDLE_CHECK_INTERVAL.min(interval * 2);
            continue;
        }
        (checked_miss_count, interval) = (miss_count, BUSY_CHECK_INTERVAL);
        while let budget = (cache.get_slot_limit() / SLOT_DIVISOR).saturating_sub(loaded_count)
            && let Some((file, name)) = select_file(compute, &loaded_files, budget)
        {
            let block_count = cache.get_block_count(file).min(budget);
            loaded_files.insert(file);
            loaded_count += block_count;
            let list_block = |block| ListedBlock {
                file: name.file,
                block: name.get_first_block().wrapping_add(block),
                frequency: 1,
            };
            let blocks = (0..block_count).map(list_block).collect();
            for batch in split_into_batches(compute, blocks).await {
                loader.start_batch(&batch).await;
            }
        }
    }
}
