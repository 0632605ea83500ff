//! Finds the index searches that a plan makes for each row of one of its nodes.

use super::{
    index_scans::BtreeScan,
    plan::{Plan, borrow_array, trace_expression, trace_output},
    relations::{
        describe_file, describe_index, describe_table, describe_toast_index, list_key_columns,
    },
    state::update_state,
};
use crate::abi::*;
use lookahead::{Condition, Lookup, Operand, Output};
use std::{cmp::Ordering, collections::BTreeMap, rc::Rc};

const JOIN_DEPTH_MAX: usize = 4;
/// More inner scans than this are partitions, of which pruning leaves one for each row.
const JOIN_COUNT_MAX: usize = 8;

/// Returns a search for those leading columns of `index` for which `find_field` has an input field.
///
/// # Safety
///
/// `index` must be null or open.
pub unsafe fn create_key_lookup(
    index: Relation,
    output: Output,
    find_field: impl Fn(AttrNumber) -> Option<usize>,
) -> Option<Lookup> {
    // SAFETY: as for this function.
    let (scan, columns) = unsafe { (describe_index(index, output)?, list_key_columns(index)) };
    let fields = columns.iter().map_while(|column| find_field(*column));
    Lookup::from_prefix(Rc::new(scan), fields.map(Operand::Field))
}

impl Plan {
    /// # Safety
    ///
    /// Unless the plan is the default, the executor must be between two rows of `source`. The same
    /// holds for the other methods here.
    pub unsafe fn find_lookups(&self, source: *mut PlanState) -> Vec<Lookup> {
        // SAFETY: as for this function.
        let lookups = unsafe { self.find_nested_lookups(source, 0) };
        self.has_lookups.set(!lookups.is_empty());
        lookups
    }

    unsafe fn find_nested_lookups(&self, source: *mut PlanState, depth: usize) -> Vec<Lookup> {
        // SAFETY: see `find_lookups`.
        unsafe {
            let mut lookups = self.find_joins(source, depth);
            lookups.extend(self.find_tid_joins(source, depth));
            lookups.extend(self.find_toast_reads(source).into_iter().flatten());
            for &node in self
                .nodes
                .iter()
                .filter(|node| (***node).type_ == T_ModifyTableState)
            {
                lookups.extend(find_index_insertions(node.cast(), source));
            }
            lookups
        }
    }

    /// Maps the parameters that nested loops and correlated subqueries take from `source` to its fields.
    unsafe fn trace_parameters(&self, source: *mut PlanState) -> BTreeMap<i32, usize> {
        let mut fields = BTreeMap::new();
        // SAFETY: a node's tag determines the type of its plan. `parParam` is a list of integers.
        unsafe {
            for &node in &self.nodes {
                let mut add_parameter = |id, expression| {
                    fields.extend(
                        trace_expression(node, expression, source).map(|field| (id, field)),
                    );
                };
                if (*node).type_ == T_NestLoopState {
                    for parameter in
                        iter_list::<NestLoopParam>((*(*node).plan.cast::<NestLoop>()).nestParams)
                    {
                        add_parameter((*parameter).paramno, (*parameter).paramval.cast());
                    }
                }
                for state in iter_list::<SubPlanState>((*node).subPlan) {
                    let subplan = (*state).subplan;
                    for (index, argument) in iter_list::<Expr>((*subplan).args).enumerate() {
                        add_parameter(
                            (*(*(*subplan).parParam).elements.add(index)).int_value,
                            argument,
                        );
                    }
                }
            }
        }
        fields
    }

    unsafe fn find_joins(&self, source: *mut PlanState, depth: usize) -> Vec<Lookup> {
        // SAFETY: see `find_lookups`.
        unsafe {
            let fields = self.trace_parameters(source);
            if fields.is_empty() || depth == JOIN_DEPTH_MAX {
                return Vec::new();
            }
            let inner_scans = Vec::from_iter(self.nodes.iter().filter_map(|&node| {
                let inner = BtreeScan::find_with_table(node)?;
                let conditions = inner.list_conditions(|key| {
                    Some(Operand::Field(*fields.get(&inner.find_parameter(key)?)?))
                })?;
                let is_joined = conditions
                    .iter()
                    .any(|it| matches!(it.operand, Operand::Field(_)));
                is_joined.then_some((node, inner, conditions))
            }));
            if inner_scans.len() > JOIN_COUNT_MAX {
                return Vec::new();
            }
            Vec::from_iter(
                inner_scans
                    .into_iter()
                    .filter_map(|(node, inner, conditions)| {
                        let output =
                            inner.describe_output(self.find_nested_lookups(node, depth + 1));
                        let mut scan = inner.describe_scan(output)?;
                        scan.stops_at_first_match =
                            self.nodes.iter().any(|parent| stops_early(*parent, node));
                        Some(Lookup {
                            scan: Rc::new(scan),
                            conditions,
                        })
                    }),
            )
        }
    }

