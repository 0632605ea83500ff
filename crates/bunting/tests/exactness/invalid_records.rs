//! A tenant cannot write a record that stops ingest, and one that does stops only its own branch.

use test_cluster::{TestCluster, get_current_time, query_i64, wait_until};

#[tokio::test]
async fn tenant_cannot_write_a_record_that_ingest_refuses() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    owner
        .batch_execute("CREATE TABLE items AS SELECT 1 AS id")
        .await
        .unwrap();
    for (statement, expected) in [
        (
            "BEGIN; INSERT INTO items VALUES (2); PREPARE TRANSACTION 'p'",
            "are disabled",
        ),
        ("CREATE TABLESPACE extra LOCATION ''", "permission denied"),
        (
            "ALTER TABLE items SET TABLESPACE pg_global",
            "permission denied",
        ),
        (
            "CREATE DATABASE other TABLESPACE pg_global",
            "permission denied",
        ),
        ("SET allow_in_place_tablespaces = on", "permission denied"),
        ("SET wal_compression = pglz", "cannot be changed"),
        (
            "ALTER DATABASE app SET wal_compression = pglz",
            "cannot be changed",
        ),
        (
            "SELECT pg_logical_emit_message(false, 'p', 'm')",
            "permission denied",
        ),
    ] {
        let error = owner.batch_execute(statement).await.unwrap_err();
        let message = error.as_db_error().unwrap().message();
        assert!(message.contains(expected), "{statement}: {message}");
    }
    let operator = cluster.connect_as_operator(&main).await;
    operator
        .batch_execute("SET allow_in_place_tablespaces = on")
        .await
        .unwrap();
    let read_only = r#"parameter "wal_compression" cannot be changed"#;
    for (statement, expected) in [
        (
            "CREATE TABLESPACE extra LOCATION ''",
            "tablespaces are not supported",
        ),
        ("SET wal_compression = pglz", read_only),
        (
            "SELECT set_config('wal_compression', 'lz4', true)",
            read_only,
        ),
        ("ALTER SYSTEM SET wal_compression = zstd", read_only),
        ("ALTER DATABASE app SET wal_compression = on", read_only),
        (
            "CREATE FUNCTION f() RETURNS int SET wal_compression = on RETURN 1",
            read_only,
        ),
    ] {
        let error = operator.batch_execute(statement).await.unwrap_err();
        assert_eq!(error.as_db_error().unwrap().message(), expected);
    }
    // Catalog rewrites and both ways to copy a database are open to the owner.
    for statement in [
        "VACUUM FULL",
        "REINDEX SYSTEM app",
        "CREATE DATABASE logged STRATEGY wal_log",
        "CREATE DATABASE copied TEMPLATE logged STRATEGY file_copy",
        "DROP DATABASE logged",
    ] {
        owner.batch_execute(statement).await.unwrap();
    }
    let copy = cluster
        .create_branch(&main, "copy")
        .await
        .connect_client()
        .await;
    assert_eq!(query_i64(&copy, "SELECT count(*) FROM items").await, 1);
    let errors = cluster.read_log("page-1");
    assert!(!errors.contains("ingest has stopped"), "{errors}");
}

/// A superuser who edits `pg_tablespace` can still cause a tablespace record, which ingest refuses.
#[tokio::test]
async fn undecodable_record_stops_only_its_own_branch() {
    let cluster = TestCluster::start().await;
    let (main, neighbor) = (
        cluster.create_tenant("shop").await,
        cluster.create_tenant("blog").await,
    );
    let create_table = "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id";
    for branch in [&main, &neighbor] {
        branch
            .connect_client()
            .await
            .batch_execute(create_table)
            .await
            .unwrap();
    }
    let (sibling, valid_time) = (
        cluster.create_branch(&main, "sibling").await,
        get_current_time(),
    );
    let operator = cluster.connect_as_operator(&main).await;
    for statement in [
        "INSERT INTO pg_tablespace VALUES (99999, 'extra', 10)",
        "DROP TABLESPACE extra",
    ] {
        operator.batch_execute(statement).await.unwrap();
    }
    let reason = "tablespaces are not supported";
    wait_until("the page node reports the record", async || {
        cluster.read_log("page-1").contains(reason)
    })
    .await;

    let failure = cluster
        .expect_failure(&["branch", "create", "shop", "late"])
        .await;
    assert!(failure.get_message().contains(reason), "{failure:?}");
    let earlier = cluster.restore_branch(&main, valid_time).await;
    for branch in [&earlier, &sibling, &neighbor] {
        let client = branch.connect_client().await;
        client
            .batch_execute("DELETE FROM items WHERE id > 10")
            .await
            .unwrap();
        let copy = cluster
            .create_branch(branch, &format!("{}-copy", branch.name))
            .await;
        assert_eq!(
            query_i64(&copy.connect_client().await, "SELECT count(*) FROM items").await,
            10
        );
    }
}
