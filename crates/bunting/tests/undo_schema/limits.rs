//! An undo beside a long transaction, a full connection pool and a busy table.

use crate::{run_target_commits, run_transactions, run_undo};
use futures::future::join_all;
use test_cluster::{Branch, TestCluster, query_rows, query_text, try_connect};
use types::changes::COMMIT_COUNT_MAX;

const SCHEMA: &str = "CREATE TABLE users AS SELECT 1 AS id, 'a' AS email";

#[tokio::test]
async fn a_lock_timeout_ends_a_schema_undo() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, SCHEMA).await;
    let undo = run_target_commits(&main, "ALTER TABLE users DROP email").await;
    let reader = main.connect_client().await;
    query_rows(&reader, "BEGIN; TABLE users").await;
    let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
    // Only a conflict or an unavailable server starts another attempt.
    assert_eq!(failure.get_code(), "limit_exceeded", "{failure:?}");
}

#[tokio::test]
async fn recovery_commands_need_no_connection_of_the_tenant() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["tenant", "set", "shop", "--max-connections=5"])
        .await;
    cluster.suspend_compute(&main).await;
    run_transactions(&main, SCHEMA).await;
    // A snapshot compute needs more than 5 sessions for this many rows.
    run_transactions(
        &main,
        "CREATE TABLE views AS SELECT generate_series(1, 100000)",
    )
    .await;
    cluster.create_branch(&main, "copy").await;
    let undo = run_target_commits(&main, "DELETE FROM users; DELETE FROM views").await;
    let mut pool = Vec::new();
    for _ in 0..5 {
        pool.push(main.wait_for_connection().await);
    }
    assert!(try_connect(&main.url).await.is_err());
    run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    assert_eq!(query_text(&pool[0], "SELECT email FROM users").await, "a");
    cluster.run_command(&["diff", "shop", "copy", "main"]).await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
}

#[tokio::test]
async fn an_unlinked_large_object_returns_beside_a_reader_of_another() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, "SELECT lo_from_bytea(101, 'a'), lo_create(102)").await;
    let undo = run_target_commits(&main, "SELECT lo_unlink(101)").await;
    let reader = main.connect_client().await;
    query_rows(&reader, "BEGIN; SELECT lo_get(102)").await;
    run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    assert_eq!(
        query_text(&reader, "SELECT encode(lo_get(101), 'escape')").await,
        "a"
    );
}

async fn exceed_commit_limit(branch: &Branch) {
    const CLIENT_COUNT: usize = 100;
    let sql = format!(
        "DO $$ BEGIN FOR n IN 0..{} LOOP INSERT INTO views VALUES (0); COMMIT; END LOOP; END $$",
        COMMIT_COUNT_MAX / CLIENT_COUNT
    );
    let insert_rows = async |_| {
        let client = branch.connect_client().await;
        client.batch_execute(&sql).await.unwrap();
    };
    join_all((0..CLIENT_COUNT).map(insert_rows)).await;
}

#[tokio::test]
async fn commits_that_are_not_reversed_count_toward_no_limit() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(
        &main,
        &format!("{SCHEMA}; CREATE TABLE views AS TABLE users"),
    )
    .await;
    let undo_drop = run_target_commits(&main, "ALTER TABLE views DROP email").await;
    let undo_delete = run_target_commits(&main, "DELETE FROM users; UPDATE views SET id = 2").await;
    exceed_commit_limit(&main).await;
    run_transactions(
        &main,
        "INSERT INTO users VALUES (2); UPDATE views SET id = 3 WHERE id = 2",
    )
    .await;

    let open_period = &undo_delete[..6];
    let result = run_undo(
        &cluster,
        open_period,
        &["--table=users", "--until=now", "--apply"],
    )
    .await
    .unwrap();
    assert_eq!(result["left_out"][0]["updated"], 2, "{result}");
    run_undo(&cluster, &undo_drop, &["--apply"]).await.unwrap();
    let query = "TABLE users; SELECT * FROM views WHERE email IS NOT NULL";
    assert_eq!(
        query_rows(&main.connect_client().await, query).await,
        [["1", "a"], ["3", "a"]]
    );
}

#[tokio::test]
async fn an_undo_that_would_fill_the_disk_is_refused() {
    if !test_cluster::enter_mount_namespace() {
        return;
    }
    let cluster = TestCluster::start().await;
    let directory = cluster.get_scratch_directory().join("temporary");
    test_cluster::mount_tmpfs(&directory);
    cluster.kill_node("compute-1");
    cluster
        .start_node_with_environment("compute-1", &[("TMPDIR", directory.to_str().unwrap())])
        .await;
    let main = cluster.create_tenant("shop").await;
    // The text of these rows is far longer than their compressed form.
    let schema = "CREATE TABLE notes AS SELECT id, repeat('x', 3000) AS body FROM generate_series(1, 150000) id";
    run_transactions(&main, schema).await;
    let delete = run_target_commits(&main, "DELETE FROM notes WHERE id <= 6000").await;
    let drop = run_target_commits(&main, "DROP TABLE notes").await;
    // Half of the 24 MiB are reserved. Only the estimate of the dropped table reaches three digits.
    for (undo, sizes) in [(delete, 4..25), (drop, 100..500)] {
        let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
        assert_eq!(failure.get_code(), "limit_exceeded", "{failure:?}");
        let message = failure.get_message();
        let size = message.split(' ').find_map(|word| word.parse().ok());
        assert!(size.is_some_and(|it| sizes.contains(&it)), "{message}");
        assert!(message.contains("bunting restore shop"), "{message}");
    }
}

#[tokio::test]
async fn an_undo_writes_nothing_on_a_read_only_branch() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, SCHEMA).await;
    let undo = run_target_commits(&main, "DELETE FROM users").await;
    cluster
        .run_command(&["branch", "protect", "shop", "main", "--read-only"])
        .await;
    let script = run_undo(&cluster, &undo, &["--sql"]).await.unwrap();
    assert!(script["sql"].is_string(), "{script}");
    let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
    assert_eq!(failure.get_code(), "forbidden", "{failure:?}");
    let query = "SELECT count(*) FROM pg_class WHERE relname = 'bunting_undo'";
    assert_eq!(
        query_text(&main.wait_for_connection().await, query).await,
        "0"
    );
}
