//! The hooks that tell which parts of a pooled session a request may change or use.

use super::{
    HANDOFF_SOCKET, NEXT_METHODS, functions, is_active, pins, plan_sources, put_message, settings,
    statements,
};
use crate::abi::*;
use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

thread_local! {
    static NEXT_LOGIN_HOOK: Cell<ClientAuthentication_hook_type> = const { Cell::new(None) };
    static NEXT_ANALYSIS_HOOK: Cell<post_parse_analyze_hook_type> = const { Cell::new(None) };
    static NEXT_UTILITY_HOOK: Cell<ProcessUtility_hook_type> = const { Cell::new(None) };
    static NEXT_ACCESS_HOOK: Cell<object_access_hook_type> = const { Cell::new(None) };
}

/// Must follow the installation of the shim's other authentication hooks.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    NEXT_LOGIN_HOOK.set(unsafe { ptr::replace(&raw mut ClientAuthentication_hook, Some(log_in)) });
}

unsafe extern "C" fn log_in(port: *mut Port, status: c_int) {
    // SAFETY: PostgreSQL passes its `Port`, and a backend has one thread.
    unsafe {
        if let Some(hook) = NEXT_LOGIN_HOOK.get() {
            hook(port, status);
        }
        if status != STATUS_OK as c_int || HANDOFF_SOCKET.get().is_none() {
            return;
        }
        // No undo may group the commits of several clients.
        crate::provenance::record_discard();
        settings::record_server_settings();
        plan_sources::save_first_source();
        functions::install_plugin();
        pins::install_seed_hook();
        NEXT_METHODS.set(PqCommMethods);
        PqCommMethods = Box::leak(Box::new(PQcommMethods {
            putmessage: Some(put_message),
            ..*PqCommMethods
        }));
        NEXT_ANALYSIS_HOOK.set(post_parse_analyze_hook);
        post_parse_analyze_hook = Some(finish_analysis);
        NEXT_UTILITY_HOOK.set(ProcessUtility_hook);
        ProcessUtility_hook = Some(process_utility);
        NEXT_ACCESS_HOOK.set(object_access_hook);
        object_access_hook = Some(check_object_access);
        RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
    }
}

/// PostgreSQL looks up the statement of an `EXECUTE` before it calls the hook of utility commands.
unsafe extern "C" fn finish_analysis(
    state: *mut ParseState,
    query: *mut Query,
    jumble: *mut JumbleState,
) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        statements::load_executed_statement((*query).utilityStmt);
        if let Some(hook) = NEXT_ANALYSIS_HOOK.get() {
            hook(state, query, jumble);
        }
    }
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
    // SAFETY: the arguments are PostgreSQL's, and a node starts with its tag.
    unsafe {
        let tree = (*statement).utilityStmt;
        if ![T_TransactionStmt, T_DeallocateStmt].contains(&(*tree).type_) {
            settings::record_possible_change();
        }
        pins::record_command(tree);
        let drops_all_statements = statements::prepare_command(tree);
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
        if drops_all_statements {
            statements::record_drop_of_all();
        }
    }
}

unsafe extern "C" fn check_object_access(
    access: ObjectAccessType,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        match (access, object) {
            (OAT_FUNCTION_EXECUTE, F_SET_CONFIG) => settings::record_possible_change(),
            (OAT_FUNCTION_EXECUTE, F_SETSEED) => pins::pin_permanently(),
            (OAT_FUNCTION_EXECUTE, F_PG_PREPARED_STATEMENT) => statements::load_all_statements(),
            _ => {}
        }
        if let Some(hook) = NEXT_ACCESS_HOOK.get() {
            hook(access, catalog, object, column, argument);
        }
    }
}

/// An extension's function can change a setting, as `set_limit` of pg_trgm does. PL/Perl and PL/Tcl keep
/// global variables in their interpreters, and `isn_weak` of PostgreSQL 15 sets one in its library.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn record_function_lookup(oid: Oid) {
    if !is_active() {
        return;
    }
    let cache = PROCOID as c_int;
    // SAFETY: the tuple is valid until its release, and these columns are never NULL.
    unsafe {
        let tuple = SearchSysCache1(cache, oid as Datum);
        if tuple.is_null() {
            return;
        }
        let get_column = |number| SysCacheGetAttr(cache, tuple, number as i16, &mut false);
        let language = get_column(Anum_pg_proc_prolang) as Oid;
        let name = CStr::from_ptr(get_column(Anum_pg_proc_proname) as *const _).to_bytes();
        let runs_block = name.ends_with(b"_inline_handler") && !name.starts_with(b"plpgsql");
        let sets_variable = name == b"isn_weak" && PG_MAJORVERSION_NUM < 18;
        ReleaseSysCache(tuple);
        if language == ClanguageId {
            settings::record_possible_change();
        }
        if language == ClanguageId && (runs_block || sets_variable)
            || language >= FirstNormalObjectId
                && CStr::from_ptr(get_language_name(language, false)) != c"plpgsql"
        {
            pins::pin_permanently();
        }
    }
}

extern "C" fn handle_transaction_event(event: XactEvent, _: *mut c_void) {
    // SAFETY: reads a variable of this process.
    if event == XACT_EVENT_PRE_COMMIT && unsafe { GetTopTransactionIdIfAny() } != 0 {
        pins::record_write();
    }
}
