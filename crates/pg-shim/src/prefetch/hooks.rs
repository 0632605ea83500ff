//! Tracks the running query, and starts streams for its scans when it misses.
//!
//! A read cannot consult catalogs or use tuple stores. For those, a miss makes the scan's next call
//! go through [`restart_and_run_node`].

use super::{
    foreign_keys,
    index_scans::BtreeScan,
    plan::Plan,
    random_keys,
    relations::describe_file,
    sources::{is_active, predict_reads, reads_file},
    state::{SourceId, has_state, reset_state, update_state},
};
use crate::abi::*;
use crate::{commit::find_unique_scan, files::get_backend};
use lookahead::{File, PageId};
use std::{ffi::c_void, ptr};

// A PostgreSQL process has one thread, and no reference to these variables is ever taken. An error
// skips the code that restores the two queries, so every abort clears them.
/// The innermost query in `ExecutorRun` or `ExecutorFinish`.
static mut RUNNING_QUERY: *mut QueryDesc = ptr::null_mut();
/// The innermost query that may be firing its `AFTER` triggers.
static mut FINISHING_QUERY: *mut QueryDesc = ptr::null_mut();
static mut IS_TRIGGER_RESTART_DUE: bool = false;
/// The query that last missed while it evaluated an expression or sent a row.
static mut DETOASTING_QUERY: *mut QueryDesc = ptr::null_mut();

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        ExecutorFinish_hook = Some(finish_executor);
        RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
        RegisterSubXactCallback(Some(handle_subtransaction_event), ptr::null_mut());
    }
}

/// Returns null outside the executor. The result is valid only while `IsTransactionState` holds.
pub fn get_running_query() -> *mut QueryDesc {
    // SAFETY: see the variable.
    unsafe { RUNNING_QUERY }
}

fn identify_source(query: *mut QueryDesc, node: *mut PlanState) -> SourceId {
    SourceId {
        query: query.addr(),
        node: node.addr(),
    }
}

fn clear_queries() {
    // SAFETY: see the variables.
    unsafe { [RUNNING_QUERY, FINISHING_QUERY, DETOASTING_QUERY] = [ptr::null_mut(); 3] };
}

extern "C" fn handle_transaction_event(event: XactEvent, _: *mut c_void) {
    if matches!(event, XACT_EVENT_ABORT | XACT_EVENT_PARALLEL_ABORT) {
        clear_queries();
    }
    reset_state();
}

extern "C" fn handle_subtransaction_event(
    event: SubXactEvent,
    _: SubTransactionId,
    _: SubTransactionId,
    _: *mut c_void,
) {
    if event == SUBXACT_EVENT_ABORT_SUB {
        clear_queries();
    }
}

/// # Safety
///
/// `run` must run the started executor of `query`.
pub unsafe fn track_query(query: *mut QueryDesc, run: impl FnOnce() + Copy) {
    // SAFETY: as for this function.
    unsafe {
        if IS_TRIGGER_RESTART_DUE {
            restart_trigger_stream();
        }
        foreign_keys::record_deletions(query);
        let outer_query = ptr::replace(&raw mut RUNNING_QUERY, query);
        run();
        RUNNING_QUERY = outer_query;
    }
}

unsafe extern "C" fn finish_executor(query: *mut QueryDesc) {
    // SAFETY: the argument is PostgreSQL's.
    unsafe {
        let outer_queries = (RUNNING_QUERY, FINISHING_QUERY);
        (RUNNING_QUERY, FINISHING_QUERY) = (query, query);
        standard_ExecutorFinish(query);
        crate::provenance::record_writes(query);
        (RUNNING_QUERY, FINISHING_QUERY) = outer_queries;
        if has_state() {
            update_state(|state| state.remove_query(query.addr()));
            if DETOASTING_QUERY == query {
                DETOASTING_QUERY = ptr::null_mut();
            }
        }
    }
}

