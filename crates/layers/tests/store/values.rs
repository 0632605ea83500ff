//! The table of values: what it spares a read, and when it must not be used.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::Ordering;

use bytesize::ByteSize;
use layers::{Branch, Geometry, JoinOutcome, StoreOptions, VersionKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Key, Lsn, TenantId};

use crate::harness::*;

const DISK_CACHE_SIZE: ByteSize = ByteSize::mib(1);

struct Fixture {
    standby_node: Node,
    node: Node,
    branch: Branch,
    log: Log,
    random: StdRng,
}

impl Fixture {
    fn new() -> Self {
        Self::with_sizes(create_small_options().memtable_size, ByteSize::kib(512))
    }

    /// `memtable_size` is the standby's.
    fn with_sizes(memtable_size: ByteSize, memory_cache_size: ByteSize) -> Self {
        let options = StoreOptions {
            memory_cache_size,
            disk_cache_size: Some(DISK_CACHE_SIZE),
            geometry: Geometry {
                merge_fanout: 12,
                ..Geometry::SMALL
            },
            ..create_small_options()
        };
        let bucket = Bucket::default();
        let node = bucket.start_node(1, options.clone());
        let mut standby_node = bucket.start_node(
            1,
            StoreOptions {
                memtable_size,
                ..options
            },
        );
        standby_node.is_standby = true;
        node.store.update_coverage();
        Self {
            branch: node.open_root(),
            node,
            standby_node,
            log: Log::default(),
            random: StdRng::seed_from_u64(1),
        }
    }

    /// Adds a run with one delta for each of `keys`, and returns their LSN.
    async fn add_run(&mut self, keys: impl IntoIterator<Item = u128>) -> Lsn {
        self.log.push_deltas(&mut self.random, keys);
        self.log.ingest_records(&self.branch, 100).await.unwrap();
        flush_and_compact(&self.branch).await;
        self.log.get_end_lsn()
    }

    /// Checks the value of key 100, and returns the number of deltas that its read applied.
    async fn count_applied(&self, branch: &Branch, lsn: Lsn) -> usize {
        self.node.delta_count_max.store(0, Ordering::Relaxed);
        self.log.check_read(branch, [100], lsn).await;
        self.node.store.update_coverage();
        self.node.delta_count_max.load(Ordering::Relaxed)
    }

    /// Gives each of `keys` three more chains, and reads it twice, which stores it.
    async fn store_values(&mut self, keys: impl Iterator<Item = u128> + Clone) -> Lsn {
        for _ in 0..3 {
            self.add_run(keys.clone()).await;
        }
        for key in keys.flat_map(|key| [key; 2]) {
            self.log
                .check_read(&self.branch, [key], self.log.get_end_lsn())
                .await;
            self.node.store.update_coverage();
        }
        self.log.get_end_lsn()
    }

