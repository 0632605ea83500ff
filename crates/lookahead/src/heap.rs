//! The rows of a table, and the lookups that the query makes for each.

use crate::{
    Column, File, Lookup, Page, Task,
    tuple::{count_items, iter_fields, read_item, read_tid, read_u16, read_u32},
};
use pg_abi::{HEAP_HASNULL, HEAP_HOT_UPDATED, HEAP_NATTS_MASK, LP_NORMAL, LP_REDIRECT, offsets};

pub struct Table {
    pub file: File,
    pub columns: Vec<Column>,
    pub lookups: Vec<Lookup>,
}

fn is_hot_updated(tuple: &[u8]) -> bool {
    read_u16(tuple, offsets::TUPLE_INFOMASK2)
        .is_some_and(|mask| u32::from(mask) & HEAP_HOT_UPDATED != 0)
}

impl Table {
    /// Adds the lookups for the last version in the HOT chain that starts at item `number`.
    pub(crate) fn expand_row(
        &self,
        page: &Page,
        mut number: u16,
        tasks: &mut Vec<Task>,
    ) -> Option<()> {
        for _ in 0..count_items(page)? {
            let item = read_item(page, number)?;
            number = match item.state {
                LP_REDIRECT => item.offset,
                LP_NORMAL if is_hot_updated(item.bytes) => {
                    read_tid(item.bytes, offsets::TUPLE_SUCCESSOR_TID)?.item
                }
                LP_NORMAL => return self.expand_tuple(item.bytes, tasks),
                _ => break,
            };
        }
        None
    }

    /// Adds the lookups for the rows from `first_item` on, or for those that `creator` inserted.
    /// Returns whether there is such a row.
    pub(crate) fn expand_page(
        &self,
        page: &Page,
        first_item: u16,
        creator: Option<u32>,
        tasks: &mut Vec<Task>,
    ) -> Option<bool> {
        let mut has_rows = false;
        for number in first_item..=count_items(page)? {
            let item = read_item(page, number)?;
            if item.state == LP_NORMAL
                && !is_hot_updated(item.bytes)
                && (creator.is_none() || creator == read_u32(item.bytes, offsets::TUPLE_XMIN))
            {
                has_rows = true;
                self.expand_tuple(item.bytes, tasks);
            }
        }
        Some(has_rows)
    }

    fn expand_tuple(&self, tuple: &[u8], tasks: &mut Vec<Task>) -> Option<()> {
        let column_count = u32::from(read_u16(tuple, offsets::TUPLE_INFOMASK2)?) & HEAP_NATTS_MASK;
        let has_nulls = u32::from(read_u16(tuple, offsets::TUPLE_INFOMASK)?) & HEAP_HASNULL != 0;
        let null_bitmap = tuple
            .get(offsets::TUPLE_NULL_BITMAP..)
            .filter(|_| has_nulls);
        let data = tuple.get(usize::from(*tuple.get(offsets::TUPLE_DATA_POSITION)?)..)?;
        let fields = iter_fields(data, null_bitmap, &self.columns).take(column_count as usize);
        tasks.extend(Lookup::start_searches(
            &self.lookups,
            &Vec::from_iter(fields),
        ));
        Some(())
    }
}
