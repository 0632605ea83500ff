//! Finds out what each statement reads and writes. Whatever is not recognized here counts as
//! depending on every pending commit.

use super::{
    SESSION, Writes, get_pending_commits,
    registry::{RelationSet, get_registry},
    wait_or_raise,
};
use crate::nodes::*;
use std::ffi::{CStr, c_char, c_int, c_void};

/// Lower OIDs belong to the system catalogs, which PostgreSQL also changes outside the executor.
const FIRST_USER_OID: u32 = 16_384;
const ALL_INDEXED_COLUMNS: c_int = 0;
/// Column 0, the whole row, in a set whose members are offset by the system columns.
const WHOLE_ROW_MEMBER: c_int = 7;
const VOLATILE: c_char = b'v' as c_char;

/// `nextval`, `random`, `clock_timestamp` and `gen_random_uuid` are volatile, but see no commit.
const INDEPENDENT_FUNCTION_OIDS: [u32; 4] = [1574, 1598, 2649, 3432];
/// `txid_current_snapshot` and `pg_current_snapshot` are stable, but list the commits.
const SNAPSHOT_FUNCTION_OIDS: [u32; 2] = [2944, 5061];

/// Utility commands that read and write rows only through the executor, if at all.
const TRANSPARENT_COMMANDS: [&CStr; 14] = [
    c"BEGIN",
    c"CALL",
    c"COMMIT",
    c"DEALLOCATE",
    c"DO",
    c"EXECUTE",
    c"PREPARE",
    c"RELEASE",
    c"RESET",
    c"ROLLBACK",
    c"SAVEPOINT",
    c"SET",
    c"SHOW",
    c"START TRANSACTION",
];

type Pointer = *mut c_void;
type ExecutorStartHook = unsafe extern "C" fn(*mut QueryDesc, c_int);
type PlanWalker = unsafe extern "C" fn(*mut PlanState, *mut bool) -> bool;

postgres_functions! {
    fn CreateCommandTag(statement: *const c_void) -> c_int;
    fn ExecFetchSlotHeapTuple(slot: Pointer, materializes: bool, must_free: *mut bool) -> *const HeapTuple;
    fn GetCommandTagName(tag: c_int) -> *const c_char;
    fn GetCurrentTransactionNestLevel() -> c_int;
    fn MemoryContextAllocZero(context: Pointer, byte_count: usize) -> Pointer;
    fn RelationClose(relation: *const RelationData);
    fn RelationGetIndexAttrBitmap(relation: *const RelationData, kind: c_int) -> Pointer;
    fn RelationIdGetRelation(relation_id: u32) -> *const RelationData;
    fn bms_free(set: Pointer);
    fn bms_is_member(member: c_int, set: *const c_void) -> bool;
    fn bms_overlap(first: *const c_void, second: *const c_void) -> bool;
    fn func_volatile(function_id: u32) -> c_char;
    fn planstate_tree_walker(state: *mut PlanState, walker: PlanWalker, context: *mut bool) -> bool;
    fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
}

postgres_variables! {
    static ExecutorStart_hook: Option<ExecutorStartHook>;
}

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { *ExecutorStart_hook() = Some(start_executor) };
}

/// Calls `run_command`, which executes `statement`.
///
/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn track_utility_command(statement: *const c_void, run_command: impl FnOnce() + Copy) {
    if get_registry().is_none() {
        return run_command();
    }
    // SAFETY: a tag's name is a static string.
    unsafe {
        let command = CStr::from_ptr(GetCommandTagName(CreateCommandTag(statement)));
        if command == c"LISTEN" {
            SESSION.is_listening.set(true);
        }
        let was_in_opaque_command = SESSION.is_in_opaque_command.get();
        if !TRANSPARENT_COMMANDS.contains(&command) {
            SESSION.is_in_opaque_command.set(true);
            SESSION.record_opaque_operation();
        }
        run_command();
        SESSION.is_in_opaque_command.set(was_in_opaque_command);
    }
}

/// A function that is not volatile sees rows only through the executor.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn record_function_call(function_id: u32) {
    if get_registry().is_some()
        && !INDEPENDENT_FUNCTION_OIDS.contains(&function_id)
        // SAFETY: as for this function.
        && (unsafe { func_volatile(function_id) } == VOLATILE
            || SNAPSHOT_FUNCTION_OIDS.contains(&function_id))
    {
        SESSION.record_opaque_operation();
    }
}

unsafe extern "C" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    // SAFETY: the arguments are PostgreSQL's, and the query's relations are locked.
    unsafe {
        standard_ExecutorStart(query, flags);
        let statement = (*query).statement;
        let is_plain_select = (*query).operation == COMMAND_SELECT
            && !statement.has_modifying_cte
            && statement.row_marks.is_none();
        match is_plain_select {
            true => guard_select(&*query),
            false => record_writes(statement),
        }
    }
}

fn iter_relations(statement: &PlannedStmt) -> impl Iterator<Item = &'static RangeTblEntry> {
    let entries = statement.range_table.map_or(&[][..], List::get_elements);
    (entries.iter().copied()).filter(|entry| entry.kind == ENTRY_KIND_RELATION)
}

/// Views, `EXCLUDED` and partitioned tables have no rows. The plan lists the tables that it reads.
fn list_relations(statement: &PlannedStmt) -> RelationSet {
    iter_relations(statement).fold(RelationSet::EMPTY, |set, entry| match entry.relation_kind {
        b'v' | b'c' | b'p' => set,
        b'r' | b'm' if entry.relation_id >= FIRST_USER_OID => {
            set | RelationSet::from_relation(entry.relation_id)
        }
        _ => RelationSet::ALL,
    })
}

