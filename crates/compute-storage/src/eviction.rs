//! Keeps slots free: drops the pages that can be fetched again, and spills pinned ones when they
//! are most of what could be evicted.

use crate::{
    barrier::{BarrierSnapshot, PinStatus},
    compute::{Compute, retry_on_timeout},
};
use block_cache::{
    BlockKey, Directory, FileHandle, LockTimeout, Pin, ReplacementPolicy, SlotSnapshot, SlotStatus,
};
use futures::future::join_all;
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use types::PAGE_BYTES;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONTINUOUS_EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// After this many slots, the sweep wakes waiting processes and yields its thread.
const SWEEP_STEP_SLOT_COUNT: u32 = 1024;
/// A sweep frees this fraction of the reserve, so that few slots beyond the reserve stay unused.
const SWEEP_GOAL_DIVISOR: usize = 8;
/// Objects of 2 MiB, uploaded in parallel.
const SPILL_OBJECT_PAGE_COUNT: usize = 256;
const EXPIRY_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Expiry scans the whole overlay, and takes at most this fraction of the time.
const EXPIRY_TIME_DIVISOR: u32 = 100;

/// Decides whether the page service can supply written pages, as of the moment of its creation.
struct PinChecker<'a> {
    compute: &'a Compute,
    barriers: BarrierSnapshot,
    is_unlogged_by_file: HashMap<FileHandle, bool>,
}

impl<'a> PinChecker<'a> {
    fn new(compute: &'a Compute) -> Self {
        Self {
            compute,
            barriers: compute.barriers.request_progress(),
            is_unlogged_by_file: HashMap::new(),
        }
    }

    fn get_status(&mut self, key: BlockKey, pin: Pin) -> Result<PinStatus, LockTimeout> {
        let (cache, file) = (&self.compute.cache, key.get_file());
        let Some(name) = cache.get_file_name(file) else {
            return Ok(PinStatus::Released);
        };
        let status = self.barriers.get_pin_status(pin);
        if matches!(status, PinStatus::ReleasedSoon | PinStatus::Held) {
            return Ok(status);
        }
        // Page nodes apply DROP DATABASE's mark in `pg_database` only when its transaction ends.
        if status != PinStatus::Released && name.get_directory() == Directory::Database(0) {
            return Ok(PinStatus::Held);
        }
        let is_unlogged = match self.is_unlogged_by_file.get(&file) {
            Some(is_unlogged) => *is_unlogged,
            None => cache.is_unlogged(name)?,
        };
        self.is_unlogged_by_file.insert(file, is_unlogged);
        Ok(if is_unlogged { PinStatus::Held } else { status })
    }
}

/// One pass of the clock hand, which stops when it has found enough slots.
struct Sweep<'a> {
    checker: PinChecker<'a>,
    dropped_count: usize,
    held_slots: Vec<(SlotSnapshot, Pin)>,
}

impl<'a> Sweep<'a> {
    fn new(compute: &'a Compute) -> Self {
        Self {
            checker: PinChecker::new(compute),
            dropped_count: 0,
            held_slots: Vec::new(),
        }
    }

    fn visit_slot(&mut self, index: u32) -> Result<(), LockTimeout> {
        let compute = self.checker.compute;
        let is_dropped = match compute.cache.inspect_slot(index)? {
            None => false,
            Some((slot, SlotStatus::Clean)) => compute.cache.evict_slot(slot, || {})?,
            Some((slot, SlotStatus::Written(pin))) => self.visit_written_slot(slot, pin)?,
        };
        if is_dropped {
            self.dropped_count += 1;
            compute.replacement.lock().record_eviction();
        }
        Ok(())
    }

    /// Returns whether the slot was freed.
    fn visit_written_slot(&mut self, slot: SlotSnapshot, pin: Pin) -> Result<bool, LockTimeout> {
        let compute = self.checker.compute;
        let is_held = match self.checker.get_status(slot.key, pin)? {
            PinStatus::Released => false,
            PinStatus::ReleasedIfIndependent => {
                let mut page = [0; PAGE_BYTES];
                !matches!(compute.cache.copy_slot(slot, &mut page)?, Some(Ok(())))
                    || self.checker.barriers.running.depend_on_page(&page)
            }
            PinStatus::ReleasedSoon => return Ok(false),
            PinStatus::Held => true,
        };
        if is_held {
            self.held_slots.push((slot, pin));
            return Ok(false);
        }
        let remove_older_version = || compute.overlay.remove_block(slot.key);
        compute.cache.evict_slot(slot, remove_older_version)
    }

