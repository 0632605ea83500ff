//! A deleted row returns with the values that a later `ALTER TABLE` would have given it. These databases have no history.

use crate::{Databases, join_script, run_request};

/// Without `overwrite`, which would give every row its old values.
async fn build_script(databases: &Databases) -> pg_diff::Result<String> {
    let request = api::Diff {
        tables: vec!["t".to_owned()],
        sql: true,
        ..api::Diff::default()
    };
    let sessions = [
        databases.open_session("old").await,
        databases.open_session("new").await,
    ];
    Ok(join_script(
        &run_request(databases.clone(), sessions, request).await?,
    ))
}

/// With `is_refused`, expects a script only once the old database has `change` too.
async fn assert_deleted_row_follows_change(change: &str, is_refused: bool) {
    let change = format!("ALTER TABLE t {change}");
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 12), (2, 12), (3, NULL)",
        &format!("DELETE FROM t WHERE id = 1; {change}"),
    );
    let mut script = build_script(&databases).await;
    assert_eq!(script.is_err(), is_refused, "{change}: {script:?}");
    databases.run_sql("old", &change);
    if let Err(error) = script {
        assert!(error.message.contains("the same ALTER TABLE"), "{error:?}");
        script = build_script(&databases).await;
    }
    databases.run_sql("new", &script.unwrap());
    databases.assert_same_results(&["TABLE t"]);
}

#[tokio::test]
async fn converts_a_deleted_row_of_a_remaining_table() {
    for (change, is_refused) in [
        (
            "ALTER id TYPE bigint, ALTER total TYPE numeric(9, 2)",
            false,
        ),
        ("ALTER total TYPE bigint USING total * 100", true),
        ("ALTER id TYPE bigint USING id + 1", true),
    ] {
        assert_deleted_row_follows_change(change, is_refused).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a USING that keeps the remaining values counts as a cast")]
async fn converts_a_deleted_row_that_alone_would_have_changed() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, -12), (2, 12)",
        "DELETE FROM t WHERE id = 1; ALTER TABLE t ALTER total TYPE bigint USING abs(total)",
    );
    databases.run_sql("new", &build_script(&databases).await.unwrap());
    assert_eq!(
        databases.run_sql("new", "SELECT min(total) FROM t"),
        "12",
        "known issue: a USING that keeps the remaining values counts as a cast"
    );
}

#[tokio::test]
async fn gives_no_later_default_to_a_deleted_row_of_a_remaining_table() {
    for (default, rewrite, is_refused) in [
        ("NULL", "", false),
        ("7", "VACUUM FULL t", false),
        // These two leave equal rows and catalogs.
        ("30", "VACUUM FULL t", true),
        (
            "7",
            "VACUUM FULL t; UPDATE t SET days = 30 WHERE id > 1",
            true,
        ),
        (
            "30",
            "VACUUM FULL t; UPDATE t SET days = 1 WHERE id = 2",
            true,
        ),
    ] {
        let change = format!(
            "ADD days int DEFAULT {default}; ALTER TABLE t ALTER days SET DEFAULT 7; {rewrite}"
        );
        assert_deleted_row_follows_change(&change, is_refused).await;
    }
}

/// Returns the currency of a deleted row, after the other rows got `first_default`, then the later default, and `check`.
async fn restore_checked_value(first_default: &str, check: &str) -> String {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 12), (2, 12)",
        &format!(
            "DELETE FROM t WHERE id = 1; ALTER TABLE t ADD currency text {first_default}; UPDATE t SET currency = 'USD';
             ALTER TABLE t ALTER currency SET DEFAULT 'USD', ADD CHECK ({check})"
        ),
    );
    databases.run_sql("new", &build_script(&databases).await.unwrap());
    databases.run_sql(
        "new",
        "SELECT coalesce(currency, 'NULL') FROM t WHERE id = 1",
    )
}

#[tokio::test]
async fn keeps_the_null_of_a_deleted_row_that_a_check_allows() {
    for check in ["id = 1 OR currency IS NOT NULL", "currency <> ''"] {
        assert_eq!(restore_checked_value("", check).await, "NULL", "{check}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a row with a conditionally forbidden NULL is skipped")]
async fn gives_the_default_to_a_deleted_row_whose_null_a_conditional_check_forbids() {
    assert_eq!(
        restore_checked_value("", "total IS NULL OR currency IS NOT NULL").await,
        "USD",
        "known issue: a row with a conditionally forbidden NULL is skipped"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a row with a forbidden first default is skipped")]
async fn gives_the_default_to_a_deleted_row_whose_first_default_is_forbidden() {
    assert_eq!(
        restore_checked_value("DEFAULT ''", "currency <> ''").await,
        "USD",
        "known issue: a row with a forbidden first default is skipped"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a restored NULL misses a USING")]
async fn converts_the_null_of_a_deleted_row() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1), (2)",
        "DELETE FROM t WHERE id = 1; ALTER TABLE t ALTER total TYPE bigint USING coalesce(total, 0)",
    );
    databases.run_sql("new", &build_script(&databases).await.unwrap());
    let value_count = databases.run_sql("new", "SELECT count(total) FROM t");
    assert_eq!(
        value_count, "2",
        "known issue: a restored NULL misses a USING"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a row keeps its earlier label")]
async fn gives_a_deleted_row_its_renamed_enum_label() {
    let databases = Databases::create(
        "CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, state state);
         INSERT INTO t VALUES (1, 'a'), (2, 'a')",
        "DELETE FROM t WHERE id = 1; ALTER TYPE state RENAME VALUE 'a' TO 'z'",
    );
    let script = build_script(&databases).await;
    databases.run_sql(
        "new",
        &script.expect("known issue: a row keeps its earlier label"),
    );
    assert_eq!(
        databases.run_sql("new", "SELECT state FROM t WHERE id = 1"),
        "z"
    );
}
