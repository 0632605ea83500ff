//! Moves a compute's counts of fetched blocks from its shared memory to the host's metrics.

use crate::compute::ComputeFiles;
use block_cache::{FetchCause, PageKind};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

const PUBLICATION_INTERVAL: Duration = Duration::from_millis(200);

/// Adds each of `counters` to the series with the same index in `label_values`, and resets it. Returns
/// whether any was nonzero.
fn publish_counters(
    metric: &'static str,
    counters: &[AtomicU32],
    (label, label_values): (&'static str, &[&'static str]),
) -> bool {
    let mut has_count = false;
    for (counter, value) in counters.iter().zip(label_values) {
        if let count @ 1.. = counter.swap(0, Relaxed) {
            metrics::counter!(metric, label => *value).increment(count.into());
            has_count = true;
        }
    }
    has_count
}

impl ComputeFiles {
    /// Returns whether any count had changed.
    pub fn publish_fetch_counts(&self) -> bool {
        let counters = self.cache.get_fetch_counters();
        let causes = ("cause", &FetchCause::LABELS[..]);
        publish_counters(
            "bunting_compute_pages_requested_total",
            &counters.requested,
            causes,
        ) | publish_counters(
            "bunting_compute_prefetched_pages_read_total",
            &counters.read,
            causes,
        ) | publish_counters(
            "bunting_compute_prefetched_pages_evicted_unread_total",
            &counters.evicted_unread,
            causes,
        ) | publish_counters(
            "bunting_compute_uncached_reads_total",
            &counters.uncached_reads,
            ("kind", &PageKind::LABELS),
        )
    }
}

/// Has no timer while the compute fetches nothing.
pub async fn publish_counts_periodically(compute: Arc<ComputeFiles>) {
    loop {
        tokio::time::sleep(PUBLICATION_INTERVAL).await;
        if !compute.publish_fetch_counts() {
            compute.fetch_notice.notified().await;
        }
    }
}
