//! The background worker that tells the host when the transactions running at some moment have
//! ended, so that the pages they wrote can be evicted. It also logs free-space maps, and collapses
//! shared memory into huge pages.

use super::{
    free_space::{FreeSpaceLogger, LOGGING_INTERVAL},
    get_backend,
    running::TransactionSampler,
    terminate_process,
};
use crate::abi::{
    BackgroundWorker, BackgroundWorkerUnblockSignals, GetCurrentVirtualXIDs,
    GetOldestActiveTransactionId, GetXLogInsertRecPtr, LocalTransactionId, MyLatch,
    PG_WAIT_EXTENSION, ReadNextFullTransactionId, RegisterBackgroundWorker, ResetLatch,
    ShutdownRequestPending, SignalHandlerForShutdownRequest, WL_EXIT_ON_PM_DEATH, WL_LATCH_SET,
    WL_SOCKET_READABLE, WL_TIMEOUT, WaitLatchOrSocket, XLogFlush, pfree, pqsignal,
    split_virtual_transaction_id,
};
use crate::{shared_memory::huge_pages::HugePageCollapser, symbols::pad_name};
use block_cache::{Barrier, MESSAGE_BYTES_MAX, ToHost, ToWorker};
use rustix::{io::Errno, net::RecvFlags};
use std::{
    ffi::{CStr, c_char, c_int, c_long, c_void},
    os::fd::AsRawFd,
};
use types::Lsn;

const POLL_INTERVAL_MILLISECONDS: c_long = 5;

const WORKER_RESTART_SECONDS: c_int = 1;
const WAKE_EVENTS: u32 = WL_LATCH_SET | WL_SOCKET_READABLE | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH;

type VirtualTransactionId = (u32, LocalTransactionId);

pub fn register_worker() {
    register_background_worker(c"bunting eviction barrier", c"run_barrier_worker");
}

/// `function` must be exported by this library.
pub fn register_background_worker(name: &CStr, function: &CStr) {
    let name = pad_name(name);
    let mut worker = BackgroundWorker {
        bgw_name: name,
        bgw_type: name,
        bgw_flags: crate::abi::BGWORKER_SHMEM_ACCESS as c_int,
        bgw_start_time: crate::abi::BgWorkerStart_ConsistentState,
        bgw_restart_time: WORKER_RESTART_SECONDS,
        bgw_library_name: pad_name(get_library_path()),
        bgw_function_name: pad_name(function),
        bgw_main_arg: 0,
        bgw_extra: [0; _],
        bgw_notify_pid: 0,
    };
    // SAFETY: PostgreSQL copies the definition.
    unsafe { RegisterBackgroundWorker(&mut worker) };
}

pub fn get_library_path() -> &'static CStr {
    // SAFETY: the address lies in this library, whose name lives as long as it is loaded.
    unsafe {
        let mut library: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(register_worker as *const c_void, &mut library);
        CStr::from_ptr(library.dli_fname as *const c_char)
    }
}

enum Running {
    /// Transactions whose ID precedes this one.
    Transactions {
        next_xid: u32,
    },
    VirtualTransactions(Vec<VirtualTransactionId>),
}

struct PendingBarrier {
    period: u64,
    start_lsn: Lsn,
    running: Running,
}

pub fn get_insert_boundary() -> Lsn {
    // SAFETY: the worker is attached to shared memory.
    pg_wal::layout::get_boundary_before(Lsn(unsafe { GetXLogInsertRecPtr() }))
}

fn list_virtual_transactions() -> Vec<VirtualTransactionId> {
    let mut count = 0;
    // SAFETY: PostgreSQL returns an allocated array of `count` elements.
    unsafe {
        let array = GetCurrentVirtualXIDs(0, false, true, 0, &mut count);
        let transactions = std::slice::from_raw_parts(array, count as usize)
            .iter()
            .map(split_virtual_transaction_id)
            .collect();
        pfree(array.cast());
        transactions
    }
}

impl PendingBarrier {
    fn start(barrier: Barrier, period: u64) -> Self {
        // Read first: whoever logged below this position has started by the time of the snapshot.
        let start_lsn = get_insert_boundary();
        let running = match barrier {
            Barrier::Transactions => Running::Transactions {
                // SAFETY: the worker is attached to shared memory.
                next_xid: unsafe { ReadNextFullTransactionId() }.value as u32,
            },
            Barrier::VirtualTransactions => {
                Running::VirtualTransactions(list_virtual_transactions())
            }
            Barrier::Log => Running::VirtualTransactions(Vec::new()),
        };
        Self {
            period,
            start_lsn,
            running,
        }
    }

