//! Which chunks the disk cache keeps. No I/O.
//!
//! A new chunk enters a probation queue. It moves to the main queue, which is a CLOCK, only if it
//! is protected or a client has read it again, so scans and compaction replace only each other.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::time::Instant;
use types::TenantId;

use super::run_file::{Chunk, RunFile};
use super::sectors::{count_sector_bytes, iter_sector_masks};

/// Keeps enough unprotected chunks that an eviction finds one in a few steps.
const PROTECTED_PERCENT_MAX: u64 = 95;
/// An output that gets no bytes for this long is either published or abandoned.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(60);

/// What must not be evicted.
#[derive(Default)]
pub(crate) struct Protection {
    /// The nonces of the runs that stay whole.
    pub runs: HashSet<u64>,
    /// The tenants whose new runs will stay whole.
    pub covered_tenants: HashSet<TenantId>,
    /// The bytes that each other active tenant keeps, of any of its runs.
    pub quotas: HashMap<TenantId, u64>,
    /// The size of `runs`, plus `quotas`.
    pub byte_count: u64,
}

/// A file and the index of one of its chunks.
pub(super) type ChunkReference = (Arc<RunFile>, u64);

#[derive(Default)]
struct Queue {
    entries: VecDeque<ChunkReference>,
    byte_count: u64,
}

struct Output {
    byte_count: u64,
    written_at: Instant,
}

#[derive(Default)]
pub(super) struct Replacement {
    /// The probation queue and the main queue.
    queues: [Queue; 2],
    /// The entries of `queues` whose file is removed.
    stale_entry_count: usize,
    tenant_bytes: HashMap<TenantId, u64>,
    protection: Protection,
    /// Unpublished runs of covered tenants, by nonce.
    outputs: HashMap<u64, Output>,
    output_bytes: u64,
}

impl Replacement {
    pub fn get_byte_count(&self) -> u64 {
        self.queues.iter().map(|queue| queue.byte_count).sum()
    }

    pub fn get_protected_bytes(&self) -> u64 {
        self.protection.byte_count + self.output_bytes
    }

    pub fn set_protection(&mut self, protection: Protection) {
        self.outputs.retain(|nonce, output| {
            !protection.runs.contains(nonce) && output.written_at.elapsed() < OUTPUT_TIMEOUT
        });
        self.output_bytes = self.outputs.values().map(|output| output.byte_count).sum();
        self.tenant_bytes.retain(|_, byte_count| *byte_count > 0);
        self.protection = protection;
    }

    pub fn protect_output(
        &mut self,
        tenant: TenantId,
        nonce: u64,
        byte_count: u64,
        capacity_bytes: u64,
    ) {
        let protected_bytes = self.get_protected_bytes() + byte_count;
        if self.protection.covered_tenants.contains(&tenant)
            && protected_bytes <= capacity_bytes / 100 * PROTECTED_PERCENT_MAX
            && !self.outputs.contains_key(&nonce)
        {
            let written_at = Instant::now();
            self.outputs.insert(
                nonce,
                Output {
                    byte_count,
                    written_at,
                },
            );
            self.output_bytes += byte_count;
        }
    }

    /// Records that `file` holds the sectors that `range` overlaps.
    pub fn add_sectors(&mut self, file: &Arc<RunFile>, range: Range<u64>) {
        let state = &mut *file.state.write();
        for (index, mask) in iter_sector_masks(range) {
            let chunk = state.chunks.entry(index).or_insert_with(|| {
                self.queues[0].entries.push_back((file.clone(), index));
                Chunk::default()
            });
            let byte_count = count_sector_bytes(mask & !chunk.sectors);
            chunk.sectors |= mask;
            state.byte_count += byte_count;
            self.queues[usize::from(chunk.is_in_main_queue)].byte_count += byte_count;
            *self.tenant_bytes.entry(file.branch.tenant).or_default() += byte_count;
        }
        if let Some(output) = self.outputs.get_mut(&file.nonce) {
            output.written_at = Instant::now();
        }
    }

    pub fn remove_sectors(&mut self, file: &RunFile, range: Range<u64>) {
        let state = &mut *file.state.write();
        state.warming_steps.clear();
        for (index, mask) in iter_sector_masks(range) {
            if let Some(chunk) = state.chunks.get_mut(&index) {
                state.byte_count -= self.release_sectors(file, chunk, mask);
            }
        }
    }

    pub fn remove_file(&mut self, file: &RunFile) {
        let chunks = {
            let mut state = file.state.write();
            let previous = std::mem::take(&mut *state);
            state.is_removed = true;
            previous.chunks
        };
        self.stale_entry_count += chunks.len();
        for mut chunk in chunks.into_values() {
            self.release_sectors(file, &mut chunk, u64::MAX);
        }
        if let Some(output) = self.outputs.remove(&file.nonce) {
            self.output_bytes -= output.byte_count;
        }
        let entry_count: usize = self.queues.iter().map(|queue| queue.entries.len()).sum();
        if self.stale_entry_count > entry_count / 2 {
            for queue in &mut self.queues {
                queue.entries.retain(|(file, _)| !file.is_removed());
            }
            self.stale_entry_count = 0;
        }
    }

    /// Returns the freed bytes.
    fn release_sectors(&mut self, file: &RunFile, chunk: &mut Chunk, mask: u64) -> u64 {
        let byte_count = count_sector_bytes(mask & chunk.sectors);
        chunk.sectors &= !mask;
        self.queues[usize::from(chunk.is_in_main_queue)].byte_count -= byte_count;
        *self.tenant_bytes.entry(file.branch.tenant).or_default() -= byte_count;
        byte_count
    }

    fn is_protected(&self, file: &RunFile) -> bool {
        let tenant = &file.branch.tenant;
        let quota = self.protection.quotas.get(tenant);
        self.protection.runs.contains(&file.nonce)
            || self.outputs.contains_key(&file.nonce)
            || quota.is_some() && self.tenant_bytes.get(tenant) <= quota
    }

    /// Removes chunks until the rest fit `capacity_bytes`. The caller frees their disk space.
    pub fn evict_chunks(&mut self, capacity_bytes: u64) -> Vec<ChunkReference> {
        let protected_bytes = self.get_protected_bytes();
        let probation_bytes =
            (capacity_bytes.saturating_sub(protected_bytes) / 2).min(capacity_bytes / 4);
        let mut evicted = Vec::new();
        // Two rounds clear every reference. More are needed only if everything is protected.
        for _ in 0..3 * self.queues[0].entries.len() + 2 * self.queues[1].entries.len() {
            if self.get_byte_count() <= capacity_bytes {
                break;
            }
            let [probation, main] = &mut self.queues;
            let queue = if probation.byte_count > probation_bytes {
                probation
            } else {
                main
            };
            let Some((file, index)) = queue.entries.pop_front() else {
                break;
            };
            let state = &mut *file.state.write();
            let Some(chunk) = state.chunks.get_mut(&index) else {
                self.stale_entry_count -= 1;
                continue;
            };
            if std::mem::take(chunk.is_referenced.get_mut()) || self.is_protected(&file) {
                if !std::mem::replace(&mut chunk.is_in_main_queue, true) {
                    self.queues[0].byte_count -= count_sector_bytes(chunk.sectors);
                    self.queues[1].byte_count += count_sector_bytes(chunk.sectors);
                }
                self.queues[1].entries.push_back((file.clone(), index));
            } else {
                state.byte_count -= self.release_sectors(&file, chunk, u64::MAX);
                state.chunks.remove(&index);
                state.warming_steps.clear();
                evicted.push((file.clone(), index));
            }
        }
        evicted
    }
}
