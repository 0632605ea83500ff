//! The errors of an undo that has changed nothing.

use outcomes::{ErrorCode, OperationError};

pub fn refuse_request(message: impl std::fmt::Display) -> OperationError {
    ErrorCode::InvalidValue.with_message(message)
}

/// Returns the error for a `subject` whose exact reversal is not known. `--skip-conflicts` has no effect on it.
pub fn refuse_reversal(subject: String) -> OperationError {
    ErrorCode::Irreversible.with_message(format!(
        "undo cannot reverse: {subject}\nNothing was changed. --table limits an undo to the changes of some tables."
    ))
}

pub fn refuse_moves(table: &str) -> outcomes::OperationError {
    refuse_reversal(format!(
        "a part of the changes of {table}, because rows moved in an undo, or to or from a partition that the commits \
         also rewrote or dropped; select the whole table, without --only and --skip-conflicts"
    ))
}

pub fn report_conflict(cause: String) -> OperationError {
    ErrorCode::Conflict.with_message(format!(
        "nothing was changed, because of a schema conflict, which --skip-conflicts does not skip: {cause}"
    ))
}
