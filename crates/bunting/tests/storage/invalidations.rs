//! A cancelled wait for a catalog page loses no invalidation of the session's caches.

use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::{NoTls, error::SqlState};

use crate::*;

const SCHEMA: &str = "
    CREATE TABLE documents (id integer PRIMARY KEY, body text) WITH (fillfactor = 10, autovacuum_enabled = off);
    INSERT INTO documents SELECT generate_series(1, 8000), repeat('x', 700); SET jit = off";
const EVICT_CATALOG_PAGES: &str = "
    SELECT sum((SELECT length(body) FROM documents WHERE id = 1 + abs(hashint4(n)) % 8000))
    FROM generate_series(1, 40000) n";

async fn start_with_small_cache() -> (TestCluster, Client, Client) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&[
            "tenant",
            "set",
            "shop",
            "--shared-buffers=8MiB",
            "--disk-budget=16MiB",
        ])
        .await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    let (migration, application) = (main.connect_client().await, main.connect_client().await);
    execute_sql(&migration, SCHEMA).await;
    (cluster, migration, application)
}

#[tokio::test]
async fn session_maintains_a_new_index_after_a_cancelled_cache_reset() {
    let (cluster, migration, application) = start_with_small_cache().await;
    for (round, handler) in ["", "EXCEPTION WHEN query_canceled THEN"]
        .into_iter()
        .enumerate()
    {
        let tables = ["customers", "suppliers"].map(|name| format!("{name}_{round}"));
        for table in &tables {
            execute_sql(
                &migration,
                &format!("CREATE TABLE {table} AS SELECT 1 AS id"),
            )
            .await;
        }
        // The reset rebuilds the entries of open tables at once.
        let sql = format!(
            "BEGIN; DECLARE report CURSOR FOR SELECT FROM {}",
            tables.join(", ")
        );
        execute_sql(&application, &sql).await;
        execute_sql(&migration, "BEGIN; LOCK documents").await;
        let migrate = async {
            test_cluster::wait_until("the read waits for its lock", async || {
                query_text(
                    &migration,
                    "SELECT count(*)::text FROM pg_locks WHERE NOT granted",
                )
                .await
                    != "0"
            })
            .await;
            for table in &tables {
                execute_sql(&migration, &format!("CREATE UNIQUE INDEX ON {table} (id)")).await;
            }
            // More than 4,096 messages make other sessions reset their caches.
            for index in 0..80 {
                let sql = format!(
                    "CREATE TABLE extra_{round}_{index} (id serial PRIMARY KEY, name text)"
                );
                execute_sql(&migration, &sql).await;
            }
            execute_sql(&migration, EVICT_CATALOG_PAGES).await;
            cluster.pause_node("page-1");
            execute_sql(&migration, "COMMIT").await;
            sleep(Duration::from_secs(1)).await;
            application
                .cancel_token()
                .cancel_query(NoTls)
                .await
                .unwrap();
            sleep(Duration::from_secs(2)).await;
            cluster.resume_node("page-1");
        };
        let sql = format!("DO $$ BEGIN PERFORM FROM documents; {handler} END $$");
        let (result, ()) = tokio::join!(application.batch_execute(&sql), migrate);
        let code = result.err().and_then(|error| error.code().cloned());
        assert_eq!(code, handler.is_empty().then_some(SqlState::QUERY_CANCELED));
        execute_sql(&application, "COMMIT").await;
        for table in &tables {
            let result = application
                .batch_execute(&format!("INSERT INTO {table} VALUES (1)"))
                .await;
            let error = result.expect_err("the insertion has skipped the index");
            assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION));
        }
    }
}

#[tokio::test]
async fn session_forgets_its_own_cancelled_schema_change() {
    let (cluster, other, session) = start_with_small_cache().await;
    for table in ["events", "orders"] {
        let sql = format!(
            "CREATE TABLE {table} (id integer) PARTITION BY RANGE (id); CREATE TABLE {table}_new (id integer)"
        );
        execute_sql(&other, &sql).await;
    }
    // Only the rebuild of this table's cache entry reads pg_policy.
    let sql = "ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON orders USING (id > 0)";
    execute_sql(&other, sql).await;
    execute_sql(&session, "TABLE orders; TABLE orders_new").await;
    execute_sql(&other, EVICT_CATALOG_PAGES).await;
    let format_attachment = |table| {
        format!("ALTER TABLE {table} ATTACH PARTITION {table}_new FOR VALUES FROM (0) TO (100)")
    };
    execute_sql(&session, &format_attachment("events")).await;
    // This request consumes the messages of the previous commit.
    execute_sql(&session, "BEGIN; SET LOCAL statement_timeout = '2s'").await;
    cancel_in_page_wait(&cluster, &session, &format_attachment("orders")).await;
    execute_sql(&session, "ROLLBACK").await;
    execute_sql(&session, &format_attachment("orders")).await;
}

#[tokio::test]
async fn truncated_partition_keeps_its_trigger_after_a_cancelled_change_in_a_savepoint() {
    let (cluster, other, session) = start_with_small_cache().await;
    let sql = "CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'invalid row'; END$$";
    execute_sql(&other, sql).await;
    for table in ["events", "orders"] {
        let sql = format!(
            "CREATE TABLE {table} (id integer) PARTITION BY RANGE (id);
             CREATE TABLE {table}_new PARTITION OF {table} FOR VALUES FROM (0) TO (100);
             CREATE TRIGGER reject_row BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION reject_row()"
        );
        execute_sql(&other, &sql).await;
    }
    let sql = "ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON orders USING (id > 0)";
    execute_sql(&other, sql).await;
    execute_sql(&session, "TABLE orders; TABLE orders_new").await;
    execute_sql(&other, EVICT_CATALOG_PAGES).await;
    // Loads every catalog page that the statements need, except that of pg_policy.
    let sql = "TRUNCATE events_new; ALTER TABLE events DISABLE TRIGGER reject_row";
    execute_sql(&session, sql).await;
    let sql = "BEGIN; TRUNCATE orders_new; SAVEPOINT step; SET LOCAL statement_timeout = '2s'";
    execute_sql(&session, sql).await;
    cancel_in_page_wait(
        &cluster,
        &session,
        "ALTER TABLE orders DISABLE TRIGGER reject_row",
    )
    .await;
    execute_sql(&session, "ROLLBACK TO step").await;
    let result = session.batch_execute("INSERT INTO orders VALUES (1)").await;
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::RAISE_EXCEPTION));
}

/// `session` must have a `statement_timeout` of 2 s.
async fn cancel_in_page_wait(cluster: &TestCluster, session: &Client, statement: &str) {
    cluster.pause_node("page-1");
    let sql = format!("{statement}; SELECT pg_sleep(60)");
    let (result, ()) = tokio::join!(session.batch_execute(&sql), async {
        sleep(Duration::from_millis(3500)).await;
        cluster.resume_node("page-1");
    });
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
}
