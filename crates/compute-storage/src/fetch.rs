//! Fills the slots that PostgreSQL has requested.

use crate::compute::{ComputeFiles, retry_on_timeout};
use block_cache::{
    BlockKey, FileHandle, FileName, Pin, Priority, SlotSnapshot, mark_page_unlogged,
};
use bytes::Bytes;
use futures::future::{join_all, join3};
use page_reader::{CachedRead, SMALL_READ_BLOCKS_MAX};
use std::{ops::Range, sync::Arc, time::Instant};
use tokio::sync::Semaphore;
use types::{FileId, Fork, PAGE_BYTES};
use written_pages::OverlayBlock;

const BATCH_BLOCK_COUNT_MAX: usize = 128;
/// Another tenant's read may wait for a thread that decodes or stores one batch.
const PACED_BATCH_BLOCK_COUNT_MAX: usize = 32;
/// Scattered blocks take longer than adjacent ones, and the first is needed soon. A full batch
/// exceeds `SMALL_READ_BLOCKS_MAX`, so hints are paced as readahead is.
const BATCH_REQUEST_COUNT_MAX: usize = 64;
const CONCURRENT_DEMAND_BATCHES_MAX: usize = 512;
const CONCURRENT_PREFETCH_BATCHES_MAX: usize = 64;

static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

pub fn create_fetch_permits() -> [Semaphore; 2] {
    [
        CONCURRENT_DEMAND_BATCHES_MAX,
        CONCURRENT_PREFETCH_BATCHES_MAX,
    ]
    .map(Semaphore::new)
}

/// Groups the prefetches that arrive together into batches.
pub struct FetchQueue<'a> {
    compute: &'a Arc<ComputeFiles>,
    prefetches: Vec<Claim>,
    request_count: usize,
}

impl<'a> FetchQueue<'a> {
    pub fn new(compute: &'a Arc<ComputeFiles>) -> Self {
        Self {
            compute,
            prefetches: Vec::new(),
            request_count: 0,
        }
    }

    pub async fn add_request(&mut self, file: FileHandle, blocks: Range<u32>, priority: Priority) {
        if priority == Priority::Demand {
            let claims = self.compute.claim_blocks(file, blocks, false).await;
            return self.compute.start_fetch(claims, priority);
        }
        let block_count_max = if self.compute.pages.pacer.lock().has_rate() {
            PACED_BATCH_BLOCK_COUNT_MAX
        } else {
            BATCH_BLOCK_COUNT_MAX
        };
        for claim in self.compute.claim_blocks(file, blocks, false).await {
            self.prefetches.push(claim);
            if self.prefetches.len() >= block_count_max {
                self.flush_prefetches();
            }
        }
        self.request_count += 1;
        if self.request_count == BATCH_REQUEST_COUNT_MAX {
            self.flush_prefetches();
        }
    }

    pub async fn add_hints(&mut self, file: FileHandle, blocks: &[u32]) {
        for run in blocks.chunk_by(|left, right| left.checked_add(1) == Some(*right)) {
            let range = run[0]..run[0].saturating_add(run.len() as u32);
            self.add_request(file, range, Priority::Prefetch).await;
        }
    }

    pub fn flush_prefetches(&mut self) {
        self.request_count = 0;
        let claims = std::mem::take(&mut self.prefetches);
        self.compute.start_fetch(claims, Priority::Prefetch);
    }
}

/// A slot that this host must fill or fail.
pub struct Claim {
    pub slot: SlotSnapshot,
    source: Source,
}

#[derive(Clone)]
enum Source {
    PageService(FileId, u32),
    /// A block of an init fork, which stands for the same block of the main fork.
    InitFork(FileId, u32),
    Overlay(OverlayBlock),
    Zeros,
    /// The file was removed, or is a temporary relation without this block.
    Missing,
}

/// Returns where a file's blocks come from when the overlay does not have them.
fn choose_source(name: FileName, is_unlogged: bool, block: u32) -> Source {
    let block = name.get_first_block().wrapping_add(block);
    match name.file {
        _ if name.transient_id.is_some() => Source::Missing,
        FileId::Relation(_, Fork::FreeSpaceMap | Fork::VisibilityMap) if is_unlogged => {
            Source::Zeros
        }
        FileId::Relation(relation, Fork::Main) if is_unlogged => {
            Source::InitFork(FileId::Relation(relation, Fork::Init), block)
        }
        file => Source::PageService(file, block),
    }
}

