//! Fills a branch's next cache while its compute still runs on another host.
//!
//! **Invariant:** a preloaded page becomes readable only if the page service reports no version and no
//! truncation of it between the position at which it was read and the one at which the compute starts.

use super::{
    BATCH_BLOCK_COUNT, CONCURRENT_BATCH_COUNT, find_key,
    list::{ListedBlock, WorkingSet},
    may_load_pages,
};
use crate::{
    HostState,
    compute::{ComputeFiles, retry_on_timeout},
};
use anyhow::{anyhow, ensure};
use block_cache::{CacheFiles, FileName, PageDigest, SlotSnapshot};
use futures::{StreamExt, TryStreamExt, stream};
use page_reader::{PageReader, ReadPolicy};
use parking_lot::{Mutex, MutexGuard};
use rpc::compute::ComputeWorkingSet;
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use types::{BranchKey, ComputeSpec, FileId, Fork, Lsn, PAGE_BYTES};

/// 2 GiB. A start reserves every page's slot, which takes about 25 ms for this many.
const PAGE_COUNT_MAX: u64 = 1 << 18;
/// A busy compute changes its pages meanwhile, so a longer preload gains little.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a refresh in this time, the move has failed or no client has followed it.
const PRELOAD_LIFETIME: Duration = Duration::from_secs(300);
/// After its first fill, a budgeted preload reads one byte for this many bytes of log.
const LOG_BYTES_PER_READ_BYTE: u64 = 8;
/// Added to each refresh's budget, so that it follows the working set of a compute that only reads.
const REFRESH_PAGE_COUNT_MIN: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PreloadMode {
    /// Reads every listed page, for a start that is imminent.
    Complete,
    /// Reads only pages that have not changed since the previous refresh, within a budget.
    Budgeted,
}

type Location = (FileId, u32);

pub struct PreloadedPages {
    /// Every page is current at this position.
    lsn: Lsn,
    /// The whole working set.
    list: WorkingSet,
    /// In the order of their slots. `None` is an unused slot.
    pages: Vec<Option<(ListedBlock, PageDigest)>>,
    /// Also identifies the refresh that may add pages.
    refreshed_at: Instant,
    budget: ReadBudget,
}

/// How many pages budgeted refreshes may read: the working set once, and then a share of the log.
#[derive(Default)]
struct ReadBudget {
    page_count: usize,
    selected_count_max: usize,
}

impl ReadBudget {
    fn add_allowance(&mut self, selected_count: usize, log_bytes: u64) {
        let growth = selected_count.saturating_sub(self.selected_count_max);
        self.selected_count_max += growth;
        let log_share = (log_bytes / LOG_BYTES_PER_READ_BYTE) as usize / PAGE_BYTES;
        let page_count = self.page_count + growth + log_share + REFRESH_PAGE_COUNT_MIN;
        self.page_count = page_count.min(self.selected_count_max);
    }
}

#[derive(Default)]
pub struct Preloads(Mutex<HashMap<BranchKey, Arc<Mutex<Option<Preload>>>>>);

type Preload = (CacheFiles, PreloadedPages);

impl Preloads {
    /// A refresh in progress writes no further page.
    pub fn take_preload(&self, key: BranchKey) -> Option<Preload> {
        let entry = self.0.lock().remove(&key)?;
        entry.lock().take()
    }
}

impl PreloadedPages {
    fn new(refreshed_at: Instant) -> Self {
        Self {
            lsn: Lsn::ZERO,
            list: WorkingSet::default(),
            pages: Vec::new(),
            refreshed_at,
            budget: ReadBudget::default(),
        }
    }

    fn iter_locations(&self) -> impl Iterator<Item = Location> {
        let pages = self.pages.iter().flatten();
        pages.map(|(listed, _)| listed.get_location())
    }

