//! What a restore and a scan cost when every cache is empty, in requests rather than in time.

use test_cluster::{TestCluster, get_current_time, query_i64};

use crate::{create_table, empty_caches};

const ROW_COUNT: u32 = 64_000;

#[tokio::test]
async fn a_cold_copy_fetches_few_pages_and_batches_its_misses() {
    // An autovacuum worker would add misses of its own.
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    create_table(&main, ROW_COUNT).await;
    let time = get_current_time();
    cluster.suspend_compute(&main).await;
    empty_caches(&cluster, &["compute-1", "page-1"]).await;
    let count_misses =
        || cluster.read_metric("compute-1", "bunting_compute_page_miss_seconds_count");

    let client = cluster
        .restore_branch(&main, time)
        .await
        .connect_client()
        .await;
    let sql = "SELECT length(payload) FROM items WHERE id = 31337";
    assert_eq!(query_i64(&client, sql).await, 960);
    // Without the start-up prefetch there are about 55.
    let start_miss_count = count_misses().await;
    assert!(
        (1.0..=20.0).contains(&start_miss_count),
        "{start_miss_count} misses"
    );
    let page_count = cluster
        .read_metric("page-1", "bunting_page_reads_total")
        .await;
    assert!(page_count < 1000.0, "{page_count} pages");

    let sql = "SELECT count(*) FROM items WHERE payload = repeat(md5(id::text), 30)";
    assert_eq!(query_i64(&client, sql).await, i64::from(ROW_COUNT));
    let scan_miss_count = count_misses().await - start_miss_count;
    assert!(
        scan_miss_count < 100.0,
        "{scan_miss_count} misses for 8,000 pages"
    );
}

/// The page node declines a shared request that needs the object store.
#[tokio::test]
async fn concurrent_misses_on_a_cold_copy_each_get_their_own_page() {
    // With a larger cache, a few misses would prefetch the whole table.
    let builder = TestCluster::builder().with_environment("BUNTING_DISK_BUDGET", "128MiB");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    create_table(&main, ROW_COUNT).await;
    let time = get_current_time();
    cluster.suspend_compute(&main).await;
    empty_caches(&cluster, &["compute-1", "page-1"]).await;
    let copy = &cluster.restore_branch(&main, time).await;
    let read_rows = |session: u32| async move {
        let client = copy.connect_client().await;
        for step in session * 20..(session + 1) * 20 {
            let id = step * 7919 % ROW_COUNT + 1;
            let sql = format!(
                "SELECT count(*) FROM items WHERE id = {id} AND payload = repeat(md5('{id}'), 30)"
            );
            assert_eq!(query_i64(&client, &sql).await, 1, "row {id}");
        }
    };
    futures::future::join_all((0..64).map(read_rows)).await;
}
