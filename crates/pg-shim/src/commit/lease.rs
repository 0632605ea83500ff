//! Holds a request until the writer has a read lease.
//!
//! Every request of every protocol message type arrives through `recv`. A lease that is valid
//! after `recv` returns proves that no successor had committed when the client sent the request.

use super::get_channel;
use commit_channel::PostgresEnd;
use std::{
    ffi::{c_int, c_void},
    time::Duration,
};

const DISCONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

postgres_variables! {
    static ProcDiePending: c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(
    socket: c_int,
    buffer: *mut c_void,
    length: usize,
    flags: c_int,
) -> isize {
    // SAFETY: the arguments are the caller's.
    let byte_count = unsafe {
        call_next!(recv(socket: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize)
    };
    if byte_count > 0 && get_channel().is_some_and(|channel| !wait_for_lease(channel, socket)) {
        crate::symbols::set_errno(libc::ECONNRESET);
        return -1;
    }
    byte_count
}

/// Returns false if the backend is terminated or the client disconnects first.
fn wait_for_lease(channel: &PostgresEnd, socket: c_int) -> bool {
    while !channel.wait_for_lease(DISCONNECT_CHECK_INTERVAL) && !channel.check_lease() {
        // SAFETY: a signal handler of this process sets the variable.
        if unsafe { ProcDiePending().read_volatile() } != 0 || is_disconnected(socket) {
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
