//! All that the shim does in the servers of `pg_upgrade`, which use real files.
//!
//! The superuser restores the tenant's definitions there, and PostgreSQL evaluates parts of them: a constant
//! call in a generated column, or a domain's constraint on a literal. **Invariant:** such an expression calls
//! nothing with a side effect, and no function whose body the tenant wrote, with the superuser's rights.

use crate::abi::*;
use crate::report::{Level, Report};
use std::{
    ffi::{CStr, c_int, c_void},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

const F_SETSIG: c_int = 10;
/// `internal` and `c`, in which only a superuser or an extension defines a function.
const COMPILED_LANGUAGE_OIDS: [Oid; 2] = [12, 13];

const TENANT_CALL: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message:
        c"a definition cannot call a volatile or user-defined function while an upgrade restores it",
    hint:
        c"Replace the call by its result, or drop the object and create it again after the upgrade.",
};

/// Set while the executor prepares one of the restore's own queries.
static IS_STARTING_PLAN: AtomicBool = AtomicBool::new(false);

/// Returns the read end of a pipe that the host holds open, if this server belongs to an upgrade.
pub fn find_host_pipe() -> Option<c_int> {
    let variable = std::env::var(types::names::UPGRADE_PIPE_VARIABLE);
    variable.ok()?.parse().ok()
}

pub fn install_hooks(host_pipe: c_int) {
    // SAFETY: the postmaster has one thread, and `request` outlives the call.
    unsafe {
        // `pg_ctl` detaches the server, which must still end with its host.
        libc::fcntl(host_pipe, libc::F_SETOWN, libc::getpid());
        libc::fcntl(host_pipe, F_SETSIG, libc::SIGQUIT);
        libc::fcntl(host_pipe, libc::F_SETFL, libc::O_ASYNC);
        let mut request = libc::pollfd {
            fd: host_pipe,
            events: libc::POLLIN,
            revents: 0,
        };
        if libc::poll(&mut request, 1, 0) > 0 {
            libc::_exit(1);
        }
        ExecutorStart_hook = Some(start_executor);
        object_access_hook = Some(check_prepared_call);
        needs_fmgr_hook = Some(has_tenant_body);
        fmgr_hook = Some(check_tenant_call);
    }
}

/// An error ends the restore, so nothing resets the flag after one.
unsafe extern "C" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    IS_STARTING_PLAN.store(true, Relaxed);
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { standard_ExecutorStart(query, flags) };
    IS_STARTING_PLAN.store(false, Relaxed);
}

unsafe extern "C" fn check_prepared_call(
    access: ObjectAccessType,
    _catalog: u32,
    function: u32,
    _column: c_int,
    _argument: *mut c_void,
) {
    if access != OAT_FUNCTION_EXECUTE || IS_STARTING_PLAN.load(Relaxed) {
        return;
    }
    // SAFETY: PostgreSQL calls the hook inside a transaction, for a function that exists.
    unsafe {
        // These are stable, but run the plans of views.
        let name = CStr::from_ptr(get_func_name(function)).to_bytes();
        let runs_plans = name.windows(7).any(|part| part == b"_to_xml");
        if (runs_plans || func_volatile(function) as u8 == PROVOLATILE_VOLATILE) && superuser() {
            TENANT_CALL.raise_error();
        }
    }
}

unsafe extern "C" fn has_tenant_body(function: Oid) -> bool {
    if function < FirstNormalObjectId {
        return false;
    }
    // SAFETY: PostgreSQL calls this while it looks the function up. The tuple is valid until its release.
    unsafe {
        let tuple = SearchSysCache1(PROCOID as c_int, function as Datum);
        if tuple.is_null() {
            return false;
        }
        let language = SysCacheGetAttr(
            PROCOID as c_int,
            tuple,
            Anum_pg_proc_prolang as i16,
            &mut false,
        );
        ReleaseSysCache(tuple);
        !COMPILED_LANGUAGE_OIDS.contains(&(language as Oid))
    }
}

unsafe extern "C" fn check_tenant_call(event: FmgrHookEventType, _: *mut FmgrInfo, _: *mut Datum) {
    // SAFETY: PostgreSQL calls the hook inside a transaction, before the function.
    unsafe {
        if event == FHET_START && superuser() {
            TENANT_CALL.raise_error();
        }
    }
}
