//! Confines the tenant-defined expressions that a service session or a confined transaction evaluates:
//! constraints, index expressions, defaults and casts.
//!
//! **Invariant:** a tenant's function runs with its owner's privileges and cannot write. A built-in
//! function that reaches other data than its arguments runs only in a statement that the controller
//! has marked as free of such expressions.

use crate::abi::{Datum, FmgrHookEventType, FmgrInfo, ObjectAccessType, Oid};
use crate::confined_transactions::{Mode, get_mode, has_setting};
use crate::report::{Level, Report};
use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use types::names::TRUSTED_STATEMENT_PREFIX;

/// These run SQL, reach large objects or other sessions, or change the session's state.
const RESTRICTED_NAME_PREFIXES: &[&str] = &[
    "_postgis_index_extent",
    "_postgis_stats",
    "connectby",
    "crosstab",
    "cursor_to_xml",
    "database_to_xml",
    "lo_",
    "loread",
    "lowrite",
    "pg_cancel_backend",
    "pg_clear_",
    "pg_notify",
    "pg_restore_",
    "pg_stat_get_activity",
    "pg_stat_get_backend_",
    "pg_stat_statements",
    "pg_terminate_backend",
    "query_to_xml",
    "schema_to_xml",
    "set_config",
    "setval",
    "st_estimatedextent",
    "st_fromflatgeobuftotable",
    "table_to_xml",
    "ts_rewrite",
    "ts_stat",
];

/// These check the current user's privileges, so they are restricted only while that is the service role.
const SEQUENCE_FUNCTION_NAMES: [&[u8]; 5] = [
    b"currval",
    b"lastval",
    b"nextval",
    b"pg_get_sequence_data",
    b"pg_sequence_last_value",
];

const RESTRICTED_FUNCTION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"an expression cannot call this built-in function during an undo",
    hint: c"Remove the call from constraints and defaults.",
};

/// What the outermost call of a tenant's function has replaced.
#[derive(Clone, Copy)]
struct CallerState {
    /// `None` for a `SECURITY DEFINER` function, after which PostgreSQL restores both itself.
    user_and_context: Option<(Oid, c_int)>,
    is_read_only: bool,
}

thread_local! {
    static CALL_DEPTH: Cell<usize> = const { Cell::new(0) };
    static CALLER_STATE: Cell<Option<CallerState>> = const { Cell::new(None) };
    static NEXT_ACCESS_HOOK: Cell<crate::abi::object_access_hook_type> = const { Cell::new(None) };
}

struct Function {
    owner: Oid,
    /// False for a built-in function and for a member of a trusted extension.
    is_tenant_defined: bool,
    is_security_definer: bool,
    has_restricted_name: bool,
    accesses_sequence: bool,
}

/// # Safety
///
/// Must run in a backend, outside any function.
pub unsafe fn install_hooks() {
    // SAFETY: a backend has one thread.
    unsafe {
        crate::abi::needs_fmgr_hook = Some(check_function_lookup);
        crate::abi::fmgr_hook = Some(switch_user);
        NEXT_ACCESS_HOOK.set(crate::abi::object_access_hook);
        crate::abi::object_access_hook = Some(check_function_call);
    }
}

/// # Safety
///
/// Must follow `install_hooks`, outside any function.
pub unsafe fn remove_hooks() {
    // SAFETY: a backend has one thread.
    unsafe {
        crate::abi::needs_fmgr_hook = Some(crate::extensions::check_function_version);
        crate::abi::fmgr_hook = None;
        crate::abi::object_access_hook = NEXT_ACCESS_HOOK.take();
    }
}

unsafe extern "C" fn check_function_lookup(oid: Oid) -> bool {
    // SAFETY: PostgreSQL calls this while it looks the function up.
    unsafe { crate::extensions::check_function_version(oid) || is_tenant_function(oid) }
}

pub fn is_inside_function() -> bool {
    CALL_DEPTH.get() > 0
}

/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
unsafe fn find_function(oid: Oid) -> Option<Function> {
    let cache = crate::abi::PROCOID as c_int;
    // SAFETY: the tuple is valid until its release, and these columns are never NULL.
    unsafe {
        let tuple = crate::abi::SearchSysCache1(cache, oid as Datum);
        if tuple.is_null() {
            return None;
        }
        let get_column =
            |number| crate::abi::SysCacheGetAttr(cache, tuple, number as i16, &mut false);
        let name =
            CStr::from_ptr(get_column(crate::abi::Anum_pg_proc_proname) as *const _).to_bytes();
        let has_restricted_name = RESTRICTED_NAME_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix.as_bytes()));
        let accesses_sequence = SEQUENCE_FUNCTION_NAMES.contains(&name);
        let owner = get_column(crate::abi::Anum_pg_proc_proowner) as Oid;
        let is_security_definer = get_column(crate::abi::Anum_pg_proc_prosecdef) != 0;
        crate::abi::ReleaseSysCache(tuple);
        Some(Function {
            owner,
            is_tenant_defined: !crate::abi::superuser_arg(owner),
            is_security_definer,
            has_restricted_name,
            accesses_sequence,
        })
    }
}

