//! Saves which blocks a compute reads, and loads them into its successor (journal/working-set.md).
//!
//! **Invariant:** the list changes only timing. It may be missing, outdated or another branch's.

mod list;
mod list_load;
mod loader;
mod preload;
mod tails;
mod whole_files;
mod window;

pub use preload::{PreloadMode, Preloads, Reservations, preload_branch};

use crate::compute::{ComputeFiles, retry_on_timeout};
use block_cache::{BlockKey, FileName};
use list::{ListedBlock, WorkingSet};
use list_load::load_listed_blocks;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{sync::OnceCell, task::spawn_blocking, time::sleep};
use types::{ComputeSpec, FileId, names::format_working_set_key};

/// The computes of a database below 64 MiB neither save nor look for a list.
const DATABASE_BLOCK_COUNT_MIN: u64 = 8192;
/// Fewer blocks are fetched on demand within a second.
const LISTED_BLOCK_COUNT_MIN: usize = 2048;
const SAVE_INTERVAL_MIN: Duration = Duration::from_secs(10);
/// Listing takes at most this fraction of a core.
const SAVE_TIME_DIVISOR: u32 = 200;
/// The list is saved again once this fraction of the cached blocks is new.
const CHANGE_DIVISOR: u64 = 8;
/// A compute that wakes for a few queries has fewer misses, and loads nothing.
const MISS_COUNT_BEFORE_LOAD: u32 = 256;
/// Each further miss allows one batch, so the load stops when the application has what it reads.
const BATCH_BLOCK_COUNT: usize = 64;
const CONCURRENT_BATCH_COUNT: usize = 4;
/// After a move or a takeover, this many batches need no miss, so they load while PostgreSQL starts.
const TAKEOVER_BATCH_COUNT: usize = 32;
/// The same during a promotion, which ends about half a second after the compute's start.
const PROMOTION_BATCH_COUNT: usize = 1024;

/// Under a read limit, loading would delay the reads that processes wait for.
pub fn may_load_pages(spec: &ComputeSpec) -> bool {
    spec.settings.page_reads_per_second.is_none()
}

/// The branch's list from before this compute started.
#[derive(Default)]
struct InheritedList {
    list: OnceCell<WorkingSet>,
    is_loaded: AtomicBool,
}

impl InheritedList {
    /// The first call downloads the list. It is empty if that fails.
    async fn get_list(&self, compute: &ComputeFiles) -> &WorkingSet {
        let download = async || {
            download_list(compute).await.unwrap_or_else(|error| {
                tracing::warn!(branch = %compute.pages.key, "cannot read the working set: {error:#}");
                WorkingSet::default()
            })
        };
        self.list.get_or_init(download).await
    }

    /// A cold cache must not replace a warm one's list.
    async fn may_replace_with(&self, compute: &ComputeFiles, list: &WorkingSet) -> bool {
        self.is_loaded.load(Relaxed)
            || list.count_blocks() >= self.get_list(compute).await.count_blocks()
    }
}

pub async fn maintain_working_set(
    compute: Arc<ComputeFiles>,
    reservations: Option<Reservations>,
    is_promoted: bool,
) {
    let inherited = InheritedList::default();
    let load = async {
        if let Some(reservations) = reservations {
            compute.miss_credits.add_permits(TAKEOVER_BATCH_COUNT);
            let absent_blocks =
                reservations.list_absent_blocks(TAKEOVER_BATCH_COUNT * BATCH_BLOCK_COUNT);
            let load_changed_blocks = async {
                let list = reservations.confirm_unchanged_pages(&compute).await;
                load_listed_blocks(&compute, list.iter_blocks().collect(), 0).await;
            };
            let load_absent_blocks = load_listed_blocks(&compute, absent_blocks, 0);
            tokio::join!(load_changed_blocks, load_absent_blocks);
        } else if has_large_database(&compute) {
            let batch_count = usize::from(is_promoted) * PROMOTION_BATCH_COUNT;
            compute.miss_credits.add_permits(batch_count);
            if !is_promoted {
                // The clients may fill the link before the load sends its first probe.
                compute.pages.measure_idle_round_trips().await;
                consume_misses(&compute, MISS_COUNT_BEFORE_LOAD).await;
            }
            let listed = inherited.get_list(&compute).await.iter_blocks().collect();
            let block_counts = count_file_blocks(&compute);
            let blocks = spawn_blocking(move || tails::add_tails(listed, &block_counts));
            let blocks = blocks.await.unwrap_or_default();
            load_listed_blocks(&compute, blocks, batch_count * BATCH_BLOCK_COUNT).await;
        }
        inherited.is_loaded.store(true, Relaxed);
    };
    tokio::join!(
        load,
        save_periodically(&compute, &inherited),
        whole_files::load_whole_files(&compute)
    );
}

