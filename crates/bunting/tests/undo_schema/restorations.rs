//! Equal values and earlier undos do not make one row continue another.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{TestCluster, query_text};

#[tokio::test]
async fn the_log_shows_which_rows_an_undo_of_the_earlier_release_has_replaced() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY, name text); CREATE TABLE orders (user_id int REFERENCES t)
        INSERT INTO t VALUES (1, 'ann'), (2, 'bob')";
    run_transactions(&main, tables).await;
    let copy = cluster.create_branch(&main, "copy").await;
    let writes = "DELETE FROM t WHERE id = 1\nINSERT INTO t VALUES (1)\nUPDATE t SET name = 'new'";
    let mut cases = Vec::new();
    // Each undo but the first reverses the previous one.
    for (branch, undo_count, expected) in [(main, 1, "ann new"), (copy, 2, "new bob")] {
        let mut undo = run_target_commits(&branch, writes).await;
        for _ in 0..undo_count {
            let mut reversal = run_target_commits(&branch, "").await;
            run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
            *reversal.last_mut().unwrap() = test_cluster::get_current_time().to_string();
            undo = reversal;
        }
        cases.push((branch, undo, expected));
    }
    cluster.upgrade_all_nodes().await;

    for (branch, undo, expected) in cases {
        run_transactions(&branch, "INSERT INTO orders VALUES (1), (2)").await;
        let result = run_undo(&cluster, &undo, &["--apply", "--skip-conflicts"]).await;
        assert_eq!(result.unwrap()["conflict_count"], 1, "{}", branch.name);
        let query = "SELECT string_agg(name, ' ' ORDER BY id) FROM t";
        assert_eq!(
            query_text(&branch.connect_client().await, query).await,
            expected
        );
    }
}
