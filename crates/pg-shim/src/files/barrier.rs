//! The background worker that tells the host when the transactions running at some moment have
//! ended, so that the pages they wrote can be evicted. It also logs free-space maps.

use super::{
    free_space::{FreeSpaceLogger, LOGGING_INTERVAL},
    get_backend, terminate_process,
};
use block_cache::{Barrier, MESSAGE_BYTES_MAX, RunningTransactions, ToHost, ToWorker};
use rustix::{io::Errno, net::RecvFlags};
use std::{
    ffi::{CStr, c_char, c_int, c_long, c_void},
    os::fd::AsRawFd,
};
use types::Lsn;

const POLL_INTERVAL_MILLISECONDS: c_long = 5;

const WORKER_SHARED_MEMORY_ACCESS: c_int = 1;
const WORKER_START_AT_CONSISTENT_STATE: c_int = 1;
const WORKER_RESTART_SECONDS: c_int = 1;
const WAKE_LATCH_SET: c_int = 1 << 0;
const WAKE_SOCKET_READABLE: c_int = 1 << 1;
const WAKE_TIMEOUT: c_int = 1 << 3;
const EXIT_ON_POSTMASTER_DEATH: c_int = 1 << 5;
const WAIT_CLASS_EXTENSION: u32 = 0x0700_0000;

/// PostgreSQL's `BackgroundWorker`.
#[repr(C)]
struct WorkerDefinition {
    name: [u8; 96],
    kind: [u8; 96],
    flags: c_int,
    start_time: c_int,
    restart_seconds: c_int,
    library_name: [u8; 96],
    function_name: [u8; 96],
    argument: usize,
    extra: [u8; 128],
    notified_pid: c_int,
}

/// PostgreSQL's `RunningTransactionsData`.
#[repr(C)]
struct RunningTransactionsData {
    transaction_count: c_int,
    subtransaction_count: c_int,
    /// Nonzero if `xids` lacks subtransactions. A `bool` in some minor versions, an enum in others.
    overflow: u8,
    next_xid: u32,
    oldest_running_xid: u32,
    latest_completed_xid: u32,
    xids: *const u32,
}

/// A backend ID and a local transaction ID.
type VirtualTransactionId = [u32; 2];

postgres_variables! {
    static MyLatch: *mut c_void;
    static ShutdownRequestPending: c_int;
}

postgres_functions! {
    fn RegisterBackgroundWorker(worker: *const WorkerDefinition);
    fn BackgroundWorkerUnblockSignals();
    fn pqsignal(signal: c_int, handler: extern "C" fn(c_int)) -> *mut c_void;
    fn WaitLatchOrSocket(latch: *mut c_void, events: c_int, socket: c_int, timeout: c_long, wait_event: u32) -> c_int;
    fn ResetLatch(latch: *mut c_void);
    fn SignalHandlerForShutdownRequest(signal: c_int);
    fn GetCurrentVirtualXIDs(xmin_limit: u32, excludes_no_xmin: bool, all_databases: bool, excluded_flags: c_int, count: *mut c_int) -> *mut VirtualTransactionId;
    fn pfree(pointer: *mut c_void);
    fn ReadNextFullTransactionId() -> u64;
    fn GetOldestActiveTransactionId() -> u32;
    fn GetRunningTransactionData() -> *const RunningTransactionsData;
    fn LWLockReleaseAll();
    fn GetXLogInsertRecPtr() -> u64;
    pub fn XLogFlush(lsn: u64);
}

fn pad_name(name: &[u8]) -> [u8; 96] {
    let mut padded = [0; 96];
    assert!(
        name.len() < padded.len(),
        "a worker's library path or name exceeds 95 bytes"
    );
    padded[..name.len()].copy_from_slice(name);
    padded
}

pub fn register_worker() {
    let name = pad_name(b"bunting eviction barrier");
    let worker = WorkerDefinition {
        name,
        kind: name,
        flags: WORKER_SHARED_MEMORY_ACCESS,
        start_time: WORKER_START_AT_CONSISTENT_STATE,
        restart_seconds: WORKER_RESTART_SECONDS,
        library_name: pad_name(get_library_path().to_bytes()),
        function_name: pad_name(b"run_barrier_worker"),
        argument: 0,
        extra: [0; 128],
        notified_pid: 0,
    };
    // SAFETY: PostgreSQL copies the definition.
    unsafe { RegisterBackgroundWorker(&worker) };
}

