//! A tenant can find a slow query, and load data without triggers.

use futures::StreamExt;
use test_cluster::{TestCluster, connect_client, get_current_time, query_i64, query_text};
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
