//! A sequence never repeats a value that a commit stored, also after a command has copied it.

use test_cluster::{connect_client, query_i64};

use crate::*;

/// `command` copies the sequence of `items` while it has values left that it logged in advance.
async fn check_sequence_after(table_kind: &str, command: &str, database: &str) {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let insertion = "INSERT INTO items DEFAULT VALUES RETURNING id";
    let sql = format!(
        "CREATE {table_kind} TABLE items (id integer GENERATED ALWAYS AS IDENTITY (MAXVALUE 999));
         {insertion}"
    );
    execute_sql(&client, &sql).await;
    execute_sql(&client, command).await;
    let insert_row = async |branch: &Branch| {
        let client = connect_client(&branch.url.replace("/app", &format!("/{database}"))).await;
        query_i64(&client, insertion).await
    };
    assert_eq!(insert_row(&main).await, 2);
    let copy = cluster.create_branch(&main, "copy").await;
    crash_compute(&cluster, &main).await;
    // `nextval` logs 32 values in advance.
    assert_eq!([insert_row(&copy).await, insert_row(&main).await], [35; 2]);
}

#[tokio::test]
async fn sequence_of_a_copied_database_repeats_no_value() {
    check_sequence_after("", "CREATE DATABASE second TEMPLATE app", "second").await;
}

#[tokio::test]
async fn sequence_of_a_table_that_became_logged_repeats_no_value() {
    check_sequence_after("UNLOGGED", "ALTER TABLE items SET LOGGED", "app").await;
}

#[tokio::test]
async fn sequence_that_became_logged_repeats_no_value() {
    check_sequence_after("UNLOGGED", "ALTER SEQUENCE items_id_seq SET LOGGED", "app").await;
}

#[tokio::test]
async fn sequence_with_a_new_start_repeats_no_value() {
    check_sequence_after("", "ALTER TABLE items ALTER id SET START 5", "app").await;
}

#[tokio::test]
async fn sequence_with_a_new_type_repeats_no_value() {
    check_sequence_after("", "ALTER SEQUENCE items_id_seq AS bigint", "app").await;
}
