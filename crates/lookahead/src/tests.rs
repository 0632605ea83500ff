//! Streams over a simulated cache, in which requested pages arrive together after one round trip.

use crate::{compare::*, *};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{cmp::Ordering, collections::HashSet, rc::Rc};

const WINDOW_MAX: usize = 1024;
const FILE: File = File {
    relation: RelationId {
        database: 1,
        file_number: 1,
    },
    fork: Fork::Main,
    is_temporary: false,
};

#[derive(Default)]
struct SimulatedCache {
    cached: HashSet<PageId>,
    in_flight: HashSet<PageId>,
    in_flight_count_max: usize,
    round_trip_count: usize,
}

impl Pages for SimulatedCache {
    fn get_window_limits(&self) -> RangeInclusive<usize> {
        1..=WINDOW_MAX
    }

    fn request_page(&mut self, page: PageId) -> Presence {
        if self.cached.contains(&page) {
            return Presence::Cached;
        }
        self.in_flight.insert(page);
        self.in_flight_count_max = self.in_flight_count_max.max(self.in_flight.len());
        Presence::Pending
    }

    fn copy_page(&mut self, page: PageId, _: &mut Page) -> Presence {
        self.request_page(page)
    }
}

/// Predicts 100,000 blocks, of which the query reads `blocks`.
fn simulate_reads(blocks: impl Iterator<Item = u32>) -> SimulatedCache {
    simulate_stream(Stream::default(), blocks)
}

fn simulate_stream(stream: Stream, blocks: impl Iterator<Item = u32>) -> SimulatedCache {
    simulate_tasks(stream, Task::read_page, blocks)
}

fn simulate_tasks(
    mut stream: Stream,
    create_task: fn(PageId) -> Task,
    blocks: impl Iterator<Item = u32>,
) -> SimulatedCache {
    let mut cache = SimulatedCache::default();
    let tasks = (0..100_000).map(|block| create_task(FILE.locate_page(block)));
    stream.restart(tasks.collect(), &mut cache);
    for page in blocks.map(|block| FILE.locate_page(block)) {
        if cache.request_page(page) == Presence::Pending {
            cache.cached.extend(cache.in_flight.drain());
            cache.round_trip_count += 1;
        }
        stream.record_read(page, &mut cache);
    }
    cache.cached.extend(cache.in_flight.drain());
    cache
}

#[test]
fn the_window_grows_to_its_limit_while_its_pages_are_used() {
    let cache = simulate_reads(0..10_000);
    assert!(cache.round_trip_count <= 16, "{}", cache.round_trip_count);
    assert!(cache.in_flight_count_max <= WINDOW_MAX);
}

#[test]
fn a_fast_start_saves_round_trips_and_ends_when_pages_are_skipped() {
    let [slow, fast] = [Stream::default(), Stream::with_fast_start()]
        .map(|stream| simulate_stream(stream, 0..1000).round_trip_count);
    assert!(fast + 3 <= slow, "{fast} and {slow} round trips");
    let cache = simulate_stream(Stream::with_fast_start(), (0..50_000).step_by(5));
    assert!(
        cache.in_flight_count_max < 600,
        "{}",
        cache.in_flight_count_max
    );
}

#[test]
fn a_query_that_stops_early_wastes_pages_in_proportion() {
    for read_count in [0, 1, 10, 100] {
        let fetch_count = simulate_reads(0..read_count).cached.len() as u32;
        assert!(
            fetch_count <= 16 + 3 * read_count,
            "{fetch_count} for {read_count}"
        );
    }
}

#[test]
fn the_window_stays_small_while_most_pages_are_skipped() {
    let cache = simulate_reads((0..50_000).step_by(5));
    assert!(
        cache.in_flight_count_max < 40,
        "{}",
        cache.in_flight_count_max
    );
}

