//! The fields of a heap page that WAL omits and that a running transaction may read again.
//!
//! Redo gives a tuple command ID 0, clears its combo flag, and replaces a speculative token with the
//! tuple's own TID. A patch restores those fields. It addresses tuples by item number, which redo
//! reproduces, and not by position, which depends on how the page was compacted.
//!
//! **Invariant:** a patch belongs to one written version of its page. Pruning and the reuse of a line
//! pointer make a new version, whose eviction replaces the patch.

use crate::{
    RunningTransactions,
    page::{Page, get_special_bytes, read_u16, read_u32},
};
use pg_abi::offsets::{
    PAGE_LINE_POINTERS, PAGE_LOWER, TUPLE_COMMAND_ID, TUPLE_INFOMASK, TUPLE_SUCCESSOR_ITEM,
    TUPLE_SUCCESSOR_TID, TUPLE_XMAX, TUPLE_XMIN,
};
use std::{ops::Range, sync::Arc};
use types::PAGE_BYTES;

const GIST_PAGE_ID: u16 = pg_abi::GIST_PAGE_ID as u16;
const BRIN_REGULAR_PAGE_TYPE: u16 = pg_abi::BRIN_PAGETYPE_REGULAR as u16;
const BRIN_RANGE_MAP_PAGE_TYPE: u16 = pg_abi::BRIN_PAGETYPE_REVMAP as u16;
const LINE_POINTER_BYTES: usize = 4;
const TUPLE_HEADER_BYTES: usize = pg_abi::offsets::TUPLE_NULL_BITMAP;
const SPECULATIVE_TOKEN_ITEM: u16 = pg_abi::SpecTokenOffsetNumber as u16;
const HAS_COMBO_COMMAND_ID: u16 = pg_abi::HEAP_COMBOCID as u16;
const XMAX_IS_MULTIXACT: u16 = pg_abi::HEAP_XMAX_IS_MULTI as u16;
const XMAX_IS_LOCK_ONLY: u16 = pg_abi::HEAP_XMAX_LOCK_ONLY as u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Field {
    CommandId,
    ComboCommandId,
    SpeculativeToken,
}

/// One field of consecutive items, whose values increase by `step`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    field: Field,
    first_item: u16,
    /// `u16::MAX` if the run ends the page, so that the pages of one load have equal patches.
    end_item: u16,
    first_value: u32,
    step: u16,
}

impl Run {
    fn get_value(&self, item: u16) -> u32 {
        let increment = u32::from(item - self.first_item) * u32::from(self.step);
        self.first_value.wrapping_add(increment)
    }

