//! Keeps a copied sequence from issuing values that no WAL record covers.
//!
//! `nextval` logs 32 values in advance, and counts the unused ones in `log_cnt`. A command that copies
//! a sequence to a new file logs its current value but keeps `log_cnt`, so that many values would be
//! issued without a record, and again after a crash or in a branch.

use crate::nodes::*;
use std::ffi::{CStr, c_int, c_void};

const CHECKPOINT_IMMEDIATE: c_int = 0x04;
const CHECKPOINT_FORCE: c_int = 0x08;
const CHECKPOINT_WAIT: c_int = 0x20;

/// The options of ALTER SEQUENCE that rewrite a sequence without resetting `log_cnt`.
const COPYING_OPTIONS: [&CStr; 2] = [c"as", c"start"];

postgres_functions! {
    fn RequestCheckpoint(flags: c_int);
}

/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn may_copy_sequence(statement: *const c_void) -> bool {
    // SAFETY: a node starts with its tag, which determines its type.
    unsafe {
        match *statement.cast::<c_int>() {
            CREATE_DATABASE_STATEMENT => true,
            ALTER_SEQUENCE_STATEMENT => (*statement.cast::<AlterStmt<DefElem>>())
                .iter_clauses()
                .any(|option| COPYING_OPTIONS.contains(&CStr::from_ptr(option.name))),
            ALTER_TABLE_STATEMENT => (*statement.cast::<AlterStmt<AlterTableCmd>>())
                .iter_clauses()
                .any(|command| command.kind == SET_LOGGED),
            _ => false,
        }
    }
}

/// Runs a checkpoint, after which the first `nextval` of each sequence writes a record.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn force_sequence_logging() {
    // SAFETY: as for this function.
    unsafe { RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT) }
}
