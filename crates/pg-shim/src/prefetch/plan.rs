//! The nodes of a running plan, and the flow of columns between them.

use super::relations::get_row_tid;
use crate::abi::*;
use std::{cell::Cell, collections::BTreeSet, ffi::c_void};

/// The default has no nodes, so no lookups are found in it and no catalog is read.
#[derive(Default)]
pub struct Plan {
    pub nodes: Vec<*mut PlanState>,
    pub reads_toast: bool,
    /// Set when a lookup is found.
    pub has_lookups: Cell<bool>,
}

impl Plan {
    /// # Safety
    ///
    /// The query's executor must have started.
    pub unsafe fn collect_nodes(query: *const QueryDesc) -> Self {
        unsafe extern "C" fn add_node(node: *mut PlanState, nodes: *mut c_void) -> bool {
            // SAFETY: the context is the vector below.
            unsafe { (*nodes.cast::<Vec<*mut PlanState>>()).push(node) };
            false
        }
        // SAFETY: the walk is not recursive. With a new base, it raises no error for the depth of the
        // stack, which inside a read could stop the server.
        unsafe {
            let stack_base = set_stack_base();
            let (mut nodes, mut index) = (vec![(*query).planstate], 0);
            let (mut children, mut visited) = (Vec::<*mut PlanState>::new(), BTreeSet::new());
            while index < nodes.len() {
                visit_children(nodes[index], add_node, (&raw mut children).cast());
                // The scans of all partitions refer to the same subplan.
                nodes.extend(children.drain(..).filter(|child| visited.insert(*child)));
                index += 1;
            }
            restore_stack_base(stack_base);
            Self {
                nodes,
                ..Self::default()
            }
        }
    }

    /// Whether nothing in the plan stops the scan `node` early, or rejects its rows before a join.
    ///
    /// # Safety
    ///
    /// `node` must be one of the plan's nodes.
    pub unsafe fn reads_all_rows(&self, node: *mut PlanState) -> bool {
        // SAFETY: the nodes are initialized.
        unsafe {
            let may_stop_input = |other: &*mut PlanState| {
                matches!((**other).type_, T_LimitState | T_MergeJoinState)
                    || iter_list::<SubPlanState>((**other).initPlan)
                        .any(|state| (*(*state).subplan).subLinkType == EXISTS_SUBLINK)
            };
            (*node).qual.is_null()
                && (*(*node).plan).allParam.is_null()
                && !self.nodes.iter().any(may_stop_input)
        }
    }
}

/// Returns `expression`, without binary-compatible casts, if it is a node with `tag`.
///
/// # Safety
///
/// `expression` must be a node, and `T` the type of `tag`.
pub unsafe fn cast_expression<'a, T>(mut expression: *const Expr, tag: NodeTag) -> Option<&'a T> {
    // SAFETY: as for this function.
    unsafe {
        while (*expression).type_ == T_RelabelType {
            expression = (*expression.cast::<RelabelType>()).arg;
        }
        ((*expression).type_ == tag).then(|| &*expression.cast())
    }
}

/// Returns the index of the field of `source`'s input rows that `node`'s `expression` copies.
///
/// # Safety
///
/// The nodes must be initialized.
pub unsafe fn trace_expression(
    node: *mut PlanState,
    expression: *const Expr,
    source: *mut PlanState,
) -> Option<usize> {
    // SAFETY: as for this function.
    unsafe {
        let variable = cast_expression::<Var>(expression, T_Var)?;
        let index = usize::try_from(variable.varattno - 1).ok()?;
        if node == source {
            return Some(index);
        }
        let child = match variable.varno {
            OUTER_VAR if list_partitions(node).contains(&source) => source,
            OUTER_VAR => (*node).lefttree,
            INNER_VAR => (*node).righttree,
            _ if (*node).type_ == T_SubqueryScanState => {
                (*node.cast::<SubqueryScanState>()).subplan
            }
            _ => return None,
        };
        trace_output(child, index, source)
    }
}

/// Like [`trace_expression`], for the output column of `node` at `index`. `node` may be null.
pub unsafe fn trace_output(
    node: *mut PlanState,
    index: usize,
    source: *mut PlanState,
) -> Option<usize> {
    // SAFETY: a target list holds `TargetEntry` nodes.
    unsafe {
        // These nodes read all their input before they return a row.
        if node != source && matches!(node.as_ref()?.type_, T_SortState | T_HashState | T_AggState)
        {
            return None;
        }
        let entry = iter_list::<TargetEntry>((*(*node).plan).targetlist).nth(index)?;
        trace_expression(node, (*entry).expr, source)
    }
}

/// Returns the children of an `Append` or `MergeAppend`, and none for any other node.
pub unsafe fn list_partitions<'a>(node: *mut PlanState) -> &'a [*mut PlanState] {
    // SAFETY: a node's tag determines its type.
    unsafe {
        let (append, merge) = (node.cast::<AppendState>(), node.cast::<MergeAppendState>());
        match (*node).type_ {
            T_AppendState => borrow_array((*append).appendplans, (*append).as_nplans),
            T_MergeAppendState => borrow_array((*merge).mergeplans, (*merge).ms_nplans),
            _ => &[],
        }
    }
}

/// # Safety
///
/// `start` must be null or point to `length` elements.
pub unsafe fn borrow_array<'a, T>(start: *const T, length: i32) -> &'a [T] {
    if start.is_null() {
        return &[];
    }
    // SAFETY: as for this function.
    unsafe { std::slice::from_raw_parts(start, length as usize) }
}

/// Returns the next row of `node`, as its standard `ExecProcNode` does.
pub unsafe fn run_node(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: the node is initialized.
    unsafe {
        let instrument = (*node).instrument;
        if !instrument.is_null() {
            InstrStartNode(instrument);
        }
        let row = (*node)
            .ExecProcNodeReal
            .expect("ExecProcNodeReal must be set")(node);
        if !instrument.is_null() {
            InstrStopNode(instrument, get_row_tid(row).is_some().into());
        }
        row
    }
}

/// Returns the value at `index`, unless it is NULL. `row` may be null or empty.
pub unsafe fn get_row_value(row: *mut TupleTableSlot, index: usize) -> Option<Datum> {
    // SAFETY: the first `tts_nvalid` values are valid.
    unsafe {
        get_row_tid(row).and_then(|_| list_attributes((*row).tts_tupleDescriptor).get(index))?;
        if index >= (*row).tts_nvalid as usize {
            slot_getsomeattrs_int(row, index as i32 + 1);
        }
        (!*(*row).tts_isnull.add(index)).then(|| *(*row).tts_values.add(index))
    }
}
