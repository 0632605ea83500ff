//! A tenant's shards are split while it commits and reads.

use bench::ledger::{Depth, Ledger};
use test_cluster::{Branch, TestCluster, query_i64, wait_until};

use crate::{LOAD, create_table, empty_caches, wait_for_commits};

const PAGE_NODES: [&str; 2] = ["page-1", "page-2"];

/// The table spans four stripes and does not fit in the compute, so every shard serves the load.
#[tokio::test(flavor = "multi_thread")]
async fn splits_keep_every_instant_of_a_running_tenant() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes", "2"])
        .with_environment("BUNTING_MEMTABLE_SIZE", "8MiB")
        .with_environment("BUNTING_SHARED_BUFFERS", "8MiB")
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true")
        .start()
        .await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 15_000, 8).await.unwrap();
    let load = ledger.start_load(&main.url, LOAD).await.unwrap();
    let mut times = vec![wait_for_commits(&ledger, 1500).await];
    let idle_copy = cluster.restore_branch(&main, times[0]).await;
    cluster.suspend_compute(&idle_copy).await;
    for count in ["2", "8"] {
        let arguments = ["tenant", "split", "ledger", "--shards", count];
        cluster.run_command(&arguments).await;
        times.push(wait_for_commits(&ledger, 1500).await);
    }
    // No writer saw an error.
    load.stop_writers().await.unwrap();
    let page_nodes = &cluster.show_branch(&main).await["page_nodes"];
    for name in PAGE_NODES {
        assert!(
            page_nodes.as_array().unwrap().contains(&name.into()),
            "{page_nodes}"
        );
        assert!(cluster.read_metric(name, "bunting_page_reads_total").await > 0.0);
    }
    let client = main.connect_client().await;
    ledger.check_and_reconcile(&client).await.unwrap();

    empty_caches(&cluster, &PAGE_NODES).await;
    let client = idle_copy.wait_for_connection().await;
    ledger
        .check_copy(&client, times[0], Depth::Full)
        .await
        .unwrap();
    for time in times {
        let client = cluster
            .restore_branch(&main, time)
            .await
            .connect_client()
            .await;
        ledger.check_copy(&client, time, Depth::Full).await.unwrap();
    }
    cluster.run_command(&["verify", "ledger"]).await;
    let mut split_bytes = 0.0;
    for name in ["log-1", "log-2", "log-3"] {
        split_bytes += cluster
            .read_metric(name, "bunting_log_node_split_bytes_total")
            .await;
    }
    assert!(split_bytes > 0.0);
    for name in PAGE_NODES {
        assert!(
            !cluster
                .read_log(name)
                .contains("ingest continues without a filter")
        );
    }
}

const ROW_COUNT: u32 = 8000;
/// A lower bound on the log of `create_table` with `ROW_COUNT` rows. It fits in one memtable.
const TABLE_LOG_BYTES: f64 = ROW_COUNT as f64 * 960.0;
const UNFLUSHED_WARNING: &str = "splitting shards with unflushed log";
const INGEST_METRIC: &str = "bunting_page_ingested_bytes_total";
const LAYER_OUTAGE: [&str; 3] = ["--outage", "--method=PUT", "--prefix=layers/"];

async fn read_ingested_bytes(cluster: &TestCluster) -> f64 {
    cluster.read_metric("page-1", INGEST_METRIC).await
}

/// Returns once the page node has the table in a memtable.
async fn create_unflushed_table(cluster: &TestCluster) -> Branch {
    let main = cluster.create_tenant("shop").await;
    create_table(&main, ROW_COUNT).await;
    wait_until("the table is ingested", async || {
        read_ingested_bytes(cluster).await >= TABLE_LOG_BYTES
    })
    .await;
    main
}

/// Splits the tenant of `main`, and reads its table through the new shards.
async fn split_and_read(cluster: &TestCluster, main: &Branch) {
    (cluster.run_command(&["tenant", "split", "shop", "--shards=4"])).await;
    read_copy(cluster, main).await;
}

async fn read_copy(cluster: &TestCluster, main: &Branch) {
    let copy = cluster.create_branch(main, "copy").await;
    let client = copy.wait_for_connection().await;
    let row_count = query_i64(&client, "SELECT count(payload) FROM items").await;
    assert_eq!(row_count, i64::from(ROW_COUNT));
}

#[tokio::test(flavor = "multi_thread")]
async fn new_shards_do_not_replay_the_log_from_before_the_split() {
    // A saturated machine can exceed the flush's timeout, which the controller reports.
    for _ in 0..3 {
        let cluster = TestCluster::start().await;
        let main = create_unflushed_table(&cluster).await;
        let earlier_bytes = read_ingested_bytes(&cluster).await;
        split_and_read(&cluster, &main).await;
        let replayed_bytes = read_ingested_bytes(&cluster).await - earlier_bytes;
        if !cluster.read_log("controller-1").contains(UNFLUSHED_WARNING) {
            println!("{earlier_bytes} bytes before the split, {replayed_bytes} after it");
            // Without a flush, each shard that is read ingests the table again.
            return assert!(replayed_bytes < TABLE_LOG_BYTES, "{replayed_bytes}");
        }
    }
    panic!("no flush has succeeded");
}

#[tokio::test(flavor = "multi_thread")]
async fn split_succeeds_while_no_layer_can_be_uploaded() {
    let cluster = TestCluster::start().await;
    let main = create_unflushed_table(&cluster).await;
    cluster.inject_faults(&LAYER_OUTAGE).await;
    split_and_read(&cluster, &main).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: new shards replay the unflushed log")]
async fn new_shards_replay_no_log_after_a_failed_flush() {
    let cluster = TestCluster::start().await;
    cluster.inject_faults(&LAYER_OUTAGE).await;
    let main = create_unflushed_table(&cluster).await;
    let earlier_bytes = read_ingested_bytes(&cluster).await;
    split_and_read(&cluster, &main).await;
    assert!(
        read_ingested_bytes(&cluster).await - earlier_bytes < TABLE_LOG_BYTES,
        "known issue: new shards replay the unflushed log"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a new owner replays the unflushed log")]
async fn new_owner_replays_no_log_after_a_takeover() {
    let cluster = TestCluster::start().await;
    cluster.inject_faults(&LAYER_OUTAGE).await;
    let main = create_unflushed_table(&cluster).await;
    cluster.kill_node("page-1");
    let name = cluster.add_node("page-node").await;
    read_copy(&cluster, &main).await;
    assert!(
        cluster.read_metric(&name, INGEST_METRIC).await < TABLE_LOG_BYTES,
        "known issue: a new owner replays the unflushed log"
    );
}
