//! Periods, and the barriers that release the pages written in them.
//!
//! To pass a barrier: end the period, let the worker in PostgreSQL wait for the transactions that are
//! running, wait until every shard has ingested the log up to then, and raise the read LSN.

use crate::compute::ComputeFiles;
use block_cache::{Barrier, Pin, RunningTransactions, ToWorker};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{Notify, oneshot};
use types::Lsn;

/// Pages behind a barrier that takes longer than this may be spilled to the object store.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// While a compute evicts, its read LSN and its ended transactions advance at least this often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// The fields of `ToHost::BarrierPassed`.
type Reply = (Lsn, Lsn, RunningTransactions);

#[derive(Default)]
struct BarrierState {
    passed_period: u64,
    /// The transactions that were running when `passed_period` had ended.
    running: RunningTransactions,
    started_at: Option<Instant>,
    /// With the period of the unanswered request.
    reply: Option<(u64, oneshot::Sender<Reply>)>,
}

/// Arrays are indexed by `Barrier`.
#[derive(Default)]
pub struct Barriers {
    states: Mutex<[BarrierState; 3]>,
    requests: [Notify; 3],
    last_request_at: Mutex<Option<Instant>>,
    pub progress: Notify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinStatus {
    Released,
    /// The page service has the page, apart from the fields that `BarrierSnapshot::running` needs.
    Ingested {
        /// Whether the pin's own barrier is stalled.
        is_stalled: bool,
    },
    ReleasedSoon,
    Held,
}

/// The barriers at one moment.
pub struct BarrierSnapshot {
    /// Each barrier's last passed period, and whether it is stalled.
    progress: [(u64, bool); 3],
    /// The transactions that `Barrier::Log` did not wait for.
    pub running: RunningTransactions,
}

impl BarrierSnapshot {
    pub fn get_pin_status(&self, pin: Pin) -> PinStatus {
        let Pin::Until { barrier, period } = pin else {
            return PinStatus::Held;
        };
        let status = self.get_barrier_status(barrier, period);
        if status == PinStatus::Released || barrier != Barrier::Transactions {
            return status;
        }
        let is_stalled = status == PinStatus::Held;
        match self.get_barrier_status(Barrier::Log, period) {
            PinStatus::Released => PinStatus::Ingested { is_stalled },
            log_status => log_status,
        }
    }

    fn get_barrier_status(&self, barrier: Barrier, period: u64) -> PinStatus {
        match self.progress[barrier as usize] {
            (passed_period, _) if period <= passed_period => PinStatus::Released,
            (_, false) => PinStatus::ReleasedSoon,
            (_, true) => PinStatus::Held,
        }
    }
}

impl Barriers {
    /// Makes every barrier pass the current period as soon as it can. Each then calls every shard.
    pub fn request_progress(&self) {
        *self.last_request_at.lock() = Some(Instant::now());
        self.requests.iter().for_each(Notify::notify_one);
    }

    /// Returns the state now. Requests progress unless that was done within `REFRESH_INTERVAL`.
    pub fn take_snapshot(&self) -> BarrierSnapshot {
        let last_request_at = *self.last_request_at.lock();
        if last_request_at.is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL) {
            self.request_progress();
        }
        let states = self.states.lock();
        let progress = states.each_ref().map(|state| {
            let is_stalled = state
                .started_at
                .is_some_and(|start| start.elapsed() > STALL_TIMEOUT);
            (state.passed_period, is_stalled)
        });
        let running = states[Barrier::Log as usize].running;
        BarrierSnapshot { progress, running }
    }

    /// Ignores a second reply to a repeated request.
    pub fn record_reply(&self, barrier: Barrier, period: u64, reply: Reply) {
        let pending = &mut self.states.lock()[barrier as usize].reply;
        if let Some((_, sender)) = pending.take_if(|(expected, _)| *expected == period) {
            let _ = sender.send(reply);
        }
    }
}

pub async fn run_barrier(compute: Arc<ComputeFiles>, barrier: Barrier) {
    let (barriers, index) = (&compute.barriers, barrier as usize);
    loop {
        barriers.requests[index].notified().await;
        let (sender, mut reply) = oneshot::channel();
        let period = compute.cache.advance_period();
        {
            let state = &mut barriers.states.lock()[index];
            (state.started_at, state.reply) = (Some(Instant::now()), Some((period, sender)));
        }
        let (start_lsn, end_lsn, running) = loop {
            let request = ToWorker::AwaitBarrier { barrier, period };
            if compute.send_to_worker(request).await.is_err() {
                return;
            }
            if let Ok(reply) = tokio::time::timeout(REQUEST_INTERVAL, &mut reply).await {
                break reply.expect("only `record_reply` takes the sender");
            }
        };
        compute
            .pages
            .advance_position(end_lsn, running.list_ended())
            .await;
        compute.publish_position();
        if barrier != Barrier::Log {
            compute.cache.set_settled_lsn(start_lsn);
        }
        barriers.states.lock()[index] = BarrierState {
            passed_period: period,
            running,
            ..BarrierState::default()
        };
        barriers.progress.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_snapshot_soon_after_a_request_starts_no_barrier() {
        let barriers = Barriers::default();
        let take_request = || barriers.requests[0].notified().now_or_never().is_some();
        barriers.take_snapshot();
        assert!(take_request());
        *barriers.last_request_at.lock() = Some(Instant::now() + Duration::from_secs(3600));
        barriers.take_snapshot();
        assert!(!take_request());
    }

    #[test]
    fn pin_of_a_period_beyond_32_bits_waits_for_its_own_barrier() {
        let passed_period = u64::from(u32::MAX);
        let snapshot = BarrierSnapshot {
            progress: [(passed_period, false); 3],
            running: RunningTransactions::default(),
        };
        let barrier = Barrier::Transactions;
        let statuses = [0, passed_period, passed_period + 1]
            .map(|period| snapshot.get_pin_status(Pin::Until { barrier, period }));
        let (released, pending) = (PinStatus::Released, PinStatus::ReleasedSoon);
        assert_eq!(statuses, [released, released, pending]);
    }
}
