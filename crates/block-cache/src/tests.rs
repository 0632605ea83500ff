//! Backends and a minimal host on one cache, each with a mapping of its own.

use crate::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::{io::Errno, net::RecvFlags};
use std::{
    collections::HashMap,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::atomic::Ordering::SeqCst,
};
use types::PAGE_BYTES;

pub struct Fixture {
    pub host: BlockCache,
    pub host_socket: OwnedFd,
    pub backend: Backend,
}

pub fn create_fixture(slot_count: u64) -> Fixture {
    create_fixture_with(Geometry::new(slot_count, 0))
}

/// No relay thread sleeps in these tests, so no eventfd is written.
pub fn create_channels() -> Channels {
    Channels::new(Vec::new())
}

fn create_fixture_with(geometry: Geometry) -> Fixture {
    let files = CacheFiles::open(|_| tempfile::tempfile()).unwrap();
    let (host, memory) = BlockCache::create(geometry, files.try_clone().unwrap()).unwrap();
    let (host_socket, socket) = create_socket_pair().unwrap();
    let backend = Backend {
        cache: BlockCache::attach(memory, files).unwrap(),
        socket,
        channels: create_channels(),
        terminate: |reason| panic!("{reason}"),
    };
    Fixture {
        host,
        host_socket,
        backend,
    }
}

fn retry_until_locked<T>(mut operation: impl FnMut() -> Result<T, LockTimeout>) -> T {
    std::iter::repeat_with(&mut operation)
        .flatten()
        .next()
        .unwrap()
}

/// Returns a heap page with the given LSN, filled with `value`.
pub fn build_page(lsn: u32, value: u8) -> Page {
    let mut page = [value; PAGE_BYTES];
    page[..24].fill(0);
    page[4..8].copy_from_slice(&lsn.to_le_bytes());
    page[16..18].copy_from_slice(&(PAGE_BYTES as u16).to_le_bytes());
    page
}

fn create_file(backend: &Backend, file_number: u32) -> FileHandle {
    let name = FileName::parse(&format!("base/1/{file_number}")).unwrap();
    backend.create_file(name).unwrap()
}

pub fn write_page(backend: &Backend, key: BlockKey, page: &Page) {
    backend
        .write_block(key, page, WriteKind::Page, || false)
        .unwrap();
}

pub fn read_page(backend: &Backend, key: BlockKey) -> Page {
    let mut page = [1; PAGE_BYTES];
    backend
        .read_block(key, &mut page, || false, |_| None)
        .unwrap();
    page
}

/// Fills requests from a map, and evicts every slot to that map after each message.
fn serve_requests(host: &BlockCache, socket: &OwnedFd) {
    let (mut evicted, mut buffer) = (HashMap::new(), [0; MESSAGE_BYTES_MAX]);
    while let Ok((1.., _)) = rustix::net::recv(socket, &mut buffer, RecvFlags::empty()) {
        let keys: Vec<_> = match postcard::from_bytes(&buffer).unwrap() {
            ToHost::Fetch { file, blocks, .. } => {
                blocks.map(|block| BlockKey::new(file, block)).collect()
            }
            _ => {
                let batches = std::iter::repeat_with(|| host.take_misses());
                batches
                    .take_while(|keys| !keys.is_empty())
                    .flatten()
                    .collect()
            }
        };
        for key in &keys {
            if let Some(claim) = retry_until_locked(|| host.claim_block(*key, false)) {
                let page = evicted.get(key).unwrap_or(&[0xff; PAGE_BYTES]);
                retry_until_locked(|| host.fill_slot(claim, page, Pin::NONE)).unwrap();
            }
        }
        if !keys.is_empty() {
            continue;
        }
        while host.get_free_slot_count() < host.get_reserve_slot_count() {
            for index in 1..=host.get_last_slot_index() {
                let mut page = [0; PAGE_BYTES];
                if let Ok(Some((slot, _))) = host.inspect_slot(index)
                    && let Ok(Some(Ok(()))) = host.copy_slot(slot, &mut page)
                {
                    let _ = host.evict_slot(slot, || _ = evicted.insert(slot.key, page));
                }
            }
        }
        host.announce_free_slots();
    }
}

