//! A backend's connection to its client. Every request arrives through `recv`, and every reply
//! leaves through `send`.

mod connection;

use crate::abi::get_client_socket;
use crate::commit::{self, SessionEnd};
use connection::Connection;
use std::{
    ffi::{c_int, c_void},
    io, slice,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

static mut CONNECTION: Option<Connection> = None;
static HAS_FAILED: AtomicBool = AtomicBool::new(false);
/// Set by the first bytes of the connection.
static IS_CANCEL: OnceLock<bool> = OnceLock::new();

/// # Safety
///
/// No other reference to the connection may be in use.
unsafe fn get_connection() -> &'static mut Option<Connection> {
    let connection = &raw mut CONNECTION;
    // SAFETY: the process has one thread.
    unsafe { &mut *connection }
}

/// A backend registers its socket with epoll before any other use, and a registration does not
/// follow `dup2`. So this is the moment at which the client's own socket takes its place.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_ctl(
    descriptor: c_int,
    operation: c_int,
    target: c_int,
    event: *mut libc::epoll_event,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe {
        if get_client_socket() == Some(target) && get_connection().is_none() {
            get_connection()
                .insert(Connection::accept(target))
                .publish_addresses();
            libc::atexit(close_connection);
        }
        call_next!(epoll_ctl(descriptor: c_int, operation: c_int, target: c_int, event: *mut libc::epoll_event) -> c_int)
    }
}

extern "C" fn close_connection() {
    // SAFETY: the process is exiting outside `recv` and `send`.
    if let Some(connection) = unsafe { get_connection() } {
        connection.close();
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(
    socket: c_int,
    buffer: *mut c_void,
    length: usize,
    flags: c_int,
) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe {
        if !crate::pooling::is_active() || get_client_socket() != Some(socket) {
            return receive_bytes(socket, buffer, length, flags);
        }
        crate::pooling::read_input(slice::from_raw_parts_mut(buffer.cast(), length), |bytes| {
            receive_bytes(socket, bytes.as_mut_ptr().cast(), bytes.len(), flags)
        })
    }
}

unsafe fn receive_bytes(socket: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize {
    // SAFETY: the arguments are those of `recv`.
    unsafe {
        if get_client_socket() == Some(socket) {
            // Before the connection is borrowed, because this can wait for a lightweight lock.
            commit::pace_if_unlocked();
        }
        let Some(connection) = get_connection().as_mut().filter(|it| it.has_socket(socket)) else {
            return call_next!(recv(socket: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize);
        };
        connection.publish_addresses();
        if IS_CANCEL.get() == Some(&false) {
            commit::end_session_if_draining(socket);
        }
        let buffer = slice::from_raw_parts_mut(buffer.cast(), length);
        crate::provenance::begin_client_wait();
        let result = connection.read_plaintext(buffer);
        if result.is_ok() {
            crate::provenance::end_client_wait();
        }
        if let Ok(byte_count @ 1..) = result
            && let (input, origin) = (&buffer[..byte_count], connection.get_input_origin())
            && !is_cancel_connection(input)
            && !admit_transfer(connection, || commit::hold_input(socket, input, origin))
        {
            return convert_result(Err(io::ErrorKind::ConnectionReset.into()));
        }
        convert_result(result)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn send(
    socket: c_int,
    buffer: *const c_void,
    length: usize,
    flags: c_int,
) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe {
        let Some(connection) = get_connection().as_mut().filter(|it| it.has_socket(socket)) else {
            return call_next!(send(socket: c_int, buffer: *const c_void, length: usize, flags: c_int) -> isize);
        };
        let output = slice::from_raw_parts(buffer.cast(), length);
        if !admit_transfer(connection, || commit::hold_output(socket, output)) {
            return convert_result(Err(io::ErrorKind::ConnectionReset.into()));
        }
        convert_result(connection.write_plaintext(output))
    }
}

/// For a backend of a pool, whose connection is the host's.
pub fn set_client_address(address: std::net::SocketAddr) {
    // SAFETY: a backend that has a client has a `Port`.
    connection::set_address(unsafe { &mut (*crate::abi::MyProcPort).raddr }, address);
}

/// Disconnects the client, if this process has one. Must run outside `recv` and `send`.
pub fn end_cancelled_session() {
    // SAFETY: only those functions use the connection while a wait can occur.
    if let Some(connection) = unsafe { get_connection() }
        && !HAS_FAILED.load(Relaxed)
    {
        admit_transfer(connection, || Err(SessionEnd::Cancelled));
        connection.close();
    }
}

/// A cancel request reads no data, and after a wait for the lease it would hit a later statement.
fn is_cancel_connection(received: &[u8]) -> bool {
    const CANCEL_REQUEST_CODE: [u8; 4] = 80_877_102_u32.to_be_bytes();
    *IS_CANCEL.get_or_init(|| received.get(4..8) == Some(&CANCEL_REQUEST_CODE))
}

/// For a cancel request, PostgreSQL 15 signals the backend and then its process group, of which the
/// backend is the leader. A backend that runs between the two would be cancelled twice.
/// Every version's shim exports this, because the host checks all against one list of functions.
#[unsafe(no_mangle)]
unsafe extern "C" fn kill(process_id: libc::pid_t, signal: c_int) -> c_int {
    let is_cancel = signal == libc::SIGINT && IS_CANCEL.get() == Some(&true);
    if cfg!(not(feature = "v18")) && is_cancel && process_id > 0 {
        return 0;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { call_next!(kill(process_id: libc::pid_t, signal: c_int) -> c_int) }
}

/// Returns false if `wait` or an earlier one failed. PostgreSQL discards the bytes of
/// a failed transfer, so a later one would leave a gap in the stream.
fn admit_transfer(
    connection: &mut Connection,
    wait: impl FnOnce() -> Result<(), SessionEnd>,
) -> bool {
    if !HAS_FAILED.load(Relaxed)
        && let Err(reason) = wait()
    {
        HAS_FAILED.store(true, Relaxed);
        if reason == SessionEnd::Cancelled && commit::cancel_session() {
            connection.report_fatal_error("57014", "terminating connection because the statement was cancelled or timed out while it waited for a page or the log quorum");
        }
    }
    !HAS_FAILED.load(Relaxed)
}

fn convert_result(result: io::Result<usize>) -> isize {
    let error_number = match result {
        Ok(byte_count) => return byte_count as isize,
        Err(error) => error.raw_os_error(),
    };
    crate::symbols::set_errno(error_number.unwrap_or(libc::ECONNRESET));
    -1
}
