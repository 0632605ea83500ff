//! The backend's side of `pool_protocol`: reports a pooled client's session, and replaces it by another.
//!
//! **Invariant:** at each `ReadyForQuery` outside a transaction, all state of the session is either
//! reported or pins the backend. A command removes all state of the previous session.
//!
//! No borrow of this module's state spans a call into PostgreSQL.

mod functions;
mod hooks;
mod input;
mod pins;
mod placeholders;
mod plan_sources;
mod settings;
mod statements;

use crate::abi::*;
use crate::report::Level;
use pool_protocol::{CONTROL_TYPE, Command, Disposition, Report, SessionState, encode_value};
use std::{
    cell::Cell,
    ffi::{c_char, c_int},
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    ptr,
};

pub use hooks::{install_hooks, record_function_lookup};
pub use input::read_input;

const FIRST_BLOCK_BYTES: usize = 8 << 10;
const BLOCK_BYTES_MAX: usize = 8 << 20;

const LOST_SESSION: crate::report::Report = crate::report::Report {
    level: Level::Fatal,
    sqlstate: *b"08006",
    message: c"terminating connection because the pool cannot restore its session",
    hint: c"The database was replaced, or the compute host stops. Connect again.",
};

thread_local! {
    /// Present in a backend of a pool.
    static HANDOFF_SOCKET: Cell<Option<RawFd>> = const { Cell::new(None) };
    /// Whether the login is complete.
    static IS_ACTIVE: Cell<bool> = const { Cell::new(false) };
    /// Parsing a statement or a setting again would repeat its notices.
    static DROPS_NOTICES: Cell<bool> = const { Cell::new(false) };
    static NEXT_METHODS: Cell<*const PQcommMethods> = const { Cell::new(ptr::null()) };
}

/// Commands bypass privilege checks, so only the host's handoff may cause this, and nothing that a client sends.
pub fn join_pool(handoff_socket: BorrowedFd) {
    HANDOFF_SOCKET.set(Some(handoff_socket.as_raw_fd()));
}

pub fn is_active() -> bool {
    IS_ACTIVE.get()
}

/// Runs `body` in a memory context of its own, without interrupts. An error ends the session.
unsafe fn run_guarded<T>(body: impl FnOnce() -> T) -> T {
    // SAFETY: a backend has one thread. With `ExitOnAnyError`, no error jumps over this frame.
    unsafe {
        let previous_exit = ptr::replace(&raw mut ExitOnAnyError, true);
        InterruptHoldoffCount += 1;
        let parent = CurrentMemoryContext;
        let name = c"pooled session".as_ptr();
        let context =
            AllocSetContextCreateInternal(parent, name, 0, FIRST_BLOCK_BYTES, BLOCK_BYTES_MAX);
        CurrentMemoryContext = context;
        let result = body();
        CurrentMemoryContext = parent;
        MemoryContextDelete(context);
        InterruptHoldoffCount -= 1;
        ExitOnAnyError = previous_exit;
        result
    }
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
unsafe fn run_transaction<T>(body: impl FnOnce() -> T) -> T {
    // SAFETY: as for this function.
    unsafe {
        let context = CurrentMemoryContext;
        StartTransactionCommand();
        let result = body();
        CommitTransactionCommand();
        CurrentMemoryContext = context;
        result
    }
}

fn drop_notices<T>(body: impl FnOnce() -> T) -> T {
    let previous = DROPS_NOTICES.replace(true);
    let result = body();
    DROPS_NOTICES.set(previous);
    result
}

unsafe fn end_lost_session() -> ! {
    // SAFETY: a fatal error exits the process.
    unsafe { LOST_SESSION.raise_error() };
    unreachable!("a fatal error must not return")
}

/// # Safety
///
/// Must run inside `run_guarded`, in an idle backend that is not pinned.
unsafe fn apply_command(command: Command) {
    // SAFETY: as for this function.
    unsafe {
        // A cursor that has failed pins nothing.
        PortalHashTableDeleteAll();
        // Functions' plans hold constants that were parsed with the previous session's settings and time.
        ResetPlanCache();
        functions::invalidate_called_functions();
        ResetSequenceCaches();
        crate::client::set_client_address(command.client_address);
        match command.session {
            SessionState::Start { parameters } => {
                statements::replace_statements(Vec::new());
                settings::start_session(&parameters);
            }
            SessionState::Resume {
                settings,
                statements,
            } => {
                statements::replace_statements(statements);
                drop_notices(|| settings::resume_session(settings));
            }
        }
    }
}

unsafe fn put_next_message(message_type: c_char, body: *const c_char, length: usize) -> c_int {
    // SAFETY: `hooks` has stored the previous methods, which are static.
    unsafe {
        let put_next = (*NEXT_METHODS.get()).putmessage;
        put_next.expect("putmessage must be set")(message_type, body, length)
    }
}

unsafe fn send_report(report: &Report) {
    let body = encode_value(report);
    // SAFETY: no message is being sent. After a failure, PostgreSQL ends the session.
    unsafe { put_next_message(CONTROL_TYPE as c_char, body.as_ptr().cast(), body.len()) };
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
unsafe fn report_session() {
    // SAFETY: as for this function.
    unsafe {
        let is_reported = settings::report_changes() & statements::report_changes();
        let disposition = if !is_reported || pins::is_pinned() {
            Disposition::Pinned
        } else {
            // The timer belongs to this session, and would end the next one.
            disable_timeout(IDLE_SESSION_TIMEOUT, false);
            if placeholders::has_too_many_hidden() || pins::has_created_function() {
                Disposition::Retired
            } else {
                Disposition::Reusable
            }
        };
        send_report(&Report::Idle {
            request_count: input::record_idle(),
            disposition,
        });
    }
}

unsafe extern "C" fn put_message(
    message_type: c_char,
    body: *const c_char,
    length: usize,
) -> c_int {
    // SAFETY: the arguments are PostgreSQL's, and the body of `ReadyForQuery` is the transaction's status.
    unsafe {
        match message_type as u8 {
            b'Z' if !IS_ACTIVE.replace(true) => settings::record_database_settings(),
            b'Z' if *body as u8 == b'I' => run_guarded(|| report_session()),
            b'N' if DROPS_NOTICES.get() => return 0,
            b'1' | b'3' if !statements::handle_completion() => return 0,
            _ => {}
        }
        put_next_message(message_type, body, length)
    }
}
