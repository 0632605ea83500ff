//! A statement timeout ends a wait for a page that is read while a buffer is locked.

use std::time::Duration;

use tokio_postgres::error::SqlState;

use crate::*;

/// Returns two sessions of a new compute, which has read only what `warm_up` needs. The page node is paused.
async fn start_without_page_node(
    schema: &str,
    warm_up: &str,
) -> (TestCluster, Branch, [Client; 2]) {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    for statement in schema.split(";\n") {
        execute_sql(&client, statement).await;
    }
    cluster.suspend_compute(&main).await;
    let clients = [main.connect_client().await, main.connect_client().await];
    for client in &clients {
        execute_sql(client, warm_up).await;
    }
    cluster.pause_node("page-1");
    (cluster, main, clients)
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
    let (cluster, _, [client, _]) = start_without_page_node(schema, warm_up).await;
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

const FORCE_PARALLEL_PLANS: &str = "SELECT set_config(name, 'on', false) FROM pg_settings
        WHERE name IN ('force_parallel_mode', 'debug_parallel_query')";
const SPLIT_SCHEMA: &str = "CREATE TABLE items WITH (autovacuum_enabled = off) AS SELECT generate_series(0, 1e8::integer, 1000) id;
    CREATE INDEX ON items (id)";

fn format_insertion(last_id: u32) -> String {
    format!(
        "DO $$ BEGIN FOR id IN 50000001..{last_id} LOOP INSERT INTO items VALUES (id); END LOOP; END $$"
    )
}

#[tokio::test]
async fn wait_of_a_parallel_worker_for_a_page_split_can_be_cancelled() {
    let query = "SELECT count(*) FROM items WHERE id = 50000001";
    let warm_up = format!(
        "{}; {FORCE_PARALLEL_PLANS}; {query}",
        format_insertion(50_000_001)
    );
    let (_cluster, _, [writer, reader]) = start_without_page_node(SPLIT_SCHEMA, &warm_up).await;
    let insertion = format_insertion(50_000_999);
    assert!(is_cancelled_within(&writer, &insertion, Duration::from_secs(40)).await);
    assert!(is_cancelled_within(&reader, query, Duration::from_secs(40)).await);
    // The session must become ready, or end.
    let reply = tokio::time::timeout(Duration::from_secs(40), reader.batch_execute("")).await;
    assert!(reply.is_ok(), "the leader waits for its blocked worker");
}

#[tokio::test]
async fn cancellation_does_not_end_the_session_at_a_later_error_of_its_pipeline() {
    let cluster = TestCluster::start().await;
    let (_main, client) = create_tenant(&cluster).await;
    let schema = "CREATE TABLE items AS SELECT generate_series(1, 1000) id";
    execute_sql(&client, schema).await;
    // The client sends all requests before the first response. The second outlasts `CANCELLATION_DELAY`.
    let (cancellation, sleep, settings, division) = tokio::join!(
        biased;
        client.batch_execute("DO $$ BEGIN PERFORM pg_sleep(1); RAISE query_canceled; END $$"),
        client.batch_execute("SELECT pg_sleep(6)"),
        client.batch_execute(FORCE_PARALLEL_PLANS),
        client.batch_execute("SELECT count(1 / (id - 900)) FROM items"),
    );
    let error = cancellation.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED));
    sleep.and(settings).unwrap();
    let error = division.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::DIVISION_BY_ZERO));
    execute_sql(&client, "SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a cancelled index change keeps its locks")]
async fn cancelled_page_split_releases_its_locks() {
    let count_locks = "SELECT count(*) FROM pg_locks WHERE mode = 'RowExclusiveLock'
        AND relation = 'items'::regclass AND pid <> pg_backend_pid()";
    let warm_up = format!("{}; {count_locks}", format_insertion(50_000_001));
    let (_cluster, _, [writer, reader]) = start_without_page_node(SPLIT_SCHEMA, &warm_up).await;
    let insertion = format_insertion(50_000_999);
    assert!(is_cancelled_within(&writer, &insertion, Duration::from_secs(40)).await);
    let release = test_cluster::wait_until("the lock is released", async || {
        test_cluster::query_i64(&reader, count_locks).await == 0
    });
    let result = tokio::time::timeout(Duration::from_secs(5), release).await;
    assert!(
        result.is_ok(),
        "known issue: a cancelled index change keeps its locks"
    );
}

/// The split reads the right sibling after it has filled the new page, and an error would leave that page behind.
#[tokio::test]
async fn page_split_can_be_cancelled() {
    let (cluster, main, [first, second]) =
        start_without_page_node(SPLIT_SCHEMA, &format_insertion(50_000_001)).await;
    let sql = format_insertion(50_000_999);
    // One session waits for the page, and the other for the first one's buffer lock.
    let insert_rows = |client| is_cancelled_within(client, &sql, Duration::from_secs(40));
    let results = tokio::join!(insert_rows(&first), insert_rows(&second));
    cluster.resume_node("page-1");
    assert_eq!(results, (true, true));
    let client = main.connect_client().await;
    // The lock waits for the end of both transactions.
    execute_sql(&client, "BEGIN; LOCK items; SET enable_seqscan = off").await;
    let count_rows = "SELECT count(*)::text FROM items WHERE id >= 0";
    assert_eq!(query_text(&client, count_rows).await, "100003");
    execute_sql(&client, &sql).await;
    assert_eq!(query_text(&client, count_rows).await, "101002");
}

/// Returns a session that has the table's block 400, but not the multixacts of its rows.
async fn start_without_multixacts(settings: &str) -> (TestCluster, Client) {
    // Each row gets a multixact of a lock and an update, which a reader must look up.
    let schema = "CREATE TABLE items WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 150000) id;
        DO $$ DECLARE row_id tid; BEGIN FOR row_id IN SELECT ctid FROM items FOR KEY SHARE LOOP \
            BEGIN DELETE FROM items WHERE ctid = row_id; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; \
        END LOOP; END $$";
    let warm_up = "SELECT FROM items WHERE ctid = '(0,1)'; SELECT count(*)::text FROM items WHERE ctid = '(400,999)'";
    let warm_up = format!("{settings}; {warm_up}");
    let (cluster, _, [client, _]) = start_without_page_node(schema, &warm_up).await;
    (cluster, client)
}

#[tokio::test]
async fn wait_of_a_parallel_worker_under_a_buffer_lock_can_be_cancelled() {
    let (cluster, client) = start_without_multixacts(FORCE_PARALLEL_PLANS).await;
    let sql = "SELECT count(*)::text FROM items WHERE ctid = '(400,1)'";
    assert!(is_cancelled_within(&client, sql, Duration::from_secs(40)).await);
    // The leader sends its error first, and then waits for the worker's exit.
    let reply = tokio::time::timeout(Duration::from_secs(40), client.batch_execute("")).await;
    reply.expect("the leader hangs").unwrap();
    cluster.resume_node("page-1");
    assert_eq!(query_text(&client, sql).await, "1");
}

#[tokio::test]
async fn multixact_lookup_can_be_cancelled() {
    let (cluster, client) = start_without_multixacts("").await;
    let sql = "SELECT count(*)::text FROM items WHERE ctid = '(400,1)'";
    assert!(is_cancelled_within(&client, sql, Duration::from_secs(40)).await);
    cluster.resume_node("page-1");
    assert_eq!(query_text(&client, sql).await, "1");
}
