//! An apply that is interrupted is complete or absent, is safe to repeat, and leaves nothing behind.

use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{Branch, TestCluster, query_i64, query_rows, wait_until};

/// `readings` has no key, so only the ledger keeps a repetition from duplicating its rows. The index
/// expression makes an undo wait for advisory lock 1 when it has written some of them.
const SCHEMA: &str = "\
CREATE FUNCTION wait_for_lock(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS \
  $$ BEGIN IF value = 500 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN value; END $$
CREATE TABLE readings AS SELECT generate_series(1, 1000) AS value
CREATE INDEX ON readings (wait_for_lock(value))
CREATE TABLE sensors AS SELECT generate_series(1, 10) AS id";

const MISTAKE: &str = "DELETE FROM readings; DROP TABLE sensors";
const ABSENT: [i64; 2] = [0, 0];
const COMPLETE: [i64; 2] = [1000, 1];

/// Returns the row count of `readings`, and the number of tables named `sensors`.
async fn read_state(branch: &Branch) -> [i64; 2] {
    let client = branch.wait_for_connection().await;
    // The lock waits for the end of an interrupted undo's transaction.
    query_rows(&client, "BEGIN; LOCK readings").await;
    [
        query_i64(&client, "SELECT count(*) FROM readings").await,
        query_i64(&client, "SELECT count(to_regclass('sensors'))").await,
    ]
}

/// `target` is a node's name, or `postgres`.
async fn kill_and_restart(cluster: &TestCluster, target: &str) {
    if target == "postgres" {
        cluster
            .run_command(&["compute", "restart", "shop", "main", "--kill"])
            .await;
    } else {
        cluster.kill_node(target);
        cluster.start_node(target).await;
    }
}

async fn wait_for_snapshot_count(cluster: &TestCluster, is_expected: impl Fn(f64) -> bool) {
    wait_until("the snapshot compute count is as expected", async || {
        is_expected(
            cluster
                .read_metric("compute-1", "bunting_compute_snapshots_active")
                .await,
        )
    })
    .await;
}

#[tokio::test]
async fn interrupted_apply_is_atomic_and_repeatable() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, SCHEMA).await;
    for target in ["controller-1", "postgres", "compute-1"] {
        for races_with_commit in [false, true] {
            let undo = run_target_commits(&main, MISTAKE).await;
            let client = main.connect_client().await;
            query_rows(&client, "SELECT pg_advisory_lock(1)").await;
            let interrupt = async {
                let query =
                    "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
                wait_until("the undo waits for the lock", async || {
                    query_i64(&client, query).await == 1
                })
                .await;
                if races_with_commit {
                    query_rows(&client, "SELECT pg_advisory_unlock(1)").await;
                }
                kill_and_restart(&cluster, target).await;
            };
            let (result, ()) = tokio::join!(run_undo(&cluster, &undo, &["--apply"]), interrupt);
            let state = read_state(&main).await;
            drop(client);
            match result {
                Ok(_) => assert!(
                    races_with_commit && state == COMPLETE,
                    "{target}: {state:?}"
                ),
                Err(failure) => {
                    assert_eq!(failure.get_code(), "unavailable", "{target}: {failure:?}");
                    assert!(
                        state == ABSENT || races_with_commit && state == COMPLETE,
                        "{target}: {state:?}"
                    );
                }
            }
            // The second of these is the repetition after a commit whose result was lost.
            let repeat = || run_undo(&cluster, &undo, &["--apply"]);
            tokio::try_join!(repeat(), repeat()).unwrap();
            assert_eq!(read_state(&main).await, COMPLETE, "{target}");
        }
    }

    // This preview never ends, so its snapshot compute runs when the controller is killed.
    let undo = run_target_commits(&main, MISTAKE).await;
    let sleep = "CREATE OR REPLACE FUNCTION wait_for_lock(value int) RETURNS int IMMUTABLE \
        LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3600); END'";
    run_transactions(&main, sleep).await;
    wait_for_snapshot_count(&cluster, |count| count == 0.0).await;
    let interrupt = async {
        wait_for_snapshot_count(&cluster, |count| count > 0.0).await;
        cluster.kill_node("controller-1");
    };
    let (result, ()) = tokio::join!(run_undo(&cluster, &undo, &[]), interrupt);
    assert_eq!(result.unwrap_err().get_code(), "unavailable");
    wait_for_snapshot_count(&cluster, |count| count == 0.0).await;
    let directory = cluster.get_data_directory().join("compute-1/computes");
    wait_until("only the data directory of main remains", async || {
        let names = directory
            .read_dir()
            .unwrap()
            .map(|it| it.unwrap().file_name());
        names
            .filter(|name| !name.to_string_lossy().starts_with(".spare"))
            .count()
            == 1
    })
    .await;
    cluster.start_node("controller-1").await;
    let listing = cluster.run_command(&["branch", "list", "shop"]).await;
    assert_eq!(listing["branches"].as_array().unwrap().len(), 1);
    // A host without a compute ends its spare postmasters, so only a leaked directory would remain.
    cluster.suspend_compute(&main).await;
    wait_until("no data directory remains", async || {
        directory.read_dir().unwrap().count() == 0
    })
    .await;
}

#[tokio::test]
async fn a_period_is_applied_only_with_the_end_that_its_preview_printed() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, "CREATE TABLE t AS SELECT 1 AS id").await;
    let undo = &run_target_commits(&main, "DELETE FROM t").await[..6];
    let client = main.connect_client().await;
    let failure = run_undo(&cluster, undo, &["--apply"]).await.unwrap_err();
    assert_eq!(failure.get_code(), "invalid_value", "{failure:?}");
    assert!(failure.get_message().contains("--until"), "{failure:?}");
    assert_eq!(query_i64(&client, "SELECT count(*) FROM t").await, 0);

    let preview = run_undo(&cluster, undo, &[]).await.unwrap();
    let flags = ["--apply", "--until", preview["until"].as_str().unwrap()];
    cluster.kill_node("controller-1");
    run_undo(&cluster, undo, &flags).await.unwrap_err();
    cluster.start_node("controller-1").await;
    run_transactions(&main, "INSERT INTO t VALUES (2)").await;
    for _ in 0..2 {
        run_undo(&cluster, undo, &flags).await.unwrap();
        assert_eq!(query_i64(&client, "SELECT sum(id) FROM t").await, 3);
    }
}
