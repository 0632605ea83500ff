//! Lets the owner publish all tables or whole schemas, for which PostgreSQL requires a superuser.

use crate::abi::*;
use crate::privileges::{OWNER_ROLE, become_superuser};
use std::{cell::Cell, ffi::c_char};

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
unsafe fn needs_superuser(statement: *const Node) -> bool {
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
            && GetUserId() == get_role_oid(OWNER_ROLE.as_ptr(), true)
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
        let previous_user = needs_superuser(command).then(|| become_superuser());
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
