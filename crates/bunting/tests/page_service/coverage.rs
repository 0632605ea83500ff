//! A page node gets an active tenant back on its disk, and then needs no object store.

use test_cluster::{TestCluster, query_i64, wait_until};

use crate::{create_table, empty_caches};

const ROW_COUNT: u32 = 32_000;

#[tokio::test]
async fn emptied_page_node_warms_and_serves_from_its_disk_after_a_crash_in_an_outage() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    create_table(&main, ROW_COUNT).await;
    cluster.suspend_compute(&main).await;
    empty_caches(&cluster, &["compute-1", "page-1"]).await;
    let client = main.connect_client().await;
    let read_metric = |name| cluster.read_metric("page-1", name);
    wait_until("the tenant is on disk", async || {
        read_metric("bunting_page_current_bytes").await > 500e3
            && read_metric("bunting_page_missing_bytes").await == 0.0
    })
    .await;
    client
        .batch_execute("DELETE FROM items WHERE id = 1")
        .await
        .unwrap();

    cluster.inject_faults(&["--outage"]).await;
    cluster.kill_node("page-1");
    let sql = "SELECT count(*) FROM items WHERE payload = repeat(md5(id::text), 30)";
    let scan_in_outage = async {
        assert_eq!(query_i64(&client, sql).await, i64::from(ROW_COUNT) - 1);
        cluster.clear_faults().await;
    };
    // The start returns only when the node has registered in the object store.
    tokio::join!(cluster.start_node("page-1"), scan_in_outage);
    assert!(read_metric("bunting_page_reads_total").await > 3000.0);

    cluster.stop_node("page-1").await;
    let environment = [("BUNTING_DISK_CACHE_SIZE", "300KB")];
    cluster
        .start_node_with_environment("page-1", &environment)
        .await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, sql).await, i64::from(ROW_COUNT) - 1);
    wait_until("the disk is reported as too small", async || {
        read_metric("bunting_page_uncovered_shards").await == 1.0
            && read_metric("bunting_page_disk_cache_bytes").await <= 300e3
    })
    .await;
}
