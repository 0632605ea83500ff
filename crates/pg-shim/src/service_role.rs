//! Confines the service role, which has the privileges of every tenant role and BYPASSRLS.
//!
//! Its name has the reserved prefix `pg_`, so PostgreSQL itself refuses to create, alter or rename it.
//!
//! **Invariant:** the role has no member, and tenant-defined code in its sessions runs no command
//! that grants a privilege or creates an object.

use crate::abi::{
    CreateCommandTag, GetCommandTagName, Node, PROCESS_UTILITY_SUBCOMMAND,
    PROCESS_UTILITY_TOPLEVEL, ProcessUtilityContext, SPI_connect, SPI_execute, SPI_finish,
    SPI_processed,
};
use crate::report::{Level, Report};
use std::{
    ffi::CStr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

pub const SERVICE_ROLE: &CStr = c"pg_bunting_service";

/// The role may use the connections beyond the tenant's limit, except for this many.
const SUPERUSER_CONNECTION_COUNT: &CStr = c"3";

/// The utility commands that a function may run in a service session.
const NESTED_COMMANDS: [&CStr; 2] = [c"SHOW", c"LOCK TABLE"];
/// The commands that can add a member to a reserved role.
const MEMBERSHIP_COMMANDS: [&CStr; 2] = [c"GRANT ROLE", c"CREATE ROLE"];
const LIST_MEMBERS: &CStr = c"SELECT FROM pg_catalog.pg_auth_members WHERE roleid \
    OPERATOR(pg_catalog.=) pg_catalog.to_regrole('pg_bunting_service')::pg_catalog.oid";

const NESTED_COMMAND: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"a function cannot run this utility command during an undo",
    hint: c"Remove the command from the functions that constraints, indexes and defaults call.",
};
const MEMBERSHIP: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"role \"pg_bunting_service\" cannot have members",
    hint: c"Bunting uses this role for `bunting undo`.",
};

static IS_SERVICE_SESSION: AtomicBool = AtomicBool::new(false);

/// # Safety
///
/// Must run in the authentication hook, before PostgreSQL applies the database's settings.
pub unsafe fn begin_session() {
    IS_SERVICE_SESSION.store(true, Relaxed);
    // SAFETY: as for this function.
    unsafe {
        // PostgreSQL compares the free connections with this backend's value after the hook.
        crate::abi::set_config_option(
            c"superuser_reserved_connections".as_ptr(),
            SUPERUSER_CONNECTION_COUNT.as_ptr(),
            crate::abi::PGC_POSTMASTER,
            crate::abi::PGC_S_CLIENT,
            crate::abi::GUC_ACTION_SET,
            true,
            0,
            false,
        );
        crate::settings::ignore_database_settings();
        crate::service_functions::install_hooks();
    }
}

/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn get_command_name(statement: *mut Node) -> &'static CStr {
    // SAFETY: a tag's name is a static string.
    unsafe { CStr::from_ptr(GetCommandTagName(CreateCommandTag(statement))) }
}

pub fn is_service_session() -> bool {
    IS_SERVICE_SESSION.load(Relaxed)
}

/// Refuses `statement` if a confined function runs it. Returns whether
/// `check_members` must follow the statement.
///
/// # Safety
///
/// `statement` must be the parse tree of a utility command. May raise a PostgreSQL error.
pub unsafe fn check_command(statement: *mut Node, context: ProcessUtilityContext) -> bool {
    let is_nested = ![PROCESS_UTILITY_TOPLEVEL, PROCESS_UTILITY_SUBCOMMAND].contains(&context);
    // SAFETY: as for this function.
    unsafe {
        let command = get_command_name(statement);
        // A trusted extension's script runs as a superuser.
        if is_nested
            && (is_service_session() || crate::service_functions::is_inside_function())
            && !NESTED_COMMANDS.contains(&command)
            && !crate::abi::superuser()
        {
            NESTED_COMMAND.raise_error();
        }
        MEMBERSHIP_COMMANDS.contains(&command)
    }
}

/// PostgreSQL calls no object access hook for a new membership.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn check_members() {
    // SAFETY: as for this function.
    unsafe {
        SPI_connect();
        let has_members = SPI_execute(LIST_MEMBERS.as_ptr(), false, 1) < 0 || SPI_processed > 0;
        SPI_finish();
        if has_members {
            MEMBERSHIP.raise_error();
        }
    }
}
