//! Moves pinned pages out of the cache: to the host's disk, and to the object store if that has no
//! space. Forgets them when they are no longer needed.

use crate::{
    barrier::PinStatus,
    compute::{ComputeFiles, retry_on_timeout},
    pins::PinChecker,
    saving::would_save_page,
};
use block_cache::{BlockKey, PagePatch, Pin, SlotSnapshot};
use bytes::Bytes;
use futures::future::join_all;
use std::{ops::Bound, sync::Arc, time::Duration};
use tokio::{
    sync::Mutex,
    task::block_in_place,
    time::{Instant, sleep},
};
use types::PAGE_BYTES;
use written_pages::{Location, OverlayBlock};

/// Makes objects of 2 MiB, which are uploaded in parallel.
const BATCH_PAGE_COUNT: usize = 256;
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(2);
const UPLOAD_WAIT_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Expiry scans the whole overlay, and takes at most this fraction of the time.
const EXPIRY_TIME_DIVISOR: u32 = 20;

pub type HeldSlot = (SlotSnapshot, Pin);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SpillTarget {
    Disk,
    ObjectStore,
}

/// Uploads run in the background, so that eviction goes on in an outage of the object store.
pub struct Spiller {
    compute: Arc<ComputeFiles>,
    /// Locked while an upload runs.
    has_upload_failed: Arc<Mutex<bool>>,
    upload_wait_deadline: Instant,
    disk_retry_time: Instant,
}

impl Spiller {
    pub fn new(compute: Arc<ComputeFiles>) -> Self {
        Self {
            compute,
            has_upload_failed: Arc::default(),
            upload_wait_deadline: Instant::now(),
            disk_retry_time: Instant::now(),
        }
    }

    /// Returns `None` if nothing can be spilled now. A sweep would then drop pages in use, so this
    /// waits for a running upload while enough slots are free, and briefly if the last one succeeded.
    pub async fn choose_target(&self) -> Option<SpillTarget> {
        let ComputeFiles { cache, overlay, .. } = &*self.compute;
        loop {
            if overlay.file.has_space() && Instant::now() >= self.disk_retry_time {
                return Some(SpillTarget::Disk);
            }
            if self.has_upload_failed.try_lock().is_ok() {
                return Some(SpillTarget::ObjectStore);
            }
            if cache.get_free_slot_count() < cache.get_reserve_slot_count() / 2
                && Instant::now() >= self.upload_wait_deadline
            {
                return None;
            }
            sleep(UPLOAD_POLL_INTERVAL).await;
        }
    }

    /// Returns the number of slots that are already freed.
    pub async fn spill_slots(&mut self, mut slots: Vec<HeldSlot>, target: SpillTarget) -> usize {
        slots.sort_unstable_by_key(|(slot, _)| slot.key);
        if target == SpillTarget::ObjectStore {
            self.start_upload(slots);
            return 0;
        }
        let mut freed_count = 0;
        for batch in slots.chunks(BATCH_PAGE_COUNT) {
            let Some(count) = spill_batch(&self.compute, batch, target).await else {
                self.disk_retry_time = Instant::now() + RETRY_DELAY;
                break;
            };
            freed_count += count;
        }
        freed_count
    }

    fn start_upload(&mut self, slots: Vec<HeldSlot>) {
        let guard = self.has_upload_failed.clone().try_lock_owned();
        let mut has_failed = guard.expect("no upload may be running");
        self.upload_wait_deadline = Instant::now() + UPLOAD_WAIT_TIMEOUT * u32::from(!*has_failed);
        self.compute.spawn_task(|compute| async move {
            // A saved state retains the whole object of each of its pages, so those share none with others.
            let mut groups = [Vec::new(), Vec::new()];
            for (slot, pin) in slots {
                let is_saved = would_save_page(&compute, slot.key, pin).await;
                groups[usize::from(is_saved)].push((slot, pin));
            }
            let batches = groups.iter().flat_map(|it| it.chunks(BATCH_PAGE_COUNT));
            let upload = |batch| spill_batch(&compute, batch, SpillTarget::ObjectStore);
            let uploads = Vec::from_iter(batches.map(upload));
            *has_failed = join_all(uploads).await.contains(&None);
            if *has_failed {
                sleep(RETRY_DELAY).await;
            }
            drop(has_failed);
            compute.barriers.progress.notify_one();
        });
    }
}

/// Returns the number of slots freed, or `None` after it has logged an error.
async fn spill_batch(
    compute: &ComputeFiles,
    slots: &[HeldSlot],
    target: SpillTarget,
) -> Option<usize> {
    let overlay = &compute.overlay;
    let store_pages = async {
        let (pages, copied) = compute.copy_slots(slots.iter().copied()).await?;
        let pages = Bytes::from(pages);
        let blocks = match target {
            _ if copied.is_empty() => Vec::new(),
            SpillTarget::Disk => block_in_place(|| overlay.write_to_disk(&pages))?,
            SpillTarget::ObjectStore => {
                let object = overlay.objects.upload_pages(pages.clone()).await?;
                OverlayBlock::list_in_object(&object, &pages)
            }
        };
        anyhow::Ok(copied.into_iter().zip(blocks))
    };
    let report = |error| tracing::warn!(branch = %compute.pages.key, "cannot spill: {error:#}");
    let mut spilled_count = 0;
    for ((slot, pin), mut block) in store_pages.await.map_err(report).ok()? {
        block.pin = pin;
        let publish = || overlay.insert_block(slot.key, block.clone());
        spilled_count +=
            usize::from(retry_on_timeout(|| compute.cache.evict_slot(slot, publish)).await);
    }
    metrics::counter!("bunting_compute_pages_spilled_total").increment(spilled_count as u64);
    compute.cache.announce_free_slots();
    compute.spill_notice.notify_one();
    Some(spilled_count)
}

