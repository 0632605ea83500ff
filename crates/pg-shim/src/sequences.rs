//! Keeps a copied sequence from issuing values that no WAL record covers.
//!
//! `nextval` logs 32 values in advance, and counts the unused ones in `log_cnt`. A command that copies
//! a sequence to a new file logs its current value but keeps `log_cnt`, so that many values would be
//! issued without a record, and again after a crash or in a branch.

use crate::abi::{
    AT_SetLogged, AlterSeqStmt, AlterTableCmd, AlterTableStmt, CHECKPOINT_FORCE,
    CHECKPOINT_IMMEDIATE, CHECKPOINT_WAIT, DefElem, Node, RequestCheckpoint, T_AlterSeqStmt,
    T_AlterTableStmt, T_CreatedbStmt, iter_list,
};
use std::ffi::{CStr, c_int};

/// The options of ALTER SEQUENCE that rewrite a sequence without resetting `log_cnt`.
const COPYING_OPTIONS: [&CStr; 2] = [c"as", c"start"];

/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn may_copy_sequence(statement: *const Node) -> bool {
    // SAFETY: a node starts with its tag, which determines its type.
    unsafe {
        match (*statement).type_ {
            T_CreatedbStmt => true,
            T_AlterSeqStmt => iter_list::<DefElem>((*statement.cast::<AlterSeqStmt>()).options)
                .any(|option| COPYING_OPTIONS.contains(&CStr::from_ptr((*option).defname))),
            T_AlterTableStmt => {
                iter_list::<AlterTableCmd>((*statement.cast::<AlterTableStmt>()).cmds)
                    .any(|command| (*command).subtype == AT_SetLogged)
            }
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
    unsafe {
        RequestCheckpoint((CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT) as c_int)
    }
}
