//! Expected failures. The README describes each.

use crate::{run_mistake, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
#[should_panic(expected = "known issue: a script gives a child to a later parent")]
async fn a_script_detects_a_parent_that_was_replaced_after_it_was_printed() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "CREATE TABLE users (login text PRIMARY KEY, name text); INSERT INTO users VALUES ('bob', 'Robert')
        CREATE TABLE cards (login text REFERENCES users); INSERT INTO cards VALUES ('bob')";
    run_transactions(&main, schema).await;
    let undo = run_mistake(&main, "DELETE FROM cards").await;
    let script = run_undo(&cluster, &undo, &["--skip-conflicts", "--sql"])
        .await
        .unwrap();
    run_transactions(
        &main,
        "DELETE FROM users\nINSERT INTO users VALUES ('bob', 'Roberta')",
    )
    .await;
    let client = main.connect_client().await;
    client
        .batch_execute(script["sql"].as_str().unwrap())
        .await
        .unwrap();
    let card_count = query_i64(&client, "SELECT count(*) FROM cards").await;
    assert_eq!(
        card_count, 0,
        "known issue: a script gives a child to a later parent"
    );
}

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