    async fn advance_hand(&mut self, reserve: usize) {
        let Compute {
            cache, replacement, ..
        } = self.checker.compute;
        for step in 1..=ReplacementPolicy::count_rotation_steps(cache) {
            let victim_index = replacement.lock().advance_hand(cache);
            if let Some(index) = victim_index {
                // A slot whose lock is held is in use, so skipping it is right.
                let _ = self.visit_slot(index);
            }
            if self
                .held_slots
                .len()
                .max(self.dropped_count * SWEEP_GOAL_DIVISOR)
                >= reserve
            {
                break;
            }
            if step % SWEEP_STEP_SLOT_COUNT == 0 {
                cache.announce_free_slots();
                tokio::task::yield_now().await;
            }
        }
        metrics::counter!("bunting_compute_pages_evicted_total")
            .increment(self.dropped_count as u64);
    }
}

pub async fn run_eviction(compute: Arc<Compute>) {
    let cache = &compute.cache;
    loop {
        if compute.host.options.continuous_eviction {
            sleep(CONTINUOUS_EVICTION_INTERVAL).await;
            Sweep::new(&compute).advance_hand(usize::MAX).await;
        } else {
            compute.reclaim_request.notified().await;
        }
        let reserve = cache.get_reserve_slot_count();
        let mut empty_sweep_count = 0;
        while cache.get_free_slot_count() < reserve {
            let mut sweep = Sweep::new(&compute);
            sweep.advance_hand(reserve as usize).await;
            cache.announce_free_slots();
            let mut freed_count = sweep.dropped_count;
            if sweep.held_slots.len() > sweep.dropped_count {
                freed_count += spill_slots(&compute, sweep.held_slots).await;
            }
            empty_sweep_count = if freed_count == 0 {
                empty_sweep_count + 1
            } else {
                0
            };
            if empty_sweep_count > ReplacementPolicy::EXHAUSTIVE_ROTATION_COUNT {
                let _ = timeout(BARRIER_POLL_INTERVAL, compute.barriers.progress.notified()).await;
            }
        }
        cache.announce_free_slots();
        // A process that took a slot before the announcement sent no message.
        if cache.get_free_slot_count() < cache.get_reserve_slot_count() {
            compute.reclaim_request.notify_one();
        }
    }
}

/// Returns the number of slots freed.
async fn spill_slots(compute: &Compute, mut slots: Vec<(SlotSnapshot, Pin)>) -> usize {
    slots.sort_unstable_by_key(|(slot, _)| slot.key);
    let batches = slots.chunks(SPILL_OBJECT_PAGE_COUNT);
    let mut spilled_count = 0;
    for result in join_all(batches.map(|batch| spill_batch(compute, batch))).await {
        match result {
            Ok(count) => spilled_count += count,
            Err(error) => tracing::warn!(branch = %compute.pages.key, "cannot spill: {error:#}"),
        }
    }
    metrics::counter!("bunting_compute_pages_spilled_total").increment(spilled_count as u64);
    compute.spill_notice.notify_one();
    spilled_count
}

async fn spill_batch(compute: &Compute, slots: &[(SlotSnapshot, Pin)]) -> anyhow::Result<usize> {
    let (pages, copied) = compute.copy_slots(slots.iter().copied()).await?;
    if copied.is_empty() {
        return Ok(0);
    }
    let blocks = compute.overlay.upload_pages(pages.into()).await?;
    let mut spilled_count = 0;
    for ((slot, pin), mut block) in copied.into_iter().zip(blocks) {
        block.pin = pin;
        let publish = || compute.overlay.insert_block(slot.key, block.clone());
        spilled_count +=
            usize::from(retry_on_timeout(|| compute.cache.evict_slot(slot, publish)).await);
    }
    compute.cache.announce_free_slots();
    Ok(spilled_count)
}

impl Compute {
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
}

/// Forgets spilled pages once the page service has them or their file is gone.
pub async fn run_spill_expiry(compute: Arc<Compute>) {
    loop {
        compute.spill_notice.notified().await;
        let (mut has_spilled_blocks, mut interval) = (true, EXPIRY_INTERVAL_MIN);
        while has_spilled_blocks {
            sleep(interval).await;
            let (start, mut checker) = (Instant::now(), PinChecker::new(&compute));
            has_spilled_blocks = compute.overlay.remove_blocks(|key, pin| {
                compute.cache.is_block_removed(key)
                    || checker.get_status(key, pin) == Ok(PinStatus::Released)
            });
            interval = (start.elapsed() * EXPIRY_TIME_DIVISOR).max(EXPIRY_INTERVAL_MIN);
        }
    }
}
