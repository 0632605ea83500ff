//! What a miss downloads, and what the disk cache keeps through warming, compaction and restarts.

use std::os::unix::fs::FileExt;

use bytesize::ByteSize;
use layers::{Branch, Geometry, MissPolicy, StoreOptions, VersionKind, WarmingOutcome};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use types::coverage::ShardUsage;
use types::{Key, ShardId, TenantId};

use crate::harness::*;

const KEY_COUNT: u128 = 4096;
/// The stored size of a page.
const IMAGE_BYTES: usize = 4096;
const DATA_BYTES: u64 = KEY_COUNT as u64 * IMAGE_BYTES as u64;

fn create_options(disk_cache_size: ByteSize) -> StoreOptions {
    StoreOptions {
        memory_cache_size: ByteSize::mib(1),
        prefetch_buffer_size: ByteSize::mib(2),
        disk_cache_size: Some(disk_cache_size),
        geometry: Geometry::default(),
        ..StoreOptions::default()
    }
}

fn push_images(log: &mut Log, keys: impl IntoIterator<Item = u128>) {
    let mut random = StdRng::seed_from_u64(log.get_end_lsn().0);
    let create_image = |key| {
        let mut image = vec![0; IMAGE_BYTES];
        random.fill(&mut image[..]);
        (Key(key), VersionKind::Image, image)
    };
    log.push_record(Record {
        lsn: log.get_end_lsn() + 8,
        deletion: None,
        versions: keys.into_iter().map(create_image).collect(),
    });
}

async fn store_images(keys: impl IntoIterator<Item = u128>) -> (Bucket, Log) {
    let (bucket, mut log) = (Bucket::default(), Log::default());
    push_images(&mut log, keys);
    let node = bucket.start_node(1, create_options(ByteSize(0)));
    let branch = node.open_root();
    log.ingest_records(&branch, 1).await.unwrap();
    flush_and_compact(&branch).await;
    (bucket, log)
}

/// Returns the requests and the bytes of range reads since the last call.
fn take_downloads(node: &Node) -> (usize, u64) {
    let statistics = std::mem::take(&mut *node.connection.statistics.lock());
    (statistics.read_starts.len(), statistics.range_bytes)
}

async fn warm_cache(node: &Node, branch: &Branch) -> ShardUsage {
    branch.get_checkpoint().await.unwrap();
    branch.record_request(1);
    node.store.update_coverage();
    while node.store.warm_covered_runs().await == WarmingOutcome::Progressed {}
    node.store.update_coverage().shards[0]
}