/// Returns whether an extension's function builds statements from its arguments, as PostGIS's do.
///
/// # Safety
///
/// As for `find_function`. The function must exist.
unsafe fn has_dynamic_sql(oid: Oid) -> bool {
    use crate::abi::*;
    // SAFETY: the tuple is valid until its release, and `prosrc` is never NULL.
    unsafe {
        if oid < FirstNormalObjectId {
            return false;
        }
        let (cache, column) = (PROCOID as c_int, Anum_pg_proc_prosrc as i16);
        let tuple = SearchSysCache1(cache, oid as Datum);
        let source = text_to_cstring(SysCacheGetAttr(cache, tuple, column, &mut false) as *const _);
        let mut words = CStr::from_ptr(source)
            .to_bytes()
            .split(|byte| !byte.is_ascii_alphabetic());
        let has_execute = words.any(|word| word.eq_ignore_ascii_case(b"execute"));
        pfree(source.cast());
        ReleaseSysCache(tuple);
        has_execute && getExtensionOfObject(ProcedureRelationId, oid) != 0
    }
}

/// PostgreSQL does not inline such a function, and calls `switch_user` around it.
pub unsafe extern "C" fn is_tenant_function(oid: Oid) -> bool {
    // SAFETY: PostgreSQL calls this while it looks the function up.
    unsafe { find_function(oid) }.is_some_and(|function| function.is_tenant_defined)
}

unsafe extern "C" fn switch_user(event: FmgrHookEventType, info: *mut FmgrInfo, _: *mut Datum) {
    let (depth, is_start) = (CALL_DEPTH.get(), event == crate::abi::FHET_START);
    // SAFETY: PostgreSQL passes the called function, and follows each start with an end or an abort.
    unsafe {
        if is_start && depth == 0 {
            enter_function((*info).fn_oid);
        } else if !is_start
            && depth == 1
            && let Some(state) = CALLER_STATE.take()
        {
            crate::abi::XactReadOnly = state.is_read_only;
            if let Some((user, context)) = state.user_and_context {
                // Without a context, `user` may come from the function's `SET role` clause, which has ended.
                let user = if context == 0 {
                    crate::abi::GetOuterUserId()
                } else {
                    user
                };
                crate::abi::SetUserIdAndSecContext(user, context);
            }
        }
    }
    CALL_DEPTH.set(if is_start { depth + 1 } else { depth - 1 });
}

/// # Safety
///
/// As for `find_function`.
unsafe fn enter_function(oid: Oid) {
    // SAFETY: as for this function.
    unsafe {
        let Some(function) = find_function(oid) else {
            return RESTRICTED_FUNCTION.raise_error();
        };
        let (mut user, mut context) = (0, 0);
        crate::abi::GetUserIdAndSecContext(&mut user, &mut context);
        CALLER_STATE.set(Some(CallerState {
            user_and_context: (!function.is_security_definer).then_some((user, context)),
            is_read_only: crate::abi::XactReadOnly,
        }));
        // The service's own function locks the rows of large objects.
        crate::abi::XactReadOnly |= function.is_tenant_defined || !function.is_security_definer;
        crate::abi::SetUserIdAndSecContext(
            function.owner,
            context | crate::abi::SECURITY_RESTRICTED_OPERATION as c_int,
        );
    }
}

unsafe extern "C" fn check_function_call(
    access: ObjectAccessType,
    class: Oid,
    oid: Oid,
    sub_id: c_int,
    argument: *mut c_void,
) {
    // SAFETY: PostgreSQL calls this inside a transaction, with the OID of a function for this access.
    unsafe {
        if let Some(next_hook) = NEXT_ACCESS_HOOK.get() {
            next_hook(access, class, oid, sub_id, argument);
        }
        let (mut user, mut context) = (0, 0);
        crate::abi::GetUserIdAndSecContext(&mut user, &mut context);
        // `owner` stands for the service role until a script selects a table's owner, which may be itself.
        let is_service_role = user == crate::abi::GetSessionUserId()
            && (get_mode() == Mode::Off || !is_inside_function() && has_setting(c"role", c"none"));
        let is_restricted = |function: Function| {
            (function.has_restricted_name
                || has_dynamic_sql(oid)
                || function.accesses_sequence && is_service_role)
                && !function.is_tenant_defined
        };
        // A trusted extension's script runs as a superuser.
        if access != crate::abi::OAT_FUNCTION_EXECUTE
            || !find_function(oid).is_some_and(is_restricted)
            || crate::abi::superuser()
        {
            return;
        }
        let text = crate::abi::debug_query_string;
        let statement = if text.is_null() {
            &[]
        } else {
            CStr::from_ptr(text).to_bytes()
        };
        let query = statement.strip_prefix(b"COPY (").unwrap_or(statement);
        let is_trusted =
            get_mode() == Mode::Trusted || query.starts_with(TRUSTED_STATEMENT_PREFIX.as_bytes());
        if is_inside_function() || !is_trusted {
            RESTRICTED_FUNCTION.raise_error();
        }
    }
}
