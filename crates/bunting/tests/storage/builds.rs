//! What differs between builds of PostgreSQL: their libc imports and, possibly, their layouts.

use std::fs;

use stock_postgres::compile_library;
use test_cluster::{connect_client, query_i64};

use crate::*;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage/move_field.c");

#[tokio::test]
async fn stat_reports_the_sizes_of_relation_files() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", 1000).await;
    let last_block = "SELECT max((ctid::text::point)[0])::bigint FROM items";
    let expected_bytes = (query_i64(&client, last_block).await + 1) * 8192;
    assert_eq!(
        query_i64(&client, "SELECT pg_relation_size('items')").await,
        expected_bytes
    );
    let sql = "SELECT pg_database_size('app') - sum(pg_relation_size(oid))::bigint
               FROM pg_class WHERE NOT relisshared";
    assert!(query_i64(&client, sql).await > 0);

    execute_sql(
        &client,
        "CREATE DATABASE copy TEMPLATE app STRATEGY file_copy",
    )
    .await;
    let copy = connect_client(&cluster.get_operator_url(&main, "copy").await).await;
    check_table(&copy, "items", 1000).await;
}

#[tokio::test]
async fn server_with_another_layout_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    fs::set_permissions(&directory, permissions).unwrap();
    let [library, field_name_path] =
        ["move_field.so", "field"].map(|name| directory.path().join(name));
    compile_library(
        &[SOURCE, &format!("-DFIELD_NAME_PATH={field_name_path:?}")],
        &library,
    );
    fs::write(&field_name_path, "").unwrap();
    let setting = format!("session_preload_libraries={}", library.display());
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", setting)
        .start()
        .await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", 10).await;
    execute_sql(
        &client,
        &format!(
            "ALTER DATABASE app {}; ALTER DATABASE app SET enable_indexscan = off",
            test_cluster::get_parallel_mode_statement()
        ),
    )
    .await;
    // A host tests a binary once.
    cluster.suspend_compute(&main).await;
    cluster.kill_node("compute-1");
    cluster.start_all_nodes().await;

    for (field_name, expected) in [
        ("user_name", "user_name"),
        ("roleId", "roleId"),
        ("buf_id", "buf_id"),
        ("worker_size", "BackgroundWorker"),
        ("subplans", "is_lookup"),
    ] {
        fs::write(&field_name_path, field_name).unwrap();
        let result = tokio_postgres::connect(&main.url, tokio_postgres::NoTls).await;
        let message = format!("{:?}", result.err());
        assert!(
            message.contains("this build of PostgreSQL is not supported")
                && message.contains(expected),
            "{field_name}: {message}"
        );
    }
    fs::write(&field_name_path, "").unwrap();
    check_table(&main.connect_client().await, "items", 10).await;
}
