//! A page keeps the fields that WAL omits while an operation needs them. Each test
//! blocks the operation, and then lets the host evict all that it may.

use test_cluster::{query_i64, query_rows, wait_until};

use crate::*;

/// Eight times the shared buffers.
const FILLER_ROW_COUNT: u64 = 8 * PAYLOAD_ROWS_PER_MEBIBYTE;

async fn wait_for_wait_event(client: &Client, event: &str) {
    let sql = format!("SELECT count(*) FROM pg_stat_activity WHERE wait_event = '{event}'");
    wait_until(event, async || query_i64(client, &sql).await == 1).await;
}

/// Replaces every shared buffer, and waits until the host has evicted pages that were written later.
async fn evict_unpinned_pages(cluster: &TestCluster, client: &Client) {
    for table in ["first_filler", "second_filler"] {
        load_table(client, "", table, FILLER_ROW_COUNT).await;
        let sql = format!("SELECT pg_relation_size('{table}') / 8192");
        let page_count = query_i64(client, &sql).await as f64;
        let count_fetched_pages = || read_compute_metric(cluster, "pages_fetched_total");
        let expected_count = count_fetched_pages().await + page_count;
        wait_until("the table is fetched from the page node", async || {
            check_table(client, table, FILLER_ROW_COUNT).await;
            count_fetched_pages().await >= expected_count
        })
        .await;
    }
}

/// Without its token, the losing insertion fails with "attempted to kill a non-speculative tuple".
#[tokio::test]
async fn speculative_insertion_keeps_its_token() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    // The upsert calls `get_key` to look for a conflict, and again after it has inserted its tuple.
    let sql = "CREATE SEQUENCE call_count;
        CREATE FUNCTION get_key(id integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN
            IF nextval('call_count') = 2 THEN PERFORM pg_advisory_xact_lock(1); END IF;
            RETURN id;
        END $$;
        CREATE TABLE items (id integer, writer text);
        CREATE UNIQUE INDEX ON items (get_key(id));
        SELECT pg_advisory_lock(1)";
    execute_sql(&client, sql).await;
    let loser = main.connect_client().await;
    let upsert = "INSERT INTO items VALUES (1, 'loser') ON CONFLICT DO NOTHING";
    tokio::join!(execute_sql(&loser, upsert), async {
        wait_for_wait_event(&client, "advisory").await;
        execute_sql(&client, "INSERT INTO items VALUES (1, 'winner')").await;
        evict_unpinned_pages(&cluster, &client).await;
        execute_sql(&client, "SELECT pg_advisory_unlock(1)").await;
    });
    assert_eq!(query_rows(&client, "TABLE items").await, [["1", "winner"]]);
}

/// A split moves dead entries to a block that VACUUM has passed. Without the cycle ID, VACUUM leaves
/// them there, and an index-only scan returns deleted rows.
#[tokio::test]
async fn split_during_vacuum_keeps_its_cycle_id() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    let vacuum = "VACUUM (INDEX_CLEANUP on, TRUNCATE off) items";
    for sql in [
        "CREATE TABLE items (id integer) WITH (autovacuum_enabled = off);
         INSERT INTO items SELECT generate_series(10, 100000, 10);
         CREATE INDEX ON items (id) WITH (fillfactor = 100);
         DELETE FROM items WHERE id <= 30000",
        // The first blocks of the index become reusable once a later transaction has ended.
        vacuum,
        "SELECT pg_current_xact_id()",
        "SELECT pg_current_xact_id()",
        vacuum,
        "DELETE FROM items WHERE id > 70000 AND id % 20 = 0",
    ] {
        execute_sql(&client, sql).await;
    }
    let size_query = "SELECT pg_indexes_size('items')";
    let index_size = query_i64(&client, size_query).await;
    // An index-only scan keeps its leaf page pinned, which stops VACUUM at that block.
    let reader = main.connect_client().await;
    let sql = "SET enable_seqscan = off; SET enable_bitmapscan = off; BEGIN;
        DECLARE scan CURSOR FOR SELECT id FROM items WHERE id >= 50000 ORDER BY id; FETCH scan";
    execute_sql(&reader, sql).await;
    let vacuum_client = main.connect_client().await;
    tokio::join!(execute_sql(&vacuum_client, vacuum), async {
        wait_for_wait_event(&client, "BufferPin").await;
        let sql = "INSERT INTO items SELECT generate_series(80001, 80009)";
        execute_sql(&client, sql).await;
        evict_unpinned_pages(&cluster, &client).await;
        execute_sql(&reader, "COMMIT").await;
    });
    let size = query_i64(&client, size_query).await;
    assert_eq!(size, index_size, "the split must reuse a block");
    let sql = "SELECT count(*) FROM items WHERE id > 70000";
    assert_eq!(query_i64(&reader, sql).await, 1509);
}
