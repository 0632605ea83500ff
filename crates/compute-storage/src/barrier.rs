//! Epochs, and the barriers that release the pages written in them.
//!
//! To pass a barrier: end the epoch, let the worker in PostgreSQL wait for the transactions that are
//! running, wait until every shard has ingested the log up to then, and raise the read LSN.

use crate::compute::Compute;
use block_cache::{Barrier, Pin, ToWorker};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{Notify, oneshot};
use types::Lsn;

/// Pages behind a barrier that takes longer than this may be spilled.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
struct BarrierState {
    passed_epoch: u32,
    started_at: Option<Instant>,
    reply: Option<oneshot::Sender<(Lsn, Lsn)>>,
}

/// Arrays are indexed by `Barrier`.
#[derive(Default)]
pub struct Barriers {
    states: Mutex<[BarrierState; 2]>,
    requests: [Notify; 2],
    pub progress: Notify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinStatus {
    Released,
    ReleasedSoon,
    Held,
}

/// The barriers at one moment: each one's last passed epoch, and whether it is stalled.
pub struct BarrierSnapshot([(u32, bool); 2]);

impl BarrierSnapshot {
    pub fn get_pin_status(&self, pin: Pin) -> PinStatus {
        let Pin::Until { barrier, epoch } = pin else {
            return PinStatus::Held;
        };
        match self.0[barrier as usize] {
            (passed_epoch, _) if epoch <= passed_epoch => PinStatus::Released,
            (_, false) => PinStatus::ReleasedSoon,
            (_, true) => PinStatus::Held,
        }
    }
}

impl Barriers {
    /// Makes both barriers pass the current epoch as soon as they can, and returns their state now.
    pub fn request_progress(&self) -> BarrierSnapshot {
        self.requests.iter().for_each(Notify::notify_one);
        BarrierSnapshot(self.states.lock().each_ref().map(|state| {
            let is_stalled = state
                .started_at
                .is_some_and(|start| start.elapsed() > STALL_TIMEOUT);
            (state.passed_epoch, is_stalled)
        }))
    }

    pub fn record_reply(&self, barrier: Barrier, start_lsn: Lsn, end_lsn: Lsn) {
        if let Some(reply) = self.states.lock()[barrier as usize].reply.take() {
            let _ = reply.send((start_lsn, end_lsn));
        }
    }
}

pub async fn run_barrier(compute: Arc<Compute>, barrier: Barrier) {
    let (barriers, index) = (&compute.barriers, barrier as usize);
    loop {
        barriers.requests[index].notified().await;
        let (sender, reply) = oneshot::channel();
        {
            let state = &mut barriers.states.lock()[index];
            (state.started_at, state.reply) = (Some(Instant::now()), Some(sender));
        }
        let epoch = compute.cache.advance_epoch();
        let Ok(()) = compute
            .send_to_worker(ToWorker::AwaitBarrier(barrier))
            .await
        else {
            return;
        };
        let Ok((start_lsn, end_lsn)) = reply.await else {
            return;
        };
        compute.pages.wait_for_ingest(end_lsn).await;
        compute.pages.advance_read_lsn(end_lsn);
        compute.cache.set_settled_lsn(start_lsn);
        barriers.states.lock()[index] = BarrierState {
            passed_epoch: epoch,
            ..BarrierState::default()
        };
        barriers.progress.notify_one();
    }
}
