//! A tenant can find a slow query, and load data without triggers.

use futures::StreamExt;
use test_cluster::{
    TestCluster, connect_client, get_current_time, query_i64, query_text, wait_until,
};
use tokio_postgres::{AsyncMessage, NoTls};

use crate::get_error_message;

const SETTINGS: [&str; 4] = [
    "log_min_duration_statement = 0",
    "auto_explain.log_min_duration = 0",
    "auto_explain.log_analyze = on",
    "session_replication_role = replica",
];

#[tokio::test]
async fn owner_uses_statement_statistics_plans_and_the_replica_role() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    assert_eq!(query_text(&owner, "SHOW compute_query_id").await, "off");
    let setup = "CREATE EXTENSION pg_stat_statements VERSION '1.8'; ALTER EXTENSION pg_stat_statements UPDATE;
        CREATE ROLE web LOGIN PASSWORD 'secret';
        CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY REFERENCES orders);
        INSERT INTO orders VALUES (1), (2); INSERT INTO lines TABLE orders; SELECT pg_stat_statements_reset()";
    owner.batch_execute(setup).await.unwrap();
    for client in [&owner, &main.connect_client().await] {
        query_i64(client, "SELECT max(id) FROM orders").await;
    }
    let sql = "SELECT calls FROM pg_stat_statements WHERE query = 'SELECT max(id) FROM orders'";
    assert_eq!(query_i64(&owner, sql).await, 2);

    let web = connect_client(&main.format_role_url("web", "secret")).await;
    for setting in SETTINGS {
        let (set, (name, _)) = (format!("SET {setting}"), setting.split_once(' ').unwrap());
        assert!(
            get_error_message(&web, &set)
                .await
                .contains("permission denied")
        );
        let grant =
            format!("{set}; ALTER DATABASE app {set}; GRANT SET ON PARAMETER {name} TO web");
        owner.batch_execute(&grant).await.unwrap();
        web.batch_execute(&set).await.unwrap();
    }
    let (client, mut connection) = tokio_postgres::connect(&main.url, NoTls).await.unwrap();
    let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
    let sql = "SET auto_explain.log_level = notice; TABLE orders";
    tokio::spawn(async move { client.batch_execute(sql).await });
    let Some(Ok(AsyncMessage::Notice(notice))) = messages.next().await else {
        panic!("expected the plan as a notice");
    };
    assert!(notice.message().contains("Seq Scan on orders"), "{notice}");

    // These sessions and the database's default skip foreign keys. An undo still checks them.
    let since = format!("--since={}", get_current_time());
    owner
        .batch_execute("DELETE FROM orders; DELETE FROM lines")
        .await
        .unwrap();
    let arguments = [
        "undo",
        "shop",
        &since,
        "--until=now",
        "--apply",
        "--table=lines",
    ];
    assert_eq!(
        cluster.expect_failure(&arguments).await.get_code(),
        "conflict"
    );
    cluster.run_command(&arguments[..5]).await;
    assert_eq!(
        query_i64(&owner, "SELECT count(*) FROM orders JOIN lines USING (id)").await,
        2
    );
    owner
        .batch_execute("DROP EXTENSION pg_stat_statements")
        .await
        .unwrap();
}

