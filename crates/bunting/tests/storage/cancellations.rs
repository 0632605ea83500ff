//! A statement timeout ends a wait for a page that is read while a buffer is locked.

use std::time::Duration;

use tokio_postgres::error::SqlState;

use crate::*;

/// Returns a session of a new compute, which has read only what `warm_up` needs. The page node is paused.
async fn start_without_page_node(schema: &str, warm_up: &str) -> (TestCluster, Client) {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    for statement in schema.split(";\n") {
        execute_sql(&client, statement).await;
    }
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    execute_sql(&client, warm_up).await;
    cluster.pause_node("page-1");
    (cluster, client)
}

async fn is_cancelled_within(client: &Client, sql: &str, timeout: Duration) -> bool {
    let sql = format!("SET LOCAL statement_timeout = '3s'; {sql}");
    let result = tokio::time::timeout(timeout, client.batch_execute(&sql)).await;
    let check_code = |result: Result<(), tokio_postgres::Error>| {
        assert_eq!(
            result.unwrap_err().code(),
            Some(&SqlState::QUERY_CANCELED),
            "{sql}"
        );
    };
    result.map(check_code).is_ok()
}

#[tokio::test]
async fn uniqueness_check_and_status_lookup_can_be_cancelled() {
    let schema = "CREATE TABLE items (id integer PRIMARY KEY, payload char(1000)) WITH (fillfactor = 10, autovacuum_enabled = off);
        INSERT INTO items SELECT generate_series(1, 300), '';
        DO $$ BEGIN FOR number IN 1..300000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$";
    let warm_up = "SELECT pg_xact_status('3');
        DO $$ BEGIN INSERT INTO items VALUES (1); EXCEPTION WHEN unique_violation THEN END $$";
    let (cluster, client) = start_without_page_node(schema, warm_up).await;
    let statements = [
        "INSERT INTO items VALUES (200)",
        "SELECT pg_xact_status('200000')",
    ];
    for sql in statements {
        assert!(
            is_cancelled_within(&client, sql, Duration::from_secs(40)).await,
            "{sql}"
        );
    }
    cluster.resume_node("page-1");
    let error = client.batch_execute(statements[0]).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION));
    assert_eq!(query_text(&client, statements[1]).await, "aborted");
}

/// The split reads the right sibling after it has filled the new page, and an error would leave that page behind.
#[tokio::test]
#[should_panic(expected = "known issue: a page split ignores cancellation")]
async fn page_split_can_be_cancelled() {
    let schema = "CREATE TABLE items WITH (autovacuum_enabled = off) AS SELECT generate_series(0, 1e8::integer, 1000) id;
        CREATE INDEX ON items (id)";
    let format_insertion = |last_id| {
        format!(
            "DO $$ BEGIN FOR id IN 50000001..{last_id} LOOP INSERT INTO items VALUES (id); END LOOP; END $$"
        )
    };
    let (cluster, client) = start_without_page_node(schema, &format_insertion(50_000_001)).await;
    let sql = format_insertion(50_000_999);
    let is_cancelled = is_cancelled_within(&client, &sql, Duration::from_secs(8)).await;
    cluster.resume_node("page-1");
    assert!(
        is_cancelled,
        "known issue: a page split ignores cancellation"
    );
}
