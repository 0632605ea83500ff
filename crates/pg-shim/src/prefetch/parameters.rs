//! The values in a plan that are copies of the statement's parameters or constants.
//!
//! Each function's nodes must belong to the running query. A result has the type of its expression.

use super::{
    index_scans::BtreeScan,
    plan::{Plan, borrow_array, cast_expression},
};
use crate::abi::*;

/// Bounds the chain of nodes through which a value is traced.
const TRACE_STEP_COUNT_MAX: usize = 16;

enum Origin {
    /// An output column of a node, by its index.
    Output(*mut PlanState, usize),
    Value(Datum),
}

/// Returns the value of a constant or of a statement's parameter, unless it is NULL. Reading a
/// variable of PL/pgSQL would take a call, so it counts as unknown.
pub unsafe fn read_constant(state: *const EState, expression: *const Expr) -> Option<Datum> {
    // SAFETY: a list without a hook has `numParams` values.
    unsafe {
        if let Some(constant) = cast_expression::<Const>(expression, T_Const) {
            return (!constant.constisnull).then_some(constant.constvalue);
        }
        let parameter = cast_expression::<Param>(expression, T_Param)?;
        let list = (*state).es_param_list_info.as_ref()?;
        if parameter.paramkind != PARAM_EXTERN || list.paramFetch.is_some() {
            return None;
        }
        let values = borrow_array(list.params.as_ptr(), list.numParams);
        let value = values.get(usize::try_from(parameter.paramid - 1).ok()?)?;
        (!value.isnull && value.ptype == parameter.paramtype).then_some(value.value)
    }
}

/// Returns the value that every row of `node` has in the output column at `index`.
pub unsafe fn trace_known_output(plan: &Plan, node: *mut PlanState, index: usize) -> Option<Datum> {
    let mut origin = Origin::Output(node, index);
    for _ in 0..TRACE_STEP_COUNT_MAX {
        origin = match origin {
            Origin::Value(value) => return Some(value),
            // SAFETY: `node` is null or initialized.
            Origin::Output(node, index) => unsafe { find_output_origin(plan, node, index) }?,
        };
    }
    None
}

unsafe fn find_output_origin(plan: &Plan, node: *mut PlanState, index: usize) -> Option<Origin> {
    // SAFETY: a target list holds `TargetEntry` nodes, and a node's tag determines its type.
    unsafe {
        let entry = iter_list::<TargetEntry>((*node.as_ref()?.plan).targetlist).nth(index)?;
        let Some(variable) = cast_expression::<Var>((*entry).expr, T_Var) else {
            return read_constant((*node).state, (*entry).expr).map(Origin::Value);
        };
        let column = variable.varattno;
        let child = match (variable.varno, (*node).type_) {
            (OUTER_VAR, _) => (*node).lefttree,
            (INNER_VAR, _) => (*node).righttree,
            (_, T_SubqueryScanState) => (*node.cast::<SubqueryScanState>()).subplan,
            (_, T_CteScanState) => (*node.cast::<CteScanState>()).cteplanstate,
            (_, T_ModifyTableState) => return find_returned_origin(plan, node.cast(), variable),
            _ => return find_scanned_origin(node, variable),
        };
        Some(Origin::Output(child, usize::try_from(column - 1).ok()?))
    }
}

/// A scan's column is known if an index key compares it with a known value for equality.
unsafe fn find_scanned_origin(node: *mut PlanState, variable: &Var) -> Option<Origin> {
    // SAFETY: the node is initialized.
    let scan = unsafe { BtreeScan::find_with_table(node) }?;
    scan.find_column_value(variable).map(Origin::Value)
}

/// `RETURNING` names a column of the target, which the statement assigns or has scanned.
unsafe fn find_returned_origin(
    plan: &Plan,
    node: *mut ModifyTableState,
    variable: &Var,
) -> Option<Origin> {
    // SAFETY: an `UPDATE` has a list of column numbers for each target. Scans start with a `Scan`.
    unsafe {
        let (input, column) = ((*node).ps.lefttree, variable.varattno);
        match (*node).operation {
            CMD_INSERT => return Some(Origin::Output(input, usize::try_from(column - 1).ok()?)),
            CMD_UPDATE if (*node).mt_nrels == 1 => {
                let lists = (*(*node).ps.plan.cast::<ModifyTable>()).updateColnosLists;
                let list = iter_list::<List>(lists).next()?.as_ref()?;
                let mut assigned = borrow_array(list.elements, list.length).iter();
                if let Some(index) = assigned.position(|cell| cell.int_value == column.into()) {
                    return Some(Origin::Output(input, index));
                }
            }
            CMD_DELETE if (*node).mt_nrels == 1 => {}
            _ => return None,
        }
        let scans_target = |scan: &&*mut PlanState| {
            matches!((***scan).type_, T_IndexScanState | T_BitmapHeapScanState)
                && (*(***scan).plan.cast::<Scan>()).scanrelid
                    == (*(*node).resultRelInfo).ri_RangeTableIndex
        };
        find_scanned_origin(*plan.nodes.iter().find(scans_target)?, variable)
    }
}
