//! An import copies each value exactly, or refuses the source.

use test_cluster::{TestCluster, query_text};

use crate::import::{expect_equal_results, expect_refusal, run_import, start_source};

#[tokio::test]
async fn keeps_default_settings_and_omits_the_reserved_column_option() {
    let (source, url) = start_source(
        "CREATE FUNCTION get_words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector($1); END';
         CREATE TABLE products (
           id int, name text, words tsvector GENERATED ALWAYS AS (get_words(name)) STORED,
           \"it's\" text DEFAULT '; ALTER TABLE products ALTER id SET (pg_attver=1);');
         UPDATE pg_attribute SET attoptions = CASE attname WHEN 'id' THEN '{pg_attver=7,n_distinct=5}' ELSE '{pg_attver=7}' END::text[]
         WHERE attrelid = 'products'::regclass AND attnum > 0",
    );
    let path = source.get_data_directory().join("postgresql.conf");
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(
        path,
        settings.replace("\ndefault_text_search_config", "\n#"),
    )
    .unwrap();
    source.stop();
    source.start();
    source.run_sql(
        "\\c source
         INSERT INTO products VALUES (1, 'running shoes');
         CREATE MATERIALIZED VIEW shoes AS SELECT to_tsvector(name) FROM products",
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let queries = [
        "SHOW default_text_search_config",
        "SELECT products FROM products",
        "TABLE shoes",
        "INSERT INTO products VALUES (2, 'walking') RETURNING products",
    ];
    expect_equal_results(&source, &client, &queries).await;
    let query = "SELECT attname FROM pg_attribute WHERE 'n_distinct=5' = ANY (attoptions)";
    assert_eq!(query_text(&client, query).await, "id");
}

#[tokio::test]
async fn refuses_truncated_names_and_a_standby_with_unlogged_tables() {
    let (source, url) = start_source(
        "CREATE DOMAIN label AS name; CREATE TYPE tag AS (id int, labels label[]); CREATE TYPE labelrange AS RANGE (subtype = name);
         CREATE UNLOGGED TABLE items AS SELECT long::name, left(long, 31)::name AS short, ARRAY[(1, ARRAY[long])::tag] AS tags,
           labelmultirange(labelrange('a', long::name)) AS ranges FROM repeat('é', 32) long;
         SELECT format('CREATE TABLE %I ()', long) FROM items \\gexec",
    );
    let cluster = TestCluster::start().await;
    let expected = [
        "pg_catalog.pg_class.relname",
        "public.items.long, public.items.ranges, public.items.tags exceed 63 bytes",
    ];
    expect_refusal(&cluster, &["--from", &url], &expected).await;

    source.stop();
    std::fs::write(source.get_data_directory().join("standby.signal"), "").unwrap();
    source.start();
    let expected = "standby, which lacks the contents of the unlogged relations public.items;";
    expect_refusal(&cluster, &["--from", &url], &[expected]).await;
}

#[tokio::test]
async fn imports_a_materialized_view_that_depends_on_a_primary_key() {
    let (source, url) = start_source(
        "CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a');
         CREATE MATERIALIZED VIEW names AS SELECT name FROM customers;
         CREATE MATERIALIZED VIEW totals AS SELECT id, name, count(*) FROM customers GROUP BY id;
         CREATE VIEW current_totals AS SELECT id, name, count(*) FROM customers GROUP BY id",
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let query = "SELECT (names, totals, current_totals) FROM names, totals, current_totals";
    expect_equal_results(&source, &client, &[query]).await;
}
