//! Transactions that commit while an undo runs.

use super::{TargetCommit, read_state};
use crate::{run_for_text, run_sql};
use test_cluster::{TestCluster, query_i64, wait_until};

#[tokio::test]
async fn finds_a_conflict_that_commits_while_it_waits_for_a_lock() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (writer, observer) = (main.connect_client().await, main.connect_client().await);
    let setup = "DROP TABLE IF EXISTS parent, child, counter;
        CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (9, 0);
        CREATE TABLE parent (id int PRIMARY KEY, n int UNIQUE);
        CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE, seat int UNIQUE DEFERRABLE);
        INSERT INTO parent VALUES (1, 1), (2, 2); INSERT INTO child VALUES (1, 9);
        SELECT lo_unlink(oid) FROM pg_largeobject_metadata; SELECT lo_from_bytea(101, 'a')";
    for (mistake, concurrent, expected) in [
        (
            "UPDATE counter SET n = 5",
            "UPDATE counter SET n = 5",
            "1|1 1|9 2|2 9|5",
        ),
        (
            "UPDATE parent SET n = 5 WHERE id = 2",
            "UPDATE parent SET n = 5 WHERE id = 2",
            "1|1 1|9 2|5",
        ),
        (
            "DELETE FROM parent WHERE id = 2",
            "INSERT INTO parent VALUES (3, 2)",
            "1|1 1|9 3|2",
        ),
        (
            "INSERT INTO parent VALUES (3, 3)",
            "INSERT INTO child VALUES (3, 8)",
            "1|1 1|9 2|2 3|3 3|8",
        ),
        (
            "DELETE FROM child",
            "DELETE FROM parent WHERE id = 1",
            "2|2",
        ),
        (
            "UPDATE child SET id = 2",
            "DELETE FROM parent WHERE id = 1",
            "2|2 2|9",
        ),
        (
            "DELETE FROM child",
            "INSERT INTO child VALUES (2, 9)",
            "1|1 2|2 2|9",
        ),
        (
            "SELECT lo_put(101, 0, 'b')",
            "SELECT lo_put(101, 1, 'c')",
            "1|1 1|9 2|2 b|2",
        ),
        (
            "SELECT lo_put(101, 0, 'b')",
            "SELECT lo_put(101, 2048, 'c')",
            "1|1 1|9 2|2 b|2049",
        ),
        (
            "SELECT lo_put(101, 0, 'b')",
            "SELECT lo_unlink(101)",
            "1|1 1|9 2|2",
        ),
    ] {
        run_sql(&main, setup).await;
        let mistake = TargetCommit::commit(&main, mistake).await;
        let script = run_for_text(&cluster, &mistake.list_arguments(&["--sql"])).await;
        writer
            .batch_execute(&format!("BEGIN; {concurrent}"))
            .await
            .unwrap();
        let commit = async {
            let count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            wait_until("the undo waits for a lock", async || {
                query_i64(&observer, count_waiters).await > 0
            })
            .await;
            writer.batch_execute("COMMIT").await.unwrap();
        };
        let (result, ()) =
            tokio::join!(mistake.apply_undo(&cluster, &["--skip-conflicts"]), commit);
        assert_eq!(result, "conflict_count=1", "{concurrent}");
        let error = main
            .connect_client()
            .await
            .batch_execute(&script)
            .await
            .unwrap_err();
        assert!(
            error
                .as_db_error()
                .unwrap()
                .message()
                .starts_with("conflict: "),
            "{error:?}"
        );
        assert_eq!(
            read_state(
                &main,
                "TABLE parent; TABLE child; SELECT * FROM counter WHERE n > 0;
                 SELECT chr(get_byte(content, 0)), length(content) FROM pg_largeobject_metadata, lo_get(oid) content WHERE content <> 'a'"
            )
            .await,
            expected
        );
    }
}
