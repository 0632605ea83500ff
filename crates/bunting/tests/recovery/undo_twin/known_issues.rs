//! Minimal forms of the cases of `migrations.rs` in which an undo is neither exact nor refused.

use test_cluster::{TestCluster, get_current_time, query_rows};

use crate::run_sql;

/// Returns whether the undo of `mistake` with `option` is refused, or makes `condition` true. With
/// `later_sql`, it repeats a whole undo that those statements have followed.
async fn is_exact_or_refused(
    mistake: &str,
    later_sql: Option<&str>,
    option: &str,
    condition: &str,
) -> bool {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE users (id int PRIMARY KEY, tag int); INSERT INTO users VALUES (1, 1), (2, 2);
        CREATE TABLE cards (id int REFERENCES users ON UPDATE CASCADE, tag int); INSERT INTO cards VALUES (1, 1)";
    run_sql(&main, setup).await;
    let since = format!("--since={}", get_current_time());
    run_sql(&main, mistake).await;
    let until = format!("--until={}", get_current_time());
    let mut arguments = vec!["undo", "shop", &since, &until, "--apply"];
    if let Some(sql) = later_sql {
        cluster.run_command(&arguments).await;
        run_sql(&main, sql).await;
    }
    arguments.push(option);
    if let Err(failure) = cluster.try_run(&arguments).await {
        return ["conflict", "irreversible"].contains(&failure.get_code());
    }
    query_rows(&main.connect_client().await, &format!("SELECT {condition}")).await == [["t"]]
}

#[tokio::test]
#[should_panic(expected = "known issue: --only takes a reused key for an update")]
async fn only_delete_conflicts_with_a_row_that_reused_the_key() {
    let mistake = "DELETE FROM users WHERE id = 2; INSERT INTO users VALUES (2, 3)";
    assert!(
        is_exact_or_refused(
            mistake,
            None,
            "--only=delete",
            "2 IN (SELECT tag FROM users)"
        )
        .await,
        "known issue: --only takes a reused key for an update"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: --table exchanges the parents of other tables' rows")]
async fn children_outside_the_selection_keep_their_parents() {
    let mistake = "UPDATE users SET id = -id; UPDATE users SET id = 3 + id";
    assert!(
        is_exact_or_refused(
            mistake,
            None,
            "--table=users",
            "EXISTS (SELECT FROM users NATURAL JOIN cards)"
        )
        .await,
        "known issue: --table exchanges the parents of other tables' rows"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a restored foreign key refers to a later table")]
async fn a_restored_foreign_key_does_not_refer_to_a_table_that_took_the_name() {
    let mistake = "DROP TABLE users, cards; CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)";
    assert!(
        is_exact_or_refused(
            mistake,
            None,
            "--table=cards",
            "'f' NOT IN (SELECT contype FROM pg_constraint)"
        )
        .await,
        "known issue: a restored foreign key refers to a later table"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: --only omits the update of a converted column")]
async fn only_update_covers_a_converted_column() {
    let mistake = "UPDATE users SET tag = 9; ALTER TABLE users ALTER tag TYPE bigint";
    assert!(
        is_exact_or_refused(
            mistake,
            None,
            "--only=update",
            "bool_and(tag = id) FROM users"
        )
        .await,
        "known issue: --only omits the update of a converted column"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a repetition with --table recreates a table again")]
async fn a_repetition_with_another_selection_recreates_nothing() {
    let sql = "DROP TABLE cards; CREATE TABLE other ()";
    assert!(
        is_exact_or_refused(
            sql,
            Some("DROP TABLE cards"),
            "--table=cards",
            "to_regclass('cards') IS NULL"
        )
        .await,
        "known issue: a repetition with --table recreates a table again"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a repetition fails after a column's drop")]
async fn a_repetition_accepts_the_drop_of_a_restored_column() {
    assert!(
        is_exact_or_refused(
            "DROP TABLE cards",
            Some("ALTER TABLE cards DROP tag"),
            "--branch=main",
            "count(*) = 1 FROM cards"
        )
        .await,
        "known issue: a repetition fails after a column's drop"
    );
}
