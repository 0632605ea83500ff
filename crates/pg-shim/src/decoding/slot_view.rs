//! Keeps `restart_lsn` in `pg_replication_slots` at or before `confirmed_flush_lsn`, as on a stock server.
//!
//! A consumer takes a later `restart_lsn` for lost log. But a slot restarts past its confirmed position
//! only if no change lies between the two, so it can continue from there.

use crate::abi::*;
use std::{cell::Cell, ffi::CStr, slice};

thread_local! {
    static STOCK_FUNCTION: Cell<PGFunction> = const { Cell::new(None) };
}

/// PostgreSQL calls no hook around a built-in function, and does not inline one that returns a set.
pub fn install_hooks() {
    // SAFETY: the table has that many entries, and the postmaster has one thread.
    unsafe {
        let first = (&raw const fmgr_builtins).cast::<FmgrBuiltin>().cast_mut();
        let mut entries = (0..fmgr_nbuiltins as usize).map(|index| first.add(index));
        let entry = entries.find(|entry| (**entry).foid == F_PG_GET_REPLICATION_SLOTS);
        let entry = entry.expect("pg_get_replication_slots must be built in");
        STOCK_FUNCTION.set((*entry).func);
        let replace = || (&raw mut (*entry).func).write_volatile(Some(list_slots));
        if crate::constants::modify_constant(entry, replace).is_none() {
            eprintln!("bunting: a slot's restart_lsn can pass its confirmed_flush_lsn");
        }
    }
}

unsafe extern "C" fn list_slots(call: FunctionCallInfo) -> Datum {
    // SAFETY: the stock function fails, or stores its rows in the query's memory. A new store keeps
    // the memory context in which it was created.
    unsafe {
        let value = STOCK_FUNCTION.get().expect("the function must be saved")(call);
        let result = &mut *(*call).resultinfo.cast::<ReturnSetInfo>();
        let attributes = list_attributes(result.setDesc);
        let [restart_index, confirmed_index] =
            [c"restart_lsn", c"confirmed_flush_lsn"].map(|name| {
                let mut names =
                    (attributes.iter()).map(|it| CStr::from_ptr(it.attname.data.as_ptr()));
                (names.position(|it| it == name)).expect("the function must have both columns")
            });
        let query_context = (*result.econtext).ecxt_per_query_memory;
        let context = std::ptr::replace(&raw mut CurrentMemoryContext, query_context);
        let rows = tuplestore_begin_heap(true, false, work_mem);
        CurrentMemoryContext = context;
        let row = MakeSingleTupleTableSlot(result.setDesc, &TTSOpsMinimalTuple);
        while tuplestore_gettupleslot(result.setResult, true, false, row) {
            slot_getsomeattrs_int(row, attributes.len() as i32);
            let values = slice::from_raw_parts_mut((*row).tts_values, attributes.len());
            if !*(*row).tts_isnull.add(confirmed_index) {
                values[restart_index] = values[restart_index].min(values[confirmed_index]);
            }
            tuplestore_putvalues(rows, result.setDesc, values.as_mut_ptr(), (*row).tts_isnull);
        }
        ExecDropSingleTupleTableSlot(row);
        tuplestore_end(std::mem::replace(&mut result.setResult, rows));
        value
    }
}
