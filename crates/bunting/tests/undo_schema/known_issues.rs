//! Expected failures. `docs/known-issues.md` describes each.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
#[should_panic(expected = "known issue: an undo locks all large objects")]
async fn the_undo_of_a_large_object_does_not_wait_for_a_reader_of_another() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(
        &main,
        "SELECT lo_from_bytea(101, 'a'), lo_from_bytea(102, 'b')",
    )
    .await;
    let undo = run_target_commits(&main, "SELECT lo_put(101, 0, 'c')").await;
    let reader = main.connect_client().await;
    query_rows(&reader, "BEGIN; SELECT lo_get(102)").await;
    let query =
        "SELECT count(*) FROM pg_locks WHERE relation = 'pg_largeobject'::regclass AND NOT granted";
    let wait = wait_until("the undo ends or waits", async || {
        query_i64(&reader, query).await > 0
    });
    let result = tokio::select! {
        result = run_undo(&cluster, &undo, &["--apply"]) => Some(result.unwrap()),
        () = wait => None,
    };
    assert!(
        result.is_some(),
        "known issue: an undo locks all large objects"
    );
}

#[tokio::test]
#[should_panic(
    expected = "known issue: nothing was changed, because of conflicts with later commits (rows: 2)"
)]
async fn a_row_that_moved_before_a_rewrite_is_one_conflict() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF t FOR VALUES IN (1)
        CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)";
    run_transactions(&main, tables).await;
    let undo = run_target_commits(&main, "UPDATE t SET id = 2\nVACUUM FULL t").await;
    run_transactions(&main, "DELETE FROM t; INSERT INTO t VALUES (1)").await;
    let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
    let message = failure.get_message();
    assert!(message.contains("(rows: 1)"), "known issue: {message}");
}

#[tokio::test]
#[should_panic(expected = "known issue: the undo has another client's commit")]
async fn two_clients_of_an_external_pooler_are_two_actions() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    // A transaction pooler sends nothing between two clients' transactions. One message has no idle time either.
    let sql = "BEGIN; CREATE TABLE first (); COMMIT; BEGIN; CREATE TABLE second (); COMMIT";
    run_transactions(&main, sql).await;
    let history = cluster.run_command(&["history", "shop"]).await;
    let commits = history["events"][0]["undo"]["commits"].as_array();
    assert!(
        commits.is_none_or(|it| it.len() == 1),
        "known issue: the undo has another client's commit"
    );
}
