//! The pages whose keys a statement knows before it reads them: from its parameters and constants, or
//! from the row that it is storing. They are requested together with the statement's first miss, so
//! a cached statement pays nothing (journal/known-keys.md).
//!
//! All of this runs inside a read, which cannot open an index. So a process remembers the indexes in
//! which its insertions have missed.

use super::{
    hooks::get_running_query,
    index_scans::BtreeScan,
    pages::CachedPages,
    parameters::trace_known_output,
    plan::{Plan, borrow_array, get_row_value},
    relations::{borrow_datum, describe_file, describe_index, list_key_columns},
    state::{ProcessCell, update_state},
};
use crate::abi::*;
use block_cache::BlockKey;
use lookahead::{Field, File, Lookup, Operand, Output, PageId, Stream, Task};
use std::{collections::BTreeMap, rc::Rc};

/// Some of a plan's scans may never run.
const SEARCH_COUNT_MAX: usize = 12;
/// A search that finds an inner page absent continues at the statement's next miss.
const ATTEMPT_COUNT_MAX: u8 = 3;
const TABLE_COUNT_MAX: usize = 1024;

struct MissedIndex {
    columns: Vec<AttrNumber>,
    scan: Rc<lookahead::IndexScan>,
}

/// By the file of their table. An outdated description costs at most a useless request.
static MISSED_INDEXES: ProcessCell<BTreeMap<File, Vec<Rc<MissedIndex>>>> =
    ProcessCell::new(BTreeMap::new());

/// What has been requested for one execution of a query.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    attempt_count: u8,
    has_used_row: bool,
}

/// Runs before the read of the absent `page`, whose block is `key`. Returns whether it has requested
/// that block, which it does only together with others.
pub fn request_known_pages(page: PageId, key: BlockKey) -> bool {
    // SAFETY: outside an abort, the query is null or has a frame on the stack.
    unsafe {
        let query = get_running_query();
        if query.is_null() || !IsTransactionState() {
            return false;
        }
        let mut progress = update_state(|state| *state.get_progress(query.addr()));
        let mut tasks = Vec::new();
        for target in iter_list::<ResultRelInfo>((*(*query).estate).es_opened_result_relations) {
            if is_storing_row(target) && record_index_miss(target, page.file) {
                if !std::mem::replace(&mut progress.has_used_row, true) {
                    let get_value = |index| get_row_value((*target).ri_newTupleSlot, index);
                    add_insertions(target, get_value, &mut tasks);
                }
                break;
            }
        }
        if progress.attempt_count < ATTEMPT_COUNT_MAX {
            progress.attempt_count += 1;
            add_later_searches(&Plan::collect_nodes(query), &mut tasks);
        }
        tasks.truncate(SEARCH_COUNT_MAX);
        let (mut stream, mut pages) = (Stream::default(), CachedPages::for_misses());
        if !tasks.is_empty() {
            stream.restart(tasks, &mut pages);
        }
        if !stream.is_waiting() {
            progress.attempt_count = ATTEMPT_COUNT_MAX;
        }
        update_state(|state| *state.get_progress(query.addr()) = progress);
        pages.send_with_miss(key)
    }
}

/// Whether `target`'s new row is in its table, and its slot owns a copy. Any other content of the slot may
/// point to freed memory. Before that, a read of a catalog may also find the list of indexes half built.
unsafe fn is_storing_row(target: *const ResultRelInfo) -> bool {
    // SAFETY: the slot is null until the first row.
    let slot = unsafe { (*target).ri_newTupleSlot.as_ref() };
    slot.is_some_and(|slot| {
        u32::from(slot.tts_flags) & TTS_FLAG_SHOULDFREE != 0 && slot.tts_tid.ip_posid != 0
    })
}

/// Returns whether `file` is one of `target`'s indexes. Remembers it, if it has an entry for each row.
unsafe fn record_index_miss(target: *const ResultRelInfo, file: File) -> bool {
    // SAFETY: the caller has checked `is_storing_row`, so every index is open.
    unsafe {
        let indexes = borrow_array((*target).ri_IndexRelationDescs, (*target).ri_NumIndices);
        let find_index = |file| indexes.iter().position(|it| describe_file(*it) == file);
        let Some(position) = find_index(file) else {
            return false;
        };
        let index = indexes[position];
        let definition = *(*target).ri_IndexRelationInfo.add(position);
        MISSED_INDEXES.update(|tables| {
            if tables.len() > TABLE_COUNT_MAX {
                tables.clear();
            }
            let table = describe_file((*target).ri_RelationDesc);
            let missed = tables.entry(table).or_default();
            if missed.iter().all(|it| it.scan.file != file)
                && (*definition).ii_Predicate.is_null()
                && let Some(mut scan) = describe_index(index, Output::Nothing)
            {
                // A new row follows the others with its key.
                (scan.is_backward, scan.stops_at_first_match) = (true, true);
                missed.retain(|it| find_index(it.scan.file).is_some());
                missed.push(Rc::new(MissedIndex {
                    columns: list_key_columns(index).into(),
                    scan: Rc::new(scan),
                }));
            }
        });
        true
    }
}

/// Adds the searches of the nodes that have not started.
unsafe fn add_later_searches(plan: &Plan, tasks: &mut Vec<Task>) {
    // SAFETY: a node's tag determines its type.
    unsafe {
        for &node in &plan.nodes {
            let modification = node.cast::<ModifyTableState>();
            if tasks.len() >= SEARCH_COUNT_MAX {
                return;
            } else if let Some(scan) = BtreeScan::find(node) {
                tasks.extend(scan.predict_first_match());
            } else if (*node).type_ == T_ModifyTableState
                && (*modification).operation == CMD_INSERT
                && !(*modification).mt_done
                && !is_storing_row((*modification).resultRelInfo)
            {
                let get_value = |index| trace_known_output(plan, (*node).lefttree, index);
                add_insertions((*modification).resultRelInfo, get_value, tasks);
            }
        }
    }
}

/// Adds a descent into each missed index of `target`. `get_value` takes the index of a column.
unsafe fn add_insertions(
    target: *const ResultRelInfo,
    get_value: impl Fn(usize) -> Option<Datum>,
    tasks: &mut Vec<Task>,
) {
    // SAFETY: the relation is open, and each value has the type of its column.
    unsafe {
        let table = (*target).ri_RelationDesc;
        let indexes = MISSED_INDEXES.update(|tables| tables.get(&describe_file(table)).cloned());
        let copy_value = |column: &AttrNumber| {
            let index = usize::try_from(column - 1).ok()?;
            let attribute = list_attributes((*table).rd_att).get(index)?;
            match borrow_datum(&get_value(index)?, attribute) {
                Field::Bytes(bytes) => Some(Operand::Constant(bytes.into())),
                _ => None,
            }
        };
        for index in indexes.into_iter().flatten() {
            let values = index.columns.iter().map_while(copy_value);
            tasks.extend(Lookup::start_prefix_search(index.scan.clone(), values));
        }
    }
}