fn mark_pages_unlogged(pages: Bytes) -> Bytes {
    let mut pages = Vec::from(pages);
    pages
        .as_chunks_mut()
        .0
        .iter_mut()
        .for_each(mark_page_unlogged);
    pages.into()
}

impl ComputeFiles {
    /// Claims those of `blocks` that are requested and, with `is_speculative`, those that are absent.
    pub async fn claim_blocks(
        &self,
        file: FileHandle,
        blocks: Range<u32>,
        is_speculative: bool,
    ) -> Vec<Claim> {
        let mut described_file = None;
        if let Some(name) = self.cache.get_file_name(file) {
            described_file = Some((
                name,
                retry_on_timeout(|| self.cache.is_unlogged(name)).await,
            ));
        }
        let mut claims = Vec::new();
        for block in blocks.start..blocks.end.min(BlockKey::BLOCK_COUNT_MAX) {
            let key = BlockKey::new(file, block);
            let claim = retry_on_timeout(|| self.cache.claim_block(key, is_speculative));
            let Some(slot) = claim.await else { continue };
            // The order is claim, overlay, read LSN: eviction changes them in the opposite order.
            let source = match (self.overlay.find_block(key), described_file) {
                (Some(stored), _) => Source::Overlay(stored),
                (None, Some((name, is_unlogged))) => choose_source(name, is_unlogged, block),
                (None, None) => Source::Missing,
            };
            claims.push(Claim { slot, source });
        }
        if !claims.is_empty() {
            tracing::trace!(file = ?described_file, ?blocks, is_speculative, "fetching blocks");
        }
        claims
    }

    pub fn start_fetch(self: &Arc<Self>, claims: Vec<Claim>, priority: Priority) {
        if claims.is_empty() {
            return;
        }
        self.spawn_task(|compute| async move { compute.fetch_claims(claims, priority).await });
    }

    /// Like `start_fetch`, for `claims` that different processes wait for. None waits for another shard.
    pub fn start_shared_fetch(self: &Arc<Self>, claims: Vec<Claim>) {
        let mut claims_by_shard = std::collections::BTreeMap::<_, Vec<_>>::new();
        for claim in claims {
            let shard = match claim.source {
                Source::PageService(file, block) => Some(self.pages.get_shard(file, block)),
                _ => None,
            };
            claims_by_shard.entry(shard).or_default().push(claim);
        }
        for claims in claims_by_shard.into_values() {
            self.spawn_task(|compute| async move {
                compute.run_fetch(claims, Priority::Demand, true).await
            });
        }
    }

    pub async fn fetch_claims(&self, claims: Vec<Claim>, priority: Priority) {
        self.run_fetch(claims, priority, false).await;
    }

    async fn run_fetch(&self, claims: Vec<Claim>, priority: Priority, is_shared: bool) {
        let _permit = self.fetch_permits[priority as usize].acquire().await;
        let start = Instant::now();
        if priority == Priority::Prefetch {
            self.pace_prefetch(&claims).await;
        }
        self.fetch_batch(claims, is_shared).await;
        if priority == Priority::Demand {
            metrics::histogram!("bunting_compute_page_miss_seconds").record(start.elapsed());
        }
    }

    async fn pace_prefetch(&self, claims: &[Claim]) {
        let is_remote = |claim: &&Claim| matches!(claim.source, Source::PageService(..));
        let block_count = claims.iter().filter(is_remote).count();
        if block_count <= SMALL_READ_BLOCKS_MAX {
            return;
        }
        let start_time = self
            .pages
            .pacer
            .lock()
            .schedule_request(block_count * PAGE_BYTES, Instant::now());
        if let Some(time) = start_time {
            tokio::time::sleep_until(time.into()).await;
        }
    }

