//! Long compaction jobs survive restarts, and flushes do not wait for them.

use std::time::Duration;

use bytesize::ByteSize;
use layers::StoreOptions;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::harness::*;

const KEY_COUNT: u128 = 2000;

/// Each flush is explicit, and no summary is due.
fn create_options(merge_fanout: usize) -> StoreOptions {
    let mut options = create_small_options();
    (options.write_buffer_size, options.memtable_size) = (ByteSize::gib(1), ByteSize::mib(64));
    options.compaction_checkpoint_interval = Duration::ZERO;
    options.geometry.epoch_bytes_min = u64::MAX;
    options.geometry.merge_fanout = merge_fanout;
    options
}

/// Returns a bucket with three runs of equal size.
async fn create_runs() -> (Bucket, Log) {
    let (bucket, mut log, mut random) =
        (Bucket::default(), Log::default(), StdRng::seed_from_u64(1));
    let node = bucket.start_node(1, create_options(10));
    let branch = node.open_root();
    for _ in 0..3 {
        log.push_deltas(&mut random, 0..KEY_COUNT);
        log.ingest_records(&branch, 1).await.unwrap();
        flush_and_compact(&branch).await;
    }
    branch.close().await;
    (bucket, log)
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_completes_although_no_owner_lives_long_enough_to_write_it() {
    let (bucket, log) = create_runs().await;
    let input_bytes = bucket.sum_layer_bytes().await;
    for restart_count in 0..300 {
        // Every second restart is also a move to another node.
        let node = bucket.start_node(2 + restart_count / 2, create_options(3));
        node.connection.faults.lock().latency = Duration::from_millis(1);
        node.connection.faults.lock().written_bytes_max = Some(input_bytes / 4);
        let branch = node.open_root();
        branch.get_checkpoint().await.unwrap();
        let is_merged = || branch.get_statistics().layer_count == 1;
        let is_blocked = || node.connection.statistics.lock().paused_request_count > 0;
        let sweep_orphans = async {
            branch.collect_garbage(START_LSN, &[]).await.unwrap();
            std::future::pending().await
        };
        tokio::select! {
            () = sweep_orphans => {}
            () = wait_until("the job ends or is blocked", async || is_merged() || is_blocked()) => {}
        }
        if is_merged() {
            assert!(restart_count >= 3, "{restart_count} restarts");
            log.check_history(&branch, 0..KEY_COUNT, START_LSN, 1).await;
            branch.close().await;
            let node = bucket.start_node(1000, create_options(3));
            let branch = node.open_root();
            branch.collect_garbage(START_LSN, &[]).await.unwrap();
            return wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
        }
        branch.close().await;
    }
    panic!("the merge did not complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_job_discards_an_output_that_has_a_conflicting_object() {
    let (bucket, log) = create_runs().await;
    let inputs = bucket.list_objects("layers").await;
    let node = bucket.start_node(2, create_options(3));
    node.connection.faults.lock().written_bytes_max = Some(100_000);
    let branch = node.open_root();
    let is_blocked = async || node.connection.statistics.lock().paused_request_count > 0;
    wait_until("the job is blocked", is_blocked).await;
    branch.close().await;
    let objects = bucket.list_objects("layers").await;
    let mut outputs = objects
        .iter()
        .filter(|it| inputs.iter().all(|input| input.key != it.key));
    let prefix = outputs.find_map(|it| it.key.strip_suffix("-1")).unwrap();
    let (client, key) = (bucket.create_client(), format!("{prefix}-30"));
    client.put_immutable(&key, "other".into()).await.unwrap();

    let node = bucket.start_node(3, create_options(3));
    let branch = node.open_root();
    let error = branch.wait_for_compaction().await.unwrap_err();
    assert!(error.to_string().contains("different content"), "{error}");
    let node = bucket.start_node(4, create_options(3));
    let branch = node.open_root();
    branch.wait_for_compaction().await.unwrap();
    assert_eq!(branch.get_statistics().layer_count, 1);
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_that_resumes_after_a_day_verifies_its_output_again() {
    let (bucket, log) = create_runs().await;
    let inputs = bucket.list_objects("layers").await;
    let node = bucket.start_node(2, create_options(3));
    node.connection.faults.lock().latency = Duration::from_millis(2);
    let branch = node.open_root();
    // Only the verification of the output adds a fourth file to the disk cache.
    let is_verifying = async || node.list_cache_files().len() == 4;
    wait_until("the output is being verified", is_verifying).await;
    let count_written = || node.connection.statistics.lock().written_bytes;
    for _ in 0..6 {
        let byte_count = count_written();
        wait_until("the job saves progress", async || {
            count_written() > byte_count
        })
        .await;
    }
    branch.close().await;
    assert_eq!(branch.get_statistics().layer_count, 3);
    let objects = bucket.list_objects("layers").await;
    let mut outputs = objects.iter().filter(|it| !inputs.contains(it));
    let prefix = outputs.find_map(|it| it.key.strip_suffix("-1")).unwrap();
    bucket.flip_bit(&format!("{prefix}-0")).await;

    let node = node.restart_store(create_options(3));
    node.connection.faults.lock().object_age = Duration::from_secs(86_400);
    let branch = node.open_root();
    let error = branch.wait_for_compaction().await.unwrap_err();
    assert!(error.to_string().contains("wrong checksum"), "{error}");
    branch.close().await;
    let branch = bucket.start_node(3, create_options(3)).open_root();
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn flushes_pass_the_depth_limit_while_only_long_jobs_run() {
    let (bucket, mut log) = create_runs().await;
    let mut options = create_options(3);
    options.geometry.short_job_bytes_max = 0;
    let flush_count = 2 * options.geometry.history_runs_max;
    let node = bucket.start_node(2, options);
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    let (branch, mut random) = (node.open_root(), StdRng::seed_from_u64(2));
    for _ in 0..flush_count {
        log.push_deltas(&mut random, 0..10);
        log.ingest_records(&branch, 1).await.unwrap();
        let flush = tokio::time::timeout(Duration::from_secs(60), branch.flush_memtables());
        flush.await.unwrap().unwrap();
    }
    assert_eq!(branch.get_statistics().layer_count, 3 + flush_count);
    node.connection.faults.lock().paused_prefix = None;
    flush_and_compact(&branch).await;
    log.check_history(&branch, 0..20, START_LSN, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_includes_the_epoch_boundary_of_a_resumed_expiry() {
    let (bucket, mut log, mut random) =
        (Bucket::default(), Log::default(), StdRng::seed_from_u64(3));
    (0..60).for_each(|_| log.push_deltas(&mut random, 0..KEY_COUNT));
    let horizon = log.get_end_lsn();
    log.push_deltas(&mut random, 0..10);
    let node = bucket.start_node(1, create_options(10));
    let branch = node.open_root();
    log.ingest_records(&branch, 1).await.unwrap();
    flush_and_compact(&branch).await;
    let (client, objects) = (bucket.create_client(), bucket.list_objects("layers").await);
    let key = &objects[0].key;
    let object = client.get_object(key).await.unwrap().unwrap();
    client.delete_object(key).await.unwrap();
    let run_id = branch.verify_runs().await.unwrap().damaged_runs[0];
    client.put_immutable(key, object.bytes).await.unwrap();

    let node = bucket.start_node(2, create_options(10));
    node.connection.faults.lock().written_bytes_max = Some(100_000);
    let branch = node.open_root();
    let is_blocked = async || node.connection.statistics.lock().paused_request_count > 0;
    tokio::select! {
        result = branch.collect_garbage(horizon, &[]) => panic!("the expiry ended: {result:?}"),
        () = wait_until("the expiry is blocked", is_blocked) => branch.close().await,
    }

    let node = bucket.start_node(3, create_options(10));
    node.connection.faults.lock().paused_prefix = Some("PUT layers/");
    let branch = node.open_root();
    let is_blocked = async || node.connection.statistics.lock().paused_request_count > 0;
    wait_until("the resumed expiry is blocked", is_blocked).await;
    let (rebuild, ()) = tokio::join!(branch.begin_rebuild(run_id), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        node.connection.faults.lock().paused_prefix = None;
    });
    assert_eq!(rebuild.unwrap().unwrap().epoch_boundaries, [horizon].into());
}