fn get_library_path() -> &'static CStr {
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
        let transactions = std::slice::from_raw_parts(array, count as usize).to_vec();
        pfree(array.cast());
        transactions
    }
}

fn sample_running_transactions() -> RunningTransactions {
    // SAFETY: the result is this process's own copy. The call returns with two locks held, and the
    // worker holds no other.
    unsafe {
        let data = &*GetRunningTransactionData();
        LWLockReleaseAll();
        let xid_count = data.transaction_count + data.subtransaction_count;
        let xids = std::slice::from_raw_parts(data.xids, xid_count as usize);
        match data.overflow {
            0 => RunningTransactions::new(xids, data.next_xid),
            _ => RunningTransactions::new(&[], data.oldest_running_xid),
        }
    }
}

impl PendingBarrier {
    fn start(barrier: Barrier) -> Self {
        // Read first: whoever logged below this position has started by the time of the snapshot.
        let start_lsn = get_insert_boundary();
        let running = match barrier {
            Barrier::Transactions => Running::Transactions {
                // SAFETY: the worker is attached to shared memory.
                next_xid: unsafe { ReadNextFullTransactionId() } as u32,
            },
            Barrier::VirtualTransactions => {
                Running::VirtualTransactions(list_virtual_transactions())
            }
            Barrier::Log => Running::VirtualTransactions(Vec::new()),
        };
        Self { start_lsn, running }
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

fn receive_request() -> Option<ToWorker> {
    let mut buffer = [0; MESSAGE_BYTES_MAX];
    match rustix::net::recv(&get_backend().socket, &mut buffer, RecvFlags::DONTWAIT) {
        Err(Errno::AGAIN | Errno::INTR) => None,
        Ok((0, _)) | Err(_) => terminate_process("the compute host closed the page socket"),
        Ok(_) => Some(postcard::from_bytes(&buffer).expect("the host sends valid messages")),
    }
}

extern "C" fn handle_termination(signal: c_int) {
    // SAFETY: this is PostgreSQL's handler for the signal.
    unsafe { SignalHandlerForShutdownRequest(signal) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn run_barrier_worker(_argument: usize) {
    let backend = get_backend();
    let mut pending = Barrier::ALL.map(|_| None);
    // SAFETY: PostgreSQL calls this function in a background worker, where an error ends the process.
    unsafe {
        pqsignal(libc::SIGTERM, handle_termination);
        BackgroundWorkerUnblockSignals();
        let mut free_space = FreeSpaceLogger::start();
        while ShutdownRequestPending().read_volatile() == 0 {
            while let Some(ToWorker::AwaitBarrier(barrier)) = receive_request() {
                pending[barrier as usize] = Some(PendingBarrier::start(barrier));
            }
            for barrier in Barrier::ALL {
                if let Some(passed) = pending[barrier as usize].take_if(PendingBarrier::has_passed)
                {
                    let running = sample_running_transactions();
                    let end_lsn = get_insert_boundary();
                    XLogFlush(end_lsn.0);
                    backend.send_message(&ToHost::BarrierPassed {
                        barrier,
                        start_lsn: passed.start_lsn,
                        end_lsn,
                        running,
                    });
                }
            }
            free_space.log_pages_if_due();
            let events =
                WAKE_LATCH_SET | WAKE_SOCKET_READABLE | WAKE_TIMEOUT | EXIT_ON_POSTMASTER_DEATH;
            let timeout = match pending.iter().any(Option::is_some) {
                true => POLL_INTERVAL_MILLISECONDS,
                false => LOGGING_INTERVAL.as_millis() as c_long,
            };
            let socket = backend.socket.as_raw_fd();
            WaitLatchOrSocket(*MyLatch(), events, socket, timeout, WAIT_CLASS_EXTENSION);
            ResetLatch(*MyLatch());
        }
        free_space.log_pages();
    }
}
