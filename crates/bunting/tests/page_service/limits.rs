//! A tenant's page-read limit, and the limit of backpressure.

use std::time::{Duration, Instant};

use test_cluster::{Branch, TestCluster, query_i64};

use crate::create_table;

const ROW_COUNT: u32 = 16_000;
const PAGES_PER_SECOND: f64 = 1000.0;

/// Returns the table's page count.
async fn scan_table(branch: &Branch) -> i64 {
    let client = branch.connect().await;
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
    (cluster.run(&["tenant", "set", "limited", "--page-read-rate", &rate])).await;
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
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect().await;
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
        query_i64(&copy.connect().await, "SELECT count(*) FROM notes").await,
        24_000
    );
}
