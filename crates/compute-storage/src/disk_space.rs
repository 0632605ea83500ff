//! Divides the host's disk between the computes' caches, and keeps them from filling it.
//!
//! A cache without a fixed budget grows while it is less than `SURPLUS_FACTOR` times the disk's
//! *surplus*: the free space beyond a quarter of the disk. It never shrinks (journal/cache-size.md).

use crate::{HostState, StorageHost, compute::ComputeFiles};
use block_cache::{CacheFiles, FileName, Geometry};
use bytesize::ByteSize;
use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::watch;
use types::{ComputeSpec, PAGE_BYTES};

/// Twice the saved state that is loaded at start.
const DISK_BUDGET_BYTES_MIN: u64 = 8 << 20;
/// What a cache without a fixed budget may use even without a surplus.
const GUARANTEED_BYTES: u64 = 8 << 30;
/// One busy compute gets half of an empty disk, and many together approach three quarters.
const SURPLUS_FACTOR: u64 = 2;
/// Each published change of the surplus wakes a task of every compute.
const SURPLUS_STEP_BYTES: u64 = 1 << 30;
/// A used slot takes up to 80 bytes, so one cache's tables stay below a twelfth of the host's memory.
pub const MEMORY_BYTES_PER_SLOT: u64 = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each free inode counts for at most this much space.
const BYTES_PER_INODE: u64 = 64 << 10;

#[derive(Clone, Default)]
pub struct DiskStatus {
    pub is_low: watch::Sender<bool>,
    surplus_bytes: watch::Sender<u64>,
}

pub fn check_disk_budget(budget: ByteSize) -> anyhow::Result<()> {
    let byte_count = budget.as_u64();
    anyhow::ensure!(
        byte_count >= DISK_BUDGET_BYTES_MIN,
        "the disk budget of {byte_count} bytes is below the minimum of {DISK_BUDGET_BYTES_MIN}"
    );
    Ok(())
}

impl StorageHost {
    pub fn get_disk_reserve_bytes(&self) -> u64 {
        self.shared.options.disk_reserve.as_u64()
    }
}

impl HostState {
    fn get_fixed_budget(&self, spec: &ComputeSpec) -> Option<u64> {
        let default_budget = self.options.disk_budget.map(|budget| budget.as_u64());
        spec.settings.disk_budget_bytes.or(default_budget)
    }

    /// Returns the slots that a compute may use without a surplus.
    pub fn count_slots(&self, spec: &ComputeSpec) -> u64 {
        let budget = self.get_fixed_budget(spec).unwrap_or(GUARANTEED_BYTES);
        budget.max(DISK_BUDGET_BYTES_MIN) / PAGE_BYTES as u64
    }

    /// `files` has the block count of each of the compute's files.
    pub fn choose_geometry(&self, spec: &ComputeSpec, files: &HashMap<FileName, u32>) -> Geometry {
        let slot_count_min = self.count_slots(spec);
        if self.get_fixed_budget(spec).is_some() {
            return Geometry::new(slot_count_min, files.len());
        }
        let block_count: u64 = files.values().copied().map(u64::from).sum();
        let expected_count = block_count.min(self.slot_count_max).max(slot_count_min);
        Geometry::new(expected_count, files.len()).extend_slots(self.slot_count_max)
    }
}

/// Frees the space of `files` in pieces, once the host and PostgreSQL's processes have closed them.
pub fn release_cache_files(files: &CacheFiles) {
    for (_, file) in files.iter_files() {
        writeback::release_when_closed(file);
    }
}

fn count_surplus_bytes(status: &rustix::fs::StatVfs) -> u64 {
    count_available_bytes(status).saturating_sub(status.f_blocks * status.f_frsize / 4)
}

/// Returns the size at which a cache of `cache_bytes` stops, if nothing else changes the surplus.
fn compute_share(cache_bytes: u64, surplus_bytes: u64) -> u64 {
    (cache_bytes + surplus_bytes) / (SURPLUS_FACTOR + 1) * SURPLUS_FACTOR
}

