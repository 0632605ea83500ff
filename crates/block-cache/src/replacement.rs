//! The choice of the slots to evict: those whose blocks are read least often.
//!
//! PostgreSQL's buffers absorb repeated reads, so recency says little about a block here. The host
//! counts reads instead, in a sketch that also remembers evicted blocks. A clock hand ranks the slots
//! during one rotation, and selects the lowest eighth during the next, except for those with an
//! access in between (journal/page-miss.md). Each block is also credited with the reads that its file's
//! misses predict for it.

use crate::{
    BlockCache, BlockKey,
    memory::{Slot, hash_to_index},
    slots::{BTREE_INNER, EXPECTED, FAILED, PIN_PERMANENT, REFERENCED, UNATTENDED, VALID, WRITTEN},
    stripes::STRIPE_SLOT_COUNT,
};
use std::sync::atomic::Ordering::Relaxed;

pub const FREQUENCY_MAX: u8 = 15;
const CANDIDATE_DIVISOR: u8 = 8;
/// The rotations in which as many slots are evicted as the cache has. A new slot stays for two.
const TURNOVER_ROTATION_COUNT: u8 = 2 * CANDIDATE_DIVISOR;
const PRIORITY_PER_READ: u8 = 8;
/// A slot loses one unit of priority for each this many rotations without an access.
const IDLE_ROTATIONS_PER_PRIORITY: u8 = 4;
const IDLE_ROTATION_COUNT_MAX: u8 = 127;
/// The sketch is rarely in the CPU's cache, so an idle slot consults it once in this many rotations.
const ROTATIONS_PER_ESTIMATE: u32 = 8;
/// With the units for recency, this stays below the priority of any protected slot.
const READ_PRIORITY_MAX: u8 = 200;
const PRIORITY_MAX: u8 = u8::MAX;
/// An inner page is on the path to hundreds of leaves, but PostgreSQL's buffers hide most of its reads.
const BTREE_INNER_FREQUENCY_MIN: u8 = 3;

const COUNTERS_PER_LINE: usize = 64;
const SLOTS_PER_LINE: u32 = 4;
/// All counters are halved in the course of this many reads per slot.
pub(crate) const COUNTED_READS_PER_SLOT: u32 = 16;
const READS_PER_HALVED_LINE: u32 = COUNTED_READS_PER_SLOT * SLOTS_PER_LINE;

#[derive(Clone)]
#[repr(align(64))]
struct SketchLine([u8; COUNTERS_PER_LINE]);

/// A count-min sketch with conservative updates. A key's counters share a cache line.
#[derive(Default)]
struct FrequencySketch {
    lines: Vec<SketchLine>,
    read_count: u32,
    next_halved_index: usize,
}

impl FrequencySketch {
    fn locate_counters(&self, key: BlockKey) -> (usize, [usize; 3]) {
        let hash = hash_to_index(key.0.wrapping_mul(0xbf58_476d_1ce4_e5b9), 1 << 18);
        let indexes = [0, 6, 12].map(|shift| (hash >> shift) % COUNTERS_PER_LINE);
        (hash_to_index(key.0, self.lines.len()), indexes)
    }

    fn estimate_frequency(&self, key: BlockKey) -> u8 {
        let (line_index, indexes) = self.locate_counters(key);
        let get_minimum = |line: &SketchLine| indexes.iter().map(|index| line.0[*index]).min();
        let line = self.lines.get(line_index);
        line.and_then(get_minimum).unwrap_or(0)
    }

    fn add_reads(&mut self, key: BlockKey, read_count: u8) {
        let frequency = add_frequencies(self.estimate_frequency(key), read_count);
        let (line_index, indexes) = self.locate_counters(key);
        for index in indexes {
            let counter = &mut self.lines[line_index].0[index];
            *counter = frequency.max(*counter);
        }
        self.read_count += u32::from(read_count.min(FREQUENCY_MAX));
        if self.read_count >= READS_PER_HALVED_LINE {
            self.read_count -= READS_PER_HALVED_LINE;
            let line = &mut self.lines[self.next_halved_index].0;
            *line = line.map(|counter| counter / 2);
            self.next_halved_index = (self.next_halved_index + 1) % self.lines.len();
        }
    }
}

