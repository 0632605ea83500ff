//! A branch point stays readable when the page service loses everything that it had not uploaded.

use std::time::Duration;

use test_cluster::{TestCluster, get_current_time};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn branch_holds_commits_that_its_page_node_had_neither_ingested_nor_uploaded() {
    let cluster = TestCluster::start().await;
    cluster
        .inject_faults(&["--outage", "--method=PUT", "--prefix=layers/"])
        .await;
    let database = Database::create(&cluster, 200, 2).await;
    let client = database.branch.connect_client().await;
    client
        .batch_execute("CREATE TABLE markers AS SELECT 1 AS number")
        .await
        .unwrap();
    database.write_log(0.2 * MEGABYTE).await;
    // The first insert brings every page that the second one needs into the compute.
    let insert = "INSERT INTO markers SELECT max(number) + 1 FROM markers";
    client.batch_execute(insert).await.unwrap();
    cluster.pause_node("page-1");
    client.batch_execute(insert).await.unwrap();
    let resume = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.resume_node("page-1");
    };
    let (child, ()) = tokio::join!(cluster.create_branch(&database.branch, "child"), resume);

    stop_and_wipe_caches(&cluster);
    cluster.kill_node("controller-1");
    assert_eq!(database.list_objects(&cluster, "layers").await, []);
    cluster.start_all_nodes().await;
    database.check_copy(&child, get_current_time()).await;
    let last = test_cluster::query_i64(
        &child.connect_client().await,
        "SELECT max(number) FROM markers",
    )
    .await;
    assert_eq!(last, 3);
}

/// The memtable never fills, so only cleanup makes the page node flush.
#[tokio::test(flavor = "multi_thread")]
async fn log_is_deleted_only_after_layers_hold_it() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_environment("BUNTING_MEMTABLE_SIZE", "64MiB")
        .start()
        .await;
    let database = Database::create(&cluster, 200, 2).await;
    let time = get_current_time();
    let child = cluster.create_branch(&database.branch, "child").await;
    database.write_log(JOURNAL_RETAINED_BYTES).await;
    database.wait_for_expiry(&cluster).await;
    wipe_caches(&cluster).await;
    database.check_head().await;
    database.check_copy(&child, time).await;
}
