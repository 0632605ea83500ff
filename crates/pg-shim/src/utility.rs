//! The hook around utility commands, and around the subcommands that they generate.

use crate::{nodes::PlannedStmt, sequences, service_role};
use std::ffi::{c_int, c_void};

type Pointer = *mut c_void;
type UtilityHook =
    unsafe extern "C" fn(&PlannedStmt, Pointer, bool, c_int, Pointer, Pointer, Pointer, Pointer);

postgres_functions! {
    fn standard_ProcessUtility(statement: &PlannedStmt, text: Pointer, is_read_only: bool, context: c_int, parameters: Pointer, environment: Pointer, destination: Pointer, completion: Pointer);
}

postgres_variables! {
    static ProcessUtility_hook: Option<UtilityHook>;
}

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { *ProcessUtility_hook() = Some(process_utility) };
}

unsafe extern "C" fn process_utility(
    statement: &PlannedStmt,
    text: Pointer,
    is_read_only: bool,
    context: c_int,
    parameters: Pointer,
    environment: Pointer,
    destination: Pointer,
    completion: Pointer,
) {
    crate::commit::record_utility_command();
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        let adds_members = service_role::check_command(statement.utility_statement, context);
        let copies_sequence = sequences::may_copy_sequence(statement.utility_statement);

        standard_ProcessUtility(
            statement,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        );
        if adds_members {
            service_role::check_members();
        }
        if copies_sequence {
            sequences::force_sequence_logging();
        }
    }
}
