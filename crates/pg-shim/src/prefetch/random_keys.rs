//! The index leaves of an `INSERT` whose key is `gen_random_uuid()`.
//!
//! That function's results are independent of each other and of the database. So they can be drawn in
//! advance, and each row then gets the next one instead of its own.

use super::{
    index_scans::COPIED_ROW_COUNT_MAX,
    lookups::describe_insertions,
    plan::{cast_expression, get_row_value, run_node},
    state::update_state,
};
use crate::abi::*;
use lookahead::{Field, Lookup, Task};
use std::collections::VecDeque;

const DRAWN_COUNT_MIN: usize = 16;
/// How many keys are drawn for each that was used.
const GROWTH_FACTOR: usize = 8;

type Uuid = [u8; 16];

#[derive(Default)]
pub struct RandomKeys {
    /// Each leaves the queue when a row gets it, so no two rows get the same.
    unused: VecDeque<Uuid>,
    used_count: usize,
}

/// Returns the index of the first output column that `node` computes with `gen_random_uuid()`.
unsafe fn find_random_column(node: *const PlanState) -> Option<usize> {
    // SAFETY: the node is initialized.
    unsafe {
        iter_list::<TargetEntry>((*(*node).plan).targetlist).position(|entry| {
            cast_expression::<FuncExpr>((*entry).expr, T_FuncExpr)
                .is_some_and(|call| RANDOM_UUID_OIDS.contains(&call.funcid))
        })
    }
}

/// Returns the node that computes a random UUID for `node`, if `node` inserts several rows.
pub unsafe fn find_random_input(node: *const PlanState) -> Option<*mut PlanState> {
    // SAFETY: a node's tag determines its type, and a `ModifyTable` has an input.
    unsafe {
        if (*node).type_ != T_ModifyTableState
            || (*node.cast::<ModifyTableState>()).operation != CMD_INSERT
        {
            return None;
        }
        let mut input = (*node).lefttree;
        // A column's default is computed above the statement's `SELECT`.
        if (*input).type_ == T_SubqueryScanState && find_random_column(input).is_none() {
            input = (*input.cast::<SubqueryScanState>()).subplan;
        }
        ((*(*input).plan).plan_rows > 1.0 && find_random_column(input).is_some()).then_some(input)
    }
}

/// Draws keys for the next rows of `insert`, and returns the searches for them.
///
/// # Safety
///
/// The executor must be between two rows of the node's input.
pub unsafe fn predict_insertions(insert: *mut PlanState) -> Option<Vec<Task>> {
    // SAFETY: the function returns an allocated UUID.
    unsafe {
        let input = find_random_input(insert)?;
        let number = find_random_column(input)? as AttrNumber + 1;
        let projection = (*insert).lefttree;
        let lookups = describe_insertions(insert.cast(), |mut column| {
            if projection != input {
                let mut entries = iter_list::<TargetEntry>((*(*projection).plan).targetlist);
                let entry = entries.nth(usize::try_from(column - 1).ok()?)?;
                column = cast_expression::<Var>((*entry).expr, T_Var)?.varattno;
            }
            (column == number).then_some(0)
        });
        if lookups.is_empty() {
            return None;
        }
        let (unused_count, used_count) =
            update_state(|state| (state.random_keys.unused.len(), state.random_keys.used_count));
        let row_count = ((*(*input).plan).plan_rows as usize).max(used_count);
        let drawn_count = (used_count * GROWTH_FACTOR).clamp(DRAWN_COUNT_MIN, COPIED_ROW_COUNT_MAX);
        for _ in unused_count..drawn_count.min(row_count) {
            let key = OidFunctionCall0Coll(F_GEN_RANDOM_UUID, 0) as *mut Uuid;
            update_state(|state| state.random_keys.unused.push_back(*key));
            pfree(key.cast());
        }
        Some(update_state(|state| {
            let mut tasks = Vec::new();
            for key in &state.random_keys.unused {
                tasks.extend(Lookup::start_searches(&lookups, &[Field::Bytes(key)]));
            }
            tasks
        }))
    }
}

/// The `ExecProcNode` of a node that [`find_random_input`] returned.
pub unsafe extern "C" fn supply_key(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: the projection has just allocated the UUID, and nothing else refers to it.
    unsafe {
        let row = run_node(node);
        if let Some(value) = find_random_column(node).and_then(|index| get_row_value(row, index))
            && let Some(key) = update_state(|state| {
                state.random_keys.used_count += 1;
                state.random_keys.unused.pop_front()
            })
        {
            *(value as *mut Uuid) = key;
        }
        row
    }
}