/// Applies random operations to one file, and compares every read with a vector of pages.
fn check_random_operations(backend: &Backend, seed: u32) {
    let mut random = SmallRng::seed_from_u64(seed.into());
    let (mut file, mut expected) = (create_file(backend, seed), Vec::<Page>::new());
    for lsn in 1000..6000 {
        let block = random.random_range(0..expected.len() + 3);
        match random.random_range(0..200) {
            0 => {
                backend.remove_file(file).unwrap();
                (file, expected) = (create_file(backend, seed), Vec::new());
            }
            1 if block < expected.len() => {
                backend.truncate_file(file, block as u32).unwrap();
                expected.truncate(block);
            }
            2..140 => {
                expected.resize(expected.len().max(block + 1), [0; PAGE_BYTES]);
                expected[block] = build_page(lsn, random.random());
                write_page(backend, BlockKey::new(file, block as u32), &expected[block]);
            }
            _ => {
                for (block, page) in (0..).zip(&expected).skip(block).take(6) {
                    let actual = read_page(backend, BlockKey::new(file, block));
                    assert!(actual == *page, "seed {seed}, block {block}");
                }
            }
        }
        assert_eq!(backend.cache.get_block_count(file), expected.len() as u32);
    }
}

#[test]
fn concurrent_operations_match_a_model_under_eviction() {
    let fixture = create_fixture(64);
    std::thread::scope(|scope| {
        scope.spawn(|| serve_requests(&fixture.host, &fixture.host_socket));
        let backend = &fixture.backend;
        let threads =
            [1, 2, 3, 4].map(|seed| scope.spawn(move || check_random_operations(backend, seed)));
        let results = threads.map(|thread| thread.join().is_ok());
        rustix::net::shutdown(&backend.socket, rustix::net::Shutdown::Both).unwrap();
        assert_eq!(results, [true; 4]);
    });
    let files = fixture.host.files.iter_files();
    let lengths = files.map(|(_, file)| file.metadata().unwrap().len());
    assert!(lengths.sum::<u64>() <= 64 * PAGE_BYTES as u64);
}

#[test]
fn a_write_outlasts_a_late_fill_and_a_late_eviction() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let file = host.add_file(FileName::parse("base/1/1").unwrap(), 1);
    let key = BlockKey::new(file.unwrap().unwrap(), 0);
    let claim = host.claim_block(key, true).unwrap().unwrap();
    write_page(backend, key, &build_page(2000, 2));
    let stale_page = build_page(1000, 1);
    host.fill_slot(claim, &stale_page, Pin::NONE)
        .unwrap()
        .unwrap();
    assert!(read_page(backend, key) == build_page(2000, 2));
    let (snapshot, _) = host.inspect_slot(1).unwrap().unwrap();
    write_page(backend, key, &build_page(3000, 3));
    assert_eq!(host.evict_slot(snapshot, || {}), Ok(false));
}

#[test]
fn adjacent_slots_are_filled_together_unless_one_was_written() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let file = host.add_file(FileName::parse("base/1/1").unwrap(), 4);
    let keys = [0, 1, 2, 3].map(|block| BlockKey::new(file.unwrap().unwrap(), block));
    let claims = keys.map(|key| host.claim_block(key, true).unwrap().unwrap());
    let pages = [1, 2, 3, 4].map(|value| build_page(1000, value));
    write_page(backend, keys[3], &build_page(2000, 9));
    assert!(!host.try_fill_adjacent_slots(&claims, pages.as_flattened()));
    assert!(host.try_fill_adjacent_slots(&claims[..3], pages[..3].as_flattened()));
    let found = keys.map(|key| read_page(backend, key));
    assert!(found[..3] == pages[..3] && found[3] == build_page(2000, 9));
}

