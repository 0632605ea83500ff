//! The conditions under which a backend may exchange bytes with its client.
//!
//! A lease that is valid after some output was computed proves that no successor had started by
//! then. The same check on input keeps a superseded writer from starting any work.
//!
//! A lease outlasts its duration if the machine is frozen together with its clock. So a reply also
//! needs evidence from another machine, as `read_protocol` decides.

use super::{
    cancellation::{self, CANCELLATION_DELAY},
    drain, early_release, get_channel, row_waits,
};
use crate::abi::{
    ErrorData, GetConfigOption, NodeTag, ProcDiePending, QueryCancelPending, T_DiscardStmt,
    T_TransactionStmt, T_VariableSetStmt,
};
use crate::report::pack_sqlstate;
use commit_channel::PostgresEnd;
use read_protocol::{ClientClock, Lease, Session, TcpTimestamp};
use std::{
    cell::{Cell, RefCell},
    ffi::{CStr, c_int},
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    time::{Duration, Instant},
};

const DISCONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// These end at once in PostgreSQL, so clients pipeline statements that depend on their success. pgJDBC
/// does so after `BEGIN`, and after `SAVEPOINT`, whose failure makes it roll back to the previous one.
const EXEMPT_COMMANDS: [NodeTag; 3] = [T_TransactionStmt, T_VariableSetStmt, T_DiscardStmt];

