//! The memory and the disk space that the tables of all branches share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::PART_COUNT;
use super::admission::Admission;
use super::entries::DeltaLimits;
use super::log::FILE_SPAN_BYTES;
use crate::StoreOptions;
use crate::store::StoreCore;
use crate::workers::BlockingPool;

/// The memory of one entry, with the unused slots of its hash table and its list of records.
const ENTRY_BYTES: u64 = 160;
/// Entries and deltas each take at most one in this many bytes of the memory cache.
const ENTRY_MEMORY_DIVISOR: u64 = 4;
const DELTA_MEMORY_DIVISOR: u64 = 6;
/// A write starts with this fraction of `Geometry::batch_bytes`, so that images share a wake-up.
const WRITE_BATCH_DIVISOR: u64 = 16;
/// While the disk is this many writes behind, no image is stored.
const QUEUED_WRITES_MAX: usize = 64;
/// A table's log may have the size of this many images for each entry, or of one memtable. Beyond
/// that, most of it is replaced images, which would fill the disk and the kernel's cache.
const LOG_IMAGES_PER_ENTRY_MAX: u64 = 3;
/// Above every position of a log.
const FIRST_RESERVATION: u64 = 1 << 63;

pub(crate) struct ValueBudget {
    pub admission: Admission,
    is_enabled: AtomicBool,
    /// The limit on the deltas in the memory of one part of a table, until the next rebalancing.
    part_delta_bytes: AtomicU64,
    entry_delta_bytes: usize,
    memory_bytes: AtomicU64,
    next_reservation: AtomicU64,
    pub(super) images_per_write: usize,
    pub(super) queue_permits: Semaphore,
    pub(super) metrics: TableMetrics,
    pool: BlockingPool,
    runtime: Handle,
}

pub(super) struct TableMetrics {
    pub hit_count: metrics::Counter,
    pub record_count: metrics::Counter,
    pub disk_read_count: metrics::Counter,
    pub write_count: metrics::Counter,
    pub written_bytes: metrics::Counter,
    pub write_error_count: metrics::Counter,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub disk_bytes: u64,
    pub entry_count: u64,
    pub delta_bytes: u64,
}

impl ValueBudget {
    /// No value is stored before [`StoreCore::update_capacities`].
    pub fn new(options: &StoreOptions, pool: BlockingPool) -> Self {
        let geometry = &options.geometry;
        let write_bytes = geometry.batch_bytes / WRITE_BATCH_DIVISOR;
        let images_per_write = write_bytes.div_ceil(geometry.get_image_bytes().into()) as usize;
        Self {
            admission: Admission::new(count_entries(options.memory_cache_size.as_u64()) as usize),
            is_enabled: false.into(),
            part_delta_bytes: 0.into(),
            entry_delta_bytes: geometry.chain_bytes_max / 2,
            memory_bytes: 0.into(),
            next_reservation: FIRST_RESERVATION.into(),
            images_per_write,
            queue_permits: Semaphore::new(QUEUED_WRITES_MAX * images_per_write),
            metrics: TableMetrics {
                hit_count: metrics::counter!("bunting_page_materialized_hits_total"),
                record_count: metrics::counter!("bunting_page_materialized_records_total"),
                disk_read_count: metrics::counter!("bunting_page_disk_waits_total"),
                write_count: metrics::counter!("bunting_page_materialized_writes_total"),
                written_bytes: metrics::counter!("bunting_page_materialized_written_bytes_total"),
                write_error_count: metrics::counter!("bunting_page_disk_cache_write_errors_total"),
            },
            pool,
            runtime: Handle::current(),
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }

    /// Returns the memory of all tables at the last rebalancing.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn get_delta_limits(&self) -> DeltaLimits {
        let memory_bytes = self.part_delta_bytes.load(Ordering::Relaxed) as usize;
        DeltaLimits {
            entry_bytes: self.entry_delta_bytes,
            memory_bytes: memory_bytes.max(self.entry_delta_bytes),
        }
    }

    /// Returns the identity of an entry whose image has no position yet.
    pub(super) fn generate_reservation(&self) -> u64 {
        self.next_reservation.fetch_add(1, Ordering::Relaxed)
    }

