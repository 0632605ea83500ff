//! Objects that an earlier release wrote stay readable. `BUNTING_WRITE_FIXTURES=1` rewrites them.

use std::collections::BTreeMap;

use layers::VersionKind;
use types::{Key, Lsn};

use crate::harness::*;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/objects-v1.bin");

/// Returns `None` unless `delta` is from [`create_log`]. The stored images were made by this function.
pub fn apply_stored_delta(base: Option<&[u8]>, lsn: Lsn, delta: &[u8]) -> Option<bytes::Bytes> {
    if delta != lsn.bytes_since(START_LSN).to_le_bytes() {
        return None;
    }
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    digest.update(&[base.unwrap_or(b"none"), &lsn.0.to_le_bytes(), delta].concat());
    let next_word = |_| {
        digest.update(b"next");
        (digest.finalize() as u32).to_le_bytes()
    };
    Some((0..VALUE_BYTES / 4).flat_map(next_word).collect())
}

fn create_log() -> Log {
    let mut log = Log::default();
    for index in 1..=600u64 {
        let kind = match index % 97 {
            0 => VersionKind::Image,
            1 => VersionKind::Initializer,
            _ => VersionKind::Delta,
        };
        log.push_record(Record {
            lsn: START_LSN + index,
            deletion: (index % 150 == 0).then_some(Key(1)..=Key(2)),
            versions: vec![(Key((index % 7).into()), kind, index.to_le_bytes().to_vec())],
        });
    }
    log
}

async fn write_fixture(log: &Log) {
    let (bucket, mut options) = (Bucket::default(), create_small_options());
    (
        options.geometry.epoch_bytes_min,
        options.geometry.segment_run_count,
    ) = (1024, 3);
    let node = bucket.start_node(1, options);
    let branch = node.open_root();
    for record_count in (50..=600).step_by(50) {
        log.create_prefix(START_LSN + record_count)
            .ingest_records(&branch, 10)
            .await
            .unwrap();
        flush_and_compact(&branch).await;
    }
    wait_until_garbage_is_deleted(&bucket, &[&branch]).await;
    let mut objects = BTreeMap::new();
    for object in bucket.list_objects("").await {
        let bytes = bucket
            .create_client()
            .get_object(&object.key)
            .await
            .unwrap()
            .unwrap()
            .bytes;
        objects.insert(object.key, bytes);
    }
    std::fs::write(FIXTURE_PATH, postcard::to_stdvec(&objects).unwrap()).unwrap();
}

#[tokio::test]
async fn reads_format_version_1() {
    let (bucket, log) = (Bucket::default(), create_log());
    if std::env::var_os("BUNTING_WRITE_FIXTURES").is_some() {
        write_fixture(&log).await;
    }
    let objects: BTreeMap<String, bytes::Bytes> =
        postcard::from_bytes(&std::fs::read(FIXTURE_PATH).unwrap()).unwrap();
    for (key, bytes) in objects {
        bucket
            .create_client()
            .put_object(&key, bytes)
            .await
            .unwrap();
    }
    assert!(
        bucket.list_objects("manifests").await.len() > 1,
        "the fixture must have a segment"
    );
    let node = bucket.start_node(1, create_small_options());
    let branch = node.open_root();
    assert_eq!(branch.verify_runs().await.unwrap().problems, [""; 0]);
    log.check_history(&branch, 0..8, START_LSN, 1).await;
}
