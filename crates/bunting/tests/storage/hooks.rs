//! The preload library's hooks leave statements as a stock server runs them.

use futures::{StreamExt, stream::poll_fn};
use test_cluster::{ProcessId, query_i64};
use tokio_postgres::{AsyncMessage, NoTls};

use crate::*;

#[tokio::test]
async fn auto_explain_measures_a_primary_key_lookup() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", 1000).await;
    let (client, mut connection) = tokio_postgres::connect(&main.url, NoTls).await.unwrap();
    let run_lookup = async move {
        let settings = "SET auto_explain.log_min_duration = 0; SET auto_explain.log_level = notice;
            SET auto_explain.log_analyze = on";
        execute_sql(&client, settings).await;
        execute_sql(&client, "SELECT payload FROM items WHERE id = 5").await;
    };
    let messages = poll_fn(|context| connection.poll_message(context)).collect::<Vec<_>>();
    let (messages, ()) = tokio::join!(messages, run_lookup);
    let [Ok(AsyncMessage::Notice(notice))] = &messages[..] else {
        panic!("expected one notice: {messages:?}");
    };
    let plan = notice.message();
    assert!(
        plan.contains("Index Scan") && plan.contains("actual time"),
        "{plan}"
    );
}

/// The plan has 64^4 paths to its innermost scans, and a list of them would take 128 MiB.
#[tokio::test]
async fn prefetch_lists_a_shared_subplan_once() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    let sql = "CREATE TABLE items (id integer) PARTITION BY LIST (id);
        DO $$ BEGIN FOR id IN 1..64 LOOP
            EXECUTE format('CREATE TABLE items_%1$s PARTITION OF items FOR VALUES IN (%1$s)', id);
        END LOOP; END $$;
        INSERT INTO items VALUES (1)";
    execute_sql(&client, sql).await;
    let measure_peak_bytes = async || {
        let sql = "SET jit = off; SELECT pg_backend_pid() FROM items a WHERE id = (
            SELECT id FROM items b WHERE id = a.id AND id = (
            SELECT id FROM items c WHERE id = b.id AND id = (SELECT id FROM items WHERE id = c.id)))";
        let client = main.connect_client().await;
        let backend = ProcessId::find(query_i64(&client, sql).await as i32).unwrap();
        backend.read_peak_memory_bytes().unwrap()
    };
    let cached_bytes = measure_peak_bytes().await;
    cluster.suspend_compute(&main).await;
    let uncached_bytes = measure_peak_bytes().await;
    assert!(
        uncached_bytes < cached_bytes + (48 << 20),
        "{uncached_bytes} after {cached_bytes}"
    );
}
