//! Sends a stream's messages in full TCP segments. The walsender writes each change alone, and
//! transmitting those takes most of its time (journal/logical-decoding.md).

use std::{cell::Cell, ffi::c_int, os::fd::BorrowedFd};

thread_local! {
    static CORKED_SOCKET: Cell<Option<c_int>> = const { Cell::new(None) };
}

fn set_cork(socket: c_int, is_corked: bool) {
    // SAFETY: a backend never closes its client's socket.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    // A Unix socket has no such option, and sends at once.
    let _ = rustix::net::sockopt::set_tcp_cork(socket, is_corked);
}

/// Lets the kernel hold a partial segment until [`push_output`], or for 200 ms.
pub fn batch_output(socket: c_int) {
    if CORKED_SOCKET.replace(Some(socket)).is_none() {
        set_cork(socket, true);
    }
}

/// Must precede each sleep.
pub fn push_output() {
    if let Some(socket) = CORKED_SOCKET.take() {
        set_cork(socket, false);
    }
}
