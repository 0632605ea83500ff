//! A replica's background worker, which answers eviction barriers and samples its oldest snapshot.
//!
//! A replica's pages hold nothing that the log omits. So a barrier only waits for the record whose redo has begun.

use crate::abi::*;
use crate::files::{get_backend, receive_request, wait_for_request};
use block_cache::{Barrier, Follower, RunningTransactions, ToHost, ToWorker};
use std::{ffi::c_long, sync::atomic::Ordering::SeqCst};

const SAMPLE_INTERVAL_MILLISECONDS: c_long = 20;
const BARRIER_POLL_MILLISECONDS: c_long = 1;

/// Returns at a shutdown request.
///
/// # Safety
///
/// Must run in a background worker that is attached to shared memory.
pub unsafe fn run_worker(follower: &Follower) {
    let mut pending = Barrier::ALL.map(|_| None);
    // SAFETY: as for this function.
    unsafe {
        while (&raw const ShutdownRequestPending).read_volatile() == 0 {
            while let Some(ToWorker::AwaitBarrier { barrier, period }) = receive_request() {
                pending[barrier as usize] = Some((period, follower.get_started_lsn()));
            }
            // A page node sets a hint bit only for a transaction whose end it finds in the replayed log.
            let running = RunningTransactions::new(Vec::new(), ReadNextFullTransactionId().value);
            let end_lsn = follower.get_replayed_lsn();
            for barrier in Barrier::ALL {
                let entry = &mut pending[barrier as usize];
                if let Some((period, start_lsn)) = entry.take_if(|(_, lsn)| *lsn <= end_lsn) {
                    get_backend().send_message(&ToHost::BarrierPassed {
                        barrier,
                        period,
                        start_lsn,
                        end_lsn,
                        running,
                    });
                }
            }
            let (mut oldest_xid, mut slot_xid) = (0, 0);
            GetReplicationHorizons(&mut oldest_xid, &mut slot_xid);
            follower.oldest_xid.store(oldest_xid, SeqCst);
            wait_for_request(if pending.iter().any(Option::is_some) {
                BARRIER_POLL_MILLISECONDS
            } else {
                SAMPLE_INTERVAL_MILLISECONDS
            });
        }
    }
}