fn has_large_database(compute: &ComputeFiles) -> bool {
    let files = compute.cache.iter_files();
    let block_counts = files.map(|(file, _)| u64::from(compute.cache.get_block_count(file)));
    block_counts.sum::<u64>() >= DATABASE_BLOCK_COUNT_MIN
}

/// Returns the size of each relation fork and SLRU, over all its segments.
fn count_file_blocks(compute: &ComputeFiles) -> HashMap<FileId, u32> {
    let mut block_counts = HashMap::<FileId, u32>::new();
    for (file, name) in compute.cache.iter_files() {
        let end = name
            .get_first_block()
            .saturating_add(compute.cache.get_block_count(file));
        let block_count = block_counts.entry(name.file).or_default();
        *block_count = end.max(*block_count);
    }
    block_counts
}

async fn consume_misses(compute: &ComputeFiles, miss_count: u32) {
    let permits = compute.miss_credits.acquire_many(miss_count).await;
    permits.expect("the semaphore is never closed").forget();
}

async fn download_list(compute: &ComputeFiles) -> anyhow::Result<WorkingSet> {
    let key = format_working_set_key(compute.pages.key);
    let Some(object) = compute.host.objects.get_object(&key).await? else {
        return Ok(WorkingSet::default());
    };
    WorkingSet::decode(&object.bytes)
}

/// Returns `None` unless the block exists.
async fn find_key(compute: &ComputeFiles, listed: &ListedBlock) -> Option<BlockKey> {
    let (name, block) = FileName::locate_block(listed.file, listed.block);
    let file = retry_on_timeout(|| compute.cache.find_file(name)).await?;
    (block < compute.cache.get_block_count(file)).then(|| BlockKey::new(file, block))
}

/// See [`loader::plan_batches`].
async fn split_into_batches(
    compute: &Arc<ComputeFiles>,
    mut blocks: Vec<ListedBlock>,
) -> Vec<Vec<ListedBlock>> {
    let compute = compute.clone();
    let get_shard = move |listed: &ListedBlock| compute.pages.get_shard(listed.file, listed.block);
    let batches = spawn_blocking(move || loader::plan_batches(&mut blocks, get_shard));
    batches.await.unwrap_or_default()
}

/// Returns `None` if the list is not worth loading.
pub async fn collect_working_set(compute: Arc<ComputeFiles>) -> Option<WorkingSet> {
    let collect = move || has_large_database(&compute).then(|| WorkingSet::collect(&compute));
    let list = spawn_blocking(collect).await.ok()?;
    list.filter(|list| list.count_blocks() >= LISTED_BLOCK_COUNT_MIN)
}

async fn save_periodically(compute: &Arc<ComputeFiles>, inherited: &InheritedList) {
    let key = format_working_set_key(compute.pages.key);
    let (mut interval, mut listed_allocation_count) = (SAVE_INTERVAL_MIN, 0);
    loop {
        sleep(interval).await;
        let slot_count = u64::from(compute.cache.get_last_slot_index());
        let allocation_count = slot_count + compute.replacement.lock().get_eviction_count();
        if slot_count < LISTED_BLOCK_COUNT_MIN as u64
            || allocation_count.abs_diff(listed_allocation_count) <= slot_count / CHANGE_DIVISOR
        {
            continue;
        }
        let start = Instant::now();
        let list = collect_working_set(compute.clone()).await;
        interval = SAVE_INTERVAL_MIN.max(start.elapsed() * SAVE_TIME_DIVISOR);
        let Some(list) = list else { continue };
        if !inherited.may_replace_with(compute, &list).await {
            continue;
        }
        match compute.host.objects.put_object(&key, list.encode()).await {
            Ok(()) => listed_allocation_count = allocation_count,
            Err(error) => tracing::debug!(key, %error, "cannot save the working set"),
        }
    }
}
