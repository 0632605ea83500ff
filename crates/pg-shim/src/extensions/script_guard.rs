//! Confines the script of a tenant's extension, which runs as a superuser with a tenant's schema in its
//! `search_path`. A tenant's function, operator, domain or view can capture a name in it.
//!
//! **Invariant:** while the script is a superuser, it neither calls nor replaces a tenant's function,
//! and the only volatile functions that it calls are its own. A captured expression can therefore
//! change nothing, and read no file. Its queries read only the extension's relations, and those on which
//! the calling role has `SELECT` without row security. It calls no function that the role may not call, or
//! that shows more to a superuser than the role can see.

use crate::abi::{self, ObjectAccessType, Oid};
use crate::report::{Level, Report};
use crate::service_functions::is_tenant_function;
use std::{cell::Cell, ffi::CStr};

const PERMITTED_VOLATILE_FUNCTIONS: [Oid; 2] = [abi::F_NEXTVAL, abi::F_PG_EXTENSION_CONFIG_DUMP];
const SETTING_FUNCTION_NAMES: [&[u8]; 2] = [b"current_setting", b"pg_show_all_settings"];
/// Some of these functions show the statements and addresses of other roles' sessions.
const STATISTICS_FUNCTION_PREFIX: &[u8] = b"pg_stat_get_";

const PRIVILEGED_FUNCTION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied for an extension's script to call a function that needs more privileges than the current role has",
    hint: c"Create the extension in an empty schema, as the role \"owner\".",
};
const TENANT_FUNCTION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied for an extension's script to use a function of a tenant role",
    hint: c"Create the extension in an empty schema, and add no objects to it.",
};
const VOLATILE_FUNCTION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied for an extension's script to call a volatile function that it has not created",
    hint: c"Create the extension in an empty schema, or ask the operator to create it.",
};
const UNREADABLE_RELATION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied for an extension's script to use a relation that the current role cannot read",
    hint: c"Create the extension in an empty schema, or ask the operator to create it.",
};

thread_local! {
    static NEXT_LOOKUP_HOOK: Cell<abi::needs_fmgr_hook_type> = const { Cell::new(None) };
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// Precedes the OIDs of the objects that the current statement creates.
    static FIRST_OID: Cell<Oid> = const { Cell::new(0) };
}

/// # Safety
///
/// Must run inside a transaction.
pub unsafe fn record_first_oid() {
    // SAFETY: as for this function.
    FIRST_OID.set(unsafe { abi::GetNewObjectId() });
}

/// Applies until the next script starts.
pub fn set_enabled(is_enabled: bool) {
    IS_ENABLED.set(is_enabled);
    let own_hook: unsafe extern "C" fn(Oid) -> bool = check_function_lookup;
    // SAFETY: a backend has one thread.
    unsafe {
        // A confined transaction replaces this hook, though never during a script.
        let hook = abi::needs_fmgr_hook;
        if !hook.is_some_and(|hook| std::ptr::fn_addr_eq(hook, own_hook)) {
            NEXT_LOOKUP_HOOK.set(hook);
            abi::needs_fmgr_hook = Some(own_hook);
        }
    }
}

/// PostgreSQL resets `creating_extension` also after an error.
unsafe fn is_active() -> bool {
    // SAFETY: a script runs inside a transaction.
    unsafe { abi::creating_extension && IS_ENABLED.get() && abi::superuser() }
}

/// Also covers triggers and inlined functions, for which PostgreSQL calls no access hook.
unsafe extern "C" fn check_function_lookup(oid: Oid) -> bool {
    // SAFETY: PostgreSQL calls this while it looks the function up.
    unsafe {
        if is_active() && is_tenant_function(oid) {
            TENANT_FUNCTION.raise_error();
        }
        NEXT_LOOKUP_HOOK.get().is_some_and(|hook| hook(oid))
    }
}

/// # Safety
///
/// Must run in the object access hook. May raise a PostgreSQL error.
pub unsafe fn check_object_access(access: ObjectAccessType, catalog: Oid, oid: Oid) {
    // SAFETY: as for this function.
    unsafe {
        if catalog != abi::ProcedureRelationId || !is_active() {
            return;
        }
        // CREATE OR REPLACE keeps the owner, who could then alter a function written in C.
        if is_tenant_function(oid) {
            TENANT_FUNCTION.raise_error();
        }
        let get_distance = |oid: Oid| oid.wrapping_sub(FIRST_OID.get());
        if access != abi::OAT_FUNCTION_EXECUTE
            || get_distance(oid) <= get_distance(abi::GetNewObjectId())
        {
            return;
        }
        if abi::func_volatile(oid) as u8 == abi::PROVOLATILE_VOLATILE
            && !PERMITTED_VOLATILE_FUNCTIONS.contains(&oid)
        {
            VOLATILE_FUNCTION.raise_error();
        }
        if is_privileged_function(oid, abi::GetOuterUserId()) {
            PRIVILEGED_FUNCTION.raise_error();
        }
    }
}

/// Whether the function `oid` can return to a superuser what `role` cannot obtain.
unsafe fn is_privileged_function(oid: Oid, role: Oid) -> bool {
    // SAFETY: a script runs inside a transaction, and the function exists.
    unsafe {
        let name = CStr::from_ptr(abi::get_func_name(oid)).to_bytes();
        let reads_settings = SETTING_FUNCTION_NAMES.contains(&name);
        !abi::can_execute_function(role, oid)
            || name.starts_with(STATISTICS_FUNCTION_PREFIX)
            || reads_settings && !abi::can_join_role(role, abi::ROLE_PG_READ_ALL_SETTINGS)
    }
}

/// Also covers the queries of stable functions, such as `table_to_xml`.
///
/// # Safety
///
/// `plan` must be about to run. May raise a PostgreSQL error.
pub unsafe fn check_relations(plan: *const abi::PlannedStmt) {
    // SAFETY: as for this function.
    unsafe {
        if !is_active() {
            return;
        }
        let (role, mode) = (abi::GetOuterUserId(), abi::ACL_SELECT as abi::AclMode);
        for entry in abi::iter_list::<abi::RangeTblEntry>((*plan).rtable) {
            let oid = (*entry).relid;
            if oid != 0
                && (abi::pg_class_aclmask(oid, role, mode, abi::ACLMASK_ANY) == 0
                    || abi::check_enable_rls(oid, role, true)
                        == abi::RLS_ENABLED as std::ffi::c_int)
                && abi::getExtensionOfObject(abi::RelationRelationId, oid)
                    != abi::CurrentExtensionObject
            {
                UNREADABLE_RELATION.raise_error();
            }
        }
    }
}
