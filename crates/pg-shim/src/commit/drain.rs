//! Holds or ends a session between two transactions, before a move.

use super::{get_channel, output::is_terminated};
use commit_channel::DrainPhase;
use std::{
    ffi::{c_int, c_void},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

const TERMINATION_CHECK_INTERVAL: Duration = Duration::from_millis(200);

static IS_DRAINED: AtomicBool = AtomicBool::new(false);

/// Must precede the shim's `atexit` calls, whose handlers then run before this one.
pub fn install_exit_handler() {
    // SAFETY: the handler does not unwind.
    unsafe { on_exit(skip_library_destructors, std::ptr::null_mut()) };
}

/// Returns false in a transaction, and for the host's own sessions.
fn is_subject_to_phase(socket: c_int, phase: DrainPhase) -> bool {
    get_channel().is_some_and(|channel| channel.is_in_drain_phase(phase))
        // SAFETY: reads a variable of this process.
        && !unsafe { crate::abi::IsTransactionOrTransactionBlock() }
        && !crate::privileges::is_operator_socket(socket)
}

/// Delays the request that has just arrived until the move proceeds or is declined.
pub fn hold_session(socket: c_int) {
    if let Some(channel) = get_channel()
        && is_subject_to_phase(socket, DrainPhase::Holding)
    {
        while !is_terminated() && !channel.wait_for_end_of_hold(TERMINATION_CHECK_INTERVAL) {}
        end_session_if_draining(socket);
    }
}

/// PostgreSQL handles the signal before it executes the request that it is reading.
pub fn end_session_if_draining(socket: c_int) {
    if is_subject_to_phase(socket, DrainPhase::Ending) {
        IS_DRAINED.store(true, Relaxed);
        // SAFETY: the function has no preconditions.
        unsafe { libc::raise(libc::SIGTERM) };
    }
}

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// A move waits for every backend's exit, in which the libraries only free memory.
extern "C" fn skip_library_destructors(status: c_int, _: *mut c_void) {
    if IS_DRAINED.load(Relaxed) {
        // SAFETY: `proc_exit` runs PostgreSQL's own callbacks before it calls `exit`.
        unsafe { libc::_exit(status) }
    }
}
