//! What a plan searches for in a B-tree.

mod page;
mod search;

pub use page::read_root_block;
pub(crate) use search::Search;

use crate::{
    Column, Field, File, Page, Table, Task, VisibilityMap, compare::Comparator, tuple::read_tid,
};
use page::IndexTuple;
use search::{Bound, Filter, copy_value};
use std::{cell::Cell, cmp::Ordering, rc::Rc};

#[derive(Clone, Copy)]
pub struct KeyColumn {
    pub compare: Comparator,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// What a scan reads for each index tuple that it finds.
pub enum Output {
    Nothing,
    Rows(Rc<Table>),
    /// The operands of `lookups` refer to the index's columns.
    IndexOnly {
        table: File,
        visibility: VisibilityMap,
        lookups: Vec<Lookup>,
    },
}

pub struct IndexScan {
    pub file: File,
    pub columns: Vec<Column>,
    /// The leading key columns whose order is known. Empty for a lookup by TID.
    pub keys: Vec<KeyColumn>,
    pub is_backward: bool,
    pub stops_at_first_match: bool,
    /// Whether the scan omits the leaves inside its range that hold no match.
    pub skips_leaves: bool,
    /// Whether the query omits the scan for some rows, as an `UPDATE` does its insertions for a HOT update.
    pub is_conditional: bool,
    pub output: Output,
    /// The metapage, until the root is known.
    start_block: Cell<u32>,
}

impl IndexScan {
    /// Returns a forward scan of all matches.
    pub fn new(file: File, columns: Vec<Column>, keys: Vec<KeyColumn>, output: Output) -> Self {
        Self {
            file,
            columns,
            keys,
            is_backward: false,
            stops_at_first_match: false,
            skips_leaves: false,
            is_conditional: false,
            output,
            start_block: Cell::new(page::METAPAGE_BLOCK),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operand {
    Constant(Box<[u8]>),
    /// The field of the input row at this index.
    Field(usize),
    /// The `chunk_id` of that field, if it is a TOAST pointer.
    ChunkId(usize),
}

/// The key column at `key_index` equals `operand`, or compares to it as `ordering`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    pub key_index: usize,
    pub ordering: Ordering,
    pub operand: Operand,
}

/// A search that is repeated for each row of an input.
pub struct Lookup {
    pub scan: Rc<IndexScan>,
    pub conditions: Vec<Condition>,
}

impl Operand {
    fn evaluate(&self, row: &[Field]) -> Option<Box<[u8]>> {
        match self {
            Self::Constant(bytes) => Some(bytes.clone()),
            Self::Field(index) | Self::ChunkId(index) => match (self, *row.get(*index)?) {
                (Self::Field(_), Field::Bytes(bytes))
                | (Self::ChunkId(_), Field::External(bytes)) => Some(bytes.into()),
                _ => None,
            },
        }
    }
}

impl Lookup {
    /// Reads the row of `table` whose TID is the input's field at `field_index`. It uses no index.
    pub fn from_tid_field(table: Rc<Table>, field_index: usize) -> Self {
        let scan = IndexScan::new(table.file, Vec::new(), Vec::new(), Output::Rows(table));
        Self {
            scan: Rc::new(scan),
            conditions: vec![Condition {
                key_index: 0,
                ordering: Ordering::Equal,
                operand: Operand::Field(field_index),
            }],
        }
    }

    /// Searches for the tuples whose leading columns equal the constant `operands`, if there is one.
    pub fn start_prefix_search(
        scan: Rc<IndexScan>,
        operands: impl Iterator<Item = Operand>,
    ) -> Option<Task> {
        Self::from_prefix(scan, operands)?.start_search(&[])
    }

    /// Compares the leading columns with `operands` for equality. Returns `None` without an operand.
    pub fn from_prefix(
        scan: Rc<IndexScan>,
        operands: impl Iterator<Item = Operand>,
    ) -> Option<Self> {
        let conditions =
            Vec::from_iter(operands.enumerate().map(|(key_index, operand)| Condition {
                key_index,
                ordering: Ordering::Equal,
                operand,
            }));
        (!conditions.is_empty()).then_some(Self { scan, conditions })
    }

    pub fn start_searches(lookups: &[Self], row: &[Field]) -> impl Iterator<Item = Task> {
        lookups.iter().filter_map(|lookup| lookup.start_search(row))
    }

    /// Returns `None` if `row` has no value for an operand.
    pub fn start_search(&self, row: &[Field]) -> Option<Task> {
        if let ([], Output::Rows(table)) = (&self.scan.keys[..], &self.scan.output) {
            let tid = read_tid(&self.conditions.first()?.operand.evaluate(row)?, 0);
            return Task::read_rows(table, tid.into_iter()).pop();
        }
        self.create_search(row).map(Search::into_task)
    }

    /// Continues a scan at item `number` of `leaf`. That index tuple serves as the input row.
    pub fn resume_search(&self, leaf: &Page, number: u16) -> Option<Task> {
        let tuple = IndexTuple::read(leaf, number)?;
        let row = Vec::from_iter(tuple.iter_fields(&self.scan.columns));
        let mut search = self.create_search(&row)?;
        let key = row.get(..self.scan.keys.len())?.iter();
        search.bounds[usize::from(self.scan.is_backward)] = Bound {
            values: key.map(|field| copy_value(*field)).collect::<Option<_>>()?,
            // The TID orders only tuples whose whole keys are equal.
            tid: tuple
                .iter_heap_tids()
                .next()
                .filter(|_| self.scan.keys.len() == row.len()),
        };
        Some(search.into_task())
    }

    fn create_search(&self, row: &[Field]) -> Option<Search> {
        let mut bounds: [Bound; 2] = Default::default();
        let mut keys = self.scan.keys.iter().enumerate();
        for (key_index, key) in keys.by_ref() {
            let find_condition = |ordering| {
                let mut conditions = self.conditions.iter();
                conditions.find(|it| it.key_index == key_index && it.ordering == ordering)
            };
            let equality = find_condition(Ordering::Equal);
            let mut orderings = [Ordering::Greater, Ordering::Less];
            if key.is_descending {
                orderings.reverse();
            }
            for (bound, ordering) in bounds.iter_mut().zip(orderings) {
                if let Some(condition) = equality.or_else(|| find_condition(ordering)) {
                    bound.values.push(Some(condition.operand.evaluate(row)?));
                }
            }
            if equality.is_none() {
                break;
            }
        }
        let conditions = keys.flat_map(|(key_index, _)| {
            self.conditions
                .iter()
                .filter(move |it| it.key_index == key_index)
        });
        let filters = Vec::from_iter(conditions.filter_map(|condition| {
            Some(Filter {
                key_index: condition.key_index,
                ordering: condition.ordering,
                value: condition.operand.evaluate(row)?,
            })
        }));
        let scan = self.scan.clone();
        Some(Search {
            scan,
            bounds,
            filters,
        })
    }
}