#[test]
fn only_a_logged_change_renews_the_pin_of_a_settled_page() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let key = BlockKey::new(create_file(backend, 1), 0);
    let write_in_new_period = |page: Page| {
        host.advance_period();
        write_page(backend, key, &page);
        match host.inspect_slot(1).unwrap().unwrap().1 {
            SlotStatus::Written(Pin::Until { period, .. }) => period,
            status => panic!("{status:?}"),
        }
    };
    assert_eq!(write_in_new_period(build_page(2000, 1)), 2);
    assert_eq!(write_in_new_period(build_page(2000, 2)), 3);
    host.set_settled_lsn(types::Lsn(2000));
    assert_eq!(write_in_new_period(build_page(2000, 3)), 3);
    assert_eq!(write_in_new_period(build_page(3000, 3)), 5);
}

#[test]
fn a_wait_for_a_block_or_a_slot_can_be_cancelled() {
    let Fixture { host, backend, .. } = &create_fixture(1);
    let file = host.add_file(FileName::parse("base/1/1").unwrap(), 9);
    let [first, second] = [7, 8].map(|block| BlockKey::new(file.unwrap().unwrap(), block));
    let mut page = build_page(2000, 1);
    let result = backend.read_block(first, &mut page, || true, |_| None);
    assert_eq!(result, Err(Errno::CANCELED));
    assert_eq!(
        backend.write_block(second, &page, WriteKind::Page, || true),
        Err(Errno::CANCELED)
    );
}

#[test]
#[should_panic(expected = "checksum mismatch in the cache file")]
fn a_damaged_page_ends_the_process() {
    let fixture = create_fixture(64);
    let key = BlockKey::new(create_file(&fixture.backend, 1), 0);
    write_page(&fixture.backend, key, &build_page(2000, 1));
    let (_, file) = fixture.host.files.iter_files().next().unwrap();
    file.write_all_at(&[2], 100).unwrap();
    read_page(&fixture.backend, key);
}

#[test]
fn periods_keep_increasing_past_32_bits() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    host.get_header().period.store(u32::MAX.into(), SeqCst);
    let ended_period = host.advance_period();
    let key = BlockKey::new(create_file(backend, 1), 0);
    write_page(backend, key, &build_page(1000, 1));
    let (_, status) = host.inspect_slot(1).unwrap().unwrap();
    assert!(
        matches!(status, SlotStatus::Written(Pin::Until { period, .. }) if period > ended_period),
        "{status:?}"
    );
}

#[test]
fn a_file_handle_is_not_repeated_after_the_last_generation_of_its_entry() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let first = create_file(backend, 1);
    host.remove_file_entry(first).unwrap();
    let entry = host.get_file_entry(first.get_index());
    entry.generation.store(files::GENERATION_MASK - 1, SeqCst);
    let last = create_file(backend, 2);
    assert_eq!(last.get_index(), first.get_index());
    host.remove_file_entry(last).unwrap();
    let next = create_file(backend, 3);
    let exists = [first, last, next].map(|file| host.get_file_name(file).is_some());
    assert_eq!(exists, [false, false, true]);
}

#[test]
fn fetched_pages_take_bounded_memory_on_a_full_disk() {
    let slot_count = slots::FALLBACK_PAGE_COUNT_MAX + 1;
    let open_full = || CacheFiles::open(|_| std::fs::File::create("/dev/full")).unwrap();
    let geometry = Geometry::new(2 * u64::from(slot_count), 0);
    let (host, memory) = BlockCache::create(geometry, open_full()).unwrap();
    let mut fixture = create_fixture(64);
    fixture.backend.cache = BlockCache::attach(memory, open_full()).unwrap();
    let name = FileName::parse("base/1/1").unwrap();
    let file = host.add_file(name, 2 * slot_count).unwrap().unwrap();
    let fill_block = |block: u32| {
        let claim = host.claim_block(BlockKey::new(file, block), true).unwrap();
        let page = build_page(block + 1, 1);
        host.fill_slot(claim.unwrap(), &page, Pin::NONE).unwrap()
    };
    (1..slot_count).for_each(|block| fill_block(block).unwrap());
    assert!(fill_block(slot_count).is_err());

    // The memory of an evicted page serves the next one, also when that is written.
    let (slot, _) = host.inspect_slot(1).unwrap().unwrap();
    assert!(host.evict_slot(slot, || {}).unwrap());
    fill_block(0).unwrap();
    let key = BlockKey::new(file, 0);
    assert!(read_page(&fixture.backend, key) == build_page(1, 1));
    write_page(&fixture.backend, key, &build_page(2, 2));
    assert!(read_page(&fixture.backend, key) == build_page(2, 2));
}

