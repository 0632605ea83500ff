//! The search for the end of an archive with many pages of keys.

use log_archive::{Archive, ArchivedObject};
use object_client::ObjectClient;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use std::{sync::Arc, time::Duration};
use types::{BranchId, BranchKey, Lsn, TenantId};

const KEY: BranchKey = BranchKey {
    tenant: TenantId(1),
    branch: BranchId(2),
};
const LISTING_LATENCY: Duration = Duration::from_secs(1);

/// Stores empty objects whose lengths alternate between those of an idle and of a busy branch.
async fn store_objects(objects: &ObjectClient, count: u64) -> Vec<ArchivedObject> {
    let (mut stored, mut start_lsn) = (Vec::new(), Lsn(1));
    for index in 0..count {
        let end_lsn = Lsn(start_lsn.0 + [300, 16 << 20, 5000][(index / 7000 % 3) as usize]);
        let object = ArchivedObject { start_lsn, end_lsn };
        let key = object.get_key(KEY);
        objects.put_object(&key, Default::default()).await.unwrap();
        stored.push(object);
        start_lsn = end_lsn;
    }
    stored
}

/// The clock is simulated, so the elapsed time counts the listings that wait for each other.
#[tokio::test(start_paused = true)]
async fn finds_the_first_gap_without_listing_the_pages_in_series() {
    let config = ThrottleConfig {
        wait_list_per_call: LISTING_LATENCY,
        ..Default::default()
    };
    let objects = ObjectClient::from_store(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    let stored = store_objects(&objects, 60_000).await;
    let archive = Archive::new(objects.clone(), KEY);

    let started_at = tokio::time::Instant::now();
    let end_lsn = archive.find_contiguous_end(Lsn(1)).await.unwrap();
    assert_eq!(end_lsn, stored[59_999].end_lsn);
    let elapsed = started_at.elapsed();
    assert!(
        (LISTING_LATENCY..LISTING_LATENCY * 20).contains(&elapsed),
        "{elapsed:?}"
    );

    for index in [59_000, 20_999, 13_500, 7000, 1000, 999, 0] {
        let missing = stored[index];
        objects.delete_object(&missing.get_key(KEY)).await.unwrap();
        let check_progress = |lsn| assert!(lsn <= missing.start_lsn);
        let search = archive.find_contiguous_end_with_progress(Lsn(1), check_progress);
        assert_eq!(search.await.unwrap(), missing.start_lsn, "{index}");
    }
}
