//! Expected failures. The README describes each.

use crate::{run_mistake, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, query_text, wait_until};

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