/// A write also sees commits that are later than its snapshot, so only its reply can wait.
unsafe fn record_writes(statement: &PlannedStmt) {
    SESSION.observe_relations(list_relations(statement));
    for entry in iter_relations(statement).filter(|entry| entry.lock_mode >= ROW_EXCLUSIVE_LOCK) {
        match entry.relation_kind {
            b'v' | b'c' => {}
            b'r' if entry.relation_id >= FIRST_USER_OID => {
                let relation = RelationSet::from_relation(entry.relation_id);
                // SAFETY: the statement has locked the relation.
                let removals = match unsafe { may_remove_rows(entry) } {
                    true => relation,
                    false => RelationSet::EMPTY,
                };
                SESSION.writes.update(|writes| Writes {
                    changed: writes.changed | relation,
                    with_removals: writes.with_removals | removals,
                    ..writes
                });
            }
            // A row can be routed to a partition that the plan does not list.
            _ => SESSION.record_opaque_operation(),
        }
    }
    // SAFETY: reads this process's transaction state. A subtransaction's rows carry another ID.
    if unsafe { GetCurrentTransactionNestLevel() } > 1 {
        SESSION.forbid_release();
    }
}

/// Returns false only if every scan that would have found an old version finds the new one.
unsafe fn may_remove_rows(entry: &RangeTblEntry) -> bool {
    let permissions = entry.required_permissions;
    match permissions & (PERMISSION_INSERT | PERMISSION_UPDATE | PERMISSION_DELETE) {
        PERMISSION_INSERT => return false,
        // An inheritance child's entry has no permissions.
        commands if commands == 0 || commands & PERMISSION_DELETE != 0 => return true,
        _ => {}
    }
    // SAFETY: the relation is locked, so it exists and its cache entry stays valid while open.
    unsafe {
        let relation = RelationIdGetRelation(entry.relation_id);
        let indexed_columns = RelationGetIndexAttrBitmap(relation, ALL_INDEXED_COLUMNS);
        let (triggers, constraints) = ((*relation).triggers, (*relation).descriptor.constraints);
        let may_change_key = bms_overlap(indexed_columns, entry.updated_columns)
            || bms_is_member(WHOLE_ROW_MEMBER, indexed_columns)
            || triggers.is_some_and(|triggers| triggers.has_before_update_row)
            || constraints.is_some_and(|constraints| constraints.has_generated_columns);
        bms_free(indexed_columns);
        RelationClose(relation);
        may_change_key
    }
}

/// The query's snapshot exists already, so it sees no commit that becomes pending later.
unsafe fn guard_select(query: &QueryDesc) {
    let Some((registry, channel)) = get_pending_commits() else {
        return;
    };
    let relations = list_relations(query.statement);
    let change_lsn = registry.get_change_lsn(relations);
    if change_lsn <= channel.get_durable_lsn() {
        return;
    }
    let mut checks_every_row = relations != RelationSet::ALL;
    // SAFETY: the executor has started, and may raise errors.
    unsafe {
        add_row_checks(query.plan_state, &mut checks_every_row);
        match checks_every_row {
            true => wait_or_raise(channel, registry.get_removal_lsn(relations)),
            false => wait_or_raise(channel, change_lsn),
        }
    }
}

/// Takes the place of a scan's filter, which sees each visible row before any other expression.
#[repr(C)]
struct RowCheck {
    state: ExprState,
    /// May be null.
    filter: *mut ExprState,
}

unsafe extern "C" fn add_row_checks(node: *mut PlanState, checks_every_row: *mut bool) -> bool {
    // SAFETY: `node` is an initialized executor node. As for every allocation of PostgreSQL 15, the
    // word before it is its memory context, which lives as long as the query.
    unsafe {
        match (*node).tag {
            SEQUENTIAL_SCAN | INDEX_SCAN | BITMAP_HEAP_SCAN => {
                let context = *node.cast::<Pointer>().sub(1);
                let check = MemoryContextAllocZero(context, size_of::<RowCheck>());
                let check = check.cast::<RowCheck>();
                (&raw mut (*check).state.evaluate).write(check_row);
                (*check).filter = std::mem::replace(&mut (*node).filter, check.cast());
            }
            // These skip the table, or depend on where a row version is stored.
            INDEX_ONLY_SCAN | SAMPLE_SCAN | TID_SCAN | TID_RANGE_SCAN | CUSTOM_SCAN => {
                *checks_every_row = false;
            }
            _ => {}
        }
        planstate_tree_walker(node, add_row_checks, checks_every_row)
    }
}

unsafe extern "C" fn check_row(
    state: *mut ExprState,
    context: *mut ExprContext,
    is_null: *mut bool,
) -> usize {
    // SAFETY: `state` is a `RowCheck`. The scan slot holds a pinned heap tuple and no page lock.
    unsafe {
        if let Some((registry, channel)) = get_pending_commits() {
            let tuple = ExecFetchSlotHeapTuple((*context).scan_slot, false, std::ptr::null_mut());
            if let Some(lsn) = registry.find_commit_lsn(*(*tuple).xmin) {
                wait_or_raise(channel, lsn);
            }
        }
        let filter = (*state.cast::<RowCheck>()).filter;
        if filter.is_null() {
            *is_null = false;
            return true.into();
        }
        ((*filter).evaluate)(filter, context, is_null)
    }
}
