//! Lets the owner publish all tables or whole schemas, and on 15 manage roles with REPLICATION.
//! PostgreSQL requires a superuser for both.

use crate::abi::*;
use crate::privileges::{OWNER_ROLE, become_superuser};
use std::{
    cell::Cell,
    ffi::{CStr, c_char},
};

/// None of these gives a role the privileges of another.
const ROLE_OPTIONS: [&CStr; 6] = [
    c"isreplication",
    c"canlogin",
    c"password",
    c"validUntil",
    c"connectionlimit",
    c"inherit",
];

thread_local! {
    static NEXT_UTILITY_HOOK: Cell<ProcessUtility_hook_type> = const { Cell::new(None) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_UTILITY_HOOK.set(ProcessUtility_hook);
        ProcessUtility_hook = Some(process_utility);
    }
}

/// A statement that names a table is left alone: its row filter could call a tenant's function.
unsafe fn publishes_schemas(statement: *const Node) -> bool {
    // SAFETY: a node starts with its tag, which determines its type.
    unsafe {
        let (is_for_all_tables, objects) = match (*statement).type_ {
            T_CreatePublicationStmt => {
                let statement = &*statement.cast::<CreatePublicationStmt>();
                (statement.for_all_tables, statement.pubobjects)
            }
            T_AlterPublicationStmt => (
                false,
                (*statement.cast::<AlterPublicationStmt>()).pubobjects,
            ),
            _ => return false,
        };
        (is_for_all_tables || !objects.is_null())
            && iter_list::<PublicationObjSpec>(objects)
                .all(|object| (*object).pubobjtype == PUBLICATIONOBJ_TABLES_IN_SCHEMA)
    }
}

/// From 16 on, a role with CREATEROLE and REPLICATION can do this by itself.
unsafe fn changes_replication_role(statement: *const Node) -> bool {
    // SAFETY: a node starts with its tag, which determines its type.
    unsafe {
        let (role, options) = match (*statement).type_ {
            _ if PG_MAJORVERSION_NUM > 15 => return false,
            T_CreateRoleStmt => (None, (*statement.cast::<CreateRoleStmt>()).options),
            T_AlterRoleStmt => {
                let statement = &*statement.cast::<AlterRoleStmt>();
                // CURRENT_USER would name the superuser.
                if (*statement.role).roletype != ROLESPEC_CSTRING {
                    return false;
                }
                (
                    Some(get_rolespec_oid(statement.role, true)),
                    statement.options,
                )
            }
            _ => return false,
        };
        let mut names = iter_list::<DefElem>(options).map(|it| CStr::from_ptr((*it).defname));
        names.clone().all(|name| ROLE_OPTIONS.contains(&name))
            && role.is_none_or(|role| role != GetUserId() && !superuser_arg(role))
            && (names.any(|name| name == ROLE_OPTIONS[0])
                || role.is_some_and(|it| has_rolreplication(it)))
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
    // SAFETY: the arguments are PostgreSQL's. An abort restores the user.
    unsafe {
        let command = (*statement).utilityStmt;
        let is_elevated = (publishes_schemas(command) || changes_replication_role(command))
            && GetUserId() == get_role_oid(OWNER_ROLE.as_ptr(), true);
        let previous_user = is_elevated.then(|| become_superuser());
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
        if let Some((user, security_context)) = previous_user {
            if (*command).type_ == T_CreatePublicationStmt {
                AlterPublicationOwner((*command.cast::<CreatePublicationStmt>()).pubname, user);
            }
            SetUserIdAndSecContext(user, security_context);
        }
    }
}