    /// Runs `task`, which may block, from any thread.
    pub fn spawn_task(&self, task: impl FnOnce() + Send + 'static) {
        let _runtime_guard = self.runtime.enter();
        self.pool.spawn_task(task);
    }
}

/// Returns how many entries all tables may have, with a memory cache of `memory_bytes`.
fn count_entries(memory_bytes: u64) -> u64 {
    memory_bytes / ENTRY_MEMORY_DIVISOR / ENTRY_BYTES
}

/// Returns the highest limit for each of `sizes` with which their sum fits in `total`.
fn compute_equal_share(sizes: impl Iterator<Item = u64>, mut total: u64) -> u64 {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable_by(|left, right| right.cmp(left));
    while let [_, .., smallest] = sizes[..]
        && smallest <= total / sizes.len() as u64
    {
        total -= smallest;
        sizes.pop();
    }
    total / sizes.len().max(1) as u64
}

impl StoreCore {
    /// Divides the disk and the memory between the caches, and the tables' part equally between
    /// the tables that need it. Blocks on the disk.
    pub fn update_capacities(&self) {
        let (cache, budget) = (&self.cache, &self.value_budget);
        let memory_bytes = cache.memory.get_capacity();
        let disk_bytes = cache.disk.compute_value_capacity().min(FILE_SPAN_BYTES / 2);
        let delta_bytes = memory_bytes / DELTA_MEMORY_DIVISOR;
        budget.is_enabled.store(disk_bytes > 0, Ordering::Relaxed);
        let part_bytes = 2 * delta_bytes / PART_COUNT as u64;
        budget.part_delta_bytes.store(part_bytes, Ordering::Relaxed);

        let mut tables = Vec::new();
        for branch in self.list_branches() {
            branch.drop_shared_view();
            if let Some(table) = branch.values.get() {
                table.set_horizon(branch.get_manifest().horizon);
                table.write_queued_images();
                tables.push((table.clone(), table.measure_usage()));
            }
        }
        let compute_limit = |get_size: fn(&Usage) -> u64, total| {
            compute_equal_share(tables.iter().map(|(_, usage)| get_size(usage)), total)
        };
        let entry_count = count_entries(memory_bytes);
        budget.admission.set_key_count(entry_count as usize);
        let limits = Usage {
            disk_bytes: compute_limit(|usage| usage.disk_bytes, disk_bytes),
            entry_count: compute_limit(|usage| usage.entry_count, entry_count),
            delta_bytes: compute_limit(|usage| usage.delta_bytes, delta_bytes),
        };
        let (mut used_disk_bytes, mut used_memory_bytes) = (0, 0);
        for (table, mut usage) in tables {
            let image_bytes = u64::from(self.options.geometry.get_image_bytes());
            let useful_bytes = (usage.entry_count * image_bytes * LOG_IMAGES_PER_ENTRY_MAX)
                .max(self.options.memtable_size.as_u64());
            let disk_bytes = limits.disk_bytes.min(useful_bytes);
            table.reduce_usage(
                &mut usage,
                Usage {
                    disk_bytes,
                    ..limits
                },
            );
            used_disk_bytes += usage.disk_bytes;
            used_memory_bytes += usage.entry_count * ENTRY_BYTES + usage.delta_bytes;
        }
        budget
            .memory_bytes
            .store(used_memory_bytes, Ordering::Relaxed);
        metrics::gauge!("bunting_page_materialized_bytes").set(used_disk_bytes as f64);
        metrics::gauge!("bunting_page_materialized_memory_bytes").set(used_memory_bytes as f64);
        cache.disk.update_capacity(used_disk_bytes);
        cache.memory.rebalance_capacity(used_memory_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_tables_leave_their_share_to_the_others() {
        for (sizes, expected) in [
            (&[][..], 100),
            (&[5, 10], 95),
            (&[10, 70, 80], 45),
            (&[60, 70], 50),
        ] {
            assert_eq!(
                compute_equal_share(sizes.iter().copied(), 100),
                expected,
                "{sizes:?}"
            );
        }
    }
}
