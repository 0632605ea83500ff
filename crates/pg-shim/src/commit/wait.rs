//! Holds a committing transaction until its commit record is durable.
//!
//! PostgreSQL's wait for a synchronous standby is the only pause between the local flush of a
//! commit record and its visibility. The server is configured with a standby that never connects,
//! and this module completes the wait instead. It closes each way around that wait:
//!
//! | Way | Guard |
//! |---|---|
//! | A lower `synchronous_commit` | Overridden from pre-commit to the end of the transaction |
//! | No WAL before the commit record, as with unlogged tables | The transaction is marked as having written WAL |
//! | A transaction ID assigned after pre-commit, as for `NOTIFY` | The wait follows the release of its locks |
//! | Cancel, terminate or postmaster death during the wait | The wait ignores them |
//! | Cancel or terminate before the wait | The wait happens inside the warning that abandons it |
//! | Any other | The process aborts before it acknowledges the commit |
//!
//! [`early_release`] moves the wait of a contended commit behind the release of its locks.

use super::{
    cancellation, early_release, get_channel, get_waiter_index, output, pacing, row_waits, wal,
};
use crate::abi::{
    ErrorData, GetTopTransactionIdIfAny, MyLatch, MyProc, MyProcPort, RESOURCE_RELEASE_AFTER_LOCKS,
    RegisterResourceReleaseCallback, RegisterXactCallback, ResourceReleasePhase,
    SYNC_REP_WAIT_COMPLETE, SYNC_REP_WAITING, SyncRepCleanupAtProcExit, XACT_EVENT_ABORT,
    XACT_EVENT_COMMIT, XACT_EVENT_PRE_COMMIT, XLogFlush, XactEvent, XactLastCommitEnd,
    XactLastRecEnd, assign_synchronous_commit, emit_log_hook, synchronous_commit,
};
use std::{
    cell::Cell,
    ffi::{CStr, c_int, c_void},
    ptr,
    sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::Relaxed},
    time::Instant,
};

const SYNCHRONOUS_COMMIT_ON: c_int = crate::abi::SYNCHRONOUS_COMMIT_REMOTE_FLUSH as c_int;

/// The session's own `synchronous_commit` while it is overridden.
static SESSION_COMMIT_LEVEL: AtomicI32 = AtomicI32::new(SYNCHRONOUS_COMMIT_ON);
/// Whether the committing transaction had a transaction ID at pre-commit.
static MUST_BE_DURABLE: AtomicBool = AtomicBool::new(false);
/// The end of this process's commit record, from the commit event until its locks are released.
static COMMIT_LSN: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static WAIT_START: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread. The shim is the first preloaded library.
    unsafe {
        RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
        RegisterResourceReleaseCallback(Some(handle_resource_release), ptr::null_mut());
        emit_log_hook = Some(handle_log_message);
    }
}

/// Returns the position that this process waits for, if it is in `SyncRepWaitForLSN`.
fn get_awaited_lsn() -> Option<u64> {
    // SAFETY: `MyProc` is null or this process's entry, whose wait state no other process writes.
    let entry = unsafe { MyProc.as_ref()? };
    (entry.syncRepState == SYNC_REP_WAITING as c_int).then_some(entry.waitLSN)
}

fn wait_for_quorum(lsn: u64) {
    let channel = get_channel().expect("a server that waits for a quorum must have a channel");
    if MUST_BE_DURABLE.load(Relaxed) {
        channel.hold_visible_lsn(get_waiter_index(), Some(lsn - 1));
    }
    wal::publish_flushed();
    WAIT_START.set(Some(Instant::now()));
    // SAFETY: the process is inside `SyncRepWaitForLSN` and holds no lightweight lock.
    unsafe {
        // Leaving PostgreSQL's queue before the sleep spares a woken group a convoy on its lock.
        SyncRepCleanupAtProcExit();
        // On the log nodes' clocks, no session may see the commit before its timestamp.
        std::thread::sleep(channel.get_clock_lead());
        early_release::wait_for_commit(channel, GetTopTransactionIdIfAny(), lsn);
        (*MyProc).syncRepState = SYNC_REP_WAIT_COMPLETE as c_int;
    }
}

/// Every child of the postmaster sleeps here.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    descriptor: c_int,
    events: *mut libc::epoll_event,
    event_count_max: c_int,
    timeout: c_int,
) -> c_int {
    if get_channel().is_some() {
        if let Some(lsn) = get_awaited_lsn() {
            wait_for_quorum(lsn);
            // After `EINTR` the caller checks its latch. `SetLatch` would also send a signal.
            // SAFETY: a process that has a `PGPROC` has a latch.
            unsafe { (&raw mut (*MyLatch).is_set).write_volatile(1) };
            crate::symbols::set_errno(libc::EINTR);
            return -1;
        }
        // SAFETY: `MyProc` is null or this process's entry.
        if unsafe { MyProc.as_ref() }.is_some_and(|entry| !entry.waitLock.is_null()) {
            output::signal_deferred_cancel();
        }
        // A background process may wait for the page service to ingest what another one flushed.
        // SAFETY: reads two pointers of this process.
        let is_background = unsafe { MyProcPort.is_null() && !MyProc.is_null() };
        if is_background || wal::has_unpublished_writes() {
            wal::publish_flushed();
        }
    }
    crate::decoding::push_output();
    // SAFETY: the arguments are the caller's.
    let sleep = |timeout: c_int| unsafe {
        call_next!(epoll_wait(
            descriptor: c_int,
            events: *mut libc::epoll_event,
            event_count_max: c_int,
            timeout: c_int
        ) -> c_int)
    };
    let result = match get_channel() {
        Some(_) => row_waits::run_sleep(timeout, |timeout| cancellation::run_sleep(timeout, sleep)),
        None => sleep(timeout),
    };
    crate::invalidations::record_pending_cancel();
    result
}

