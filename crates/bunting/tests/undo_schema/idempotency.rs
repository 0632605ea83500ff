//! An undo with an `Idempotency-Key` commits at most once.

use crate::{run_target_commits, run_transactions};
use serde_json::{Value, json};
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
async fn a_repetition_with_the_same_key_changes_nothing_and_returns_the_first_changes() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)
        INSERT INTO users SELECT id, id FROM generate_series(1, 100) id";
    run_transactions(&main, schema).await;
    let [.., since, _, until] = &run_target_commits(&main, "DELETE FROM users").await[..] else {
        unreachable!()
    };
    run_transactions(&main, "INSERT INTO users VALUES (101, '7')").await;
    let send_undo = async |key: &str, mode: &str| {
        let body = json!({"since": since, "until": until, "mode": mode, "skip_conflicts": true});
        let request = cluster.build_api_request("POST", "/v1/tenants/shop/undo");
        let response = request.header("idempotency-key", key).json(&body).send();
        let lines = response.await.unwrap().text().await.unwrap();
        let entry: Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
        assert_eq!(entry["result"]["commit_count"], 1, "{lines}");
        entry["result"]["tables"][0]["inserted"].clone()
    };
    // This creates the ledger, whose lock lets both requests start before either commits.
    send_undo("first", "sql").await;
    let client = main.connect_client().await;
    query_rows(
        &client,
        "BEGIN; LOCK information_schema.bunting_undo IN SHARE MODE",
    )
    .await;
    let release_lock = async {
        let query = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("both undos wait", async || {
            query_i64(&client, query).await == 2
        })
        .await;
        query_rows(&client, "COMMIT").await;
    };
    let results = tokio::join!(
        send_undo("first", "apply"),
        send_undo("first", "apply"),
        release_lock
    );
    assert_eq!(results, (json!(99), json!(99), ()));

    query_rows(&client, "DELETE FROM users WHERE id = 101").await;
    assert_eq!(send_undo("first", "apply").await, 99);
    assert_eq!(query_i64(&client, "SELECT count(*) FROM users").await, 99);
    assert_eq!(send_undo("second", "apply").await, 1);
    assert_eq!(query_i64(&client, "SELECT count(*) FROM users").await, 100);

    let copy = cluster.restore_branch(&main, until).await;
    cluster
        .run_command(&["branch", "promote", "shop", &copy.name])
        .await;
    assert_eq!(send_undo("first", "apply").await, 99);
    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM users").await, 0);
}
