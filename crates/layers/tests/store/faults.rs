//! Takeovers, outages and damaged objects.

use std::time::Duration;

use layers::{Batch, Branch, Error, MissPolicy, VersionKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Key, Lsn};

use crate::harness::*;

pub const KEY_COUNT: u128 = 50;

pub fn extend_log(log: &mut Log, record_count: usize) {
    let mut random = StdRng::seed_from_u64(log.get_end_lsn().0);
    for _ in 0..record_count {
        let key = random.random_range(0..KEY_COUNT);
        log.push_deltas(&mut random, [key]);
    }
}

/// Returns a bucket with several epochs of one branch, and no garbage.
pub async fn create_history() -> (Bucket, Log) {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    for _ in 0..20 {
        extend_log(&mut log, 100);
        log.ingest_records(&branch, 10).await.unwrap();
        flush_and_compact(&branch).await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    (bucket, log)
}

pub async fn rebuild_damaged_runs(branch: &Branch, log: &Log) -> layers::Result<()> {
    for run in branch.verify_runs().await?.damaged_runs {
        if let Some(rebuild) = branch.begin_rebuild(run).await? {
            log.ingest_records(&rebuild.branch, 10).await?;
            rebuild.publish_run().await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_resumes_a_compaction_after_a_takeover_changes_nothing() {
    for paused_prefix in ["GET layers/", "PUT layers/", "PUT manifests/"] {
        let (bucket, mut log) = create_history().await;
        let old_node = bucket.start_node(1, create_small_options());
        let old_branch = old_node.open_root();
        old_node.connection.faults.lock().paused_prefix = Some(paused_prefix);
        let (horizon, handle) = (log.get_end_lsn(), old_branch.clone());
        extend_log(&mut log, 300);
        log.ingest_records(&old_branch, 10).await.unwrap();
        let cleanup = tokio::spawn(async move { handle.collect_garbage(horizon, &[]).await });
        let is_paused = async || old_node.connection.statistics.lock().paused_request_count > 0;
        wait_until("the old owner is paused", is_paused).await;

        let new_node = bucket.start_node(2, create_small_options());
        let mut new_branch = new_node.open_root();
        extend_log(&mut log, 2000);
        // An old owner whose reads are paused can still publish a flush before the takeover.
        while let Err(error) = log
            .ingest_records(&new_branch, 10)
            .await
            .and(new_branch.flush_memtables().await)
        {
            assert!(matches!(error, Error::Fenced { .. }), "{error}");
            let durable_lsn = new_branch.get_durable_lsn();
            new_branch = new_node.open_root();
            assert!(new_branch.get_checkpoint().await.unwrap().lsn > durable_lsn);
        }
        flush_and_compact(&new_branch).await;
        new_branch.collect_garbage(horizon, &[]).await.unwrap();

        old_node.connection.faults.lock().paused_prefix = None;
        let _ = cleanup.await.unwrap();
        let result = log
            .ingest_records(&old_branch, 10)
            .await
            .and(old_branch.flush_memtables().await);
        assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
        old_branch.close().await;
        new_branch.close().await;
        drop((old_branch, new_branch));
        tokio::join!(old_node.drain_requests(), new_node.drain_requests());

        let node = bucket.start_node(2, create_small_options());
        let branch = node.open_root();
        branch.collect_garbage(horizon, &[]).await.unwrap();
        flush_and_compact(&branch).await;
        wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
        log.check_history(&branch, 0..KEY_COUNT, horizon, 37).await;
    }
}

#[tokio::test]
async fn lower_assignment_generation_never_displaces_a_higher_one() {
    let (bucket, _) = create_history().await;
    let node = bucket.start_node(0, create_small_options());
    let result = node.open_root().get_checkpoint().await;
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn ingest_and_reads_continue_in_an_outage_and_nothing_counts_as_durable() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    node.connection.faults.lock().error_rate = 1.0;
    // About three times the write buffer, so appends finish only if runs are spilled.
    extend_log(&mut log, 20_000);
    log.ingest_records(&branch, 10).await.unwrap();
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 3001)
        .await;
    assert_eq!(branch.get_durable_lsn(), START_LSN);

    node.connection.faults.lock().error_rate = 0.0;
    flush_and_compact(&branch).await;
    branch.close().await;
    let node = bucket.start_node(1, create_small_options());
    log.check_history(&node.open_root(), 0..KEY_COUNT, START_LSN, 301)
        .await;
}

#[tokio::test]
async fn read_at_the_branch_point_does_not_wait_for_the_childs_manifest() {
    let (bucket, log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    let parent = node.open_root();
    parent.get_checkpoint().await.unwrap();
    node.connection.faults.lock().paused_prefix = Some("GET manifests/");
    let child = node.open_child(1, log.get_end_lsn(), &parent);
    let read = log.check_read(&child, 0..KEY_COUNT, log.get_end_lsn());
    tokio::time::timeout(Duration::from_secs(20), read)
        .await
        .unwrap();
}

#[tokio::test]
async fn child_of_a_parent_that_is_behind_refuses_to_read() {
    let (bucket, mut log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    extend_log(&mut log, 10);
    let parent = node.open_root();
    let child = node.open_child(1, log.get_end_lsn(), &parent);
    let result = child.read_values(&[Key(1)], log.get_end_lsn()).await;
    assert!(
        matches!(result, Err(Error::NotIngested { .. })),
        "{result:?}"
    );
    log.ingest_records(&parent, 10).await.unwrap();
    log.check_read(&child, 0..KEY_COUNT, log.get_end_lsn())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_damaged_or_missing_layer_is_reported_never_misread_and_rebuilt() {
    let object_count = create_history().await.0.list_objects("layers").await.len();
    assert!(object_count > 20, "{object_count} objects");
    for index in 0..object_count {
        let (bucket, log) = create_history().await;
        let (objects, client) = (bucket.list_objects("layers").await, bucket.create_client());
        let key = &objects[index % objects.len()].key;
        let bytes = client.get_object(key).await.unwrap().unwrap().bytes;
        match index % 3 {
            0 => client.delete_object(key).await.unwrap(),
            1 => client
                .put_object(key, bytes.slice(..bytes.len() / 2))
                .await
                .unwrap(),
            _ => bucket.flip_bit(key).await,
        }
        let node = bucket.start_node(1, create_small_options());
        let branch = node.open_root();
        let problems = branch.verify_runs().await.unwrap().problems;
        assert!(
            problems.len() == 1 && problems[0].contains(key),
            "{key}: {problems:?}"
        );
        for lsn in (START_LSN.0..=log.get_end_lsn().0).step_by(800).map(Lsn) {
            for key in (0..KEY_COUNT).map(Key) {
                match branch.read_values(&[key], lsn).await {
                    Ok(values) => assert_eq!(values[0], log.get_value(key, lsn)),
                    Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{error}"),
                }
            }
        }
        rebuild_damaged_runs(&branch, &log).await.unwrap();
        assert_eq!(branch.verify_runs().await.unwrap().problems, [""; 0]);
        log.check_history(&branch, 0..KEY_COUNT, START_LSN, 41)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_layers_are_rebuilt_from_the_log_unless_they_predate_the_horizon() {
    for is_expired in [false, true] {
        let (bucket, log) = create_history().await;
        let node = bucket.start_node(1, create_small_options());
        let branch = node.open_root();
        if is_expired {
            branch
                .collect_garbage(log.get_end_lsn(), &[])
                .await
                .unwrap();
        }
        branch.close().await;
        bucket
            .create_client()
            .delete_prefix("layers")
            .await
            .unwrap();
        let node = bucket.start_node(1, create_small_options());
        let branch = node.open_root();
        let result = rebuild_damaged_runs(&branch, &log).await;
        if is_expired {
            assert!(
                result
                    .unwrap_err()
                    .to_string()
                    .contains("before the retention window")
            );
        } else {
            result.unwrap();
            log.check_history(&branch, 0..KEY_COUNT, START_LSN, 41)
                .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_names_the_horizon_at_which_an_epoch_starts_within_its_run() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, layers::StoreOptions::default());
    let branch = node.open_root();
    extend_log(&mut log, 1000);
    let horizon = log.get_end_lsn() + 8;
    log.push_record(Record {
        lsn: horizon,
        deletion: Some(Key(0)..=Key(KEY_COUNT)),
        ..Record::default()
    });
    extend_log(&mut log, 10);
    log.ingest_records(&branch, 10).await.unwrap();
    flush_and_compact(&branch).await;
    branch.collect_garbage(horizon, &[]).await.unwrap();
    flush_and_compact(&branch).await;
    for object in bucket.list_objects("layers").await {
        bucket
            .create_client()
            .delete_object(&object.key)
            .await
            .unwrap();
    }
    let newest_run = branch
        .verify_runs()
        .await
        .unwrap()
        .damaged_runs
        .pop()
        .unwrap();
    let rebuild = branch.begin_rebuild(newest_run).await.unwrap().unwrap();
    assert_eq!(rebuild.branch.get_ingested_lsn(), START_LSN);
    assert_eq!(rebuild.epoch_boundaries, [horizon].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_keeps_its_input_if_its_output_reads_back_wrong() {
    let (bucket, log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    node.connection.faults.lock().corrupts_layers = true;
    let (branch, pin) = (node.open_root(), START_LSN + 800);
    let error = branch
        .collect_garbage(log.get_end_lsn(), &[pin])
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("cannot verify compaction output"),
        "{error}"
    );
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    log.check_read(&branch, 0..KEY_COUNT, pin).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delta_that_cannot_be_applied_fails_only_its_own_key() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    let versions = vec![(Key(0), VersionKind::Delta, INVALID_DELTA.to_vec())];
    log.push_record(Record {
        lsn: START_LSN + 8,
        deletion: None,
        versions,
    });
    extend_log(&mut log, 3000);
    log.ingest_records(&branch, 10).await.unwrap();
    flush_and_compact(&branch).await;
    branch
        .collect_garbage(log.get_end_lsn(), &[])
        .await
        .unwrap();
    let result = branch.read_values(&[Key(0)], log.get_end_lsn()).await;
    assert!(
        matches!(result, Err(Error::Materialize { key: Key(0), .. })),
        "{result:?}"
    );
    log.check_read(&branch, 1..KEY_COUNT, log.get_end_lsn())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_is_appended_without_reads_and_keeps_the_values_of_its_lsn() {
    const OFFSET: u128 = 1 << 40;
    let (bucket, mut log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    let (branch, source_lsn) = (node.open_root(), log.get_end_lsn());
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    // The second copy's source is the first copy.
    for first_key in [OFFSET, 2 * OFFSET] {
        let (mut batch, lsn) = (Batch::default(), log.get_end_lsn() + 8);
        let targets = Key(first_key)..=Key(first_key + KEY_COUNT);
        batch.copy_keys(std::iter::once(targets), OFFSET);
        branch
            .append_batch(&batch, lsn, lsn.to_string().into())
            .await
            .unwrap();
        let versions = (0..=KEY_COUNT).filter_map(|key| {
            let value = log.get_value(Key(key), source_lsn)?;
            Some((Key(first_key + key), VersionKind::Image, value.to_vec()))
        });
        let (deletion, versions) = (None, versions.collect());
        log.push_record(Record {
            lsn,
            deletion,
            versions,
        });
    }
    log.push_record(Record {
        lsn: log.get_end_lsn() + 8,
        deletion: Some(Key(OFFSET + 2)..=Key(OFFSET + 3)),
        versions: [0, OFFSET + 1, OFFSET + 2]
            .map(|key| (Key(key), VersionKind::Delta, vec![1]))
            .into(),
    });
    log.ingest_records(&branch, 1).await.unwrap();
    node.connection.faults.lock().paused_prefix = None;
    for _ in ["before the flush", "after the flush"] {
        let checks = [0, OFFSET, 2 * OFFSET].map(|first_key| {
            log.check_history(&branch, first_key..first_key + KEY_COUNT + 2, source_lsn, 1)
        });
        futures::future::join_all(checks).await;
        flush_and_compact(&branch).await;
    }
}

#[tokio::test]
async fn append_outside_the_lsn_range_is_rejected_whole() {
    let node = Bucket::default().start_node(1, create_small_options());
    let branch = node.open_root();
    for invalid_lsn in [START_LSN, START_LSN + 9] {
        let mut batch = Batch::default();
        batch.push_version(Key(100), START_LSN + 1, VersionKind::Image, b"valid");
        batch.push_version(Key(101), invalid_lsn, VersionKind::Image, b"invalid");
        let result = branch.append_batch(&batch, START_LSN + 8, "".into()).await;
        assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
    }
    branch
        .append_batch(&Batch::default(), START_LSN + 8, "".into())
        .await
        .unwrap();
    assert_eq!(
        branch
            .read_values(&[Key(100)], START_LSN + 8)
            .await
            .unwrap(),
        [None]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn memtables_of_closed_branches_do_not_block_other_appends() {
    let node = Bucket::default().start_node(1, create_small_options());
    let (root, mut log, mut closed) = (node.open_root(), Log::default(), Vec::new());
    extend_log(&mut log, 50);
    for id in 1..100 {
        let branch = node.open_child(id, START_LSN, &root);
        let ingest = tokio::time::timeout(Duration::from_secs(60), log.ingest_records(&branch, 50));
        ingest.await.unwrap().unwrap();
        branch.close().await;
        closed.push(branch);
    }
    log.check_history(&closed[98], 0..KEY_COUNT, START_LSN, 7)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cache_only_read_never_waits_for_the_object_store() {
    let (bucket, log) = create_history().await;
    let keys: Vec<Key> = (0..4).map(Key).collect();
    // The first LSN needs a segment of the manifest, and the second only its root.
    for lsn in [START_LSN + 800, log.get_end_lsn()] {
        let node = bucket.start_node(1, layers::StoreOptions::default());
        let branch = node.open_root();
        branch.get_checkpoint().await.unwrap();
        let read_in_outage = async || {
            node.connection.faults.lock().paused_prefix = Some("GET ");
            let result = branch.read_with_policy(&keys, lsn, MissPolicy::Fail).await;
            node.connection.faults.lock().paused_prefix = None;
            result
        };
        let error = read_in_outage().await.unwrap_err();
        assert_eq!(error.to_string(), "a cache-only read missed the cache");
        assert_eq!(node.connection.statistics.lock().paused_request_count, 0);
        log.check_read(&branch, 0..4, lsn).await;
        let expected = keys.iter().map(|&key| log.get_value(key, lsn)).collect();
        assert_eq!(read_in_outage().await, Ok(expected));
    }
}