#[test]
fn a_shutdown_write_reaches_the_host_on_a_full_disk() {
    let files = CacheFiles::open(|_| tempfile::tempfile()).unwrap();
    let (host, memory) = BlockCache::create(Geometry::new(64, 0), files).unwrap();
    let full_files = CacheFiles::open(|_| std::fs::File::create("/dev/full")).unwrap();
    let mut fixture = create_fixture(64);
    fixture.backend.cache = BlockCache::attach(memory, full_files).unwrap();
    let (backend, expected) = (&fixture.backend, build_page(0, 1));
    let key = BlockKey::new(create_file(backend, 1), 0);
    let write = |kind| backend.write_block(key, &expected, kind, || false);
    assert_eq!(write(WriteKind::Page), Err(Errno::NOSPC));
    assert_eq!(write(WriteKind::Shutdown), Ok(()));
    let (slot, _) = host.inspect_slot(1).unwrap().unwrap();
    let mut page = [0; PAGE_BYTES];
    host.copy_slot(slot, &mut page).unwrap().unwrap().unwrap();
    assert!(page == expected);
}

#[test]
fn one_write_fills_slots_in_every_stripe() {
    let files = CacheFiles::open(|_| tempfile::tempfile()).unwrap();
    let pages: Vec<_> = (60..660).map(|index| build_page(index, 1)).collect();
    files.write_pages(60, pages.as_flattened()).unwrap();
    let mut page = [0; PAGE_BYTES];
    for (index, expected) in (60..).zip(&pages) {
        files.read_page(index, &mut page).unwrap();
        assert!(page == *expected, "slot {index}");
    }
}

#[test]
fn misses_share_one_message_until_their_table_is_full() {
    let fixture = create_fixture(1000);
    let name = FileName::parse("base/1/1").unwrap();
    let file = fixture.host.add_file(name, 1000).unwrap().unwrap();
    for block in 1..=300 {
        fixture
            .backend
            .send_fetch(file, block..block + 1, Priority::Demand);
    }
    let (mut blocks, mut notice_count) = (Vec::new(), 0);
    let mut buffer = [0; MESSAGE_BYTES_MAX];
    while rustix::net::recv(&fixture.host_socket, &mut buffer, RecvFlags::DONTWAIT).is_ok() {
        match postcard::from_bytes(&buffer).unwrap() {
            ToHost::Fetch { blocks: range, .. } => blocks.extend(range),
            _ => notice_count += 1,
        }
    }
    assert!(notice_count == 1 && blocks.len() < 100, "{blocks:?}");
    blocks.extend(fixture.host.take_misses().iter().map(|key| key.get_block()));
    blocks.sort_unstable();
    assert_eq!(blocks, Vec::from_iter(1..=300));
}

/// Reads `blocks` of one file, evicting as `policy` says, and returns the number of misses.
fn count_misses(
    fixture: &Fixture,
    policy: &mut ReplacementPolicy,
    blocks: impl Iterator<Item = u32>,
) -> usize {
    let file = add_file(&fixture.host, 1, BlockKey::BLOCK_COUNT_MAX);
    let keys = blocks.map(|block| BlockKey::new(file, block));
    count_key_misses(fixture, policy, keys, &[0; PAGE_BYTES])
}

