//! Fetched pages carry hint bits, and none claims more than the branch's own log.

use test_cluster::{query_i64, wait_until};

use crate::*;

/// Lists, for each tuple in the first page of `items`, the hints for `xmin` and `xmax`:
/// `C` for committed, `I` for invalid, `F` for frozen and `-` for none.
const LIST_HINTS: &str = "
    SELECT string_agg(substr('-CIF', (t_infomask >> 8 & 3) + 1, 1)
                   || substr('-CI?', (t_infomask >> 10 & 3) + 1, 1), ' ' ORDER BY lp)
    FROM heap_page_items(get_raw_page('items', 0))";

/// A single-page read does not wait for statuses, so this reads the pages of `filler`, in
/// descending order to avoid readahead, until one has hints. Both tables share one `pg_xact` page.
async fn read_fetched_hints(cluster: &TestCluster, branch: &Branch) -> String {
    let operator = cluster.connect_as_operator(branch).await;
    let mut blocks = (0..200).rev();
    wait_until("a fetched page has hint bits", async || {
        let block = blocks.next().expect("no page of filler had hint bits");
        let sql = format!(
            "SELECT min(t_infomask & 256) FROM heap_page_items(get_raw_page('filler', {block}))"
        );
        query_i64(&operator, &sql).await != 0
    })
    .await;
    query_text(&operator, LIST_HINTS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn hints_follow_the_log_of_each_branch_on_every_shard() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    let operator = cluster.connect_as_operator(&main).await;
    execute_sql(&operator, "CREATE EXTENSION pageinspect").await;
    let (locker, open) = (main.connect_client().await, main.connect_client().await);
    let steps = [
        (
            &client,
            "CREATE TABLE filler WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 50000)",
        ),
        (
            &client,
            "CREATE TABLE items (id int PRIMARY KEY, value int) WITH (autovacuum_enabled = off)",
        ),
        (&client, "INSERT INTO items SELECT generate_series(1, 6)"),
        (&client, "DELETE FROM items WHERE id = 2"),
        (&client, "BEGIN; DELETE FROM items WHERE id = 3; ROLLBACK"),
        (&client, "SELECT FROM items WHERE id = 4 FOR UPDATE"),
        (
            &locker,
            "BEGIN; SELECT FROM items WHERE id = 5 FOR KEY SHARE",
        ),
        (&client, "UPDATE items SET value = 1 WHERE id = 5"),
        (&locker, "COMMIT"),
        (
            &client,
            "BEGIN; SAVEPOINT first; INSERT INTO items VALUES (8); RELEASE first",
        ),
        (
            &client,
            "SAVEPOINT second; INSERT INTO items VALUES (9); ROLLBACK TO second; COMMIT",
        ),
        (&open, "BEGIN; DELETE FROM items WHERE id = 6"),
        (
            &open,
            "SAVEPOINT first; INSERT INTO items VALUES (10); RELEASE first",
        ),
        (&client, "INSERT INTO items VALUES (11)"),
    ];
    for (session, sql) in steps {
        execute_sql(session, sql).await;
    }
    let before = cluster.create_branch(&main, "before").await;
    execute_sql(&open, "COMMIT").await;
    let after = cluster.create_branch(&main, "after").await;
    let cases = [
        (
            &after,
            "CI CC CI C- C- CC C- CI II CI CI",
            "1,3,4,5,8,10,11",
        ),
        (
            &before,
            "CI CC CI C- C- C- C- CI II -I CI",
            "1,3,4,5,6,8,11",
        ),
    ];
    // With eight shards, `items` or `filler` is on another shard than `pg_xact`.
    for shard_count in [None, Some("8")] {
        if let Some(count) = shard_count {
            cluster
                .run_command(&["tenant", "split", "shop", "--shards", count])
                .await;
        }
        for (branch, expected_hints, expected_ids) in cases {
            branch.connect_client().await;
            let client = crash_compute(&cluster, branch).await;
            let hints = read_fetched_hints(&cluster, branch).await;
            assert_eq!(hints, expected_hints, "{} {shard_count:?}", branch.name);
            let sql = "SELECT string_agg(id::text, ',' ORDER BY id) FROM items";
            assert_eq!(query_text(&client, sql).await, expected_ids);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn chunks_of_a_rolled_back_value_get_no_hint() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    let operator = cluster.connect_as_operator(&main).await;
    execute_sql(&operator, "CREATE EXTENSION pageinspect").await;
    for sql in [
        "CREATE TABLE filler WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 50000)",
        "CREATE TABLE items (body text) WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off)",
        "ALTER TABLE items ALTER body SET STORAGE EXTERNAL",
        "BEGIN; INSERT INTO items VALUES (repeat('x', 3000)); ROLLBACK",
        "INSERT INTO items VALUES (repeat('y', 3000))",
    ] {
        execute_sql(&client, sql).await;
    }
    crash_compute(&cluster, &main).await;
    assert_eq!(read_fetched_hints(&cluster, &main).await, "II CI");

    // A function that holds the first value can read it only while its chunks lack the hint `I`.
    let operator = cluster.connect_as_operator(&main).await;
    let toast_table =
        "(SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'items')";
    let sql = LIST_HINTS.replace("'items'", toast_table);
    assert_eq!(query_text(&operator, &sql).await, "-I -I CI CI");
}
