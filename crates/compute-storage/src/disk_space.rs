//! Keeps all computes together from filling the host's disk, which their budgets may overcommit.

use crate::compute::ComputeFiles;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each free inode counts for at most this much space.
const BYTES_PER_INODE: u64 = 64 << 10;

fn count_available_bytes(status: &rustix::fs::StatVfs) -> u64 {
    let byte_count = status.f_bavail * status.f_frsize;
    // A file system without an inode limit reports a total of zero.
    match status.f_files {
        0 => byte_count,
        _ => byte_count.min(status.f_favail.saturating_mul(BYTES_PER_INODE)),
    }
}

/// Publishes whether fewer than `reserve_bytes` are available in `directory`.
pub async fn monitor_disk(directory: PathBuf, reserve_bytes: u64, is_low: watch::Sender<bool>) {
    loop {
        if let Ok(status) = rustix::fs::statvfs(&directory) {
            let available_bytes = count_available_bytes(&status);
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
    let mut is_low = compute.host.is_disk_low.subscribe();
    let temporary_bytes_max = compute.host.options.temporary_file_budget.as_u64();
    loop {
        if *is_low.borrow_and_update() {
            compute.cache.stop_growth(temporary_bytes_max)
        } else {
            compute.cache.allow_growth(temporary_bytes_max)
        }
        if is_low.changed().await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