/// PostgreSQL calls this for warnings because `log_min_messages` is fixed at `warning`.
unsafe extern "C" fn handle_log_message(message: *mut ErrorData) {
    // SAFETY: this is the log hook.
    unsafe {
        crate::collations::check_message(message);
        output::record_message(&*message);
        crate::server_log::redact_error(&mut *message);
    }
    let Some(lsn) = get_awaited_lsn() else { return };
    // SAFETY: PostgreSQL passes a valid message, whose function name is null or a C string.
    unsafe {
        // The handler of SIGQUIT also logs during the wait, and must go on to exit.
        let function_name = (*message).funcname;
        if !function_name.is_null() && CStr::from_ptr(function_name) == c"SyncRepWaitForLSN" {
            wait_for_quorum(lsn);
            (*message).output_to_server = false;
            (*message).output_to_client = false;
        }
    }
}

/// No code of the tenant runs between the pre-commit event and the commit record.
extern "C" fn handle_transaction_event(event: XactEvent, _argument: *mut c_void) {
    // SAFETY: reads and writes this process's own variables.
    unsafe {
        match event {
            XACT_EVENT_PRE_COMMIT => {
                row_waits::leave_queue();
                let has_xid = GetTopTransactionIdIfAny() != 0;
                MUST_BE_DURABLE.store(has_xid, Relaxed);
                // On the log nodes' clocks, the commit's timestamp must not precede its request.
                if has_xid && let Some(channel) = get_channel() {
                    let mut waited = std::time::Duration::ZERO;
                    while let lag = channel.get_clock_lag()
                        && lag > waited
                    {
                        std::thread::sleep(lag - waited);
                        waited = lag;
                    }
                    channel.record_clock_lead();
                    // No replica may show the commit before the other sessions see it.
                    channel.hold_visible_lsn(get_waiter_index(), Some(channel.get_published_lsn()));
                }
                // PostgreSQL commits asynchronously if this is zero. The commit record overwrites it.
                if has_xid && XactLastRecEnd == 0 {
                    XactLastRecEnd = 1;
                }
                let session_level = synchronous_commit;
                if session_level != SYNCHRONOUS_COMMIT_ON {
                    SESSION_COMMIT_LEVEL.store(session_level, Relaxed);
                    set_commit_level(SYNCHRONOUS_COMMIT_ON);
                }
            }
            XACT_EVENT_COMMIT | XACT_EVENT_ABORT => {
                if event == XACT_EVENT_COMMIT
                    && MUST_BE_DURABLE.load(Relaxed)
                    && !early_release::has_pending_commit()
                {
                    assert_durable(XactLastCommitEnd);
                }
                let has_commit_record =
                    event == XACT_EVENT_COMMIT && GetTopTransactionIdIfAny() != 0;
                if has_commit_record {
                    COMMIT_LSN.store(XactLastCommitEnd, Relaxed);
                } else if MUST_BE_DURABLE.swap(false, Relaxed)
                    && let Some(channel) = get_channel()
                {
                    channel.hold_visible_lsn(get_waiter_index(), None);
                }
                early_release::end_transaction(has_commit_record);
                pacing::end_transaction(has_commit_record);
                let session_level = SESSION_COMMIT_LEVEL.swap(SYNCHRONOUS_COMMIT_ON, Relaxed);
                if session_level != SYNCHRONOUS_COMMIT_ON {
                    set_commit_level(session_level);
                }
            }
            _ => {}
        }
    }
}

/// Keeps `CommitTransaction` from returning before its commit record is durable.
extern "C" fn handle_resource_release(
    phase: ResourceReleasePhase,
    _: bool,
    _: bool,
    _: *mut c_void,
) {
    if phase == RESOURCE_RELEASE_AFTER_LOCKS
        && let lsn @ 1.. = COMMIT_LSN.swap(0, Relaxed)
        && let Some(channel) = get_channel()
    {
        // PostgreSQL has sent the commit's invalidation messages by now.
        channel.hold_visible_lsn(get_waiter_index(), None);
        if !MUST_BE_DURABLE.swap(false, Relaxed) {
            // SAFETY: `lsn` is the end of a record, and the process holds no lightweight lock.
            unsafe { XLogFlush(lsn) };
            wal::publish_flushed();
        }
        channel.wait_until_durable(get_waiter_index(), lsn);
        if let Some(start) = WAIT_START.take() {
            // SAFETY: reads a variable of this process.
            channel.record_commit_wait(unsafe { crate::abi::MyProcPid } as u32, start.elapsed());
        }
        early_release::finish_commit();
        output::record_durable_commit();
    }
}

fn set_commit_level(level: c_int) {
    // SAFETY: this is how PostgreSQL itself assigns the parameter.
    unsafe {
        assign_synchronous_commit(level, ptr::null_mut());
        synchronous_commit = level;
    }
}

fn assert_durable(commit_lsn: u64) {
    let durable_lsn = get_channel().map_or(0, |channel| channel.get_durable_lsn());
    assert!(
        commit_lsn <= durable_lsn,
        "bunting: commit at {commit_lsn:X} bypassed the quorum wait; durable_lsn is {durable_lsn:X}"
    );
}
