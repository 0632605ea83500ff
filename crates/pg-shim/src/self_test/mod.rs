//! Checks that the running server has the layouts from which `pg-abi` was generated.
//!
//! Each check compares a field with a value that the server supplies in another way. A mismatch
//! can also crash the backend, which fails the test as well. A new use of a field needs a check here.

/// The error is the condition that does not hold.
type Outcome = Result<(), &'static str>;

macro_rules! check {
    ($condition:expr) => {
        if !$condition {
            return Err(stringify!($condition));
        }
    };
}

mod prefetch;
mod process;
mod shared_memory;
mod statements;

use crate::abi::{PGC_S_SESSION, PGC_SUSET, PlannedStmt, SetConfigOption, superuser};
use commit_channel::{SELF_TEST_PASSED, SELF_TEST_SCRIPT};
use std::ffi::{CStr, CString, c_char};

/// Runs the checks if `statement` is the `SHOW` of the host's script, and sets the value it shows.
///
/// # Safety
///
/// The arguments must be those of the utility hook. May raise a PostgreSQL error.
pub unsafe fn run_if_requested(statement: *const PlannedStmt, text: *const c_char) {
    // SAFETY: as for this function.
    unsafe {
        if (*(*statement).utilityStmt).type_ == crate::abi::T_VariableShowStmt
            && CStr::from_ptr(text).to_bytes() == SELF_TEST_SCRIPT.as_bytes()
            && superuser()
        {
            let result = run_checks().err().unwrap_or(SELF_TEST_PASSED);
            let result = CString::new(result)
                .expect("a condition must contain no NUL")
                .into_raw();
            SetConfigOption(
                c"bunting.self_test".as_ptr(),
                result,
                PGC_SUSET,
                PGC_S_SESSION,
            );
        }
    }
}

unsafe fn run_checks() -> Outcome {
    // SAFETY: the backend is inside a transaction, which the script rolls back.
    unsafe {
        process::check_port()?;
        process::check_protocol_methods()?;
        process::check_log_message()?;
        process::check_settings()?;
        process::check_background_worker()?;
        process::check_process_types()?;
        shared_memory::check_process_entry()?;
        shared_memory::check_locks()?;
        shared_memory::check_running_transactions()?;
        shared_memory::check_buffer_descriptors()?;
        statements::check_parse_trees()?;
        statements::check_plans()?;
        statements::check_scan()?;
        statements::check_receiver()?;
        prefetch::check_predictions()
    }
}