impl ComputeFiles {
    /// Returns the concatenated pages of the slots that are unchanged, and those slots.
    pub async fn copy_slots<T>(
        &self,
        slots: impl ExactSizeIterator<Item = (SlotSnapshot, T)>,
    ) -> std::io::Result<(Vec<u8>, Vec<(SlotSnapshot, T)>)> {
        let (mut pages, mut copied) = (vec![[0; PAGE_BYTES]; slots.len()], Vec::new());
        for (slot, value) in slots {
            let page = &mut pages[copied.len()];
            match retry_on_timeout(|| self.cache.copy_slot(slot, page)).await {
                Some(Ok(())) => copied.push((slot, value)),
                Some(Err(error)) => {
                    // The only copy of a page is lost. The next compute starts from the log.
                    self.close_socket();
                    return Err(error);
                }
                None => {}
            }
        }
        pages.truncate(copied.len());
        Ok((pages.into_flattened(), copied))
    }

    /// Like `Overlay::read_blocks`. A lost page of the spill file stops the compute, as one of the
    /// cache does.
    pub async fn read_overlay(&self, blocks: &[&OverlayBlock]) -> anyhow::Result<Bytes> {
        let result = self.overlay.read_blocks(blocks).await;
        if !blocks[0].is_on_disk() {
            // The read may have started a download, whose space only expiry frees.
            self.spill_notice.notify_one();
        } else if result.is_err() {
            self.close_socket();
        }
        result
    }
}

/// Forgets spilled pages once the page service has them or their file is gone, and patches once
/// their transactions have ended.
pub async fn run_expiry(compute: Arc<ComputeFiles>) {
    loop {
        compute.spill_notice.notified().await;
        let (mut has_entries, mut interval) = (true, EXPIRY_INTERVAL_MIN);
        while has_entries {
            sleep(interval).await;
            let start = Instant::now();
            has_entries = expire_entries(&compute).await;
            interval = (start.elapsed() * EXPIRY_TIME_DIVISOR).max(EXPIRY_INTERVAL_MIN);
        }
    }
}

/// Returns whether an entry remains whose expiry would free memory or space.
async fn expire_entries(compute: &ComputeFiles) -> bool {
    // Patches expire by the barriers too, and have no pin.
    compute.barriers.request_progress();
    let (overlay, mut checker) = (&compute.overlay, PinChecker::new(compute));
    block_in_place(|| overlay.patches.remove_obsolete(&checker.barriers.running));
    let (mut start, mut has_blocks) = (Bound::Unbounded, false);
    while let batch = overlay.list_blocks(start, BATCH_PAGE_COUNT)
        && let Some((last_key, _)) = batch.last()
    {
        start = Bound::Excluded(*last_key);
        has_blocks |= expire_blocks(&mut checker, batch).await;
        tokio::task::yield_now().await;
    }
    block_in_place(|| overlay.file.release_space());
    has_blocks || !overlay.patches.is_empty()
}

/// Returns whether a block of `batch` remains that occupies space.
async fn expire_blocks(checker: &mut PinChecker<'_>, batch: Vec<(BlockKey, OverlayBlock)>) -> bool {
    let (compute, mut has_blocks) = (checker.compute, false);
    let (mut ingested_keys, mut ingested_blocks) = (Vec::new(), Vec::new());
    let can_add_patches = !compute.overlay.patches.is_full();
    for (key, block) in &batch {
        let status = checker.get_status(*key, block.pin);
        match &block.location {
            _ if status == Ok(PinStatus::Released) || compute.cache.is_block_removed(*key) => {
                compute.overlay.release_unchanged(*key, block, None);
            }
            Location::Disk {
                is_reproducible: true,
                ..
            } if can_add_patches && matches!(status, Ok(PinStatus::Ingested { .. })) => {
                ingested_keys.push(*key);
                ingested_blocks.push(block);
            }
            Location::Disk { .. } => has_blocks = true,
            Location::Object { object, .. } => has_blocks |= object.is_temporary(),
        }
    }
    if !ingested_blocks.is_empty()
        && let Ok(pages) = compute.read_overlay(&ingested_blocks).await
    {
        let entries = ingested_keys.into_iter().zip(ingested_blocks);
        for ((key, block), page) in entries.zip(pages.as_chunks().0) {
            let patch = PagePatch::extract(page, &checker.barriers.running);
            compute.overlay.release_unchanged(key, block, patch);
        }
    }
    has_blocks
}
