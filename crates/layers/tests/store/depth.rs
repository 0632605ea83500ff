//! Bounds on the work of one read, and on the size of the manifest.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytesize::ByteSize;
use layers::{Error, Geometry, StoreOptions};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::Lsn;

use crate::harness::*;

const LATENCY: Duration = Duration::from_millis(200);

/// The default geometry, with memtables and epochs 256 times smaller.
fn create_scaled_options() -> StoreOptions {
    StoreOptions {
        memtable_size: ByteSize::kib(256),
        write_buffer_size: ByteSize::mib(16),
        memory_cache_size: ByteSize::mib(64),
        disk_cache_size: Some(ByteSize::mib(256)),
        geometry: Geometry {
            epoch_bytes_min: 256 << 10,
            tier_bytes_min: 4096,
            ..Geometry::default()
        },
        ..create_small_options()
    }
}

/// Returns the number of requests since the last call, and how many of them were sequential.
fn take_request_counts(node: &Node) -> (usize, usize) {
    let mut starts = std::mem::take(&mut node.connection.statistics.lock().read_starts);
    let request_count = starts.len();
    starts.sort();
    starts.dedup_by(|next, first| *next - *first < LATENCY);
    (request_count, starts.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn key_updated_a_million_times_needs_one_short_chain_at_any_age() {
    let (bucket, mut log, mut random) =
        (Bucket::default(), Log::default(), StdRng::seed_from_u64(1));
    let node = bucket.start_node(1, create_scaled_options());
    let branch = node.open_root();
    log.push_deltas(&mut random, [100]);
    (0..1_000_000).for_each(|_| log.push_deltas(&mut random, [200]));
    log.ingest_records(&branch, 100).await.unwrap();
    flush_and_compact(&branch).await;
    branch.close().await;

    for index in 0..40 {
        let node = bucket.start_node(1, create_scaled_options());
        let lsn = Lsn(random.random_range(START_LSN.0..=log.get_end_lsn().0));
        if index < 4 {
            node.connection.faults.lock().latency = LATENCY;
        }
        log.check_read(&node.open_root(), [100, 200], lsn).await;
        let delta_count = node.delta_count_max.load(Ordering::Relaxed);
        assert!(delta_count < 2 * 256, "{delta_count} deltas at {lsn}");
        // The manifest's root, a segment, the index's root, a leaf and a block.
        let (request_count, round_trip_count) = take_request_counts(&node);
        assert!(
            round_trip_count <= 5 && request_count <= 40,
            "{request_count} in {round_trip_count}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_key_gets_images_before_its_memtable_is_flushed() {
    let (mut log, mut random) = (Log::default(), StdRng::seed_from_u64(1));
    let options = StoreOptions {
        memtable_size: ByteSize::mib(8),
        ..create_scaled_options()
    };
    let node = Bucket::default().start_node(1, options);
    let branch = node.open_root();
    (0..20_000).for_each(|_| log.push_deltas(&mut random, [100]));
    log.ingest_records(&branch, 100).await.unwrap();
    wait_until("the last chain is short", async || {
        node.delta_count_max.store(0, Ordering::Relaxed);
        log.check_read(&branch, [100], log.get_end_lsn()).await;
        node.delta_count_max.load(Ordering::Relaxed) < 256
    })
    .await;
    assert_eq!(branch.get_durable_lsn(), START_LSN);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_through_a_chain_of_100_branches_consults_at_most_8() {
    for is_each_read in [true, false] {
        let (bucket, mut log, mut random) =
            (Bucket::default(), Log::default(), StdRng::seed_from_u64(1));
        let node = bucket.start_node(1, create_scaled_options());
        let (mut branch, mut start_lsns) = (node.open_root(), Vec::new());
        for id in 1..=100 {
            log.push_deltas(&mut random, [0, u128::from(id)]);
            log.ingest_records(&branch, 1).await.unwrap();
            if is_each_read {
                log.check_read(&branch, 0..102, log.get_end_lsn()).await;
            }
            flush_and_compact(&branch).await;
            start_lsns.push(log.get_end_lsn());
            branch = node.open_child(id, log.get_end_lsn(), &branch);
        }
        log.check_read(&branch, 0..102, log.get_end_lsn()).await;
        flush_and_compact(&branch).await;

        let node = bucket.start_node(1, create_scaled_options());
        let mut branch = node.open_root();
        for (id, start_lsn) in (1..).zip(start_lsns) {
            branch = node.open_child(id, start_lsn, &branch);
            branch.get_checkpoint().await.unwrap();
        }
        take_request_counts(&node);
        log.check_read(&branch, 0..102, log.get_end_lsn()).await;
        // Each run is one request. A branch has one run of its own and may have an inherited one.
        let (request_count, _) = take_request_counts(&node);
        assert!(request_count <= 8, "{request_count} runs were read");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_repeat_a_failed_inherited_summary_only_after_a_delay() {
    let (mut log, mut random) = (Log::default(), StdRng::seed_from_u64(1));
    let options = StoreOptions {
        has_inline_workers: true,
        ..create_scaled_options()
    };
    let node = Bucket::default().start_node(1, options);
    let mut branch = node.open_root();
    for id in 1..=6 {
        log.push_deltas(&mut random, [u128::from(id)]);
        log.ingest_records(&branch, 1).await.unwrap();
        branch.flush_memtables().await.unwrap();
        branch = node.open_child(id, log.get_end_lsn(), &branch);
    }
    let read_and_compact = async || {
        log.check_read(&branch, 0..8, log.get_end_lsn()).await;
        let result = branch.wait_for_compaction().await;
        (
            result.is_ok(),
            node.connection.statistics.lock().written_bytes,
        )
    };
    node.connection.faults.lock().corrupts_layers = true;
    let (is_written, written_bytes) = read_and_compact().await;
    assert!(!is_written);
    assert_eq!(read_and_compact().await, (false, written_bytes));

    node.connection.faults.lock().corrupts_layers = false;
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(read_and_compact().await.0);
    assert_eq!(branch.get_statistics().layer_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn flushes_wait_for_compaction_at_the_depth_bound() {
    let (mut log, mut random) = (Log::default(), StdRng::seed_from_u64(1));
    let options = create_small_options();
    // Summaries, and the active and frozen memtables.
    let layer_count_max = options.geometry.history_runs_max + 4 + 1 + 3;
    let node = Bucket::default().start_node(1, options);
    node.connection.faults.lock().latency = Duration::from_millis(1);
    let branch = node.open_root();
    for first_key in (0..20_000).step_by(20) {
        log.push_deltas(&mut random, first_key..first_key + 20);
        log.ingest_records(&branch, 1).await.unwrap();
        let layer_count = branch.get_statistics().layer_count;
        assert!(layer_count <= layer_count_max, "{layer_count} layers");
    }
    log.check_read(&branch, 0..20_000, log.get_end_lsn()).await;
}

#[tokio::test(start_paused = true)]
async fn branch_closes_while_its_flush_waits_at_the_depth_bound() {
    let (mut log, mut random) = (Log::default(), StdRng::seed_from_u64(1));
    let options = StoreOptions {
        has_inline_workers: true,
        ..create_small_options()
    };
    let history_runs_max = options.geometry.history_runs_max;
    let node = Bucket::default().start_node(1, options);
    // A compaction job reads its output back, and a flush does not.
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    let branch = node.open_root();
    for first_key in (0..20_000).step_by(20) {
        log.push_deltas(&mut random, first_key..first_key + 20);
    }
    let result = tokio::time::timeout(LATENCY, log.ingest_records(&branch, 1)).await;
    assert!(result.is_err(), "ingest must wait for compaction");
    assert!(branch.get_statistics().layer_count > history_runs_max);

    branch.close().await;
    let result = branch.flush_memtables().await;
    assert!(matches!(result, Err(Error::Closed { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_branches_share_one_write_buffer_and_leave_no_task() {
    let node = Bucket::default().start_node(1, create_small_options());
    let (root, mut random) = (node.open_root(), StdRng::seed_from_u64(1));
    let mut branches = Vec::new();
    for id in 1..=3000 {
        let (branch, mut log) = (node.open_child(id, START_LSN, &root), Log::default());
        log.push_deltas(&mut random, 0..10);
        log.ingest_records(&branch, 1).await.unwrap();
        branches.push((branch, log));
    }
    let metrics = tokio::runtime::Handle::current().metrics();
    wait_until("no task is left", async || metrics.num_alive_tasks() == 0).await;
    for (branch, log) in &branches {
        log.check_read(branch, 0..10, log.get_end_lsn()).await;
    }
    let is_flushed = |(branch, _): &&(layers::Branch, Log)| branch.get_durable_lsn() > START_LSN;
    assert!(branches.iter().filter(is_flushed).count() > 2500);
}
