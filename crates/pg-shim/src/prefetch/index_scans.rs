//! The keys and the position of a plan node that scans a B-tree.

use super::{
    pages::CachedPages,
    parameters::read_constant,
    plan::{borrow_array, cast_expression},
    relations::{
        borrow_datum, convert_tid, describe_file, describe_index, describe_table, is_btree,
        list_key_columns,
    },
};
use crate::abi::*;
use lookahead::{Condition, Field, IndexScan, Lookup, Operand, Output, Pages, Presence, Task};
use std::{cmp::Ordering, ptr, rc::Rc};
use types::PAGE_BYTES;

/// The most rows or keys that one restart copies from the executor.
pub const COPIED_ROW_COUNT_MAX: usize = 1 << 16;

pub struct BtreeScan<'a> {
    node: *mut PlanState,
    pub index: Relation,
    keys: &'a [ScanKeyData],
    runtime_keys: &'a [IndexRuntimeKeyInfo],
    are_runtime_keys_ready: bool,
    descriptor: IndexScanDesc,
    is_backward: bool,
}

impl BtreeScan<'_> {
    /// # Safety
    ///
    /// `node` must be initialized, and must not run while the result is in use. The other methods
    /// rely on this.
    pub unsafe fn find(node: *mut PlanState) -> Option<Self> {
        macro_rules! describe {
            ($type:ty: $index:ident, $keys:ident[$key_count:ident], $runtime_keys:ident[$runtime_key_count:ident],
                $are_ready:ident, $descriptor:ident, $direction:expr) => {{
                let scan = node.cast::<$type>();
                Self {
                    node,
                    index: (*scan).$index,
                    keys: borrow_array((*scan).$keys, (*scan).$key_count),
                    runtime_keys: borrow_array((*scan).$runtime_keys, (*scan).$runtime_key_count),
                    are_runtime_keys_ready: (*scan).$are_ready,
                    descriptor: (*scan).$descriptor,
                    is_backward: ($direction == BackwardScanDirection)
                        != ((*(*node).state).es_direction == BackwardScanDirection),
                }
            }};
        }
        // SAFETY: a node's tag determines its type and that of its plan.
        unsafe {
            let plan = (*node).plan;
            let scan = match (*node).type_ {
                T_IndexScanState => describe!(IndexScanState: iss_RelationDesc,
                    iss_ScanKeys[iss_NumScanKeys], iss_RuntimeKeys[iss_NumRuntimeKeys],
                    iss_RuntimeKeysReady, iss_ScanDesc, (*plan.cast::<crate::abi::IndexScan>()).indexorderdir),
                T_IndexOnlyScanState => describe!(IndexOnlyScanState: ioss_RelationDesc,
                    ioss_ScanKeys[ioss_NumScanKeys], ioss_RuntimeKeys[ioss_NumRuntimeKeys],
                    ioss_RuntimeKeysReady, ioss_ScanDesc, (*plan.cast::<IndexOnlyScan>()).indexorderdir),
                T_BitmapIndexScanState => describe!(BitmapIndexScanState: biss_RelationDesc,
                    biss_ScanKeys[biss_NumScanKeys], biss_RuntimeKeys[biss_NumRuntimeKeys],
                    biss_RuntimeKeysReady, biss_ScanDesc, ForwardScanDirection),
                _ => return None,
            };
            is_btree(scan.index).then_some(scan)
        }
    }

    /// Like [`Self::find`], and treats a bitmap scan of one B-tree as an index scan.
    pub unsafe fn find_with_table(node: *mut PlanState) -> Option<Self> {
        // SAFETY: a bitmap heap scan has a child.
        unsafe {
            match (*node).type_ {
                T_BitmapHeapScanState => Some(Self {
                    node,
                    ..Self::find((*node).lefttree)?
                }),
                T_BitmapIndexScanState => None,
                _ => Self::find(node),
            }
        }
    }

    fn get_state(&self) -> Option<BTScanOpaque> {
        // SAFETY: the descriptor is null until the scan begins.
        Some(unsafe { self.descriptor.as_ref() }?.opaque.cast())
    }

    /// Whether the scan has begun, and may find another index tuple.
    pub fn has_remainder(&self) -> bool {
        // SAFETY: see `find`.
        self.get_state().is_some_and(|state| unsafe {
            let position = &(*state).currPos;
            let has_more_items = || {
                if self.is_backward {
                    position.moreLeft || position.itemIndex > position.firstItem
                } else {
                    position.moreRight || position.itemIndex < position.lastItem
                }
            };
            position.currPage != InvalidBlockNumber && has_more_items()
                || get_array_key(self.descriptor).is_some()
        })
    }

    /// Returns the executor's parameter that `key` copies, such as a column of an outer row.
    pub fn find_parameter(&self, key: &ScanKeyData) -> Option<i32> {
        let parameter = get_parameter(self.find_runtime_key(key)?)?;
        (parameter.paramkind == PARAM_EXEC).then_some(parameter.paramid)
    }

    fn find_runtime_key(&self, key: &ScanKeyData) -> Option<&IndexRuntimeKeyInfo> {
        self.runtime_keys
            .iter()
            .find(|it| ptr::eq(it.scan_key, key))
    }

    fn get_attribute(&self, key: &ScanKeyData) -> &FormData_pg_attribute {
        // SAFETY: see `find`.
        unsafe { &list_attributes((*self.index).rd_att)[key.sk_attno as usize - 1] }
    }

    /// A computed key may point into a row that is gone, or into memory that a rescan has reset
    /// before it ran a subplan.
    fn is_key_readable(&self, key: &ScanKeyData) -> bool {
        let Some(runtime_key) = self.find_runtime_key(key) else {
            return true;
        };
        // SAFETY: see `find`.
        let node = unsafe { &*self.node };
        // SAFETY: a node has a plan.
        let is_independent = unsafe { (*node.plan).allParam.is_null() } && node.subPlan.is_null();
        // An initplan that is due or running interrupts the evaluation of the keys.
        let is_evaluated = |parameter: &Param| {
            // SAFETY: the plan uses the parameter.
            parameter.paramkind != PARAM_EXEC
                || !unsafe { has_pending_initplan(node.state, parameter.paramid) }
        };
        let is_argument = get_parameter(runtime_key).is_some_and(|it| it.paramkind == PARAM_EXTERN)
            && self
                .runtime_keys
                .iter()
                .all(|it| get_parameter(it).is_some_and(is_evaluated));
        self.are_runtime_keys_ready
            && (self.get_attribute(key).attbyval || is_independent || is_argument)
    }

    /// Whether the elements of the scan's array are valid only when the scan is about to run. A scan
    /// that its parent has stopped early keeps pointers into the array of the previous outer row.
    /// The scan of a bitmap index never stops early.
    pub fn has_transient_array(&self) -> bool {
        // SAFETY: see `find`.
        let (tag, array) = unsafe { ((*self.node).type_, get_array_key(self.descriptor)) };
        let key = array.and_then(|(key_index, ..)| self.keys.get(key_index));
        tag != T_BitmapIndexScanState && key.is_some_and(|key| !self.is_key_readable(key))
    }

    /// `datum` must be a valid argument of `key`.
    unsafe fn copy_argument(&self, key: &ScanKeyData, datum: &Datum) -> Option<Operand> {
        // SAFETY: `list_conditions` admits only keys that are stored as their column is.
        match unsafe { borrow_datum(datum, self.get_attribute(key)) } {
            Field::Bytes(bytes) => Some(Operand::Constant(bytes.into())),
            _ => None,
        }
    }

    fn has_column_type(&self, key: &ScanKeyData) -> bool {
        // SAFETY: a key's column is one of the index's key columns.
        let column_type = unsafe { *(*self.index).rd_opcintype.add(key.sk_attno as usize - 1) };
        let is_integer = |oid| matches!(oid, INT2OID | INT4OID | INT8OID);
        key.sk_subtype == column_type || is_integer(key.sk_subtype) && is_integer(column_type)
    }

    /// `find_operand` stands in for each key whose value is unknown. Without an operand, an
    /// inequality is omitted, and an equality makes the result `None`.
    pub fn list_conditions(
        &self,
        find_operand: impl Fn(&ScanKeyData) -> Option<Operand>,
    ) -> Option<Vec<Condition>> {
        let mut conditions = Vec::new();
        for key in self.keys.iter().filter(|key| self.has_column_type(key)) {
            // A flag marks an array, a row comparison or NULL.
            let operand = if key.sk_flags == 0 && self.is_key_readable(key) {
                // SAFETY: see `is_key_readable`.
                find_operand(key).or_else(|| unsafe { self.copy_argument(key, &key.sk_argument) })
            } else {
                find_operand(key)
            };
            let key_index = key.sk_attno as usize - 1;
            let ordering = u32::from(key.sk_strategy).cmp(&BTEqualStrategyNumber);
            if operand.is_some() || ordering == Ordering::Equal {
                conditions.push(Condition {
                    key_index,
                    ordering,
                    operand: operand?,
                });
            }
        }
        Some(conditions)
    }

    /// `lookups` are those that the plan makes for each row of this scan.
    pub fn describe_output(&self, lookups: Vec<Lookup>) -> Output {
        // SAFETY: every scan but that of a bitmap index has an open table.
        unsafe {
            let table = (*self.node.cast::<ScanState>()).ss_currentRelation;
            match (*self.node).type_ {
                T_BitmapIndexScanState => Output::Nothing,
                T_IndexOnlyScanState => Output::IndexOnly {
                    table: describe_file(table),
                    visibility: Default::default(),
                    lookups,
                },
                _ => Output::Rows(describe_table(table, lookups)),
            }
        }
    }

    pub fn describe_scan(&self, output: Output) -> Option<IndexScan> {
        // SAFETY: see `find`.
        let mut scan = unsafe { describe_index(self.index, output) }?;
        scan.is_backward = self.is_backward;
        #[cfg(feature = "v18")]
        if let Some(state) = self.get_state() {
            // SAFETY: see `find`.
            scan.skips_leaves = unsafe { (*state).skipScan };
        }
        Some(scan)
    }

    /// Returns the parameter or constant that `key` requires its column to equal.
    fn find_key_value(&self, key: &ScanKeyData) -> Option<Datum> {
        let is_equality = u32::from(key.sk_strategy) == BTEqualStrategyNumber;
        if !is_equality || key.sk_flags != 0 || !self.has_column_type(key) {
            return None;
        }
        match self.find_runtime_key(key) {
            // SAFETY: see `find`. A runtime key has a compiled expression.
            Some(key) => unsafe { read_constant((*self.node).state, (*key.key_expr).expr) },
            None => Some(key.sk_argument),
        }
    }

    /// Returns the value that all of the scan's rows have in the column `variable` of its input.
    ///
    /// Equal column numbers do not imply equal types: a whole row and an index's expression both have
    /// the number 0, and `RETURNING` can have the numbers of another partition.
    pub fn find_column_value(&self, variable: &Var) -> Option<Datum> {
        // SAFETY: see `find`.
        let (tag, columns) = unsafe { ((*self.node).type_, list_key_columns(self.index)) };
        let get_column = |key: &ScanKeyData| match tag {
            T_IndexOnlyScanState => key.sk_attno,
            _ => columns[key.sk_attno as usize - 1],
        };
        let mut keys = self.keys.iter().filter(|key| {
            get_column(key) == variable.varattno
                && self.get_attribute(key).atttypid == variable.vartype
        });
        keys.find_map(|key| self.find_key_value(key))
    }

    /// Returns the search for the first row, if the scan has not begun and all of its keys are known.
    pub fn predict_first_match(&self) -> Option<Task> {
        if !self.descriptor.is_null() {
            return None;
        }
        let copy_value = |(number, key): (AttrNumber, &ScanKeyData)| {
            let value = self
                .find_key_value(key)
                .filter(|_| key.sk_attno == number)?;
            // SAFETY: see `find_key_value`.
            unsafe { self.copy_argument(key, &value) }
        };
        let values: Vec<_> = (1..)
            .zip(self.keys)
            .map(copy_value)
            .collect::<Option<_>>()?;
        let mut scan = self.describe_scan(self.describe_output(Vec::new()))?;
        scan.stops_at_first_match = true;
        Lookup::start_prefix_search(Rc::new(scan), values.into_iter())
    }

    /// Returns the remaining reads of a scan that is in progress.
    pub fn predict_remainder(&self, output: Output) -> Option<Vec<Task>> {
        let state = self.get_state()?;
        // SAFETY: see `find`.
        let (position, array) = unsafe { (&(*state).currPos, get_array_key(self.descriptor)) };
        let items = position
            .items
            .get(position.firstItem as usize..position.lastItem.wrapping_add(1) as usize);
        let items = items
            .filter(|_| position.currPage != InvalidBlockNumber)
            .unwrap_or_default();
        // While the scan steps to the next leaf, `itemIndex` is just outside of `items`.
        let item_index = position.itemIndex.saturating_sub(position.firstItem).max(0) as usize;
        let item_index = item_index.min(items.len().saturating_sub(1));
        let mut leaf_tasks = Vec::new();
        if let Output::Rows(table) = &output {
            let tids = self
                .iter_following(items, item_index)
                .map(|item| convert_tid(item.heapTid));
            leaf_tasks = Task::read_rows(table, tids);
        }
        let Some(scan) = self.describe_scan(output).map(Rc::new) else {
            return Some(leaf_tasks);
        };
        let create_lookup = |conditions| Lookup {
            scan: scan.clone(),
            conditions,
        };

        let has_more_leaves = if self.is_backward {
            position.moreLeft
        } else {
            position.moreRight
        };
        let resume_search = |item: &BTScanPosItem| {
            let mut conditions = self.list_conditions(|key| {
                let is_equality = u32::from(key.sk_strategy) == BTEqualStrategyNumber;
                is_equality.then(|| Operand::Field(key.sk_attno as usize - 1))
            })?;
            conditions.retain(|condition| !self.has_interleaved_array(condition.key_index));
            let mut leaf = [0; PAGE_BYTES];
            let presence =
                CachedPages::new().copy_page(scan.file.locate_page(position.currPage), &mut leaf);
            (presence == Presence::Cached)
                .then(|| create_lookup(conditions).resume_search(&leaf, item.indexOffset))?
        };
        let item = items
            .get(item_index)
            .filter(|_| has_more_leaves || !matches!(scan.output, Output::Rows(_)));
        let mut tasks = item
            .and_then(resume_search)
            .map_or(leaf_tasks, |task| vec![task]);

        if let Some((key_index, elements, element_index)) = array {
            let elements = self
                .iter_following(elements, element_index)
                .take(COPIED_ROW_COUNT_MAX);
            tasks.extend(elements.map_while(|element| {
                let array_key = self
                    .keys
                    .get(key_index)
                    .filter(|key| self.has_column_type(key))?;
                // SAFETY: see `get_array_key` and `has_transient_array`.
                let operand = unsafe { self.copy_argument(array_key, element) };
                let conditions = self
                    .list_conditions(|key| operand.clone().filter(|_| ptr::eq(key, array_key)))?;
                create_lookup(conditions).start_search(&[])
            }));
        }
        Some(tasks)
    }

    /// Whether the column has an array whose elements recur, because an earlier column has no equality.
    fn has_interleaved_array(&self, key_index: usize) -> bool {
        let iter_keys = |index: usize| {
            self.keys
                .iter()
                .filter(move |key| key.sk_attno as usize == index + 1)
        };
        let has_equality =
            |index| iter_keys(index).any(|key| u32::from(key.sk_strategy) == BTEqualStrategyNumber);
        iter_keys(key_index).any(|key| key.sk_flags as u32 & SK_SEARCHARRAY != 0)
            && !(0..key_index).all(has_equality)
    }

    /// Iterates over the elements that follow the one at `index` in the scan's direction.
    fn iter_following<'a, T>(
        &self,
        elements: &'a [T],
        index: usize,
    ) -> impl Iterator<Item = &'a T> {
        let step = if self.is_backward { -1 } else { 1 };
        (1..).map_while(move |distance| elements.get(index.wrapping_add_signed(step * distance)))
    }
}

fn get_parameter(key: &IndexRuntimeKeyInfo) -> Option<&Param> {
    // SAFETY: a runtime key has a compiled expression.
    unsafe { cast_expression((*key.key_expr).expr, T_Param) }
}