    /// Takes each parameter that has the length of a TID as the key of each TID scan.
    unsafe fn find_tid_joins(&self, source: *mut PlanState, depth: usize) -> Vec<Lookup> {
        let mut lookups = Vec::new();
        // SAFETY: see `find_lookups`. Both node types start with a `ScanState`, whose relation is open.
        unsafe {
            if (*source).type_ != T_SeqScanState {
                return lookups;
            }
            let get_table = |node: *mut PlanState| (*node.cast::<ScanState>()).ss_currentRelation;
            let attributes = list_attributes((*get_table(source)).rd_att);
            let is_tid =
                |field: &usize| attributes[*field].attlen == size_of::<ItemPointerData>() as i16;
            let scans = self
                .nodes
                .iter()
                .filter(|node| (***node).type_ == T_TidScanState);
            for &scan in scans.take(JOIN_COUNT_MAX) {
                for field in self.trace_parameters(source).into_values().filter(is_tid) {
                    let table =
                        describe_table(get_table(scan), self.find_nested_lookups(scan, depth + 1));
                    lookups.push(Lookup::from_tid_field(table, field));
                }
            }
        }
        lookups
    }

    unsafe fn find_toast_reads(&self, source: *mut PlanState) -> Option<Vec<Lookup>> {
        // SAFETY: every source but an `Append` starts with a `ScanState`.
        unsafe {
            let table = (*source.cast::<ScanState>()).ss_currentRelation;
            if !self.reads_toast || table.is_null() || (*source).type_ == T_IndexOnlyScanState {
                return None;
            }
            let scan = Rc::new(describe_toast_index(table)?);
            let Output::Rows(chunks) = &scan.output else {
                return None;
            };
            if !update_state(|state| state.has_missed(chunks.file)) {
                return None;
            }
            let attributes = list_attributes((*table).rd_att).iter().filter(|attribute| {
                let is_selected = |number| is_column_selected(source, number);
                attribute.attlen == -1 && (is_selected(0) || is_selected(attribute.attnum.into()))
            });
            Some(Vec::from_iter(attributes.map(|attribute| Lookup {
                scan: scan.clone(),
                conditions: vec![Condition {
                    key_index: 0,
                    ordering: Ordering::Equal,
                    operand: Operand::ChunkId(attribute.attnum as usize - 1),
                }],
            })))
        }
    }
}

/// Whether `parent` takes only the first rows of each scan of `node`.
unsafe fn stops_early(parent: *mut PlanState, node: *mut PlanState) -> bool {
    // SAFETY: a node's tag determines the type of its plan.
    unsafe {
        match (*parent).type_ {
            T_LimitState => (*parent).lefttree == node,
            T_NestLoopState if (*parent).righttree == node => {
                matches!(
                    (*(*parent).plan.cast::<Join>()).jointype,
                    JOIN_SEMI | JOIN_ANTI
                )
            }
            _ => false,
        }
    }
}

/// Returns the insertions whose keys are fields of `source`.
unsafe fn find_index_insertions(
    node: *mut ModifyTableState,
    source: *mut PlanState,
) -> Vec<Lookup> {
    // SAFETY: the node has a result relation and an input.
    unsafe {
        let (target, input) = ((*node).resultRelInfo, (*node).ps.lefttree);
        let scans_target =
            (*source.cast::<ScanState>()).ss_currentRelation == (*target).ri_RelationDesc;
        let find_field = |column: AttrNumber| {
            let index = usize::try_from(column - 1).ok()?;
            match (*node).operation {
                CMD_INSERT => trace_output(input, index, source),
                // Most keys of an updated row keep their values.
                CMD_UPDATE if scans_target => Some(index),
                _ => None,
            }
        };
        describe_insertions(node, find_field)
    }
}

/// Returns a descent into each index that has missed, and for whose key `find_field` has a field.
pub unsafe fn describe_insertions(
    node: *mut ModifyTableState,
    find_field: impl Fn(AttrNumber) -> Option<usize> + Copy,
) -> Vec<Lookup> {
    // SAFETY: a result relation lists its indexes once it has opened them.
    unsafe {
        let target = (*node).resultRelInfo;
        let indexes = borrow_array((*target).ri_IndexRelationDescs, (*target).ri_NumIndices);
        Vec::from_iter(indexes.iter().filter_map(|&index| {
            // The uniqueness check reads the rows that had the key, such as a deleted one.
            let mut columns = list_key_columns(index).iter();
            let output = if (*node).operation == CMD_INSERT
                && (*(*index).rd_index).indisunique
                && columns.all(|column| find_field(*column).is_some())
            {
                Output::Rows(describe_table((*target).ri_RelationDesc, Vec::new()))
            } else {
                Output::Nothing
            };
            let mut lookup = create_key_lookup(index, output, find_field)?;
            // A new row follows the others with its key.
            let scan = Rc::get_mut(&mut lookup.scan)?;
            let reads_rows = matches!(scan.output, Output::Rows(_));
            (scan.is_backward, scan.stops_at_first_match) = (true, !reads_rows);
            scan.is_conditional = (*node).operation == CMD_UPDATE;
            let has_missed =
                |relation| update_state(|state| state.has_missed(describe_file(relation)));
            (has_missed(index) || reads_rows && has_missed((*target).ri_RelationDesc))
                .then_some(lookup)
        }))
    }
}