#[test]
fn conditional_pages_shrink_the_window_only_if_nearly_all_are_skipped() {
    let create_task = |page| Task {
        page,
        action: task::Action::ConditionalRead,
    };
    let simulate = |step| simulate_tasks(Stream::default(), create_task, (0..50_000).step_by(step));
    let round_trip_count = simulate(5).round_trip_count;
    assert!(round_trip_count < 200, "{round_trip_count} round trips");
    let in_flight_count = simulate(50).in_flight_count_max;
    assert!(in_flight_count < 40, "{in_flight_count} pages in flight");
}

/// Returns other garbage for each read, with enough small values to pass the first bounds checks.
struct TornPages(StdRng);

impl Pages for TornPages {
    fn get_window_limits(&self) -> RangeInclusive<usize> {
        1..=4
    }

    fn request_page(&mut self, _: PageId) -> Presence {
        Presence::Cached
    }

    fn copy_page(&mut self, _: PageId, content: &mut Page) -> Presence {
        let random = &mut self.0;
        random.fill(&mut content[..]);
        let mask = [0xff, 0x23, 0x83, 0x1f][random.random_range(0..4)];
        content.iter_mut().for_each(|byte| *byte &= mask);
        let end = random.random_range(0..100u16);
        content[pg_abi::offsets::PAGE_LOWER..][..2].copy_from_slice(&end.to_le_bytes());
        for pointer in content[pg_abi::offsets::PAGE_LINE_POINTERS..100]
            .as_chunks_mut()
            .0
        {
            let (offset, length) = (
                random.random_range(0..8200u32),
                random.random_range(4..80u32),
            );
            *pointer = (offset | pg_abi::LP_NORMAL << 15 | length << 17).to_le_bytes();
        }
        let level = pg_abi::special_offset_of!(BTPageOpaqueData, btpo_level);
        content[level..].copy_from_slice(&random.random_range(0..3u64).to_le_bytes());
        Presence::Cached
    }
}

#[test]
fn torn_pages_cause_no_panic_and_no_endless_search() {
    let mut pages = TornPages(StdRng::seed_from_u64(0));
    let columns = [(None, 4), (Some(8), 8), (None, 4)]
        .map(|(length, alignment)| Column { length, alignment });
    let create_lookup = |output, compare: Comparator| {
        let key = KeyColumn {
            compare,
            is_descending: false,
            has_nulls_first: false,
        };
        let operand = Operand::Field(0);
        Lookup {
            scan: Rc::new(IndexScan::new(FILE, columns.into(), vec![key; 2], output)),
            conditions: vec![Condition {
                key_index: 0,
                ordering: Ordering::Greater,
                operand,
            }],
        }
    };
    let mut search_count = 0;
    for _ in 0..3000 {
        let lookups = vec![create_lookup(Output::Nothing, compare_signed)];
        let output = Output::IndexOnly {
            table: FILE,
            visibility: VisibilityMap::default(),
            lookups,
        };
        let lookups = vec![create_lookup(output, compare_doubles)];
        let table = Table {
            file: FILE,
            columns: columns.into(),
            lookups,
        };
        let mut leaf = [0; PAGE_BYTES];
        pages.copy_page(FILE.locate_page(1), &mut leaf);
        let lookup = create_lookup(Output::Rows(Rc::new(table)), compare_numerics);
        let tasks = Vec::from_iter(lookup.resume_search(&leaf, 2));
        search_count += tasks.len();
        Stream::default().restart(tasks, &mut pages);
    }
    assert!(search_count > 100, "{search_count} searches");
}

#[test]
fn integers_of_different_widths_compare_by_value() {
    assert!(compare_signed(&(-2i16).to_le_bytes(), &(-2i64).to_le_bytes()).is_eq());
    assert!(compare_signed(&(-1i32).to_le_bytes(), &1i64.to_le_bytes()).is_lt());
    assert!(compare_unsigned(&u32::MAX.to_le_bytes(), &1u64.to_le_bytes()).is_gt());
}
