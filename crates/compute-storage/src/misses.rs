//! Sends the misses of concurrent processes in shared requests.
//!
//! A request costs the host and the page node more CPU time than a page does. A miss is sent at once
//! while few requests are in flight, and otherwise with all others that arrive until one completes.

use crate::{compute::Compute, page_client::SMALL_READ_BLOCKS_MAX};
use block_cache::Priority;
use std::{sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

/// Also the cores that each page node can use for one compute's misses.
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// If no request completes in this time, they probably wait for the object store. Each miss then gets
/// its own request, so that it does not wait for another's download.
const BATCHING_TIMEOUT: Duration = Duration::from_millis(1);

pub async fn serve_misses(compute: Arc<Compute>) {
    let permits = Arc::new(Semaphore::new(CONCURRENT_REQUEST_COUNT));
    let miss_counter = metrics::counter!("bunting_compute_page_misses_total");
    loop {
        let acquisition = timeout(BATCHING_TIMEOUT, permits.clone().acquire_owned());
        let mut permit = acquisition.await.ok();
        let keys = compute.cache.take_misses();
        if keys.is_empty() {
            drop(permit);
            compute.miss_notice.notified().await;
            continue;
        }
        miss_counter.increment(keys.len() as u64);
        compute.miss_credits.add_permits(keys.len());
        let batch_length = permit.as_ref().map_or(1, |_| SMALL_READ_BLOCKS_MAX);
        for batch in keys.chunks(batch_length) {
            let mut claims = Vec::with_capacity(batch.len());
            for key in batch {
                let blocks = key.get_block()..key.get_block() + 1;
                claims.extend(compute.claim_blocks(key.get_file(), blocks, false).await);
            }
            let permit = permit.take();
            compute.spawn_task(|compute| async move {
                compute.fetch_claims(claims, Priority::Demand).await;
                drop(permit);
            });
        }
    }
}
