//! Checks of parse trees and executor states.

use super::Outcome;
use crate::abi::*;
use crate::commit::find_unique_scan;
use crate::provenance::classify_conversion;
use std::{
    ffi::CStr,
    ptr::null_mut,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// Reads one row through a unique index of two columns. The queries here quote their numbers,
/// because resolving a cast would fetch ten more catalog pages during a start.
const LOOKUP: &CStr =
    c"SELECT xmin FROM pg_attribute WHERE attrelid = '1259' AND attnum = '1' LIMIT 1";

unsafe fn get_first_element<T>(list: *const List) -> *mut T {
    // SAFETY: the callers pass lists of pointers.
    unsafe { iter_list(list) }
        .next()
        .expect("the list must have an element")
}

unsafe fn parse_statement(sql: &CStr) -> *mut RawStmt {
    // SAFETY: the parser returns a list of `RawStmt`.
    unsafe { get_first_element(pg_parse_query(sql.as_ptr())) }
}

/// Passes the started executor of `sql` to `inspect`.
pub unsafe fn inspect_query<T>(sql: &CStr, inspect: impl FnOnce(*mut QueryDesc) -> T + Copy) -> T {
    let text = sql.as_ptr();
    // SAFETY: this is the call sequence of a simple query.
    unsafe {
        PushActiveSnapshot(GetTransactionSnapshot());
        let trees = pg_analyze_and_rewrite_fixedparams(
            parse_statement(sql),
            text,
            null_mut(),
            0,
            null_mut(),
        );
        let plan = pg_plan_query(get_first_element(trees), text, 0, null_mut());
        let query = CreateQueryDesc(
            plan,
            text,
            GetActiveSnapshot(),
            null_mut(),
            None_Receiver,
            null_mut(),
            null_mut(),
            0,
        );
        standard_ExecutorStart(query, 0);
        let result = inspect(query);
        standard_ExecutorFinish(query);
        standard_ExecutorEnd(query);
        FreeQueryDesc(query);
        PopActiveSnapshot();
        result
    }
}

pub unsafe fn check_parse_trees() -> Outcome {
    // SAFETY: a node's tag is checked before its other fields are read.
    unsafe {
        let parse = |sql| (*parse_statement(sql)).stmt;
        let database = parse(c"CREATE DATABASE d").cast::<CreatedbStmt>();
        check!((*database).type_ == T_CreatedbStmt);
        check!(CStr::from_ptr((*database).dbname) == c"d");
        let extension = parse(c"ALTER EXTENSION e UPDATE TO '1'").cast::<AlterExtensionStmt>();
        check!((*extension).type_ == T_AlterExtensionStmt);
        check!(CStr::from_ptr((*extension).extname) == c"e");
        let option = get_first_element::<DefElem>((*extension).options);
        check!(CStr::from_ptr((*option).defname) == c"new_version");
        let sequence = parse(c"ALTER SEQUENCE s START 1").cast::<AlterSeqStmt>();
        check!((*sequence).type_ == T_AlterSeqStmt);
        let option = get_first_element::<DefElem>((*sequence).options);
        check!(CStr::from_ptr((*option).defname) == c"start");
        let table = parse(c"ALTER TABLE t SET LOGGED").cast::<AlterTableStmt>();
        check!((*table).type_ == T_AlterTableStmt);
        check!((*get_first_element::<AlterTableCmd>((*table).cmds)).subtype == AT_SetLogged);
        let count_casts = |sql| {
            let command = get_first_element((*parse(sql).cast::<AlterTableStmt>()).cmds);
            classify_conversion(command).map(|casts| casts.iter().flatten().count())
        };
        check!(count_casts(c"ALTER TABLE t ALTER c TYPE a USING c::b::a") == Some(2));
        check!(count_casts(c"ALTER TABLE t ALTER c TYPE a USING d").is_none());
        let copy = parse(c"COPY t FROM STDIN").cast::<CopyStmt>();
        check!((*copy).type_ == T_CopyStmt && (*copy).is_from);
        check!((*parse(c"DISCARD TEMP").cast::<DiscardStmt>()).target == DISCARD_TEMP);
        let target = (*parse(c"CREATE TEMP TABLE t AS SELECT").cast::<CreateTableAsStmt>()).into;
        check!((*(*target).rel).relpersistence as u8 == RELPERSISTENCE_TEMP);
        let is_unlogged = |relation: *mut RangeVar| {
            (*relation).type_ == T_RangeVar
                && (*relation).relpersistence as u8 == RELPERSISTENCE_UNLOGGED
        };
        let table = parse(c"CREATE UNLOGGED TABLE t ()").cast::<CreateStmt>();
        check!((*table).type_ == T_CreateStmt && is_unlogged((*table).relation));
        let sequence = parse(c"CREATE UNLOGGED SEQUENCE s").cast::<CreateSeqStmt>();
        check!((*sequence).type_ == T_CreateSeqStmt && is_unlogged((*sequence).sequence));
        let copy = parse(c"CREATE UNLOGGED TABLE t AS SELECT").cast::<CreateTableAsStmt>();
        check!((*copy).type_ == T_CreateTableAsStmt && is_unlogged((*(*copy).into).rel));
    }
    Ok(())
}

pub unsafe fn check_plans() -> Outcome {
    // SAFETY: the executor has started.
    let is_lookup = |sql| unsafe { inspect_query(sql, |query| find_unique_scan(query).is_some()) };
    check!(is_lookup(LOOKUP));
    for other_query in [
        c"SELECT xmin FROM pg_attribute WHERE attrelid = '1259'",
        c"SELECT xmin FROM pg_attribute WHERE attrelid = '1259' AND attnum < '2'",
        c"SELECT xmin FROM pg_attribute WHERE attrelid = ANY ('{1249,1259}') AND attnum = '1'",
        c"SELECT xmin, (SELECT 1) FROM pg_attribute WHERE attrelid = '1259' AND attnum = '1'",
        c"SELECT xmin FROM pg_index WHERE indrelid = '1259'",
    ] {
        check!(!is_lookup(other_query));
    }
    Ok(())
}

pub unsafe fn check_scan() -> Outcome {
    static HAS_MATCHED_SCAN_TUPLE: AtomicBool = AtomicBool::new(false);
    unsafe extern "C" fn compare_xmin(scan: *mut PlanState) -> *mut TupleTableSlot {
        // SAFETY: `scan` is the index scan of `LOOKUP`, whose projection has filled `tts_values`.
        unsafe {
            let row = (*scan)
                .ExecProcNodeReal
                .expect("ExecProcNodeReal must be set")(scan);
            let slot = (*scan.cast::<ScanState>()).ss_ScanTupleSlot;
            let header = (*ExecFetchSlotHeapTuple(slot, false, null_mut())).t_data;
            let is_match = u32::from((*row).tts_flags) & TTS_FLAG_EMPTY == 0
                && *(*row).tts_values as TransactionId == (*header).t_choice.t_heap.t_xmin;
            HAS_MATCHED_SCAN_TUPLE.store(is_match, Relaxed);
            row
        }
    }
    // SAFETY: the executor has started.
    unsafe {
        inspect_query(LOOKUP, |query| {
            if let Some(scan) = find_unique_scan(query) {
                (*scan).ExecProcNode = Some(compare_xmin);
                run_query(query);
            }
        });
    }
    check!(HAS_MATCHED_SCAN_TUPLE.load(Relaxed));
    Ok(())
}

pub unsafe fn check_receiver() -> Outcome {
    static HAS_RECEIVED_ROW: AtomicBool = AtomicBool::new(false);
    extern "C" fn receive_row(_: *mut TupleTableSlot, _: *mut DestReceiver) -> bool {
        HAS_RECEIVED_ROW.swap(true, Relaxed)
    }
    // SAFETY: the receiver outlives the query's run.
    unsafe {
        check!((*CreateDestReceiver(DestIntoRel)).mydest == DestIntoRel);
        inspect_query(c"SELECT", |query| {
            check!((*query).dest == None_Receiver);
            let mut receiver = DestReceiver {
                receiveSlot: Some(receive_row),
                ..*None_Receiver
            };
            (*query).dest = &raw mut receiver;
            run_query(query);
            (*query).dest = None_Receiver;
            check!(HAS_RECEIVED_ROW.load(Relaxed));
            Ok(())
        })
    }
}

unsafe fn run_query(query: *mut QueryDesc) {
    // SAFETY: the callers have started the executor.
    unsafe {
        standard_ExecutorRun(
            query,
            ForwardScanDirection,
            0,
            #[cfg(not(feature = "v18"))]
            true,
        )
    }
}