    /// Returns those of the pages and of `candidates` that are the same at `self.lsn` and at `lsn`.
    fn find_unchanged<'a>(
        &self,
        client: &'a PageReader,
        candidates: &[ListedBlock],
        lsn: Lsn,
    ) -> impl Future<Output = anyhow::Result<HashSet<Location>>> + use<'a> {
        let (after, mut locations) = (self.lsn, Vec::from_iter(self.iter_locations()));
        if after > Lsn::ZERO {
            locations.extend(candidates.iter().map(ListedBlock::get_location));
        }
        async move {
            ensure!(after <= lsn, "{after} is past the log's end {lsn}");
            locations.sort_unstable();
            locations.dedup();
            let unchanged = client.find_unchanged_pages(&locations, after, lsn).await?;
            Ok(unchanged.iter().map(|index| locations[*index]).collect())
        }
    }

    /// Advances to `lsn`, and drops the pages that `unchanged` lacks. Returns the elements of `selected`
    /// to read, each with the index of an unused slot.
    fn plan_refresh(
        &mut self,
        mode: PreloadMode,
        lsn: Lsn,
        unchanged: &HashSet<Location>,
        selected: &[ListedBlock],
    ) -> Vec<(usize, ListedBlock)> {
        let log_bytes = lsn.bytes_since(std::mem::replace(&mut self.lsn, lsn));
        self.pages.resize(selected.len(), None);
        for page in &mut self.pages {
            page.take_if(|(listed, _)| !unchanged.contains(&listed.get_location()));
        }
        let mut unlisted = HashSet::<_>::from_iter(self.iter_locations());
        let mut missing = selected.to_vec();
        missing.retain(|listed| !unlisted.remove(&listed.get_location()));
        if mode == PreloadMode::Budgeted {
            self.budget.add_allowance(selected.len(), log_bytes);
            missing.retain(|listed| unchanged.contains(&listed.get_location()));
            missing.truncate(self.budget.page_count);
            self.budget.page_count -= missing.len();
        }
        // A page that has left the list stays until its slot is needed.
        let mut indexes = Vec::from_iter((0..self.pages.len()).filter(|index| {
            self.pages[*index].is_none_or(|(listed, _)| unlisted.contains(&listed.get_location()))
        }));
        indexes.sort_by_key(|index| self.pages[*index].is_some());
        let reads = indexes.into_iter().zip(missing);
        Vec::from_iter(reads.inspect(|(index, _)| self.pages[*index] = None))
    }
}

/// Returns the branch's preload, for the refresh that began at `start`.
fn open_preload(
    host: &Arc<HostState>,
    key: BranchKey,
    start: Instant,
) -> anyhow::Result<Arc<Mutex<Option<Preload>>>> {
    let entry = host.preloads.0.lock().entry(key).or_default().clone();
    match &mut *entry.lock() {
        Some((_, pages)) => pages.refreshed_at = start,
        vacant => *vacant = Some((host.create_cache_files()?, PreloadedPages::new(start))),
    }
    let (host, expiring) = (host.clone(), entry.clone());
    tokio::spawn(async move {
        sleep(PRELOAD_LIFETIME).await;
        if matches!(&*expiring.lock(), Some((_, pages)) if pages.refreshed_at == start) {
            // Closing large cache files takes long.
            tokio::task::spawn_blocking(move || {
                if let Some((files, _)) = host.preloads.take_preload(key) {
                    crate::disk_space::release_cache_files(&files);
                }
            });
        }
    });
    Ok(entry)
}

