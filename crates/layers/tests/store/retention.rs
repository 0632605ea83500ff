//! What cleanup keeps, and what it frees.

use bytesize::ByteSize;
use layers::{Branch, Error, StoreOptions};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Key, Lsn, ShardId};

use crate::harness::*;

const KEY_COUNT: u128 = 200;

async fn write_updates(branches: &[&Branch], log: &mut Log, record_count: usize) {
    let mut random = StdRng::seed_from_u64(log.get_end_lsn().0);
    for _ in 0..record_count {
        let key = random.random_range(0..KEY_COUNT);
        log.push_deltas(&mut random, [key]);
    }
    for branch in branches {
        log.ingest_records(branch, 20).await.unwrap();
        flush_and_compact(branch).await;
    }
}

async fn assert_expired(branch: &Branch, lsn: Lsn) {
    let result = branch.read_values(&[Key(0)], lsn).await;
    assert!(
        matches!(result, Err(Error::BelowHorizon { .. })),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_level_off_after_one_window() {
    const WINDOW_ROUNDS: usize = 10;
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    let (mut lsns, mut sizes) = (Vec::new(), Vec::new());
    for round in 0..5 * WINDOW_ROUNDS {
        lsns.push(log.get_end_lsn());
        write_updates(&[&branch], &mut log, 1000).await;
        branch
            .collect_garbage(lsns[round.saturating_sub(WINDOW_ROUNDS - 1)], &[])
            .await
            .unwrap();
        branch.wait_for_compaction().await.unwrap();
        wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
        sizes.push(bucket.sum_layer_bytes().await);
    }
    // The first rounds write no summary, and timing can defer a later one to the next round, so the
    // rate is the median over the second half of the window.
    let second_half = sizes[WINDOW_ROUNDS / 2 - 1..WINDOW_ROUNDS].windows(2);
    let mut increases: Vec<u64> = second_half.map(|pair| pair[1] - pair[0]).collect();
    increases.sort_unstable();
    let window_bytes = increases[increases.len() / 2] * WINDOW_ROUNDS as u64;
    let limit = window_bytes * 13 / 10;
    assert!(sizes.iter().all(|&size| size <= limit), "{sizes:?}");
    log.check_history(&branch, 0..KEY_COUNT, lsns[4 * WINDOW_ROUNDS], 499)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pin_keeps_only_its_own_versions_and_only_while_it_exists() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    write_updates(&[&branch], &mut log, 20_000).await;
    let (pin, horizon) = (START_LSN + 8 * 7001, log.get_end_lsn());
    // One copy of every value, with its index entry.
    let copy_bytes = KEY_COUNT as u64 * (VALUE_BYTES as u64 + 40);

    branch.collect_garbage(horizon, &[pin]).await.unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    assert!(bucket.sum_layer_bytes().await < 5 * copy_bytes);
    let reader = bucket.start_node(1, create_small_options());
    let child = reader.open_child(1, pin, &reader.open_root());
    log.check_read(&child, 0..KEY_COUNT, pin).await;
    for lsn in [Lsn(pin.0 - 1), pin + 1, Lsn(horizon.0 - 1)] {
        assert_expired(&branch, lsn).await;
    }

    branch.collect_garbage(horizon, &[]).await.unwrap();
    branch.collect_garbage(START_LSN, &[pin]).await.unwrap();
    assert_expired(&branch, pin).await;
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    assert!(bucket.sum_layer_bytes().await < 2 * copy_bytes);
    log.check_read(&branch, 0..KEY_COUNT, horizon).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_range_is_freed_on_an_idle_branch() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    write_updates(&[&branch], &mut log, 5000).await;
    let (lsn, deletion) = (log.get_end_lsn() + 8, Some(Key(0)..=Key(KEY_COUNT)));
    log.push_record(Record {
        lsn,
        deletion,
        versions: Vec::new(),
    });
    write_updates(&[&branch], &mut log, 1).await;
    branch.collect_garbage(lsn, &[]).await.unwrap();
    branch.wait_for_compaction().await.unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    assert!(bucket.sum_layer_bytes().await < 500);
    log.check_history(&branch, 0..KEY_COUNT, lsn, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_in_progress_keeps_the_layers_that_cleanup_drops() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    write_updates(&[&node.open_root()], &mut log, 5000).await;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    // The read has its view and waits for the root of an index when it is last polled.
    // Without the pause, other threads can complete every fetch during that poll.
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    let mut read = Box::pin(log.check_read(&branch, 0..100, Lsn(log.get_end_lsn().0 - 8)));
    assert!(futures::poll!(&mut read).is_pending());
    node.connection.faults.lock().paused_prefix = None;
    let mut later_log = log.clone();
    write_updates(&[&branch], &mut later_log, 5000).await;
    branch
        .collect_garbage(later_log.get_end_lsn(), &[])
        .await
        .unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    read.await;
    branch.wait_for_compaction().await.unwrap();
    branch.close().await;
    let branch = node.open_root();
    branch
        .collect_garbage(later_log.get_end_lsn(), &[])
        .await
        .unwrap();
    branch.wait_for_compaction().await.unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_in_progress_keeps_no_more_after_ten_times_the_writes() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    write_updates(&[&node.open_root()], &mut log, 3000).await;
    let round_bytes = node.connection.statistics.lock().written_bytes;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    let mut read = Box::pin(log.check_read(&branch, 0..100, Lsn(log.get_end_lsn().0 - 8)));
    assert!(futures::poll!(&mut read).is_pending());
    node.connection.faults.lock().paused_prefix = None;
    let mut later_log = log.clone();
    for _ in 0..10 {
        write_updates(&[&branch], &mut later_log, 3000).await;
        let horizon = later_log.get_end_lsn();
        branch.collect_garbage(horizon, &[]).await.unwrap();
    }
    // The read keeps the first round's layers, and those of the second that are deleted with them.
    wait_until("the layers of later rounds are deleted", async || {
        bucket.sum_layer_bytes().await <= 3 * round_bytes
    })
    .await;
    read.await;
}

/// Returns options with which every job is long, and only expiry or a short cache seals an epoch.
fn create_long_job_options() -> StoreOptions {
    let mut options = create_small_options();
    options.geometry.short_job_bytes_max = 0;
    (options.write_buffer_size, options.memtable_size) = (ByteSize::gib(1), ByteSize::mib(64));
    options.geometry.epoch_bytes_min = u64::MAX;
    options.geometry.merge_fanout = 10;
    options
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_branch_thins_a_long_epoch_two_windows_after_its_end() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_long_job_options());
    let branch = node.open_root();
    let (pin, mut lsns) = (START_LSN + 8 * 101, Vec::new());
    branch.record_request(1);
    for round in 0..4 {
        write_updates(&[&branch], &mut log, 3000).await;
        node.store.update_coverage();
        lsns.push(log.get_end_lsn());
        if round % 2 == 1 {
            // The window is one round. Each horizon ends an epoch, and only the first has a pin.
            let previous_bytes = branch.get_statistics().history_bytes;
            branch
                .collect_garbage(lsns[round - 1], &[pin])
                .await
                .unwrap();
            let statistics = branch.get_statistics();
            assert!(statistics.summary_bytes > 0);
            match round {
                1 => assert_eq!(statistics.history_bytes, previous_bytes),
                _ => assert!(statistics.history_bytes < previous_bytes / 3),
            }
            log.check_read(&branch, 0..KEY_COUNT, pin).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn epoch_is_sealed_before_its_runs_outgrow_the_disk_cache() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_long_job_options());
    write_updates(&[&node.open_root()], &mut log, 3000).await;
    let run_bytes = bucket.sum_layer_bytes().await;
    for (cache_bytes, is_sealed) in [(4 * run_bytes, false), (2 * run_bytes, true)] {
        let mut options = create_long_job_options();
        options.disk_cache_size = Some(ByteSize(cache_bytes));
        let node = bucket.start_node(2, options);
        let branch = node.open_root();
        branch.get_checkpoint().await.unwrap();
        branch.record_request(1);
        node.store.update_coverage();
        branch.wait_for_compaction().await.unwrap();
        assert_eq!(branch.get_statistics().summary_bytes > 0, is_sealed);
        if is_sealed {
            // No update of the coverage has seen the new epoch.
            write_updates(&[&branch], &mut log, 3000).await;
            assert_eq!(branch.get_statistics().layer_count, 2);
        }
        log.check_history(&branch, 0..KEY_COUNT, START_LSN, 499)
            .await;
    }
}

/// The halves would otherwise delete the unsplit shard's layers, which the quarter still names.
#[tokio::test(flavor = "multi_thread")]
async fn second_split_fences_shards_that_have_no_manifest() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    write_updates(&[&node.open_root()], &mut log, 3000).await;
    let mut shards = Vec::new();
    for (index, count) in [(0, 2), (1, 2), (0, 4)] {
        let shard = node.open_shard(0, ShardId { index, count }, START_LSN, None);
        assert_eq!(shard.get_checkpoint().await.unwrap().lsn, log.get_end_lsn());
        shards.push(shard);
    }
    write_updates(&[&shards[1]], &mut log, 5000).await;
    shards[1]
        .collect_garbage(log.get_end_lsn(), &[])
        .await
        .unwrap();
    let ingest_result = log.ingest_records(&shards[0], 20).await;
    let result = ingest_result.and(shards[0].flush_memtables().await);
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
    assert_eq!(shards[2].verify_runs().await.unwrap().problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn flush_with_nothing_to_write_fences_the_previous_owner() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let nodes = [1, 2].map(|generation| bucket.start_node(generation, create_small_options()));
    write_updates(&[&nodes[0].open_root()], &mut log, 100).await;
    let open_shard =
        |node: &Node, index| node.open_shard(0, ShardId { index, count: 2 }, START_LSN, None);
    let previous = open_shard(&nodes[0], 0);
    previous.get_checkpoint().await.unwrap();
    open_shard(&nodes[1], 0).flush_memtables().await.unwrap();
    write_updates(&[&open_shard(&nodes[1], 1)], &mut log, 100).await;
    let ingest_result = log.ingest_records(&previous, 20).await;
    let result = ingest_result.and(previous.flush_memtables().await);
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn split_shards_share_layers_until_neither_needs_them() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let unsplit = node.open_root();
    write_updates(&[&unsplit], &mut log, 3000).await;
    let split_lsn = log.get_end_lsn();
    let open_shard =
        |node: &Node, index| node.open_shard(0, ShardId { index, count: 2 }, START_LSN, None);

    let even = open_shard(&node, 0);
    write_updates(&[&even], &mut log, 5000).await;
    even.collect_garbage(log.get_end_lsn(), &[]).await.unwrap();
    let result = log
        .ingest_records(&unsplit, 20)
        .await
        .and(unsplit.flush_memtables().await);
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");

    let other_node = bucket.start_node(1, create_small_options());
    let odd = open_shard(&other_node, 1);
    assert_eq!(odd.get_checkpoint().await.unwrap().lsn, split_lsn);
    log.check_read(&odd, (1..KEY_COUNT).step_by(2), START_LSN + 800)
        .await;
    write_updates(&[&even, &odd], &mut log, 5000).await;
    for (index, shard) in [&even, &odd].into_iter().enumerate() {
        shard.collect_garbage(log.get_end_lsn(), &[]).await.unwrap();
        log.check_read(
            shard,
            (index as u128..KEY_COUNT).step_by(2),
            log.get_end_lsn(),
        )
        .await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&even, &odd]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sibling_deletes_shared_runs_only_after_the_reads_of_both_shards() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let nodes = [1, 1].map(|generation| bucket.start_node(generation, create_small_options()));
    write_updates(&[&nodes[0].open_root()], &mut log, 3000).await;
    let [even, odd] = [0, 1].map(|index| {
        nodes[usize::from(index)].open_shard(0, ShardId { index, count: 2 }, START_LSN, None)
    });
    write_updates(&[&even, &odd], &mut log, 10_000).await;
    let count_shared_objects = async || {
        let layers = bucket.list_objects("layers").await;
        layers.iter().filter(|it| it.key.contains("/0of1-")).count()
    };
    let (shared_count, connection) = (count_shared_objects().await, &nodes[0].connection);
    connection.faults.lock().paused_prefix = Some("GET manifests/");
    let mut verification = Box::pin(even.verify_runs());
    // The pass has taken its manifest, and continues only when it is polled again.
    assert!(futures::poll!(&mut verification).is_pending());
    connection.faults.lock().paused_prefix = None;
    for shard in [&even, &odd] {
        shard.collect_garbage(log.get_end_lsn(), &[]).await.unwrap();
    }
    wait_until("the odd shard has released the shared runs", async || {
        let objects = bucket.list_objects("manifests").await;
        objects.iter().any(|it| it.key.ends_with("1of2-released"))
    })
    .await;
    // Longer than a deletion waits between its checks for readers.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert_eq!(count_shared_objects().await, shared_count);
    let report = verification.await.unwrap();
    assert_eq!(report.problems, [""; 0]);
    wait_until("the runs of the unsplit shard are deleted", async || {
        count_shared_objects().await == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_first_flushes_after_its_split_is_fenced() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let unsplit = node.open_root();
    let even = node.open_shard(0, ShardId { index: 0, count: 2 }, START_LSN, None);
    even.get_checkpoint().await.unwrap();
    write_updates(&[&unsplit, &even], &mut log, 100).await;
    let mut random = StdRng::seed_from_u64(0);
    wait_until("the unsplit shard is fenced", async || {
        log.push_deltas(&mut random, [0]);
        let ingest_result = log.ingest_records(&unsplit, 20).await;
        let result = ingest_result.and(unsplit.flush_memtables().await);
        matches!(result, Err(Error::Fenced { .. }))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_replaces_an_outdated_local_manifest() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    // The second node's flush stands for a write that was in flight when the first was killed.
    let nodes = [1, 1].map(|generation| bucket.start_node(generation, create_small_options()));
    for node in &nodes {
        let branch = node.open_root();
        write_updates(&[&branch], &mut log, 100).await;
        branch.close().await;
    }
    let open_local_copy = async || {
        nodes[0].connection.faults.lock().paused_prefix = Some("GET manifests/");
        let branch = nodes[0].open_root();
        let lsn = branch.get_checkpoint().await.unwrap().lsn;
        nodes[0].connection.faults.lock().paused_prefix = None;
        (branch, lsn)
    };
    let (outdated, _) = open_local_copy().await;
    let result = log.ingest_records(&outdated, 20).await;
    result.and(outdated.flush_memtables().await).unwrap_err();
    assert_eq!(open_local_copy().await.1, log.get_end_lsn());
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_examines_a_long_history_once_per_window() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    while bucket.list_objects("layers").await.len() < 2500 {
        write_updates(&[&branch], &mut log, 5000).await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    let live_key = bucket.list_objects("layers").await.remove(0).key;
    // A run's key ends with its nonce and the object's index.
    let orphan_key = format!(
        "{}-{:016x}-0",
        live_key.rsplitn(3, '-').last().unwrap(),
        u64::MAX
    );
    let objects = bucket.create_client();
    let add_orphan = async || objects.put_object(&orphan_key, "x".into()).await.unwrap();
    let sweep = async |assignment, horizon| {
        let node = bucket.start_node(assignment, create_small_options());
        let branch = node.open_root();
        branch.get_checkpoint().await.unwrap();
        branch.flush_memtables().await.unwrap();
        branch.collect_garbage(horizon, &[]).await.unwrap();
        let statistics = node.connection.statistics.lock().clone();
        (branch, statistics.read_starts.len())
    };

    add_orphan().await;
    let (branch, full_read_count) = sweep(2, START_LSN).await;
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    add_orphan().await;
    let (_, read_count) = sweep(3, START_LSN).await;
    assert!(
        read_count < 10 && full_read_count > 20,
        "{read_count} and {full_read_count}"
    );

    let (branch, _) = sweep(4, log.get_end_lsn()).await;
    branch.wait_for_compaction().await.unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    log.check_read(&branch, 0..KEY_COUNT, log.get_end_lsn())
        .await;
}
