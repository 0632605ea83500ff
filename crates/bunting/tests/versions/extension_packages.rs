//! A compute does not use an extension's data with an older library.

use std::fs;

use crate::extension_privileges::start_with_packages;
use crate::{create_tenant_of_each_version, execute_sql, expect_error};

#[tokio::test]
async fn extension_that_is_newer_than_its_package_is_refused() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for branch in &branches {
        let schema = "CREATE EXTENSION pg_trgm; CREATE EXTENSION citext;
            CREATE TABLE items AS SELECT 'word' AS name;
            CREATE INDEX ON items USING gin (name gin_trgm_ops)";
        execute_sql(&branch.connect_client().await, schema).await;
        let operator = cluster.connect_as_operator(branch).await;
        for (version, is_supported) in [("1.100", false), ("1.5.1", true), ("1.6rc1", true)] {
            // The state that a host with another package leaves.
            let sql = format!(
                "UPDATE pg_extension SET extversion = '{version}' WHERE extname = 'pg_trgm'"
            );
            execute_sql(&operator, &sql).await;
            let client = branch.connect_client().await;
            // Confinement replaces the hook for a time.
            execute_sql(
                &client,
                "BEGIN; SET LOCAL bunting.confinement = 'on'; ROLLBACK",
            )
            .await;
            execute_sql(&client, "SET enable_seqscan = off").await;
            for sql in [
                "INSERT INTO items VALUES ('other')",
                "SELECT FROM items WHERE name LIKE '%word%'",
            ] {
                if is_supported {
                    execute_sql(&client, sql).await;
                } else {
                    expect_error(&client, sql, "newer than its package").await;
                }
            }
            execute_sql(&client, "SELECT name::citext = 'WORD' FROM items").await;
        }
    }
}

#[tokio::test]
#[should_panic(expected = "documented limit: an older package misreads a newer one's data")]
async fn data_of_a_newer_package_is_not_misread_before_the_extension_is_updated() {
    // Like a library's functions, these follow the package. Version 2 negates what it stores, and reads both formats.
    let version = "(SELECT default_version FROM pg_available_extensions WHERE name = 'codec')";
    let script = format!(
        "CREATE FUNCTION encode_value(integer) RETURNS integer LANGUAGE sql
            AS $$ SELECT CASE {version} WHEN '2' THEN -$1 ELSE $1 END $$;
        CREATE FUNCTION decode_value(integer) RETURNS integer LANGUAGE sql
            AS $$ SELECT CASE {version} WHEN '2' THEN abs($1) ELSE $1 END $$"
    );
    let directory = tempfile::tempdir().unwrap();
    let packages = directory.path().join("extension");
    fs::create_dir(&packages).unwrap();
    fs::write(packages.join("codec--1.sql"), script).unwrap();
    let install_package = |version: u32| {
        fs::write(
            packages.join("codec.control"),
            format!("default_version = {version}"),
        )
        .unwrap();
    };
    install_package(1);
    let cluster = start_with_packages(directory.path(), "codec").await;
    let main = cluster.create_tenant("shop").await;
    for (sql, next_version) in [
        ("CREATE EXTENSION codec", 2),
        ("CREATE TABLE items AS SELECT encode_value(7) AS value", 1),
    ] {
        execute_sql(&main.connect_client().await, sql).await;
        cluster.suspend_compute(&main).await;
        install_package(next_version);
    }
    let client = main.connect_client().await;
    if let Ok(row) = client
        .query_one("SELECT decode_value(value) FROM items", &[])
        .await
    {
        assert_eq!(
            row.get::<_, i32>(0),
            7,
            "documented limit: an older package misreads a newer one's data"
        );
    }
}
