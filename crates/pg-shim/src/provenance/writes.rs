//! Collects the tables that a transaction's plans write, inside and outside triggers.

use super::{ProcessLocal, copy_text};
use crate::abi::*;
use provenance::{Effects, OtherWrites, TableName, TriggerWrite};
use std::cell::RefCell;
use std::ffi::c_char;

const NAME_CACHE_LENGTH: usize = 64;

#[derive(Clone, Copy, Default)]
struct Writers {
    has_trigger: bool,
    other_writes: OtherWrites,
}

#[derive(Default)]
struct Writes {
    /// Sorted by file number.
    files: Vec<(Oid, Writers)>,
    has_delete_or_update: bool,
    /// A utility command, which has no plan, may have written any table.
    has_unlisted_write: bool,
    has_bookkeeping_write: bool,
}

type Name = [c_char; NAMEDATALEN as usize];

static WRITES: ProcessLocal<Writes> = ProcessLocal::new();

thread_local! {
    /// The names of tables that are no bookkeeping tables, by the remainder of their OIDs.
    static OTHER_NAMES: RefCell<[Name; NAME_CACHE_LENGTH]> =
        const { RefCell::new([[0; _]; _]) };
}

/// # Safety
///
/// `table` must be open.
unsafe fn is_bookkeeping_table(table: Relation) -> bool {
    // SAFETY: as for this function. A name ends with a NUL byte.
    unsafe {
        let name = &(*(*table).rd_rel).relname.data;
        let index = (*table).rd_id as usize % NAME_CACHE_LENGTH;
        if OTHER_NAMES.with_borrow(|names| names[index] == *name) {
            return false;
        }
        match provenance::classify_table_name(&copy_text(name.as_ptr())) {
            TableName::Bookkeeping => true,
            TableName::Candidate => {
                let columns = list_attributes((*table).rd_att).iter();
                let columns = columns.filter(|column| !column.attisdropped);
                let names = columns.map(|column| copy_text(column.attname.data.as_ptr()));
                provenance::has_bookkeeping_columns(&Vec::from_iter(names))
            }
            TableName::Other => {
                OTHER_NAMES.with_borrow_mut(|names| names[index] = *name);
                false
            }
        }
    }
}

/// # Safety
///
/// The executor of `query` must have finished, but not ended.
pub unsafe fn record_writes(query: *const QueryDesc) {
    // SAFETY: the lists hold the open targets of the plan. None of these calls raises an error.
    unsafe {
        let state = &*(*query).estate;
        if state.es_opened_result_relations.is_null() {
            return;
        }
        let is_in_trigger = pg_trigger_depth(std::ptr::null_mut()) != 0;
        let operation = (!(*(*query).plannedstmt).hasModifyingCTE).then_some((*query).operation);
        let other_writes = match operation {
            _ if is_in_trigger => OtherWrites::None,
            Some(CMD_DELETE) => OtherWrites::Deletes,
            _ => OtherWrites::Any,
        };
        let targets = iter_list::<ResultRelInfo>(state.es_opened_result_relations)
            .chain(iter_list(state.es_tuple_routing_result_relations));
        WRITES.with_borrow_mut(|writes| {
            writes.has_delete_or_update |= !is_in_trigger && operation != Some(CMD_INSERT);
            for table in targets.map(|target| (*target).ri_RelationDesc) {
                let (_, file_number) = get_relation_file(table);
                if file_number == 0 || (*table).rd_islocaltemp {
                    continue;
                }
                let files = &mut writes.files;
                let index = files.partition_point(|entry| entry.0 < file_number);
                if files.get(index).is_none_or(|entry| entry.0 != file_number) {
                    files.insert(index, (file_number, Writers::default()));
                    writes.has_bookkeeping_write |= is_bookkeeping_table(table);
                }
                let writers = &mut files[index].1;
                writers.has_trigger |= is_in_trigger;
                writers.other_writes = writers.other_writes.max(other_writes);
            }
        });
    }
}

pub fn record_unlisted_write() {
    WRITES.with_borrow_mut(|writes| writes.has_unlisted_write = true);
}

pub fn add_effects(effects: &mut Effects) {
    WRITES.with_borrow_mut(|writes| {
        effects.has_bookkeeping_write = writes.has_bookkeeping_write;
        let is_complete = !writes.has_unlisted_write && effects.statements.is_empty();
        for &(file_number, writers) in &writes.files {
            if writers.has_trigger && writes.has_delete_or_update {
                effects.trigger_writes.push(TriggerWrite {
                    file_number,
                    other_writes: if is_complete {
                        writers.other_writes
                    } else {
                        OtherWrites::Any
                    },
                });
            }
        }
    });
}

pub fn end_transaction() {
    WRITES.with_borrow_mut(|writes| {
        let mut files = std::mem::take(&mut writes.files);
        files.clear();
        *writes = Writes {
            files,
            ..Writes::default()
        };
    });
}
