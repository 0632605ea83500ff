//! The TCP options that no library of this workspace wraps.

#![allow(unsafe_code)]

use std::{io, os::fd::AsRawFd, time::Duration};

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The lowest value that the kernel accepts. With the default `tcp_retries2`, a connection then fails
/// after about 15 s without an acknowledgement.
const RETRANSMISSION_MILLISECONDS_MAX: libc::c_int = 1000;

/// Bounds how long a connection stays stalled after a partition has healed. Has no effect on an
/// older kernel.
///
/// TCP doubles its retransmission timeout up to 120 s, so after a partition it can wait for as long
/// again. A relayed session cannot be replaced by a new connection.
pub(crate) fn limit_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<()> {
    match set_option(socket, TCP_RTO_MAX_MS, RETRANSMISSION_MILLISECONDS_MAX) {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => Ok(()),
        result => result,
    }
}

/// Unlike a smaller receive buffer, this drops no segment that is already in the network.
pub(crate) fn clamp_receive_window(socket: &impl AsRawFd, byte_count: usize) -> io::Result<()> {
    let value = byte_count.try_into().unwrap_or(libc::c_int::MAX);
    set_option(socket, libc::TCP_WINDOW_CLAMP, value)
}

pub fn read_lowest_round_trip(socket: &impl AsRawFd) -> io::Result<Duration> {
    let microseconds = read_tcp_info(socket)?.tcpi_min_rtt;
    Ok(Duration::from_micros(microseconds.into()))
}

/// Whether the socket's output is shut down, and the peer has not acknowledged its end.
pub(crate) fn is_output_end_pending(socket: &impl AsRawFd) -> io::Result<bool> {
    // From `netinet/tcp.h`.
    const TCP_FIN_WAIT1: u8 = 4;
    const TCP_LAST_ACK: u8 = 9;
    const TCP_CLOSING: u8 = 11;
    let state = read_tcp_info(socket)?.tcpi_state;
    Ok(matches!(state, TCP_FIN_WAIT1 | TCP_LAST_ACK | TCP_CLOSING))
}

pub(crate) fn has_unread_input(socket: &impl AsRawFd) -> io::Result<bool> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the request writes one integer, and `byte_count` outlives the call.
    check_result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::FIONREAD, &raw mut byte_count) })?;
    Ok(byte_count > 0)
}

fn read_tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: all fields are integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the pointer and `length` describe `info`, and both outlive the call.
    check_result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        )
    })?;
    Ok(info)
}

fn set_option(socket: &impl AsRawFd, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    check_result(unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            name,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    })
}

fn check_result(result: libc::c_int) -> io::Result<()> {
    (result == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
