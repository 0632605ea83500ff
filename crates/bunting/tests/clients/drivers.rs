//! Drivers of other languages. Each program asserts its own results, and leaves rows that a branch
//! must then contain.

use std::path::{Path, PathBuf};

use test_cluster::{Branch, TestCluster, query_i64};
use tokio::process::Command;

use crate::run_command;

fn get_source_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/clients")
        .join(relative_path)
}

/// Returns the directory of the installed driver.
pub async fn install_driver(language: &str) -> PathBuf {
    let script = get_source_path("../../../../scripts/install-test-clients");
    run_command(Command::new(script).arg(language)).await.into()
}

async fn check_program(command: &mut Command, table: &str, expected_row_count: i64) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    check_program_on(&cluster, &main, command, table, expected_row_count).await;
}

async fn check_consumer(command: &mut Command, table: &str, expected_row_count: i64) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setting = ["tenant", "set", "shop", "--logical-replication=true"];
    cluster.run_command(&setting).await;
    cluster.suspend_compute(&main).await;
    check_program_on(&cluster, &main, command, table, expected_row_count).await;
}

async fn check_program_on(
    cluster: &TestCluster,
    main: &Branch,
    command: &mut Command,
    table: &str,
    expected_row_count: i64,
) {
    run_command(command.env("DATABASE_URL", &main.url)).await;
    let copy = cluster
        .create_branch(main, "copy")
        .await
        .connect_client()
        .await;
    let row_count = query_i64(&copy, &format!("SELECT count(*) FROM {table}")).await;
    assert_eq!(row_count, expected_row_count);
}

pub async fn build_python_command(script: &str) -> Command {
    let mut command = Command::new(install_driver("python").await.join("bin/python"));
    command.arg("-B").arg(get_source_path(script));
    command
}

pub async fn build_node_command(script: &str) -> Command {
    let mut command = Command::new("node");
    command.env(
        "NODE_PATH",
        install_driver("node").await.join("node_modules"),
    );
    command.arg(get_source_path(script));
    command
}

pub async fn build_php_command(script: &str) -> Command {
    let mut command = Command::new(install_driver("php").await.join("php"));
    command.arg(get_source_path(script));
    command
}

#[tokio::test]
async fn psycopg_copies_cancels_and_listens() {
    let mut command = build_python_command("python/check_psycopg.py").await;
    check_program(&mut command, "items", 10_100).await;
}

#[tokio::test]
async fn consumer_that_confirms_at_its_start_gets_the_next_change() {
    let mut command = build_python_command("python/check_early_confirmation.py").await;
    check_consumer(&mut command, "items", 100_002).await;
}

#[tokio::test]
async fn django_migrates_forward_and_backward() {
    let mut command = build_python_command("python/check_django.py").await;
    check_program(&mut command, "shop_product WHERE slug = lower(name)", 100).await;
}

#[tokio::test]
async fn alembic_migrates_and_sqlalchemy_queries_with_asyncpg() {
    let mut command = build_python_command("python/check_sqlalchemy.py").await;
    check_program(&mut command, "items", 100).await;
}

#[tokio::test]
async fn node_postgres_copies_cancels_and_listens() {
    let mut command = build_node_command("node/check-node-postgres.js").await;
    check_program(&mut command, "items", 10_100).await;
}

#[tokio::test]
async fn jdbc_copies_cancels_listens_and_streams_changes() {
    let directory = install_driver("java").await;
    let mut command = Command::new(directory.join("bin/java"));
    let archive = directory.join("usr/share/java/postgresql.jar");
    command.arg("--class-path").arg(archive);
    command.arg(get_source_path("java/CheckJdbc.java"));
    check_consumer(&mut command, "items", 10_100).await;
}
