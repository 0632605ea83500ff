//! What the earlier release has logged and recorded, and what its controller reads during an upgrade.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{
    Branch, TestCluster, get_binary_path, get_earlier_binary_path, get_previous_binary_path,
    query_rows,
};

async fn read_rows(branch: &Branch, query: &str) -> String {
    let rows = query_rows(&branch.wait_for_connection().await, query).await;
    Vec::from_iter(rows.iter().map(|row| row.join("|"))).join(" ")
}

#[tokio::test]
async fn a_conversion_without_provenance_is_refused_until_set_states_it() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(
        &main,
        "CREATE TABLE t AS SELECT generate_series(1, 2) AS id",
    )
    .await;
    let undo = run_target_commits(&main, "DELETE FROM t WHERE id = 1").await;
    let migration = "ALTER TABLE t ADD rate int DEFAULT 30
        ALTER TABLE t ALTER rate TYPE bigint
        ALTER TABLE t ADD unconverted int DEFAULT 7";
    run_transactions(&main, migration).await;
    cluster.upgrade_all_nodes().await;

    let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
    assert_eq!(failure.get_code(), "irreversible", "{failure:?}");
    let advice = "with --set 'rate=SQL', where";
    assert!(failure.get_message().contains(advice), "{failure:?}");
    let flags = ["--apply", "--set=rate=30"];
    run_undo(&cluster, &undo, &flags).await.unwrap();
    assert_eq!(
        read_rows(&main, "TABLE t ORDER BY 1").await,
        "1|30|7 2|30|7"
    );
}

/// The tables have no key, so only the ledger keeps a repetition from restoring their rows again.
#[tokio::test]
async fn each_controller_of_an_upgrade_reads_the_entries_of_the_other() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    let binaries = [get_earlier_binary_path(), get_binary_path()];
    for (writer, table) in ["a", "b"].into_iter().enumerate() {
        let creation = format!(
            "CREATE TABLE {table} AS SELECT n AS id, n * 10 AS amount FROM generate_series(1, 3) n; CREATE TABLE {table}_2 AS SELECT 1"
        );
        run_transactions(&main, &creation).await;
        let older = run_target_commits(
            &main,
            &format!("DELETE FROM {table} WHERE id = 1; DELETE FROM {table}_2"),
        )
        .await;
        let mistake = format!(
            "DELETE FROM {table} WHERE id = 2; ALTER TABLE {table} DROP amount; DROP TABLE {table}_2"
        );
        let newer = run_target_commits(&main, &mistake).await;
        run_undo(&cluster, &newer, &["--apply"]).await.unwrap();

        cluster.set_binary(binaries[1 - writer].clone());
        cluster.restart_node("controller-1").await;
        let repetition = run_undo(&cluster, &newer, &["--apply"]).await.unwrap();
        assert_eq!(repetition["schema_changes"], serde_json::json!([]));
        run_undo(&cluster, &older, &["--apply", &format!("--table={table}")])
            .await
            .unwrap();
        let rows = read_rows(&main, &format!("TABLE {table} ORDER BY 1")).await;
        assert_eq!(rows, "1|10 2|20 3|30", "{table}");
    }
}

#[tokio::test]
async fn a_host_of_the_previous_release_recognizes_a_keyed_undo_of_the_earliest() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, "CREATE TABLE users (id int PRIMARY KEY)").await;
    let since = test_cluster::get_current_time().to_string();
    run_transactions(&main, "INSERT INTO users VALUES (1)").await;
    let body = serde_json::json!({"since": since, "until": "now", "mode": "apply"});
    let send_undo = async |cluster: &TestCluster| {
        test_cluster::wait_until("the undo has a result", async || {
            let request = cluster.build_api_request("POST", "/v1/tenants/shop/undo");
            let branch_id = main.json["branch_id"].as_str().unwrap();
            let request = request.header("bunting-branch-id", branch_id);
            let response = request.header("idempotency-key", "key").json(&body).send();
            let text = response.await.unwrap().text().await.unwrap();
            text.contains("commit_count")
        })
        .await;
    };
    send_undo(&cluster).await;
    run_transactions(&main, "INSERT INTO users VALUES (2)").await;
    cluster.run_command(&["down"]).await;
    cluster.set_binary(get_previous_binary_path());
    cluster.start_all_nodes().await;
    let objects = cluster.connect_object_store();
    test_cluster::wait_until("the cluster has format version 3", async || {
        let identity = node::read_identity(&objects, None, false).await.unwrap();
        identity.is_some_and(|it| it.format_version == types::FormatVersion::V3)
    })
    .await;
    cluster.set_binary(get_binary_path());
    cluster.restart_node("controller-1").await;
    send_undo(&cluster).await;
    assert_eq!(read_rows(&main, "TABLE users").await, "2");
}

#[tokio::test]
async fn a_column_undo_of_inserted_rows_is_refused_while_the_previous_release_can_repeat_it() {
    let builder = TestCluster::builder();
    let mut cluster = builder.start_with_binary(get_previous_binary_path()).await;
    let main = cluster.create_tenant("shop").await;
    cluster.set_binary(get_binary_path());
    cluster.restart_node("compute-1").await;
    main.wait_for_connection().await;
    run_transactions(&main, "CREATE TABLE t (id int PRIMARY KEY, iban text)").await;
    let mistake = "INSERT INTO t VALUES (1, 'A')\nUPDATE t SET iban = NULL";
    let undo = run_target_commits(&main, mistake).await;
    let flags = ["--apply", "--table=t", "--column=iban"];
    let wait_for_refusal = async || {
        test_cluster::wait_until("the undo is refused", async || {
            let failure = run_undo(&cluster, &undo, &flags).await.unwrap_err();
            failure.get_message().contains("format version 4")
        })
        .await;
    };
    wait_for_refusal().await;
    cluster.restart_node("controller-1").await;
    wait_for_refusal().await;

    cluster.upgrade_all_nodes().await;
    test_cluster::wait_until("the undo succeeds", async || {
        run_undo(&cluster, &undo, &flags).await.is_ok()
    })
    .await;
    assert_eq!(read_rows(&main, "TABLE t").await, "1|A");
}
