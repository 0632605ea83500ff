//! Only the shutdown checkpoint's writes are discarded, and no older version takes their place.

use test_cluster::query_i64;

use crate::*;

/// A GIN page whose right link is block 5911 has the special space of a sequence.
/// Splits that page between two suspensions. Returns a query that counts 101 new rows through the index.
async fn split_gin_page(cluster: &TestCluster) -> (Branch, String) {
    let (main, client) = create_tenant(cluster).await;
    // Ascending keys give the index the same layout in every run.
    let sql = "CREATE FUNCTION make_tags(id integer) RETURNS text[] IMMUTABLE
            RETURN ARRAY[lpad(id::text, 6, '0') || make_payload(id)];
        CREATE TABLE documents (id integer);
        CREATE INDEX tags ON documents USING gin (make_tags(id)) WITH (fastupdate = off);
        INSERT INTO documents SELECT generate_series(0, 250000, 10)";
    execute_sql(&client, sql).await;
    let operator = cluster.connect_as_operator(&main).await;
    let sql = "CREATE EXTENSION pageinspect;
        CREATE VIEW left_siblings AS SELECT page
            FROM generate_series(1, 5910) block, get_raw_page('tags', block) page
            WHERE (gin_page_opaque_info(page)).rightlink = 5911;
        SELECT substring(encode(page, 'escape') FROM '([0-9]{6})(?:[0-9a-f]{240}){4}\\\\') FROM left_siblings";
    let id = query_i64(&operator, sql).await;
    cluster.suspend_compute(&main).await;

    let insertion = format!("INSERT INTO documents SELECT generate_series({id} - 50, {id} + 50)");
    execute_sql(&main.connect_client().await, &insertion).await;
    let operator = cluster.connect_as_operator(&main).await;
    let sibling_count = query_i64(&operator, "SELECT count(*) FROM left_siblings").await;
    assert_eq!(sibling_count, 0, "the page must have split");
    cluster.suspend_compute(&main).await;
    let sql = format!(
        "SET enable_seqscan = off; SET jit = off;
        SELECT count(*) FROM generate_series({id} - 50, {id} + 50) expected
        WHERE EXISTS (SELECT FROM documents WHERE make_tags(id) @> make_tags(expected))"
    );
    (main, sql)
}

#[tokio::test]
async fn gin_page_that_resembles_a_sequence_is_current_after_a_suspension() {
    let cluster = TestCluster::start().await;
    let (main, sql) = split_gin_page(&cluster).await;
    assert_eq!(query_i64(&main.connect_client().await, &sql).await, 101);
}

#[tokio::test]
async fn checkpoint_keeps_its_writes_with_exit_on_error() {
    let builder = configure_small_computes()
        .with_environment("BUNTING_POSTGRES_SETTINGS", "exit_on_error=on");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    load_table(&client, "", "items", 100).await;
    execute_sql(&cluster.connect_as_operator(&main).await, "CHECKPOINT").await;
    // This replaces every shared buffer.
    let sql = "CREATE UNLOGGED TABLE filler (id bigint, payload text);
        INSERT INTO filler SELECT id, make_payload(id) FROM generate_series(1, 20000) id";
    execute_sql(&client, sql).await;
    check_table(&client, "filler", 20000).await;
    check_table(&client, "items", 100).await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    check_table(&client, "items", 100).await;
}
