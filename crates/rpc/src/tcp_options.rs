//! Bounds how long a connection stays stalled after a partition has healed.
//!
//! TCP doubles its retransmission timeout up to 120 s, so after a partition it can wait for as long
//! again. A relayed session cannot be replaced by a new connection.

#![allow(unsafe_code)]

use std::{io, os::fd::AsRawFd};

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The lowest value that the kernel accepts. With the default `tcp_retries2`, a connection then fails
/// after about 15 s without an acknowledgement.
const RETRANSMISSION_MILLISECONDS_MAX: libc::c_int = 1000;

/// Has no effect on an older kernel.
pub(crate) fn limit_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<()> {
    let value = RETRANSMISSION_MILLISECONDS_MAX;
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    };
    let error = io::Error::last_os_error();
    if result == 0 || error.raw_os_error() == Some(libc::ENOPROTOOPT) {
        Ok(())
    } else {
        Err(error)
    }
}
