//! An undo's worker that stops running does not keep production's rows locked.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{ProcessId, Signal, TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
async fn a_paused_worker_is_killed_and_leaves_no_lock_or_partial_change() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 5), (2, 5)";
    run_transactions(&main, sql).await;
    let undo = run_target_commits(&main, "UPDATE items SET price = 0").await;
    let client = main.connect_client().await;
    query_rows(&client, "BEGIN; SELECT FROM items WHERE id = 2 FOR UPDATE").await;
    let pause_worker = async {
        let query = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the undo waits", async || {
            query_i64(&client, query).await > 0
        })
        .await;
        let log = cluster.read_log("compute-1");
        let (_, fields) = log.rsplit_once("started an undo worker pid=").unwrap();
        let pid = fields.split(' ').next().unwrap().parse().unwrap();
        let worker = ProcessId::find(pid).unwrap();
        worker.send_signal(Signal::STOP).unwrap();
        query_rows(&client, "ROLLBACK").await;
        wait_until("the worker has exited", async || !worker.is_alive()).await;
        let query = "SELECT sum(price) FROM (SELECT price FROM items FOR UPDATE) locked";
        query_i64(&client, query).await
    };
    let (_, sum) = tokio::join!(run_undo(&cluster, &undo, &["--apply"]), pause_worker);
    // The command may have repeated the undo since.
    assert!([0, 10].contains(&sum), "{sum}");
}