    fn has_passed(&mut self) -> bool {
        match &mut self.running {
            Running::Transactions { next_xid } => {
                // SAFETY: the worker is attached to shared memory, and recovery has ended.
                unsafe { GetOldestActiveTransactionId() }.wrapping_sub(*next_xid) as i32 >= 0
            }
            Running::VirtualTransactions(running) => {
                let current = list_virtual_transactions();
                running.retain(|transaction| current.contains(transaction));
                running.is_empty()
            }
        }
    }
}

/// # Safety
///
/// Must run in the background worker.
pub unsafe fn wait_for_request(timeout_milliseconds: c_long) {
    let (socket, events) = (get_backend().socket.as_raw_fd(), WAKE_EVENTS as c_int);
    // SAFETY: the worker has a latch.
    unsafe {
        WaitLatchOrSocket(
            MyLatch,
            events,
            socket,
            timeout_milliseconds,
            PG_WAIT_EXTENSION,
        );
        ResetLatch(MyLatch);
    }
}

pub fn receive_request() -> Option<ToWorker> {
    let mut buffer = [0; MESSAGE_BYTES_MAX];
    match rustix::net::recv(&get_backend().socket, &mut buffer, RecvFlags::DONTWAIT) {
        Err(Errno::AGAIN | Errno::INTR) => None,
        Ok((0, _)) | Err(_) => terminate_process("the compute host closed the page socket"),
        Ok(_) => Some(postcard::from_bytes(&buffer).expect("the host sends valid messages")),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn run_barrier_worker(_argument: usize) {
    let backend = get_backend();
    let mut sampler = TransactionSampler::default();
    let mut pending = Barrier::ALL.map(|_| None);
    // SAFETY: PostgreSQL calls this function in a background worker, where an error ends the process.
    unsafe {
        pqsignal(libc::SIGTERM, Some(SignalHandlerForShutdownRequest));
        BackgroundWorkerUnblockSignals();
        if let Some(follower) = crate::replica::get_follower() {
            crate::replica::run_worker(follower);
            crate::abi::proc_exit(1);
        }
        let mut horizons = crate::replica::HeldHorizons::default();
        let mut free_space = FreeSpaceLogger::start();
        let mut collapser = HugePageCollapser::new(get_insert_boundary());
        while (&raw const ShutdownRequestPending).read_volatile() == 0 {
            while let Some(request) = receive_request() {
                let (barrier, period) = match request {
                    ToWorker::AwaitBarrier { barrier, period } => (barrier, period),
                    ToWorker::HoldHorizon {
                        replica_id,
                        oldest_xid,
                    } => {
                        horizons.record_report(replica_id, oldest_xid);
                        continue;
                    }
                };
                let entry = &mut pending[barrier as usize];
                entry.take_if(|started: &mut PendingBarrier| started.period != period);
                entry.get_or_insert_with(|| PendingBarrier::start(barrier, period));
            }
            for barrier in Barrier::ALL {
                if let Some(passed) = pending[barrier as usize].take_if(PendingBarrier::has_passed)
                {
                    let running = sampler.sample_transactions();
                    let end_lsn = get_insert_boundary();
                    XLogFlush(end_lsn.0);
                    backend.send_message(&ToHost::BarrierPassed {
                        barrier,
                        period: passed.period,
                        start_lsn: passed.start_lsn,
                        end_lsn,
                        running,
                    });
                }
            }
            free_space.log_pages_if_due();
            let is_collapse_due = collapser.collapse_due_pages(get_insert_boundary());
            let timeout = if is_collapse_due || pending.iter().any(Option::is_some) {
                POLL_INTERVAL_MILLISECONDS
            } else {
                LOGGING_INTERVAL.as_millis() as c_long
            };
            wait_for_request(timeout.min(horizons.apply_reports()));
        }
        free_space.log_pages();
        // After status 0, the postmaster would not replace a worker that only got a stray SIGTERM.
        crate::abi::proc_exit(1);
    }
}
