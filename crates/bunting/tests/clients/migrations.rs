//! The instant and the undo that `bunting history` gives for the work of real tools.

use std::time::Duration;

use test_cluster::{Branch, TestCluster, query_rows};
use tokio::process::Command;

use crate::drivers::build_python_command;
use crate::programs::build_command;
use crate::run_command;

const DEFAULT_UNDO: &str = "/events/0/undo";
const CHOSEN_UNDO: &str = "/actions/0/undo_choices/all_commits";
const PERIOD_UNDO: &str = "/actions/0/period";

/// Returns the lines of a dump in ascending order. An undo never sets a sequence back.
async fn read_state(branch: &Branch) -> Vec<String> {
    let dump = run_command(&mut build_command("pg_dump", branch)).await;
    let omitted_prefixes = [
        "--",
        "\\restrict",
        "\\unrestrict",
        "SELECT pg_catalog.setval",
    ];
    let mut lines = Vec::from_iter(dump.lines().map(str::to_owned));
    lines.retain(|line| {
        !omitted_prefixes
            .iter()
            .any(|prefix| line.starts_with(prefix))
    });
    // A recent minor version gives each new column an option with its position in the log.
    lines.retain(|line| !line.contains("SET (pg_attver="));
    lines.sort();
    lines
}

/// Runs `tool`, and checks the copy and the undo at `undo_pointer` in the history.
async fn check_tool(cluster: &TestCluster, main: &Branch, tool: &mut Command, undo_pointer: &str) {
    let expected = read_state(main).await;
    // The set-up would otherwise be adjacent.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    let since = test_cluster::get_current_time().to_string();
    run_command(tool.env("DATABASE_URL", &main.url)).await;
    assert_ne!(read_state(main).await, expected);

    let history = cluster
        .run_command(&["history", "shop", "--since", &since])
        .await;
    let (event, actions) = (
        &history["events"][0],
        history["actions"].as_array().unwrap(),
    );
    assert_eq!(actions.len() > 1, undo_pointer == PERIOD_UNDO, "{history}");
    let undo = history.pointer(undo_pointer).filter(|it| it.is_object());
    let undo = undo.unwrap_or_else(|| panic!("no {undo_pointer} in {history}"));
    let time = if undo_pointer == PERIOD_UNDO {
        &undo["since"]
    } else {
        &event["restore_at"]
    };
    let copy = cluster.restore_branch(main, time.as_str().unwrap()).await;
    assert_eq!(read_state(&copy).await, expected);
    cluster.apply_selection("shop", undo).await;
    assert_eq!(read_state(main).await, expected);
}

async fn check_python_tool(
    script: &str,
    setup_arguments: &[&str],
    arguments: &[&str],
    undo_pointer: &str,
) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let mut setup = build_python_command(script).await;
    run_command(setup.args(setup_arguments).env("DATABASE_URL", &main.url)).await;
    check_tool(
        &cluster,
        &main,
        build_python_command(script).await.args(arguments),
        undo_pointer,
    )
    .await;
}

#[tokio::test]
async fn a_django_migration_without_a_transaction_is_one_action() {
    let script = "python/migrate_with_django.py";
    check_python_tool(script, &["0001"], &["0002"], CHOSEN_UNDO).await;
}

#[tokio::test]
async fn an_alembic_downgrade_is_one_action() {
    let script = "python/migrate_with_alembic.py";
    check_python_tool(
        script,
        &["upgrade", "head"],
        &["downgrade", "base"],
        DEFAULT_UNDO,
    )
    .await;
}

async fn check_dump_load(job_count: u32, undo_pointer: &str) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "CREATE TABLE users (id serial PRIMARY KEY); INSERT INTO users DEFAULT VALUES;
        CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES users); CREATE INDEX ON orders (user_id)";
    query_rows(&main.connect_client().await, schema).await;
    let path = cluster.get_scratch_directory().join("dump");
    run_command(
        build_command("pg_dump", &main)
            .args(["--format=custom", "--file"])
            .arg(&path),
    )
    .await;
    let rows = "INSERT INTO users SELECT generate_series(2, 200); INSERT INTO orders SELECT id, id FROM users";
    query_rows(&main.connect_client().await, rows).await;
    let mut restore = build_command("pg_restore", &main);
    restore
        .args(["--clean", &format!("--jobs={job_count}")])
        .arg(&path);
    check_tool(&cluster, &main, &mut restore, undo_pointer).await;
}

#[tokio::test]
async fn the_load_of_a_dump_is_one_action() {
    check_dump_load(1, DEFAULT_UNDO).await;
}

#[tokio::test]
async fn a_parallel_load_of_a_dump_has_one_period() {
    check_dump_load(3, PERIOD_UNDO).await;
}