fn count_available_bytes(status: &rustix::fs::StatVfs) -> u64 {
    let byte_count = status.f_bavail * status.f_frsize;
    // A file system without an inode limit reports a total of zero.
    match status.f_files {
        0 => byte_count,
        _ => byte_count.min(status.f_favail.saturating_mul(BYTES_PER_INODE)),
    }
}

/// Publishes the surplus of `directory`, and whether fewer than `reserve_bytes` are available there.
pub async fn monitor_disk(directory: PathBuf, reserve_bytes: u64, disk: DiskStatus) {
    let is_low = &disk.is_low;
    loop {
        if writeback::get_pending_bytes() > 0 {
            let directory = directory.clone();
            let restore = move || writeback::ensure_available_bytes(&directory, 2 * reserve_bytes);
            let _ = tokio::task::spawn_blocking(restore).await;
        }
        if let Ok(status) = rustix::fs::statvfs(&directory) {
            let available_bytes = count_available_bytes(&status);
            let surplus_bytes = count_surplus_bytes(&status);
            if surplus_bytes.abs_diff(*disk.surplus_bytes.borrow()) >= SURPLUS_STEP_BYTES {
                disk.surplus_bytes.send_replace(surplus_bytes);
            }
            let is_low_now = available_bytes < reserve_bytes;
            if is_low_now != *is_low.borrow() {
                tracing::warn!(
                    available_bytes,
                    is_low_now,
                    "disk space crossed --disk-reserve"
                );
                metrics::gauge!("bunting_compute_disk_is_low").set(u8::from(is_low_now));
                is_low.send_replace(is_low_now);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// While the disk is low, the compute evicts instead of growing.
pub async fn apply_disk_limits(compute: Arc<ComputeFiles>) {
    let (cache, disk) = (&compute.cache, &compute.host.disk);
    let (mut is_low, mut surplus) = (disk.is_low.subscribe(), disk.surplus_bytes.subscribe());
    let temporary_bytes_max = compute.host.options.temporary_file_budget.as_u64();
    loop {
        let cache_bytes = u64::from(cache.get_last_slot_index()) * PAGE_BYTES as u64;
        let share_bytes = compute_share(cache_bytes, *surplus.borrow_and_update());
        let slot_limit = compute.slot_count_min.max(share_bytes / PAGE_BYTES as u64);
        if *is_low.borrow_and_update() {
            cache.stop_growth(temporary_bytes_max)
        } else {
            cache.allow_growth(slot_limit, temporary_bytes_max)
        }
        // `compute` keeps both senders.
        let _ = tokio::select! {
            result = is_low.changed() => result,
            result = surplus.changed() => result,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_caches_leave_a_quarter_of_the_disk_free() {
        const GIB: u64 = 1 << 30;
        for (compute_count, expected_gib) in [(1, 600), (2, 360), (10, 85)] {
            let mut status = rustix::fs::statvfs("/").unwrap();
            (status.f_files, status.f_frsize) = (0, GIB);
            (status.f_blocks, status.f_bavail) = (1200, 1200);
            let mut sizes_gib = vec![0; compute_count];
            for index in (0..compute_count).cycle().take(2000) {
                let share_bytes =
                    compute_share(sizes_gib[index] * GIB, count_surplus_bytes(&status));
                if share_bytes >= (sizes_gib[index] + 1) * GIB {
                    sizes_gib[index] += 1;
                    status.f_bavail -= 1;
                }
            }
            let is_expected = |size: &u64| size.abs_diff(expected_gib) <= 1;
            assert!(sizes_gib.iter().all(is_expected), "{sizes_gib:?}");
            assert!(status.f_bavail >= 300);
        }
    }

    #[test]
    fn few_free_inodes_count_as_little_space() {
        let mut status = rustix::fs::statvfs("/").unwrap();
        (status.f_bavail, status.f_frsize) = (1 << 20, 4096);
        for (inode_count, free_count, expected) in [
            (1 << 20, 1 << 19, 4 << 30),
            (1 << 20, 16, 1 << 20),
            (0, 0, 4 << 30),
        ] {
            (status.f_files, status.f_favail) = (inode_count, free_count);
            assert_eq!(count_available_bytes(&status), expected);
        }
    }
}
