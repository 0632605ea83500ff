//! A cancelled statement whose wait cannot end with an error loses its session instead.

use crate::abi::*;
use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    time::{Duration, Instant, UNIX_EPOCH},
};

/// The minimum duration of such a wait, so that the restart of a node ends no session.
pub const CANCELLATION_DELAY: Duration = Duration::from_secs(5);
const WAIT_CLASS_MASK: u32 = 0xFF00_0000;
const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(500);

thread_local! {
    static IS_SESSION_CANCELLED: Cell<bool> = const { Cell::new(false) };
    /// From the pre-commit event to the end of the transaction.
    static IS_COMMITTING: Cell<bool> = const { Cell::new(false) };
    /// Whether the process has written a commit record since its latest output.
    static HAS_COMMITTED: Cell<bool> = const { Cell::new(false) };
    /// When the process reported a cancellation, if no input or statement has followed.
    static CANCELLED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

pub fn is_cancel_pending() -> bool {
    // SAFETY: the variables are PostgreSQL's, and its signal handlers write the flags.
    unsafe {
        #[cfg(feature = "v18")]
        if (&raw const TransactionTimeoutPending).read_volatile() != 0 {
            return true;
        }
        (&raw const QueryCancelPending).read_volatile() != 0 && QueryCancelHoldoffCount == 0
            || (&raw const ProcDiePending).read_volatile() != 0
    }
}

/// Must be called periodically, outside `recv` and `send`, by a wait that began at `start` and cannot
/// fail. The wait continues, and the transaction keeps its locks until then.
pub fn check_uninterruptible_wait(start: Instant) {
    if start.elapsed() >= CANCELLATION_DELAY
        && is_cancel_pending()
        && !IS_COMMITTING.get()
        // SAFETY: reads this process's transaction state.
        && unsafe { IsTransactionState() }
    {
        crate::client::end_cancelled_session();
    }
}

/// PostgreSQL waits here for a lightweight lock, whose holder may wait for a page or the log quorum.
#[unsafe(no_mangle)]
unsafe extern "C" fn sem_wait(semaphore: *mut libc::sem_t) -> c_int {
    // SAFETY: `semaphore` is the caller's. `MyProc` is null or this process's entry.
    unsafe {
        if MyProc.is_null() || (*MyProc).sem.cast() != semaphore {
            return call_next!(sem_wait(semaphore: *mut libc::sem_t) -> c_int);
        }
        let start = Instant::now();
        loop {
            let time = UNIX_EPOCH.elapsed().unwrap_or_default() + LOCK_CHECK_INTERVAL;
            let deadline = libc::timespec {
                tv_sec: time.as_secs() as _,
                tv_nsec: time.subsec_nanos().into(),
            };
            let result = libc::sem_timedwait(semaphore, &deadline);
            if result == 0 || !matches!(*libc::__errno_location(), libc::ETIMEDOUT | libc::EINTR) {
                crate::invalidations::record_pending_cancel();
                return result;
            }
            check_uninterruptible_wait(start);
        }
    }
}

pub fn record_cancellation() {
    CANCELLED_AT.set(Some(Instant::now()));
}

pub fn clear_cancellation() {
    CANCELLED_AT.set(None);
}

/// `sleep` is `epoll_wait` with a timeout in milliseconds. The abort of a parallel query waits there for
/// its workers' exit, with interrupts held, and a worker may wait for a page or its lock.
pub fn run_sleep(timeout: c_int, sleep: impl Fn(c_int) -> c_int) -> c_int {
    // SAFETY: reads variables of this process. `MyProc` is null or this process's entry.
    let is_aborting_leader = || unsafe {
        (MyProc.as_ref()).is_some_and(|entry| {
            entry.lockGroupLeader == MyProc
                && entry.wait_event_info & WAIT_CLASS_MASK != PG_WAIT_CLIENT
        }) && InterruptHoldoffCount > 0
            && !IsTransactionState()
    };
    if let Some(start) = CANCELLED_AT.get()
        && timeout < 0
        && is_aborting_leader()
    {
        let remaining = CANCELLATION_DELAY.saturating_sub(start.elapsed());
        match sleep(remaining.as_millis() as c_int) {
            0 => crate::client::end_cancelled_session(),
            result => return result,
        }
    }
    sleep(timeout)
}

pub fn record_output() {
    HAS_COMMITTED.set(false);
}

/// Makes the backend exit before its next commit. Returns whether the client may get an error, which
/// would be wrong in place of a commit's acknowledgement, or for a terminated backend.
pub fn cancel_session() -> bool {
    let was_terminated = super::output::is_terminated();
    IS_SESSION_CANCELLED.set(true);
    // SAFETY: the function has no preconditions.
    unsafe { libc::raise(libc::SIGTERM) };
    !HAS_COMMITTED.get() && !was_terminated
}

extern "C" fn handle_transaction_event(event: XactEvent, _argument: *mut c_void) {
    // SAFETY: reads this process's transaction state. The pre-commit event may raise an error.
    unsafe {
        IS_COMMITTING.set(event == XACT_EVENT_PRE_COMMIT);
        match event {
            // PostgreSQL need not check for interrupts between the wait and the commit.
            XACT_EVENT_PRE_COMMIT if IS_SESSION_CANCELLED.get() => ProcessInterrupts(),
            XACT_EVENT_COMMIT if GetTopTransactionIdIfAny() != 0 => HAS_COMMITTED.set(true),
            _ => {}
        }
    }
}
