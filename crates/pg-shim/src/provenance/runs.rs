//! Divides the session's commits into runs, and chooses the form of each record.

use super::{ProcessLocal, copy_text};
use crate::abi::*;
use provenance::{
    ACTION_COMMIT_COUNT_MAX, Effects, FullRecord, IDLE_TIME_MAX, Run, SHORT_DISTANCE_BYTES_MAX,
    Session, ShortRecord,
};
use std::cell::Cell;
use std::ffi::CStr;
use std::time::Instant;

/// From 1970 to PostgreSQL's epoch.
const EPOCH_MICROSECONDS: i64 = 946_684_800_000_000;
/// A short record refers to a full one of at most this age, so that cleanup removes both together.
const FULL_RECORD_MICROSECONDS_MAX: i64 = 60_000_000;

struct OpenRun {
    run: Run,
    commit_count: u64,
    previous_commit_lsn: Option<u64>,
    is_action: bool,
    /// The end and the time of the last full record.
    full_record: Option<(u64, i64)>,
}

/// The record of the committing transaction.
#[derive(Clone, Copy)]
struct PendingRecord {
    is_in_action: bool,
    /// Present for a full record.
    time: Option<i64>,
}

#[derive(Default)]
struct State {
    session: Option<Session>,
    is_reused: bool,
    run_count: u64,
    open_run: Option<OpenRun>,
    pending: Option<PendingRecord>,
}

static STATE: ProcessLocal<State> = ProcessLocal::new();

thread_local! {
    static CLIENT_WAIT_START: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The next commit continues the open run.
    static IS_RUN_ACTIVE: Cell<bool> = const { Cell::new(false) };
}

/// Precedes each attempt to read from the client.
pub fn begin_client_wait() {
    // SAFETY: reads a variable of this process.
    let is_timed = || IS_RUN_ACTIVE.get() && unsafe { GetTopTransactionIdIfAny() } == 0;
    if CLIENT_WAIT_START.get().is_none() && is_timed() {
        CLIENT_WAIT_START.set(Some(Instant::now()));
    }
}

/// Follows each read that returned input.
pub fn end_client_wait() {
    if (CLIENT_WAIT_START.take()).is_some_and(|start| start.elapsed() > IDLE_TIME_MAX) {
        IS_RUN_ACTIVE.set(false);
    }
}

/// A pooler resets a session in this way before it serves another client.
pub fn record_discard() {
    IS_RUN_ACTIVE.set(false);
    STATE.with_borrow_mut(|state| state.is_reused = true);
}

/// # Safety
///
/// Must run in a process that is connected to a database.
unsafe fn describe_session() -> Session {
    let mut id = [0; 8];
    let byte_count = rustix::rand::getrandom(&mut id, rustix::rand::GetRandomFlags::empty());
    assert_eq!(byte_count, Ok(id.len()), "getrandom must fill a session ID");
    // SAFETY: as for this function.
    unsafe {
        let role = MyProcPort.as_ref().map(|port| copy_text(port.user_name));
        Session {
            id: u64::from_le_bytes(id),
            database_oid: MyDatabaseId,
            role: role.unwrap_or_default(),
            application_name: copy_text(application_name),
            is_reused: false,
        }
    }
}

/// Replaces `buffer` by the record of the committing transaction.
///
/// # Safety
///
/// Must run at the pre-commit event.
pub unsafe fn encode_record(effects: Effects, buffer: &mut Vec<u8>) {
    // SAFETY: these raise no error. PostgreSQL keeps `application_name` in ASCII.
    let (time, start_time, name, last_lsn) = unsafe {
        (
            GetCurrentTimestamp() + EPOCH_MICROSECONDS,
            GetCurrentTransactionStartTimestamp() + EPOCH_MICROSECONDS,
            CStr::from_ptr(application_name),
            crate::commit::wal::get_recent_lsn(),
        )
    };
    let duration_milliseconds = ((time - start_time) / 1000).clamp(0, u32::MAX.into()) as u32;
    STATE.with_borrow_mut(|state| {
        // SAFETY: only such a process commits.
        let session = (state.session).get_or_insert_with(|| unsafe { describe_session() });
        if session.application_name.as_bytes() != name.to_bytes() {
            session.application_name = name.to_string_lossy().into_owned();
            (state.open_run, state.is_reused) = (None, true);
        }
        session.is_reused = state.is_reused;
        if !IS_RUN_ACTIVE.replace(true) {
            state.open_run = None;
        }
        let open = state.open_run.get_or_insert_with(|| {
            let index = state.run_count;
            state.run_count += 1;
            OpenRun {
                run: Run { index, start_time },
                commit_count: 0,
                previous_commit_lsn: None,
                is_action: false,
                full_record: None,
            }
        });
        let is_in_action = open.is_action || effects.has_ddl || effects.has_bookkeeping_write;
        // Ingest indexes an action's commits up to the first one that exceeds the limit.
        let is_indexed = is_in_action && open.commit_count <= ACTION_COMMIT_COUNT_MAX;
        let is_near = |lsn: u64| last_lsn.saturating_sub(lsn) < SHORT_DISTANCE_BYTES_MAX / 2;
        let reference = open.full_record.filter(|&(lsn, record_time)| {
            (0..FULL_RECORD_MICROSECONDS_MAX).contains(&(time - record_time))
                && is_near(lsn)
                && open.previous_commit_lsn.is_none_or(is_near)
                && !is_indexed
                && effects == Effects::default()
        });
        state.pending = Some(PendingRecord {
            is_in_action,
            time: reference.is_none().then_some(time),
        });
        let Some((full_record_lsn, _)) = reference else {
            let record = FullRecord {
                session: session.clone(),
                run: open.run,
                commit_index: open.commit_count,
                previous_commit_lsn: open.previous_commit_lsn,
                start_time,
                duration_milliseconds,
                is_in_action,
                effects,
            };
            return *buffer = record.encode();
        };
        let record = ShortRecord {
            full_record_lsn,
            previous_commit_lsn: open.previous_commit_lsn,
            duration_milliseconds,
        };
        buffer.clear();
        buffer.extend(record.encode());
    });
}

/// `end_lsn` is that of the record from `encode_record`. It stays in the log if the commit fails.
pub fn record_position(end_lsn: u64) {
    STATE.with_borrow_mut(|state| {
        if let (Some(open), Some(pending)) = (&mut state.open_run, state.pending)
            && let Some(time) = pending.time
        {
            open.full_record = Some((end_lsn, time));
        }
    });
}

/// `commit_lsn` is `None` after an abort.
pub fn end_transaction(commit_lsn: Option<u64>) {
    STATE.with_borrow_mut(|state| {
        if let (Some(pending), Some(open)) = (state.pending.take(), &mut state.open_run)
            && commit_lsn.is_some()
        {
            open.commit_count += 1;
            open.previous_commit_lsn = commit_lsn;
            open.is_action = pending.is_in_action;
        }
    });
}
