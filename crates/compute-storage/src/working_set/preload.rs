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
    page_client::PageClient,
};
use anyhow::{anyhow, ensure};
use block_cache::{CacheFiles, FileName, PageDigest, SlotSnapshot};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use rpc::compute::ComputeWorkingSet;
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use types::{BranchKey, ComputeSpec, FileId, Fork, Lsn};

/// 2 GiB. A start reserves every page's slot, which takes about 25 ms for this many.
const PAGE_COUNT_MAX: u64 = 1 << 18;
/// A busy compute changes its pages meanwhile, so a longer preload gains little.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a refresh in this time, the move has failed or no client has followed it.
const PRELOAD_LIFETIME: Duration = Duration::from_secs(300);

pub struct PreloadedPages {
    /// Every page is current at this position.
    lsn: Lsn,
    /// The whole working set.
    list: WorkingSet,
    /// In the order of their slots. `None` is an unused slot.
    pages: Vec<Option<(ListedBlock, PageDigest)>>,
    /// Also identifies the refresh that may add pages.
    refreshed_at: Instant,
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
    /// Returns the indexes of the pages that are still current at `lsn`.
    fn find_unchanged<'a>(
        &self,
        client: &'a PageClient,
        lsn: Lsn,
    ) -> impl Future<Output = anyhow::Result<Vec<usize>>> + use<'a> {
        let pages = self.pages.iter().enumerate();
        let (indexes, locations): (Vec<_>, Vec<_>) = pages
            .filter_map(|(index, page)| page.map(|(listed, _)| (index, listed.get_location())))
            .unzip();
        let after = self.lsn;
        async move {
            ensure!(after <= lsn, "{after} is past the log's end {lsn}");
            let unchanged = client.find_unchanged_pages(&locations, after, lsn).await?;
            Ok(unchanged.into_iter().map(|index| indexes[index]).collect())
        }
    }

    /// Keeps those of the pages `unchanged_indexes` that `selected` has, and returns the other elements
    /// of `selected`, each with the index of an unused slot.
    fn assign_slots(
        &mut self,
        unchanged_indexes: Vec<usize>,
        selected: Vec<ListedBlock>,
    ) -> Vec<(usize, ListedBlock)> {
        let unchanged: HashMap<_, _> = unchanged_indexes
            .into_iter()
            .filter_map(|index| {
                self.pages[index].map(|(listed, digest)| (listed.get_location(), (index, digest)))
            })
            .collect();
        self.pages = vec![None; selected.len()];
        let mut missing = Vec::new();
        for listed in selected {
            match unchanged.get(&listed.get_location()) {
                Some(&(index, digest)) if index < self.pages.len() => {
                    self.pages[index] = Some((listed, digest));
                }
                _ => missing.push(listed),
            }
        }
        let unused_indexes = (0..self.pages.len()).filter(|index| self.pages[*index].is_none());
        unused_indexes.zip(missing).collect()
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
        vacant => {
            let pages = PreloadedPages {
                lsn: Lsn::ZERO,
                list: WorkingSet::default(),
                pages: Vec::new(),
                refreshed_at: start,
            };
            *vacant = Some((host.create_cache_files()?, pages));
        }
    }
    let (host, expiring) = (host.clone(), entry.clone());
    tokio::spawn(async move {
        sleep(PRELOAD_LIFETIME).await;
        if matches!(&*expiring.lock(), Some((_, pages)) if pages.refreshed_at == start) {
            // Closing large cache files takes long.
            tokio::task::spawn_blocking(move || drop(host.preloads.take_preload(key)));
        }
    });
    Ok(entry)
}

