//! `UNLOGGED` is ignored by default. With `ephemeral`, every stop empties such relations.

use test_cluster::{get_postgres_program, query_i64, query_rows};

use crate::*;

pub const LIST_UNLOGGED: &str = "SELECT relname FROM pg_class WHERE relpersistence = 'u'";

/// Each statement has `UNLOGGED` once, and leaves one row in `$t` or one value drawn from `$t`.
const ROUTES: &[&str] = &[
    "CREATE UNLOGGED TABLE $t (id serial PRIMARY KEY, note text); INSERT INTO $t DEFAULT VALUES",
    "CREATE UNLOGGED TABLE $t (id int GENERATED ALWAYS AS IDENTITY); INSERT INTO $t DEFAULT VALUES",
    "CREATE UNLOGGED TABLE $t AS SELECT 1",
    "CREATE UNLOGGED TABLE $t AS SELECT 1 WITH NO DATA; INSERT INTO $t VALUES (1)",
    "SELECT 1 INTO UNLOGGED $t",
    "CREATE UNLOGGED SEQUENCE $t",
    "CREATE TABLE $t AS SELECT 1; ALTER TABLE $t ADD note text, SET UNLOGGED",
    "CREATE SEQUENCE $t; ALTER SEQUENCE $t SET UNLOGGED",
    "CREATE SCHEMA $t CREATE UNLOGGED TABLE items (id serial); CREATE VIEW $t AS TABLE $t.items;
     INSERT INTO $t.items DEFAULT VALUES",
    "CREATE SCHEMA $t CREATE UNLOGGED SEQUENCE ids; CREATE VIEW $t AS TABLE $t.ids",
    "CREATE TABLE $t (id int) PARTITION BY LIST (id);
     CREATE UNLOGGED TABLE $t_part PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (1)",
    "DO $$ BEGIN EXECUTE 'CREATE UNLOGGED TABLE $t AS SELECT 1'; END $$",
    "CREATE FUNCTION $t() RETURNS void LANGUAGE sql AS 'CREATE UNLOGGED TABLE $t AS SELECT 1';
     SELECT $t()",
    "PREPARE $t AS SELECT 1; CREATE UNLOGGED TABLE $t AS EXECUTE $t",
    "EXPLAIN ANALYZE CREATE UNLOGGED TABLE $t AS SELECT 1",
    "EXPLAIN ANALYZE SELECT 1 INTO UNLOGGED $t",
    "PREPARE $t AS SELECT 1; EXPLAIN ANALYZE CREATE UNLOGGED TABLE $t AS EXECUTE $t",
    "PREPARE $t AS SELECT 1 INTO UNLOGGED $t; EXPLAIN ANALYZE EXECUTE $t",
];

/// Returns how many notices say that `UNLOGGED` is ignored.
async fn count_notices(branch: &Branch, sql: &str) -> usize {
    let mut psql = tokio::process::Command::new(get_postgres_program("psql"));
    let output = psql.args(["-X", &branch.url, "-c", sql]).output();
    let output = output.await.unwrap();
    let messages = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{sql}: {messages}");
    messages.matches("NOTICE:  UNLOGGED is ignored").count()
}

#[tokio::test]
async fn every_route_creates_a_logged_relation_that_survives_a_crash_and_is_in_a_copy() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let settings = &cluster.run_command(&["tenant", "show", "shop"]).await["settings"];
    assert_eq!(settings["unlogged_tables"], "logged");
    for (index, route) in ROUTES.iter().enumerate() {
        let sql = route.replace("$t", &format!("route_{index}"));
        assert_eq!(count_notices(&main, &sql).await, 1, "{sql}");
    }
    let cached_plans = "CREATE FUNCTION create_tables() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            CREATE UNLOGGED TABLE first (); CREATE UNLOGGED TABLE second AS SELECT 1; END $$;
        SELECT create_tables(); DROP TABLE first, second; SELECT create_tables()";
    assert_eq!(count_notices(&main, cached_plans).await, 4);
    let silent = "SET client_min_messages = error; CREATE UNLOGGED TABLE silent ()";
    assert_eq!(count_notices(&main, silent).await, 0);

    let copy = cluster.create_branch(&main, "copy").await;
    let client = main.connect_client().await;
    assert_eq!(query_rows(&client, LIST_UNLOGGED).await, [[""; 0]; 0]);
    for client in [
        crash_compute(&cluster, &main).await,
        copy.connect_client().await,
    ] {
        for (index, route) in ROUTES.iter().enumerate() {
            let sql = format!("SELECT count(*) FROM route_{index}");
            assert_eq!(query_i64(&client, &sql).await, 1, "{route}");
        }
    }
}

#[tokio::test]
async fn ephemeral_relations_stay_out_of_the_log_and_every_stop_empties_them() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    // The running compute applies the setting.
    cluster.make_unlogged_ephemeral(&main).await;
    let settings = &cluster.run_command(&["tenant", "show", "shop"]).await["settings"];
    assert_eq!(settings["unlogged_tables"], "ephemeral");
    let sql = "CREATE UNLOGGED SEQUENCE ephemeral; CREATE SEQUENCE logged";
    assert_eq!(count_notices(&main, sql).await, 0);
    let row_count = 2 * get_budget_mebibytes() * PAYLOAD_ROWS_PER_MEBIBYTE;
    let lsn_query = "SELECT pg_current_wal_insert_lsn() - '0/0'";
    let start_lsn = query_i64(&client, lsn_query).await;
    load_table(&client, "UNLOGGED", "items", row_count).await;
    check_table(&client, "items", row_count).await;
    assert!(query_i64(&client, lsn_query).await - start_lsn < 1 << 20);

    let draw_values = "SELECT nextval('ephemeral'), nextval('logged')";
    assert_eq!(query_rows(&client, draw_values).await, [["1", "1"]]);
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    assert_eq!(query_rows(&client, draw_values).await, [["1", "2"]]);
    check_table(&client, "items", 0).await;
    let refill = "INSERT INTO items SELECT id, make_payload(id) FROM generate_series(1, 100) id";
    execute_sql(&client, refill).await;
    let copy = cluster.create_branch(&main, "copy").await;
    check_table(&copy.connect_client().await, "items", 0).await;
    check_table(&crash_compute(&cluster, &main).await, "items", 0).await;

    let arguments = ["tenant", "set", "shop", "--unlogged-tables", "logged"];
    cluster.run_command(&arguments).await;
    let sql = "CREATE UNLOGGED TABLE later ()";
    assert_eq!(count_notices(&main, sql).await, 1);
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    assert_eq!(query_rows(&client, LIST_UNLOGGED).await, [[""; 0]; 0]);
    execute_sql(&client, refill).await;
    check_table(&crash_compute(&cluster, &main).await, "items", 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_repeats_no_value_of_a_sequence_that_was_declared_unlogged() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    execute_sql(&client, "CREATE UNLOGGED SEQUENCE tickets").await;
    cluster.create_branch(&main, "copy").await;
    execute_sql(
        &client,
        "SELECT nextval('tickets') FROM generate_series(1, 100)",
    )
    .await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    let client = main.wait_for_connection().await;
    assert_eq!(
        query_text(&client, "SELECT nextval('tickets')").await,
        "101"
    );
}
