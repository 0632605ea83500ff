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

#[tokio::test]
async fn session_maintains_a_new_index_after_a_cancelled_cache_reset() {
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
