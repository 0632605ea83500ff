//! Scrubs in steps, and rewinds of a manifest.

use std::time::{Duration, SystemTime};

use layers::{BranchOptions, Checkpoint, Error, RewindOutcome, VerifyReport};
use rand::{SeedableRng, rngs::StdRng};
use types::{Lsn, ShardId};

use crate::faults::{KEY_COUNT, create_history, extend_log};
use crate::harness::*;

fn describe_root(node: &Node) -> BranchOptions {
    node.describe_shard(0, ShardId::UNSHARDED, START_LSN, None)
}

/// Takes each step on another node, of which every second has other batches. Also returns the step count.
async fn scrub_in_steps(bucket: &Bucket, byte_count: u64) -> (VerifyReport, u64) {
    let (mut total, mut cursor) = (VerifyReport::default(), None);
    for step_count in 1.. {
        let mut options = create_small_options();
        options.geometry.batch_bytes >>= step_count % 2;
        let branch = bucket.start_node(1, options).open_root();
        let report;
        (report, cursor) = branch
            .scrub_runs(cursor, START_LSN, byte_count)
            .await
            .unwrap();
        total.object_count += report.object_count;
        total.problems.extend(report.problems);
        if cursor.is_none() {
            return (total, step_count);
        }
    }
    unreachable!()
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_in_steps_finds_damage_in_every_object() {
    let (bucket, _) = create_history().await;
    let mut objects = bucket.list_objects("layers").await;
    let (report, step_count) = scrub_in_steps(&bucket, 1000).await;
    assert_eq!(report.problems, [""; 0]);
    assert!(step_count > objects.len() as u64, "{step_count} steps");
    objects.extend(bucket.list_objects("manifests").await);
    for object in objects {
        let copy = bucket.copy_objects();
        copy.flip_bit(&object.key).await;
        let (report, _) = scrub_in_steps(&copy, 6000).await;
        assert_ne!(report.problems, [""; 0], "{}", object.key);
    }
}

async fn damage_manifest(bucket: &Bucket) {
    let manifests = bucket.list_objects("manifests").await;
    let root = manifests.iter().find(|it| it.key.ends_with("0of1"));
    bucket.flip_bit(&root.unwrap().key).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn manifest_is_restored_only_from_a_copy_that_reaches_the_horizon() {
    let (bucket, log) = create_history().await;
    let (node, end_lsn) = (
        bucket.start_node(1, create_small_options()),
        log.get_end_lsn(),
    );
    node.open_root().get_checkpoint().await.unwrap();
    let restore = async |horizon| {
        node.store
            .restore_manifest(describe_root(&node), horizon, Some(u32::MAX))
            .await
            .unwrap()
    };
    assert!(!restore(end_lsn).await);
    damage_manifest(&bucket).await;
    assert!(!restore(end_lsn + 1).await);
    assert!(restore(end_lsn).await);
    let branch = bucket.start_node(2, create_small_options()).open_root();
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 97)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the manifest from before a split is not restored")]
async fn new_shard_restores_the_manifest_from_before_its_split() {
    let (bucket, _) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    node.open_root().get_checkpoint().await.unwrap();
    damage_manifest(&bucket).await;
    let half = BranchOptions {
        shard: ShardId { index: 0, count: 2 },
        assignment_generation: 2,
        ..describe_root(&node)
    };
    let restore = node.store.restore_manifest(half, START_LSN, None);
    assert!(
        restore.await.unwrap(),
        "known issue: the manifest from before a split is not restored"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn local_copy_outlasts_an_open_that_finds_no_manifest() {
    let (bucket, log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    for _ in 0..2 {
        let branch = node.open_root();
        branch.get_checkpoint().await.unwrap();
        branch.close().await;
        let manifests = bucket.list_objects("manifests").await;
        for root in manifests.iter().filter(|it| it.key.ends_with("0of1")) {
            bucket
                .create_client()
                .delete_object(&root.key)
                .await
                .unwrap();
        }
    }
    let restore = node
        .store
        .restore_manifest(describe_root(&node), START_LSN, Some(u32::MAX));
    assert!(restore.await.unwrap());
    let branch = bucket.start_node(2, create_small_options()).open_root();
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 97)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn local_copy_of_an_earlier_assignment_needs_its_runs_and_no_rewind() {
    let (bucket, log) = create_history().await;
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    branch.close().await;
    let restore = async |is_never_rewound: bool| {
        let options = BranchOptions {
            assignment_generation: 2,
            ..describe_root(&node)
        };
        let store = &node.store;
        let restore = store.restore_manifest(options, START_LSN, (!is_never_rewound).then_some(1));
        restore.await.unwrap()
    };
    damage_manifest(&bucket).await;
    assert!(!restore(false).await);

    let (client, mut layers) = (bucket.create_client(), Vec::new());
    for info in bucket.list_objects("layers").await {
        let object = client.get_object(&info.key).await.unwrap().unwrap();
        client.delete_object(&info.key).await.unwrap();
        layers.push((info.key, object.bytes));
    }
    assert!(!restore(true).await);
    for (key, bytes) in layers {
        client.put_object(&key, bytes).await.unwrap();
    }
    assert!(restore(true).await);
    let branch = bucket.start_node(2, create_small_options()).open_root();
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 97)
        .await;
}

async fn rewind_root(
    node: &Node,
    lsn: Lsn,
    since: Option<SystemTime>,
) -> layers::Result<RewindOutcome> {
    let horizon = Checkpoint {
        lsn,
        state: Some(lsn.to_string().into()),
    };
    node.store
        .rewind_branch(describe_root(node), horizon, since)
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn rewind_replaces_the_wrong_versions_above_any_horizon() {
    let (bucket, mut log) = create_history().await;
    let (correct_lsn, mut wrong_log) = (log.get_end_lsn(), log.clone());
    tokio::time::sleep(Duration::from_millis(5)).await;
    let since = SystemTime::now();
    let branch = bucket.start_node(1, create_small_options()).open_root();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..10 {
        (0..100).for_each(|key| wrong_log.push_deltas(&mut random, [key % KEY_COUNT]));
        wrong_log.ingest_records(&branch, 10).await.unwrap();
        flush_and_compact(&branch).await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    branch.close().await;
    extend_log(&mut log, 1200);

    let step = correct_lsn.bytes_since(START_LSN) / 7;
    let horizons = (0..7).map(|index| log.round_down(START_LSN + index * step).max(START_LSN));
    for horizon in horizons.chain([correct_lsn]) {
        for since in [None, Some(since)] {
            let copy = bucket.copy_objects();
            let node = copy.start_node(1, create_small_options());
            let outcome = rewind_root(&node, horizon, since).await.unwrap();
            match since {
                None => assert_eq!(outcome.lsn, horizon),
                Some(_) => assert!(
                    (horizon.max(START_LSN + step)..=correct_lsn).contains(&outcome.lsn),
                    "{outcome:?}"
                ),
            }
            let branch = copy.start_node(2, create_small_options()).open_root();
            log.ingest_records(&branch, 7).await.unwrap();
            flush_and_compact(&branch).await;
            branch.collect_garbage(horizon, &[]).await.unwrap();
            log.check_history(&branch, 0..KEY_COUNT, horizon, 53).await;
            wait_until_garbage_is_deleted(&copy, &[&branch]).await;

            // A request from before the end of the hold arrives late.
            let result = rewind_root(&node, horizon, since).await;
            assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
        }
    }
}
