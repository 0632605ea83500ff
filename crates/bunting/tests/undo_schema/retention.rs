//! An undo keeps the history that it needs.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
async fn an_accepted_undo_completes_after_its_commits_have_left_the_window() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, "CREATE TABLE t AS SELECT 1 AS id, 2 AS n").await;
    let undo = run_target_commits(&main, "ALTER TABLE t DROP n").await;
    let later = run_target_commits(&main, "UPDATE t SET id = 3").await;
    let empty_period = run_target_commits(&main, "").await;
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
    result.unwrap();
    assert_eq!(query_rows(&client, "TABLE t").await, [["3", "2"]]);
}
