//! Keeps slots free: drops the pages that can be fetched again, and spills pinned ones when they
//! are most of what could be evicted.

use crate::{
    barrier::PinStatus,
    compute::ComputeFiles,
    pins::PinChecker,
    spill::{HeldSlot, SpillTarget, Spiller},
};
use block_cache::{LockTimeout, PagePatch, Pin, ReplacementPolicy, SlotSnapshot, SlotStatus};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use types::PAGE_BYTES;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONTINUOUS_EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// After this many slots, the sweep wakes waiting processes and yields its thread.
const SWEEP_STEP_SLOT_COUNT: u32 = 1024;
/// A sweep frees this fraction of the reserve, so that few slots beyond the reserve stay unused.
const SWEEP_GOAL_DIVISOR: usize = 8;

/// One pass of the clock hand, which stops when it has found enough slots.
struct Sweep<'a> {
    checker: PinChecker<'a>,
    dropped_count: usize,
    is_crowded_by_pins: bool,
    spill_target: Option<SpillTarget>,
    /// The candidates for a spill to `spill_target`.
    held_slots: Vec<HeldSlot>,
}

impl<'a> Sweep<'a> {
    fn new(compute: &'a ComputeFiles, spill_target: Option<SpillTarget>) -> Self {
        Self {
            checker: PinChecker::new(compute),
            dropped_count: 0,
            is_crowded_by_pins: compute
                .replacement
                .lock()
                .is_crowded_by_pins(&compute.cache),
            spill_target,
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
        let (overlay, mut page) = (&compute.overlay, [0; PAGE_BYTES]);
        let evict = |patch| {
            compute
                .cache
                .evict_slot(slot, || overlay.release_block(slot.key, patch))
        };
        let is_stalled = match self.checker.get_status(slot.key, pin)? {
            PinStatus::Released => return evict(None),
            PinStatus::Ingested { is_stalled } => {
                if matches!(compute.cache.copy_slot(slot, &mut page)?, Some(Ok(())))
                    && PagePatch::can_reproduce(&page)
                {
                    let Some(patch) = PagePatch::extract(&page, &self.checker.barriers.running)
                    else {
                        return evict(None);
                    };
                    if !overlay.patches.is_full() {
                        let is_freed = evict(Some(patch));
                        compute.spill_notice.notify_one();
                        return is_freed;
                    }
                }
                is_stalled
            }
            PinStatus::ReleasedSoon => false,
            PinStatus::Held => true,
        };
        // A local write costs less than a wait for a barrier, or than the loss of a page in use.
        if self.spill_target.is_some_and(|target| {
            is_stalled || (target == SpillTarget::Disk && self.is_crowded_by_pins)
        }) {
            self.held_slots.push((slot, pin));
        }
        Ok(false)
    }

    fn has_reached_goal(&self, reserve: usize) -> bool {
        // An upload takes long, so it frees the whole reserve.
        let is_upload = self.spill_target == Some(SpillTarget::ObjectStore);
        let held_weight = if is_upload { 1 } else { SWEEP_GOAL_DIVISOR };
        (self.held_slots.len() * held_weight).max(self.dropped_count * SWEEP_GOAL_DIVISOR)
            >= reserve
    }

    async fn advance_hand(&mut self, reserve: usize) {
        let ComputeFiles {
            cache, replacement, ..
        } = self.checker.compute;
        for step in 1..=ReplacementPolicy::count_rotation_steps(cache) {
            let victim_index = replacement.lock().advance_hand(cache);
            if let Some(index) = victim_index {
                // A slot whose lock is held is in use, so skipping it is right.
                let _ = self.visit_slot(index);
            }
            if self.has_reached_goal(reserve) {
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

pub async fn run_eviction(compute: Arc<ComputeFiles>) {
    let (cache, mut spiller) = (&compute.cache, Spiller::new(compute.clone()));
    let mut dropped_count = 0;
    loop {
        if compute.host.options.continuous_eviction {
            sleep(CONTINUOUS_EVICTION_INTERVAL).await;
            Sweep::new(&compute, None).advance_hand(usize::MAX).await;
        } else {
            compute.reclaim_request.notified().await;
        }
        // Only bursts need the full reserve. Others get its slots back as the cache turns over.
        if dropped_count >= cache.get_last_slot_index().max(1) as usize {
            cache.halve_reserve();
            dropped_count = 0;
        }
        let reserve = cache.get_reserve_slot_count();
        let mut empty_sweep_count = 0;
        while cache.get_free_slot_count() < reserve {
            let spill_target = spiller.choose_target().await;
            if cache.get_free_slot_count() >= reserve {
                break;
            }
            let mut sweep = Sweep::new(&compute, spill_target);
            sweep.advance_hand(reserve as usize).await;
            cache.announce_free_slots();
            let mut freed_count = sweep.dropped_count;
            dropped_count += sweep.dropped_count;
            if let Some(target) = spill_target
                && sweep.held_slots.len() > sweep.dropped_count
            {
                if target == SpillTarget::ObjectStore {
                    cache.restore_reserve();
                }
                freed_count += spiller.spill_slots(sweep.held_slots, target).await;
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