fn add_file(host: &BlockCache, file_number: u32, block_count: u32) -> FileHandle {
    let name = FileName::parse(&format!("base/1/{file_number}")).unwrap();
    host.add_file(name, block_count).unwrap().unwrap()
}

/// Like `count_misses`. Each missed block gets the content `page`.
fn count_key_misses(
    fixture: &Fixture,
    policy: &mut ReplacementPolicy,
    keys: impl Iterator<Item = BlockKey>,
    page: &Page,
) -> usize {
    let (host, mut miss_count) = (&fixture.host, 0);
    for key in keys {
        while host.get_free_slot_count() <= host.get_reserve_slot_count() {
            if let Some(index) = policy.advance_hand(host) {
                let (slot, _) = host.inspect_slot(index).unwrap().unwrap();
                host.evict_slot(slot, || {}).unwrap();
                policy.record_eviction();
            }
        }
        if let Some(claim) = host.claim_block(key, true).unwrap() {
            miss_count += 1;
            host.record_cause(claim, FetchCause::Demand);
            host.fill_slot(claim, page, Pin::NONE).unwrap().unwrap();
        }
        read_page(&fixture.backend, key);
    }
    miss_count
}

#[test]
fn hot_blocks_outlast_a_scan_but_not_a_new_working_set() {
    let (fixture, policy) = (create_fixture(1024), &mut ReplacementPolicy::new(false));
    count_misses(&fixture, policy, (0..600).cycle().take(6000));
    count_misses(&fixture, policy, 10_000..15_000);
    let miss_count = count_misses(&fixture, policy, 0..600);
    assert!(miss_count < 30, "{miss_count} misses after the scan");
    count_misses(&fixture, policy, (1000..1600).cycle().take(12_000));
    let miss_count = count_misses(&fixture, policy, 1000..1600);
    assert!(miss_count < 30, "{miss_count} misses in the new set");
}

#[test]
fn an_index_that_is_missed_all_over_outlasts_the_rows_of_a_large_table() {
    let (fixture, policy) = (create_fixture(4096), &mut ReplacementPolicy::new(false));
    let index = add_file(&fixture.host, 1, 2048);
    let table = add_file(&fixture.host, 2, BlockKey::BLOCK_COUNT_MAX);
    let leaves = || (0..2048).map(|block| BlockKey::new(index, block));
    let lookups = leaves().flat_map(|leaf| {
        let rows = (0..4).map(move |row| BlockKey::new(table, leaf.get_block() * 4 + row));
        rows.chain([leaf])
    });
    // Every block has one read.
    count_key_misses(&fixture, policy, lookups, &[0; PAGE_BYTES]);
    let miss_count = count_key_misses(&fixture, policy, leaves(), &[0; PAGE_BYTES]);
    assert!(miss_count < 100, "{miss_count} misses");
}

#[test]
fn an_inner_page_outlasts_other_pages_of_its_file_with_one_read() {
    let (fixture, policy) = (create_fixture(1024), &mut ReplacementPolicy::new(false));
    let file = add_file(&fixture.host, 1, BlockKey::BLOCK_COUNT_MAX);
    let mut page = [0; PAGE_BYTES];
    page[16..18].copy_from_slice(&(PAGE_BYTES as u16 - 16).to_le_bytes());
    page[PAGE_BYTES - 8] = 1;
    let inner_keys = || (0..200).map(|block| BlockKey::new(file, block));
    count_key_misses(&fixture, policy, inner_keys(), &page);
    count_misses(&fixture, policy, 1000..4000);
    assert_eq!(count_key_misses(&fixture, policy, inner_keys(), &page), 0);
}

