//! Holds each statement until the replica has every commit that was acknowledged before it arrived.

use super::catalog_changes::get_invalidation_count;
use crate::abi::*;
use crate::commit::{SessionEnd, get_channel, wait_while_connected};
use commit_channel::{ClockReading, PostgresEnd};
use read_protocol::Lease;
use std::{
    cell::Cell,
    ffi::{c_char, c_int},
    ptr,
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};
use types::{Lsn, Timestamp};

/// Bounds the delay of a signal that arrives just before a sleep.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(20);
/// How long a session with a recovery conflict may wait for its client to read, so as to fail with an error.
const BLOCKED_SEND_DURATION_MAX: Duration = Duration::from_millis(50);
/// Each reading renews the anchor of a client's clock, which expires after 4 s.
const CLOCK_READING_AGE_MAX: Duration = Duration::from_secs(1);
/// These messages take no snapshot. Replay may be waiting for the end of this session's transaction.
const EXEMPT_INPUTS: [&[u8]; 6] = [
    b"Q\0\0\0\x0aBEGIN\0",
    b"Q\0\0\0\x0bCOMMIT\0",
    b"Q\0\0\0\x0cCOMMIT;\0",
    b"Q\0\0\0\x0dROLLBACK\0",
    b"Q\0\0\0\x0eROLLBACK;\0",
    b"X\0\0\0\x04",
];
/// `CommandComplete`, `PortalSuspended` and `ReadyForQuery`. One of them precedes each later statement.
const STATEMENT_END_TYPES: &[u8] = b"CsZ";

static mut MAX_STALENESS_MILLISECONDS: c_int = 0;

thread_local! {
    /// When the latest input arrived, and the staleness that is awaited for it.
    static LATEST_INPUT: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
    static ACCEPTED_INVALIDATION_COUNT: Cell<u64> = const { Cell::new(0) };
    static NEXT_METHODS: Cell<*const PQcommMethods> = const { Cell::new(ptr::null()) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_METHODS.set(PqCommMethods);
        PqCommMethods = Box::leak(Box::new(PQcommMethods {
            putmessage: Some(put_message),
            ..*PqCommMethods
        }));
    }
}

fn get_staleness() -> Duration {
    // SAFETY: the process has one thread.
    Duration::from_millis(unsafe { MAX_STALENESS_MILLISECONDS } as u64)
}

pub fn define_settings() {
    // SAFETY: the strings and the variable are static.
    unsafe {
        DefineCustomIntVariable(
            c"bunting.max_staleness".as_ptr(),
            c"On a read replica, how long before a read a commit may be that it does not see."
                .as_ptr(),
            ptr::null(),
            &raw mut MAX_STALENESS_MILLISECONDS,
            0,
            0,
            c_int::MAX,
            PGC_USERSET,
            GUC_UNIT_MS as c_int,
            None,
            None,
            None,
        );
    }
}

/// Returns for how long after `reading` the replayed log satisfies the session's staleness, on the log nodes' clocks.
fn find_remaining_staleness(reading: ClockReading) -> Option<Duration> {
    let replayed_clock = super::get_follower()?.replayed_clock.load(SeqCst);
    let age = Timestamp(reading.highest_clock).duration_since(Timestamp(replayed_clock));
    get_staleness().checked_sub(age).filter(|it| !it.is_zero())
}

/// A request that was sent within this lease needs no further log. Its duration is zero if there is none.
pub fn get_staleness_lease(channel: &PostgresEnd) -> Lease {
    let reading = channel.get_clock_reading();
    Lease {
        requested_at: reading.started_at,
        duration: find_remaining_staleness(reading).unwrap_or_default(),
        clock_lag_nanoseconds: reading.lag_nanoseconds,
    }
}

/// `input` has just arrived. A recovery conflict ends the session here, as it ends an idle one.
/// `is_within_lease` says that the client's clock puts it within the lease of [`get_staleness_lease`].
pub fn wait_for_read_index(
    socket: c_int,
    input: &[u8],
    is_within_lease: bool,
) -> Result<(), SessionEnd> {
    // Before the first read index, only the host's own checks connect.
    let has_clients = super::get_follower().is_some_and(|it| it.read_index.load(SeqCst) != 0);
    if !has_clients || EXEMPT_INPUTS.contains(&input) {
        LATEST_INPUT.take();
        return Ok(());
    }
    let now = Duration::from_nanos(commit_channel::get_boot_time_nanoseconds());
    wait_for_replay(socket, now, is_within_lease)?;
    LATEST_INPUT.set((now, get_staleness()));
    // A transaction accepts invalidations only at its start and with each new lock. `secure_read` checks
    // this flag when `recv` has returned.
    let count = get_invalidation_count();
    super::dropped_indexes::record_input(count);
    // SAFETY: only this process and its signal handlers use these variables.
    unsafe {
        if IsTransactionOrTransactionBlock() && ACCEPTED_INVALIDATION_COUNT.replace(count) != count
        {
            (&raw mut catchupInterruptPending).write_volatile(1);
        }
    }
    Ok(())
}