pub(crate) fn add_frequencies(first: u8, second: u8) -> u8 {
    first.saturating_add(second).min(FREQUENCY_MAX)
}

/// Private to the host. It reads slots without their locks, because an error costs only a miss.
pub struct ReplacementPolicy {
    /// Empty until the first eviction, and replaced when the cache has outgrown it.
    sketch: FrequencySketch,
    hand: u32,
    /// The number of rotations, modulo `ROTATIONS_PER_ESTIMATE`.
    rotation_phase: u32,
    /// Selects every slot that had no access during a rotation.
    is_continuous: bool,
    victim_priority_max: u8,
    last_victim_priority: u8,
    eviction_count: u64,
    /// The selected slots that were not evicted, in the previous and in the current rotation.
    pinned_counts: [u32; 2],
    /// The slots that the current rotation has visited, counted by priority, without pinned victims.
    slot_counts: [u32; PRIORITY_MAX as usize + 1],
}

impl ReplacementPolicy {
    /// After this many rotations without an eviction, every slot without an access has been selected.
    pub const EXHAUSTIVE_ROTATION_COUNT: u32 = CANDIDATE_DIVISOR as u32 + 1;

    pub fn new(is_continuous: bool) -> Self {
        Self {
            sketch: FrequencySketch::default(),
            hand: 0,
            rotation_phase: 0,
            is_continuous,
            victim_priority_max: 0,
            last_victim_priority: 0,
            eviction_count: 0,
            pinned_counts: [0; 2],
            slot_counts: [0; _],
        }
    }

    /// The calls of [`Self::advance_hand`] that make one rotation.
    pub fn count_rotation_steps(cache: &BlockCache) -> u32 {
        let last_index = cache.get_last_slot_index();
        last_index.next_multiple_of(STRIPE_SLOT_COUNT)
    }

    /// Visits one slot, and returns its index if it should be evicted.
    pub fn advance_hand(&mut self, cache: &BlockCache) -> Option<u32> {
        let last_index = cache.get_last_slot_index();
        if self.sketch.lines.len() < last_index.div_ceil(SLOTS_PER_LINE) as usize {
            let slot_count = cache.get_slot_count().min(2 * last_index);
            let line_count = slot_count.div_ceil(SLOTS_PER_LINE);
            self.sketch.lines = vec![SketchLine([0; _]); line_count as usize];
        }
        if self.hand >= Self::count_rotation_steps(cache) {
            cache.decay_file_waits();
            self.start_rotation(last_index.div_ceil(CANDIDATE_DIVISOR.into()));
        }
        // The hand visits each stripe backwards. The free list is a stack, so a scan then gets
        // ascending slots, which one write can fill.
        let index = (self.hand ^ (STRIPE_SLOT_COUNT - 1)) + 1;
        self.hand += 1;
        (index <= last_index && self.visit_slot(cache, index)).then_some(index)
    }

    /// Records that the last selected slot was evicted. The next rotation selects another slot
    /// for each that was not.
    pub fn record_eviction(&mut self) {
        self.slot_counts[usize::from(self.last_victim_priority)] += 1;
        self.eviction_count += 1;
        self.pinned_counts[1] = self.pinned_counts[1].saturating_sub(1);
    }

    /// Whether a quarter of the slots are pinned victims, so that frequently read pages are next.
    pub fn is_crowded_by_pins(&self, cache: &BlockCache) -> bool {
        self.pinned_counts[0].max(self.pinned_counts[1]) >= cache.get_last_slot_index() / 4
    }

    pub fn get_eviction_count(&self) -> u64 {
        self.eviction_count
    }

