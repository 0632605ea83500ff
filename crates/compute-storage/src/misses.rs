//! Sends the misses of concurrent processes in shared requests.
//!
//! A request costs the host and the page node more CPU time than a page does. No miss waits for
//! another: a request takes those that arrived while this task waited for a CPU (journal/page-miss.md).

use crate::compute::ComputeFiles;
use block_cache::Wait;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// A page node reads a request's pages one after another, and every process waits for all of them.
const SHARED_REQUEST_MISS_COUNT_MAX: usize = 8;

pub async fn serve_misses(compute: Arc<ComputeFiles>) {
    loop {
        let keys = compute.cache.take_misses();
        if keys.is_empty() {
            compute.miss_notice.notified().await;
            continue;
        }
        for batch in keys.chunks(SHARED_REQUEST_MISS_COUNT_MAX) {
            let mut claims = Vec::with_capacity(batch.len());
            for key in batch {
                let blocks = key.get_block()..key.get_block() + 1;
                claims.extend(compute.claim_blocks(key.get_file(), blocks, false).await);
            }
            compute.start_shared_fetch(claims);
        }
        compute.record_misses(keys.len());
        compute.channel_notice.notify_one();
        tokio::task::coop::consume_budget().await;
    }
}

impl crate::ComputeStorage {
    pub fn count_misses(&self) -> u64 {
        self.compute.miss_count.load(Relaxed)
    }
}

impl ComputeFiles {
    pub fn record_misses(&self, miss_count: usize) {
        metrics::counter!("bunting_compute_page_misses_total").increment(miss_count as u64);
        self.miss_count.fetch_add(miss_count as u64, Relaxed);
        self.fetch_notice.notify_one();
        self.miss_credits.add_permits(miss_count);
        metrics::counter!("bunting_compute_page_waits_total")
            .increment(self.cache.take_waiting_read_count());
        metrics::counter!("bunting_compute_page_wait_microseconds_total")
            .increment(self.cache.take_wait_microseconds(Wait::Page));
        metrics::counter!("bunting_compute_slot_wait_microseconds_total")
            .increment(self.cache.take_wait_microseconds(Wait::FreeSlot));
    }
}
