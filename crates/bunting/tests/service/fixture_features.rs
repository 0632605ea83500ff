//! The tenant `ledger` of a stored cluster, which uses the formats that are new in format version 3.

use serde_json::{Value, json};
use test_cluster::{Branch, TestCluster, query_text, wait_until};
use tokio_postgres::{Client, error::SqlState};

const SUMMARY: &str = "SELECT string_agg(entries::text, '' ORDER BY id) FROM entries";
const INITIAL_ROWS: &str = "(1,rent)(2,wages)";
const APPLICATION_NAME: &str = "migration";
const SINCE: &str = "--since=2020-01-01T00:00:00Z";

async fn run_line(cluster: &TestCluster, line: &str) -> Value {
    cluster.run_command(&Vec::from_iter(line.split(' '))).await
}

async fn get_branch(cluster: &TestCluster, name: &str) -> Branch {
    Branch::from(run_line(cluster, &format!("branch show ledger {name}")).await)
}

async fn wait_for_backup(cluster: &TestCluster, time: &str) {
    let time: jiff::Timestamp = time.parse().unwrap();
    wait_until("the backup is current", async || {
        let status = run_line(cluster, "backup status").await;
        let complete_until = status["complete_until"].as_str();
        complete_until.is_some_and(|text| text.parse::<jiff::Timestamp>().unwrap() > time)
    })
    .await;
}

/// Returns a session whose open transaction the caller must commit.
pub async fn write_features(cluster: &TestCluster) -> Client {
    let main = cluster.create_tenant("ledger").await;
    let settings = "tenant set ledger --logical-replication=true --allow-address=127.0.0.0/24";
    run_line(cluster, settings).await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    let sql = "CREATE UNLOGGED TABLE entries (id integer PRIMARY KEY, note text);
               INSERT INTO entries VALUES (1, 'rent'), (2, 'wages')";
    client.batch_execute(sql).await.unwrap();

    let snapshot = cluster.create_branch(&main, "month-end").await;
    run_line(cluster, "branch protect ledger month-end --read-only").await;
    run_line(cluster, "tenant hold ledger").await;

    for sql in [
        "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
        &format!("SET application_name = {APPLICATION_NAME}"),
        "ALTER TABLE entries DROP COLUMN note",
        "RESET application_name",
        "INSERT INTO entries VALUES (3)",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    cluster.stop_node("controller-1").await;
    let environment = [("BUNTING_PARK_AFTER", "1s")];
    cluster
        .start_node_with_environment("controller-1", &environment)
        .await;
    wait_until("the snapshot is parked", async || {
        cluster.show_branch(&snapshot).await["is_parked"] == true
    })
    .await;
    wait_for_backup(cluster, &query_text(&client, "SELECT now()").await).await;
    let sql = "BEGIN; INSERT INTO entries VALUES (4)";
    client.batch_execute(sql).await.unwrap();
    client
}

async fn check_snapshot(cluster: &TestCluster) {
    let snapshot = get_branch(cluster, "month-end").await;
    assert_eq!(cluster.show_branch(&snapshot).await["is_parked"], true);
    let client = snapshot.wait_for_connection().await;
    assert_eq!(query_text(&client, SUMMARY).await, INITIAL_ROWS);
    let error = client
        .batch_execute("DELETE FROM entries")
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    let deletion = ["branch", "delete", "ledger", "month-end"];
    let refusal = cluster.expect_failure(&deletion).await;
    assert!(refusal.get_message().contains("protected"), "{refusal:?}");
}

async fn check_slot_and_provenance(cluster: &TestCluster) {
    let client = get_branch(cluster, "main")
        .await
        .wait_for_connection()
        .await;
    let query = "SELECT string_agg(right(data, 1), ' ' ORDER BY lsn)
                 FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table %'";
    assert_eq!(query_text(&client, query).await, "3 4");
    let history = run_line(cluster, &format!("history ledger {SINCE}")).await;
    let event = &history["events"][0];
    assert_eq!(event["application_name"], APPLICATION_NAME, "{history}");
    cluster.apply_selection("ledger", &event["undo"]).await;
    let expected = format!("{INITIAL_ROWS}(3,)(4,)");
    assert_eq!(query_text(&client, SUMMARY).await, expected);
}

pub async fn check_features(cluster: &TestCluster) {
    let tenant = run_line(cluster, "tenant show ledger").await;
    let addresses = &tenant["settings"]["allowed_addresses"];
    assert_eq!(*addresses, json!(["127.0.0.0/24"]), "{tenant}");
    let audit = run_line(cluster, &format!("tenant audit ledger {SINCE}")).await;
    assert!(
        audit.to_string().contains("month-end/protection"),
        "{audit}"
    );
    check_snapshot(cluster).await;
    check_slot_and_provenance(cluster).await;
    run_line(cluster, "verify ledger").await;
}
