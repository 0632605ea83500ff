//! Narrows the REPLICATION attribute to logical decoding.

use crate::abi::{self, *};
use crate::report::{Level, Report};
use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
};

const DISABLED: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"logical replication is not enabled on this compute",
    hint: c"Run `bunting tenant set TENANT --logical-replication true` and \
        `bunting compute restart TENANT BRANCH`, and use the branch's own URL.",
};
const PHYSICAL: Report = Report {
    level: Level::Error,
    sqlstate: *b"0A000",
    message: c"physical replication and base backups are not supported",
    hint: c"Use a logical slot, `bunting branch create` or pg_dump.",
};
const INVALID_SLOT_HINT: &CStr =
    c"Bunting invalidates a slot when its branch is replaced, upgraded or \
    recovered, when its log leaves the retention window, and when it is too many transactions \
    behind. Changes are missing: drop the slot, create it again, and copy the tables anew.";
const INVALID_SLOT_MESSAGES: [&[u8]; 3] = [
    b"cannot read from logical replication slot",
    b"can no longer get changes from replication slot",
    b"can no longer access replication slot",
];

thread_local! {
    static NEXT_LOGIN_HOOK: Cell<ClientAuthentication_hook_type> = const { Cell::new(None) };
    static NEXT_ACCESS_HOOK: Cell<object_access_hook_type> = const { Cell::new(None) };
    static NEXT_LOG_HOOK: Cell<emit_log_hook_type> = const { Cell::new(None) };
}

/// Every server needs this hook, because a copy inherits its roles' attributes.
pub fn install_login_hook() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_LOGIN_HOOK.set(ClientAuthentication_hook);
        ClientAuthentication_hook = Some(check_login);
    }
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_ACCESS_HOOK.set(object_access_hook);
        object_access_hook = Some(check_function);
        NEXT_LOG_HOOK.set(emit_log_hook);
        emit_log_hook = Some(check_message);
    }
}

unsafe extern "C" fn check_login(port: *mut Port, status: c_int) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if let Some(hook) = NEXT_LOGIN_HOOK.get() {
            hook(port, status);
        }
        if status == STATUS_OK as c_int && am_walsender && !super::is_enabled() {
            let level = Level::Fatal;
            Report { level, ..DISABLED }.raise_error();
        }
    }
}

unsafe extern "C" fn check_function(
    access: ObjectAccessType,
    catalog: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: the arguments are PostgreSQL's, and this hook may raise an error.
    unsafe {
        if let Some(hook) = NEXT_ACCESS_HOOK.get() {
            hook(access, catalog, object, column, argument);
        }
        if access != OAT_FUNCTION_EXECUTE {
            return;
        }
        match object {
            F_PG_CREATE_PHYSICAL_REPLICATION_SLOT
            | F_PG_COPY_PHYSICAL_REPLICATION_SLOT_NAME_NAME
            | F_PG_COPY_PHYSICAL_REPLICATION_SLOT_NAME_NAME_BOOL => PHYSICAL.raise_error(),
            F_PG_CURRENT_WAL_LSN | F_PG_CURRENT_WAL_INSERT_LSN | F_PG_CURRENT_WAL_FLUSH_LSN => {
                super::replies::record_position_read();
            }
            _ => {}
        }
    }
}

/// Must precede a decoder's first read.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn check_enabled() {
    if !super::is_enabled() {
        // SAFETY: as for this function.
        unsafe { DISABLED.raise_error() }
    }
}

/// A replication command bypasses the utility hook, but is logged between its parsing and its start.
unsafe extern "C" fn check_message(message: *mut ErrorData) {
    // SAFETY: each text of a message is null or a C string.
    unsafe {
        let get_bytes =
            |text: *const c_char| (!text.is_null()).then(|| CStr::from_ptr(text).to_bytes());
        // Unlike the message, its format is never a tenant's text.
        let format = get_bytes((*message).message_id).unwrap_or_default();
        if format.starts_with(b"received replication command") {
            (*message).output_to_server = false;
            if !get_bytes(abi::debug_query_string).is_some_and(slots::is_command_allowed) {
                PHYSICAL.raise_error();
            }
            super::restart_positions::record_positions();
        }
        if (*message).elevel == abi::ERROR as c_int
            && (INVALID_SLOT_MESSAGES.iter()).any(|prefix| format.starts_with(prefix))
        {
            // PostgreSQL resets an error's memory context, and frees none of its texts.
            (*message).hint = INVALID_SLOT_HINT.as_ptr().cast_mut();
            (*message).detail = std::ptr::null_mut();
        }
        if let Some(hook) = NEXT_LOG_HOOK.get() {
            hook(message);
        }
    }
}
