//! Expected failures. The README describes each.

use crate::{run_mistake, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, query_text, wait_until};

#[tokio::test]
#[should_panic(expected = "known issue: an undo pins no history")]
async fn an_accepted_undo_completes_after_its_commits_have_left_the_window() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, "CREATE TABLE t AS SELECT 1 AS id, 2 AS n").await;
    let undo = run_mistake(&main, "ALTER TABLE t DROP n").await;
    let later = run_mistake(&main, "UPDATE t SET id = 3").await;
    let empty_period = run_mistake(&main, "").await;
    // This creates the ledger.
    run_undo(&cluster, &later, &["--sql"]).await.unwrap();
    let client = main.connect_client().await;
    query_rows(
        &client,
        "BEGIN; LOCK information_schema.bunting_undo IN SHARE MODE",
    )
    .await;
    let shorten_window = async {
        let query = "SELECT count(*) FROM pg_locks WHERE mode = 'ExclusiveLock' AND NOT granted";
        wait_until("the undo waits", async || {
            query_i64(&client, query).await > 0
        })
        .await;
        cluster
            .run_command(&["retention", "set", "5s", "--confirm"])
            .await;
        wait_until("both commits have left the window", async || {
            let preview = run_undo(&cluster, &empty_period, &[]).await;
            preview.is_err_and(|failure| failure.get_code() == "time_out_of_range")
        })
        .await;
        query_rows(&client, "COMMIT").await;
    };
    let (result, ()) = tokio::join!(run_undo(&cluster, &undo, &["--apply"]), shorten_window);
    assert!(
        result.is_ok(),
        "known issue: an undo pins no history: {result:?}"
    );
}

/// Returns the value of `query` after the undo of `mistake`, or else the undo's error message.
async fn query_after_undo(schema: &str, mistake: &str, query: &str) -> Result<String, String> {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, schema).await;
    let undo = run_mistake(&main, mistake).await;
    match run_undo(&cluster, &undo, &["--apply"]).await {
        Ok(_) => Ok(query_text(&main.connect_client().await, query).await),
        Err(failure) => Err(failure.get_message().to_owned()),
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a setval within the commit is not detected")]
async fn a_sequence_without_a_column_passes_the_restored_values_after_setval() {
    let schema =
        "CREATE SEQUENCE ids; CREATE TABLE t AS SELECT nextval('ids') FROM generate_series(1, 9)";
    let query = "SELECT (nextval('ids') > 9)::text";
    let result = query_after_undo(schema, "DELETE FROM t; SELECT setval('ids', 1)", query).await;
    assert_eq!(
        result.unwrap(),
        "true",
        "known issue: a setval within the commit is not detected"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: an undo fails for a very wide table")]
async fn restores_a_row_with_1600_columns() {
    let columns = String::from_iter((1..1600).map(|index| format!(", true AS c{index}")));
    let schema = format!("CREATE TABLE t AS SELECT 'a' AS name{columns}");
    let result = query_after_undo(&schema, "DELETE FROM t", "SELECT name FROM t").await;
    assert_eq!(
        result.as_deref(),
        Ok("a"),
        "known issue: an undo fails for a very wide table"
    );
}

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
    let undo = run_mistake(&main, "SELECT lo_put(101, 0, 'c')").await;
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
