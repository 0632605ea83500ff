//! Materialized values on disk: what they spare a read, and when they must not be used.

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
        Self::with_standby_memtable(create_small_options().memtable_size)
    }

    fn with_standby_memtable(memtable_size: ByteSize) -> Self {
        let options = StoreOptions {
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
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_value_spares_older_deltas_and_does_not_outlive_a_deletion() {
    let (mut fixture, mut lsns) = (Fixture::new(), Vec::new());
    let branch = fixture.branch.clone();
    for expected_count in [1, 2, 3].repeat(3) {
        let lsn = fixture.add_run([100]).await;
        assert_eq!(fixture.count_applied(&branch, lsn).await, expected_count);
        lsns.push(lsn);
    }
    assert_eq!(fixture.count_applied(&branch, lsns[4]).await, 5);
    for (id, lsn, expected_count) in [(1, lsns[7], 8), (2, lsns[8], 0)] {
        let copy = fixture.node.open_child(id, lsn, &branch);
        assert_eq!(fixture.count_applied(&copy, lsn).await, expected_count);
    }

    // The summary keeps neither the key's versions nor its tombstone.
    fixture.log.push_record(Record {
        lsn: lsns[8] + 8,
        deletion: Some(Key(100)..=Key(100)),
        versions: Vec::new(),
    });
    while branch.get_statistics().summary_bytes == 0 {
        let lsn = fixture.add_run([200; 50]).await;
        assert_eq!(fixture.count_applied(&branch, lsn).await, 0);
    }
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
    let (mut fixture, mut lsn) = (Fixture::new(), Lsn::ZERO);
    let (file, mut earlier_value) = (fixture.node.open_value_file(), [0; VALUE_BYTES]);
    for run_count in 1..=9 {
        lsn = fixture.add_run([100]).await;
        fixture.count_applied(&fixture.branch, lsn).await;
        if run_count == 3 {
            file.read_exact_at(&mut earlier_value, 0).unwrap();
        }
    }
    // The third value has reused the slot of the first.
    file.write_all_at(&earlier_value, 0).unwrap();
    for expected_count in [9, 9, 0] {
        let delta_count = fixture.count_applied(&fixture.branch, lsn).await;
        assert_eq!(delta_count, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_values_stay_within_their_share_and_are_erased_with_their_tenant() {
    let (mut fixture, keys) = (Fixture::new(), (100..1100).step_by(2));
    for _ in 0..6 {
        let lsn = fixture.add_run(keys.clone()).await;
        for key in keys.clone() {
            fixture.log.check_read(&fixture.branch, [key], lsn).await;
            fixture.node.store.update_coverage();
        }
    }
    let file = fixture.node.open_value_file();
    let percent = file.metadata().unwrap().size() * 100 / DISK_CACHE_SIZE.as_u64();
    assert!((10..=15).contains(&percent), "{percent}% of the disk cache");
    fixture
        .node
        .store
        .erase_cached_runs(TenantId(1), None)
        .await;
    let contents = std::io::read_to_string(file).unwrap();
    assert!(contents.bytes().all(|byte| byte == 0));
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
    } = Fixture::with_standby_memtable(ByteSize(1 + seed % 4 * 700));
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
