//! Limits on what a tenant's roles can obtain.
//!
//! PostgreSQL itself keeps a role with CREATEROLE from superuser, REPLICATION and BYPASSRLS. The
//! template marks the three server-access roles as superusers, so that it also refuses to grant
//! those. This module adds what PostgreSQL has no rule for.

use crate::abi::{
    self, AuthIdRelationId, ClientAuthentication_hook, EMIT_MESSAGE_OIDS, OAT_DROP,
    OAT_FUNCTION_EXECUTE, OAT_POST_ALTER, OAT_POST_CREATE, ObjectAccessType, Port, STATUS_OK,
    TableSpaceRelationId, get_role_oid, object_access_hook, superuser, superuser_arg,
};
use crate::report::{Level, Report};
use commit_channel::OPERATOR_SOCKET_DIRECTORY;
use std::{
    ffi::{CStr, c_int, c_void},
    mem::ManuallyDrop,
    os::{fd::FromRawFd, unix::net::UnixStream},
    path::Path,
};

pub const OWNER_ROLE: &CStr = c"owner";

const SUPERUSER_LOGIN: Report = Report {
    level: Level::Fatal,
    sqlstate: *b"28000",
    message: c"the service role or a superuser cannot log in through this address",
    hint: c"Use the role and password of the branch's URL.",
};
const OWNER_CHANGE: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"role \"owner\" is managed by Bunting: SQL cannot drop or rename it, \
        or change its password or attributes",
    hint: c"To change its password, run `bunting tenant rotate-password`.",
};
const LOGICAL_MESSAGE: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied for function pg_logical_emit_message",
    hint: c"Insert the message into a published table instead.",
};
const TABLESPACE_CREATION: Report = Report {
    level: Level::Error,
    sqlstate: *b"0A000",
    message: c"tablespaces are not supported",
    hint: c"The page service stores every relation of a branch.",
};

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        ClientAuthentication_hook = Some(check_login);
        object_access_hook = Some(check_object_access);
    }
}

/// `pg_hba.conf` cannot tell the operator's Unix socket from the one for clients, and does not
/// check the owner's password.
unsafe extern "C" fn check_login(port: *mut Port, status: c_int) {
    if status != STATUS_OK as c_int {
        return;
    }
    // SAFETY: PostgreSQL passes its `Port`, inside the transaction that initializes the backend.
    unsafe {
        if CStr::from_ptr((*port).user_name) == OWNER_ROLE {
            crate::owner_login::authenticate_owner(port);
        }
        let is_superuser = superuser_arg(get_role_oid((*port).user_name, true));
        let is_service = CStr::from_ptr((*port).user_name) == crate::service_role::SERVICE_ROLE;
        if (is_superuser || is_service) && !is_operator_socket((*port).sock) {
            SUPERUSER_LOGIN.raise_error();
        }
        if is_service {
            crate::service_role::begin_session();
            crate::closed_databases::admit_if_requested(port);
        }
    }
    crate::commit::register_client();
}

/// Returns the previous user and security context, which the caller or an abort restores.
///
/// # Safety
///
/// Must run inside a transaction.
pub unsafe fn become_superuser() -> (abi::Oid, c_int) {
    let (mut user, mut context) = (0, 0);
    // SAFETY: as for this function.
    unsafe {
        abi::GetUserIdAndSecContext(&mut user, &mut context);
        let elevated_context = context | abi::SECURITY_LOCAL_USERID_CHANGE as c_int;
        abi::SetUserIdAndSecContext(abi::BOOTSTRAP_SUPERUSERID, elevated_context);
    }
    (user, context)
}

pub fn is_operator_socket(socket: c_int) -> bool {
    // SAFETY: the socket stays open, and is not closed here. A TCP socket yields an error below.
    let stream = ManuallyDrop::new(unsafe { UnixStream::from_raw_fd(socket) });
    stream.local_addr().is_ok_and(|address| {
        let directory = address.as_pathname().and_then(Path::parent);
        directory.is_some_and(|directory| directory.ends_with(OPERATOR_SOCKET_DIRECTORY))
    })
}

unsafe extern "C" fn check_object_access(
    access: ObjectAccessType,
    catalog: u32,
    object: u32,
    column: c_int,
    _argument: *mut c_void,
) {
    // SAFETY: PostgreSQL calls the hook inside a transaction. A rename is not yet visible then.
    unsafe {
        if access == OAT_FUNCTION_EXECUTE {
            crate::commit::record_function_call(object);
        }
        crate::extensions::check_object_access(access, catalog, object);
        crate::provenance::record_object_access(access, catalog, object, column);
        let report = match (access, catalog) {
            (OAT_POST_CREATE, crate::abi::RelationRelationId) => {
                return crate::collations::check_relation(object, false);
            }
            // Also for a superuser, because the page service cannot ingest the record.
            (OAT_POST_CREATE, TableSpaceRelationId) => return TABLESPACE_CREATION.raise_error(),
            (OAT_DROP | OAT_POST_ALTER, AuthIdRelationId)
                if object == get_role_oid(OWNER_ROLE.as_ptr(), true) =>
            {
                &OWNER_CHANGE
            }
            // The record of such a message can exceed the size of a frame.
            (OAT_FUNCTION_EXECUTE, _) if EMIT_MESSAGE_OIDS.contains(&object) => &LOGICAL_MESSAGE,
            _ => return,
        };
        if !superuser() {
            report.raise_error();
        }
    }
}