    async fn fetch_batch(&self, claims: Vec<Claim>, is_shared: bool) {
        let (mut logged, mut unlogged, mut stored) = (vec![], vec![], vec![]);
        for Claim { slot, source } in claims {
            match source {
                Source::PageService(file, block) => logged.push((slot, (file, block))),
                Source::InitFork(file, block) => unlogged.push((slot, (file, block))),
                Source::Overlay(block) => stored.push((slot, block)),
                Source::Zeros => self.fill_slot(slot, &ZERO_PAGE, Pin::NONE).await,
                Source::Missing => retry_on_timeout(|| self.cache.fail_slot(slot)).await,
            }
        }
        let runs = stored.chunk_by(|(_, first), (_, second)| first.is_followed_by(second));
        let overlay_fetches = join_all(runs.map(|run| self.fetch_from_overlay(run)));
        let logged_fetch = self.fetch_from_page_service(logged, is_shared, |pages| pages);
        let unlogged_fetch = self.fetch_from_page_service(unlogged, false, mark_pages_unlogged);
        join3(overlay_fetches, logged_fetch, unlogged_fetch).await;
    }

    async fn fetch_from_page_service(
        &self,
        requests: Vec<(SlotSnapshot, (FileId, u32))>,
        is_shared: bool,
        convert_pages: fn(Bytes) -> Bytes,
    ) {
        let (slots, blocks): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        if blocks.is_empty() {
            return;
        }
        metrics::counter!("bunting_compute_pages_fetched_total").increment(blocks.len() as u64);
        let result = if is_shared && blocks.len() > 1 {
            self.pages.read_cached_pages(&blocks).await
        } else {
            self.pages.read_pages(&blocks).await.map(CachedRead::Hit)
        };
        match result {
            Ok(CachedRead::Hit(pages)) => {
                return self.fill_slots(&slots, Ok(convert_pages(pages))).await;
            }
            Err(error) => return self.fill_slots(&slots, Err(error)).await,
            Ok(CachedRead::Miss) => {}
        }
        // Separate requests keep a process from waiting for the download of another's page.
        let fetch_block = |(slot, block)| async move {
            let result = self.pages.read_pages(&[block]).await;
            self.fill_slots(&[slot], result.map(convert_pages)).await;
        };
        join_all(slots.into_iter().zip(blocks).map(fetch_block)).await;
    }

    async fn fill_slots(&self, slots: &[SlotSnapshot], response: rpc::Result<Bytes>) {
        match response {
            Ok(pages) => {
                let keys = slots.iter().map(|slot| slot.key);
                let pages = self.overlay.patches.patch_pages(keys, pages);
                let mut remaining = &pages[..];
                for run in slots.chunk_by(SlotSnapshot::is_followed_by) {
                    let pages;
                    (pages, remaining) = remaining.split_at(run.len() * PAGE_BYTES);
                    if run.len() == 1 || !self.cache.try_fill_adjacent_slots(run, pages) {
                        for (slot, page) in run.iter().zip(pages.chunks(PAGE_BYTES)) {
                            self.fill_slot(*slot, page, Pin::NONE).await;
                        }
                    }
                }
            }
            Err(error) => self.fail_slots(slots.iter().copied(), error.into()).await,
        }
    }

    async fn fetch_from_overlay(&self, run: &[(SlotSnapshot, OverlayBlock)]) {
        let slots = run.iter().map(|(slot, _)| *slot);
        let blocks: Vec<_> = run.iter().map(|(_, block)| block).collect();
        let bytes = match self.read_overlay(&blocks).await {
            Ok(bytes) => bytes,
            Err(error) => return self.fail_slots(slots, error).await,
        };
        for ((slot, block), page) in run.iter().zip(bytes.chunks(PAGE_BYTES)) {
            self.fill_slot(*slot, page, block.pin).await;
        }
    }

    async fn fill_slot(&self, slot: SlotSnapshot, page: &[u8], pin: Pin) {
        let page = page.try_into().expect("sources return whole pages");
        if let Err(error) = retry_on_timeout(|| self.cache.fill_slot(slot, page, pin)).await {
            let error = anyhow::Error::new(error).context("cannot write the cache file");
            self.fail_slots([slot].into_iter(), error).await;
        }
    }

    async fn fail_slots(&self, slots: impl Iterator<Item = SlotSnapshot>, error: anyhow::Error) {
        metrics::counter!("bunting_compute_page_fetch_failures_total").increment(1);
        tracing::error!(branch = %self.pages.key, "cannot fetch blocks: {error:#}");
        for slot in slots {
            retry_on_timeout(|| self.cache.fail_slot(slot)).await;
        }
    }
}
