//! Holds a request until the writer has a read lease.
//!
//! Every request of every protocol message type arrives through `recv`. A lease that is valid
//! after `recv` returns proves that no successor had committed when the client sent the request.

use super::get_channel;
use std::{ffi::c_int, time::Duration};

const DISCONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

postgres_variables! {
    static ProcDiePending: c_int;
}

/// Returns false if the backend is terminated or the client disconnects first.
pub fn wait_for_lease(socket: c_int) -> bool {
    let Some(channel) = get_channel() else {
        return true;
    };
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