/// Brings the branch's preload to `source.lsn`, and reads only the pages that are new or changed.
pub async fn preload_branch(
    host: Arc<HostState>,
    spec: ComputeSpec,
    source: ComputeWorkingSet,
    mode: PreloadMode,
) -> anyhow::Result<()> {
    if !may_load_pages(&spec) {
        return Ok(());
    }
    let list = WorkingSet::decode(&source.list)?;
    // The free quarter lasts until the pages are confirmed, so that none is evicted before.
    let page_count = PAGE_COUNT_MAX.min(host.count_slots(&spec) / 4 * 3);
    let selected: Vec<_> = list
        .iter_blocks()
        .filter(|listed| matches!(listed.file, FileId::Relation(_, Fork::Main)))
        .take(page_count as usize)
        .collect();
    let client = &PageReader::new(
        host.clients.select_for_preload(),
        spec,
        ReadPolicy::Fixed,
        source.lsn,
    );
    *client.position.ended_transactions.lock() = source.ended_transactions;

    let start = Instant::now();
    let entry = open_preload(&host, client.key, start)?;
    let lock_preload = &|| {
        let is_current = |(_, pages): &&mut Preload| pages.refreshed_at == start;
        MutexGuard::try_map(entry.lock(), |preload| preload.as_mut().filter(is_current))
            .map_err(|_| anyhow!("a start or a later refresh has taken the preload"))
    };
    let load_batch = |batch: Vec<(usize, ListedBlock)>| async move {
        let locations = Vec::from_iter(batch.iter().map(|(_, listed)| listed.get_location()));
        let response = client.read_pages(&locations).await?;
        let (files, preloaded) = &mut *lock_preload()?;
        for ((index, listed), page) in batch.into_iter().zip(response.as_chunks().0) {
            preloaded.pages[index] = Some((listed, files.preload_page(index as u32, page)?));
        }
        anyhow::Ok(locations.len() as u64)
    };
    let mut loaded_count = 0;
    let refresh = async {
        let candidates = match mode {
            PreloadMode::Complete => &[],
            PreloadMode::Budgeted => &selected[..],
        };
        let search = lock_preload()?
            .1
            .find_unchanged(client, candidates, source.lsn);
        let unchanged = search.await?;
        let missing = {
            let (_, preloaded) = &mut *lock_preload()?;
            preloaded.list = list;
            preloaded.plan_refresh(mode, source.lsn, &unchanged, &selected)
        };
        let batches = stream::iter(missing).chunks(BATCH_BLOCK_COUNT);
        let mut loads = batches
            .map(load_batch)
            .buffer_unordered(CONCURRENT_BATCH_COUNT);
        while !*host.disk.is_low.borrow()
            && let Some(count) = loads.try_next().await?
        {
            loaded_count += count;
        }
        Ok(())
    };
    let result = timeout(PRELOAD_TIMEOUT, refresh).await;
    metrics::counter!("bunting_compute_preloaded_pages_total").increment(loaded_count);
    result.unwrap_or(Ok(()))
}

/// The slots of preloaded pages, which no process can read yet.
pub struct Reservations {
    preloaded: PreloadedPages,
    boot_lsn: Lsn,
    /// One for each page. `None` if its block no longer exists.
    slots: Vec<Option<SlotSnapshot>>,
}

impl PreloadedPages {
    /// Must precede every other use of the cache of `compute`, which starts at `boot_lsn`.
    pub async fn reserve_slots(self, compute: &ComputeFiles, boot_lsn: Lsn) -> Reservations {
        let mut keys = Vec::with_capacity(self.pages.len());
        for page in &self.pages {
            keys.push(match page {
                Some((listed, _)) => find_key(compute, listed).await,
                None => None,
            });
        }
        Reservations {
            preloaded: self,
            boot_lsn,
            slots: compute.cache.reserve_preloaded_slots(&keys),
        }
    }
}

impl Reservations {
    /// Returns up to `count_max` of the most used blocks that were not preloaded. They fit the unused
    /// slots, so they evict no reserved one.
    pub(super) fn list_absent_blocks(&self, count_max: usize) -> Vec<ListedBlock> {
        let preloaded = HashSet::<_>::from_iter(self.preloaded.iter_locations());
        let blocks = self.preloaded.list.iter_blocks();
        blocks
            .filter(|listed| !preloaded.contains(&listed.get_location()))
            .take(count_max.min(self.slots.len() - preloaded.len()))
            .collect()
    }

    /// Returns the whole working set, of which the other blocks must still be fetched.
    pub(super) async fn confirm_unchanged_pages(self, compute: &ComputeFiles) -> WorkingSet {
        if let Err(error) = self.try_confirm(compute).await {
            tracing::warn!(branch = %compute.pages.key, "dropping the preloaded pages: {error:#}");
        }
        // A confirmed slot has changed since its reservation, so it stays.
        for slot in self.slots.into_iter().flatten() {
            retry_on_timeout(|| compute.cache.evict_slot(slot, || {})).await;
            tokio::task::coop::consume_budget().await;
        }
        self.preloaded.list
    }