/// Brings the branch's preload to `source.lsn`, and reads only the pages that are new or changed.
pub async fn preload_branch(
    host: Arc<HostState>,
    spec: ComputeSpec,
    source: ComputeWorkingSet,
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
    let client = &PageClient::new(host.clients.clone(), spec, source.lsn);
    *client.ended_transactions.lock() = source.ended_transactions;

    let start = Instant::now();
    let entry = open_preload(&host, client.key, start)?;
    let lock_preload = &|| {
        let is_current = |(_, pages): &&mut Preload| pages.refreshed_at == start;
        MutexGuard::try_map(entry.lock(), |preload| preload.as_mut().filter(is_current))
            .map_err(|_| anyhow!("a start or a later refresh has taken the preload"))
    };
    let load_batch = |batch: Vec<(usize, ListedBlock)>| async move {
        let locations = Vec::from_iter(batch.iter().map(|(_, listed)| listed.get_location()));
        let response = client.read_pages(&locations, false).await?;
        let (files, preloaded) = &mut *lock_preload()?;
        for ((index, listed), page) in batch.into_iter().zip(response.as_chunks().0) {
            preloaded.pages[index] = Some((listed, files.preload_page(index as u32, page)?));
        }
        anyhow::Ok(locations.len() as u64)
    };
    let mut loaded_count = 0;
    let refresh = async {
        let search = lock_preload()?.1.find_unchanged(client, source.lsn);
        let unchanged_indexes = search.await?;
        let missing = {
            let (_, preloaded) = &mut *lock_preload()?;
            (preloaded.lsn, preloaded.list) = (source.lsn, list);
            preloaded.assign_slots(unchanged_indexes, selected)
        };
        let batches = stream::iter(missing).chunks(BATCH_BLOCK_COUNT);
        let mut loads = batches
            .map(load_batch)
            .buffer_unordered(CONCURRENT_BATCH_COUNT);
        while !*host.is_disk_low.borrow()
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
    /// Returns the whole working set, of which the other blocks must still be fetched.
    pub(super) async fn confirm_unchanged_pages(self, compute: &ComputeFiles) -> WorkingSet {
        let start = Instant::now();
        match self.try_confirm(compute).await {
            Ok(count) => {
                let (total_count, duration) = (self.slots.len(), start.elapsed());
                tracing::info!(branch = %compute.pages.key, count, total_count, ?duration, "kept preloaded pages");
                metrics::counter!("bunting_compute_preloaded_pages_kept_total").increment(count);
            }
            Err(error) => {
                tracing::warn!(branch = %compute.pages.key, "dropping the preloaded pages: {error:#}");
            }
        }
        // A confirmed slot has changed since its reservation, so it stays.
        for slot in self.slots.into_iter().flatten() {
            retry_on_timeout(|| compute.cache.evict_slot(slot, || {})).await;
            tokio::task::coop::consume_budget().await;
        }
        self.preloaded.list
    }

    async fn try_confirm(&self, compute: &ComputeFiles) -> anyhow::Result<u64> {
        let search = self.preloaded.find_unchanged(&compute.pages, self.boot_lsn);
        let (cache, mut confirmed_count) = (&compute.cache, 0);
        for index in search.await? {
            let Some(((listed, digest), slot)) = self.preloaded.pages[index].zip(self.slots[index])
            else {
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
        Ok(confirmed_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refresh_reuses_the_slots_of_changed_and_unlisted_pages() {
        let files = CacheFiles::open(|_| tempfile::tempfile()).unwrap();
        let digest = files.preload_page(0, &[0; _]).unwrap();
        let list_block = |block| ListedBlock {
            file: FileId::Slru(types::Slru::TransactionStatus),
            block,
            frequency: 1,
        };
        let mut preloaded = PreloadedPages {
            lsn: Lsn::ZERO,
            list: WorkingSet::default(),
            pages: Vec::from_iter((10..15).map(|block| Some((list_block(block), digest)))),
            refreshed_at: Instant::now(),
        };
        // Block 10 has changed, block 12 is no longer listed, and the slot of block 14 is cut off.
        let missing =
            preloaded.assign_slots(vec![1, 2, 3, 4], [14, 13, 11, 10].map(list_block).into());
        assert_eq!(missing, [(0, list_block(14)), (2, list_block(10))]);
        let kept = preloaded
            .pages
            .iter()
            .map(|page| page.map(|(listed, _)| listed.block));
        assert_eq!(Vec::from_iter(kept), [None, Some(11), None, Some(13)]);
    }
}