/// Runs inside a read that no stream has predicted.
pub fn handle_miss(page: PageId) {
    // SAFETY: outside an abort, both queries are null or have a frame on the stack.
    unsafe {
        let query = RUNNING_QUERY;
        let is_catalog = page.file.relation.file_number < FirstNormalObjectId;
        if query.is_null() || is_catalog || !IsTransactionState() {
            return;
        }
        let count_miss = |id| update_state(|state| state.count_miss(id));
        if !FINISHING_QUERY.is_null() {
            IS_TRIGGER_RESTART_DUE |= count_miss(identify_source(FINISHING_QUERY, ptr::null_mut()));
        }
        // It finds one row, and early lock release depends on its node's `ExecProcNode`.
        if find_unique_scan(query).is_some() {
            return;
        }
        // Expressions, and with them the keys of a rescan, are evaluated in other contexts.
        let is_in_scan = CurrentMemoryContext == (*(*query).estate).es_query_cxt;
        if !is_in_scan {
            DETOASTING_QUERY = query;
        }
        let plan = Plan::collect_nodes(query);
        // Advice that finds no free slot is not repeated, so it gets half of a window.
        let advice_distance_max = get_backend().cache.get_hint_window_max() / 2;
        for &node in &plan.nodes {
            let id = identify_source(query, node);
            extend_bitmap_advice(node, advice_distance_max);
            if let Some(target) = find_insert_target(node, page.file) {
                // The node itself identifies the stream of its random keys.
                let id = identify_source(query, target.cast());
                if count_miss(id) {
                    update_state(|state| state.predict_free_pages(id, page));
                }
            }
            if let Some(input) = random_keys::find_random_input(node)
                && count_miss(id)
            {
                (*input).ExecProcNode = Some(restart_and_run_node);
            }
            if !is_active(node) || !count_miss(id) {
                continue;
            }
            if plan.reads_all_rows(node) {
                update_state(|state| state.expect_completion(id));
            }
            if is_in_scan
                && reads_file(node, page.file)
                && BtreeScan::find(node).is_none_or(|scan| !scan.has_transient_array())
                && !update_state(|state| state.has_lookups(id))
            {
                restart_stream(id, node, &Plan::default());
            } else {
                (*node).ExecProcNode = Some(restart_and_run_node);
            }
        }
    }
}

/// Returns the result relation of `node`, if it inserts into `file`.
unsafe fn find_insert_target(node: *mut PlanState, file: File) -> Option<*mut ResultRelInfo> {
    // SAFETY: a node's tag determines its type, and a `ModifyTable` has an open result relation.
    unsafe {
        let node =
            ((*node).type_ == T_ModifyTableState).then(|| node.cast::<ModifyTableState>())?;
        let target = (*node).resultRelInfo;
        ((*node).operation == CMD_INSERT && describe_file((*target).ri_RelationDesc) == file)
            .then_some(target)
    }
}

unsafe fn restart_stream(id: SourceId, node: *mut PlanState, plan: &Plan) {
    // SAFETY: `node` belongs to the running query.
    if let Some(tasks) = unsafe { predict_reads(node, plan) } {
        update_state(|state| state.restart_stream(id, tasks, plan.has_lookups.get()));
    }
}

/// Stands in for one call of a node's `ExecProcNode`.
unsafe extern "C" fn restart_and_run_node(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: between two rows of a plan, any function of the executor may run.
    unsafe {
        ExecSetExecProcNode(node, (*node).ExecProcNodeReal);
        let query = RUNNING_QUERY;
        if !query.is_null() && (*query).estate == (*node).state {
            restart_between_rows(query, node);
        }
        (*node).ExecProcNode.expect("ExecProcNode must be set")(node)
    }
}

/// Also gives the input of a `DELETE` or `INSERT` the `ExecProcNode` that it needs for each row.
unsafe fn restart_between_rows(query: *mut QueryDesc, node: *mut PlanState) {
    // SAFETY: see `restart_and_run_node`.
    unsafe {
        let mut plan = Plan::collect_nodes(query);
        plan.reads_toast = DETOASTING_QUERY == query;
        if is_active(node) {
            restart_stream(identify_source(query, node), node, &plan);
        }
        foreign_keys::record_deletions(query);
        for &insert in &plan.nodes {
            if random_keys::find_random_input(insert) == Some(node)
                && let Some(tasks) = random_keys::predict_insertions(insert)
            {
                (*node).ExecProcNode = Some(random_keys::supply_key);
                update_state(|state| {
                    state.restart_stream(identify_source(query, insert), tasks, true)
                });
            }
        }
    }
}

#[cold]
unsafe fn restart_trigger_stream() {
    // SAFETY: a query is about to run, and `FINISHING_QUERY` is null or has a frame on the stack.
    unsafe {
        IS_TRIGGER_RESTART_DUE = false;
        let query = FINISHING_QUERY;
        if let Some(tasks) = query
            .as_ref()
            .and_then(|query| foreign_keys::predict_checks(query.estate))
        {
            let id = identify_source(query, ptr::null_mut());
            update_state(|state| state.restart_stream(id, tasks, true));
        }
    }
}
