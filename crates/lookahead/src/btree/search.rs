//! The descent to all leaves of a key range. It follows no sibling links, so it misses the right half
//! of a page whose split has not reached the parent.

use super::{
    IndexScan, KeyColumn, Lookup, Output,
    page::{IndexTuple, METAPAGE_BLOCK, has_right_sibling, read_node, read_root_block},
};
use crate::{
    Field, Page, Pages, Task, Tid,
    task::{Action, push_row},
};
use std::{cmp::Ordering, ops::Range, rc::Rc};

/// `None` is NULL.
type Value = Option<Box<[u8]>>;

/// An inclusive bound: a prefix of a key, or a whole key and a heap TID.
#[derive(Default)]
pub(super) struct Bound {
    pub values: Vec<Value>,
    pub tid: Option<Tid>,
}

/// An inclusive condition on a key column that follows the columns of the bounds.
pub(super) struct Filter {
    pub key_index: usize,
    pub ordering: Ordering,
    pub value: Box<[u8]>,
}

pub(crate) struct Search {
    pub(super) scan: Rc<IndexScan>,
    /// The lower and the upper bound, in the index's order.
    pub(super) bounds: [Bound; 2],
    pub(super) filters: Vec<Filter>,
}

pub(super) fn copy_value(field: Field) -> Option<Value> {
    match field {
        Field::Null => Some(None),
        Field::Bytes(bytes) => Some(Some(bytes.into())),
        Field::Compressed | Field::External(_) => None,
    }
}

fn compare_field(key: &KeyColumn, field: Field, value: &Value) -> Ordering {
    let (ordering, is_reversed) = match (field, value) {
        (Field::Bytes(left), Some(right)) => ((key.compare)(left, right), key.is_descending),
        _ => (
            (field == Field::Null).cmp(&value.is_none()),
            key.has_nulls_first,
        ),
    };
    if is_reversed {
        ordering.reverse()
    } else {
        ordering
    }
}

impl Search {
    pub(super) fn into_task(self) -> Task {
        let block = self.scan.start_block.get();
        Rc::new(self).create_task(block, u32::MAX)
    }

    fn create_task(self: &Rc<Self>, block: u32, parent_level: u32) -> Task {
        let search = self.clone();
        Task {
            page: self.scan.file.locate_page(block),
            action: Action::Search {
                search,
                parent_level,
            },
        }
    }

    fn compare_tuple(&self, tuple: IndexTuple, bound: &Bound) -> Ordering {
        let mut fields = tuple.iter_fields(&self.scan.columns);
        for (key, value) in self.scan.keys.iter().zip(&bound.values) {
            // A column that a pivot tuple omits is below every value.
            let ordering = fields
                .next()
                .map_or(Ordering::Less, |field| compare_field(key, field, value));
            if ordering.is_ne() {
                return ordering;
            }
        }
        match (tuple.iter_heap_tids().next(), bound.tid) {
            (Some(left), Some(right)) => left.cmp(&right),
            (None, _) if fields.next().is_none() => Ordering::Less,
            _ => Ordering::Equal,
        }
    }

    /// Returns on which side of `filter` the tuple's field lies, if it is known not to match.
    fn find_mismatch(&self, tuple: IndexTuple, filter: &Filter) -> Option<Ordering> {
        let Field::Bytes(bytes) = tuple
            .iter_fields(&self.scan.columns)
            .nth(filter.key_index)?
        else {
            return None;
        };
        let ordering = (self.scan.keys[filter.key_index].compare)(bytes, &filter.value);
        (ordering.is_ne() && ordering != filter.ordering).then_some(ordering)
    }

    /// Whether a filter rejects every tuple from `first` to `last`.
    fn is_range_rejected(&self, [first, last]: [IndexTuple; 2]) -> bool {
        self.filters.iter().any(|filter| {
            let [left, right] = [first, last]
                .map(|tuple| tuple.iter_fields(&self.scan.columns).take(filter.key_index));
            let side = self.find_mismatch(first, filter);
            side.is_some() && side == self.find_mismatch(last, filter) && left.eq(right)
        })
    }