async fn is_cached(branch: &Branch, log: &Log, keys: impl Iterator<Item = u128>) -> bool {
    let (keys, lsn) = (Vec::from_iter(keys.map(Key)), log.get_end_lsn());
    let expected = Vec::from_iter(keys.iter().map(|key| log.get_value(*key, lsn)));
    let result = branch.read_with_policy(&keys, lsn, MissPolicy::Fail).await;
    result.map(|values| assert!(values == expected)).is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_misses_download_their_blocks_and_dense_ones_whole_ranges() {
    let (bucket, log) = store_images(0..KEY_COUNT).await;
    let node = bucket.start_node(1, create_options(ByteSize::mib(64)));
    let (branch, lsn) = (node.open_root(), log.get_end_lsn());
    for key in (0..KEY_COUNT).step_by(32) {
        log.check_read(&branch, [key], lsn).await;
    }
    let (_, byte_count) = take_downloads(&node);
    assert!(byte_count < 128 * 12_000, "{byte_count} bytes for 128 keys");

    for first_key in (0..KEY_COUNT).step_by(128) {
        log.check_read(&branch, first_key..first_key + 128, lsn)
            .await;
    }
    let (request_count, byte_count) = take_downloads(&node);
    assert!(request_count < 100, "{request_count} requests for a scan");
    assert!(
        byte_count < DATA_BYTES * 3 / 2,
        "{byte_count} bytes for a scan"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn active_branch_stays_on_disk_through_compaction_and_restarts() {
    let (bucket, mut log) = store_images(0..KEY_COUNT).await;
    let options = create_options(ByteSize::mib(64));
    let node = bucket.start_node(1, options.clone());
    let branch = node.open_root();
    let usage = warm_cache(&node, &branch).await;
    assert!(usage.is_covered && usage.current_bytes > DATA_BYTES);
    assert_eq!(usage.missing_bytes, 0);
    for first_key in 0..6 {
        push_images(&mut log, (first_key..KEY_COUNT).step_by(64));
        log.ingest_records(&branch, 1).await.unwrap();
        flush_and_compact(&branch).await;
    }
    assert_eq!(branch.get_statistics().layer_count, 2);
    assert!(is_cached(&branch, &log, 0..KEY_COUNT).await);
    branch.close().await;

    let node = node.restart_store(options);
    let branch = node.open_root();
    assert!(is_cached(&branch, &log, 0..KEY_COUNT).await);

    for path in node.list_cache_files() {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(b"torn write", 100_000).unwrap();
        file.set_len(1 << 20).unwrap();
    }
    log.check_read(&branch, 0..KEY_COUNT, log.get_end_lsn())
        .await;
    assert_eq!(warm_cache(&node, &branch).await.missing_bytes, 0);
    assert!(is_cached(&branch, &log, 0..KEY_COUNT).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn warming_skips_a_new_copy_and_a_tenant_that_does_not_fit() {
    let (bucket, log) = store_images(0..KEY_COUNT).await;
    let node = bucket.start_node(1, create_options(ByteSize(DATA_BYTES)));
    assert!(!warm_cache(&node, &node.open_root()).await.is_covered);
    assert_eq!(take_downloads(&node).1, 0);

    let node = bucket.start_node(1, create_options(ByteSize::mib(64)));
    let source = node.open_root();
    source.get_checkpoint().await.unwrap();
    let copy = node.open_child(1, log.get_end_lsn(), &source);
    assert_eq!(warm_cache(&node, &copy).await.current_bytes, 0);
    assert_eq!(take_downloads(&node).1, 0);

    (0..20).for_each(|_| copy.record_request(1));
    warm_cache(&node, &copy).await;
    assert!(is_cached(&copy, &log, 0..KEY_COUNT).await);
    node.store.erase_cached_runs(TenantId(1), None).await;
    assert!(node.list_cache_files().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn split_shard_warms_only_its_own_blocks() {
    let own_keys = (0..KEY_COUNT).step_by(2);
    let other_keys = own_keys.clone().map(|key| key + KEY_COUNT + 1);
    let (bucket, log) = store_images(own_keys.clone().chain(other_keys)).await;
    let node = bucket.start_node(2, create_options(ByteSize(DATA_BYTES)));
    let shard = node.open_shard(0, ShardId { index: 0, count: 2 }, START_LSN, None);
    let usage = warm_cache(&node, &shard).await;
    assert!(usage.is_covered && usage.missing_bytes == 0, "{usage:?}");
    assert!(take_downloads(&node).1 < DATA_BYTES * 6 / 10);
    assert!(is_cached(&shard, &log, own_keys).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_sends_only_its_first_small_downloads_twice() {
    let (bucket, log) = store_images(0..KEY_COUNT).await;
    let mut request_counts = Vec::new();
    for tenant in [TenantId(2), TenantId(1)] {
        let node = bucket.start_node(1, create_options(ByteSize(0)));
        let branch = node.open_root();
        log.check_read(&branch, 0..1, log.get_end_lsn()).await;
        take_downloads(&node);
        node.store.expect_restore(tenant);
        for key in (1..KEY_COUNT).step_by(10) {
            log.check_read(&branch, key..key + 1, log.get_end_lsn())
                .await;
        }
        request_counts.push(take_downloads(&node).0);
    }
    let duplicate_count = request_counts[1].saturating_sub(request_counts[0]);
    assert!((20..280).contains(&duplicate_count), "{request_counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_of_a_sealed_epoch_leave_the_memory_cache() {
    let mut options = create_options(ByteSize(0));
    options.memory_cache_size = ByteSize::mib(64);
    options.geometry.epoch_bytes_min = 4096;
    let (bucket, mut log) = (Bucket::default(), Log::default());
    let node = bucket.start_node(1, options);
    let branch = node.open_root();
    let append_images = async |log: &mut Log| {
        push_images(log, 100..108);
        log.ingest_records(&branch, 1).await.unwrap();
        flush_and_compact(&branch).await;
    };
    append_images(&mut log).await;
    let old_log = log.clone();
    old_log
        .check_read(&branch, 100..108, log.get_end_lsn())
        .await;
    assert!(is_cached(&branch, &old_log, 100..108).await);
    for _ in 0..3 {
        append_images(&mut log).await;
    }
    while is_cached(&branch, &old_log, 100..108).await {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    old_log
        .check_read(&branch, 100..108, old_log.get_end_lsn())
        .await;
}
