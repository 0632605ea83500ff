//! Refuses the writes of clients on a read-only branch.
//!
//! A session can turn PostgreSQL's own read-only mode off, so these hooks turn it on again before
//! everything that checks it. **Invariant:** no client's transaction that has an ID commits.

use crate::abi::{self, *};
use crate::report::{Level, Report};
use commit_channel::READ_ONLY_VARIABLE;
use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
};

const WRITE: Report = Report {
    level: Level::Error,
    sqlstate: *b"25006",
    message: c"cannot commit a write on a read-only branch",
    hint: c"Work on a copy, or run `bunting branch unprotect`.",
};

/// `pg_notify`. A notification takes its transaction ID after the last callback that can abort.
const NOTIFY_FUNCTION_OID: Oid = 3036;

thread_local! {
    static NEXT_LOGIN_HOOK: Cell<ClientAuthentication_hook_type> = const { Cell::new(None) };
    static NEXT_START_HOOK: Cell<ExecutorStart_hook_type> = const { Cell::new(None) };
    static NEXT_UTILITY_HOOK: Cell<ProcessUtility_hook_type> = const { Cell::new(None) };
    static NEXT_ACCESS_HOOK: Cell<object_access_hook_type> = const { Cell::new(None) };
}

/// Must follow the installation of the shim's own authentication hook.
pub fn install_hooks() {
    if std::env::var_os(READ_ONLY_VARIABLE).is_some() {
        // SAFETY: the postmaster has one thread.
        unsafe {
            NEXT_LOGIN_HOOK.set(ClientAuthentication_hook);
            ClientAuthentication_hook = Some(restrict_session);
        }
    }
}

unsafe extern "C" fn restrict_session(port: *mut Port, status: c_int) {
    // SAFETY: PostgreSQL passes its `Port`, and a backend has one thread.
    unsafe {
        if let Some(hook) = NEXT_LOGIN_HOOK.get() {
            hook(port, status);
        }
        if status != STATUS_OK as c_int || crate::privileges::is_operator_socket((*port).sock) {
            return;
        }
        // These also become the values for RESET, which 15 allows in the middle of a statement.
        for name in [c"default_transaction_read_only", c"transaction_read_only"] {
            SetConfigOption(name.as_ptr(), c"on".as_ptr(), PGC_USERSET, PGC_S_OVERRIDE);
        }
        NEXT_START_HOOK.set(ExecutorStart_hook);
        ExecutorStart_hook = Some(start_executor);
        NEXT_UTILITY_HOOK.set(ProcessUtility_hook);
        ProcessUtility_hook = Some(process_utility);
        NEXT_ACCESS_HOOK.set(object_access_hook);
        object_access_hook = Some(check_object_access);
        RegisterXactCallback(Some(check_commit), std::ptr::null_mut());
    }
}

fn force_read_only_mode() {
    // SAFETY: a backend has one thread.
    unsafe { abi::XactReadOnly = true };
}

unsafe extern "C" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    force_read_only_mode();
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { NEXT_START_HOOK.get().unwrap_or(standard_ExecutorStart)(query, flags) }
}

unsafe extern "C" fn process_utility(
    statement: *mut PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: ProcessUtilityContext,
    parameters: ParamListInfo,
    environment: *mut QueryEnvironment,
    destination: *mut DestReceiver,
    completion: *mut QueryCompletion,
) {
    force_read_only_mode();
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if (*(*statement).utilityStmt).type_ == T_NotifyStmt {
            WRITE.raise_error();
        }
        NEXT_UTILITY_HOOK.get().unwrap_or(standard_ProcessUtility)(
            statement,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        );
    }
}

/// Covers a function that the client calls without a statement, such as `nextval`.
unsafe extern "C" fn check_object_access(
    access: ObjectAccessType,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    force_read_only_mode();
    // SAFETY: the arguments are PostgreSQL's, and this hook may raise an error.
    unsafe {
        if access == OAT_FUNCTION_EXECUTE && object == NOTIFY_FUNCTION_OID {
            WRITE.raise_error();
        }
        if let Some(hook) = NEXT_ACCESS_HOOK.get() {
            hook(access, catalog, object, column, argument);
        }
    }
}

/// The read-only mode permits `ANALYZE` and `VACUUM FULL`, and on 15 the functions of large objects.
unsafe extern "C" fn check_commit(event: XactEvent, _: *mut c_void) {
    // SAFETY: an error at this event aborts the transaction.
    unsafe {
        if event == XACT_EVENT_PRE_COMMIT && GetTopTransactionIdIfAny() != 0 {
            WRITE.raise_error();
        }
    }
}