    /// Returns the first of `items` that compares to `bound` as `ordering_min` or greater.
    fn find_item(
        &self,
        page: &Page,
        mut items: Range<u16>,
        bound: &Bound,
        ordering_min: Ordering,
    ) -> Option<u16> {
        while !items.is_empty() {
            let middle = items.start.midpoint(items.end);
            if self.compare_tuple(IndexTuple::read(page, middle)?, bound) < ordering_min {
                items.start = middle + 1;
            } else {
                items.end = middle;
            }
        }
        Some(items.start)
    }

    /// Adds a task for each child or row of `page` that is in the range, in the scan's order.
    pub(crate) fn expand_page(
        self: &Rc<Self>,
        (block, page): (u32, &Page),
        parent_level: u32,
        pages: &mut impl Pages,
        tasks: &mut Vec<Task>,
    ) -> Option<()> {
        let scan = &self.scan;
        if block == METAPAGE_BLOCK && parent_level == u32::MAX {
            scan.start_block.set(read_root_block(page)?);
            tasks.push(self.create_task(scan.start_block.get(), parent_level));
            return Some(());
        }
        if parent_level == u32::MAX && has_right_sibling(page)? {
            // The root has split, so later searches must find the new one.
            scan.start_block.set(METAPAGE_BLOCK);
        }
        // Decreasing levels rule out a cycle through recycled pages.
        let (level, items) = read_node(page).filter(|(level, _)| *level < parent_level)?;
        // A downlink's key is the lower bound of its child, and the first downlink has no key.
        let offset = u16::from(level > 0);
        let [lower, upper] = &self.bounds;
        let start = self.find_item(
            page,
            items.start + offset..items.end,
            lower,
            Ordering::Equal,
        )?;
        let end = self.find_item(page, start..items.end, upper, Ordering::Greater)?;
        let may_match = |number: &u16| {
            // A child's tuples lie between its downlink and the next one.
            let has_keys =
                level == 0 || scan.skips_leaves && *number > items.start && number + 1 < items.end;
            let read_range = || {
                Some([
                    IndexTuple::read(page, *number)?,
                    IndexTuple::read(page, number + offset)?,
                ])
            };
            self.filters.is_empty()
                || !has_keys
                || read_range().is_none_or(|range| !self.is_range_rejected(range))
        };
        for number in self.order_matches((start - offset..end).filter(may_match)) {
            let tuple = IndexTuple::read(page, number)?;
            if level == 1 && matches!(scan.output, Output::Nothing) {
                let page = scan.file.locate_page(tuple.pointer.block);
                let action = if scan.is_conditional {
                    Action::ConditionalRead
                } else {
                    Action::Read
                };
                tasks.push(Task { page, action });
            } else if level > 0 {
                tasks.push(self.create_task(tuple.pointer.block, level));
            } else if !tuple.is_dead {
                self.expand_tuple(tuple, pages, tasks);
            }
        }
        Some(())
    }

    fn order_matches<T>(
        &self,
        mut matches: impl DoubleEndedIterator<Item = T>,
    ) -> impl Iterator<Item = T> {
        let is_backward = self.scan.is_backward;
        let count = if self.scan.stops_at_first_match {
            1
        } else {
            usize::MAX
        };
        std::iter::from_fn(move || {
            if is_backward {
                matches.next_back()
            } else {
                matches.next()
            }
        })
        .take(count)
    }

    fn expand_tuple(&self, tuple: IndexTuple, pages: &mut impl Pages, tasks: &mut Vec<Task>) {
        let tids = self.order_matches(tuple.iter_heap_tids());
        match &self.scan.output {
            Output::Nothing => {}
            Output::Rows(table) => tids.for_each(|tid| push_row(tasks, table, tid)),
            Output::IndexOnly {
                table,
                visibility,
                lookups,
            } => {
                for tid in tids {
                    if visibility.is_all_visible(*table, tid.block, pages) == Some(false) {
                        tasks.push(Task::read_page(table.locate_page(tid.block)));
                    }
                }
                if !lookups.is_empty() {
                    let row = Vec::from_iter(tuple.iter_fields(&self.scan.columns));
                    tasks.extend(Lookup::start_searches(lookups, &row));
                }
            }
        }
    }
}
