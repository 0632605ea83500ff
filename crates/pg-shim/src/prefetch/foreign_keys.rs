//! The searches of foreign-key triggers, which fire row by row after their statement.
//!
//! PostgreSQL's queue of trigger events is private. Inserted rows follow each other in their table, or
//! in its free-space map, and deleted rows are recorded here.

use super::{
    index_scans::COPIED_ROW_COUNT_MAX,
    lookups::create_key_lookup,
    plan::{borrow_array, get_row_value, run_node},
    relations::{convert_tid, describe_table, get_row_tid},
    state::update_state,
};
use crate::abi::*;
use lookahead::{Lookup, Output, Task, Tid};
use std::{mem, ptr::null_mut};

/// The record takes at most 12 MiB.
const DELETED_ROW_COUNT_MAX: usize = 1 << 20;

/// Returns the table that the `DELETE` of `state` changes, if it is the only one and has row triggers.
unsafe fn find_delete_target(state: *const EState) -> Option<*mut ResultRelInfo> {
    // SAFETY: the executor has started.
    unsafe {
        let mut targets = iter_list::<ResultRelInfo>((*state).es_opened_result_relations);
        let target = targets.next().filter(|_| targets.next().is_none())?;
        (*target)
            .ri_TrigDesc
            .as_ref()?
            .trig_delete_after_row
            .then_some(target)
    }
}

/// Records the rows that `query` deletes from now on, if it is a `DELETE` that fires triggers.
///
/// # Safety
///
/// The query's executor must have started.
#[inline]
pub unsafe fn record_deletions(query: *const QueryDesc) {
    // SAFETY: the root of a `DELETE` is a `ModifyTable`, which has an input.
    unsafe {
        if (*query).operation == CMD_DELETE && find_delete_target((*query).estate).is_some() {
            (*(*(*query).planstate).lefttree).ExecProcNode = Some(record_row);
        }
    }
}

unsafe extern "C" fn record_row(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: for an ordinary table, the row's column `ri_RowIdAttNo` is its `ctid`.
    unsafe {
        let row = run_node(node);
        if let Some(target) = find_delete_target((*node).state)
            && let table = (*target).ri_RelationDesc
            && (*(*table).rd_rel).relkind as u8 == RELKIND_RELATION
            && let Some(value) = get_row_value(row, (*target).ri_RowIdAttNo as usize - 1)
        {
            let tid = convert_tid(*(value as ItemPointer));
            update_state(|state| {
                if state.deleted_rows.len() < DELETED_ROW_COUNT_MAX {
                    state.deleted_rows.push(((*table).rd_id, tid));
                }
            });
        }
        row
    }
}

/// `slot` must hold a row of a table.
unsafe fn get_creator(slot: *mut TupleTableSlot) -> TransactionId {
    // SAFETY: as for this function.
    unsafe {
        let tuple = ExecFetchSlotHeapTuple(slot, false, null_mut());
        (*(*tuple).t_data).t_choice.t_heap.t_xmin
    }
}

