//! The bandwidth of downloads for which no client waits.
//!
//! The link's rate is unknown and shared with other nodes, so the budget is a window of bytes in
//! flight. While clients miss the cache, the window halves whenever even the fastest of the recent
//! downloads is slow, which only a queue on the link causes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// About 60 MB/s, which keeps compaction ahead of a busy tenant.
const WINDOW_BYTES_MIN: u64 = 2 << 20;
/// About 500 MB/s. The first miss after a pause may wait for this much.
const MAINTENANCE_BYTES_MAX: u64 = 16 << 20;
/// Bounds the number of small requests, which would otherwise take the object client's connections.
const REQUEST_COST_BYTES_MIN: u64 = 128 << 10;
/// The window applies for this long after a miss.
const DEMAND_DURATION: Duration = Duration::from_millis(250);
const SAMPLES_PER_ROUND: u32 = 16;
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(15);
/// The latency of an idle link is the lowest of this period and the previous one.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(15);
const REQUEST_BYTES_PER_SECOND: f64 = 100e6;

/// Each purpose may always have one request in flight, so none starves another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Readahead,
    Compaction,
    Warming,
    Verification,
}

pub(super) struct BackgroundBudget {
    /// By purpose. Requests wait in order, and the first holds the lock.
    queues: [tokio::sync::Mutex<()>; 4],
    window: Mutex<Window>,
    released: Notify,
}

struct Window {
    byte_count: u64,
    byte_count_max: u64,
    /// By purpose.
    bytes_in_flight: [u64; 4],
    demand_end: Instant,
    sample_count: u32,
    round_latency: Duration,
    base_latencies: [Duration; 2],
    base_period_start: Instant,
}

pub(crate) struct BudgetPermit {
    budget: Arc<BackgroundBudget>,
    purpose: Purpose,
    byte_count: u64,
}

impl BackgroundBudget {
    pub fn new(byte_count_max: u64) -> Self {
        let window = Window {
            byte_count: 2 * WINDOW_BYTES_MIN,
            byte_count_max,
            bytes_in_flight: [0; 4],
            demand_end: Instant::now(),
            sample_count: 0,
            round_latency: Duration::MAX,
            base_latencies: [Duration::MAX; 2],
            base_period_start: Instant::now(),
        };
        Self {
            queues: Default::default(),
            window: Mutex::new(window),
            released: Notify::new(),
        }
    }

    pub async fn acquire_permit(
        self: &Arc<Self>,
        purpose: Purpose,
        byte_count: u64,
    ) -> BudgetPermit {
        let byte_count = byte_count.max(REQUEST_COST_BYTES_MIN);
        let _queue_guard = self.queues[purpose as usize].lock().await;
        loop {
            let released = pin!(self.released.notified());
            if self.window.lock().try_reserve(purpose, byte_count) {
                return BudgetPermit {
                    budget: self.clone(),
                    purpose,
                    byte_count,
                };
            }
            released.await;
        }
    }

    /// Records that a client waits for a download.
    pub fn record_demand(&self) {
        self.window.lock().demand_end = Instant::now() + DEMAND_DURATION;
    }

    /// Records a successful download of any kind.
    pub fn record_download(&self, byte_count: u64, duration: Duration) {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / REQUEST_BYTES_PER_SECOND);
        self.window
            .lock()
            .add_sample(duration.saturating_sub(transfer_time));
    }
}

impl Window {
    fn try_reserve(&mut self, purpose: Purpose, byte_count: u64) -> bool {
        let mut limit = self.byte_count_max;
        if purpose != Purpose::Readahead {
            limit = limit.min(MAINTENANCE_BYTES_MAX);
        }
        if Instant::now() < self.demand_end {
            limit = limit.min(self.byte_count);
        }
        let total_bytes = self.bytes_in_flight.iter().sum::<u64>() + byte_count;
        let own_bytes = &mut self.bytes_in_flight[purpose as usize];
        let is_granted = *own_bytes == 0 || total_bytes <= limit;
        if is_granted {
            *own_bytes += byte_count;
        }
        is_granted
    }

    fn add_sample(&mut self, latency: Duration) {
        if self.base_period_start.elapsed() >= BASE_LATENCY_PERIOD {
            self.base_latencies = [Duration::MAX, self.base_latencies[0]];
            self.base_period_start = Instant::now();
        }
        self.base_latencies[0] = self.base_latencies[0].min(latency);
        self.round_latency = self.round_latency.min(latency);
        self.sample_count += 1;
        if self.sample_count == SAMPLES_PER_ROUND {
            let base_latency = self.base_latencies[0].min(self.base_latencies[1]);
            self.byte_count = if self.round_latency > base_latency + QUEUE_DELAY_MAX {
                // A window that was not in use says nothing about the link.
                let used_bytes = self.byte_count.min(self.bytes_in_flight.iter().sum());
                (used_bytes / 2).max(WINDOW_BYTES_MIN)
            } else {
                (self.byte_count + self.byte_count / 4).min(self.byte_count_max)
            };
            (self.sample_count, self.round_latency) = (0, Duration::MAX);
        }
    }
}

impl Drop for BudgetPermit {
    fn drop(&mut self) {
        self.budget.window.lock().bytes_in_flight[self.purpose as usize] -= self.byte_count;
        self.budget.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_all(budget: &Arc<BackgroundBudget>, purpose: Purpose) -> Vec<BudgetPermit> {
        let acquire = || tokio::task::unconstrained(budget.acquire_permit(purpose, 1 << 20));
        std::iter::from_fn(|| acquire().now_or_never()).collect()
    }

    fn record_rounds(budget: &BackgroundBudget, latencies_ms: [u64; 2]) {
        for latency_ms in latencies_ms.repeat(10 * SAMPLES_PER_ROUND as usize) {
            budget.record_download(0, Duration::from_millis(latency_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_shrinks_only_while_clients_wait_behind_a_queue() {
        let budget = Arc::new(BackgroundBudget::new(64 << 20));
        budget.record_demand();
        record_rounds(&budget, [10, 100]);
        assert_eq!(acquire_all(&budget, Purpose::Warming).len(), 16);
        assert_eq!(acquire_all(&budget, Purpose::Readahead).len(), 64);

        record_rounds(&budget, [40, 100]);
        let readahead = acquire_all(&budget, Purpose::Readahead);
        assert_eq!(readahead.len(), 2);
        assert_eq!(acquire_all(&budget, Purpose::Compaction).len(), 1);

        tokio::time::sleep(DEMAND_DURATION).await;
        assert_eq!(acquire_all(&budget, Purpose::Compaction).len(), 14);
    }
}
