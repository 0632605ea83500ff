//! Removes `UNLOGGED` from the statements that create or alter a relation.
//!
//! Functions, extension scripts and the elements of `CREATE SCHEMA` pass the utility hook too. Indexes,
//! TOAST tables and the sequences of serial columns take the persistence of their table.

use crate::abi::*;
use crate::report::{Level, Report};
use std::ffi::c_char;

const UNLOGGED_IGNORED: Report = Report {
    level: Level::Notice,
    sqlstate: *b"00000",
    message:
        c"UNLOGGED is ignored: the relation is logged, and keeps its data through every failure",
    hint: c"To keep such relations out of the log and empty them at every stop, run \
        `bunting tenant set --unlogged-tables ephemeral`.",
};

/// The first fields of `DR_intorel`, which a `.c` file defines.
#[repr(C)]
struct TableReceiver {
    receiver: DestReceiver,
    into: *mut IntoClause,
}

fn is_unlogged_ignored() -> bool {
    crate::commit::get_channel().is_some_and(|channel| !channel.is_unlogged_ephemeral())
}

unsafe fn is_unlogged(relation: *const RangeVar) -> bool {
    // SAFETY: the callers pass a node of a parse tree.
    unsafe { (*relation).relpersistence == RELPERSISTENCE_UNLOGGED as c_char }
}

/// Returns the relation that `statement` creates, if it is to be unlogged.
unsafe fn find_unlogged_relation(statement: *const Node) -> Option<*mut RangeVar> {
    // SAFETY: a node starts with its tag, which determines its type.
    unsafe {
        let relation = match (*statement).type_ {
            T_CreateStmt => (*statement.cast::<CreateStmt>()).relation,
            T_CreateSeqStmt => (*statement.cast::<CreateSeqStmt>()).sequence,
            T_CreateTableAsStmt => (*(*statement.cast::<CreateTableAsStmt>()).into).rel,
            _ => return None,
        };
        is_unlogged(relation).then_some(relation)
    }
}

/// Yields each `SET UNLOGGED` of `statement`.
unsafe fn iter_unlogging_commands(
    statement: *const Node,
) -> impl Iterator<Item = *mut AlterTableCmd> {
    // SAFETY: as above.
    unsafe {
        let commands = match (*statement).type_ {
            T_AlterTableStmt => (*statement.cast::<AlterTableStmt>()).cmds,
            _ => std::ptr::null_mut(),
        };
        iter_list::<AlterTableCmd>(commands).filter(|command| (**command).subtype == AT_SetUnLogged)
    }
}

/// Returns `statement`, or a copy without `UNLOGGED`. The original may belong to a cached plan.
///
/// # Safety
///
/// `statement` must be that of the utility hook.
pub unsafe fn rewrite_statement(statement: *mut PlannedStmt) -> *mut PlannedStmt {
    // SAFETY: as for this function. The copy lives as long as the current memory context.
    unsafe {
        let command = (*statement).utilityStmt;
        let has_unlogged = find_unlogged_relation(command).is_some()
            || iter_unlogging_commands(command).next().is_some();
        if !has_unlogged || !is_unlogged_ignored() {
            return statement;
        }
        let copy = copyObjectImpl(statement.cast()).cast::<PlannedStmt>();
        if let Some(relation) = find_unlogged_relation((*copy).utilityStmt) {
            (*relation).relpersistence = RELPERSISTENCE_PERMANENT as c_char;
        }
        for command in iter_unlogging_commands((*copy).utilityStmt) {
            (*command).subtype = AT_SetLogged;
        }
        UNLOGGED_IGNORED.raise_error();
        copy
    }
}

/// `EXPLAIN ANALYZE` creates the table of `CREATE TABLE AS` without passing that statement to the
/// utility hook.
///
/// # Safety
///
/// `receiver` must be that of a plan that is about to run.
pub unsafe fn rewrite_destination(receiver: *mut DestReceiver) {
    // SAFETY: `mydest` determines the receiver's type. Only its start-up reads `into.rel`.
    unsafe {
        if (*receiver).mydest != DestIntoRel {
            return;
        }
        let into = &raw mut (*receiver.cast::<TableReceiver>()).into;
        if is_unlogged((**into).rel) && is_unlogged_ignored() {
            *into = copyObjectImpl((*into).cast()).cast();
            (*(**into).rel).relpersistence = RELPERSISTENCE_PERMANENT as c_char;
            UNLOGGED_IGNORED.raise_error();
        }
    }
}