/// Returns the reads for the rows after the one whose trigger is running.
///
/// # Safety
///
/// `state` must be in `ExecutorFinish`, and another query must be about to run. Reads catalogs.
pub unsafe fn predict_checks(state: *const EState) -> Option<Vec<Task>> {
    // SAFETY: the lists hold result relations, whose trigger slots are null or valid.
    unsafe {
        let lists = [
            (*state).es_opened_result_relations,
            (*state).es_tuple_routing_result_relations,
            (*state).es_trig_target_relations,
        ];
        let mut targets = lists
            .into_iter()
            .flat_map(|list| iter_list::<ResultRelInfo>(list));
        let (target, slot, tid) = targets.find_map(|target| {
            let mut slots = [(*target).ri_TrigNewSlot, (*target).ri_TrigOldSlot].into_iter();
            slots.find_map(|slot| {
                let tid = get_row_tid(slot).filter(|tid| tid.item != 0)?;
                // An `UPDATE` leaves the previous version of its last row in the old slot, even if it
                // queues no event. An inserted row has the ID of this transaction, or a later one.
                let is_new = get_creator(slot).wrapping_sub(GetTopTransactionIdIfAny()) as i32 >= 0;
                let row = ((*(*target).ri_RelationDesc).rd_id, tid);
                (is_new || update_state(|state| state.deleted_rows.contains(&row)))
                    .then_some((target, slot, tid))
            })
        })?;
        let relation = (*target).ri_RelationDesc;
        let table_id = (*relation).rd_id;
        let deleted_tids: Vec<_> = update_state(|state| {
            let rows = state
                .deleted_rows
                .iter()
                .skip_while(|row| **row != (table_id, tid));
            rows.filter(|(id, _)| *id == table_id)
                .map(|(_, tid)| *tid)
                .collect()
        });
        let (side, event) = match deleted_tids.len() {
            0 => (RI_TRIGGER_FK, TRIGGER_TYPE_INSERT),
            _ => (RI_TRIGGER_PK, TRIGGER_TYPE_DELETE),
        };
        let triggers = (*target).ri_TrigDesc.as_ref()?;
        let triggers = borrow_array(triggers.triggers, triggers.numtriggers)
            .iter()
            .filter(|trigger| {
                RI_FKey_trigger_type(trigger.tgfoid) as u32 == side
                    && trigger.tgtype as u32 & event != 0
            });
        let lookups = Vec::from_iter(triggers.filter_map(|trigger| describe_check(trigger, side)));
        let table = (!lookups.is_empty()).then(|| describe_table(relation, lookups))?;
        if side == RI_TRIGGER_PK {
            return Some(Task::read_rows(
                &table,
                deleted_tids.into_iter().take(COPIED_ROW_COUNT_MAX),
            ));
        }
        let creator = get_creator(slot);
        let start = Tid {
            item: tid.item + 1,
            ..tid
        };
        // The process's last insertion went to the target block.
        let storage = (*relation).rd_smgr.as_ref();
        let end_block = storage.map_or(u32::MAX, |it| it.smgr_targblock.saturating_add(1));
        let refilled =
            update_state(|state| state.list_refilled_blocks(table.file, tid.block + 1..end_block));
        let scan_rows = |start, end| Task::scan_insertions(table.clone(), start, end, creator);
        let first_end = refilled.first().copied().unwrap_or(u32::MAX);
        let scan_block = |block: u32| scan_rows(Tid { block, item: 1 }, block + 1);
        let later_tasks = refilled
            .into_iter()
            .take(COPIED_ROW_COUNT_MAX)
            .map(scan_block);
        Some(
            std::iter::once(scan_rows(start, first_end))
                .chain(later_tasks)
                .collect(),
        )
    }
}

/// Returns the search of the constraint's other table, in the index that an earlier check has opened.
unsafe fn describe_check(trigger: &Trigger, side: u32) -> Option<Lookup> {
    // SAFETY: the trigger belongs to a foreign key, which has at most `INDEX_MAX_KEYS` columns.
    unsafe {
        inspect_locked_relation(trigger.tgconstrrelid, |table| {
            let constraint =
                SearchSysCache1(CONSTROID as _, trigger.tgconstraint as Datum).as_mut()?;
            let mut column_count = 0;
            let [mut own_columns, mut other_columns] = [[0; INDEX_MAX_KEYS as usize]; 2];
            let [referencing, referenced] = [own_columns.as_mut_ptr(), other_columns.as_mut_ptr()];
            let none = null_mut();
            DeconstructFkConstraintRow(
                constraint,
                &mut column_count,
                referencing,
                referenced,
                none,
                none,
                none,
                null_mut(),
                null_mut(),
            );
            ReleaseSysCache(constraint);
            if side == RI_TRIGGER_PK {
                mem::swap(&mut own_columns, &mut other_columns);
            }
            let find_field = |column| {
                let index = other_columns[..column_count as usize]
                    .iter()
                    .position(|it| *it == column)?;
                Some(own_columns[index] as usize - 1)
            };
            let indexes = RelationGetIndexList(table).as_mut()?;
            let lookups = borrow_array(indexes.elements, indexes.length)
                .iter()
                .filter_map(|cell| {
                    inspect_locked_relation(cell.oid_value, |index| {
                        create_key_lookup(
                            index,
                            Output::Rows(describe_table(table, Vec::new())),
                            find_field,
                        )
                    })
                });
            let lookup = lookups.max_by_key(|lookup| lookup.conditions.len());
            list_free(indexes);
            lookup
        })
    }
}

/// Opens a relation for `inspect`, if this transaction already holds a lock on it.
unsafe fn inspect_locked_relation<T>(
    oid: Oid,
    inspect: impl FnOnce(Relation) -> Option<T>,
) -> Option<T> {
    // SAFETY: the lock keeps the relation's definition constant.
    unsafe {
        let tag = LOCKTAG {
            locktag_field1: MyDatabaseId,
            locktag_field2: oid,
            locktag_type: LOCKTAG_RELATION as u8,
            locktag_lockmethodid: DEFAULT_LOCKMETHOD as u8,
            ..mem::zeroed()
        };
        (AccessShareLock..=RowExclusiveLock).find(|mode| holds_lock(&tag, *mode))?;
        let relation = Some(RelationIdGetRelation(oid)).filter(|it| !it.is_null())?;
        let result = inspect(relation);
        RelationClose(relation);
        result
    }
}
