//! Initial values that no log holds.

use layers::VersionKind;
use rand::SeedableRng;
use rand::rngs::StdRng;
use types::Key;

use crate::harness::*;

#[tokio::test]
async fn merges_find_their_bases_in_the_base_summary() {
    let keys = 1_000_000..1_000_400;
    let generate_image = |key: u128| (Key(key), key.to_le_bytes().repeat(VALUE_BYTES / 16));
    let (mut ingested, mut expected) = (Log::default(), Log::default());
    for (log, keys) in [(&mut ingested, 0..0), (&mut expected, keys.clone())] {
        let images = keys.chain([7]).map(generate_image);
        log.push_record(Record {
            lsn: START_LSN + 8,
            deletion: None,
            versions: images
                .map(|(key, value)| (key, VersionKind::Image, value))
                .collect(),
        });
    }
    let node = Bucket::default().start_node(1, create_small_options());
    let branch = node.open_root();
    ingested.ingest_records(&branch, 1).await.unwrap();
    flush_and_compact(&branch).await;
    let images = Vec::from_iter(keys.clone().map(generate_image));
    let generate_batch = move |index: usize| images[index * 100..][..100].to_vec();
    branch.add_base_summary(4, generate_batch).await.unwrap();

    // Only a merge of several flushes has enough deltas of the key for an image.
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..30 {
        (0..10).for_each(|_| expected.push_deltas(&mut random, [keys.start]));
        expected.ingest_records(&branch, 10).await.unwrap();
        flush_and_compact(&branch).await;
        expected
            .check_read(&branch, keys.clone(), expected.get_end_lsn())
            .await;
    }
}