/// One input can hold many statements. If one of them lowers the staleness, the next needs another wait.
unsafe extern "C" fn put_message(
    message_type: c_char,
    body: *const c_char,
    length: usize,
) -> c_int {
    let (arrival_time, awaited_staleness) = LATEST_INPUT.get();
    // SAFETY: the arguments are PostgreSQL's, and no value with a destructor is live.
    unsafe {
        if get_staleness() < awaited_staleness
            && STATEMENT_END_TYPES.contains(&(message_type as u8))
            && let Some(socket) = get_client_socket()
        {
            // Outside a transaction, the session delays no redo, and its statement can no longer fail.
            let is_in_transaction = IsTransactionState();
            QueryCancelHoldoffCount += u32::from(!is_in_transaction);
            if wait_for_replay(socket, arrival_time, false).is_err() {
                crate::client::end_cancelled_session();
            }
            QueryCancelHoldoffCount -= u32::from(!is_in_transaction);
            LATEST_INPUT.set((arrival_time, get_staleness()));
            if is_in_transaction {
                AcceptInvalidationMessages();
            }
        }
        let put_next = (*NEXT_METHODS.get()).putmessage;
        put_next.expect("putmessage must be set")(message_type, body, length)
    }
}

/// Must precede each `send`. PostgreSQL cancels no statement that waits for its client to read, and sends a
/// cancellation's error before it releases the locks. So redo would wait for that client.
pub fn end_blocked_conflict(socket: c_int) -> Result<(), SessionEnd> {
    // SAFETY: reads this process's state.
    let has_conflict = super::get_follower().is_some()
        && unsafe {
            (&raw const InterruptPending).read_volatile() != 0
                && MyProc.as_ref().is_some_and(|entry| {
                    entry.recoveryConflictPending || HoldingBufferPinThatDelaysRecovery()
                })
        };
    if !has_conflict {
        return Ok(());
    }
    let mut request = libc::pollfd {
        fd: socket,
        events: libc::POLLOUT,
        revents: 0,
    };
    // Redo repeats its signal every 5 ms, which interrupts each poll.
    let start = std::time::Instant::now();
    // SAFETY: `request` is one valid entry.
    while unsafe { libc::poll(&mut request, 1, 1) } <= 0 {
        if start.elapsed() >= BLOCKED_SEND_DURATION_MAX {
            return Err(SessionEnd::Closed);
        }
    }
    Ok(())
}

/// Waits for the commits that the current staleness requires for input that arrived at `arrival_time`.
///
/// Raises an error for a cancellation, unless PostgreSQL holds those off, as it does while it reads a command.
fn wait_for_replay(
    socket: c_int,
    arrival_time: Duration,
    is_within_lease: bool,
) -> Result<(), SessionEnd> {
    let (Some(follower), Some(channel)) = (super::get_follower(), get_channel()) else {
        return Ok(());
    };
    let staleness = get_staleness();
    // The host stores a read index before its times, so the index covers those times.
    let load_round = || {
        let time = channel.get_verified_time();
        let clock = follower.read_index_clock.load(SeqCst);
        (time, clock, Lsn(follower.read_index.load(SeqCst)))
    };
    if !staleness.is_zero() {
        // This machine may have been frozen together with its clock, so another's must confirm the bound.
        if is_within_lease {
            let age_max = (staleness / 8).min(CLOCK_READING_AGE_MAX);
            channel.request_clock_reading(arrival_time.saturating_sub(age_max));
        } else {
            wait_interruptibly(socket, |timeout| {
                channel.wait_for_clock_reading(arrival_time, timeout)
            })?;
        }
        // A round that starts early keeps a busy session from ever waiting for replay.
        channel.request_verification(arrival_time.saturating_sub(staleness / 2));
        let (time, clock, index) = load_round();
        if follower.get_replayed_lsn() >= index {
            follower.replayed_time.fetch_max(time, SeqCst);
            follower.replayed_clock.store(clock, SeqCst);
        }
        let oldest_time = arrival_time.saturating_sub(staleness);
        if follower.replayed_time.load(SeqCst) > oldest_time.as_nanos() as u64
            && (is_within_lease || find_remaining_staleness(channel.get_clock_reading()).is_some())
        {
            return Ok(());
        }
    }
    let index = Cell::new(None);
    wait_interruptibly(socket, |timeout| {
        if index.get().is_none() && channel.wait_for_verification(arrival_time, timeout) {
            index.set(Some(load_round().2));
        }
        index
            .get()
            .is_some_and(|index| follower.wait_for_replay(index, timeout))
    })
}

fn wait_interruptibly(
    socket: c_int,
    wait_once: impl Fn(Duration) -> bool,
) -> Result<(), SessionEnd> {
    wait_while_connected(socket, |timeout| {
        // SAFETY: no value with a destructor is live.
        unsafe {
            if (&raw const InterruptPending).read_volatile() != 0 {
                ProcessInterrupts();
            }
        }
        wait_once(timeout.min(SLEEP_DURATION_MAX))
    })
}
