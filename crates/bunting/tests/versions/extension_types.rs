//! The types and indexes of pgvector and PostGIS under eviction, redo, restore, undo, diff and import.

use test_cluster::{
    Branch, Client, MajorVersion::V18, TestCluster, get_current_time, query_i64, query_rows,
    query_text,
};

use crate::execute_sql;

const SCHEMA: &str = "
    CREATE EXTENSION vector; CREATE EXTENSION postgis;
    INSERT INTO spatial_ref_sys SELECT 990001, 'custom', 1, srtext, proj4text FROM spatial_ref_sys WHERE srid = 3857;
    CREATE TABLE sites (id int PRIMARY KEY, embedding vector(3), compact halfvec(3), sparse sparsevec(3),
        location geometry(Point, 4326), area geometry, region geometry, earth geography);
    CREATE FUNCTION make_site(id int, seed int) RETURNS sites RETURN (
        SELECT (id, v, v, v, p, st_buffer(p, 0.1, 2), p, p)::sites
        FROM CAST(ARRAY[sin(seed), cos(seed * 0.37), seed % 101 / 50.0] AS vector) v,
            st_point(80 * sin(seed), 80 * cos(seed * 0.37), 4326) p);
    INSERT INTO sites SELECT site.* FROM generate_series(1, 1500) n, make_site(n, n) site;
    CREATE TABLE keyless AS SELECT embedding, area FROM sites WHERE id <= 20";

/// Each index, and the end of a query that uses it.
const INDEXES: [(&str, &str); 7] = [
    (
        "hnsw (embedding vector_l2_ops)",
        "ORDER BY embedding <-> '[0.3,0.1,1]' LIMIT 5",
    ),
    (
        "hnsw (sparse sparsevec_l2_ops)",
        "ORDER BY sparse <-> '{1:0.3,3:1}/3' LIMIT 5",
    ),
    (
        "ivfflat (compact halfvec_l2_ops) WITH (lists = 10)",
        "ORDER BY compact <-> '[0.3,0.1,1]' LIMIT 5",
    ),
    (
        "gist (location)",
        "WHERE location && st_makeenvelope(0, 0, 70, 70, 4326)",
    ),
    (
        "spgist (area)",
        "WHERE st_intersects(area, st_makeenvelope(0, 0, 70, 70, 4326))",
    ),
    (
        "brin (region) WITH (pages_per_range = 2)",
        "WHERE region && st_makeenvelope(0, 0, 70, 70, 4326)",
    ),
    (
        "gist (earth)",
        "WHERE st_dwithin(earth, 'POINT(10 10)', 3e6)",
    ),
];

const CHANGES: [&str; 4] = [
    "DELETE FROM sites WHERE id % 3 = 0",
    "VACUUM sites",
    "INSERT INTO sites SELECT site.* FROM generate_series(1501, 2200) n, make_site(n, n) site",
    "UPDATE sites SET (id, embedding, compact, sparse, location, area, region, earth) =
        (SELECT * FROM make_site(id, id + 5000)) WHERE id % 10 = 0",
];

const DIGEST: &str = "SELECT md5(string_agg(row, '' ORDER BY row)) FROM (
    SELECT (id, embedding, compact, sparse, location, area, region, earth)::text FROM sites
    UNION ALL SELECT (embedding, area)::text FROM keyless
    UNION ALL SELECT st_astext(st_transform(st_point(1, 1, 4326), 990001))) rows (row)";

/// Compares the rows with `expected_digest`, and each index's answer with that of a table scan.
async fn check_contents(client: &Client, expected_digest: &str) {
    assert_eq!(query_text(client, DIGEST).await, expected_digest);
    for (number, (_, clause)) in INDEXES.iter().enumerate() {
        let query = format!("SELECT * FROM (SELECT id FROM sites {clause} OFFSET 0) ORDER BY 1");
        let scan =
            format!("SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; {query}");
        let expected = query_rows(client, &scan).await;
        assert!(expected.len() >= 5, "{query}");
        let settings = "SET LOCAL enable_seqscan = off; SET LOCAL ivfflat.probes = 10; SET LOCAL hnsw.ef_search = 400";
        let plan = query_rows(client, &format!("{settings}; EXPLAIN {query}"))
            .await
            .concat()
            .concat();
        assert!(plan.contains(&format!("index_{number}")), "{plan}");
        assert_eq!(
            query_rows(client, &format!("{settings}; {query}")).await,
            expected,
            "{query}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn vectors_and_geometries_survive_every_kind_of_copy() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .with_environment("BUNTING_SHARED_BUFFERS", "4MiB")
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    execute_sql(&client, SCHEMA).await;
    for (number, (index, _)) in INDEXES.iter().enumerate() {
        execute_sql(
            &client,
            &format!("CREATE INDEX index_{number} ON sites USING {index}"),
        )
        .await;
    }
    for sql in CHANGES {
        execute_sql(&client, sql).await;
    }
    let (digest, time) = (query_text(&client, DIGEST).await, get_current_time());
    // This table is larger than the shared buffers, so its index scan evicts the indexes' pages.
    let sql =
        "SET LOCAL enable_seqscan = off; SELECT count(srtext) FROM spatial_ref_sys WHERE srid > 0";
    assert!(query_i64(&client, sql).await > 8000);
    check_contents(&client, &digest).await;

    let damage = "DELETE FROM sites WHERE id < 300; DELETE FROM keyless WHERE st_xmin(area) > 0;
        UPDATE sites SET embedding = '[0,0,0]', area = st_reverse(area) WHERE id > 2000";
    execute_sql(&client, damage).await;
    let (at, since) = (format!("--at={time}"), format!("--since={time}"));
    let copy = Branch::from(
        cluster
            .run_command(&["restore", "shop", &at, "--name=copy"])
            .await,
    );
    check_contents(&copy.connect_client().await, &digest).await;
    let count_differing_tables = async || {
        let diff = cluster
            .run_command(&["diff", "shop", "copy", "main", "--table=sites"])
            .await;
        let tables = diff["summary"]["tables"].as_array().unwrap().iter();
        tables
            .filter(|table| {
                ["missing_row_count", "changed_row_count", "added_row_count"]
                    .iter()
                    .any(|kind| table[kind] != 0)
            })
            .count()
    };
    assert_eq!(count_differing_tables().await, 1);
    cluster
        .run_command(&["undo", "shop", &since, "--until=now", "--apply"])
        .await;
    assert_eq!(count_differing_tables().await, 0);
    for damage in [
        "ALTER TABLE sites DROP earth",
        "DROP EXTENSION vector CASCADE",
        "DROP EXTENSION postgis CASCADE",
        "CREATE EXTENSION pg_stat_statements",
    ] {
        execute_sql(&client, "DROP FUNCTION IF EXISTS make_site").await;
        let since = format!("--since={}", get_current_time());
        execute_sql(&client, damage).await;
        cluster
            .run_command(&["undo", "shop", &since, "--until=now", "--apply"])
            .await;
    }

    cluster
        .run_command(&["compute", "restart", "shop", "main", "--kill"])
        .await;
    check_contents(&main.wait_for_connection().await, &digest).await;
    let imported = cluster
        .run_command(&["tenant", "import", "imported", "--from", &main.url])
        .await;
    check_contents(&Branch::from(imported).connect_client().await, &digest).await;
}
