//! The conditions under which a backend may exchange bytes with its client.
//!
//! A lease that is valid after some output was computed proves that no successor had started by
//! then. The same check on input keeps a superseded writer from starting any work.

use super::{early_release, get_channel};
use crate::abi::ProcDiePending;
use std::{
    ffi::{c_int, c_void},
    time::Duration,
};

const DISCONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until `byte_count` bytes of output may leave. Returns false if the session ends first.
pub fn hold_output(socket: c_int, byte_count: usize) -> bool {
    // The lease comes last, because it can expire during the other wait.
    early_release::wait_for_pending_commits(socket, byte_count) && wait_for_lease(socket)
}

/// Returns false if the session ends first.
pub fn wait_for_lease(socket: c_int) -> bool {
    get_channel().is_none_or(|channel| {
        wait_while_connected(socket, |timeout| {
            channel.wait_for_lease(timeout) || channel.check_lease()
        })
    })
}

/// Before a move, ends the session between two transactions. PostgreSQL handles the signal before it
/// executes the request that it is about to read. The host's own sessions continue.
pub fn end_session_if_draining(socket: c_int) {
    if get_channel().is_some_and(|channel| channel.is_draining())
        // SAFETY: reads a variable of this process.
        && !unsafe { crate::abi::IsTransactionOrTransactionBlock() }
        && !crate::privileges::is_operator_socket(socket)
    {
        // SAFETY: neither function has preconditions.
        unsafe {
            on_exit(skip_library_destructors, std::ptr::null_mut());
            libc::raise(libc::SIGTERM);
        }
    }
}

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// A move waits for every backend's exit, in which the libraries only free memory.
extern "C" fn skip_library_destructors(status: c_int, _: *mut c_void) {
    // SAFETY: `proc_exit` runs PostgreSQL's own callbacks before it calls `exit`.
    unsafe { libc::_exit(status) }
}

/// Calls `wait_once` with a timeout until it returns true. Returns false if the backend is
/// terminated or the client disconnects first.
pub fn wait_while_connected(socket: c_int, wait_once: impl Fn(Duration) -> bool) -> bool {
    while !wait_once(DISCONNECT_CHECK_INTERVAL) {
        // SAFETY: a signal handler of this process sets the variable.
        if unsafe { (&raw const ProcDiePending).read_volatile() } != 0 || is_disconnected(socket) {
            return false;
        }
    }
    true
}

fn is_disconnected(socket: c_int) -> bool {
    let mut request = libc::pollfd {
        fd: socket,
        events: libc::POLLRDHUP,
        revents: 0,
    };
    // SAFETY: `request` is one valid entry.
    unsafe { libc::poll(&mut request, 1, 0) > 0 }
}
