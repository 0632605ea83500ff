//! A cancelled statement whose wait cannot end with an error loses its session instead.

use crate::abi::{
    GetTopTransactionIdIfAny, ProcessInterrupts, RegisterXactCallback, XACT_EVENT_COMMIT,
    XACT_EVENT_PRE_COMMIT, XactEvent,
};
use std::{cell::Cell, ffi::c_void, time::Duration};

/// The minimum duration of such a wait, so that the restart of a node ends no session.
pub const CANCELLATION_DELAY: Duration = Duration::from_secs(5);

thread_local! {
    static IS_SESSION_CANCELLED: Cell<bool> = const { Cell::new(false) };
    /// Whether the process has written a commit record since its latest output.
    static HAS_COMMITTED: Cell<bool> = const { Cell::new(false) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

pub fn record_output() {
    HAS_COMMITTED.set(false);
}

/// Makes the backend exit before its next commit. Returns whether the client may get an error, which
/// would be wrong in place of a commit's acknowledgement.
pub fn cancel_session() -> bool {
    IS_SESSION_CANCELLED.set(true);
    // SAFETY: the function has no preconditions.
    unsafe { libc::raise(libc::SIGTERM) };
    !HAS_COMMITTED.get()
}

extern "C" fn handle_transaction_event(event: XactEvent, _argument: *mut c_void) {
    // SAFETY: reads this process's transaction state. The pre-commit event may raise an error.
    unsafe {
        match event {
            // PostgreSQL need not check for interrupts between the wait and the commit.
            XACT_EVENT_PRE_COMMIT if IS_SESSION_CANCELLED.get() => ProcessInterrupts(),
            XACT_EVENT_COMMIT if GetTopTransactionIdIfAny() != 0 => HAS_COMMITTED.set(true),
            _ => {}
        }
    }
}
