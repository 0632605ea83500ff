//! `CREATE DATABASE` logs all that it copies, and leaves nothing behind if it fails.

use std::time::Duration;

use test_cluster::{ProcessId, Signal, query_i64, query_rows, wait_until};
use tokio_postgres::error::SqlState;

use crate::*;

#[tokio::test]
async fn each_strategy_logs_every_page_and_the_brin_range_maps() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", 12_000).await;
    // The range map has two pages.
    let sql = "CREATE INDEX ranges ON items USING brin (id) WITH (pages_per_range = 1)";
    execute_sql(&client, sql).await;
    // Its copy follows that of the index, whose pages are evicted meanwhile.
    load_table(&client, "", "filler", 4000).await;
    for strategy in ["wal_log", "FILE_COPY"] {
        let start_lsn = query_text(&client, "SELECT pg_current_wal_insert_lsn()").await;
        let sql = format!("CREATE DATABASE {strategy} TEMPLATE app STRATEGY '{strategy}'");
        execute_sql(&client, &sql).await;
        let sql = format!(
            "SELECT pg_current_wal_insert_lsn() - '{start_lsn}' > pg_relation_size('items')"
        );
        assert_eq!(
            query_text(&client, &sql).await,
            "t",
            "{strategy} must log each page"
        );
        let copy = cluster
            .create_branch(&main, &format!("copy{}", strategy.len()))
            .await;
        let copy = connect_to_database(&copy, &strategy.to_lowercase()).await;
        let sql = "SELECT brin_summarize_new_values('ranges')";
        assert_eq!(query_i64(&copy, sql).await, 0, "{strategy}");
    }
}

/// The failed index has no init fork, and PostgreSQL 18 extends `loaded` by pages that stay empty.
#[tokio::test]
async fn files_that_wal_omits_keep_their_sizes_and_can_be_copied() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let sql = "CREATE UNLOGGED TABLE duplicates AS SELECT 1 AS id FROM generate_series(1, 10);
        CREATE TABLE loaded (id integer) WITH (autovacuum_enabled = off, fillfactor = 10);
        COPY loaded FROM PROGRAM 'seq 23456'";
    execute_sql(&cluster.connect_as_operator(&main).await, sql).await;
    let operator = cluster.connect_as_operator(&main).await;
    let result = operator
        .batch_execute("CREATE UNIQUE INDEX CONCURRENTLY ON duplicates (id)")
        .await;
    assert_eq!(
        result.unwrap_err().code(),
        Some(&SqlState::UNIQUE_VIOLATION)
    );
    let size_query = "SELECT pg_table_size('loaded'), pg_indexes_size('duplicates')";
    let expected_sizes = query_rows(&client, size_query).await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    assert_eq!(query_rows(&client, size_query).await, expected_sizes);
    execute_sql(&client, "CREATE DATABASE second TEMPLATE app").await;
    let client = crash_compute(&cluster, &main).await;
    execute_sql(&client, "CREATE DATABASE third TEMPLATE app").await;
}

#[tokio::test]
async fn empty_visibility_map_keeps_its_size_and_a_copy_tracks_statements() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    execute_sql(&client, "CREATE EXTENSION pg_stat_statements").await;
    let reader = main.connect_client().await;
    // This snapshot keeps VACUUM from setting a bit.
    execute_sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    let sql = "CREATE TABLE orders (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        INSERT INTO orders SELECT generate_series(1, 100)";
    execute_sql(&client, sql).await;
    execute_sql(&client, "VACUUM orders").await;
    execute_sql(&reader, "COMMIT").await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    assert_eq!(
        query_i64(&client, "SELECT pg_relation_size('orders', 'vm')").await,
        8192
    );

    execute_sql(&client, "CREATE DATABASE tracked TEMPLATE app").await;
    execute_sql(&client, "CREATE DATABASE untracked").await;
    let count_rows = "SET enable_seqscan = off; SELECT count(*) FROM orders";
    let copy = test_cluster::connect_client(&main.url.replace("/app", "/tracked")).await;
    assert_eq!(query_i64(&copy, count_rows).await, 100);
    let sql = "SELECT count(*) FROM pg_stat_statements WHERE query ~ 'FROM orders$'";
    assert_eq!(query_i64(&copy, sql).await, 1);
    let sql = "SELECT count(*) FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase WHERE datname = 'untracked'";
    assert_eq!(query_i64(&copy, sql).await, 0);

    execute_sql(&client, "VACUUM orders").await;
    execute_sql(&client, "DELETE FROM orders WHERE id = 1").await;
    let client = crash_compute(&cluster, &main).await;
    assert_eq!(query_i64(&client, count_rows).await, 99);
}

#[tokio::test]
async fn copy_that_is_cancelled_in_its_checkpoint_leaves_no_files() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    let observer =
        test_cluster::connect_client(&cluster.get_operator_url(&main, "postgres").await).await;
    let sql = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    let checkpointer = ProcessId::find(query_i64(&observer, sql).await as i32).unwrap();
    checkpointer.send_signal(Signal::STOP).unwrap();
    let cancellation = wait_until("the command waits for its checkpoint", async || {
        let sql = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'";
        !query_rows(&observer, sql).await.is_empty()
    });
    let command = "CREATE DATABASE second TEMPLATE app OID 50000";
    let (result, ()) = tokio::join!(client.batch_execute(command), cancellation);
    checkpointer.send_signal(Signal::CONT).unwrap();
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    execute_sql(&client, command).await;
}

#[tokio::test]
async fn copy_that_is_cancelled_in_a_read_leaves_its_template_readable() {
    let builder = TestCluster::builder().with_environment("BUNTING_SHARED_BUFFERS", "1MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    execute_sql(&client, "CREATE DATABASE source").await;
    // The earlier tables' pages replace those of `pg_tablespace`, which the error handler reads.
    let sql = "DO $$ BEGIN FOR number IN 1..100 LOOP
            EXECUTE format('CREATE TABLE filler_%s AS SELECT generate_series(1, 2000)', number);
        END LOOP; END $$;
        CREATE TABLE uncached WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 50000)";
    execute_sql(&connect_to_database(&main, "source").await, sql).await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    execute_sql(&client, "CREATE DATABASE first").await;
    let sql = "CREATE EXTENSION pg_prewarm;
        SELECT pg_prewarm(oid, 'read', fork) FROM pg_class, unnest('{main,fsm,vm}'::text[]) fork
        WHERE relname <> 'uncached' AND pg_relation_size(oid, fork) > 0";
    let operator_url = cluster.get_operator_url(&main, "source").await;
    execute_sql(&test_cluster::connect_client(&operator_url).await, sql).await;
    execute_sql(&client, "SET statement_timeout = '5s'").await;
    cluster.pause_node("page-1");
    let result = client
        .batch_execute("CREATE DATABASE second TEMPLATE source")
        .await;
    cluster.resume_node("page-1");
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    let source = connect_to_database(&main, "source").await;
    let read = tokio::time::timeout(
        Duration::from_secs(60),
        query_i64(&source, "SELECT count(*) FROM uncached"),
    );
    assert_eq!(read.await, Ok(50000));
}