thread_local! {
    static PROCESS_ID: u32 = std::process::id();
    static SESSION: RefCell<Session> = const { RefCell::new(Session::INITIAL) };
    static CLIENT_CLOCK: RefCell<ClientClock> = RefCell::default();
    /// Whether neither output nor a commit has followed the latest input.
    static IS_INPUT_UNANSWERED: Cell<bool> = const { Cell::new(false) };
    /// Whether a cancellation has raised an error since the latest transfer.
    static HAS_CANCELLATION_ERROR: Cell<bool> = const { Cell::new(false) };
    /// Whether a cancel request arrived while input was held. PostgreSQL discards such a request.
    static HAS_DEFERRED_CANCEL: Cell<bool> = const { Cell::new(false) };
    /// Whether an exempt command has left such a request to the next pipelined statement. Output does not clear it.
    static HAS_POSTPONED_CANCEL: Cell<bool> = const { Cell::new(false) };
    /// Whether the socket had more input at the end of the hold in which the request arrived.
    static HAS_PIPELINED_INPUT: Cell<bool> = const { Cell::new(false) };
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

#[derive(Clone, Copy)]
pub struct InputOrigin {
    pub timestamp: Option<TcpTimestamp>,
    /// Whether the client is known to be on a machine without a part in this session.
    pub is_remote: bool,
}

fn get_boot_time() -> Duration {
    Duration::from_nanos(commit_channel::get_boot_time_nanoseconds())
}

fn get_lease(channel: &PostgresEnd, is_client_remote: bool) -> Lease {
    match crate::replica::get_follower() {
        Some(_) => crate::replica::get_staleness_lease(channel),
        None => channel.get_lease(is_client_remote),
    }
}

/// Returns whether the client's clock puts `input` within the lease.
fn record_input(input: &[u8], origin: InputOrigin) -> bool {
    let Some(channel) = get_channel() else {
        return false;
    };
    IS_INPUT_UNANSWERED.set(true);
    channel.record_request(PROCESS_ID.with(|id| *id));
    let (now, lease) = (get_boot_time(), get_lease(channel, origin.is_remote));
    let is_within_lease = CLIENT_CLOCK
        .with_borrow_mut(|clock| clock.check_input(origin.timestamp, now, lease))
        && channel.is_client_clock_trusted();
    if crate::replica::get_follower().is_some() {
        return is_within_lease && origin.is_remote && !lease.duration.is_zero();
    }
    if SESSION.with_borrow_mut(|session| session.record_input(input, now, is_within_lease)) {
        channel.request_verification(now);
    }
    is_within_lease
}

/// Waits until `input`, which has just arrived, may be processed.
pub fn hold_input(socket: c_int, input: &[u8], origin: InputOrigin) -> Result<(), SessionEnd> {
    crate::invalidations::record_current_caches();
    let is_within_lease = record_input(input, origin);
    cancellation::clear_cancellation();
    crate::decoding::select_candidate(input);
    // SAFETY: only this process and its signal handlers use the variable.
    let cancel_flag = unsafe { AtomicI32::from_ptr(&raw mut QueryCancelPending) };
    // A cancel request from before the input does not apply to it.
    let earlier_flag = cancel_flag.swap(0, Relaxed);
    // Outside a transaction, a backend of a pool may have got another client.
    // SAFETY: reads a variable of this process.
    if !(HAS_PIPELINED_INPUT.take() && unsafe { crate::abi::IsTransactionOrTransactionBlock() }) {
        HAS_POSTPONED_CANCEL.set(false);
    }
    row_waits::admit_transaction();
    drain::hold_session(socket);
    let result = wait_for_lease(socket)
        .and_then(|()| crate::replica::wait_for_read_index(socket, input, is_within_lease));
    if cancel_flag.fetch_or(earlier_flag, Relaxed) != 0 {
        HAS_DEFERRED_CANCEL.set(true);
        HAS_PIPELINED_INPUT.set(has_event(socket, libc::POLLIN));
    }
    result
}

/// Must follow each parse analysis, and precede each plan and utility command.
///
/// A command of `EXEMPT_COMMANDS` leaves the request to the next statement.
///
/// # Safety
///
/// `command` must be null or the parse tree of a utility command. May raise a PostgreSQL error.
pub unsafe fn deliver_deferred_cancel(command: *mut crate::abi::Node) {
    // A pipelined statement starts without new input.
    cancellation::clear_cancellation();
    // SAFETY: as for this function.
    let is_exempt =
        || unsafe { command.as_ref() }.is_some_and(|it| EXEMPT_COMMANDS.contains(&it.type_));
    if (HAS_DEFERRED_CANCEL.get() || HAS_POSTPONED_CANCEL.get()) && is_exempt() {
        HAS_DEFERRED_CANCEL.set(false);
        HAS_POSTPONED_CANCEL.set(true);
    } else if signal_deferred_cancel() {
        // SAFETY: as for this function.
        unsafe { crate::abi::ProcessInterrupts() };
    }
}

/// Repeats the signal of a deferred cancel request, and returns whether there was one.
pub fn signal_deferred_cancel() -> bool {
    let has_request = HAS_DEFERRED_CANCEL.take() | HAS_POSTPONED_CANCEL.take();
    // SAFETY: PostgreSQL's handler only sets flags and the latch.
    has_request && unsafe { libc::raise(libc::SIGINT) == 0 }
}

/// Waits until `output` may leave.
pub fn hold_output(socket: c_int, output: &[u8]) -> Result<(), SessionEnd> {
    if crate::decoding::is_streaming() {
        crate::decoding::batch_output(socket);
        return wait_for_lease(socket);
    }
    crate::decoding::hold_output(socket)?;
    crate::replica::end_blocked_conflict(socket)?;
    early_release::wait_for_pending_commits(socket, output.len())?;
    let awaited_time = SESSION.with_borrow(|session| session.get_awaited_time(output));
    if let (Some(channel), Some(time)) = (get_channel(), awaited_time) {
        channel.record_verified_request(PROCESS_ID.with(|id| *id));
        wait_while_connected(socket, |timeout| {
            channel.wait_for_verification(time, timeout)
        })?;
    }
    // The lease comes last, because it can expire during the other waits.
    wait_for_lease(socket)?;
    SESSION.with_borrow_mut(|session| session.record_output(output));
    if let Some(channel) = get_channel() {
        let lag_nanoseconds = get_lease(channel, true).clock_lag_nanoseconds;
        CLIENT_CLOCK.with_borrow_mut(|clock| clock.record_reply(get_boot_time(), lag_nanoseconds));
    }
    IS_INPUT_UNANSWERED.set(false);
    HAS_CANCELLATION_ERROR.set(false);
    HAS_DEFERRED_CANCEL.set(false);
    cancellation::record_output();
    Ok(())
}

pub fn record_durable_commit() {
    SESSION.with_borrow_mut(Session::record_commit);
    IS_INPUT_UNANSWERED.set(false);
}

pub fn record_message(message: &ErrorData) {
    if message.sqlerrcode == pack_sqlstate(*b"57014") {
        HAS_CANCELLATION_ERROR.set(true);
        super::cancellation::record_cancellation();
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
            if is_terminated() || has_event(socket, libc::POLLRDHUP) {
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
    let has_timed_out =
        IS_INPUT_UNANSWERED.get() && (1..=wait_duration.as_millis()).contains(&milliseconds);
    has_timed_out
        || HAS_CANCELLATION_ERROR.get()
        || HAS_POSTPONED_CANCEL.get()
        || is_cancel_pending()
}

fn has_event(socket: c_int, events: libc::c_short) -> bool {
    let mut request = libc::pollfd {
        fd: socket,
        events,
        revents: 0,
    };
    // SAFETY: `request` is one valid entry.
    unsafe { libc::poll(&mut request, 1, 0) > 0 }
}
