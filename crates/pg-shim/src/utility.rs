//! The hook around utility commands, and around the subcommands that they generate.

use crate::abi::{
    DestReceiver, ParamListInfo, PlannedStmt, ProcessUtility_hook, ProcessUtilityContext,
    QueryCompletion, QueryEnvironment, standard_ProcessUtility,
};
use crate::{confined_transactions, self_test, sequences, service_role};
use std::ffi::c_char;

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { ProcessUtility_hook = Some(process_utility) };
    confined_transactions::install_hooks();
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
    crate::commit::record_utility_command();
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        crate::commit::deliver_deferred_cancel((*statement).utilityStmt);
        crate::decoding::record_command((*(*statement).utilityStmt).type_);
        self_test::run_if_requested(statement, text);
        let statement = crate::unlogged::prepare_command(statement, text);
        let adds_members = service_role::check_command((*statement).utilityStmt, context);
        let copies_sequence = sequences::may_copy_sequence((*statement).utilityStmt);
        let runs_scripts = crate::extensions::begin_statement((*statement).utilityStmt);
        let copies_database = crate::files::begin_database_copy((*statement).utilityStmt);
        let drops_owned = (*(*statement).utilityStmt).type_ == crate::abi::T_DropOwnedStmt;
        let is_top_level_set = context == crate::abi::PROCESS_UTILITY_TOPLEVEL
            && service_role::get_command_name((*statement).utilityStmt) == c"SET";
        // Such a command stores nothing, and must work in a failed transaction.
        let controls_transaction =
            (*(*statement).utilityStmt).type_ == crate::abi::T_TransactionStmt;
        if context != crate::abi::PROCESS_UTILITY_SUBCOMMAND {
            crate::collations::prepare_command(statement, text);
        }
        let previous_user = crate::collations::is_predefined_refresh((*statement).utilityStmt)
            .then(|| crate::privileges::become_superuser());

        let is_recorded = crate::provenance::begin_statement(statement, text, context);

        // A command that ends a transaction, such as CALL, may free `statement` and `text`.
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
        if is_recorded {
            crate::provenance::finish_statement();
        }
        if let Some((user, context)) = previous_user {
            crate::abi::SetUserIdAndSecContext(user, context);
        }
        if !controls_transaction {
            crate::collations::check_loaded_collations();
            crate::extensions::record_deferred_packages();
        }
        if is_top_level_set && !service_role::is_service_session() {
            confined_transactions::update_mode();
        }
        if runs_scripts {
            crate::extensions::finish_statement();
            crate::extensions::reset_recorded_package((*statement).utilityStmt);
        }
        if drops_owned {
            crate::extensions::revoke_creator_grants((*statement).utilityStmt);
        }
        if adds_members {
            service_role::check_members();
        }
        if copies_database {
            crate::files::finish_database_copy((*statement).utilityStmt);
            crate::extensions::copy_template_settings((*statement).utilityStmt);
        }
        if copies_sequence {
            sequences::force_sequence_logging();
        }
    }
}