    /// Returns false if the value does not continue the run.
    fn try_append(&mut self, field: Field, item: u16, value: u32) -> bool {
        if (self.field, self.end_item) != (field, item) {
            return false;
        }
        if item == self.first_item + 1 {
            self.step = u16::try_from(value.wrapping_sub(self.first_value)).unwrap_or(0);
        }
        let is_continued = self.get_value(item) == value;
        self.end_item += u16::from(is_continued);
        is_continued
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PagePatch {
    runs: Arc<[Run]>,
    /// The patch is obsolete once none of these transactions runs.
    pub full_xids: Range<u64>,
}

fn count_items(page: &Page) -> u16 {
    let lower = usize::from(read_u16(page, PAGE_LOWER)).min(PAGE_BYTES);
    let is_heap_page = get_special_bytes(page) == 0;
    (lower.saturating_sub(PAGE_LINE_POINTERS) / LINE_POINTER_BYTES) as u16 * u16::from(is_heap_page)
}

/// Returns where the header of a tuple lies. `item` counts from zero and is below `count_items`.
fn locate_header(page: &Page, item: u16) -> Option<Range<usize>> {
    let position = PAGE_LINE_POINTERS + usize::from(item) * LINE_POINTER_BYTES;
    let pointer = read_u32(page, position);
    let (offset, state) = ((pointer & 0x7FFF) as usize, pointer >> 15 & 3);
    let range = offset..offset + TUPLE_HEADER_BYTES;
    (state == pg_abi::LP_NORMAL && range.end <= PAGE_BYTES).then_some(range)
}

/// Returns the fields whose values redo would not reproduce.
fn list_omitted_fields(header: &[u8]) -> [Option<(Field, u32)>; 2] {
    let command_id = read_u32(header, TUPLE_COMMAND_ID);
    let command_field = if read_u16(header, TUPLE_INFOMASK) & HAS_COMBO_COMMAND_ID != 0 {
        Some((Field::ComboCommandId, command_id))
    } else {
        (command_id != 0).then_some((Field::CommandId, command_id))
    };
    let is_speculative = read_u16(header, TUPLE_SUCCESSOR_ITEM) == SPECULATIVE_TOKEN_ITEM;
    let token = read_u32(header, TUPLE_SUCCESSOR_TID);
    let token_field = is_speculative.then_some((Field::SpeculativeToken, token));
    [command_field, token_field]
}

/// Returns the running transactions that may have inserted the tuple, and that may have deleted it.
fn find_writers(header: &[u8], running: &RunningTransactions) -> [Option<Range<u64>>; 2] {
    let infomask = read_u16(header, TUPLE_INFOMASK);
    let deleters = match (infomask & XMAX_IS_MULTIXACT, infomask & XMAX_IS_LOCK_ONLY) {
        (0, _) => running.find_xid(read_u32(header, TUPLE_XMAX)),
        (_, 0) => running.get_bounds(),
        _ => None,
    };
    [running.find_xid(read_u32(header, TUPLE_XMIN)), deleters]
}

fn write_field(header: &mut [u8], field: Field, value: u32) {
    let infomask = read_u16(header, TUPLE_INFOMASK);
    let (value_offset, marker_offset, marker) = match field {
        Field::CommandId => (
            TUPLE_COMMAND_ID,
            TUPLE_INFOMASK,
            infomask & !HAS_COMBO_COMMAND_ID,
        ),
        Field::ComboCommandId => (
            TUPLE_COMMAND_ID,
            TUPLE_INFOMASK,
            infomask | HAS_COMBO_COMMAND_ID,
        ),
        Field::SpeculativeToken => (
            TUPLE_SUCCESSOR_TID,
            TUPLE_SUCCESSOR_ITEM,
            SPECULATIVE_TOKEN_ITEM,
        ),
    };
    header[value_offset..][..4].copy_from_slice(&value.to_le_bytes());
    header[marker_offset..][..2].copy_from_slice(&marker.to_le_bytes());
}

impl PagePatch {
    /// Whether redo and a patch reproduce `page`, which is pinned by `Barrier::Transactions`.
    ///
    /// Unlogged GiST pages have LSNs that look logged, and their init fork may not exist yet. So do
    /// some unlogged BRIN pages before PostgreSQL 15.16. The content of a BRIN range map that
    /// `CREATE DATABASE` copies is logged only at the end of that command.
    pub fn can_reproduce(page: &Page) -> bool {
        let page_type = read_u16(page, PAGE_BYTES - 2);
        get_special_bytes(page) == 0
            || !matches!(
                page_type,
                GIST_PAGE_ID | BRIN_REGULAR_PAGE_TYPE | BRIN_RANGE_MAP_PAGE_TYPE
            )
    }

    /// Returns `None` if no running transaction needs a field that WAL omits. `running` must have
    /// been sampled after `page` was written.
    pub fn extract(page: &Page, running: &RunningTransactions) -> Option<Self> {
        let (mut runs, mut full_xids) = (Vec::<Run>::new(), None::<Range<u64>>);
        let item_count = count_items(page);
        for item in 0..item_count {
            let Some(header) = locate_header(page, item).map(|range| &page[range]) else {
                continue;
            };
            let fields = list_omitted_fields(header);
            if fields == [None, None] {
                continue;
            }
            let writers = find_writers(header, running);
            if writers == [None, None] {
                continue;
            }
            let ranges = writers.into_iter().flatten().chain(full_xids);
            full_xids =
                ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
            for (field, value) in fields.into_iter().flatten() {
                if !runs
                    .last_mut()
                    .is_some_and(|run| run.try_append(field, item, value))
                {
                    runs.push(Run {
                        field,
                        first_item: item,
                        end_item: item + 1,
                        first_value: value,
                        step: 0,
                    });
                }
            }
        }
        if let Some(run) = runs.last_mut().filter(|run| run.end_item == item_count) {
            run.end_item = u16::MAX;
        }
        full_xids.map(|full_xids| Self {
            runs: runs.into(),
            full_xids,
        })
    }

    /// A prefetch may pass a later version of the page, while that is a dirty shared buffer. The
    /// result is then arbitrary, and the buffer's write replaces it before any query reads it.
    pub fn apply_to_page(&self, page: &mut Page) {
        let item_count = count_items(page);
        for run in self.runs.iter() {
            for item in run.first_item..run.end_item.min(item_count) {
                if let Some(range) = locate_header(page, item) {
                    write_field(&mut page[range], run.field, run.get_value(item));
                }
            }
        }
    }

    pub fn get_byte_count(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use pg_abi::offsets::PAGE_SPECIAL;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    const RUNNING_XID: u32 = 500;
    const ENDED_XID: u32 = 600;

    #[derive(Clone, Copy, Default)]
    struct Tuple {
        xmin: u32,
        xmax: u32,
        infomask: u16,
        command_id: u32,
        token: Option<u32>,
    }

    fn list_running() -> RunningTransactions {
        RunningTransactions::from_xids(&[RUNNING_XID.into()], 1000)
    }

    /// `None` stands for a dead line pointer. The first tuple ends at `upper`.
    fn build_page(tuples: &[Option<Tuple>], upper: usize) -> Page {
        let mut page = [0; PAGE_BYTES];
        let mut write =
            |offset: usize, bytes: &[u8]| page[offset..][..bytes.len()].copy_from_slice(bytes);
        let locate_pointer = |item| PAGE_LINE_POINTERS + item * LINE_POINTER_BYTES;
        write(
            PAGE_LOWER,
            &(locate_pointer(tuples.len()) as u16).to_le_bytes(),
        );
        write(PAGE_SPECIAL, &(PAGE_BYTES as u16).to_le_bytes());
        for (item, tuple) in tuples.iter().enumerate() {
            let offset = upper - 32 * (item + 1);
            let state = tuple.map_or(pg_abi::LP_DEAD, |_| pg_abi::LP_NORMAL);
            write(
                locate_pointer(item),
                &(offset as u32 | state << 15).to_le_bytes(),
            );
            let tuple = tuple.unwrap_or_default();
            write(offset + TUPLE_XMIN, &tuple.xmin.to_le_bytes());
            write(offset + TUPLE_XMAX, &tuple.xmax.to_le_bytes());
            write(offset + TUPLE_COMMAND_ID, &tuple.command_id.to_le_bytes());
            write(offset + TUPLE_INFOMASK, &tuple.infomask.to_le_bytes());
            if let Some(token) = tuple.token {
                write(offset + TUPLE_SUCCESSOR_TID, &token.to_le_bytes());
                write(
                    offset + TUPLE_SUCCESSOR_ITEM,
                    &SPECULATIVE_TOKEN_ITEM.to_le_bytes(),
                );
            }
        }
        page
    }

    fn redo_tuple(tuple: Tuple) -> Tuple {
        Tuple {
            infomask: tuple.infomask & !HAS_COMBO_COMMAND_ID,
            command_id: 0,
            token: None,
            ..tuple
        }
    }

    fn generate_tuples(random: &mut SmallRng) -> Vec<Option<Tuple>> {
        let (mut tuple, mut step) = (Tuple::default(), 0);
        let generate_tuple = |_| {
            if random.random_bool(0.2) {
                [tuple.xmin, tuple.xmax] =
                    [(); 2].map(|()| [0, RUNNING_XID, ENDED_XID][random.random_range(0..3)]);
                tuple.infomask = random.random();
                tuple.command_id = [0, 1, u32::MAX - 2, random.random()][random.random_range(0..4)];
                step = [0, 1, 2, 65_535, 65_536, u32::MAX][random.random_range(0..6)];
            }
            tuple.command_id = tuple.command_id.wrapping_add(step);
            tuple.token = random.random_bool(0.05).then(|| random.random());
            random.random_bool(0.95).then_some(tuple)
        };
        (0..200).map(generate_tuple).collect()
    }

    #[test]
    fn restores_exactly_the_fields_of_running_transactions_at_other_positions() {
        for seed in 0..2000 {
            let mut tuples = generate_tuples(&mut SmallRng::seed_from_u64(seed));
            tuples.truncate(seed as usize % 200);
            let convert_page = |convert: fn(Tuple) -> Tuple| {
                build_page(
                    &Vec::from_iter(tuples.iter().map(|tuple| tuple.map(convert))),
                    8000,
                )
            };
            let expected = convert_page(|tuple| {
                let may_be_deleter = match tuple.infomask & (XMAX_IS_MULTIXACT | XMAX_IS_LOCK_ONLY)
                {
                    0 | XMAX_IS_LOCK_ONLY => tuple.xmax == RUNNING_XID,
                    bits => bits == XMAX_IS_MULTIXACT,
                };
                if tuple.xmin == RUNNING_XID || may_be_deleter {
                    tuple
                } else {
                    redo_tuple(tuple)
                }
            });
            let mut page = convert_page(redo_tuple);
            if let Some(patch) =
                PagePatch::extract(&build_page(&tuples, PAGE_BYTES), &list_running())
            {
                assert!(patch.full_xids.contains(&RUNNING_XID.into()), "seed {seed}");
                patch.apply_to_page(&mut page);
            }
            assert!(page == expected, "seed {seed}");
        }
    }

    #[test]
    fn pages_of_one_load_have_equal_patches() {
        let tuple = Tuple {
            xmin: RUNNING_XID,
            command_id: 7,
            ..Tuple::default()
        };
        let [first, second] = [1, 90].map(|count| {
            PagePatch::extract(
                &build_page(&vec![Some(tuple); count], PAGE_BYTES),
                &list_running(),
            )
        });
        assert_eq!(first.unwrap(), second.unwrap());
    }

    #[test]
    fn index_pages_that_may_be_unlogged_are_not_reproducible() {
        let can_reproduce = |page_type: u16| {
            let mut page = [0; PAGE_BYTES];
            page[PAGE_SPECIAL..][..2].copy_from_slice(&(PAGE_BYTES as u16 - 16).to_le_bytes());
            page[PAGE_BYTES - 2..].copy_from_slice(&page_type.to_le_bytes());
            PagePatch::can_reproduce(&page)
        };
        let page_types = [GIST_PAGE_ID, BRIN_REGULAR_PAGE_TYPE, 0];
        assert_eq!(page_types.map(can_reproduce), [false, false, true]);
    }
}
