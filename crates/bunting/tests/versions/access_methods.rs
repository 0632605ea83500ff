//! The page service reproduces the pages of every access method, in a copy of a database and in an init fork.

use test_cluster::{Branch, MajorVersion::V18, TestCluster, connect_client, query_rows};

use crate::execute_sql;

const SCHEMA: &str = "
    CREATE EXTENSION vector; CREATE EXTENSION postgis; CREATE EXTENSION bloom; CREATE EXTENSION pageinspect;
    CREATE TABLE items (id serial PRIMARY KEY, tags integer[], embedding vector(2), location geometry);
    CREATE PROCEDURE add_items() LANGUAGE sql AS $$
        INSERT INTO items (tags, embedding, location)
        SELECT ARRAY[0, n], ARRAY[sin(n), cos(n)], st_point(n % 97, n % 89) FROM generate_series(1, 1500) n $$;
    CALL add_items();
    CREATE INDEX ON items USING hash (id);
    CREATE INDEX ON items USING bloom (id);
    CREATE INDEX ON items USING gin (tags);
    CREATE INDEX ON items USING gist (location);
    CREATE INDEX ON items USING spgist (location);
    CREATE INDEX ON items USING brin (id, location) WITH (pages_per_range = 1);
    CREATE INDEX ON items USING hnsw (embedding vector_l2_ops) WITH (m = 4, ef_construction = 8);
    CREATE INDEX ON items USING ivfflat (embedding) WITH (lists = 4);
    CALL add_items();
    DELETE FROM items WHERE id BETWEEN 200 AND 1400";

/// Covers each byte after the page's LSN. A page with items may have removed ones between `lower` and
/// `upper`, whereas the maps of a table and of a BRIN index have their content there.
const PAGE_DIGESTS: &str = "
    SELECT relname, fork, md5(string_agg(
        CASE WHEN fork = 'main' AND amname IN ('heap', 'btree', 'hash', 'gin', 'gist', 'spgist') AND lower > 0
        THEN substr(page, 9, lower - 8) || substr(page, upper + 1) ELSE substr(page, 9) END, '' ORDER BY block))
    FROM pg_class LEFT JOIN pg_am ON pg_am.oid = relam, unnest('{main,vm}'::text[]) fork,
        generate_series(0, pg_relation_size(pg_class.oid, fork) / 8192 - 1) block,
        get_raw_page(relname, fork, block) page, page_header(page)
    WHERE relname LIKE 'items%' GROUP BY 1, 2 ORDER BY 1, 2";

#[tokio::test]
async fn copied_pages_are_identical_after_a_move_and_in_a_branch() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts=2"]);
    let cluster = builder.with_postgres_versions(&[V18]).start().await;
    let main = cluster.create_tenant("shop").await;
    let operator = cluster.connect_as_operator(&main).await;
    for sql in [
        SCHEMA,
        "ALTER TABLE items SET (autovacuum_enabled = off)",
        "VACUUM FREEZE items",
        "CREATE DATABASE second TEMPLATE app",
    ] {
        execute_sql(&operator, sql).await;
    }
    let read_digests = async |branch: &Branch| {
        let _client = branch.wait_for_connection().await;
        let operator = connect_client(&cluster.get_operator_url(branch, "second").await).await;
        query_rows(&operator, PAGE_DIGESTS).await
    };
    let expected = read_digests(&main).await;
    assert_eq!(expected.len(), 12, "{expected:?}");
    cluster
        .run_command(&["compute", "move", "shop", "main"])
        .await;
    assert_eq!(read_digests(&main).await, expected, "after a move");
    let copy = cluster.create_branch(&main, "copy").await;
    assert_eq!(read_digests(&copy).await, expected, "in a branch");
}

#[tokio::test]
async fn init_forks_are_identical_in_a_branch() {
    let builder = TestCluster::builder().with_postgres_versions(&[V18]);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.make_unlogged_ephemeral(&main).await;
    let operator = cluster.connect_as_operator(&main).await;
    execute_sql(&operator, &SCHEMA.replace("TABLE", "UNLOGGED TABLE")).await;
    let query = PAGE_DIGESTS.replace("main,vm", "init");
    let expected = query_rows(&operator, &query).await;
    assert_eq!(expected.len(), 10, "{expected:?}");
    let copy = cluster.create_branch(&main, "copy").await;
    let operator = cluster.connect_as_operator(&copy).await;
    assert_eq!(query_rows(&operator, &query).await, expected);
    execute_sql(&operator, "CALL add_items()").await;
}
