//! An undo of a large object beside an open transaction that has read another.

use crate::{run_mistake, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, query_text, wait_until};

const OBJECTS: &str = "SELECT lo_from_bytea(101, 'a'), lo_from_bytea(102, 'b')";

/// The check makes an undo wait for advisory lock 1 after it has locked its objects, and before it writes them.
const SCHEMA: &str = "\
CREATE FUNCTION wait_for_lock(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS \
  $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN id; END $$
CREATE TABLE t AS SELECT generate_series(1, 2) AS id
CREATE UNIQUE INDEX ON t (wait_for_lock(id))";

#[tokio::test]
async fn an_object_is_overwritten_beside_a_reader_unless_an_append_commits() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, &format!("{OBJECTS}\n{SCHEMA}")).await;
    let (reader, client) = (main.connect_client().await, main.connect_client().await);
    query_rows(&reader, "BEGIN; SELECT lo_get(102)").await;
    let read_content = "SELECT encode(lo_get(101), 'escape')";
    for flag in ["--apply", "--sql"] {
        let undo = run_mistake(&main, "SELECT lo_put(101, 0, 'c')").await;
        let result = run_undo(&cluster, &undo, &[flag]).await.unwrap();
        query_rows(&client, result["sql"].as_str().unwrap_or_default()).await;
        assert_eq!(query_text(&client, read_content).await, "a");
    }

    let undo = run_mistake(&main, "SELECT lo_put(101, 0, 'c'); UPDATE t SET id = -id").await;
    // With a conflict, the undo checks the unique index itself.
    query_rows(
        &client,
        "DELETE FROM t WHERE id = -2; SELECT pg_advisory_lock(1)",
    )
    .await;
    let append = async {
        let query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
        wait_until("the undo waits", async || {
            query_i64(&client, query).await > 0
        })
        .await;
        query_rows(&client, "SELECT lo_put(101, 2048, 'd')").await;
        query_rows(&client, "SELECT pg_advisory_unlock(1)").await;
    };
    let (result, ()) = tokio::join!(
        run_undo(&cluster, &undo, &["--apply", "--skip-conflicts"]),
        append
    );
    let failure = result.unwrap_err();
    assert!(
        failure.get_message().contains("written during the undo"),
        "{failure:?}"
    );
    assert_eq!(query_i64(&client, "SELECT length(lo_get(101))").await, 2049);
}

#[tokio::test]
#[should_panic(expected = "known issue: the removal of a large object locks all of them")]
async fn an_object_is_removed_beside_a_reader() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, OBJECTS).await;
    let undo = run_mistake(&main, "SELECT lo_create(103)").await;
    let reader = main.connect_client().await;
    query_rows(&reader, "BEGIN; SELECT lo_get(102)").await;
    let query = "SELECT count(*) FROM pg_locks WHERE relation = 'pg_largeobject'::regclass AND waitstart < clock_timestamp() - interval '3 s'";
    let wait = wait_until("the undo waits", async || {
        query_i64(&reader, query).await > 0
    });
    tokio::select! {
        result = run_undo(&cluster, &undo, &["--apply"]) => drop(result.unwrap()),
        () = wait => panic!("known issue: the removal of a large object locks all of them"),
    }
}
