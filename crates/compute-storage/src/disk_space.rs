//! Keeps all computes together from filling the host's disk, which their budgets may overcommit.

use crate::compute::ComputeFiles;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Publishes whether fewer than `reserve_bytes` are available in `directory`.
pub async fn monitor_disk(directory: PathBuf, reserve_bytes: u64, is_low: watch::Sender<bool>) {
    loop {
        if let Ok(status) = rustix::fs::statvfs(&directory) {
            let available_bytes = status.f_bavail * status.f_frsize;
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