    async fn try_confirm(&self, compute: &ComputeFiles) -> anyhow::Result<()> {
        let start = Instant::now();
        let search = self
            .preloaded
            .find_unchanged(&compute.pages, &[], self.boot_lsn);
        let unchanged = search.await?;
        let (cache, mut confirmed_count) = (&compute.cache, 0);
        for (page, slot) in self.preloaded.pages.iter().zip(&self.slots) {
            let page = page.filter(|(listed, _)| unchanged.contains(&listed.get_location()));
            let Some(((listed, digest), slot)) = page.zip(*slot) else {
                continue;
            };
            // The page service has neither an unlogged relation's pages nor those of the saved state.
            let (name, _) = FileName::locate_block(listed.file, listed.block);
            if !retry_on_timeout(|| cache.is_unlogged(name)).await
                && compute.overlay.find_block(slot.key).is_none()
            {
                let confirm = || cache.confirm_preloaded_slot(slot, digest, listed.frequency);
                confirmed_count += u64::from(retry_on_timeout(confirm).await);
            }
            tokio::task::coop::consume_budget().await;
        }
        tracing::info!(
            branch = %compute.pages.key,
            preloaded_count = self.preloaded.iter_locations().count(),
            unchanged_count = unchanged.len(),
            confirmed_count,
            duration = ?start.elapsed(),
            "kept preloaded pages"
        );
        metrics::counter!("bunting_compute_preloaded_pages_kept_total").increment(confirmed_count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use PreloadMode::*;

    /// Returns the slot index and the block number of each read.
    fn run_refresh(
        preloaded: &mut PreloadedPages,
        (mode, log_bytes): (PreloadMode, u64),
        selected: impl IntoIterator<Item = u32>,
        unchanged: impl IntoIterator<Item = u32>,
    ) -> Vec<(usize, u32)> {
        let files = CacheFiles::open(|_| tempfile::tempfile()).unwrap();
        let digest = files.preload_page(0, &[0; _]).unwrap();
        let (file, frequency) = (FileId::Slru(types::Slru::TransactionStatus), 1);
        let list_block = |block| ListedBlock {
            file,
            block,
            frequency,
        };
        let selected = Vec::from_iter(selected.into_iter().map(list_block));
        let unchanged = unchanged.into_iter().map(|block| (file, block)).collect();
        let reads = preloaded.plan_refresh(mode, preloaded.lsn + log_bytes, &unchanged, &selected);
        let load_page = |(index, listed): (usize, ListedBlock)| {
            assert!(preloaded.pages[index].replace((listed, digest)).is_none());
            (index, listed.block)
        };
        reads.into_iter().map(load_page).collect()
    }

    #[test]
    fn a_refresh_reuses_the_slots_of_changed_pages_and_then_of_unlisted_ones() {
        let preloaded = &mut PreloadedPages::new(Instant::now());
        run_refresh(preloaded, (Complete, 1), 10..15, []);
        // Block 12 has changed, block 10 is no longer listed, and the slot of block 14 is cut off.
        let reads = run_refresh(preloaded, (Complete, 1), [14, 13, 11, 12], [10, 11, 13, 14]);
        assert_eq!(reads, [(2, 14), (0, 12)]);
        let blocks = preloaded.iter_locations().map(|(_, block)| block);
        assert_eq!(Vec::from_iter(blocks), [12, 11, 14, 13]);
    }

    #[test]
    fn a_budgeted_refresh_reads_stable_pages_once_and_then_a_share_of_the_log() {
        let preloaded = &mut PreloadedPages::new(Instant::now());
        let refresh = (Budgeted, 100 * LOG_BYTES_PER_READ_BYTE * PAGE_BYTES as u64);
        let allowance = 100 + REFRESH_PAGE_COUNT_MIN;
        assert_eq!(run_refresh(preloaded, refresh, 0..1000, []), []);
        // The first 100 blocks change in every interval.
        let reads = run_refresh(preloaded, refresh, 0..1000, 100..1000);
        assert_eq!(reads, Vec::from_iter((100..1000).enumerate()));
        assert_eq!(run_refresh(preloaded, refresh, 0..1000, 100..1000), []);
        // Each later list has only new blocks.
        let reads = run_refresh(preloaded, refresh, 1000..2000, 100..3000);
        assert_eq!(reads.len(), 100 + 2 * allowance);
        let reads = run_refresh(preloaded, refresh, 2000..3000, 100..3000);
        assert_eq!(reads.len(), allowance);
        assert_eq!(preloaded.iter_locations().count(), 1000);
    }
}