#[test]
fn a_prefetch_is_suspended_while_its_blocks_are_evicted_unread() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let (file, cause) = (add_file(host, 1, 1), FetchCause::VisibilityMap);
    let count_prefetches = |read_interval: u32| {
        let (key, mut prefetch_count) = (BlockKey::new(file, 0), 0);
        for _ in (0..10_000).filter(|_| host.admit_prefetch(cause)) {
            prefetch_count += 1;
            let claim = host.claim_block(key, true).unwrap().unwrap();
            host.record_cause(claim, cause);
            let result = host.fill_slot(claim, &[0; PAGE_BYTES], Pin::NONE);
            result.unwrap().unwrap();
            if prefetch_count % read_interval == 0 {
                read_page(backend, key);
            }
            backend.lock_block(key).remove_slot();
        }
        prefetch_count
    };
    assert_eq!(count_prefetches(2), 10_000);
    assert!((2000..2300).contains(&count_prefetches(u32::MAX)));
    assert!(count_prefetches(1) > 9990);
}

#[test]
fn a_preloaded_page_is_readable_only_if_confirmed_before_any_use() {
    let Fixture { host, backend, .. } = &create_fixture(64);
    let file = host.add_file(FileName::parse("base/1/1").unwrap(), 9);
    let keys = [5, 6, 7].map(|block| BlockKey::new(file.unwrap().unwrap(), block));
    let preload = |index| {
        host.files
            .preload_page(index, &build_page(1000, index as u8))
    };
    let digests = [0, 1, 2, 3].map(|index| preload(index).unwrap());
    let slots = host.reserve_preloaded_slots(&[Some(keys[0]), None, Some(keys[1]), Some(keys[2])]);
    let result = backend.read_block(keys[0], &mut [0; _], || true, |_| None);
    assert_eq!(result, Err(Errno::CANCELED));
    write_page(backend, keys[1], &build_page(2000, 9));
    let confirm =
        |index: usize| host.confirm_preloaded_slot(slots[index].unwrap(), digests[index], 1);
    assert_eq!([0, 2, 3].map(confirm), [false, false, true].map(Ok));
    assert!(read_page(backend, keys[1]) == build_page(2000, 9));
    assert!(read_page(backend, keys[2]) == build_page(1000, 3));
}

#[test]
fn readahead_without_slots_restores_the_reserve_and_resumes_where_it_stopped() {
    let Fixture { host, backend, .. } = &create_fixture(8192);
    let file = host.add_file(FileName::parse("base/1/1").unwrap(), 20_000);
    let build_key = |block| BlockKey::new(file.unwrap().unwrap(), block);
    (0..5).for_each(|_| host.halve_reserve());
    let claim_block = |block| host.claim_block(build_key(block), true).unwrap();
    let claims = Vec::from_iter((10_000..).map_while(claim_block).take(8192 - 256));
    assert_eq!(host.get_reserve_slot_count(), 256);

    let readahead = &mut Readahead::new(1);
    backend.read_ahead(build_key(0), readahead, false);
    assert_eq!(host.get_reserve_slot_count(), 1024);
    for claim in claims {
        assert_eq!(host.evict_slot(claim, || {}), Ok(true));
    }
    backend.read_ahead(build_key(1), readahead, false);
    let is_requested = |block| host.claim_block(build_key(block), false).unwrap().is_some();
    assert!((1..=512).all(is_requested));
}

#[test]
fn a_cache_grows_past_its_buckets_to_the_limit_and_never_shrinks() {
    let Fixture { host, backend, .. } =
        &create_fixture_with(Geometry::new(256, 0).extend_slots(4096));
    assert_eq!(backend.cache.get_slot_count(), 2048);
    let file = create_file(backend, 1);
    let keys = || (0..1000).map(|block| BlockKey::new(file, block));
    host.allow_growth(1200, 0);
    for key in keys() {
        write_page(backend, key, &build_page(1000, key.get_block() as u8));
    }
    assert_eq!(host.get_free_slot_count(), 200);
    host.allow_growth(256, 0);
    backend.truncate_file(file, 900).unwrap();
    assert_eq!(host.get_free_slot_count(), 100);
    for key in keys().take(900) {
        let expected = build_page(1000, key.get_block() as u8);
        assert!(read_page(backend, key) == expected, "{key:?}");
    }
}
