//! Unless a tenant's unlogged tables are ephemeral, it has none: [`statements`] creates them logged,
//! and [`conversion`] logs those that a start finds.

mod conversion;
mod statements;

pub use conversion::wait_for_conversion;
pub use statements::rewrite_destination;

use crate::abi::PlannedStmt;
use std::ffi::c_char;

/// Returns the statement to run in place of `statement`.
///
/// # Safety
///
/// The arguments must be those of the utility hook. May raise a PostgreSQL error.
pub unsafe fn prepare_command(
    statement: *mut PlannedStmt,
    text: *const c_char,
) -> *mut PlannedStmt {
    // SAFETY: as for this function.
    unsafe {
        conversion::run_if_requested(statement, text);
        statements::rewrite_statement(statement)
    }
}
