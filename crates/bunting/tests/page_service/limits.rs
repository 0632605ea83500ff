//! A tenant's page-read limit, and the limit of backpressure.

use std::time::{Duration, Instant};

use test_cluster::{Branch, TestCluster, query_i64};

use crate::create_table;

const ROW_COUNT: u32 = 16_000;
const PAGES_PER_SECOND: f64 = 1000.0;

/// Returns the table's page count.
async fn scan_table(branch: &Branch) -> i64 {
    let client = branch.connect_client().await;
    let row_count = query_i64(&client, "SELECT count(payload) FROM items").await;
    assert_eq!(row_count, i64::from(ROW_COUNT));
    query_i64(&client, "SELECT pg_relation_size('items') / 8192").await
}

#[tokio::test]
async fn the_read_limit_covers_all_branches_of_a_tenant() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("limited").await;
    create_table(&main, ROW_COUNT).await;
    let rate = PAGES_PER_SECOND.to_string();
    cluster
        .run_command(&["tenant", "set", "limited", "--page-read-rate", &rate])
        .await;
    let first = cluster.create_branch(&main, "first").await;
    let second = cluster.create_branch(&main, "second").await;

    let started_at = Instant::now();
    let (first_count, second_count) = tokio::join!(scan_table(&first), scan_table(&second));
    // One second of reads, and the last request, pass before they are paid for.
    let seconds_min = (first_count + second_count) as f64 / PAGES_PER_SECOND - 1.2;
    assert!(started_at.elapsed() >= Duration::from_secs_f64(seconds_min));
}

#[tokio::test]
async fn commits_continue_while_the_page_node_is_paused() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_INGEST_LAG_MAX", "1MiB")
        // An autovacuum worker could wait for a page while it holds a lock that the inserts need.
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE TABLE notes (body text)")
        .await
        .unwrap();
    let insert =
        "INSERT INTO notes SELECT repeat(md5(id::text), 30) FROM generate_series(1, 4000) id";
    // The first statement brings every catalog page that the others need.
    client.batch_execute(insert).await.unwrap();
    cluster.pause_node("page-1");
    for _ in 0..5 {
        let result = tokio::time::timeout(test_cluster::WAIT_TIMEOUT, client.batch_execute(insert));
        result.await.expect("the insert must finish").unwrap();
    }
    cluster.resume_node("page-1");
    let copy = cluster.create_branch(&main, "copy").await;
    assert_eq!(
        query_i64(&copy.connect_client().await, "SELECT count(*) FROM notes").await,
        24_000
    );
}

/// Slow uploads hold the page node to a few megabytes a second, which one writer easily exceeds.
#[tokio::test]
async fn backpressure_bounds_the_lag_of_a_slow_page_node() {
    const LAG_BYTES_MAX: f64 = 4e6;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_INGEST_LAG_MAX", LAG_BYTES_MAX)
        .with_environment("BUNTING_MEMTABLE_SIZE", "1MiB")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let faults = ["--latency-ms=1500", "--method=PUT", "--prefix=layers/"];
    cluster.inject_faults(&faults).await;
    let write = async {
        let sql = "CREATE TABLE notes AS
                   SELECT repeat(md5(id::text), 30) FROM generate_series(1, 80000) id";
        client.batch_execute(sql).await.unwrap();
    };
    let mut lag_max: f64 = 0.0;
    let sample_lag = async {
        loop {
            let written = cluster
                .read_metric("compute-1", "bunting_compute_log_bytes_total")
                .await;
            let ingested = cluster
                .read_metric("page-1", "bunting_page_ingested_bytes_total")
                .await;
            lag_max = lag_max.max(written - ingested);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = write => {}
        () = sample_lag => {}
    }
    // The limit is reached, and exceeded only by what passes before the rate has fallen.
    assert!(
        (LAG_BYTES_MAX / 2.0..LAG_BYTES_MAX * 8.0).contains(&lag_max),
        "the lag reached {lag_max} bytes"
    );
}
