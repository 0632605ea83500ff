//! What a node prepares, so that it can serve without the object store.

use std::time::Duration;

use layers::Error;
use types::ShardId;

use crate::faults::{KEY_COUNT, create_history, extend_log};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn standby_of_a_copy_covers_the_runs_that_it_inherits() {
    let mut node = create_history()
        .await
        .0
        .start_node(1, create_small_options());
    node.is_standby = true;
    let root = node.open_root();
    let lsn = root.get_checkpoint().await.unwrap().lsn;
    let copy = node.open_shard(1, ShardId { index: 0, count: 1 }, lsn, Some(root));
    copy.get_checkpoint().await.unwrap();
    copy.record_request(0);
    let usage = node.store.update_coverage().shards[0];
    assert!(usage.is_covered && usage.current_bytes > 0, "{usage:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_without_a_manifest_opens_in_an_outage_and_is_fenced_if_one_exists() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let [node, other_node] =
        [1, 1].map(|generation| bucket.start_node(generation, create_small_options()));
    node.open_root().get_checkpoint().await.unwrap();
    let node = node.restart_store(create_small_options());
    node.connection.faults.lock().paused_prefix = Some("GET manifests/");
    let branch = node.open_root();
    let checkpoint = tokio::time::timeout(Duration::from_secs(20), branch.get_checkpoint());
    assert_eq!(checkpoint.await.unwrap().unwrap().lsn, START_LSN);

    let writer = other_node.open_root();
    log.push_deltas(&mut rand::SeedableRng::seed_from_u64(0), [0]);
    log.ingest_records(&writer, 1).await.unwrap();
    writer.flush_memtables().await.unwrap();
    node.connection.faults.lock().paused_prefix = None;
    wait_until("the handle is fenced", async || {
        matches!(branch.get_checkpoint().await, Err(Error::Fenced { .. }))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn local_manifest_that_was_not_replaced_is_not_used_with_a_slow_store() {
    let (node, mut log) = (
        Bucket::default().start_node(1, create_small_options()),
        Log::default(),
    );
    let mut write_records = async |node: &Node| {
        let branch = node.open_root();
        extend_log(&mut log, 10);
        log.ingest_records(&branch, 10).await.unwrap();
        flush_and_compact(&branch).await;
        branch.close().await;
        log.get_end_lsn()
    };
    write_records(&node).await;
    // Like a read-only disk, a store without a disk cache reads its local manifests and writes none.
    let mut options = create_small_options();
    options.disk_cache_size = Some(bytesize::ByteSize(0));
    let node = node.restart_store(options);
    let end_lsn = write_records(&node).await;

    node.connection.faults.lock().paused_prefix = Some("GET manifests/");
    let branch = node.open_root();
    let early = tokio::time::timeout(Duration::from_secs(3), branch.get_checkpoint()).await;
    assert!(early.is_err(), "{early:?}");
    node.connection.faults.lock().paused_prefix = None;
    assert_eq!(branch.get_checkpoint().await.unwrap().lsn, end_lsn);
}

#[tokio::test(flavor = "multi_thread")]
async fn depth_of_a_read_stays_logarithmic_in_the_flushes_of_an_outage() {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let mut options = create_small_options();
    options.memtable_size = bytesize::ByteSize::kib(2);
    let node = bucket.start_node(1, options);
    let branch = node.open_root();
    branch.get_checkpoint().await.unwrap();
    node.connection.faults.lock().error_rate = 1.0;
    extend_log(&mut log, 10_000);
    log.ingest_records(&branch, 10).await.unwrap();
    wait_until("the spilled runs are merged", async || {
        branch.get_statistics().layer_count < 30
    })
    .await;
    log.check_history(&branch, 0..KEY_COUNT, START_LSN, 701)
        .await;
    assert_eq!(branch.get_durable_lsn(), START_LSN);

    // Merges race with the uploads.
    extend_log(&mut log, 3000);
    node.connection.faults.lock().error_rate = 0.0;
    log.ingest_records(&branch, 10).await.unwrap();
    flush_and_compact(&branch).await;
    branch.close().await;
    let node = bucket.start_node(1, create_small_options());
    log.check_history(&node.open_root(), 0..KEY_COUNT, START_LSN, 301)
        .await;
}