#[tokio::test]
async fn owner_uses_the_usual_extensions_and_settings_of_an_administrator() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    let setup = "CREATE EXTENSION earthdistance CASCADE; CREATE EXTENSION moddatetime; CREATE EXTENSION amcheck;
        CREATE EXTENSION pgstattuple VERSION '1.4'; ALTER EXTENSION pgstattuple UPDATE;
        CREATE EXTENSION pg_prewarm VERSION '1.1'; ALTER EXTENSION pg_prewarm UPDATE;
        CREATE TABLE shops (id int PRIMARY KEY, changed_at timestamptz); INSERT INTO shops SELECT generate_series(1, 1000);
        CREATE TRIGGER touch BEFORE UPDATE ON shops FOR EACH ROW EXECUTE FUNCTION moddatetime(changed_at);
        UPDATE shops SET id = 0 WHERE id = 1; CREATE ROLE web LOGIN PASSWORD 'secret';
        ALTER DATABASE app SET log_lock_waits = on; ALTER ROLE web SET log_temp_files = 0; ALTER DATABASE app SET track_io_timing = on";
    owner.batch_execute(setup).await.unwrap();
    let owner = cluster
        .create_branch(&main, "copy")
        .await
        .connect_client()
        .await;
    for (sql, expected) in [
        (
            "SELECT sum(pg_prewarm('shops', mode)) FROM unnest('{prefetch,read,buffer}'::text[]) mode",
            "15",
        ),
        (
            "SELECT round(earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1)) / 1000)",
            "111",
        ),
        ("SELECT count(changed_at) FROM shops", "1"),
        ("SELECT tuple_count FROM pgstattuple('shops')", "1000"),
        (
            "SELECT count(*) FROM verify_heapam('shops'), bt_index_check('shops_pkey', true)",
            "0",
        ),
        (
            "SELECT count(*) FROM bt_index_parent_check('shops_pkey', true)",
            "1",
        ),
        (
            "SELECT current_setting('log_lock_waits') || current_setting('track_io_timing')",
            "onon",
        ),
    ] {
        assert_eq!(query_text(&owner, sql).await, expected, "{sql}");
    }
    let web = connect_client(&main.format_role_url("web", "secret")).await;
    assert_eq!(query_text(&web, "SHOW log_temp_files").await, "0");
    for (client, sql) in [
        (&owner, "SELECT autoprewarm_start_worker()"),
        (&owner, "SELECT autoprewarm_dump_now()"),
        (&web, "SELECT pgstattuple('shops')"),
        (&web, "SELECT verify_heapam('shops')"),
    ] {
        let message = get_error_message(client, sql).await;
        assert!(message.contains("permission denied"), "{sql}: {message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statistics_survive_a_suspension_and_log_lines_name_their_session() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    for sql in [
        "CREATE EXTENSION pg_stat_statements",
        "CREATE ROLE web PASSWORD 'hunter2'",
        "SET application_name = 'o''brien, inc'; SET log_min_duration_statement = 0",
        "SELECT pg_sleep(0.5), 'private'",
    ] {
        owner.batch_execute(sql).await.unwrap();
    }
    let expected = "] user=owner,db=app,app=o'brien_ inc LOG:  duration: ";
    wait_until("the slow statement is logged", async || {
        let log = cluster
            .run_command(&["compute", "logs", "shop", "main"])
            .await;
        assert!(!log.to_string().contains("private"), "{log}");
        let mut lines = log["lines"]
            .as_array()
            .unwrap()
            .iter()
            .map(|line| line["text"].as_str().unwrap());
        lines.any(|line| line.contains(expected) && line.contains("pg_sleep"))
    })
    .await;

    let command = ["compute", "statistics", "shop", "main"];
    cluster.suspend_compute(&main).await;
    let statistics = cluster.run_command(&command).await;
    assert!(
        statistics["compute"].is_null() && statistics["logical_bytes"].is_u64(),
        "{statistics}"
    );
    let owner = main.connect_client().await;
    let commit_repeatedly = async {
        loop {
            query_text(&owner, "SELECT pg_current_xact_id()").await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let statistics = tokio::select! {
        mut statistics = cluster.run_command(&command) => statistics["compute"].take(),
        never = commit_repeatedly => never,
    };
    assert_eq!(
        statistics["statements"][0]["query"],
        "SELECT pg_sleep($1), $2"
    );
    assert!(
        statistics["commit_latency_ms"].as_f64() > Some(0.0),
        "{statistics}"
    );
    let sql = "SELECT query FROM pg_stat_statements WHERE query LIKE 'CREATE ROLE%'";
    assert_eq!(
        query_text(&owner, sql).await,
        "CREATE ROLE web PASSWORD ?????????"
    );
}
