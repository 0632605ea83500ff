//! A compute does not use an extension's data with an older library.

use std::fs;

use test_cluster::{connect_client, query_i64, query_text};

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
    let query = "SELECT decode_value(value) FROM items";
    expect_error(&client, query, "newer than its package").await;
    install_package(2);
    assert_eq!(query_i64(&client, query).await, 7);
}

const READ_RECORDED_VERSION: &str =
    "SELECT string_agg(extname[byte_index]::text, '' ORDER BY byte_index)
    FROM pg_extension, generate_series(length(extname), 63) byte_index WHERE extname = 'citext'";
/// Leave the states of a host with the package 1.4, and of one with the package 9.x.
const REMOVE_RECORD: &str = "UPDATE pg_extension SET extname = extname::text";
const RAISE_RECORD: &str = "UPDATE pg_extension SET extname[7] = '9' WHERE extname = 'citext'";
const COMPARE_TEXTS: &str = "SELECT 'a'::citext = 'A'";

#[tokio::test]
async fn record_of_a_package_outlasts_a_rollback_a_crash_and_an_upgrade_until_it_is_reset() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for (branch, tenant) in branches.iter().zip(["shop15", "shop18"]) {
        let client = branch.connect_client().await;
        execute_sql(&client, "CREATE EXTENSION citext VERSION '1.4'").await;
        execute_sql(&cluster.connect_as_operator(branch).await, REMOVE_RECORD).await;
        let client = branch.connect_client().await;
        execute_sql(
            &client,
            &format!("BEGIN READ ONLY; {COMPARE_TEXTS}; ROLLBACK"),
        )
        .await;
        execute_sql(&client, "CREATE TABLE items ()").await;
        cluster
            .run_command(&["compute", "restart", tenant, "main", "--kill"])
            .await;
        let client = branch.wait_for_connection().await;
        let query = "SELECT default_version FROM pg_available_extensions WHERE name = 'citext'";
        assert_eq!(
            query_text(&client, READ_RECORDED_VERSION).await,
            query_text(&client, query).await
        );
        let operator = cluster.connect_as_operator(branch).await;
        execute_sql(&operator, RAISE_RECORD).await;
        expect_error(&client, COMPARE_TEXTS, "newer than its package").await;
    }
    cluster
        .run_command(&[
            "branch",
            "upgrade",
            "shop15",
            "main",
            "--postgres-version=18",
        ])
        .await;
    for branch in &branches {
        let client = branch.wait_for_connection().await;
        expect_error(&client, COMPARE_TEXTS, "newer than its package").await;
        execute_sql(&client, "ALTER EXTENSION citext UPDATE TO '1.4'").await;
        execute_sql(&branch.connect_client().await, COMPARE_TEXTS).await;
    }
}

#[tokio::test]
async fn readers_need_no_record_and_obey_a_later_one() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    let branch = &branches[1];
    let creation = "CREATE EXTENSION citext VERSION '1.4'";
    execute_sql(&branch.connect_client().await, creation).await;
    let operator = cluster.connect_as_operator(branch).await;
    execute_sql(&operator, REMOVE_RECORD).await;
    let connect_reader = async |option: &str| {
        let arguments = ["branch", "url", "shop18", "main", option];
        let result = cluster.run_command(&arguments).await;
        let client = connect_client(result["url"].as_str().unwrap()).await;
        execute_sql(&client, COMPARE_TEXTS).await;
        client
    };
    connect_reader("--at=now").await;
    let replica = connect_reader("--replica").await;
    execute_sql(&operator, RAISE_RECORD).await;
    expect_error(&replica, COMPARE_TEXTS, "newer than its package").await;
}

/// A parallel worker cannot update the catalog, and its leader does not see the lookups inside a function.
#[tokio::test]
#[should_panic(expected = "the package is not recorded")]
async fn package_that_only_a_parallel_worker_has_used_is_recorded() {
    let (_cluster, branches) = create_tenant_of_each_version().await;
    let client = branches[1].connect_client().await;
    let script = "CREATE EXTENSION citext VERSION '1.4';
        CREATE FUNCTION compare_texts() RETURNS bool PARALLEL SAFE LANGUAGE plpgsql AS $$BEGIN RETURN 'a'::citext = 'A'; END$$;
        SET debug_parallel_query = on; CREATE TABLE items AS SELECT compare_texts()";
    execute_sql(&client, script).await;
    let version = query_text(&client, READ_RECORDED_VERSION).await;
    assert!(!version.is_empty(), "the package is not recorded");
}
