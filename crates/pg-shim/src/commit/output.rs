//! The conditions under which a backend may exchange bytes with its client.
//!
//! A lease that is valid after some output was computed proves that no successor had started by
//! then. The same check on input keeps a superseded writer from starting any work.
//!
//! A lease outlasts its duration if the machine is frozen together with its clock. So a reply also
//! waits until the log quorum has verified the term at a time after the request's arrival.

use super::{
    cancellation::{self, CANCELLATION_DELAY},
    drain, early_release, get_channel,
};
use crate::abi::{ErrorData, GetConfigOption, ProcDiePending, QueryCancelPending};
use crate::report::pack_sqlstate;
use std::{
    cell::Cell,
    ffi::{CStr, c_int},
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    time::{Duration, Instant},
};

const DISCONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

thread_local! {
    /// When the latest input arrived, on `CLOCK_BOOTTIME`, until the term is verified after that.
    static UNVERIFIED_INPUT_TIME: Cell<Option<u64>> = const { Cell::new(None) };
    /// Whether a cancellation has raised an error since the latest transfer.
    static HAS_CANCELLATION_ERROR: Cell<bool> = const { Cell::new(false) };
    /// Whether a cancel request arrived while input was held. PostgreSQL discards such a request.
    static HAS_DEFERRED_CANCEL: Cell<bool> = const { Cell::new(false) };
}

/// Why a wait has ended the session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SessionEnd {
    /// The backend is terminated, or the client has disconnected.
    Closed,
    /// By a cancel request or `statement_timeout`. No error may leave without the log quorum, because
    /// it follows output, or reports a transaction state, that may be stale.
    Cancelled,
}

/// Waits until the input that has just arrived may be processed.
pub fn hold_input(socket: c_int) -> Result<(), SessionEnd> {
    crate::invalidations::record_current_caches();
    UNVERIFIED_INPUT_TIME.set(Some(commit_channel::get_boot_time_nanoseconds()));
    // SAFETY: only this process and its signal handlers use the variable.
    let cancel_flag = unsafe { AtomicI32::from_ptr(&raw mut QueryCancelPending) };
    // A cancel request from before the input does not apply to it.
    let earlier_flag = cancel_flag.swap(0, Relaxed);
    drain::hold_session(socket);
    let result = wait_for_lease(socket);
    if cancel_flag.fetch_or(earlier_flag, Relaxed) != 0 {
        HAS_DEFERRED_CANCEL.set(true);
    }
    result
}

/// Must follow each parse analysis, and precede each plan and utility command.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn deliver_deferred_cancel() {
    if signal_deferred_cancel() {
        // SAFETY: as for this function.
        unsafe { crate::abi::ProcessInterrupts() };
    }
}

/// Repeats the signal of a deferred cancel request, and returns whether there was one.
pub fn signal_deferred_cancel() -> bool {
    // SAFETY: PostgreSQL's handler only sets flags and the latch.
    HAS_DEFERRED_CANCEL.take() && unsafe { libc::raise(libc::SIGINT) == 0 }
}

/// Waits until `byte_count` bytes of output may leave.
pub fn hold_output(socket: c_int, byte_count: usize) -> Result<(), SessionEnd> {
    early_release::wait_for_pending_commits(socket, byte_count)?;
    if let (Some(channel), Some(time)) = (get_channel(), UNVERIFIED_INPUT_TIME.get()) {
        wait_while_connected(socket, |timeout| {
            channel.wait_for_verification(time, timeout)
        })?;
    }
    // The lease comes last, because it can expire during the other waits.
    wait_for_lease(socket)?;
    UNVERIFIED_INPUT_TIME.set(None);
    HAS_CANCELLATION_ERROR.set(false);
    HAS_DEFERRED_CANCEL.set(false);
    cancellation::record_output();
    Ok(())
}

/// The quorum has accepted a record that was written after the latest input, which verifies the term.
pub fn record_durable_commit() {
    UNVERIFIED_INPUT_TIME.set(None);
}

pub fn record_message(message: &ErrorData) {
    if message.sqlerrcode == pack_sqlstate(*b"57014") {
        HAS_CANCELLATION_ERROR.set(true);
        crate::invalidations::record_interruption();
    }
}

fn wait_for_lease(socket: c_int) -> Result<(), SessionEnd> {
    get_channel().map_or(Ok(()), |channel| {
        wait_while_connected(socket, |timeout| channel.wait_for_lease(timeout))
    })
}

/// Calls `wait_once` with a timeout until it returns true.
pub fn wait_while_connected(
    socket: c_int,
    wait_once: impl Fn(Duration) -> bool,
) -> Result<(), SessionEnd> {
    let start = Instant::now();
    let (mut elapsed, mut check_time) = (Duration::ZERO, DISCONNECT_CHECK_INTERVAL);
    // An ordinary wait loses no reply, also if the client has closed its half of the connection.
    while !wait_once(check_time.saturating_sub(elapsed)) {
        if elapsed >= check_time {
            if is_terminated() || is_disconnected(socket) {
                return Err(SessionEnd::Closed);
            }
            if elapsed >= CANCELLATION_DELAY && is_cancelled(elapsed) {
                return Err(SessionEnd::Cancelled);
            }
            check_time = elapsed + DISCONNECT_CHECK_INTERVAL;
        }
        elapsed = start.elapsed();
    }
    Ok(())
}

pub fn is_terminated() -> bool {
    // SAFETY: a signal handler of this process sets the variable.
    unsafe { (&raw const ProcDiePending).read_volatile() != 0 }
}

fn is_cancel_pending() -> bool {
    // SAFETY: a signal handler of this process sets the variable.
    unsafe { (&raw const QueryCancelPending).read_volatile() != 0 }
}

/// PostgreSQL's timer runs neither before a statement nor while its last output is sent.
fn is_cancelled(wait_duration: Duration) -> bool {
    // SAFETY: the parameter exists, and its value is an integer in a static buffer.
    let setting =
        unsafe { CStr::from_ptr(GetConfigOption(c"statement_timeout".as_ptr(), false, false)) };
    let milliseconds = setting.to_str().map_or(0, |text| text.parse().unwrap_or(0));
    let has_timed_out = UNVERIFIED_INPUT_TIME.get().is_some()
        && (1..=wait_duration.as_millis()).contains(&milliseconds);
    has_timed_out || HAS_CANCELLATION_ERROR.get() || is_cancel_pending()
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
