//! Returns freed memory to the kernel. Each thread's allocator does that only during its later
//! allocations, so a node that has become idle would keep the memory of its busiest moment.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// A runtime whose threads worked for longer during an interval is not interrupted.
const BUSY_DURATION_MAX: Duration = Duration::from_millis(500);
/// The allocator's default is a whole huge page, which one live allocation keeps resident.
const RELEASED_KIBIBYTES_MIN: std::ffi::c_long = 64;
const RENDEZVOUS_TIMEOUT: Duration = Duration::from_millis(3);
const RENDEZVOUS_POLL_INTERVAL: Duration = Duration::from_micros(200);

/// Serves the threads of the current runtime, and never returns.
pub async fn release_freed_memory() {
    mimalloc::option_set(
        mimalloc::sys::mi_option_arena_purge_min_size,
        RELEASED_KIBIBYTES_MIN,
    );
    let metrics = Handle::current().metrics();
    let mut previous_duration = Duration::ZERO;
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        let workers = 0..metrics.num_workers();
        let busy_duration: Duration = workers
            .map(|index| metrics.worker_total_busy_duration(index))
            .sum();
        if busy_duration <= previous_duration + BUSY_DURATION_MAX {
            collect_on_each_worker(metrics.num_workers());
        }
        previous_duration = busy_duration;
    }
}

/// Each task blocks its thread until the others have started, which makes every thread run one.
fn collect_on_each_worker(worker_count: usize) {
    let started_count = Arc::new(AtomicUsize::new(0));
    let deadline = Instant::now() + RENDEZVOUS_TIMEOUT;
    for started_count in std::iter::repeat_n(started_count, worker_count) {
        tokio::spawn(async move {
            started_count.fetch_add(1, Ordering::Relaxed);
            while started_count.load(Ordering::Relaxed) < worker_count && Instant::now() < deadline
            {
                std::thread::sleep(RENDEZVOUS_POLL_INTERVAL);
            }
            mimalloc::collect(true);
        });
    }
}