    fn push_deletion(&mut self, key: u128) {
        self.log.push_record(Record {
            lsn: self.log.get_end_lsn() + 8,
            deletion: Some(Key(key)..=Key(key)),
            versions: Vec::new(),
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_value_spares_older_deltas_and_does_not_outlive_a_deletion() {
    let mut fixture = Fixture::new();
    let (branch, mut lsns) = (
        fixture.branch.clone(),
        vec![fixture.store_values(100..101).await],
    );
    // Three deltas are as large as the image, which a read then replaces.
    for expected_count in [1, 2, 3].repeat(2) {
        let lsn = fixture.add_run([100]).await;
        assert_eq!(fixture.count_applied(&branch, lsn).await, expected_count);
        lsns.push(lsn);
    }
    assert_eq!(fixture.count_applied(&branch, lsns[1]).await, 4);
    for (id, lsn, expected_count) in [(1, lsns[5], 8), (2, lsns[6], 0)] {
        let copy = fixture.node.open_child(id, lsn, &branch);
        assert_eq!(fixture.count_applied(&copy, lsn).await, expected_count);
    }

    // The summary keeps neither the key's versions nor its tombstone.
    fixture.push_deletion(100);
    while branch.get_statistics().summary_bytes == 0 {
        let lsn = fixture.add_run([200; 50]).await;
        assert_eq!(fixture.count_applied(&branch, lsn).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_before_a_summarized_deletion_stores_no_value() {
    let mut fixture = Fixture::new();
    let mut lsn = Lsn::ZERO;
    for _ in 0..3 {
        lsn = fixture.add_run([100]).await;
    }
    fixture.push_deletion(100);
    while fixture.branch.get_statistics().summary_bytes == 0 {
        fixture.add_run([200; 50]).await;
    }
    for lsn in [lsn, fixture.log.get_end_lsn()] {
        // A value in one block is stored by one read in 16.
        for _ in 0..500 {
            fixture.count_applied(&fixture.branch, lsn).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_during_an_append_stores_no_value_that_the_append_changes() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        fixture.add_run([102]).await;
    }
    let lsn = fixture.store_values(100..101).await;
    fixture.log.check_read(&fixture.branch, 101..104, lsn).await;
    let (log, branch) = (fixture.log.clone(), fixture.branch.clone());
    let read = move || _ = log.check_local_read(&branch, [102; 500], lsn);
    // The table has then passed the version of key 102.
    *fixture.node.key_hook.lock() = Some((Key(999), Box::new(read)));
    let lsn = fixture.add_run([102, 999]).await;
    assert!(fixture.node.key_hook.lock().is_none());
    fixture.node.store.update_coverage();
    fixture.log.check_read(&fixture.branch, [102], lsn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_among_more_tombstones_than_the_table_keeps_is_not_forgotten() {
    let mut fixture = Fixture::new();
    fixture.store_values(100..101).await;
    for key in [100].into_iter().chain(1000..10_000) {
        fixture.push_deletion(key);
    }
    fixture
        .log
        .ingest_records(&fixture.branch, 3000)
        .await
        .unwrap();
    let lsn = fixture.log.get_end_lsn();
    assert_eq!(fixture.log.check_local_read(&fixture.branch, [100], lsn), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn deltas_beyond_the_memory_limit_are_read_from_the_disk() {
    // The memory has room for 25 entries, and for fewer than 100 deltas.
    let mut fixture = Fixture::with_sizes(ByteSize::kib(16), ByteSize::kib(16));
    let keys = (100..140).step_by(2);
    fixture.store_values(keys.clone()).await;
    let file = fixture.node.open_value_file();
    let image_bytes = file.metadata().unwrap().size();
    for _ in 0..3 {
        fixture.add_run(keys.clone().cycle().take(200)).await;
        fixture.node.store.update_coverage();
    }
    let lsn = fixture.log.get_end_lsn();
    assert!(file.metadata().unwrap().size() > image_bytes + 400 * 24);
    assert_eq!(fixture.log.check_local_read(&fixture.branch, keys, lsn), 20);
}

/// The reads run at the ingested LSN and just below it, while keys enter and leave the table.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_beside_ingest_match_the_oracle() {
    let mut fixture = Fixture::with_sizes(ByteSize::kib(16), ByteSize::kib(64));
    for _ in 0..6000 {
        let (key, choice) = (
            fixture.random.random_range(0..16) * 2,
            fixture.random.random_range(0..40),
        );
        match choice {
            0 => fixture.push_deletion(key),
            1 => fixture.log.push_record(Record {
                lsn: fixture.log.get_end_lsn() + 8,
                deletion: None,
                versions: vec![(Key(key), VersionKind::Image, vec![1])],
            }),
            _ => fixture
                .log
                .push_deltas(&mut fixture.random, [key, key ^ 2, key ^ 4]),
        }
    }
    let Fixture {
        node, branch, log, ..
    } = &fixture;
    let read_until_end = |distance: u64| {
        let mut hit_count = 0;
        while branch.get_ingested_lsn() < log.get_end_lsn() {
            for key in (0..32).step_by(2) {
                let lsn = Lsn(branch.get_ingested_lsn().0 - distance).max(START_LSN);
                hit_count += log.check_local_read(branch, [key], lsn);
            }
        }
        hit_count
    };
    let runtime = tokio::runtime::Handle::current();
    let ingest = || {
        let _runtime_guard = runtime.enter();
        for end_lsn in (START_LSN.0..log.get_end_lsn().0 + 80).step_by(80) {
            runtime
                .block_on(log.ingest_until(branch, 2, Lsn(end_lsn)))
                .unwrap();
            node.store.update_coverage();
        }
    };
    std::thread::scope(|scope| {
        let readers = [0, 0, 16].map(|distance| scope.spawn(move || read_until_end(distance)));
        scope.spawn(ingest);
        assert!(
            readers
                .map(|reader| reader.join().unwrap())
                .iter()
                .sum::<usize>()
                > 0
        );
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_that_is_overtaken_forgets_its_values() {
    let mut fixture = Fixture::new();
    let (standby, lsn) = (
        fixture.standby_node.open_root(),
        fixture.store_values(100..101).await,
    );
    standby.follow_manifest().await.unwrap();
    wait_until("the table has the value", async || {
        fixture.standby_node.store.update_coverage();
        fixture.log.check_read(&standby, [100], lsn).await;
        fixture.log.check_local_read(&standby, [100], lsn) == 1
    })
    .await;
    fixture.add_run([100]).await;
    assert_eq!(standby.follow_manifest().await, Ok(JoinOutcome::Overtaken));
    let lsn = fixture.add_run([200]).await;
    fixture.log.ingest_records(&standby, 1).await.unwrap();
    fixture.log.check_read(&standby, [100], lsn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_applies_no_delta_of_a_chain_across_its_join_twice() {
    let mut fixture = Fixture::new();
    let standby = fixture.standby_node.open_root();
    standby.get_checkpoint().await.unwrap();
    for _ in 0..3 {
        fixture.add_run([100]).await;
    }
    fixture.log.push_deltas(&mut fixture.random, [100]);
    // Each exceeds the write buffer, so the next waits until the chain of key 100 is in a staged run.
    for _ in 0..3 {
        fixture.log.push_deltas(&mut fixture.random, 1000..11_000);
    }
    fixture.log.ingest_records(&standby, 1).await.unwrap();
    assert_eq!(standby.follow_manifest().await, Ok(JoinOutcome::Joined));
    let (log, node) = (&fixture.log, &fixture.standby_node);
    wait_until("a read uses the cached value", async || {
        node.store.update_coverage();
        log.check_read(&standby, [100], log.get_end_lsn()).await;
        let applied_count = node.delta_count_max.swap(0, Ordering::Relaxed);
        assert!(
            applied_count <= 4,
            "a read applied {applied_count} of 4 deltas"
        );
        applied_count == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_write_of_a_cached_value_is_a_miss() {
    let mut fixture = Fixture::new();
    let lsn = fixture.store_values(100..101).await;
    let file = fixture.node.open_value_file();
    file.write_all_at(&[0; VALUE_BYTES / 2], VALUE_BYTES as u64 / 2)
        .unwrap();
    for expected_count in [3, 0] {
        let delta_count = fixture.count_applied(&fixture.branch, lsn).await;
        assert_eq!(delta_count, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_values_stay_within_their_share_and_are_erased_with_their_tenant() {
    let mut fixture = Fixture::with_sizes(ByteSize::kib(16), ByteSize::mib(4));
    fixture.store_values((100..5100).step_by(2)).await;
    let file = fixture.node.open_value_file();
    let percent = file.metadata().unwrap().blocks() * 512 * 100 / DISK_CACHE_SIZE.as_u64();
    assert!((10..=15).contains(&percent), "{percent}% of the disk cache");
    fixture
        .node
        .store
        .erase_cached_runs(TenantId(1), None)
        .await;
    let contents = std::io::read_to_string(file).unwrap();
    assert!(contents.bytes().all(|byte| byte == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_images_do_not_fill_the_share_of_the_disk() {
    let (mut fixture, keys) = (Fixture::new(), (100..120).step_by(2));
    fixture.store_values(keys.clone()).await;
    let file = fixture.node.open_value_file();
    let memtable_bytes = create_small_options().memtable_size.as_u64();
    while file.metadata().unwrap().len() < 4 * memtable_bytes {
        fixture.store_values(keys.clone()).await;
    }
    let stored_bytes = file.metadata().unwrap().blocks() * 512;
    assert!(stored_bytes <= 2 * memtable_bytes, "{stored_bytes} bytes");
}

/// A temporary directory in memory keeps its pages, so there no read waits for the disk.
#[tokio::test(flavor = "multi_thread")]
async fn read_skips_no_run_whose_index_is_only_on_the_disk() {
    let mut fixture = Fixture::with_sizes(ByteSize::kib(16), ByteSize::kib(24));
    let mut lsn = Lsn::ZERO;
    for step in [2, 4, 6, 10] {
        lsn = fixture.add_run((100..2100).step_by(step)).await;
    }
    for key in (100..2100).step_by(12) {
        for path in fixture.node.list_cache_files() {
            let Ok(file) = std::fs::File::open(path) else {
                continue;
            };
            file.sync_data().unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        match key % 24 {
            4 => fixture.log.check_read(&fixture.branch, [key], lsn).await,
            _ => _ = fixture.log.check_local_read(&fixture.branch, [key], lsn),
        }
    }
}

/// Reads a few keys after every change, so that most reads find a cached value, while joins,
/// expiries and branch points divide the chains around that value.
async fn check_random_history(seed: u64) {
    const KEYS: [u128; 4] = [2, 100, 102, 104];
    let Fixture {
        standby_node,
        node,
        branch,
        mut log,
        ..
    } = Fixture::with_sizes(
        ByteSize(1 + seed % 4 * 700),
        ByteSize::kib(if seed < 4 { 512 } else { 3 }),
    );
    let (standby, mut random) = (standby_node.open_root(), StdRng::seed_from_u64(seed));
    let mut horizon = START_LSN;
    for step in 1..60 {
        for _ in 0..random.random_range(1..5) {
            let key = Key(KEYS[random.random_range(0..KEYS.len())]);
            let (lsn, choice) = (log.get_end_lsn() + 8, random.random_range(0..30));
            log.push_record(Record {
                lsn,
                deletion: (choice == 0).then_some(key..=key),
                versions: Vec::from_iter((choice == 1).then(|| (key, VersionKind::Image, vec![1]))),
            });
            let keys = Vec::from_iter(KEYS.into_iter().filter(|_| random.random_bool(0.6)));
            log.push_deltas(&mut random, keys);
            if random.random_bool(0.3) {
                log.ingest_records(&branch, 3).await.unwrap();
                flush_and_compact(&branch).await;
            }
        }
        log.ingest_records(&branch, 3).await.unwrap();
        log.ingest_records(&standby, 100).await.unwrap();
        let end_lsn = log.get_end_lsn();
        let earlier_lsn = horizon.max(log.round_down(Lsn(end_lsn.0 - random.random_range(0..200))));
        if random.random_bool(0.1) {
            horizon = earlier_lsn;
            branch.collect_garbage(horizon, &[]).await.unwrap();
            branch.wait_for_compaction().await.unwrap();
        }
        standby.follow_manifest().await.unwrap();
        for (node, handle) in [(&node, &branch), (&standby_node, &standby)] {
            let copy = node.open_child(step, earlier_lsn, handle);
            for (handle, lsn) in [
                (&copy, earlier_lsn),
                (handle, earlier_lsn),
                (handle, end_lsn),
            ] {
                node.store.update_coverage();
                log.check_read(handle, KEYS, lsn).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_values_match_the_oracle_across_joins_expiries_and_branch_points() {
    for seed in 0..8 {
        check_random_history(seed).await;
    }
}
