//! Rows that a plan node has in memory and has not returned yet: the result of a function such as
//! `unnest`, a `VALUES` list, and the groups of a hash aggregate, which serves `IN (SELECT ...)`.

use super::{
    index_scans::COPIED_ROW_COUNT_MAX,
    plan::{borrow_array, cast_expression},
    relations::{borrow_datum, get_row_tid},
};
use crate::abi::*;
use lookahead::Field;

pub unsafe fn has_stored_rows(node: *mut PlanState) -> bool {
    // SAFETY: a node's tag determines its type.
    unsafe {
        match (*node).type_ {
            T_FunctionScanState | T_ValuesScanState => {
                get_row_tid((*node.cast::<ScanState>()).ss_ScanTupleSlot).is_some()
            }
            T_AggState => {
                let aggregate = node.cast::<AggState>();
                (*aggregate).aggstrategy == AGG_HASHED
                    && (*aggregate).num_hashes == 1
                    && (*aggregate).table_filled
                    && !(*aggregate).agg_done
            }
            _ => false,
        }
    }
}

/// # Safety
///
/// [`has_stored_rows`] must be true, and the executor must be between two rows of `node`.
pub unsafe fn visit_stored_rows(node: *mut PlanState, visit: impl FnMut(&[Field])) {
    // SAFETY: a node's tag determines its type.
    unsafe {
        match (*node).type_ {
            T_FunctionScanState => visit_function_rows(node.cast(), visit),
            T_ValuesScanState => visit_values(node.cast(), visit),
            _ => visit_groups((*node.cast::<AggState>()).perhash, visit),
        }
    }
}

/// The result is valid until the slot changes.
unsafe fn borrow_fields<'a>(slot: *mut TupleTableSlot) -> Vec<Field<'a>> {
    // SAFETY: the slot holds a row, and its arrays have an element for each attribute.
    unsafe {
        let attributes = list_attributes((*slot).tts_tupleDescriptor);
        slot_getsomeattrs_int(slot, attributes.len() as i32);
        let borrow_field = |(index, attribute)| {
            if *(*slot).tts_isnull.add(index) {
                return Field::Null;
            }
            borrow_datum(&*(*slot).tts_values.add(index), attribute)
        };
        attributes.iter().enumerate().map(borrow_field).collect()
    }
}

unsafe fn visit_function_rows(scan: *mut FunctionScanState, mut visit: impl FnMut(&[Field])) {
    // SAFETY: a new read pointer starts at the position of the scan's own, which has index 0.
    unsafe {
        let results = list_function_results(scan);
        if results
            .iter()
            .any(|it| it.rows.is_null() || !tuplestore_in_memory(it.rows))
        {
            return;
        }
        let readers = Vec::from_iter(results.iter().map(|result| {
            tuplestore_select_read_pointer(
                result.rows,
                tuplestore_alloc_read_pointer(result.rows, 0),
            );
            (
                result,
                MakeSingleTupleTableSlot(result.descriptor, &TTSOpsMinimalTuple),
            )
        }));
        let advance_readers = || {
            readers
                .iter()
                .all(|(result, slot)| tuplestore_gettupleslot(result.rows, true, false, *slot))
        };
        for _ in (0..COPIED_ROW_COUNT_MAX).take_while(|_| advance_readers()) {
            visit(&Vec::from_iter(readers.iter().flat_map(
                |(result, slot)| {
                    borrow_fields(*slot)
                        .into_iter()
                        .take(result.column_count as usize)
                },
            )));
        }
        for (result, slot) in readers {
            tuplestore_select_read_pointer(result.rows, 0);
            ExecDropSingleTupleTableSlot(slot);
        }
    }
}

unsafe fn visit_values(scan: *mut ValuesScanState, mut visit: impl FnMut(&[Field])) {
    // SAFETY: each row is a list of expressions, whose types are those of the scan's attributes.
    unsafe {
        let attributes = list_attributes((*(*scan).ss.ss_ScanTupleSlot).tts_tupleDescriptor);
        let rows = borrow_array((*scan).exprlists, (*scan).array_len).iter();
        for row in rows
            .skip(((*scan).curr_idx + 1) as usize)
            .take(COPIED_ROW_COUNT_MAX)
        {
            let fields = iter_list::<Expr>(*row)
                .zip(attributes)
                .map(|(expression, attribute)| {
                    let constant =
                        cast_expression::<Const>(expression, T_Const).filter(|it| !it.constisnull);
                    constant.map_or(Field::Null, |it| borrow_datum(&it.constvalue, attribute))
                });
            visit(&Vec::from_iter(fields));
        }
    }
}

/// Passes each group with its fields at their indexes in the aggregate's input.
unsafe fn visit_groups(hash: AggStatePerHash, mut visit: impl FnMut(&[Field])) {
    // SAFETY: an entry in use has a nonzero status, and a tuple with the layout of `hashslot`.
    unsafe {
        let (table, position) = (*(*(*hash).hashtable).hashtab, (*hash).hashiter);
        if position.done {
            return;
        }
        let columns = borrow_array((*hash).hashGrpColIdxInput, (*hash).numhashGrpCols);
        let slot =
            MakeSingleTupleTableSlot((*(*hash).hashslot).tts_tupleDescriptor, &TTSOpsMinimalTuple);
        // The executor iterates downwards, and wraps around.
        let entry_count = position.cur.wrapping_sub(position.end) & table.sizemask;
        let indexes =
            (0..entry_count).map(|distance| position.cur.wrapping_sub(distance) & table.sizemask);
        let entries = indexes.map(|index| *table.data.add(index as usize));
        for entry in entries
            .filter(|entry| entry.status != 0)
            .take(COPIED_ROW_COUNT_MAX)
        {
            ExecStoreMinimalTuple(entry.firstTuple, slot, false);
            let mut row = vec![Field::Null; (*hash).largestGrpColIdx as usize];
            for (column, field) in columns.iter().zip(borrow_fields(slot)) {
                row[*column as usize - 1] = field;
            }
            visit(&row);
        }
        ExecDropSingleTupleTableSlot(slot);
    }
}
