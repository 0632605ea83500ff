//! The verification before a horizon advances, and the recovery of objects from caches.

use std::collections::BTreeSet;
use std::time::Duration;

use boot_clock::BootInstant;
use futures::FutureExt;
use layers::{Branch, Error, RunId, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::{Lsn, ShardId};

use crate::faults::{KEY_COUNT, create_history, extend_log, rebuild_damaged_runs};
use crate::harness::*;

const HOUR: Duration = Duration::from_secs(3600);

async fn list_problems(branch: &Branch, horizon: Lsn) -> Vec<String> {
    let report = branch.verify_horizon(horizon, &[], Duration::ZERO).await;
    report.unwrap().problems
}

async fn recover_run(branch: &Branch, run: RunId, standby: &Store) -> bool {
    let read_standby = |ranges: Vec<_>| {
        let standby = standby.clone();
        async move { standby.read_cached_ranges(run, &ranges).await }.boxed()
    };
    let recovery = branch.recover_run(run, BootInstant::now(), &read_standby);
    recovery.await.unwrap()
}

/// A damaged run that the verification does not report must stay rebuildable, or be freed.
#[tokio::test(flavor = "multi_thread")]
async fn damage_that_a_verified_horizon_passes_can_be_rebuilt_or_is_not_needed() {
    let (mut reported_count, mut passed_count) = (0, 0);
    let (original_bucket, log) = create_history().await;
    for seed in 0..120 {
        let (bucket, mut random) = (original_bucket.copy_objects(), StdRng::seed_from_u64(seed));
        let mut lsns = [(); 3].map(|()| random.random_range(START_LSN.0..log.get_end_lsn().0));
        lsns.sort_unstable();
        let [previous, pin, horizon] = lsns.map(|lsn| log.round_down(Lsn(lsn)));
        let pins = &[pin][..random.random_range(0..2)];
        let mut options = create_small_options();
        options.disk_cache_size = Some(bytesize::ByteSize(0));
        let branch = bucket.start_node(2, options.clone()).open_root();
        branch.collect_garbage(previous, pins).await.unwrap();
        flush_and_compact(&branch).await;
        wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
        branch.close().await;
        let objects = bucket.list_objects("layers").await;
        let key = &objects[random.random_range(0..objects.len())].key;
        bucket.flip_bit(key).await;

        let branch = bucket.start_node(3, options).open_root();
        let report = branch.verify_horizon(horizon, pins, HOUR).await.unwrap();
        if !report.problems.is_empty() {
            assert_eq!(report.damaged_runs, [RunId::parse_object_key(key).unwrap()]);
            reported_count += 1;
            continue;
        }
        // A run that lost its source at an earlier step is not this step's to verify.
        let run = RunId::parse_object_key(key).unwrap();
        let probe_bucket = bucket.copy_objects();
        let probe = probe_bucket
            .start_node(4, create_small_options())
            .open_root();
        if matches!(probe.begin_rebuild(run).await, Err(Error::Invalid(_))) {
            continue;
        }
        passed_count += 1;
        // An expiry fails if it reads the damaged run.
        let _ = branch.collect_garbage(horizon, pins).await;
        assert_eq!(branch.get_horizon(), horizon);
        let result = rebuild_damaged_runs(&branch, &log).await;
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        log.check_history(&branch, 0..KEY_COUNT, horizon, 200).await;
        for &pin in pins {
            log.check_read(&branch, 0..KEY_COUNT, pin).await;
        }
    }
    assert!(reported_count > 0 && passed_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_reads_the_store_although_the_cache_is_intact_and_reuses_only_recent_results()
{
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    extend_log(&mut log, 50);
    log.ingest_records(&branch, 10).await.unwrap();
    flush_and_compact(&branch).await;
    let horizon = log.get_end_lsn();
    let verify = async |age_max| branch.verify_horizon(horizon, &[], age_max).await.unwrap();
    assert_eq!(
        verify(HOUR).await.byte_count,
        bucket.sum_layer_bytes().await
    );
    let key = &bucket.list_objects("layers").await[0].key;
    bucket.flip_bit(key).await;
    assert_eq!(verify(HOUR).await.byte_count, 0);
    assert_eq!(verify(Duration::ZERO).await.damaged_runs.len(), 1);
    assert_eq!(verify(HOUR).await.damaged_runs.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn horizon_that_crosses_all_history_in_steps_reads_less_than_twice_the_stored_bytes() {
    let (bucket, log) = create_history().await;
    let stored_bytes = bucket.sum_layer_bytes().await;
    let branch = bucket.start_node(2, create_small_options()).open_root();
    let (mut verified_bytes, step_count) = (0, 10);
    for step in 1..=step_count {
        let horizon = START_LSN + log.get_end_lsn().bytes_since(START_LSN) * step / step_count;
        let report = branch.verify_horizon(horizon, &[], Duration::ZERO).await;
        verified_bytes += report.unwrap().byte_count;
        branch.collect_garbage(horizon, &[]).await.unwrap();
        let report = branch.verify_horizon(horizon, &[], Duration::ZERO).await;
        assert_eq!(report.unwrap().byte_count, 0);
    }
    assert!(
        (1..stored_bytes * 2).contains(&verified_bytes),
        "{verified_bytes} of {stored_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_missing_or_earlier_manifest_is_a_problem_although_the_owner_has_it_in_memory() {
    let (bucket, mut log) = create_history().await;
    let (client, horizon) = (bucket.create_client(), START_LSN + 800);
    let branch = bucket.start_node(2, create_small_options()).open_root();
    assert_eq!(list_problems(&branch, horizon).await, [""; 0]);
    let objects = bucket.list_objects("manifests").await;
    let root_key = &objects
        .iter()
        .find(|it| it.key.ends_with("0of1"))
        .unwrap()
        .key;
    let earlier = client.get_object(root_key).await.unwrap().unwrap().bytes;
    extend_log(&mut log, 1);
    log.ingest_records(&branch, 1).await.unwrap();
    flush_and_compact(&branch).await;
    let mut damaged_keys = Vec::new();
    for object in &objects {
        bucket.flip_bit(&object.key).await;
        damaged_keys.extend(
            list_problems(&branch, horizon)
                .await
                .first()
                .map(|_| &object.key),
        );
        bucket.flip_bit(&object.key).await;
    }
    // The root, and the segment of the horizon's epoch.
    assert_eq!(damaged_keys.len(), 2, "{damaged_keys:?}");
    client.put_object(root_key, earlier).await.unwrap();
    assert!(list_problems(&branch, horizon).await[0].contains("rolled back"));
    client.delete_object(root_key).await.unwrap();
    assert!(list_problems(&branch, horizon).await[0].contains("does not exist"));
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_that_an_earlier_handle_of_the_same_assignment_has_freed_are_not_damaged() {
    for is_full_pass in [false, true] {
        let (bucket, log) = create_history().await;
        let horizon = log.get_end_lsn();
        let [earlier, later] = [(); 2].map(|()| bucket.start_node(2, create_small_options()));
        let earlier = earlier.open_root();
        earlier.collect_garbage(START_LSN + 8, &[]).await.unwrap();
        let later = later.open_root();
        later.get_checkpoint().await.unwrap();
        earlier.collect_garbage(horizon, &[]).await.unwrap();
        wait_until_garbage_is_deleted(&bucket, &[&earlier]).await;
        let problems = if is_full_pass {
            later.verify_runs().await.unwrap().problems
        } else {
            list_problems(&later, horizon).await
        };
        assert_eq!(problems, [""; 0]);
        log.check_read(&later, 0..KEY_COUNT, horizon).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_half_of_a_split_shard_verifies_the_shared_runs_and_the_split_shard_refuses() {
    let (bucket, log) = create_history().await;
    let horizon = log.get_end_lsn();
    let previous = bucket.start_node(1, create_small_options()).open_root();
    previous.get_checkpoint().await.unwrap();
    for object in bucket.list_objects("layers").await {
        bucket.flip_bit(&object.key).await;
    }
    let node = bucket.start_node(2, create_small_options());
    for index in 0..2 {
        let half = node.open_shard(0, ShardId { index, count: 2 }, START_LSN, None);
        assert_ne!(list_problems(&half, horizon).await, [""; 0]);
    }
    let result = previous.verify_horizon(horizon, &[], HOUR).await;
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_truncated_and_missing_objects_get_their_bytes_back_from_either_cache() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let cached_node = bucket.start_node(1, create_small_options());
    let branch = cached_node.open_root();
    for _ in 0..8 {
        extend_log(&mut log, 400);
        log.ingest_records(&branch, 10).await.unwrap();
        flush_and_compact(&branch).await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    let (client, objects) = (bucket.create_client(), bucket.list_objects("layers").await);
    let read_object = async |key| client.get_object(key).await.unwrap().unwrap().bytes;
    let runs = objects
        .iter()
        .map(|it| RunId::parse_object_key(&it.key).unwrap());
    let runs = BTreeSet::from_iter(runs);
    assert!(objects.len() > runs.len(), "a run must span objects");
    let empty_node = bucket.start_node(2, create_small_options());
    for is_remote in [false, true] {
        let mut originals = Vec::new();
        for (index, object) in objects.iter().enumerate() {
            let (key, bytes) = (&object.key, read_object(&object.key).await);
            match index % 4 {
                0 => bucket.flip_bit(key).await,
                1 => client
                    .put_object(key, bytes.slice(..bytes.len() / 2))
                    .await
                    .unwrap(),
                2 => client.delete_object(key).await.unwrap(),
                _ => {}
            }
            originals.push(bytes);
        }
        let (branch, standby) = if is_remote {
            (empty_node.open_root(), &cached_node.store)
        } else {
            (branch.clone(), &empty_node.store)
        };
        let damaged_runs = branch.verify_runs().await.unwrap().damaged_runs;
        for &run in &damaged_runs {
            assert!(!is_remote || !recover_run(&branch, run, &empty_node.store).await);
            assert!(recover_run(&branch, run, standby).await, "{run}");
        }
        for (object, original) in objects.iter().zip(originals) {
            assert_eq!(read_object(&object.key).await, original, "{}", object.key);
        }
    }
}
