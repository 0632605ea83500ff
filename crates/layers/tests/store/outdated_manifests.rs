//! Handles whose manifest is outdated, because an earlier owner or a purge has changed the bucket.

use std::time::Duration;

use layers::{Branch, Error, StoreOptions};
use types::{Key, Lsn, ShardId};

use crate::faults::{KEY_COUNT, create_history, extend_log};
use crate::harness::*;

const PIN_LSN: Lsn = Lsn(START_LSN.0 + 800);

/// Returns a handle that has written the stored manifest, and runs no job.
async fn open_as_owner(node: &Node, log: &mut Log) -> Branch {
    let branch = node.open_root();
    extend_log(log, 10);
    log.ingest_records(&branch, 10).await.unwrap();
    flush_and_compact(&branch).await;
    branch
}

async fn list_keys(bucket: &Bucket, prefix: &str) -> Vec<String> {
    let objects = bucket.list_objects(prefix).await;
    objects.into_iter().map(|object| object.key).collect()
}

#[tokio::test]
async fn takeover_during_a_sweep_keeps_the_last_runs_of_the_previous_owner() {
    let (bucket, mut log) = create_history().await;
    let options = StoreOptions {
        layer_deletion_grace: Duration::from_secs(3600),
        ..create_small_options()
    };
    let old_node = bucket.start_node(1, options);
    let old_branch = open_as_owner(&old_node, &mut log).await;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    let branch_key = node
        .describe_shard(0, ShardId::UNSHARDED, START_LSN, None)
        .key;
    let segment_prefix = format!("manifests/{branch_key}/0of1-1-");
    let mut segment_keys = list_keys(&bucket, "manifests").await;
    segment_keys.retain(|key| key.starts_with(&segment_prefix));
    assert!(!segment_keys.is_empty());

    // This publishes runs that the manifest of `branch` does not name.
    let horizon = log.get_end_lsn();
    old_branch
        .collect_garbage(horizon, &[PIN_LSN])
        .await
        .unwrap();
    old_branch.close().await;
    // The sweep deletes all of its candidates with one request, so this orphan shows when it has.
    let orphan_key = format!("layers/{branch_key}/0of1-1-2-ffffffffffffffff-0");
    let client = bucket.create_client();
    client
        .put_object(&orphan_key, "orphan".into())
        .await
        .unwrap();

    // The sweep loads each segment once to select its candidates, and again to confirm them.
    {
        let mut faults = node.connection.faults.lock();
        faults.paused_prefix = Some(format!("GET {segment_prefix}").leak());
        faults.unpaused_request_count = segment_keys.len();
    }
    let take_over = async {
        let is_paused = async || node.connection.statistics.lock().paused_request_count > 0;
        wait_until("the sweep confirms its candidates", is_paused).await;
        extend_log(&mut log, 10);
        log.ingest_records(&branch, 10).await.unwrap();
        branch.flush_memtables().await.unwrap();
        node.connection.faults.lock().paused_prefix = None;
    };
    let (result, ()) = tokio::join!(branch.collect_garbage(Lsn::ZERO, &[]), take_over);
    result.unwrap();
    let is_deleted = async || !list_keys(&bucket, "layers").await.contains(&orphan_key);
    wait_until("the orphan is deleted", is_deleted).await;
    assert_eq!(branch.verify_runs().await.unwrap().problems, [""; 0]);
    log.check_read(&branch, 0..KEY_COUNT, PIN_LSN).await;
}

#[tokio::test]
async fn handle_that_a_purge_has_closed_reports_no_damage() {
    let (bucket, mut log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    let branch = open_as_owner(&node, &mut log).await;
    branch.close().await;
    // A purge deletes its prefixes concurrently, so the manifest may outlast the layers.
    for prefix in ["layers", "manifests"] {
        bucket.create_client().delete_prefix(prefix).await.unwrap();
        let results = [
            branch.verify_runs().await,
            branch
                .verify_horizon(log.get_end_lsn(), &[], Duration::ZERO)
                .await,
            branch
                .scrub_runs(None, START_LSN, u64::MAX)
                .await
                .map(|(report, _)| report),
        ];
        for result in results {
            assert!(matches!(result, Err(Error::Closed { .. })), "{result:?}");
        }
    }
}

#[tokio::test]
async fn only_a_run_that_the_previous_owner_has_replaced_may_be_missing() {
    let (bucket, mut log) = create_history().await;
    let old_node = bucket.start_node(1, create_small_options());
    let old_branch = open_as_owner(&old_node, &mut log).await;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    let keys: Vec<Key> = (0..KEY_COUNT).map(Key).collect();
    // This caches the segment of `PIN_LSN`, which the previous owner replaces too.
    branch
        .read_values(&[Key(KEY_COUNT)], PIN_LSN)
        .await
        .unwrap();
    let horizon = log.get_end_lsn();
    old_branch
        .collect_garbage(horizon, &[PIN_LSN])
        .await
        .unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&old_branch]).await;

    let result = branch.read_values(&keys, PIN_LSN).await;
    let Err(Error::Damaged { run, .. }) = result else {
        panic!("the read must miss a replaced run: {result:?}");
    };
    assert_eq!(branch.is_run_replaced_by_earlier_owner(run).await, Ok(true));
    log.check_read(&branch, 0..KEY_COUNT, PIN_LSN).await;

    branch.wait_for_compaction().await.unwrap();
    bucket
        .create_client()
        .delete_prefix("layers")
        .await
        .unwrap();
    let damaged_runs = branch.verify_runs().await.unwrap().damaged_runs;
    assert!(!damaged_runs.is_empty());
    for run in damaged_runs {
        assert_eq!(
            branch.is_run_replaced_by_earlier_owner(run).await,
            Ok(false)
        );
    }
}

#[tokio::test]
async fn read_that_misses_a_segment_of_an_outdated_manifest_can_be_repeated() {
    let (bucket, mut log) = create_history().await;
    let old_node = bucket.start_node(1, create_small_options());
    let old_branch = open_as_owner(&old_node, &mut log).await;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    old_branch
        .collect_garbage(log.get_end_lsn(), &[PIN_LSN])
        .await
        .unwrap();
    wait_until_garbage_is_deleted(&bucket, &[&old_branch]).await;

    let result = branch.read_values(&[Key(0)], PIN_LSN).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    let has_manifest = async || branch.read_values(&[Key(0)], PIN_LSN).await.is_ok();
    wait_until("the handle has the later manifest", has_manifest).await;
    log.check_read(&branch, 0..KEY_COUNT, PIN_LSN).await;
}
