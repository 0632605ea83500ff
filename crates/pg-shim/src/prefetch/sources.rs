//! The plan nodes whose next reads or rows can be predicted.
//!
//! Each function's `node` must belong to the running query.

use super::{
    index_scans::{BtreeScan, COPIED_ROW_COUNT_MAX},
    plan::{Plan, borrow_array, list_partitions},
    relations::{convert_tid, describe_file, describe_table, get_row_tid},
    stored_rows::{has_stored_rows, visit_stored_rows},
};
use crate::abi::*;
use lookahead::{File, Lookup, Table, Task, Tid};
use std::rc::Rc;

/// Sequential readahead continues from there.
const PARTITION_BLOCK_COUNT_MAX: u32 = 64;

/// Whether `node` has started, and may have more to read.
pub unsafe fn is_active(node: *mut PlanState) -> bool {
    // SAFETY: a node's tag determines its type.
    unsafe {
        match (*node).type_ {
            T_AppendState => (*node.cast::<AppendState>()).as_begun,
            T_MergeAppendState => !(*node.cast::<MergeAppendState>()).ms_initialized,
            T_BitmapHeapScanState => get_bitmap_block(node.cast()).is_some(),
            T_TidScanState => !list_remaining_tids(node.cast()).is_empty(),
            T_SeqScanState | T_TidRangeScanState => get_scan_tid(node).is_some(),
            _ => {
                has_stored_rows(node)
                    || BtreeScan::find(node).is_some_and(|scan| scan.has_remainder())
            }
        }
    }
}

/// Whether a prediction without lookups may include pages of `file`. `node` must be active.
pub unsafe fn reads_file(node: *mut PlanState, file: File) -> bool {
    // SAFETY: the other active nodes start with a `ScanState`.
    unsafe {
        if matches!((*node).type_, T_AppendState | T_MergeAppendState) {
            return true;
        }
        let table = (*node.cast::<ScanState>()).ss_currentRelation;
        !table.is_null() && describe_file(table) == file
            || BtreeScan::find(node).is_some_and(|scan| describe_file(scan.index) == file)
    }
}

/// Returns the remaining reads of the active `node`, with the lookups that `plan` makes for its rows.
pub unsafe fn predict_reads(node: *mut PlanState, plan: &Plan) -> Option<Vec<Task>> {
    // SAFETY: a node's tag determines its type.
    unsafe {
        if matches!((*node).type_, T_AppendState | T_MergeAppendState) {
            return Some(predict_partitions(node));
        }
        let lookups = plan.find_lookups(node);
        if let Some(scan) = BtreeScan::find(node) {
            return scan.predict_remainder(scan.describe_output(lookups));
        }
        if has_stored_rows(node) {
            return (!lookups.is_empty()).then(|| {
                let mut tasks = Vec::new();
                visit_stored_rows(node, |row| {
                    tasks.extend(Lookup::start_searches(&lookups, row))
                });
                tasks
            });
        }
        let table = describe_table((*node.cast::<ScanState>()).ss_currentRelation, lookups);
        Some(match (*node).type_ {
            T_BitmapHeapScanState => predict_bitmap(node.cast(), &table)?,
            T_TidScanState => {
                let tids = list_remaining_tids(node.cast()).iter().copied();
                Task::read_rows(&table, tids.take(COPIED_ROW_COUNT_MAX).map(convert_tid))
            }
            // Readahead covers the table's own pages.
            _ if table.lookups.is_empty() => return None,
            _ => vec![Task::scan_table(table, get_scan_tid(node)?, u32::MAX)],
        })
    }
}

unsafe fn get_scan_tid(node: *mut PlanState) -> Option<Tid> {
    // SAFETY: `node` is a scan.
    unsafe { get_row_tid((*node.cast::<ScanState>()).ss_ScanTupleSlot) }
}

unsafe fn list_remaining_tids<'a>(scan: *const TidScanState) -> &'a [ItemPointerData] {
    // SAFETY: the list is null until the scan has evaluated it. Its position then starts at -1.
    unsafe {
        let tids = borrow_array((*scan).tss_TidList, (*scan).tss_NumTids);
        tids.get(((*scan).tss_TidPtr + 1) as usize..)
            .unwrap_or_default()
    }
}

unsafe fn predict_bitmap(scan: *const BitmapHeapScanState, table: &Rc<Table>) -> Option<Vec<Task>> {
    let mut tasks = Vec::new();
    // SAFETY: `scan` is initialized.
    unsafe {
        let first_block = get_bitmap_block(scan)?;
        visit_bitmap(scan, |block, items| {
            let locate_item = |item: &u16| Tid { block, item: *item };
            match items {
                _ if block < first_block => {}
                [] => tasks.push(Task::scan_table(table.clone(), locate_item(&1), block + 1)),
                _ => tasks.extend(Task::read_rows(table, items.iter().map(locate_item))),
            }
            tasks.len() < COPIED_ROW_COUNT_MAX
        });
    }
    Some(tasks)
}

/// Predicts the children that have not started. A merge first reads one row of each.
unsafe fn predict_partitions(node: *mut PlanState) -> Vec<Task> {
    // SAFETY: `node` is one of the two types.
    unsafe {
        let children = list_partitions(node);
        let is_merge = (*node).type_ == T_MergeAppendState;
        let (append, merge) = (node.cast::<AppendState>(), node.cast::<MergeAppendState>());
        let (indexes, unpruned): (Vec<_>, _) = if is_merge {
            let is_unstarted = |index: &usize| (*merge).ms_slots.add(*index).read().is_null();
            (
                (0..children.len()).filter(is_unstarted).collect(),
                (*merge).ms_valid_subplans,
            )
        } else {
            let current = (*append).as_whichplan.max(0) as usize;
            // The leader of a parallel append starts with the last child.
            let indexes = if !(*append).as_pstate.is_null() && ParallelWorkerNumber < 0 {
                (0..current).rev().collect()
            } else {
                (current + 1..children.len()).collect()
            };
            (indexes, (*append).as_valid_subplans)
        };
        let indexes = indexes
            .into_iter()
            .filter(|index| bms_is_member(*index as i32, unpruned));
        indexes
            .filter_map(|index| predict_unstarted_scan(children[index], is_merge))
            .collect()
    }
}

unsafe fn predict_unstarted_scan(node: *mut PlanState, stops_at_first_match: bool) -> Option<Task> {
    // SAFETY: a node's tag determines its type.
    unsafe {
        if node.as_ref()?.type_ == T_SeqScanState {
            let table = describe_table((*node.cast::<ScanState>()).ss_currentRelation, Vec::new());
            return Some(Task::scan_table(
                table,
                Tid { block: 0, item: 1 },
                PARTITION_BLOCK_COUNT_MAX,
            ));
        }
        let Some(btree) = BtreeScan::find_with_table(node) else {
            // Such as the sort or the partial aggregate of one partition.
            return predict_unstarted_scan((*node).lefttree, false);
        };
        let mut scan = btree.describe_scan(btree.describe_output(Vec::new()))?;
        scan.stops_at_first_match = stops_at_first_match;
        let (scan, conditions) = (Rc::new(scan), btree.list_conditions(|_| None)?);
        Lookup { scan, conditions }.start_search(&[])
    }
}