    fn estimate_own_reads(&self, slot: &Slot, key: BlockKey) -> u8 {
        let read_count = slot.read_count.load(Relaxed);
        add_frequencies(self.sketch.estimate_frequency(key), read_count)
            .max(u8::from(slot.has_flag(BTREE_INNER)) * BTREE_INNER_FREQUENCY_MIN)
    }

    /// Returns the block of a `VALID` slot, and its read frequency.
    pub fn estimate_slot(&self, cache: &BlockCache, index: u32) -> Option<(BlockKey, u8)> {
        let slot = cache.get_slot(index);
        let key = BlockKey(slot.key.load(Relaxed));
        let mut frequency = self.estimate_own_reads(slot, key);
        if slot.has_flag(BTREE_INNER) {
            // The next compute needs these before any leaf.
            frequency = FREQUENCY_MAX;
        }
        // No sum, because the next compute counts the result as the block's own reads.
        if frequency > 0 {
            let file_reads = cache.estimate_block_reads(key.get_file()) as u8;
            frequency = frequency.max(file_reads.min(FREQUENCY_MAX));
        }
        slot.has_flag(VALID).then_some((key, frequency))
    }

    fn start_rotation(&mut self, candidate_count: u32) {
        let mut total = 0;
        let priority = self.slot_counts.iter().position(|count| {
            total += count;
            total >= candidate_count
        });
        self.victim_priority_max = priority.map_or(PRIORITY_MAX, |priority| priority as u8);
        self.pinned_counts = [self.pinned_counts[1], 0];
        self.rotation_phase = (self.rotation_phase + 1) % ROTATIONS_PER_ESTIMATE;
        (self.hand, self.slot_counts) = (0, [0; _]);
    }

    fn visit_slot(&mut self, cache: &BlockCache, index: u32) -> bool {
        let slot = cache.get_slot(index);
        if !slot.has_flag(VALID) {
            // A process may never receive the reply for an unattended slot.
            return slot.has_flag(FAILED)
                || slot.has_flag(UNATTENDED)
                    && slot.flags.fetch_and(!REFERENCED, Relaxed) & REFERENCED == 0;
        }
        let key = BlockKey(slot.key.load(Relaxed));
        let mut idle_count = slot.idle_rotation_count.load(Relaxed).saturating_add(1);
        if slot.has_flag(REFERENCED) {
            slot.flags.fetch_and(!REFERENCED, Relaxed);
            self.sketch.add_reads(key, slot.read_count.swap(0, Relaxed));
            idle_count = 0;
        }
        slot.idle_rotation_count.store(idle_count, Relaxed);
        if idle_count == 0 || index % ROTATIONS_PER_ESTIMATE == self.rotation_phase {
            let read_count = f32::from(self.estimate_own_reads(slot, key))
                + cache.estimate_block_reads(key.get_file());
            let priority = read_count * f32::from(PRIORITY_PER_READ);
            slot.frequency.store(priority as u8, Relaxed);
        }
        // A predicted page is about to be read, and a permanently pinned one must be spilled.
        let is_prefetched = slot.has_been_read.load(Relaxed) == 0 && !slot.has_flag(WRITTEN);
        let is_protected = is_prefetched || slot.has_flag(EXPECTED | PIN_PERMANENT);
        let priority = if is_protected && idle_count < TURNOVER_ROTATION_COUNT {
            PRIORITY_MAX - idle_count
        } else {
            slot.frequency.load(Relaxed).min(READ_PRIORITY_MAX)
                + IDLE_ROTATION_COUNT_MAX.saturating_sub(idle_count) / IDLE_ROTATIONS_PER_PRIORITY
        };
        let is_victim =
            idle_count > 0 && (self.is_continuous || priority <= self.victim_priority_max);
        self.slot_counts[usize::from(priority)] += u32::from(!is_victim);
        self.last_victim_priority = priority;
        self.pinned_counts[1] += u32::from(is_victim);
        is_victim
    }
}
